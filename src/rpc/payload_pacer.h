// Moves the large payloads of one connection in pieces, at the pace that both ends' links allow.
//
//   sender                          receiver
//   request or response     ->      (the frame without its payload)
//                           <-      grant, once the offer is accepted and the ingress scheduler admits it
//   piece, once the egress  ->
//   scheduler admits it     <-      acknowledgement
//
// A socket accepts bytes long before the link has sent them, so only the peer's answer shows that a piece has left the
// queues. A transfer is identified by its call ID.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "rpc/frame_writer.h"
#include "runtime/task_scope.h"
#include "scheduling/link_scheduler.h"

namespace strew {

struct OfferOptions {
  FlowId flow = 0;
  std::function<void()> on_sent;  // Called after the last piece.
  bool is_ciphertext = false;     // As Message::is_payload_ciphertext.
};

class PayloadPacer {
 public:
  struct ReceivedMessage {
    FrameHeader header;
    Buffer payload;
    bool is_damaged = false;  // A piece has failed its checksum.
  };

  PayloadPacer(Executor& executor, LinkScheduler& link, FrameWriter& writer)
      : executor_(executor),
        egress_{link.egress, link.egress_order, false},
        ingress_{link.ingress, link.ingress_order, true},
        writer_(writer),
        scope_(executor) {}

  // Sending. The caller has appended the header and the body.
  Result<> offer_payload(const FrameHeader& header, BufferChain payload, OfferOptions options);
  // Frees the payload of an offer, and ignores its later grants. Returns false, and does nothing, after its first
  // grant.
  bool withdraw_offer(uint32_t call_id);
  // Forgets an offer that has had no grant and will get none.
  void drop_offer(uint32_t call_id);
  bool has_offer(uint32_t call_id) const { return outgoing_.contains(call_id); }
  Result<> handle_grant(const FrameHeader& grant);
  Result<> handle_acknowledgement(const FrameHeader& acknowledgement);

  // Receiving.
  // Fixes the order of a client payload that has been requested, but not yet offered.
  std::unique_ptr<FairOrder::Ticket> create_ingress_ticket(FlowId flow, size_t size_bytes) {
    return std::make_unique<FairOrder::Ticket>(ingress_.order, flow, size_bytes);
  }
  Result<> accept_offer(const FrameHeader& header, FlowId flow, std::unique_ptr<FairOrder::Ticket> ticket = nullptr);
  // Returns the bytes granted so far, if the offer was accepted and is incomplete.
  std::optional<size_t> find_granted_bytes(uint32_t call_id) const;
  // Requires that the peer sends no further piece of the payload.
  void stop_receiving(uint32_t call_id);
  // Returns where the piece's bytes belong. After filling it, call finish_piece.
  Result<Buffer> start_piece(const FrameHeader& piece);
  // Returns the message if this was its last piece.
  std::optional<ReceivedMessage> finish_piece(const FrameHeader& piece, bool is_damaged);

  // Abandons all transfers and returns their share of the link.
  void stop();

  bool has_transfers() const { return !outgoing_.empty() || !incoming_.empty(); }

 private:
  static constexpr size_t kClientFlowCount = 31;

  struct Direction {
    TrafficScheduler& scheduler;
    FairOrder& order;
    bool is_ingress;
    // Each background priority has one flow. The volumes are hashed to the others.
    std::array<TrafficScheduler::Flow, kPriorityCount + kClientFlowCount> flows{};
  };
  struct Schedule {
    void start_transfer(Direction& direction, const FrameHeader& header, FlowId flow);

    TrafficScheduler::Transfer transfer{};
    std::unique_ptr<FairOrder::Ticket> ticket;  // Only for Priority::kClient.
  };
  struct OutgoingTransfer {
    Schedule schedule;
    BufferChain payload;  // Empty once withdrawn.
    std::function<void()> on_sent;
    bool is_ciphertext = false;
    size_t size = 0;
    size_t granted_bytes = 0;
    size_t sent_bytes = 0;
  };
  struct IncomingTransfer {
    explicit IncomingTransfer(Executor& executor) : tasks(executor) {}

    Schedule schedule;
    ReceivedMessage message;
    size_t granted_bytes = 0;
    size_t received_bytes = 0;
    std::deque<std::pair<size_t, TrafficScheduler::Permit>> grants;  // Those not received yet, by their end offsets.
    TaskScope tasks;
  };

  Task<> send_granted_bytes(uint32_t call_id, TrafficScheduler::Transfer scheduled, size_t size);
  Task<> hold_until_acknowledged(TrafficScheduler::Permit permit, uint64_t piece_count);
  Task<> grant_payload(IncomingTransfer& transfer);
  static Task<> mark_overdue_grant(const IncomingTransfer& transfer, size_t end_offset,
                                   TrafficScheduler::Permit& permit);
  FrameHeader make_header(FrameType type, uint32_t call_id, size_t size) const;
  Duration estimate_thread_delay() const;

  Executor& executor_;
  Direction egress_;
  Direction ingress_;
  FrameWriter& writer_;
  std::map<uint32_t, OutgoingTransfer> outgoing_;
  std::map<uint32_t, IncomingTransfer> incoming_;
  size_t expected_bytes_ = 0;
  uint64_t sent_piece_count_ = 0;
  uint64_t acknowledged_piece_count_ = 0;
  Condition acknowledged_;
  Duration peer_loop_delay_{};  // From its last piece or acknowledgement.
  TaskScope scope_;
};

}  // namespace strew
