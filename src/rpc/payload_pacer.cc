#include "rpc/payload_pacer.h"

#include <algorithm>

#include "runtime/loop_delay.h"

namespace strew {
namespace {

// Far above what a sender offers within its own limits. A payload takes memory only from its first grant.
constexpr size_t kMaxExpectedBytes = 2 * kGiB;

// Above the sequence of any request's payload. A write completes work whose reads are done, so it goes first.
constexpr uint64_t kFirstResponseSequence = uint64_t{1} << 63;

// An integrity-only record costs its receiver one more system call, which takes as long as encrypting this much.
constexpr size_t kMinCiphertextPieceBytes = 16 * kKiB;

// A piece waits for about three loop iterations at each end, and a loop delay is half of one.
constexpr int kLoopDelaysPerEnd = 6;

// A disk takes an aligned payload without a copy. But a repair decodes the same offsets of 11 responses together, and
// aligned ones would compete for one set of the level 1 cache. Their call IDs are mostly consecutive.
Buffer allocate_payload(const FrameHeader& header) {
  constexpr size_t kOffsetCount = 13;
  constexpr size_t kOffsetStepBytes = 320;
  const bool is_repair_source = header.type == FrameType::kResponse && header.priority >= Priority::kRepair3Lost &&
                                header.priority <= Priority::kRepair1Lost;
  const size_t offset = is_repair_source ? header.call_id % kOffsetCount * kOffsetStepBytes : 0;
  return Buffer::allocate_aligned(offset + header.payload_bytes).slice(offset, header.payload_bytes);
}

}  // namespace

void PayloadPacer::Schedule::start_transfer(Direction& direction, const FrameHeader& header, FlowId flow) {
  const bool is_client = header.priority == Priority::kClient;
  const size_t flow_index = is_client ? kPriorityCount + flow % kClientFlowCount : std::to_underlying(header.priority);
  transfer = direction.scheduler.start_transfer(header.priority, direction.flows[flow_index]);
  if (is_client) {
    if (ticket == nullptr) ticket = std::make_unique<FairOrder::Ticket>(direction.order, flow, header.payload_bytes);
    transfer.sequence = ticket->get_tag();
  } else if (header.type == FrameType::kResponse) {
    // A caller receives its responses in the order of its calls, so that the reads of one chunk finish together.
    transfer.sequence = kFirstResponseSequence + (direction.is_ingress ? header.call_id : transfer.sequence);
  }
}

FrameHeader PayloadPacer::make_header(FrameType type, uint32_t call_id, size_t size) const {
  const auto loop_delay_us =
      static_cast<uint16_t>(std::min<int64_t>(get_loop_delay(executor_.now()) / 1us, UINT16_MAX));
  return {.type = type, .code = loop_delay_us, .call_id = call_id, .payload_bytes = static_cast<uint32_t>(size)};
}

Duration PayloadPacer::estimate_thread_delay() const {
  return kLoopDelaysPerEnd * (get_loop_delay(executor_.now()) + peer_loop_delay_);
}

Result<> PayloadPacer::offer_payload(const FrameHeader& header, BufferChain payload, OfferOptions options) {
  if (has_offer(header.call_id)) {
    return make_error(ErrorCode::kInvalidArgument, "call ID {} is already in use", header.call_id);
  }
  OutgoingTransfer& transfer = outgoing_[header.call_id];
  transfer.payload = std::move(payload);
  transfer.on_sent = std::move(options.on_sent);
  transfer.is_ciphertext = options.is_ciphertext;
  transfer.size = header.payload_bytes;
  transfer.schedule.start_transfer(egress_, header, options.flow);
  return {};
}

bool PayloadPacer::withdraw_offer(uint32_t call_id) {
  OutgoingTransfer& transfer = outgoing_.at(call_id);
  if (transfer.granted_bytes == 0) transfer.payload.clear();
  return transfer.granted_bytes == 0;
}

void PayloadPacer::drop_offer(uint32_t call_id) {
  const auto entry = outgoing_.find(call_id);
  if (entry != outgoing_.end() && entry->second.granted_bytes == 0) outgoing_.erase(entry);
}

Result<> PayloadPacer::handle_grant(const FrameHeader& grant) {
  const auto entry = outgoing_.find(grant.call_id);
  if (entry != outgoing_.end() && entry->second.payload.empty()) return {};
  const size_t remaining_bytes = entry == outgoing_.end() ? 0 : entry->second.size - entry->second.granted_bytes;
  if (remaining_bytes == 0 || grant.payload_bytes > remaining_bytes ||
      grant.payload_bytes < std::min(remaining_bytes, kBlockBytes)) {
    return make_error(ErrorCode::kInvalidArgument, "a grant of {} bytes for call {} does not match the {} on offer",
                      grant.payload_bytes, grant.call_id, remaining_bytes);
  }
  entry->second.granted_bytes += grant.payload_bytes;
  scope_.spawn(send_granted_bytes(grant.call_id, entry->second.schedule.transfer, grant.payload_bytes));
  return {};
}

Task<> PayloadPacer::send_granted_bytes(uint32_t call_id, TrafficScheduler::Transfer scheduled, size_t size) {
  while (size > 0) {
    TrafficScheduler::Permit permit = co_await egress_.scheduler.acquire(scheduled, size);
    const size_t piece_size = permit.get_size();
    OutgoingTransfer& transfer = outgoing_.at(call_id);
    writer_.append_frame(make_header(FrameType::kPiece, call_id, piece_size), {},
                         slice_chain(transfer.payload, transfer.sent_bytes, piece_size),
                         transfer.is_ciphertext && piece_size >= kMinCiphertextPieceBytes);
    transfer.sent_bytes += piece_size;
    size -= piece_size;
    if (transfer.schedule.ticket) transfer.schedule.ticket->record_service(transfer.size - transfer.sent_bytes);
    if (transfer.sent_bytes == transfer.size) {
      if (transfer.on_sent) transfer.on_sent();
      outgoing_.erase(call_id);
    }
    scope_.spawn(hold_until_acknowledged(std::move(permit), ++sent_piece_count_));
  }
}

Task<> PayloadPacer::hold_until_acknowledged(TrafficScheduler::Permit permit, uint64_t piece_count) {
  for (TimePoint deadline = permit.get_deadline(); acknowledged_piece_count_ < piece_count;) {
    if (co_await acknowledged_.wait(deadline)) continue;
    permit.mark_overdue();
    deadline = kNoDeadline;
  }
  permit.complete(estimate_thread_delay());
}

Result<> PayloadPacer::handle_acknowledgement(const FrameHeader& acknowledgement) {
  peer_loop_delay_ = acknowledgement.code * 1us;
  if (acknowledged_piece_count_ == sent_piece_count_) {
    return make_error(ErrorCode::kInvalidArgument, "the peer acknowledged a piece that was not sent");
  }
  ++acknowledged_piece_count_;
  acknowledged_.notify_all();
  return {};
}

Result<> PayloadPacer::accept_offer(const FrameHeader& header, FlowId flow, std::unique_ptr<FairOrder::Ticket> ticket) {
  if (incoming_.contains(header.call_id) || expected_bytes_ + header.payload_bytes > kMaxExpectedBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the offer for call {} is a repeat or exceeds {} bytes in total",
                      header.call_id, kMaxExpectedBytes);
  }
  IncomingTransfer& transfer = incoming_.try_emplace(header.call_id, executor_).first->second;
  transfer.message.header = header;
  expected_bytes_ += header.payload_bytes;
  transfer.schedule.ticket = std::move(ticket);
  transfer.schedule.start_transfer(ingress_, header, flow);
  transfer.tasks.spawn(grant_payload(transfer));
  return {};
}

