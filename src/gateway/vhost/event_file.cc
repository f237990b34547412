#include "gateway/vhost/event_file.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <array>

#include "runtime/linux/file_descriptor.h"

namespace strew::vhost {
namespace {

// A write to an eventfd does not support RWF_NOWAIT. The completion of an AIO request increments the counter without
// blocking, so an empty read of /dev/null takes the place of the write.
class AioSignaller {
 public:
  AioSignaller() { ::syscall(SYS_io_setup, kCompletionCount, &context_); }
  AioSignaller(const AioSignaller&) = delete;
  AioSignaller& operator=(const AioSignaller&) = delete;
  ~AioSignaller() {
    if (context_ != 0) ::syscall(SYS_io_destroy, context_);
  }

  bool is_available() const { return context_ != 0 && null_file_.is_open(); }

  void signal_event(int descriptor) {
    iocb request{};
    request.aio_lio_opcode = IOCB_CMD_PREAD;
    request.aio_fildes = null_file_.get();
    request.aio_flags = IOCB_FLAG_RESFD;
    request.aio_resfd = descriptor;
    iocb* const pointer = &request;
    if (::syscall(SYS_io_submit, context_, 1, &pointer) != 1 || ++completed_count_ < kCompletionCount) return;
    std::array<io_event, kCompletionCount> completions{};
    ::syscall(SYS_io_getevents, context_, 0, completions.size(), completions.data(), nullptr);
    completed_count_ = 0;
  }

 private:
  static constexpr size_t kCompletionCount = 32;

  aio_context_t context_ = 0;
  FileDescriptor null_file_{::open("/dev/null", O_RDONLY | O_CLOEXEC)};
  size_t completed_count_ = 0;
};

}  // namespace

void signal_event(int descriptor) {
  thread_local AioSignaller signaller;
  if (signaller.is_available()) return signaller.signal_event(descriptor);
  // Without AIO, only a client that fills the counter between these two calls blocks the write.
  pollfd entry{.fd = descriptor, .events = POLLOUT};
  if (::poll(&entry, 1, 0) == 1) ::eventfd_write(descriptor, 1);
}

Result<> reset_event(int descriptor) {
  eventfd_t count = 0;
  const iovec vector{&count, sizeof(count)};
  const ssize_t size_bytes = ::preadv2(descriptor, &vector, 1, -1, RWF_NOWAIT);
  if (size_bytes > 0 || (size_bytes < 0 && errno == EAGAIN)) return {};
  return make_error(ErrorCode::kInvalidArgument, "a kick event is not an eventfd");
}

}  // namespace strew::vhost
