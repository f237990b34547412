// Overwrites removed disks with zeros.
//
// The superblocks stay. They hold no client data, and keep the node from formatting the device as a new disk. They also
// identify the disk after a restart, so that an interrupted erasure is repeated.
#pragma once

#include <list>
#include <string>

#include "protocol/membership_service.pb.h"
#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace strew {

class DiskEraser {
 public:
  explicit DiskEraser(Runtime& runtime) : runtime_(runtime), tasks_(runtime) {}

  // Waits until the retired disk has closed the device. Writes nothing unless the device at path has the uuid.
  void start_erasure(const std::string& path, const std::string& uuid);
  void fill_heartbeat(wire::NodeHeartbeatRequest& request) const;

 private:
  Task<> run_erasure(std::string path, wire::DiskErasure& erasure);

  Runtime& runtime_;
  std::list<wire::DiskErasure> erasures_;
  TaskScope tasks_;
};

}  // namespace strew
