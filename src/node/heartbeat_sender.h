// Reports a node's disks to the controller, and passes the replies to the disks.
#pragma once

#include <string>

#include "node/disk_set.h"
#include "node/peer_monitor.h"
#include "protocol/controller_client.h"
#include "protocol/data_key_client.h"

namespace strew {

class HeartbeatSender {
 public:
  HeartbeatSender(Runtime& runtime, const NodeSettings& settings, DiskSet& disks, ControllerClient& controller,
                  PeerMonitor& peers, DataKeyClient& data_keys)
      : runtime_(runtime),
        settings_(settings),
        disks_(disks),
        controller_(controller),
        peers_(peers),
        data_keys_(data_keys),
        start_id_(runtime.generate_random()) {}

  Task<> run();

  uint64_t get_start_id() const { return start_id_; }

 private:
  Task<Result<>> send_heartbeat();
  std::string choose_cluster_id() const;
  wire::NodeHeartbeatRequest make_request(const std::string& cluster_id) const;
  void refuse_disks_of_other_clusters();

  Runtime& runtime_;
  const NodeSettings& settings_;
  DiskSet& disks_;
  ControllerClient& controller_;
  PeerMonitor& peers_;
  DataKeyClient& data_keys_;
  uint64_t start_id_;
  std::string cluster_id_;  // From the first reply.
  size_t refusal_count_ = 0;
};

}  // namespace strew
