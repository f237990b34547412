#include "rpc/frame_writer.h"

#include <algorithm>

namespace strew {

void FrameWriter::write_frame(const FrameHeader& header, auto fill_body, BufferChain payload, bool is_ciphertext) {
  if (!format_) {
    const Buffer body = Buffer::allocate(header.body_bytes);
    fill_body(body.span());
    waiting_bytes_ += kFrameHeaderBytes + body.size() + get_total_size(payload);
    waiting_frames_.push_back({header, body, std::move(payload)});
    return;
  }
  if (header.type == FrameType::kClusterId && !format_->has_cluster_ids) return;
  const size_t checksum_bytes = format_->has_checksums ? kChecksumFrameBytes : 0;
  const MutableBytes space = writer_.append_uninitialized(checksum_bytes + kFrameHeaderBytes + header.body_bytes);
  const MutableBytes encoded_header = space.subspan(checksum_bytes, kFrameHeaderBytes);
  const MutableBytes body = space.last(header.body_bytes);
  encode_frame_header(header, encoded_header);
  fill_body(body);
  if (format_->has_checksums) encode_checksum_frame(encoded_header, body, payload, space);
  if (is_ciphertext) return writer_.append_ciphertext(std::move(payload));
  for (Buffer& part : payload) writer_.append(std::move(part));
}

void FrameWriter::set_format(FrameFormat format) {
  STREW_CHECK(!format_);
  format_ = format;
  waiting_bytes_ = 0;
  for (WaitingFrame& frame : std::exchange(waiting_frames_, {})) {
    append_frame(frame.header, frame.body.span(), std::move(frame.payload));
  }
}

void FrameWriter::append_frame(const FrameHeader& header, Bytes body, BufferChain payload, bool is_ciphertext) {
  STREW_CHECK(body.size() == header.body_bytes);
  write_frame(
      header, [&](MutableBytes space) { std::ranges::copy(body, space.begin()); }, std::move(payload), is_ciphertext);
}

void FrameWriter::append_frame(const FrameHeader& header, const google::protobuf::MessageLite& body,
                               BufferChain payload) {
  write_frame(
      header, [&](MutableBytes space) { body.SerializeWithCachedSizesToArray(space.data()); }, std::move(payload),
      /*is_ciphertext=*/false);
}

}  // namespace strew
