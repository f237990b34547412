#include "gateway/vhost/vhost_protocol.h"

#include <poll.h>
#include <sys/socket.h>

#include "runtime/linux/linux_runtime.h"

namespace strew::vhost {
namespace {

constexpr uint32_t kVersionMask = 3;

struct alignas(cmsghdr) AncillaryData : std::array<uint8_t, CMSG_SPACE(kMaxRegionCount * sizeof(int))> {};

void take_descriptors(msghdr& message, std::vector<FileDescriptor>& descriptors) {
  for (cmsghdr* entry = CMSG_FIRSTHDR(&message); entry != nullptr; entry = CMSG_NXTHDR(&message, entry)) {
    if (entry->cmsg_level != SOL_SOCKET || entry->cmsg_type != SCM_RIGHTS) continue;
    for (size_t offset = 0; CMSG_LEN(offset) < entry->cmsg_len; offset += sizeof(int)) {
      int number = -1;
      std::memcpy(&number, CMSG_DATA(entry) + offset, sizeof(number));
      descriptors.emplace_back(number);
    }
  }
}

Task<Result<>> receive_bytes(const std::shared_ptr<FileDescriptor>& socket, MutableBytes destination,
                             std::vector<FileDescriptor>& descriptors) {
  while (!destination.empty()) {
    AncillaryData ancillary{};
    iovec vector{destination.data(), destination.size()};
    msghdr message{
        .msg_iov = &vector, .msg_iovlen = 1, .msg_control = ancillary.data(), .msg_controllen = ancillary.size()};
    const ssize_t size_bytes = ::recvmsg(socket->get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
    if (size_bytes < 0 && errno == EAGAIN) {
      co_await wait_until_readable(socket);
      continue;
    }
    if (size_bytes <= 0) co_return make_error(ErrorCode::kClosed, "the peer closed the connection");
    take_descriptors(message, descriptors);
    if ((message.msg_flags & MSG_CTRUNC) != 0 || descriptors.size() > kMaxRegionCount) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "a message has over {} file descriptors, or the process has none left", kMaxRegionCount);
    }
    destination = destination.subspan(size_bytes);
  }
  co_return {};
}

}  // namespace

Task<> wait_until_readable(std::shared_ptr<FileDescriptor> file) {
  IoRing::Request request(get_ring(co_await get_executor()), file);
  io_uring_prep_poll_add(request.allocate_entry(), file->get(), POLLIN);
  co_await request;
}

Task<Result<ControlMessage>> receive_message(std::shared_ptr<FileDescriptor> socket) {
  ControlMessage message;
  ControlHeader& header = message.header;
  CO_RETURN_IF_ERROR(co_await receive_bytes(socket, get_object_bytes(header), message.descriptors));
  if ((header.flags & kVersionMask) != kVersionFlag || header.size_bytes > message.payload.size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "a header with flags {:#x} and size {} is not of vhost-user 1",
                         header.flags, header.size_bytes);
  }
  CO_RETURN_IF_ERROR(co_await receive_bytes(socket, {message.payload.data(), header.size_bytes}, message.descriptors));
  co_return message;
}

Result<> send_message(int socket, MessageType type, uint32_t flags, Bytes payload, std::span<const int> descriptors) {
  ControlHeader header{type, kVersionFlag | flags, static_cast<uint32_t>(payload.size())};
  std::array<iovec, 2> vectors{{{&header, sizeof(header)}, {const_cast<uint8_t*>(payload.data()), payload.size()}}};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  AncillaryData ancillary{};
  if (!descriptors.empty()) {
    message.msg_control = ancillary.data();
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    const cmsghdr entry{
        .cmsg_len = CMSG_LEN(descriptors.size_bytes()), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    std::memcpy(ancillary.data(), &entry, sizeof(entry));
    std::memcpy(ancillary.data() + CMSG_LEN(0), descriptors.data(), descriptors.size_bytes());
  }
  if (!std::cmp_equal(::sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL), sizeof(header) + payload.size())) {
    return make_system_error(ErrorCode::kClosed, "send to", "the peer");
  }
  return {};
}

}  // namespace strew::vhost
