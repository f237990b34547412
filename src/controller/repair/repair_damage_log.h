// The durable record of damage. One key holds a batch of reports, and stays until every range that it names is
// repaired.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "controller/repair/placement_state.pb.h"
#include "controller/store/leader_store.h"
#include "placement/range.h"

namespace strew {

// What is known to be wrong with the chunks of a range.
struct RangeDamage {
  static constexpr size_t kMaxCorruptChunkCount = 64;

  bool is_empty() const { return fragments.none() && !needs_check; }
  void merge(const RangeDamage& other);

  FragmentSet fragments;
  bool needs_check = false;             // Any fragment may be missing.
  bool needs_scrub = false;             // More chunks are corrupt than corrupt_chunks can list.
  std::vector<ChunkId> corrupt_chunks;  // Ascending.
  FragmentSet restarted;                // With needs_check: their disks may have been rolled back. It is not stored.

  bool operator==(const RangeDamage&) const = default;
};

RangeDamage decode_damage(uint32_t fragment_mask,
                          const google::protobuf::RepeatedPtrField<wire::ChunkId>& corrupt_chunks);

class DamageLog {
 public:
  explicit DamageLog(LeaderStore& store) : store_(store) {}

  // The caller then calls retain() once for each range that a record names.
  Task<Result<std::vector<stored::DamageRecord>>> load();

  // Adds to the open record, and returns that record's ID with one reference.
  uint64_t append(const Range& range, const RangeDamage& damage);
  // Stages the open record.
  void flush();

  void retain(uint64_t id) { ++reference_counts_[id]; }
  // Erases the record with its last reference.
  void release(uint64_t id);

 private:
  LeaderStore& store_;
  stored::DamageRecord open_record_;
  uint64_t next_id_ = 1;
  absl::btree_map<uint64_t, uint64_t> reference_counts_;
};

}  // namespace strew
