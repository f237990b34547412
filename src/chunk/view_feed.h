// The stream of changes to the cluster view, and a process's position in it. The position survives a change of leader.
#pragma once

#include <vector>

#include "protocol/controller_client.h"
#include "protocol/view_service.pb.h"

namespace strew {

class ViewFeed {
 public:
  explicit ViewFeed(ControllerClient& controller) : controller_(controller) {}

  Task<Result<wire::GetClusterViewResponse>> fetch_next_reply();
  // Called once the changes of the latest reply are applied.
  void advance_past(const wire::GetClusterViewResponse& reply);

  uint64_t get_range_version() const { return cursor_.range_version(); }
  // Advances past ranges that the caller has fetched from relays.
  void skip_ranges(uint64_t last_version) { cursor_.set_range_version(std::max(get_range_version(), last_version)); }

 private:
  ControllerClient& controller_;
  wire::GetClusterViewRequest cursor_;
  std::vector<uint64_t> disk_digests_;
};

}  // namespace strew
