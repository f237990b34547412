// Tells the controller about missing and corrupt fragments, and repeats each report until it is durable.
#pragma once

#include <absl/container/btree_map.h>

#include "chunk/chunk_client_settings.h"
#include "protocol/chunk.h"
#include "protocol/controller_client.h"
#include "runtime/task_scope.h"

namespace strew {

class DamageReporter {
 public:
  DamageReporter(Runtime& runtime, ControllerClient& controller, const ChunkClientSettings& settings);

  // age is how long the chunk has been in use without the fragments.
  void report_missing(const ChunkId& id, FragmentSet fragments, Duration age = {}) {
    add_damage(id, {.fragments = fragments, .start_time = runtime_.now() - age});
  }
  void report_corrupt(const ChunkId& id, size_t index) {
    add_damage(id, {.fragments = FragmentSet().set(index), .is_corrupt = true, .start_time = runtime_.now()});
  }
  void request_check(const ChunkId& id) { add_damage(id, {.needs_check = true}); }
  // Withdraws the reports about a chunk that was deleted.
  void cancel_reports(const ChunkId& id) { unreported_.erase(id); }

  bool has_unreported_damage() const { return !unreported_.empty(); }
  bool has_overdue_damage() const;
  // UINT64_MAX if there is none.
  uint64_t get_first_unreported_serial(VolumeId volume) const;

 private:
  struct Damage {
    FragmentSet fragments;
    bool is_corrupt = false;
    bool needs_check = false;
    TimePoint start_time = TimePoint::min();
    RingPosition first = UINT32_MAX;  // With last, the positions of the chunks.
    RingPosition last = 0;
    uint64_t revision = 0;  // A reply acknowledges only the revision that its request carried.
  };

  struct SerialOrder {
    bool operator()(const ChunkId& left, const ChunkId& right) const {
      return std::tuple(left.volume, left.get_serial(), left.position) <
             std::tuple(right.volume, right.get_serial(), right.position);
    }
  };

  void add_damage(const ChunkId& id, const Damage& added);
  Task<> send_reports();
  Task<Result<>> send_batch();

  Runtime& runtime_;
  ControllerClient& controller_;
  const ChunkClientSettings& settings_;
  // A key of volume 0 stands for the chunks in one interval of the ring that exceeded max_unreported_chunks.
  absl::btree_map<ChunkId, Damage, SerialOrder> unreported_;
  uint64_t last_revision_ = 0;
  ChunkId cursor_;  // Batches cycle through all chunks, so that new reports cannot starve old ones.
  Condition damage_added_;
  TaskScope tasks_;
};

}  // namespace strew
