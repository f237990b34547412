// Makes the ring report failures that only some kernels and block drivers produce, by wrapping a liburing function.
#include <dlfcn.h>

#include "runtime/linux/linux_device.h"
#include "tests/unit/runtime/linux/linux_fixture.h"

namespace {

// The next completions that transferred one block report these errors instead, the last element first.
std::vector<int> injected_errors;

}  // namespace

extern "C" int io_uring_submit_and_wait_timeout(io_uring* ring, io_uring_cqe** cqe_ptr, unsigned wait_nr,
                                                __kernel_timespec* ts, sigset_t* sigmask) {
  static const auto library_function =
      reinterpret_cast<decltype(&io_uring_submit_and_wait_timeout)>(::dlsym(RTLD_NEXT, __func__));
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
  // The device has a ring of its own, so that all of its completions pass through the wrapped function.
  Result<> write_block(std::vector<int> errors) {
    injected_errors = std::move(errors);
    const Buffer block = Buffer::allocate_aligned(kBlockBytes);
    runtime->fill_secure_random(block.span());
    std::optional<Result<>> result;
    TaskScope scope(*runtime);
    scope.spawn([&]() -> Task<> { result = co_await device->write(0, {block}); });
    for (run_for(1ms); !result; run_for(1ms)) ring->poll(1s);
    EXPECT_THAT(std::exchange(injected_errors, {}), testing::IsEmpty());
    return *result;
  }

  TemporaryDirectory device_directory{"/var/tmp"};
  std::unique_ptr<IoRing> ring = get_value(IoRing::create());
  std::unique_ptr<Device> device =
      get_value(run(open_linux_device(*ring, runtime->get_mailbox(), device_directory.create_file("disk", kMiB))));
};

TEST_F(TransientFailureTest, RefusedNonblockingAttemptDoesNotFailTheDisk) {
  for (const int error : {EAGAIN, EOPNOTSUPP, EINTR}) EXPECT_TRUE(write_block({error})) << error;
}

TEST_F(TransientFailureTest, IoErrorAndSecondRefusalFailTheDisk) {
  EXPECT_TRUE(has_error(write_block({EIO}), ErrorCode::kIo));
  EXPECT_TRUE(has_error(write_block({EAGAIN, EAGAIN}), ErrorCode::kIo));
}

}  // namespace
}  // namespace strew
