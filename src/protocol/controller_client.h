// Calls to whichever controller leads. Only the leader answers; the others return kNotLeader.
// A controller of another cluster counts as unreachable.
// Replies show committed state only. Every request may be repeated after an unknown outcome, and may arrive late.
//
// The load on the leader does not grow with the number of gateways: the more journals the cluster view reports, the
// less often each gateway polls, and the fewer calls about single volumes it has in flight. An overloaded leader
// refuses a call with kBusy. The further calls of that RequestClass then back off here, so a caller may retry at once.
// In a large cluster they also wait after a call that no controller has answered, since the leader may only be late.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "protocol/control_epoch.h"
#include "protocol/request_policy.h"
#include "rpc/client.h"
#include "runtime/task_scope.h"

namespace strew {

// Whether a call to the leader has failed without an answer to its request.
template <typename Response>
bool is_unanswered(const Result<Response>& reply) {
  return has_error(reply, ErrorCode::kUnavailable) || has_error(reply, ErrorCode::kBusy);
}

// The time between a gateway's heartbeats, and between its polls of the cluster view.
Duration compute_poll_interval(size_t journal_count);

class ControllerClient {
 public:
  ControllerClient(RpcClient& rpc, const std::vector<std::string>& addresses);

  // Tries each controller at most once, the last known leader first, with the timeout for each. If none answers as the
  // leader it returns kUnavailable, and the request may have taken effect. It returns kBusy if the leader or this
  // client had no capacity for the request within the timeout. Another route to the leader would then not help.
  template <typename Request, typename Response>
  Task<Result<Response>> call(Method<Request, Response> method, Request request, Duration timeout = 2s) {
    const RequestPolicy policy = get_request_policy(method.number);
    CO_ASSIGN_OR_RETURN(const Semaphore::Permit shares, co_await admit_call(policy, timeout));
    std::string causes;
    const size_t first_index = leader_index_;
    for (size_t attempt = 0; attempt < peers_.size(); ++attempt) {
      const size_t index = (first_index + attempt) % peers_.size();
      Peer& peer = peers_[index];
      if (should_skip(peer)) {
        causes += fmt::format("; {}: it has not answered since a timeout", peer.address);
        continue;
      }
      auto reply = co_await rpc_.call(method, peer.address, request, {.timeout = timeout, .is_leader_call = true});
      if (reply && !accept_epoch(reply->body)) {
        reply = make_error(ErrorCode::kNotLeader, "its state is from before the recovery of epoch {}", epoch_);
      }
      if (reply || !is_routing_error(reply.error().code)) {
        leader_index_ = index;
        update_backoff(policy.request_class, has_error(reply, ErrorCode::kBusy));
        if (!reply) co_return std::unexpected(std::move(reply.error()));
        co_return std::move(reply->body);
      }
      if (reply.error().code == ErrorCode::kTimeout) peer.timed_out.set();
      if (leader_index_ == index) leader_index_ = (index + 1) % peers_.size();
      causes += fmt::format("; {}: {}", peer.address, reply.error().message);
    }
    delay_next_calls(policy.request_class);
    co_return make_error(ErrorCode::kUnavailable, "no controller answers as the leader{}", causes);
  }

  void set_journal_count(uint32_t journal_count) { journal_count_ = journal_count; }
  Duration get_poll_interval() const { return compute_poll_interval(journal_count_); }
  // When the leader last refused any call with kBusy.
  TimePoint get_last_refusal_time() const { return last_refusal_time_; }
  // The least time between a gateway's reports of a volume's rates, traffic and usage. 0 in a small cluster.
  Duration get_volume_report_interval() const;

 private:
  struct Peer {
    std::string address;
    Event timed_out;  // Stays set until it answers a probe.
  };

  struct ClassState {
    ClassState();

    Semaphore volume_call_shares;
    Duration backoff{};
    TimePoint backoff_end_time = TimePoint::min();
  };

  Task<Result<Semaphore::Permit>> admit_call(RequestPolicy policy, Duration timeout);
  Task<Result<Semaphore::Permit>> wait_for_capacity(RequestPolicy policy);
  void update_backoff(RequestClass request_class, bool is_refused);
  void delay_next_calls(RequestClass request_class);
  Task<> probe_peer(Peer& peer);
  bool should_skip(const Peer& peer) const;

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
  std::vector<Peer> peers_;
  size_t leader_index_ = 0;
  uint64_t epoch_ = 0;
  uint32_t journal_count_ = 0;
  TimePoint last_refusal_time_ = TimePoint::min();
  std::array<ClassState, kRequestClassCount> classes_;
  std::optional<TaskScope> probes_;  // From the first call on.
};

}  // namespace strew
