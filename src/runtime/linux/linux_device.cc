#include "runtime/linux/linux_device.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include "runtime/linux/device_helper.h"
#include "runtime/linux/file_descriptor.h"
#include "runtime/linux/linux_runtime.h"

namespace strew {
namespace {

constexpr unsigned kMaxOperationCount = 64;
// After copying this much inline, a device lets the loop poll for I/O before its next large operation.
constexpr uint64_t kMaxInlineBytesPerPoll = 512 * kKiB;
constexpr uint64_t kMaxSmallOperationBytes = 16 * kKiB;
constexpr uint64_t kMinFileSystemFreeBytes = 16 * kMiB;  // Left for journals and metadata.

// One thread's use of a file.
struct FileUser {
  IoRing* ring = nullptr;
  Semaphore operation_slots{kMaxOperationCount};
  Semaphore inline_mutex{1};
  uint64_t last_poll_count = 0;
  uint64_t inline_bytes = 0;  // Since that poll.

  bool has_used_inline_budget(uint64_t factor = 1) const {
    return last_poll_count == ring->get_poll_count() && inline_bytes >= factor * kMaxInlineBytesPerPoll;
  }
  void record_inline_bytes(size_t size) {
    if (std::exchange(last_poll_count, ring->get_poll_count()) != ring->get_poll_count()) inline_bytes = 0;
    inline_bytes += size;
  }
};

struct OpenFile {
  int run_blocking_command(DeviceCommand command) const {
    const std::optional<int> result = helper.run_blocking_command(command);
    return result ? *result : command.execute(descriptor.get());
  }

  std::string path;
  FileDescriptor descriptor;
  DeviceHelper helper;
  struct statx identity{};
  std::atomic<uint64_t> size_bytes = 0;
  bool is_in_memory = false;
  std::array<FileUser, kMaxThreadCount> users;
};

Result<uint64_t> get_current_size(const OpenFile& file, const struct statx& status) {
  if (!S_ISBLK(status.stx_mode)) return status.stx_size;
  uint64_t size_bytes = 0;
  if (::ioctl(file.descriptor.get(), BLKGETSIZE64, &size_bytes) != 0) {
    return make_system_error(ErrorCode::kIo, "get the size of", file.path);
  }
  return size_bytes;
}

// O_EXCL claims a block device against mounts and other exclusive users. Linux ignores it for a regular file.
Result<FileDescriptor> open_exclusively(const std::string& path) {
  for (Duration elapsed{}; elapsed < kReleaseTimeout; elapsed += kReleasePollInterval) {
    FileDescriptor descriptor(::open(path.c_str(), O_RDWR | O_EXCL | O_CLOEXEC));
    if (descriptor.is_open() && ::flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) return descriptor;
    if (errno != EBUSY && errno != EWOULDBLOCK) return make_system_error(ErrorCode::kIo, "open", path);
    std::this_thread::sleep_for(kReleasePollInterval);
  }
  return make_error(ErrorCode::kBusy, "{} is mounted or in use by another process", path);
}

Result<std::shared_ptr<OpenFile>> open_file(const std::string& path, bool uses_helper) {
  auto file = std::make_shared<OpenFile>();
  file->path = path;
  ASSIGN_OR_RETURN(file->descriptor, open_exclusively(path));
  const int descriptor = file->descriptor.get();
  struct statfs file_system{};
  if (::statx(descriptor, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &file->identity) != 0 ||
      ::fstatfs(descriptor, &file_system) != 0) {
    return make_system_error(ErrorCode::kIo, "inspect", path);
  }
  const bool is_regular = S_ISREG(file->identity.stx_mode);
  if (!is_regular && !S_ISBLK(file->identity.stx_mode)) {
    return make_error(ErrorCode::kIo, "{} is neither a regular file nor a block device", path);
  }
  if (int sector_bytes = 0; !is_regular && ::ioctl(descriptor, BLKSSZGET, &sector_bytes) == 0 &&
                            std::cmp_greater(sector_bytes, kBlockBytes)) {
    return make_error(ErrorCode::kIo, "{} has logical sectors of {} bytes, and the limit is {}", path, sector_bytes,
                      kBlockBytes);
  }
  if (!is_regular && uses_helper) RETURN_IF_ERROR(file->helper.start_process(descriptor));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, get_current_size(*file, file->identity));
  file->size_bytes = size_bytes / kBlockBytes * kBlockBytes;
  file->is_in_memory = is_regular && file_system.f_type == TMPFS_MAGIC;
  // A file system without O_DIRECT returns EINVAL. Syncs still make writes durable.
  if (!file->is_in_memory && ::fcntl(descriptor, F_SETFL, O_DIRECT) != 0 && errno != EINVAL) {
    return make_system_error(ErrorCode::kIo, "set O_DIRECT on", path);
  }
  // A write that an earlier process left unfinished may be readable from a cache, and must be durable before it is
  // read.
  if (const int result = file->run_blocking_command({}); result != 0)
    return make_system_error(ErrorCode::kIo, "sync", path, -result);
  // Pages whose writeback failed are marked clean, so only eviction keeps a buffered read from returning them.
  ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  return file;
}

bool is_sparse(const struct statx& status) {
  return S_ISREG(status.stx_mode) && status.stx_blocks * S_BLKSIZE < status.stx_size;
}

// A file system without a size limit reports 0 blocks.
bool is_sparse_on_full_file_system(const OpenFile& file, const struct statx& status) {
  struct statfs file_system{};
  return is_sparse(status) && ::fstatfs(file.descriptor.get(), &file_system) == 0 && file_system.f_blocks != 0 &&
         file_system.f_bavail * file_system.f_bsize < kMinFileSystemFreeBytes;
}

bool is_aligned(const Buffer& buffer) {
  return (reinterpret_cast<uintptr_t>(buffer.data()) | buffer.size()) % kBlockBytes == 0;
}

// io_uring first tries without blocking. If that attempt is refused in an interrupt or another thread, Linux 6.1
// returns the refusal instead of repeating the operation.
bool is_transient_failure(ssize_t result) { return result == -EAGAIN || result == -EOPNOTSUPP || result == -EINTR; }

class LinuxDevice final : public Device {
 public:
  explicit LinuxDevice(std::shared_ptr<OpenFile> file) : file_(std::move(file)) {}

