// The stream of changes to the cluster view, and a process's position in it. The position survives a change of leader.
//
// A gateway's heartbeat carries a poll too. While those polls are answered in full, no other is due.
#pragma once

#include <vector>

#include "protocol/controller_client.h"
#include "protocol/view_service.pb.h"

namespace strew {

class ViewFeed {
 public:
  // A poll that another request carries.
  struct Poll {
    TimePoint start_time;
    uint64_t event_count = 0;
  };

  // rpc reaches the nodes that relay the disk table.
  ViewFeed(RpcClient& rpc, ControllerClient& controller) : rpc_(rpc), controller_(controller) {}

  Task<Result<wire::GetClusterViewResponse>> fetch_next_reply();
  // Called once the changes of the latest reply are applied.
  void advance_past(const wire::GetClusterViewResponse& reply);
  // Waits for a poll interval, and for as long as carried polls follow each other.
  Task<> wait_until_poll_is_due();

  Poll begin_poll(wire::GetClusterViewRequest& request);
  // Returns whether the caller is to apply the reply, which then leaves nothing to fetch.
  bool finish_poll(const Poll& poll, const wire::GetClusterViewResponse& reply);

  uint64_t get_range_version() const { return cursor_.range_version(); }
  // Advances past ranges that the caller has from elsewhere.
  void skip_ranges(uint64_t last_version) { cursor_.set_range_version(std::max(get_range_version(), last_version)); }

 private:
  Task<Result<wire::GetClusterViewResponse>> fetch_relayed_disks(const wire::GetClusterViewResponse& reply);

  RpcClient& rpc_;
  ControllerClient& controller_;
  wire::GetClusterViewRequest cursor_;
  std::vector<uint64_t> disk_digests_;
  uint64_t event_count_ = 0;  // Of the fetches that began, and the replies that were applied.
  TimePoint next_poll_time_;
  Event incomplete_poll_;
};

}  // namespace strew
