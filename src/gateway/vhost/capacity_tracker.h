// Follows the size of a device's volume, and tells QEMU and its guest (journal/bugs/vhost-resize.md).
//
// Invariants:
// - A size is looked up right before it is announced, because a guest that has migrated here may know a larger one.
// - An announcement is repeated until QEMU has read the size, because it ignores one while the device is stopped.
#pragma once

#include "gateway/vhost/block_request.h"
#include "runtime/task_scope.h"

namespace strew::vhost {

class CapacityTracker {
 public:
  // As Gateway::find_volume_size.
  using SizeLookup = std::function<Task<std::optional<uint64_t>>(bool may_call_controller)>;

  // It keeps capacity current. send_change asks QEMU to read the size, and is called only if may_announce allows it.
  CapacityTracker(Runtime& runtime, Capacity& capacity, SizeLookup find_size, std::function<bool()> may_announce,
                  std::function<void()> send_change);

  // Returns the size for the reply to GET_CONFIG.
  uint64_t take_config_bytes();
  // True if QEMU has to read the size again at once.
  bool is_config_temporary() const { return announced_bytes_ > capacity_.size_bytes; }
  // For a guest that ran in another QEMU, and may not have seen a resize that this QEMU read at its start.
  void require_interrupt() { needs_interrupt_ = true; }

  // For a reload.
  uint64_t get_announced_bytes() const { return announced_bytes_; }
  void set_announced_bytes(uint64_t size_bytes) { announced_bytes_ = size_bytes; }
  bool needs_interrupt() const { return needs_interrupt_; }

 private:
  Task<> follow_size();
  Task<bool> update_size(bool may_call_controller);
  Task<> refresh_size();

  Runtime& runtime_;
  Capacity& capacity_;
  SizeLookup find_size_;
  std::function<bool()> may_announce_;
  std::function<void()> send_change_;
  uint64_t announced_bytes_ = 0;  // QEMU's copy. It is unknown after a reconnect, in which QEMU does not read it.
  bool needs_interrupt_ = false;
  bool is_interrupt_prepared_ = false;
  TimePoint refresh_time_ = TimePoint::min();  // When the last successful lookup of refresh_size began.
  Semaphore refresh_lock_{1};
  TaskScope tasks_;
};

}  // namespace strew::vhost