  uint64_t get_size_bytes() const override { return file_->size_bytes; }
  Task<Result<>> read(uint64_t offset, Buffer destination) override {
    return transfer(IORING_OP_READV, offset, {std::move(destination)});
  }
  Task<Result<>> read_spans(DeviceSpans spans, Buffer destination) override {
    if (!file_->is_in_memory) co_return co_await Device::read_spans(std::move(spans), std::move(destination));
    FileUser& user = get_user(co_await get_executor());
    if (user.has_used_inline_budget()) co_await yield_to_io();
    user.record_inline_bytes(destination.size());
    for (size_t offset = 0; const DeviceSpan& span : spans) {
      const iovec vector{destination.data() + offset, span.size_bytes};
      if (std::cmp_not_equal(transfer_inline(IORING_OP_READV, span.offset, {&vector, 1}), span.size_bytes)) {
        CO_RETURN_IF_ERROR(co_await read(span.offset, destination.slice(offset, span.size_bytes)));
      }
      offset += span.size_bytes;
    }
    co_return {};
  }
  Task<Result<>> write(uint64_t offset, BufferChain data) override {
    return transfer(IORING_OP_WRITEV, offset, std::move(data), RWF_DSYNC);
  }
  Task<Result<>> write_unsynced(uint64_t offset, BufferChain data) override {
    return transfer(IORING_OP_WRITEV, offset, std::move(data));
  }
  Task<Result<>> sync() override {
    if (file_->is_in_memory) co_return {};
    FileUser& user = get_user(co_await get_executor());
    IoRing::Request request(*user.ring, file_);
    request->permit = co_await user.operation_slots.acquire();
    std::optional<int> result = co_await file_->helper.run_command({});
    if (!result) {
      io_uring_prep_fsync(request.allocate_entry(), file_->descriptor.get(), IORING_FSYNC_DATASYNC);
      result = co_await request;
    }
    if (*result < 0) co_return make_system_error(ErrorCode::kIo, "sync", file_->path, -*result);
    co_return {};
  }

