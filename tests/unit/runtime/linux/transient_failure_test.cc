// Wraps a liburing function, to see what a device submits and to report failures that only some kernels produce.
#include <dlfcn.h>

#include "tests/unit/runtime/linux/linux_fixture.h"

namespace {

// The next completions that transferred one block report these errors instead, the last element first.
std::vector<int> injected_errors;
thread_local std::vector<std::string> submitted_operations;  // Writes and syncs.

}  // namespace

extern "C" int io_uring_submit_and_wait_timeout(io_uring* ring, io_uring_cqe** cqe_ptr, unsigned wait_nr,
                                                __kernel_timespec* ts, sigset_t* sigmask) {
  static const auto library_function =
      reinterpret_cast<decltype(&io_uring_submit_and_wait_timeout)>(::dlsym(RTLD_NEXT, __func__));
  for (unsigned index = ring->sq.sqe_head; index != ring->sq.sqe_tail; ++index) {
    const io_uring_sqe& entry = ring->sq.sqes[index & ring->sq.ring_mask];
    if (entry.opcode == IORING_OP_FSYNC) submitted_operations.emplace_back("sync");
    if (entry.opcode != IORING_OP_WRITEV) continue;
    submitted_operations.emplace_back((entry.rw_flags & RWF_DSYNC) != 0 ? "durable write" : "write");
  }
  const int result = library_function(ring, cqe_ptr, wait_nr, ts, sigmask);
  if (!injected_errors.empty() && *cqe_ptr != nullptr && (*cqe_ptr)->res == strew::kBlockBytes) {
    (*cqe_ptr)->res = -injected_errors.back();
    injected_errors.pop_back();
  }
  return result;
}

namespace strew {
namespace {

class TransientFailureTest : public LinuxTest {
 protected:
  Result<> write_block(std::vector<int> errors) {
    injected_errors = std::move(errors);
    const Buffer block = Buffer::allocate_aligned(kBlockBytes);
    runtime->fill_secure_random(block.span());
    Result<> result = run(device->write(0, {block}));
    EXPECT_THAT(std::exchange(injected_errors, {}), testing::IsEmpty());
    return result;
  }

  TemporaryDirectory device_directory{"/var/tmp"};
  std::unique_ptr<Device> device = get_value(run(runtime->open_device(device_directory.create_file("disk", kMiB))));
};

TEST_F(TransientFailureTest, RefusedNonblockingAttemptDoesNotFailTheDisk) {
  for (const int error : {EAGAIN, EOPNOTSUPP, EINTR}) EXPECT_TRUE(write_block({error})) << error;
}

TEST_F(TransientFailureTest, IoErrorAndSecondRefusalFailTheDisk) {
  EXPECT_TRUE(has_error(write_block({EIO}), ErrorCode::kIo));
  EXPECT_TRUE(has_error(write_block({EAGAIN, EAGAIN}), ErrorCode::kIo));
}

using DeviceSyncTest = TransientFailureTest;

// The simulator assumes what these operations promise, and no test on real processes can cut the power.
TEST_F(DeviceSyncTest, DurableWriteItsRetryAndSyncReachTheKernel) {
  submitted_operations.clear();
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  runtime->fill_secure_random(block.span());
  ASSERT_TRUE(write_block({EAGAIN}) && run(device->write_unsynced(0, {block})) && run(device->sync()));
  EXPECT_THAT(submitted_operations, testing::ElementsAre("durable write", "durable write", "write", "sync"));
}

}  // namespace
}  // namespace strew
