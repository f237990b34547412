// Moves the large background payloads of one connection in pieces, at the pace that both ends' links allow.
//
//   sender                          receiver
//   request or response     ->      (the frame without its payload)
//                           <-      grant, once the ingress scheduler admits it
//   piece, once the egress  ->
//   scheduler admits it     <-      acknowledgement
//
// A socket accepts bytes long before the link has sent them, so only the peer's answer shows that a piece has left the
// queues. A transfer is identified by its call ID.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "rpc/frame.h"
#include "runtime/stream.h"
#include "runtime/task_scope.h"
#include "scheduling/link_scheduler.h"

namespace strew {

class PayloadPacer {
 public:
  struct ReceivedMessage {
    FrameHeader header;
    Buffer body;
    Buffer payload;
  };

  PayloadPacer(Executor& executor, LinkScheduler& link, StreamWriter& writer)
      : link_(link), writer_(writer), scope_(executor) {}

  // Sending. The caller has appended the header and the body.
  Result<> offer_payload(const FrameHeader& header, BufferChain payload);
  Result<> handle_grant(const FrameHeader& grant);
  Result<> handle_acknowledgement();

  // Receiving.
  Result<> handle_offer(const FrameHeader& header, Bytes body);
  // Returns where the piece's bytes belong. After filling it, call finish_piece.
  Result<Buffer> start_piece(const FrameHeader& piece);
  // Returns the message if this was its last piece.
  std::optional<ReceivedMessage> finish_piece(const FrameHeader& piece);

  // Abandons all transfers and returns their share of the link.
  void stop();

  size_t get_offered_bytes() const { return offered_bytes_; }
  bool has_transfers() const { return !outgoing_.empty() || !incoming_.empty(); }

 private:
  struct OutgoingTransfer {
    TrafficScheduler::Transfer scheduled;
    BufferChain payload;
    size_t size = 0;
    size_t granted_bytes = 0;
    size_t sent_bytes = 0;
  };
  struct IncomingTransfer {
    ReceivedMessage message;
    size_t granted_bytes = 0;
    uint64_t received_bytes = 0;
    Condition progressed;
  };
  using Flows = std::array<TrafficScheduler::Flow, kPriorityCount>;

  Task<> send_granted_bytes(uint32_t call_id, TrafficScheduler::Transfer scheduled, size_t size);
  Task<> grant_payload(IncomingTransfer& transfer);
  void append_header(FrameType type, uint32_t call_id, size_t size);

  LinkScheduler& link_;
  StreamWriter& writer_;
  std::map<uint32_t, OutgoingTransfer> outgoing_;
  std::map<uint32_t, IncomingTransfer> incoming_;  // An entry is erased only by its grant_payload task.
  size_t offered_bytes_ = 0;
  size_t expected_bytes_ = 0;
  uint64_t sent_piece_count_ = 0;
  uint64_t acknowledged_piece_count_ = 0;
  Condition acknowledged_;
  Flows egress_flows_{};
  Flows ingress_flows_{};
  TaskScope scope_;
};

}  // namespace strew
