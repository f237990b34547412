// The throttle and the injected faults, in simulated time.
#include "runtime/emulation/emulated_device.h"
#include "runtime/emulation/emulated_socket.h"
#include "runtime/simulator/simulator.h"
#include "runtime/stream.h"
#include "tests/unit/runtime/linux/linux_fixture.h"

namespace strew {
namespace {

constexpr double kToleranceSeconds = 0.003;

TEST(ThrottleTest, IdleTimeSavesOnlyOneMillisecond) {
  const std::atomic<uint64_t> bandwidth = 1'000'000;
  Throttle throttle(bandwidth);
  const TimePoint now(1h);
  EXPECT_EQ(throttle.get_delay(now, throttle.enqueue(now, 1000)), 0s);
  EXPECT_NEAR(to_seconds(throttle.get_delay(now, throttle.enqueue(now, 5000))), 0.005, 1e-6);
}

TEST(ThrottleTest, NewRateAppliesToQueuedRequests) {
  std::atomic<uint64_t> bandwidth = 1000;
  Throttle throttle(bandwidth);
  const TimePoint now(1h);
  const uint64_t position = throttle.enqueue(now, 10'001);
  bandwidth = 10'000;
  EXPECT_NEAR(to_seconds(throttle.get_delay(now, position)), 1, 1e-6);
  bandwidth = 0;
  EXPECT_EQ(throttle.get_delay(now, position), 0s);
}

class EmulationTest : public testing::Test {
 protected:
  double get_elapsed_seconds() { return to_seconds(process.now() - start_time); }

  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("node");
  TimePoint start_time = process.now();
  std::atomic<uint64_t> bandwidth = kMiB;
};

class EmulatedDeviceTest : public EmulationTest {
 protected:
  Task<Result<>> read_block() { return device.read(0, Buffer::allocate_aligned(kBlockBytes)); }
  Task<Result<>> write(size_t size_bytes) {
    const Buffer data = Buffer::allocate_aligned(size_bytes);
    std::ranges::fill(data, 1);
    return device.write(0, {data});
  }

  SimulatedDisk& disk = process.add_disk("/disk", 4 * kMiB);
  std::atomic<DiskFault> fault = DiskFault::kNone;
  EmulatedDevice device{get_value(process.run(process.open_device("/disk"))), bandwidth, fault};
};

TEST_F(EmulatedDeviceTest, SmallReadWaitsBehindAnEarlierWriteEvenIfThatIsCancelled) {
  TaskScope(process).spawn(write(kMiB));
  ASSERT_TRUE(process.run(read_block()));
  EXPECT_NEAR(get_elapsed_seconds(), 1 + 1.0 / 256, kToleranceSeconds);
}

TEST_F(EmulatedDeviceTest, FailureReachesAQueuedWriteBeforeTheDisk) {
  Result<> result;
  process.spawn([&]() -> Task<> { result = co_await write(kMiB); });
  simulator.run_for(500ms);
  fault = DiskFault::kFail;
  EXPECT_TRUE(has_error(process.run(read_block()), ErrorCode::kIo));
  simulator.run_for(1s);
  EXPECT_TRUE(has_error(result, ErrorCode::kIo));
  fault = DiskFault::kNone;
  const Buffer block = Buffer::allocate_aligned(kBlockBytes);
  ASSERT_TRUE(process.run(device.read(0, block)));
  EXPECT_THAT(block.span(), testing::Each(0));
}

TEST_F(EmulatedDeviceTest, PausedRequestCompletesAfterResume) {
  bandwidth = 0;
  fault = DiskFault::kPause;
  bool has_succeeded = false;
  process.spawn([&]() -> Task<> { has_succeeded = (co_await read_block()).has_value(); });
  simulator.run_for(60s);
  EXPECT_FALSE(has_succeeded);
  fault = DiskFault::kNone;
  simulator.run_for(100ms);
  EXPECT_TRUE(has_succeeded);
}

class EmulatedSocketTest : public EmulationTest {
 protected:
  struct Connection {
    std::unique_ptr<Socket> emulated;
    std::unique_ptr<Socket> peer;
  };

  Connection connect() {
    auto peer = get_value(process.run(process.connect("node:1")));
    return {std::make_unique<EmulatedSocket>(link, get_value(process.run(listener->accept()))), std::move(peer)};
  }

  Buffer send_random(Socket& socket, size_t size) {
    Buffer data = Buffer::allocate(size);
    process.fill_secure_random(data.span());
    scope.spawn(socket.send({data}));
    return data;
  }

  void expect_received(Socket& socket, const Buffer& expected) {
    StreamReader reader(socket);
    EXPECT_TRUE(std::ranges::equal(get_value(process.run(reader.read(expected.size()))), expected));
  }

  EmulatedLink link{bandwidth};
  std::unique_ptr<Listener> listener = get_value(process.listen("node:1"));
  Connection bulk = connect();
  Connection small = connect();
  TaskScope scope{process};
};

TEST_F(EmulatedSocketTest, SendReturnsAtOnceButSmallMessageLeavesBehindAnotherConnection) {
  const Buffer bulk_data = send_random(*bulk.emulated, kMiB);
  const Buffer small_data = send_random(*small.emulated, 10);
  EXPECT_EQ(scope.get_task_count(), 0);
  expect_received(*small.peer, small_data);
  EXPECT_NEAR(get_elapsed_seconds(), 1, kToleranceSeconds);
  expect_received(*bulk.peer, bulk_data);
}

TEST_F(EmulatedSocketTest, SmallMessageArrivesBehindUnreadBytesOfAnotherConnection) {
  expect_received(*bulk.emulated, send_random(*bulk.peer, 1));
  const Buffer bulk_data = send_random(*bulk.peer, kMiB);
  simulator.run_for(100ms);
  expect_received(*small.emulated, send_random(*small.peer, 10));
  EXPECT_NEAR(get_elapsed_seconds(), 1, kToleranceSeconds);
  expect_received(*bulk.emulated, bulk_data);
}

TEST_F(EmulatedSocketTest, BothLinksOfAPathAndBothDirectionsOverlap) {
  EmulatedLink peer_link(bandwidth);
  EmulatedSocket peer(peer_link, std::move(bulk.peer));
  const Buffer outbound = send_random(*bulk.emulated, 3 * kMiB);
  send_random(*small.peer, 3 * kMiB);
  StreamReader reader(*small.emulated);
  TaskScope readers(process);
  readers.spawn(reader.read(3 * kMiB));
  expect_received(peer, outbound);
  EXPECT_EQ(readers.get_task_count(), 0);
  EXPECT_NEAR(get_elapsed_seconds(), 3 + 1.0 / 16, kToleranceSeconds);  // One more segment of 64 KiB.
}

TEST_F(EmulatedSocketTest, SwitchingTheLimitKeepsTheByteOrder) {
  EmulatedLink peer_link(bandwidth);
  EmulatedSocket peer(peer_link, std::move(bulk.peer));
  const Buffer data = Buffer::allocate(8 * kMiB);
  process.fill_secure_random(data.span());
  TaskScope tasks(process);
  tasks.spawn([&]() -> Task<> {
    for (size_t offset = 0; offset < data.size(); offset += 32 * kKiB) {
      bandwidth = process.generate_random() % 2 * kMiB;
      EXPECT_TRUE(co_await bulk.emulated->send({data.slice(offset, 32 * kKiB)}));
      co_await sleep_for(process.generate_random() % 40 * 1ms);
    }
  });
  expect_received(peer, data);
}

TEST_F(EmulatedSocketTest, QueuedBytesAreDeliveredBeforeTheEndOfTheStream) {
  const Buffer data = send_random(*bulk.peer, 100 * kKiB);
  process.run(scope.join());
  bulk.peer.reset();
  expect_received(*bulk.emulated, data);
  EXPECT_TRUE(has_error(process.run(bulk.emulated->receive(Buffer::allocate(1))), ErrorCode::kClosed));
}

TEST(ControlFileTest, ChangesAreSharedAtOnceAndSurviveReopening) {
  const TemporaryDirectory directory;
  auto first = get_value(ControlFile::open(directory.get_path("control")));
  const std::atomic<DiskFault>* fault = get_value(first->find_disk_fault("/a"));
  *get_value(get_value(ControlFile::open(directory.get_path("control")))->find_disk_fault("/a")) = DiskFault::kFail;
  EXPECT_EQ(*fault, DiskFault::kFail);
  first->get_link_bandwidth() = 5;
  first.reset();
  const auto second = get_value(ControlFile::open(directory.get_path("control")));
  EXPECT_EQ(second->get_link_bandwidth(), 5);
  EXPECT_EQ(*get_value(second->find_disk_fault("/b")), DiskFault::kNone);
}

TEST(ControlFileTest, RefusesAnotherFile) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(has_error(ControlFile::open(directory.create_file("other", 10)), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace strew