  Task<Result<>> check_presence() override {
    struct Query {
      std::shared_ptr<OpenFile> file;
      struct statx status{};
    };
    const auto query = std::make_shared<Query>(file_);
    const int descriptor = file_->descriptor.get();
    int result = 0;
    if (file_->is_in_memory) {
      result = ::statx(descriptor, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &query->status) == 0 ? 0 : -errno;
    } else {
      FileUser& user = get_user(co_await get_executor());
      IoRing::Request request(*user.ring, query);
      request->permit = co_await user.operation_slots.acquire();
      io_uring_prep_statx(request.allocate_entry(), descriptor, "", AT_EMPTY_PATH, STATX_BASIC_STATS, &query->status);
      result = co_await request;
    }
    if (result < 0) co_return make_system_error(ErrorCode::kIo, "inspect", file_->path, -result);
    if (S_ISREG(query->status.stx_mode) && query->status.stx_nlink == 0) {
      co_return make_error(ErrorCode::kIo, "{} was deleted", file_->path);
    }
    CO_ASSIGN_OR_RETURN(const uint64_t size_bytes, get_current_size(*file_, query->status));
    if (size_bytes < file_->size_bytes) {
      co_return make_error(ErrorCode::kIo, "{} has shrunk from {} to {} bytes", file_->path, get_size_bytes(),
                           size_bytes);
    }
    file_->size_bytes = size_bytes / kBlockBytes * kBlockBytes;
    is_out_of_space_ = is_sparse_on_full_file_system(*file_, query->status);
    co_return {};
  }

  bool is_out_of_space() const override { return is_out_of_space_; }
  Task<> preallocate(uint64_t offset, uint64_t size_bytes) override {
    co_await change_allocation(FALLOC_FL_KEEP_SIZE, offset, size_bytes);
  }
  // On a block device, FALLOC_FL_PUNCH_HOLE sends write-zeroes instead of a discard.
  Task<bool> discard(uint64_t offset, uint64_t size_bytes) override {
    const int result =
        co_await (S_ISBLK(file_->identity.stx_mode)
                      ? discard_blocks(offset, size_bytes)
                      : change_allocation(FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE, offset, size_bytes));
    if (result == -EOPNOTSUPP) supports_discard_ = false;
    co_return result == 0;
  }
  // On tmpfs a hole costs page faults when it is written again. A file that was allocated whole keeps its space.
  bool benefits_from_discard() const override {
    return supports_discard_ &&
           (S_ISBLK(file_->identity.stx_mode) || (!file_->is_in_memory && is_sparse(file_->identity)));
  }

 private:
  // io_uring has no discard before Linux 6.12. The thread holds the device's lock, so no later open can write
  // meanwhile.
  Task<int> discard_blocks(uint64_t offset, uint64_t size_bytes) {
    auto& runtime = static_cast<LinuxRuntime&>(co_await get_executor());
    co_return co_await run_on_thread(runtime.get_mailbox(), [file = file_, offset, size_bytes] {
      return file->run_blocking_command({offset, size_bytes});
    });
  }

  // Returns 0 or a negated errno, as does discard_blocks.
  Task<int> change_allocation(int mode, uint64_t offset, uint64_t size_bytes) {
    FileUser& user = get_user(co_await get_executor());
    IoRing::Request request(*user.ring, file_);
    request->permit = co_await user.operation_slots.acquire();
    io_uring_prep_fallocate(request.allocate_entry(), file_->descriptor.get(), mode, static_cast<off_t>(offset),
                            static_cast<off_t>(size_bytes));
    co_return co_await request;
  }

