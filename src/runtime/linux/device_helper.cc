#include "runtime/linux/device_helper.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <poll.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/process_setup.h"

namespace strew {
namespace {

// The descriptors in the process.
constexpr int kHelperCommandSocket = STDIN_FILENO;
constexpr int kHelperDevice = 3;
// A flush does not wait for a discard or for another flush.
constexpr int kHelperThreadCount = 8;

// A command, with the socket for its reply.
struct CommandMessage {
  CommandMessage() = default;
  CommandMessage(const CommandMessage&) = delete;
  CommandMessage& operator=(const CommandMessage&) = delete;

  DeviceCommand command;
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int))> ancillary{};
  iovec vector{&command, sizeof(command)};
  msghdr header{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = ancillary.data(), .msg_controllen = ancillary.size()};
};

[[noreturn]] void serve_device_commands() {
  while (true) {
    CommandMessage message;
    if (TEMP_FAILURE_RETRY(::recvmsg(kHelperCommandSocket, &message.header, 0)) <= 0) ::_exit(0);
    if (CMSG_FIRSTHDR(&message.header) == nullptr) continue;
    int number = -1;
    std::memcpy(&number, message.ancillary.data() + CMSG_LEN(0), sizeof(number));
    const FileDescriptor reply_socket(number);
    const int result = message.command.execute(kHelperDevice);
    ::send(reply_socket.get(), &result, sizeof(result), MSG_NOSIGNAL);
  }
}

std::optional<int> receive_command_result(const FileDescriptor& reply_socket) {
  int result = 0;
  if (TEMP_FAILURE_RETRY(::recv(reply_socket.get(), &result, sizeof(result), 0)) != sizeof(result)) return std::nullopt;
  return result;
}

}  // namespace

int DeviceCommand::execute(int device) const {
  const std::array interval{discard_offset, discard_bytes};
  return (discard_bytes == 0 ? ::fdatasync(device) : ::ioctl(device, BLKDISCARD, interval.data())) == 0 ? 0 : -errno;
}

Result<> DeviceHelper::start_process(int device) {
  std::array<int, 2> socket_ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, socket_ends.data()) != 0) {
    return make_system_error(ErrorCode::kIo, "create", "a socket");
  }
  FileDescriptor own_end(socket_ends[0]);
  const FileDescriptor helper_end(socket_ends[1]);
  (void)std::signal(SIGCHLD, SIG_IGN);  // A node has no other children, and waits for none.
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, helper_end.get(), kHelperCommandSocket);
  ::posix_spawn_file_actions_adddup2(&actions, device, kHelperDevice);
  std::array<std::string, 2> arguments{"strew", std::string(kDeviceHelperCommand)};
  std::array<char*, 3> pointers{arguments[0].data(), arguments[1].data(), nullptr};
  // It inherits the blocked SIGTERM, so it serves a node that is stopping.
  const int error_number = ::posix_spawn(nullptr, "/proc/self/exe", &actions, nullptr, pointers.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_system_error(ErrorCode::kIo, "start", "the helper process", error_number);
  commands_ = std::move(own_end);
  return {};
}

FileDescriptor DeviceHelper::send_command(DeviceCommand command) const {
  std::array<int, 2> socket_ends{};
  if (!commands_.is_open() || ::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, socket_ends.data()) != 0)
    return {};
  FileDescriptor own_end(socket_ends[0]);
  const FileDescriptor helper_end(socket_ends[1]);
  CommandMessage message;
  message.command = command;
  const cmsghdr entry{.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(message.ancillary.data(), &entry, sizeof(entry));
  std::memcpy(message.ancillary.data() + CMSG_LEN(0), &socket_ends[1], sizeof(int));
  if (::sendmsg(commands_.get(), &message.header, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) return {};
  return own_end;
}

Task<std::optional<int>> DeviceHelper::run_command(DeviceCommand command) const {
  if (!commands_.is_open()) co_return std::nullopt;
  const auto reply_socket = std::make_shared<FileDescriptor>(send_command(command));
  if (!reply_socket->is_open()) co_return std::nullopt;
  IoRing::Request request(get_ring(co_await get_executor()), reply_socket);
  io_uring_prep_poll_add(request.allocate_entry(), reply_socket->get(), POLLIN);
  co_return co_await request < 0 ? std::nullopt : receive_command_result(*reply_socket);
}

std::optional<int> DeviceHelper::run_blocking_command(DeviceCommand command) const {
  return receive_command_result(send_command(command));
}

void run_device_helper() {
  ::prctl(PR_SET_NAME, "strew-flush");
  for (int index = 1; index < kHelperThreadCount; ++index) start_background_thread(serve_device_commands);
  serve_device_commands();
}

}  // namespace strew
