#include <fcntl.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <climits>

#include "tests/unit/runtime/linux/linux_fixture.h"

namespace strew {
namespace {

constexpr uint64_t kDeviceBytes = 16 * kMiB;

// The parameter is a directory on tmpfs, for inline I/O, or on a disk, for io_uring.
class DeviceTest : public LinuxTest, public testing::WithParamInterface<const char*> {
 protected:
  Buffer create_random_blocks(size_t block_count) {
    Buffer buffer = Buffer::allocate_aligned(block_count * kBlockBytes);
    runtime->fill_secure_random(buffer.span());
    return buffer;
  }

  TemporaryDirectory device_directory{GetParam()};
  std::string path = device_directory.create_file("disk", kDeviceBytes + 1);
  std::unique_ptr<Device> device = get_value(run(runtime->open_device(path)));
};

INSTANTIATE_TEST_SUITE_P(FileSystems, DeviceTest, testing::Values("/dev/shm", "/var/tmp"));

TEST_P(DeviceTest, ReadsBackAWriteOfMorePiecesThanIovMax) {
  BufferChain data;
  for (size_t index = 0; index < IOV_MAX + 5; ++index) data.push_back(create_random_blocks(1));
  ASSERT_TRUE(run(device->write(kBlockBytes, data)));
  const Buffer destination = Buffer::allocate_aligned(get_total_size(data));
  ASSERT_TRUE(run(device->read(kBlockBytes, destination)));
  EXPECT_TRUE(std::ranges::equal(destination, flatten(data)));
}

TEST_P(DeviceTest, UnsyncedWriteIsReadableBeforeItsSync) {
  const Buffer data = create_random_blocks(2);
  ASSERT_TRUE(run(device->write_unsynced(0, {data})));
  const Buffer destination = Buffer::allocate_aligned(data.size());
  ASSERT_TRUE(run(device->read(0, destination)));
  EXPECT_TRUE(std::ranges::equal(destination, data));
  EXPECT_TRUE(run(device->sync()));
}

using DeviceOpenTest = LinuxTest;

TEST_F(DeviceOpenTest, EvictsCachedPages) {
  const TemporaryDirectory device_directory("/var/tmp");
  const std::string cached_path = device_directory.get_path("cached");
  std::ofstream(cached_path) << std::string(kBlockBytes, 'a');
  const FileDescriptor file(::open(cached_path.c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_TRUE(run(runtime->open_device(cached_path)));
  void* page = ::mmap(nullptr, kBlockBytes, PROT_READ, MAP_SHARED, file.get(), 0);
  unsigned char residency = 1;
  EXPECT_EQ(::mincore(page, kBlockBytes, &residency), 0);
  EXPECT_EQ(residency & 1, 0);
  ::munmap(page, kBlockBytes);
}

TEST_P(DeviceTest, WritePastTheEndDoesNotGrowTheFile) {
  EXPECT_EQ(device->get_size_bytes(), kDeviceBytes);
  EXPECT_TRUE(has_error(run(device->write(kDeviceBytes - kBlockBytes, {create_random_blocks(2)})), ErrorCode::kIo));
  EXPECT_EQ(std::filesystem::file_size(path), kDeviceBytes + 1);
}

TEST_P(DeviceTest, TruncationFailsReadsAndThePresenceCheck) {
  EXPECT_TRUE(run(device->check_presence()));
  std::filesystem::resize_file(path, kBlockBytes);
  EXPECT_TRUE(has_error(run(device->read(0, Buffer::allocate_aligned(2 * kBlockBytes))), ErrorCode::kIo));
  EXPECT_TRUE(has_error(run(device->check_presence()), ErrorCode::kIo));
}

TEST_P(DeviceTest, RemovalAndReplacementFailThePresenceCheck) {
  std::filesystem::remove(path);
  EXPECT_TRUE(has_error(run(device->check_presence()), ErrorCode::kIo));
  EXPECT_TRUE(has_error(run(runtime->open_device(path)), ErrorCode::kIo));
  device_directory.create_file("disk", kDeviceBytes);
  EXPECT_TRUE(has_error(run(device->check_presence()), ErrorCode::kIo));
}

TEST_P(DeviceTest, OpenDeviceOutlivesItsPathAndShowsItsGrowth) {
  std::filesystem::rename(path, path + ".moved");
  std::filesystem::resize_file(path + ".moved", 2 * kDeviceBytes);
  EXPECT_TRUE(run(device->check_presence()));
  EXPECT_EQ(device->get_size_bytes(), 2 * kDeviceBytes);
}

TEST_P(DeviceTest, PreallocationKeepsTheContentAndDiscardReturnsTheSpace) {
  const auto get_allocated_bytes = [this] {
    struct stat status{};
    EXPECT_EQ(::stat(path.c_str(), &status), 0);
    return static_cast<uint64_t>(status.st_blocks) * S_BLKSIZE;
  };
  const Buffer data = create_random_blocks(1);
  ASSERT_TRUE(run(device->write(0, {data})));
  run(device->preallocate(0, kMiB));
  EXPECT_GE(get_allocated_bytes(), kMiB);
  EXPECT_TRUE(run(device->discard(kBlockBytes, kMiB)));
  EXPECT_LT(get_allocated_bytes(), kMiB / 2);
  const Buffer destination = Buffer::allocate_aligned(kBlockBytes);
  ASSERT_TRUE(run(device->read(0, destination)));
  EXPECT_TRUE(std::ranges::equal(destination, data));
}

TEST_P(DeviceTest, OnlyASparseFileOnADiskBenefitsFromDiscard) {
  EXPECT_EQ(device->benefits_from_discard(), std::string_view(GetParam()) != "/dev/shm");
  run(device->preallocate(0, kDeviceBytes + 1));
  device.reset();
  EXPECT_FALSE(get_value(run(runtime->open_device(path)))->benefits_from_discard());
}

// A loop device on tmpfs supports discard, but not write-zeroes.
TEST_F(DeviceOpenTest, BlockDeviceReceivesADiscard) {
  const FileDescriptor control(::open("/dev/loop-control", O_RDWR | O_CLOEXEC));
  if (!control.is_open()) GTEST_SKIP() << "loop devices require root";
  const TemporaryDirectory image_directory("/dev/shm");
  const FileDescriptor image(::open(image_directory.create_file("image", kDeviceBytes).c_str(), O_RDWR | O_CLOEXEC));
  const loop_config config{.fd = static_cast<uint32_t>(image.get()), .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
  std::string loop_path;
  FileDescriptor loop;
  int result = 0;
  do {  // Another process may take the free device first.
    loop_path = fmt::format("/dev/loop{}", ::ioctl(control.get(), LOOP_CTL_GET_FREE));
    loop = FileDescriptor(::open(loop_path.c_str(), O_RDWR | O_CLOEXEC));
    result = ::ioctl(loop.get(), LOOP_CONFIGURE, &config);
  } while (result != 0 && errno == EBUSY);
  ASSERT_EQ(result, 0) << loop_path;

  const std::unique_ptr<Device> device = get_value(run(runtime->open_device(loop_path)));
  const Buffer data = Buffer::allocate_aligned(2 * kMiB);
  std::ranges::fill(data, 1);
  ASSERT_TRUE(run(device->write(0, {data})));
  EXPECT_TRUE(run(device->discard(0, kMiB)));
  EXPECT_TRUE(device->benefits_from_discard());
  struct stat status{};
  ASSERT_EQ(::fstat(image.get(), &status), 0);
  EXPECT_EQ(status.st_blocks * S_BLKSIZE, kMiB);
  EXPECT_FALSE(run(device->discard(kDeviceBytes, kMiB)));
}

TEST_P(DeviceTest, SecondOpenIsRefused) { EXPECT_TRUE(has_error(run(runtime->open_device(path)), ErrorCode::kBusy)); }

TEST_P(DeviceTest, ReopensAfterDestructionWithCancelledWrites) {
  {
    TaskScope scope(*runtime);
    for (size_t index = 0; index < 200; ++index) {
      scope.spawn(device->write(index * kBlockBytes, {create_random_blocks(1)}));
    }
  }
  device.reset();
  EXPECT_TRUE(run(runtime->open_device(path)));
}

TEST_P(DeviceTest, SuccessorOfAKilledProcessGetsItsDeviceAndAddress) {
  device.reset();
  const ReservedPort port;
  const auto acquire_and_exit = [&] {
    const auto child_runtime = get_value(LinuxRuntime::create("child"));
    child_runtime->run_until_complete([](Runtime& child, std::string device_path, std::string address) -> Task<> {
      const auto held_device = get_value(co_await child.open_device(device_path));
      const auto listener = get_value(child.listen(address));
      TaskScope scope(child);
      scope.spawn(listener->accept());
      scope.spawn(held_device->read(0, Buffer::allocate_aligned(kDeviceBytes)));
      co_await yield_to_io();
      ::raise(SIGKILL);
    }(*child_runtime, path, port.get_address()));
  };
  const pid_t child_pid = ::fork();
  if (child_pid == 0) acquire_and_exit();
  int status = 0;
  ::waitpid(child_pid, &status, 0);
  ASSERT_EQ(WTERMSIG(status), SIGKILL);
  EXPECT_TRUE(runtime->listen(port.get_address()));
  EXPECT_TRUE(run(runtime->open_device(path)));
}

}  // namespace
}  // namespace strew
