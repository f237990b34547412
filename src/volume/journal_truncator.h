// Keeps the journal at half its limit, and off failed disks, by making volumes stop needing its oldest batches.
//
// Blocks stay in the memtable for as long as the journal can hold them, so that overwrites are absorbed and chunks are
// as full as they can be. Small remainders are carried forward instead of becoming short chunks, until their
// volume is idle.
#pragma once

#include <deque>
#include <set>

#include "volume/volume.h"

namespace strew {

class JournalTruncator {
 public:
  JournalTruncator(VolumeContext& context, const VolumeMap& volumes) : context_(context), volumes_(volumes) {}

  Task<> run();
  // Called when the journal has grown.
  void notify_growth();

 private:
  // Bounds the carry-forwards in flight, because the loop applies all records of a batch without a pause.
  static constexpr uint64_t kMaxCarryCostBytes = 256 * kKiB;

  struct Target {
    uint64_t sequence = 0;
    bool must_advance = false;  // If a flush fails, its blocks are carried forward instead.
  };

  void update_budget();
  // Truncates as far as the volumes allow, and returns the bytes in their memtables.
  uint64_t truncate();
  Target choose_target(uint64_t memtable_bytes) const;
  bool reserve_carry(uint64_t size_bytes, uint64_t target_sequence);
  Semaphore::Awaiter reserve_carry_slots(uint64_t cost_bytes);
  Task<> advance_volume(std::shared_ptr<Volume> volume, Target target);

  VolumeContext& context_;
  const VolumeMap& volumes_;
  Semaphore carry_slots_{kMaxCarryCostBytes};
  Condition has_work_;
  std::set<VolumeId> busy_volumes_;
  std::deque<std::pair<uint64_t, uint64_t>> carries_;  // The sequence and size of each recent carry-forward.
  uint64_t carried_bytes_ = 0;
};

}  // namespace strew
