// What a volume's owner knows about the volume's lost data. No I/O.
//
// Invariants:
// - While a loss is not accepted, no chunk from before its discovery is deleted.
// - An unreadable chunk changes the stored index only after an operator has accepted its loss. Until then the loss
//   ends if the fragments return.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <memory>
#include <vector>

#include "base/result.h"
#include "journal/block_set.h"
#include "protocol/chunk.h"
#include "protocol/records.pb.h"

namespace strew {

// Whether the disks have answered that more than 4 of a chunk's fragments are absent or corrupt. Other read errors
// may end when a disk answers again.
inline bool is_chunk_loss(const Error& error) {
  return error.code == ErrorCode::kCorrupt || error.code == ErrorCode::kNotFound;
}

using SerialSet = absl::btree_set<uint64_t>;

enum class LossRangeKind : uint8_t { kLost, kUnavailable, kUndecided };

class LossState {
 public:
  // Ignores a record that is older than the current one.
  void apply_record(const wire::VolumeRecord& record);
  const wire::VolumeLoss& get_recorded() const { return recorded_; }
  uint64_t get_volume_bytes() const { return volume_bytes_; }
  bool is_reported(const ChunkId& id) const;
  // False too if the chunk had fewer unreadable blocks at the acceptance.
  bool is_accepted(const ChunkId& id, uint32_t unreadable_block_count = 0) const;

  // Returns kDataLoss for a chunk whose loss is accepted, and otherwise error. A new loss makes the chunk a suspect.
  Error handle_read_error(const ChunkId& id, Error error);
  // The chunks that the next audit must read.
  SerialSet& get_suspects() { return suspects_; }

  // All blocks of this owner's latest report, of which the record has only the first ranges. Null before that report.
  const BlockSet* get_reported_blocks(LossRangeKind kind) const {
    return reported_blocks_[std::to_underlying(kind)].get();
  }
  void set_reported_blocks(LossRangeKind kind, BlockSet blocks) {
    reported_blocks_[std::to_underlying(kind)] = std::make_unique<BlockSet>(std::move(blocks));
  }

  void advance_snapshot_revision(uint64_t revision) { snapshot_revision_ = std::max(snapshot_revision_, revision); }
  uint64_t get_snapshot_revision() const { return snapshot_revision_; }

  // Set from the replay of a journal with lost writes until the controller has recorded that.
  void set_unreported_lost_writes(bool has_lost_writes) { has_unreported_lost_writes_ = has_lost_writes; }
  bool has_unreported_lost_writes() const { return has_unreported_lost_writes_; }

  // Retains the chunks below end_serial in addition, for an audit or for a loss that is not recorded yet.
  void set_local_retention(uint64_t end_serial) { local_retained_serial_ = end_serial; }
  uint64_t get_local_retention() const { return local_retained_serial_; }
  // No chunk below this serial may be deleted.
  uint64_t get_retained_serial() const { return std::max(local_retained_serial_, recorded_.retained_serial()); }
  // For an unreferenced chunk that is retained.
  void defer_delete(const ChunkId& id) { deferred_deletes_.emplace(id.get_serial(), id); }
  // Returns the deferred chunks that are no longer retained.
  std::vector<ChunkId> take_due_deletes();

 private:
  wire::VolumeLoss recorded_;
  uint64_t volume_bytes_ = 0;
  uint64_t snapshot_revision_ = 0;
  std::array<std::unique_ptr<BlockSet>, 3> reported_blocks_;  // By LossRangeKind.
  SerialSet suspects_;
  bool has_unreported_lost_writes_ = false;
  uint64_t local_retained_serial_ = 0;
  absl::btree_map<uint64_t, ChunkId> deferred_deletes_;  // By serial.
};

}  // namespace strew