std::optional<size_t> PayloadPacer::find_granted_bytes(uint32_t call_id) const {
  const auto entry = incoming_.find(call_id);
  return entry == incoming_.end() ? std::nullopt : std::optional(entry->second.granted_bytes);
}

void PayloadPacer::stop_receiving(uint32_t call_id) {
  if (const auto node = incoming_.extract(call_id)) expected_bytes_ -= node.mapped().message.header.payload_bytes;
}

Task<> PayloadPacer::grant_payload(IncomingTransfer& transfer) {
  const FrameHeader header = transfer.message.header;
  Schedule& schedule = transfer.schedule;
  while (transfer.granted_bytes < header.payload_bytes) {
    TrafficScheduler::Permit permit =
        co_await ingress_.scheduler.acquire(schedule.transfer, header.payload_bytes - transfer.granted_bytes);
    if (transfer.granted_bytes == 0) transfer.message.payload = allocate_payload(header);
    writer_.append_frame(make_header(FrameType::kGrant, header.call_id, permit.get_size()));
    transfer.granted_bytes += permit.get_size();
    if (schedule.ticket) schedule.ticket->record_service(header.payload_bytes - transfer.granted_bytes);
    transfer.grants.emplace_back(transfer.granted_bytes, std::move(permit));
    transfer.tasks.spawn(mark_overdue_grant(transfer, transfer.granted_bytes, transfer.grants.back().second));
  }
}

// permit is valid until end_offset has been received.
Task<> PayloadPacer::mark_overdue_grant(const IncomingTransfer& transfer, size_t end_offset,
                                        TrafficScheduler::Permit& permit) {
  co_await sleep_until(permit.get_deadline());
  if (transfer.received_bytes < end_offset) permit.mark_overdue();
}

Result<Buffer> PayloadPacer::start_piece(const FrameHeader& piece) {
  const auto entry = incoming_.find(piece.call_id);
  if (entry == incoming_.end() || piece.payload_bytes > entry->second.granted_bytes - entry->second.received_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "a piece of {} bytes for call {} was not granted",
                      piece.payload_bytes, piece.call_id);
  }
  return entry->second.message.payload.slice(entry->second.received_bytes, piece.payload_bytes);
}

std::optional<PayloadPacer::ReceivedMessage> PayloadPacer::finish_piece(const FrameHeader& piece, bool is_damaged) {
  writer_.append_frame(make_header(FrameType::kAcknowledgement, piece.call_id, 0));
  peer_loop_delay_ = piece.code * 1us;
  IncomingTransfer& transfer = incoming_.at(piece.call_id);
  transfer.message.is_damaged |= is_damaged;
  transfer.received_bytes += piece.payload_bytes;
  for (; !transfer.grants.empty() && transfer.grants.front().first <= transfer.received_bytes;
       transfer.grants.pop_front()) {
    transfer.grants.front().second.complete(estimate_thread_delay());
  }
  if (transfer.received_bytes < transfer.message.header.payload_bytes) return std::nullopt;
  ReceivedMessage message = std::move(transfer.message);
  stop_receiving(piece.call_id);
  return message;
}

void PayloadPacer::stop() {
  scope_.cancel_all();
  outgoing_.clear();
  incoming_.clear();
}

}  // namespace strew
