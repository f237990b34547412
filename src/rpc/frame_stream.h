// Frames in both directions on one authenticated socket. Clients and servers share it.
#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <memory>

#include "rpc/cluster_identity.h"
#include "rpc/frame_writer.h"
#include "rpc/payload_pacer.h"
#include "runtime/stream.h"

namespace strew {

// A paced message is delivered twice: as an offer with its body, and after accept_offer with only its payload.
struct Frame {
  bool is_offer() const { return header.is_paced() && payload.empty(); }

  FrameHeader header;
  Bytes body;  // Valid only during the call that delivers the frame.
  BufferChain payload;
  // Only in a request, whose header is intact. Its body or payload has failed a checksum, and must not be used.
  bool is_damaged = false;
};

// Frames may be appended before run() starts. Those appended after close() are dropped.
class FrameStream : private Socket {
 public:
  // Gets each frame but keepalives, cluster IDs, checksums and those of the pacer. An error that it returns closes the
  // stream.
  using FrameHandler = std::function<Result<>(Frame&)>;

  FrameStream(Executor& executor, LinkScheduler& link, const ClusterIdentity* identity = nullptr)
      : link_(link), clusters_(identity), pacer_(executor, link, frames_) {}

  // Moves frames until the stream closes, and returns the cause. Reading pauses while more than max_unsent_bytes are
  // unsent.
  Task<Error> run(std::unique_ptr<Socket> socket, FrameHandler handle_frame, size_t max_unsent_bytes,
                  FrameFormat format = {});
  void close(Error cause);

  // Sets the sizes in header. Returns kInvalidArgument if they exceed the limits.
  Result<> append_message(FrameHeader header, const google::protobuf::MessageLite& body, BufferChain payload,
                          OfferOptions options = {});
  void append_error(uint32_t call_id, const Error& error);
  // For the types without content.
  void append_notice(FrameType type, uint32_t call_id = 0);
  Task<> drain(size_t max_bytes) { return writer_.drain(max_bytes); }
  PayloadPacer& get_pacer() { return pacer_; }
  ConnectionClusters& get_clusters() { return clusters_; }

  // Awaiting it returns false if no byte arrived before the deadline.
  Condition::Awaiter wait_for_bytes(TimePoint deadline) { return bytes_received_.wait(deadline); }
  bool is_closed() const { return closed_.is_set(); }
  uint64_t get_received_bytes() const { return received_bytes_; }
  uint64_t get_appended_frame_count() const { return appended_frame_count_; }
  // Without the bytes that wait for a grant or for the link.
  size_t get_unsent_bytes() const { return frames_.get_unsent_bytes(); }
  bool is_sending() const { return get_unsent_bytes() > 0; }

 private:
  Task<Result<size_t>> receive(Buffer destination) override;
  Task<Result<>> send(BufferChain data) override { return socket_->send(std::move(data)); }
  Task<Result<>> send_with_ciphertext(BufferChain data, CiphertextRanges ranges) override {
    return socket_->send_with_ciphertext(std::move(data), std::move(ranges));
  }

  Task<Result<>> read_frames(FrameHandler handle_frame, size_t max_unsent_bytes, bool has_checksums);
  // For the frame that is being read.
  bool is_content_damaged(Bytes body, Bytes payload) const;
  // Handles a frame whose content has been read.
  Result<> route_frame(Frame& frame, const FrameHandler& handle_frame);
  Task<Result<>> read_large_frame(StreamReader& reader, FrameHeader header, const FrameHandler& handle_frame);
  Task<Result<>> read_piece(StreamReader& reader, FrameHeader header, const FrameHandler& handle_frame);
  Task<> close_on_failure(Task<Result<>> task);
  // Precedes each request, response and error.
  void append_unsent_cluster_id();

  LinkScheduler& link_;
  Socket* socket_ = nullptr;
  StreamWriter writer_{*this};
  FrameWriter frames_{writer_};
  std::optional<uint32_t> content_checksum_;  // Of the frame that is being read.
  ConnectionClusters clusters_;
  uint64_t received_bytes_ = 0;
  uint64_t appended_frame_count_ = 0;
  Condition bytes_received_;
  Event closed_;
  Error close_cause_{};
  PayloadPacer pacer_;
};

// Returns kInvalidArgument if bytes is not an encoding of the message's type.
Result<> parse_body(Bytes bytes, google::protobuf::MessageLite& message);

}  // namespace strew
