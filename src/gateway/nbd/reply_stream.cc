#include "gateway/nbd/reply_stream.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include "base/scope_exit.h"

namespace strew::nbd {
namespace {

// Half of Linux's initial receive window.
constexpr uint64_t kMinBacklogBytes = 32 * kKiB;
// A partition can hide a close behind any amount of data. This is half of the minimum retransmission timeout of Linux.
constexpr Duration kMaxConfirmationAge = 100ms;
// A probe waits this long for the reply to another request, which on a full cluster may depend on the probing trim.
constexpr Duration kReplyWaitTimeout = 2s;
constexpr Duration kMinPollInterval = 50us;
constexpr Duration kMaxPollInterval = 5ms;

uint64_t get_encoded_bytes(const Request& request) {
  return sizeof(request) + (request.get_command() == Command::kWrite ? request.size_bytes.value() : 0);
}

std::optional<tcp_info> read_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t size_bytes = sizeof(info);
  if (descriptor < 0 || ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size_bytes) != 0) return std::nullopt;
  return info;
}

uint64_t count_queued_bytes(int descriptor, uint32_t request) {
  int size_bytes = 0;
  ::ioctl(descriptor, request, &size_bytes);
  return size_bytes;
}

}  // namespace

ReplyStream::ReplyStream(Runtime& runtime, int descriptor, StreamReader& reader, StreamWriter& writer,
                         const TaskScope* requests)
    : runtime_(runtime),
      descriptor_(read_tcp_info(descriptor) ? descriptor : -1),
      reader_(reader),
      writer_(writer),
      requests_(requests) {}

void ReplyStream::add_request(const Request& request) {
  ++request_count_;
  request_bytes_ += get_encoded_bytes(request);
}

void ReplyStream::remove_request(const Request& request) {
  --request_count_;
  request_bytes_ -= get_encoded_bytes(request);
}

// Without a partition and after a single request, the FIN is in its last segment or follows it at once.
bool ReplyStream::may_hide_close() const {
  if (descriptor_ < 0) return false;
  if (runtime_.now() > confirmation_time_ + kMaxConfirmationAge) return true;
  const uint64_t unread_bytes = reader_.get_buffered().size() + count_queued_bytes(descriptor_, SIOCINQ);
  return (unread_bytes > 0 || request_count_ > 1) && unread_bytes + request_bytes_ >= kMinBacklogBytes;
}

uint64_t ReplyStream::count_acknowledged_bytes() const {
  return read_tcp_info(descriptor_).value_or(tcp_info{}).tcpi_bytes_acked;
}

uint64_t ReplyStream::count_written_bytes() const {
  while (true) {
    const uint64_t acknowledged_bytes = count_acknowledged_bytes();
    const uint64_t queued_bytes = count_queued_bytes(descriptor_, SIOCOUTQ);
    if (count_acknowledged_bytes() == acknowledged_bytes) return acknowledged_bytes + queued_bytes;
  }
}

Result<> ReplyStream::check_connected() const {
  if (reader_.get_socket().get_peer_state() == PeerState::kConnected) return {};
  return make_error(ErrorCode::kSessionEnded, "the client has closed its connection");
}

// Concurrent calls share a probe that starts after all of them.
Task<Result<>> ReplyStream::confirm_open() {
  const uint64_t needed_probe = started_probe_count_ + 1;
  ++waiter_count_;
  const ScopeExit remove_waiter([&] { --waiter_count_; });
  const Semaphore::Permit lock = co_await probe_lock_.acquire();
  if (last_successful_probe_ >= needed_probe) co_return {};
  co_await yield_to_io();
  ++started_probe_count_;
  const TimePoint start_time = runtime_.now();
  CO_RETURN_IF_ERROR(co_await probe_client());
  confirmation_time_ = start_time;
  last_successful_probe_ = started_probe_count_;
  co_return {};
}

Task<Result<>> ReplyStream::probe_client() {
  runtime_.count_event("nbd.client_probed");
  const uint64_t initial_bytes = count_written_bytes();
  const TimePoint reply_deadline = runtime_.now() + kReplyWaitTimeout;
  uint64_t acknowledged_bytes = count_acknowledged_bytes();
  for (Duration interval = kMinPollInterval;; interval = std::min(interval * 3 / 2, kMaxPollInterval)) {
    CO_RETURN_IF_ERROR(check_connected());
    const uint64_t previous_bytes = std::exchange(acknowledged_bytes, count_acknowledged_bytes());
    const bool awaits_reply = acknowledged_bytes == initial_bytes && runtime_.now() < reply_deadline &&
                              count_written_bytes() == initial_bytes;
    if (acknowledged_bytes > previous_bytes || awaits_reply) progress_time_ = runtime_.now();
    if (acknowledged_bytes > initial_bytes) co_return {};
    if (sent_magic_bytes_ == 0) {
      // Linux delays the acknowledgement of one small segment, but not of two.
      co_await send_magic_byte();
      co_await send_magic_byte();
    } else if (waiter_count_ >= requests_->get_task_count() && count_written_bytes() == initial_bytes) {
      // No other request is going to send a reply. That of this error makes the magic number available again.
      if (sent_magic_bytes_ == sizeof(magic_)) {
        co_return make_error(ErrorCode::kTooFewHomes, "other connections have repeatedly overtaken the write");
      }
      co_await send_magic_byte();
    } else if (runtime_.now() >= reply_deadline && sent_magic_bytes_ < sizeof(magic_) &&
               count_written_bytes() == initial_bytes) {
      co_await send_magic_byte();
    }
    co_await sleep_for(interval);
  }
}

Task<> ReplyStream::send_magic_byte() {
  append_text(writer_, {reinterpret_cast<const char*>(&magic_) + sent_magic_bytes_++, 1});
  co_await writer_.drain();
}

Task<Result<>> ReplyStream::wait_until_delivered() {
  while (descriptor_ >= 0 && count_queued_bytes(descriptor_, SIOCOUTQ) > 0) {
    CO_RETURN_IF_ERROR(check_connected());
    co_await sleep_for(kMaxPollInterval);
  }
  co_return {};
}

}  // namespace strew::nbd
