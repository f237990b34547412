// Calls to whichever controller leads.
#pragma once

#include <string>
#include <vector>

#include "protocol/control_epoch.h"
#include "protocol/methods.h"
#include "rpc/client.h"

namespace strew {

class ControllerClient {
 public:
  ControllerClient(RpcClient& rpc, std::vector<std::string> addresses) : rpc_(rpc), addresses_(std::move(addresses)) {}

  // Tries each controller at most once, the last known leader first, with the timeout for each. If none answers as the
  // leader it returns kUnavailable, and the request may have taken effect.
  template <typename Request, typename Response>
  Task<Result<Response>> call(Method<Request, Response> method, Request request, Duration timeout = 2s) {
    std::string causes;
    const size_t first_index = leader_index_;
    for (size_t attempt = 0; attempt < addresses_.size(); ++attempt) {
      const size_t index = (first_index + attempt) % addresses_.size();
      auto reply = co_await rpc_.call(method, addresses_[index], request, {.timeout = timeout});
      if (reply && !accept_epoch(reply->body)) {
        reply = make_error(ErrorCode::kNotLeader, "its state is from before the recovery of epoch {}", epoch_);
      }
      if (reply || !is_routing_error(reply.error().code)) {
        leader_index_ = index;
        if (!reply) co_return std::unexpected(std::move(reply.error()));
        co_return std::move(reply->body);
      }
      if (leader_index_ == index) leader_index_ = (index + 1) % addresses_.size();
      causes += fmt::format("; {}: {}", addresses_[index], reply.error().message);
    }
    co_return make_error(ErrorCode::kUnavailable, "no controller answers as the leader{}", causes);
  }

 private:
  static bool is_routing_error(ErrorCode code) {
    return code == ErrorCode::kNotLeader || code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout;
  }

  template <typename Response>
  bool accept_epoch(const Response& response) {
    uint64_t epoch = epoch_;
    if constexpr (requires { response.term(); }) epoch = get_control_epoch(response.term());
    if constexpr (requires { response.control_version(); }) epoch = get_control_epoch(response.control_version());
    epoch_ = std::max(epoch_, epoch);
    return epoch == epoch_;
  }

  RpcClient& rpc_;
  std::vector<std::string> addresses_;
  size_t leader_index_ = 0;
  uint64_t epoch_ = 0;
};

}  // namespace strew
