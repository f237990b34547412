// What the nodes' latest heartbeats say, whether or not a leader accepted them. It needs no control state, so it finds
// holders that have moved before they can register, and all of them when etcd is empty.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "protocol/membership_service.pb.h"
#include "runtime/runtime.h"

namespace strew {

class NodeDirectory {
 public:
  struct Entry {
    std::string machine_name;
    std::string cluster_id;
    uint64_t control_version = 0;
    std::set<std::string> control_log_disks;  // UUIDs.
    TimePoint reported_at;
  };

  explicit NodeDirectory(Runtime& runtime) : runtime_(runtime) {}

  // Precondition: the sizes of the heartbeat's fields were validated.
  void record_heartbeat(const wire::NodeHeartbeatRequest& request);
  // Returns the nodes that have reported in the last few seconds, by address.
  const std::map<std::string, Entry>& list_nodes();
  // Returns the address of the node that last reported a control log on the disk.
  std::optional<std::string> find_address(const std::string& disk);

 private:
  Runtime& runtime_;
  std::map<std::string, Entry> entries_;
};

}  // namespace strew