  Task<Result<>> transfer(int opcode, uint64_t offset, BufferChain buffers, int flags = 0) {
    STREW_CHECK(offset % kBlockBytes == 0 && std::ranges::all_of(buffers, is_aligned));
    const std::string_view action = opcode == IORING_OP_READV ? "read" : "write";
    const size_t size = get_total_size(buffers);
    if (offset > file_->size_bytes || size > file_->size_bytes - offset) {
      co_return make_error(ErrorCode::kIo, "cannot {} {} bytes at offset {}: {} has {} bytes", action, size, offset,
                           file_->path, get_size_bytes());
    }
    FileUser& user = get_user(co_await get_executor());
    IoRing::Request request(*user.ring, file_);
    request->buffers = std::move(buffers);
    if (!file_->is_in_memory) {
      request->permit = co_await user.operation_slots.acquire();
    } else if (size > kMaxSmallOperationBytes) {
      const Semaphore::Permit lock = co_await user.inline_mutex.acquire();
      if (user.has_used_inline_budget()) co_await yield_to_io();
    }
    for (size_t transferred = 0; transferred < size;) {
      request->describe_buffers(transferred);
      ssize_t result = 0;
      if (file_->is_in_memory) {
        result = transfer_inline(opcode, offset + transferred, request->vectors);
        user.record_inline_bytes(size);
      } else {
        prepare_transfer(request, opcode, offset + transferred, flags);
        result = co_await request;
        if (is_transient_failure(result)) {
          prepare_transfer(request, opcode, offset + transferred, flags).flags |= IOSQE_ASYNC;  // A worker may block.
          result = co_await request;
        }
      }
      if (result < 0) {
        const ErrorCode code = result == -ENOSPC || result == -EDQUOT ? ErrorCode::kNoSpace : ErrorCode::kIo;
        co_return make_system_error(code, action, file_->path, static_cast<int>(-result));
      }
      if (result == 0) {
        co_return make_error(ErrorCode::kIo, "cannot {} {}: it ends before offset {}", action, file_->path,
                             offset + size);
      }
      transferred += result;
    }
    if (file_->is_in_memory && size <= kMaxSmallOperationBytes && user.has_used_inline_budget(2))
      co_await yield_to_io();
    co_return {};
  }

  io_uring_sqe& prepare_transfer(IoRing::Request& request, int opcode, uint64_t offset, int flags) const {
    io_uring_sqe* entry = request.allocate_entry();
    io_uring_prep_rw(opcode, entry, file_->descriptor.get(), request->vectors.data(), request->vectors.size(), offset);
    entry->rw_flags = flags;
    return *entry;
  }

  FileUser& get_user(Executor& executor) {
    FileUser& user = file_->users[Executor::get_current_thread_index()];
    if (std::exchange(user.ring, &get_ring(executor)) == nullptr) user.ring->add_worker_capacity(kMaxOperationCount);
    return user;
  }

  ssize_t transfer_inline(int opcode, uint64_t offset, std::span<const iovec> vectors) {
    const auto function = opcode == IORING_OP_READV ? ::preadv : ::pwritev;
    const ssize_t result =
        function(file_->descriptor.get(), vectors.data(), static_cast<int>(vectors.size()), static_cast<off_t>(offset));
    return result < 0 ? -errno : result;
  }

  std::shared_ptr<OpenFile> file_;
  bool is_out_of_space_ = false;
  bool supports_discard_ = true;
};

}  // namespace

Task<Result<std::unique_ptr<Device>>> open_linux_device(std::shared_ptr<Mailbox> mailbox, std::string path,
                                                        bool uses_helper) {
  CO_ASSIGN_OR_RETURN(std::shared_ptr<OpenFile> file, co_await run_on_thread(std::move(mailbox), [path, uses_helper] {
                        return open_file(path, uses_helper);
                      }));
  co_return std::make_unique<LinuxDevice>(std::move(file));
}

}  // namespace strew
