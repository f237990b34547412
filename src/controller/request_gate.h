// Refuses the excess requests of an overloaded leader on the connection threads, so that they cost the main thread
// nothing. Thread-safe.
//
// Invariants:
// - A class is limited only for a short time after the main thread has refused one of its requests with kBusy. So a
//   burst that the leader can serve passes, and a controller that hangs or no longer leads does not keep its clients.
// - Heartbeats, whose arrival is evidence, and the operator's requests are never refused here.
#pragma once

#include <array>
#include <atomic>

#include "base/scope_exit.h"
#include "protocol/request_policy.h"
#include "runtime/runtime.h"

namespace strew {

class RequestGate {
 public:
  explicit RequestGate(Runtime& runtime) : runtime_(runtime) {}

  // Returns the result of request, or kBusy without starting it.
  template <typename Response>
  Task<Result<Response>> pass_request(RequestClass request_class, Task<Result<Response>> request);

 private:
  struct ClassState {
    std::atomic<uint32_t> request_count = 0;
    std::atomic<TimePoint> limit_end_time = TimePoint::min();
  };

  static constexpr Duration kLimitPeriod = 2s;

  // Above the slots of the classes that stage changes, so that those always have a queue.
  static uint32_t get_max_request_count(RequestClass request_class) {
    return request_class == RequestClass::kOwnership ? 1280 : 384;
  }

  static bool is_exempt(RequestClass request_class) {
    using enum RequestClass;
    return request_class == kNodeLiveness || request_class == kGatewayLiveness || request_class == kOperator;
  }

  Runtime& runtime_;
  std::array<ClassState, kRequestClassCount> classes_;
};

template <typename Response>
Task<Result<Response>> RequestGate::pass_request(RequestClass request_class, Task<Result<Response>> request) {
  if (is_exempt(request_class)) co_return co_await request;
  ClassState& state = classes_[std::to_underlying(request_class)];
  if (state.request_count >= get_max_request_count(request_class) && runtime_.now() < state.limit_end_time.load()) {
    runtime_.count_event("controller.request_refused_early");
    co_return make_error(ErrorCode::kBusy, "the leader is overloaded");
  }
  ++state.request_count;
  const ScopeExit end_request([&] { --state.request_count; });
  Result<Response> response = co_await request;
  if (has_error(response, ErrorCode::kBusy)) state.limit_end_time = runtime_.now() + kLimitPeriod;
  co_return response;
}

}  // namespace strew
