// Keeps each disk's registration and lane fences outside the disk, for a restart of the node while no controller
// answers (journal/bugs/attached-volumes-in-a-control-outage.md), and the key of its latest slice.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/buffer.h"
#include "base/result.h"

namespace strew {

// The latest slice that has become durable on a disk. It outlives the process, so it shows a rollback of any length.
struct LastSlice {
  // The process may be killed between the stores, which then leave no slice.
  void store_key(uint64_t slice_lane, uint64_t slice_sequence) {
    lane.store(0, std::memory_order_release);
    sequence.store(slice_sequence, std::memory_order_release);
    lane.store(slice_lane, std::memory_order_release);
  }

  std::atomic<uint64_t> lane;  // 0 for none.
  std::atomic<uint64_t> sequence;
};

class RegistrationCache {
 public:
  virtual ~RegistrationCache() = default;

  // After a success, load_entry returns this entry or none, but never an earlier one.
  virtual Result<> store_entry(Bytes disk_uuid, const std::string& entry) = 0;
  // Returns an empty string for none.
  virtual std::string load_entry(Bytes disk_uuid) = 0;
  // Returns the memory that earlier processes have had for this disk, or zeros.
  virtual Result<std::shared_ptr<LastSlice>> map_last_slice(Bytes disk_uuid) = 0;
};

}  // namespace strew
