// Writes the replies of one NBD connection, and learns from their TCP acknowledgements that the client is still there.
//
// A closed socket answers data with a reset, which passes its unsent data. NBD has no message that a server may send
// unasked, so the probe is the start of the next reply's magic number
// (journal/bugs/abandoned-write-behind-unsent-data.md).
//
// Invariant: a probe is sent only for an unanswered request, so a reply completes it unless the connection closes.
#pragma once

#include "gateway/close_detector.h"
#include "gateway/nbd/nbd_stream.h"
#include "runtime/task_scope.h"

namespace strew::nbd {

class ReplyStream final : public CloseDetector {
 public:
  // descriptor is that of the transport, or -1. requests has a task for each request in progress.
  ReplyStream(Runtime& runtime, int descriptor, StreamReader& reader, StreamWriter& writer, const TaskScope* requests);

  bool is_tcp() const { return descriptor_ >= 0; }
  // For a connection whose input is older than this object.
  void require_probe() { confirmation_time_ = TimePoint::min(); }
  void enable_structured_replies() { magic_ = kStructuredReplyMagic; }
  // With structured replies, the next one must then be structured.
  bool has_partial_header() const { return sent_magic_bytes_ > 0; }
  template <WireStructure Header>
  void append_header(const Header& header) {
    const std::string_view bytes(reinterpret_cast<const char*>(&header), sizeof(header));
    append_text(writer_, bytes.substr(std::exchange(sent_magic_bytes_, 0)));
  }

  // A request counts from its header until its reply.
  void add_request(const Request& request);
  void remove_request(const Request& request);
  bool is_probing() const { return waiter_count_ > 0; }
  bool may_hide_close() const override;
  Task<Result<>> confirm_open() override;
  TimePoint get_progress_time() const override { return progress_time_; }
  // Waits until the client's kernel has all bytes that the writer has sent.
  Task<Result<>> wait_until_delivered();

 private:
  uint64_t count_acknowledged_bytes() const;
  uint64_t count_written_bytes() const;
  Result<> check_connected() const;
  Task<Result<>> probe_client();
  Task<> send_magic_byte();

  Runtime& runtime_;
  int descriptor_;  // -1 unless the transport is TCP.
  StreamReader& reader_;
  StreamWriter& writer_;
  const TaskScope* requests_;
  Uint32 magic_ = kSimpleReplyMagic;
  size_t sent_magic_bytes_ = 0;
  size_t request_count_ = 0;
  uint64_t request_bytes_ = 0;
  size_t waiter_count_ = 0;  // Of confirm_open.
  uint64_t started_probe_count_ = 0;
  uint64_t last_successful_probe_ = 0;
  TimePoint confirmation_time_ = runtime_.now();  // The client's socket was open after it.
  TimePoint progress_time_ = TimePoint::min();
  Semaphore probe_lock_{1};
};

}  // namespace strew::nbd
