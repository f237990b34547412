#include "rpc/server_call.h"

namespace strew {
namespace {

// The coroutine frames and the parsed messages of one call.
constexpr size_t kCallOverheadBytes = 2 * kKiB;
// A connection may have this much unsent outside the budget, so that most small calls end without another wait.
constexpr size_t kMaxUnchargedBytes = 256 * kKiB;
// Credit becomes inactive once a transfer has taken this long.
constexpr Duration kActiveTransferTime = 50ms;

}  // namespace

ServerCall::ServerCall(std::shared_ptr<ServerConnection> connection, const FrameHeader& request,
                       const RequestDemand& demand)
    : connection_(std::move(connection)),
      request_(request),
      demand_(demand),
      reservation_(connection_->budget, connection_->account, queue_) {
  connection_->calls.push_back(*this);
  if (request_.may_be_paced()) connection_->bulk_calls.emplace(request_.call_id, this);
}

ServerCall::~ServerCall() {
  if (request_.may_be_paced()) connection_->bulk_calls.erase(request_.call_id);
  if (has_succeeded_ && queue_ != nullptr) ++queue_->success_count;
}

RequestBudget::Queue* ServerCall::find_queue() const {
  if (demand_.resource == 0 && get_credit_bytes() == 0) return nullptr;
  const uint8_t class_index = request_.may_be_paced() ? std::to_underlying(request_.priority) : kPriorityCount;
  return &connection_->budget.get_queue(demand_.resource, class_index);
}

Result<bool> ServerCall::admit_request() {
  RETURN_IF_ERROR(reservation_.charge_received_bytes(kCallOverheadBytes + request_.body_bytes +
                                                     (request_.is_paced() ? 0 : request_.payload_bytes)));
  has_credit_ = get_credit_bytes() == 0 || reservation_.try_take_credit(get_credit_bytes());
  return has_credit_ && !request_.is_paced();
}

Task<> ServerCall::wait_for_client(auto is_done) {
  for (TimePoint deadline = connection_->runtime.now() + kActiveTransferTime; !is_done();) {
    if (co_await changed_.wait(deadline)) continue;
    reservation_.deactivate_credit();
    deadline = kNoDeadline;
  }
}

Task<bool> ServerCall::wait_until_ready(BufferChain& payload) {
  if (!has_credit_) {
    connection_->runtime.count_event("rpc.credit_awaited");
    const FlowId flow = request_.priority == Priority::kClient ? demand_.flow : 0;
    TaskScope step(co_await get_executor());
    start_step(step, reservation_.wait_for_credit(get_credit_bytes(), flow));
    while (step.get_task_count() > 0 && !is_cancelled_) co_await changed_.wait();
  }
  if (request_.is_paced() && !is_cancelled_) {
    if (Result<> accepted = connection_->stream.get_pacer().accept_offer(request_, demand_.flow); !accepted) {
      connection_->stream.close(std::move(accepted.error()));
    }
    co_await wait_for_client([this] { return !paced_payload_.empty() || is_cancelled_; });
    payload = std::move(paced_payload_);
  }
  if (is_cancelled_) send_cancellation();
  co_return !is_cancelled_;
}

bool ServerCall::send_response(const google::protobuf::MessageLite& body, BufferChain payload, bool is_ciphertext) {
  has_succeeded_ = true;
  if (is_cancelled_) {
    send_cancellation();
    return true;
  }
  FrameStream& stream = connection_->stream;
  const FrameHeader header{.type = FrameType::kResponse,
                           .priority = request_.priority,
                           .is_bulk = request_.is_bulk,
                           .call_id = request_.call_id};
  const auto notify_call = [connection = connection_.get(), call_id = request_.call_id] {
    if (ServerCall* call = connection->find_bulk_call(call_id)) call->changed_.notify_all();
  };
  const Result<> appended =
      stream.append_message(header, body, std::move(payload), {demand_.flow, notify_call, is_ciphertext});
  if (!appended) send_error(appended.error());
  // The bodies of a controller's responses have no bound that a demand could state.
  const size_t body_bytes = body.GetCachedSize();
  const bool is_body_charged = body_bytes > kCallOverheadBytes;
  if (is_body_charged) reservation_.charge_unchecked_bytes(body_bytes);
  return (demand_.response_bytes == 0 && !is_body_charged) ||
         (!stream.get_pacer().has_offer(request_.call_id) && stream.get_unsent_bytes() <= kMaxUnchargedBytes);
}

void ServerCall::send_error(const Error& error) { connection_->stream.append_error(request_.call_id, error); }

Task<> ServerCall::wait_until_sent() {
  FrameStream& stream = connection_->stream;
  const auto has_offer = [&] { return stream.get_pacer().has_offer(request_.call_id); };
  TaskScope step(co_await get_executor());
  // The link's window bounds the unsent pieces of paced payloads.
  if (!has_offer()) start_step(step, stream.drain(kMaxUnchargedBytes));
  co_await wait_for_client([&] { return stream.is_closed() || (!has_offer() && step.get_task_count() == 0); });
}

void ServerCall::deliver_payload(BufferChain payload) {
  paced_payload_ = std::move(payload);
  changed_.notify_all();
}

void ServerCall::cancel() {
  is_cancelled_ = true;
  changed_.notify_all();
}

void ServerCall::refuse(Error error) {
  refusal_ = std::move(error);
  cancel();
}

void ServerCall::report_progress() {
  if (queue_ == nullptr || !request_.may_be_paced() || is_cancelled_) return;
  const uint64_t count = queue_->success_count;
  if (std::exchange(reported_success_count_, count).value_or(count) == count) return;
  connection_->stream.append_notice(FrameType::kProgress, request_.call_id);
}

void ServerCall::start_step(TaskScope& scope, Task<> task) {
  scope.spawn([this, owned = std::move(task)]() mutable -> Task<> {
    co_await owned;
    changed_.notify_all();
  });
}

void ServerCall::send_cancellation() {
  if (refusal_) return send_error(*refusal_);
  connection_->runtime.count_event("rpc.call_cancelled");
  send_error({ErrorCode::kClosed, "the call was cancelled"});
}

}  // namespace strew
