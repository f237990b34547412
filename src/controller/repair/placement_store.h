// The placement map in the leader's memory, and its stored form: pages plus a log (docs/formats/placement.md).
//
// Invariants:
// - The pages of the header's generation and the log, applied in any order, give the committed map.
// - Each range has its own version, and versions are never reused.
// - Memory is ahead of the metadata store. flush() and then LeaderStore::sync() precede any use outside the process.
#pragma once

#include <vector>

#include "controller/repair/placement_settings.h"
#include "controller/repair/placement_state.pb.h"
#include "controller/store/leader_store.h"
#include "placement/initial_map.h"
#include "placement/placement_map.h"
#include "placement/ring.h"

namespace strew {

// Returns an empty map if the image has none.
Task<Result<PlacementMap>> decode_placement_map(const StateImage& image);
// Applies the new value of any key of that image. Returns false if the map must be decoded again instead.
bool update_placement_map(PlacementMap& map, std::string_view key, std::string_view value);

class PlacementStore {
 public:
  PlacementStore(Runtime& runtime, LeaderStore& store, const PlacementSettings& settings);

  // Takes the decoded map of the store's image.
  Task<Result<>> load(PlacementMap map);
  // Builds and stores the first map. ring has disks on at least 12 machines.
  Task<Result<>> create_map(const Ring& ring);
  // Rewrites the pages whenever the log is long. Returns when the term has ended.
  Task<Result<>> run_checkpoints();

  bool has_map() const { return header_.generation() != 0; }
  const PlacementMap& get_map() const { return map_; }
  bool is_disk_referenced(DiskId disk) const;

  // Gives range a new version and applies it. It is a whole range of the map, or the next piece of one that is being
  // split in ascending position.
  void update_range(Range& range);
  // Stages the updates as one log entry.
  void flush();

 private:
  Task<> build_page(InitialMapBuilder& builder);
  // With a builder, each page is first added to the map.
  Task<Result<>> write_checkpoint(InitialMapBuilder* builder = nullptr);
  void count_references(const Range& range, int64_t increment);

  Runtime& runtime_;
  LeaderStore& store_;
  const PlacementSettings& settings_;
  PlacementMap map_;
  stored::MapHeader header_;
  stored::RangeBatch unstaged_;
  std::vector<uint64_t> log_versions_;  // The first version of each log entry, which is its key.
  uint64_t log_range_count_ = 0;
  std::vector<int64_t> reference_counts_;  // By disk ID.
  Condition log_grown_;
};

// Calls visit(const Range&) for each range in ascending position, and yields to I/O in between. visit may update the
// range that it is given.
template <typename Visitor>
Task<> visit_ranges(const PlacementMap& map, Visitor visit, size_t ranges_per_yield = 1024) {
  for (uint64_t position = 0; position < kRingPositionCount; co_await yield_to_io()) {
    const std::vector<Range> ranges = map.list_ranges(static_cast<RingPosition>(position), ranges_per_yield);
    if (ranges.empty()) break;
    position = uint64_t{ranges.back().last} + 1;
    for (const Range& range : ranges) visit(range);
  }
}

}  // namespace strew
