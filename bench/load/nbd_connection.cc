#include "load/nbd_connection.h"

#include <endian.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <libnbd.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstring>

namespace strew::load {
namespace {

constexpr uint32_t kRequestMagic = 0x25609513;
constexpr uint32_t kSimpleReplyMagic = 0x67446698;
constexpr uint16_t kReadCommand = 0;
constexpr uint16_t kWriteCommand = 1;
constexpr uint16_t kDisconnectCommand = 2;
constexpr size_t kReceiveBytes = 128 * 1024;
constexpr size_t kMinUnbufferedBytes = 32 * 1024;
constexpr int kUnixSendBufferBytes = 1024 * 1024;  // Only TCP grows its buffer by itself.

// Fields are big-endian, except the cookie, which the server echoes unchanged.
struct [[gnu::packed]] RequestHeader {
  uint32_t magic = htobe32(kRequestMagic);
  uint16_t flags = 0;
  uint16_t type = 0;
  uint64_t cookie = 0;
  uint64_t offset = 0;
  uint32_t size_bytes = 0;
};

struct ReplyHeader {
  uint32_t magic;
  uint32_t error;
  uint64_t cookie;
};

// NBD's error values are Linux's.
std::string_view get_error_name(int error) {
  const char* name = strerrorname_np(error);
  return name != nullptr ? name : "unknown error";
}

}  // namespace

std::span<std::byte> ByteQueue::reserve(size_t size_bytes) {
  if (capacity_ - end_ < size_bytes) {
    const auto data = get_data();
    if (capacity_ < 2 * data.size() + size_bytes) {
      capacity_ = 2 * (data.size() + size_bytes);
      auto storage = std::make_unique_for_overwrite<std::byte[]>(capacity_);
      std::ranges::copy(data, storage.get());
      storage_ = std::move(storage);
    } else {
      std::ranges::copy(data, storage_.get());
    }
    begin_ = 0;
    end_ = data.size();
  }
  return {storage_.get() + end_, capacity_ - end_};
}

void ByteQueue::consume(size_t size_bytes) {
  begin_ += size_bytes;
  if (begin_ == end_) begin_ = end_ = 0;
}

Result<std::unique_ptr<NbdConnection>> NbdConnection::connect(const std::string& uri, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  const auto make_error = [&](const char* cause) {
    return std::unexpected(fmt::format("cannot connect to {}: {}", uri, cause != nullptr ? cause : "closed"));
  };
  if (uri.starts_with("nbds")) {
    auto stream = TlsStream::connect(uri, timeout);
    if (!stream) return make_error(stream.error().c_str());
    return std::make_unique<NbdConnection>(std::move(*stream));
  }
  const std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle(nbd_create(), nbd_close);
  if (!handle || nbd_set_request_structured_replies(handle.get(), false) != 0 ||
      nbd_set_uri_allow_tls(handle.get(), LIBNBD_TLS_DISABLE) != 0 ||
      nbd_aio_connect_uri(handle.get(), uri.c_str()) != 0) {
    return make_error(nbd_get_error());
  }
  while (nbd_aio_is_connecting(handle.get()) == 1) {
    if (Clock::now() > deadline) return make_error("timeout");
    if (nbd_poll(handle.get(), 100) < 0) return make_error(nbd_get_error());
  }
  const int64_t size_bytes = nbd_get_size(handle.get());
  if (size_bytes < 0) return make_error(nbd_get_error());
  const int descriptor = fcntl(nbd_aio_get_fd(handle.get()), F_DUPFD_CLOEXEC, 0);
  if (descriptor < 0) return make_error(strerrordesc_np(errno));
  if (uri.starts_with("nbd+unix:")) {
    setsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &kUnixSendBufferBytes, sizeof(kUnixSendBufferBytes));
  }
  return std::make_unique<NbdConnection>(descriptor, size_bytes);
}

