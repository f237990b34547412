// Encodes the frames that one end of a connection sends, in the format that the handshake has chosen.
#pragma once

#include <google/protobuf/message_lite.h>

#include <optional>
#include <vector>

#include "rpc/frame.h"
#include "runtime/stream.h"

namespace strew {

class FrameWriter {
 public:
  explicit FrameWriter(StreamWriter& writer) : writer_(writer) {}

  // Called once. Frames that are appended earlier wait for it.
  void set_format(FrameFormat format);

  // payload is what follows the body in this frame. is_ciphertext is as in Message.
  void append_frame(const FrameHeader& header, Bytes body = {}, BufferChain payload = {}, bool is_ciphertext = false);
  // Requires that the sizes of body are cached.
  void append_frame(const FrameHeader& header, const google::protobuf::MessageLite& body, BufferChain payload);

  size_t get_unsent_bytes() const { return waiting_bytes_ + writer_.get_unsent_bytes(); }

 private:
  struct WaitingFrame {
    FrameHeader header;
    Buffer body;
    BufferChain payload;
  };

  void write_frame(const FrameHeader& header, auto fill_body, BufferChain payload, bool is_ciphertext);

  StreamWriter& writer_;
  std::optional<FrameFormat> format_;
  std::vector<WaitingFrame> waiting_frames_;
  size_t waiting_bytes_ = 0;
};

}  // namespace strew
