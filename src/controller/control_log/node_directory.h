// What the latest heartbeats say, whether or not a leader accepted them. It needs no control state, so it finds the
// holders when etcd is empty.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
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
    uint64_t start_id = 0;
    uint64_t control_version = 0;
    std::set<std::string> control_log_disks;  // UUIDs.
    bool has_loading_disk = false;            // It is not hung.
    TimePoint reported_at;
  };

  explicit NodeDirectory(Runtime& runtime) : runtime_(runtime) {}

  // Precondition: the sizes of the heartbeat's fields were validated.
  void record_heartbeat(const wire::NodeHeartbeatRequest& request);
  // Returns the nodes that have reported in the last few seconds, by address.
  const std::map<std::string, Entry>& list_nodes();
  void record_gateway_heartbeat(uint64_t journal);
  // Returns whether the journal's gateway has reported in the last few seconds.
  bool has_gateway_reported(uint64_t journal) const;

 private:
  Runtime& runtime_;
  std::map<std::string, Entry> entries_;
  absl::flat_hash_map<uint64_t, TimePoint> gateway_report_times_;  // By journal.
};

}  // namespace strew