NbdConnection::~NbdConnection() {
  if (output_.get_data().empty()) {
    const RequestHeader header{.type = htobe16(kDisconnectCommand)};
    send_bytes(std::as_bytes(std::span(&header, 1)));
  }
  if (!tls_) close(descriptor_);
}

ssize_t NbdConnection::send_bytes(std::span<const std::byte> data) {
  return tls_ ? tls_->send(data) : send(descriptor_, data.data(), data.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

std::byte* NbdConnection::enqueue_command(const Command& command) {
  const Request& request = command.request;
  const uint32_t size_bytes = request.block_count * kBlockBytes;
  const RequestHeader header{.type = htobe16(request.is_write ? kWriteCommand : kReadCommand),
                             .cookie = ++last_cookie_,
                             .offset = htobe64(request.first_block * kBlockBytes),
                             .size_bytes = htobe32(size_bytes)};
  commands_by_cookie_.emplace(last_cookie_, command);
  const size_t message_bytes = sizeof(header) + (request.is_write ? size_bytes : 0);
  std::byte* message = output_.reserve(message_bytes).data();
  output_.commit(message_bytes);
  std::memcpy(message, &header, sizeof(header));
  return message + sizeof(header);
}

Result<> NbdConnection::send_commands() {
  for (auto data = output_.get_data(); !data.empty(); data = output_.get_data()) {
    const ssize_t sent_bytes = send_bytes(data);
    if (sent_bytes < 0) return errno == EAGAIN ? Result<>() : std::unexpected(strerrordesc_np(errno));
    output_.consume(sent_bytes);
  }
  return {};
}

Result<> NbdConnection::receive_replies(CompletionHandler handler) {
  while (true) {
    // Stopping at the end of a large reply empties the queue, so that nothing has to be moved to its front.
    const size_t size_bytes = missing_bytes_ >= kMinUnbufferedBytes ? missing_bytes_ : kReceiveBytes;
    const auto space = input_.reserve(size_bytes).first(size_bytes);
    const ssize_t received_bytes =
        tls_ ? tls_->receive(space) : recv(descriptor_, space.data(), space.size(), MSG_DONTWAIT);
    if (received_bytes < 0) return errno == EAGAIN ? Result<>() : std::unexpected(strerrordesc_np(errno));
    if (received_bytes == 0) return std::unexpected("closed by the server");
    input_.commit(received_bytes);
    const auto parsed = parse_replies(handler);
    if (!parsed) return std::unexpected(parsed.error());
    missing_bytes_ = *parsed;
    if (static_cast<size_t>(received_bytes) < space.size()) return {};  // A short read has emptied the socket.
  }
}

Result<size_t> NbdConnection::parse_replies(CompletionHandler handler) {
  for (auto data = input_.get_data(); data.size() >= sizeof(ReplyHeader); data = input_.get_data()) {
    ReplyHeader header;
    std::memcpy(&header, data.data(), sizeof(header));
    const auto entry = commands_by_cookie_.find(header.cookie);
    if (be32toh(header.magic) != kSimpleReplyMagic || entry == commands_by_cookie_.end()) {
      return std::unexpected(fmt::format("invalid reply: magic={:x} cookie={}", be32toh(header.magic), header.cookie));
    }
    const Command command = entry->second;
    const bool has_payload = !command.request.is_write && header.error == 0;
    const size_t reply_bytes = sizeof(header) + (has_payload ? command.request.block_count * kBlockBytes : 0);
    if (data.size() < reply_bytes) return reply_bytes - data.size();
    commands_by_cookie_.erase(entry);
    handler(command, header.error == 0 ? "" : get_error_name(be32toh(header.error)), data.data() + sizeof(header));
    input_.consume(reply_bytes);
  }
  return 0;
}

void NbdConnection::fail_commands(std::string_view error, CompletionHandler handler) {
  for (const auto& [cookie, command] : std::exchange(commands_by_cookie_, {})) handler(command, error, nullptr);
}

}  // namespace strew::load
