#include "controller/request_admission.h"

#include "runtime/loop_delay.h"

namespace strew {
namespace {

// A commit takes at least one iteration of the event loop, so a long slice lowers the rate of commits.
constexpr Duration kMinRequestSlice = 4ms;
constexpr Duration kMaxRequestSlice = 20ms;
// Half of the callers' shortest timeout. The other half is for the commit.
constexpr Duration kQueueTimeout = 500ms;
constexpr Duration kOverloadDelay = 250ms;
// The leader is busy for kBusyPeriod after a request has waited for kBusyDelay.
constexpr Duration kBusyDelay = 100ms;
constexpr Duration kBusyPeriod = 1s;
// The transfer from a connection thread and the reply, which are not part of a request's measured time.
constexpr Duration kRequestOverhead = 10us;
// The roots that the requests in the slots of kOwnership stage then fill about 2 transactions.
constexpr size_t kBytesPerSlot = 2 * kKiB;
// A registration stages three keys per disk, so those in the slots fill 2 to 5 transactions.
constexpr size_t kMinRegistrationSlotCount = 16;
constexpr size_t kChangesPerRegistrationSlot = 16;

struct ClassLimits {
  uint32_t weight = 0;
  // 0 for a class that stages next to nothing, or whose requests wait for gateways and are bounded by the HTTP server.
  uint32_t slot_count = 0;
};

// A class completes at most slot_count requests per commit (journal/design/leader-admission.md).
constexpr ClassLimits get_limits(RequestClass request_class) {
  switch (request_class) {
    case RequestClass::kNodeLiveness:
      return {};
    case RequestClass::kGatewayLiveness:
      return {.weight = 16};
    case RequestClass::kOwnership:
      return {.weight = 16, .slot_count = 1024};
    case RequestClass::kClientRecord:
      return {.weight = 8, .slot_count = 256};
    case RequestClass::kPoll:
    case RequestClass::kMapPage:
    case RequestClass::kOperator:
      return {.weight = 4};
    case RequestClass::kLookup:
      return {.weight = 4, .slot_count = 1024};
    case RequestClass::kDamageReport:
      return {.weight = 1, .slot_count = 32};
    case RequestClass::kMaintenance:
      return {.weight = 1, .slot_count = 128};
  }
  std::unreachable();
}

Task<Result<Semaphore::Permit>> acquire_slots(Semaphore& slots, uint64_t count) {
  co_return co_await slots.acquire(count);
}

}  // namespace

RequestAdmission::RequestAdmission(Runtime& runtime, size_t max_change_count)
    : runtime_(runtime),
      registration_slots_(std::max(kMinRegistrationSlotCount, max_change_count / kChangesPerRegistrationSlot)),
      slice_(kMinRequestSlice),
      tasks_(runtime) {
  for (size_t index = 0; index < kRequestClassCount; ++index) {
    const uint32_t slot_count = get_limits(static_cast<RequestClass>(index)).slot_count;
    if (slot_count != 0) classes_[index].slots.emplace(slot_count);
  }
  tasks_.spawn(dispatch_requests());
}

Task<Result<Semaphore::Permit>> RequestAdmission::admit_request(RequestClass request_class, size_t staged_bytes) {
  ClassState& state = classes_[std::to_underlying(request_class)];
  const TimePoint arrival_time = runtime_.now();
  const TimePoint deadline = arrival_time + kQueueTimeout;
  Result<Semaphore::Permit> slot;
  if (state.slots) {
    slot = co_await await_with_deadline(acquire_slots(*state.slots, 1 + staged_bytes / kBytesPerSlot), deadline);
  }
  bool may_start = slot.has_value();
  if (may_start && request_class != RequestClass::kNodeLiveness) may_start = co_await wait_for_thread(state, deadline);
  if (runtime_.now() - arrival_time >= kBusyDelay) last_delay_time_ = runtime_.now();
  if (!may_start) {
    runtime_.count_event("controller.request_shed");
    co_return make_error(ErrorCode::kBusy, "the leader is overloaded");
  }
  runtime_.count_event("controller.request_started");
  co_return std::move(slot);
}

// A node takes any error but kUnavailable as a refusal of its registration.
Task<Result<Semaphore::Permit>> RequestAdmission::admit_registration() {
  Result<Semaphore::Permit> slot =
      co_await await_with_deadline(acquire_slots(registration_slots_, 1), runtime_.now() + kQueueTimeout);
  if (slot) co_return std::move(slot);
  runtime_.count_event("controller.registration_deferred");
  co_return make_error(ErrorCode::kUnavailable, "the leader is registering other machines");
}

bool RequestAdmission::is_overloaded() const {
  return backlog_start_time_ && runtime_.now() - *backlog_start_time_ >= kOverloadDelay;
}

bool RequestAdmission::is_busy() const {
  return is_overloaded() || has_waiting_registrations() || runtime_.now() < last_delay_time_ + kBusyPeriod;
}

bool RequestAdmission::has_queued_requests() const {
  return std::ranges::any_of(classes_, [](const ClassState& state) { return !state.queue.empty(); });
}

// The slice begins with the iteration's first call, so that background work before it cannot starve requests.
bool RequestAdmission::is_slice_used() {
  const TimePoint now = runtime_.now();
  if (slice_start_time_ < now - get_loop_delay(now)) slice_start_time_ = now;
  return now - slice_start_time_ > slice_;
}

// Returns false at the deadline.
Task<bool> RequestAdmission::wait_for_thread(ClassState& state, TimePoint deadline) {
  if (!backlog_start_time_ && !is_slice_used()) co_return true;
  QueuedRequest request;
  state.queue.push_back(request);
  // A class gains no credit while it is idle, and keeps no debt beyond the end of a backlog.
  state.virtual_time = std::max(state.virtual_time, virtual_time_);
  if (!backlog_start_time_) backlog_start_time_ = runtime_.now();
  request_queued_.notify_all();
  co_return co_await request.may_start.wait(deadline);
}

// The measured time may include other coroutines, so one request is charged at most a slice.
Task<> RequestAdmission::run_next_request() {
  const auto state = std::ranges::min_element(classes_, {}, [](const ClassState& candidate) {
    return candidate.queue.empty() ? Duration::max() : candidate.virtual_time;
  });
  STREW_CHECK(!state->queue.empty());
  virtual_time_ = state->virtual_time;
  state->queue.front().may_start.set();
  state->queue.pop_front();
  const TimePoint start_time = runtime_.now();
  co_await defer_until_idle();
  const Duration cost = kRequestOverhead + std::min(runtime_.now() - start_time, kMaxRequestSlice);
  state->virtual_time += cost / get_limits(static_cast<RequestClass>(state - classes_.begin())).weight;
}

// Each defer_until_idle() lets the runnable coroutines go first: the iteration's new requests join their queues, and a
// started one runs up to its commit, which the slice thus includes.
Task<> RequestAdmission::dispatch_requests() {
  while (true) {
    while (!backlog_start_time_) co_await request_queued_.wait();
    const TimePoint yield_time = runtime_.now();
    co_await yield_to_io();
    co_await defer_until_idle();
    slice_ = std::clamp(2 * (runtime_.now() - yield_time), kMinRequestSlice, kMaxRequestSlice);
    while (has_queued_requests() && !is_slice_used()) co_await run_next_request();
    if (has_queued_requests()) continue;
    backlog_start_time_.reset();
    virtual_time_ = std::ranges::max_element(classes_, {}, &ClassState::virtual_time)->virtual_time;
  }
}

}  // namespace strew
