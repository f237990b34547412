#include "gateway/vhost/request_dispatcher.h"

#include "gateway/vhost/event_file.h"

namespace strew::vhost {
namespace {

constexpr size_t kMaxRequestCount = 512;
constexpr uint64_t kMaxRequestBytes = 64 * kMiB;
// A guest can refill its queue as fast as requests complete without I/O, such as flushes.
constexpr size_t kRequestsPerYield = 64;
constexpr Duration kFailureLogInterval = 10s;

}  // namespace

void DeviceQueue::send_interrupt() const {
  if (interrupt_event.is_open()) signal_event(interrupt_event.get());
}

RequestDispatcher::RequestDispatcher(Runtime& runtime, DeviceState& device, Session& session,
                                     frontend::RequestAdmission& admission)
    : runtime_(runtime),
      device_(device),
      session_(session),
      admission_(admission),
      memory_(admission.memory, [] {}),  // No transfer waits for the guest, so it is never evicted.
      requests_(runtime),
      loops_(runtime) {
  memory_.set_volume(device_.volume_name);
  device_.capacity.size_bytes = std::max(device_.capacity.size_bytes, session_.get_size_bytes());
  for (auto& [index, queue] : device_.queues) {
    if (queue.ring) queue.ring->interrupt_pending();
  }
  loops_.spawn(send_interrupts());
  loops_.spawn(dispatch_requests());
}

Task<> RequestDispatcher::dispatch_requests() {
  size_t started_count = 0;
  while (true) {
    device_.has_work.reset();
    for (auto& [index, queue] : device_.queues) {
      if (admission_.pause.is_active()) co_await admission_.pause.wait_until_ended();
      const bool is_repeat = queue.ring && queue.ring->has_interrupted();
      const std::optional<uint16_t> head = take_request(queue);
      if (!head) continue;
      device_.has_work.set();
      co_await start_request(*queue.ring, *head, is_repeat);
      if (++started_count % kRequestsPerYield == 0) co_await yield_to_io();
    }
    co_await device_.has_work.wait();
  }
}

std::optional<uint16_t> RequestDispatcher::take_request(DeviceQueue& queue) const {
  if (device_.is_suspended) return std::nullopt;
  // When QEMU reconnects during a migration, it sends the log after it has started the queues.
  if (!queue.ring || (device_.requires_log && !device_.memory.has_log())) return std::nullopt;
  if (const std::optional<uint16_t> head = queue.ring->take_interrupted()) return head;
  if (queue.is_stopping || (device_.requires_enabling && !queue.is_enabled)) return std::nullopt;
  return queue.ring->take_available(session_.get_tag_generation());
}

Task<> RequestDispatcher::start_request(Virtqueue& ring, uint16_t head, bool is_repeat) {
  if (device_.requires_log) ring.set_log_state(LogState::kUnread);
  Result<DescriptorChain> chain = ring.read_chain(head);
  const ClientWriteAttempt attempt{ring.get_request_tag(head), is_repeat, ring.has_renumbered_request(),
                                   ring.get_tag_generation(head)};
  Result<BlockRequest> request =
      chain ? BlockRequest::parse(device_.memory, std::move(*chain), attempt) : std::unexpected(chain.error());
  if (!request) {
    log_failure(request.error());
    co_return complete_request(ring, head, 0);
  }
  const uint64_t size_bytes = request->get_buffer_bytes();
  if (admission_.should_reserve_limits(session_, size_bytes)) co_await session_.reserve_limits(size_bytes);
  while (requests_.get_task_count() >= kMaxRequestCount ||
         memory_.get_request_bytes() + size_bytes > kMaxRequestBytes ||
         !memory_.try_reserve(size_bytes, !request->is_read())) {
    if (requests_.get_task_count() == 0) {
      co_await memory_.wait_and_reserve(size_bytes, !request->is_read());
      break;
    }
    co_await requests_.join(requests_.get_task_count() - 1);
  }
  std::unique_ptr<frontend::AdmissionQueue::Grant> grant;
  if (!session_.is_throttled()) {
    frontend::AdmissionQueue& queue = request->is_read() ? admission_.reads : admission_.writes;
    grant =
        queue.make_grant(co_await queue.acquire_permit(memory_, requests_.get_task_count() == 0, size_bytes), session_);
  }
  requests_.spawn(execute_request(&ring, head, std::move(*request), std::move(grant)));
}

Task<> RequestDispatcher::execute_request(Virtqueue* ring, uint16_t head, BlockRequest request,
                                          std::unique_ptr<frontend::AdmissionQueue::Grant> grant) {
  Event& has_ended = session_.get_end_event();
  if (has_ended.is_set()) co_return;
  const uint64_t size_bytes = request.get_buffer_bytes();
  const Result<> result = co_await request.execute(runtime_, session_, device_.capacity, device_.serial_number);
  memory_.finish_request(size_bytes, 0);
  if (has_error(result, ErrorCode::kSessionEnded)) has_ended.set();
  if (!result && has_ended.is_set()) co_return;
  if (!result) log_failure(result.error());
  if (result && grant != nullptr) grant->record_success();
  complete_request(*ring, head, request.write_status(result));
  session_.release_write_slots(request.get_first_slot());
}

void RequestDispatcher::complete_request(Virtqueue& ring, uint16_t head, uint32_t written_bytes) {
  ring.complete_request(head, written_bytes);
  device_.request_completed.notify_all();
  device_.has_work.set();
}

void RequestDispatcher::log_failure(const Error& error) {
  runtime_.count_event(error.code == ErrorCode::kInvalidArgument ? "vhost.invalid_request" : "vhost.io_error");
  if (runtime_.now() < next_log_time_) return;
  next_log_time_ = runtime_.now() + kFailureLogInterval;
  runtime_.get_logger().warn("vhost_request_failed serial={} error={:?}", device_.serial_number, error.message);
}

// It runs after the other runnable tasks, so the requests of one journal batch share an interrupt.
Task<> RequestDispatcher::send_interrupts() {
  while (true) {
    for (auto& [index, queue] : device_.queues) {
      if (queue.ring && queue.ring->take_notification()) queue.send_interrupt();
    }
    co_await device_.request_completed.wait();
  }
}

}  // namespace strew::vhost
