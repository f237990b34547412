#include "node/disk/scheduler.h"

#include <gtest/gtest.h>

#include "runtime/emulation/throttle.h"
#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

constexpr size_t kFragmentBytes = 512 * kKiB;
constexpr uint64_t kDiskRate = 25'000'000;

// A FIFO with a fixed rate, followed by a latency that operations spend in parallel. It stores nothing.
struct ModelDevice final : Device {
  uint64_t get_size_bytes() const override { return kTiB; }
  Task<Result<>> read(uint64_t /*offset*/, Buffer destination) override { return serve(destination.size()); }
  Task<Result<>> write(uint64_t /*offset*/, BufferChain data) override { return serve(get_total_size(data)); }
  Task<Result<>> check_presence() override { co_return {}; }

  Task<Result<>> serve(size_t size) {
    max_operation_bytes = std::max(max_operation_bytes, size);
    co_await throttle.wait_until_served(throttle.enqueue((co_await get_executor()).now(), size));
    co_await sleep_for(latency);
    co_return {};
  }

  std::atomic<uint64_t> bandwidth = kDiskRate;
  Throttle throttle{bandwidth};
  Duration latency = 100us;
  size_t max_operation_bytes = 0;
};

class SchedulerTest : public ::testing::Test {
 protected:
  void start_load(wire::TrafficClass traffic_class, size_t size, int depth) {
    for (int count = 0; count < depth; ++count) {
      load.spawn([=, this]() -> Task<> {
        while (co_await disk_scheduler.read(0, buffer.slice(0, size), traffic_class))
          served_bytes[traffic_class] += size;
      });
    }
  }

  // Returns each class's share of the device's bandwidth.
  std::map<int, double> measure_shares(Duration duration) {
    simulator.run_for(duration / 4);
    served_bytes.clear();
    simulator.run_for(duration);
    std::map<int, double> shares;
    for (const auto& [traffic_class, bytes] : served_bytes) {
      shares[traffic_class] =
          static_cast<double>(bytes) / to_seconds(duration) / static_cast<double>(model_device.bandwidth);
    }
    return shares;
  }

  double measure_max_client_latency_ms(int request_count) {
    Duration max_latency{};
    for (int count = 0; count < request_count; ++count) {
      simulator.run_for(17ms);
      const TimePoint start_time = process.now();
      EXPECT_TRUE(process.run(disk_scheduler.read(0, buffer.slice(0, kBlockBytes), wire::TRAFFIC_CLIENT)));
      max_latency = std::max(max_latency, process.now() - start_time);
    }
    return 1000 * to_seconds(max_latency);
  }

  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("node");
  ModelDevice model_device;
  DiskScheduler disk_scheduler{process, model_device};
  Buffer buffer = Buffer::allocate_aligned(kFragmentBytes);
  std::map<int, uint64_t> served_bytes;
  TaskScope load{process};
};

TEST_F(SchedulerTest, BackgroundAloneGetsOver90PercentFrom100KilobytesTo2GigabytesPerSecond) {
  start_load(wire::TRAFFIC_SCRUB, kFragmentBytes, 16);
  for (const uint64_t rate : {2'000'000'000ULL, 250'000'000ULL, 25'000'000ULL, 1'000'000ULL, 100'000ULL}) {
    model_device.bandwidth = rate;
    const Duration duration = std::chrono::milliseconds(400 * kFragmentBytes * 1000 / rate);
    EXPECT_GT(measure_shares(duration)[wire::TRAFFIC_SCRUB], 0.9) << rate;
  }
}

TEST_F(SchedulerTest, ClientWaitsUnder2AndAHalfMillisecondsBehindRepairForAMinute) {
  start_load(wire::TRAFFIC_REPAIR_1_LOST, kFragmentBytes, 8);
  EXPECT_LT(measure_max_client_latency_ms(3500), 2.5);
}

TEST_F(SchedulerTest, JournalAppendsShortenTheQueue) {
  start_load(wire::TRAFFIC_REPAIR_1_LOST, kFragmentBytes, 8);
  simulator.run_for(1s);
  const double idle_latency_ms = measure_max_client_latency_ms(40);
  disk_scheduler.record_journal_append();
  simulator.run_for(200ms);
  EXPECT_LT(measure_max_client_latency_ms(40), 0.8 * idle_latency_ms);
}

TEST_F(SchedulerTest, BurstOfSmallReadsBypassesTwoWindowsOnlyBesideLargeClientRequests) {
  constexpr size_t kReadBytes = 36 * kKiB;  // 1.5 ms of the disk.
  const auto measure_append_behind_burst = [&](IoOwner large_owner) {
    TaskScope reads(process);
    disk_scheduler.record_journal_append();
    for (int count = 0; count < 40; ++count) {
      reads.spawn(disk_scheduler.read(0, buffer.slice(0, kFragmentBytes), large_owner));
    }
    simulator.run_for(500ms);
    for (int count = 0; count < 7; ++count) {
      reads.spawn(disk_scheduler.read(0, buffer.slice(0, kReadBytes), {wire::TRAFFIC_CLIENT, 1}));
    }
    const TimePoint start_time = process.now();
    EXPECT_TRUE(process.run(disk_scheduler.write(0, {buffer.slice(0, kBlockBytes)}, wire::TRAFFIC_CLIENT)));
    const Duration latency = process.now() - start_time;
    process.run(reads.join());
    return latency;
  };
  EXPECT_LT(measure_append_behind_burst({wire::TRAFFIC_CLIENT, 2}), 3500us);
  EXPECT_GT(measure_append_behind_burst(wire::TRAFFIC_GC), 10ms);
}

TEST_F(SchedulerTest, WindowShrinksWhenTheDeviceSlowsDown) {
  model_device.bandwidth = 10 * kDiskRate;
  start_load(wire::TRAFFIC_REPAIR_1_LOST, kFragmentBytes, 8);
  simulator.run_for(1s);
  model_device.bandwidth = kDiskRate;
  simulator.run_for(3s);
  EXPECT_LT(measure_max_client_latency_ms(100), 2.5);
}

TEST_F(SchedulerTest, WindowShrinksWithinTwoSecondsWhenTheDeviceBecomes80TimesSlower) {
  model_device.bandwidth = 80 * kDiskRate;
  start_load(wire::TRAFFIC_REPAIR_1_LOST, kFragmentBytes, 8);
  simulator.run_for(100ms);
  model_device.bandwidth = kDiskRate;
  simulator.run_for(2s);
  EXPECT_LT(measure_max_client_latency_ms(10), 2.5);
}

TEST_F(SchedulerTest, WindowFromBeforeAnIdleMinuteIsNotReused) {
  model_device.bandwidth = 80 * kDiskRate;
  start_load(wire::TRAFFIC_REPAIR_1_LOST, kFragmentBytes, 8);
  simulator.run_for(100ms);
  load.cancel_all();
  model_device.bandwidth = kDiskRate;
  simulator.run_for(60s);
  start_load(wire::TRAFFIC_REPAIR_1_LOST, kFragmentBytes, 8);
  EXPECT_LT(measure_max_client_latency_ms(10), 2.5);
}

TEST_F(SchedulerTest, FirstBurstAfterAnIdleSecondMeetsASlowerDeviceWithASmallWindow) {
  model_device.bandwidth = 80 * kDiskRate;
  start_load(wire::TRAFFIC_FLUSH, kFragmentBytes, 8);
  simulator.run_for(100ms);
  load.cancel_all();
  model_device.bandwidth = kDiskRate;
  // Work that does not fill the window does not confirm it.
  measure_max_client_latency_ms(30);
  ASSERT_TRUE(process.run(disk_scheduler.read(0, buffer.slice(0, kBlockBytes), wire::TRAFFIC_SCRUB)));
  measure_max_client_latency_ms(30);
  start_load(wire::TRAFFIC_REPAIR_1_LOST, kFragmentBytes, 8);
  EXPECT_LT(measure_max_client_latency_ms(10), 2.5);
}

TEST_F(SchedulerTest, SlowStartRestoresTheWindowOfAFastDeviceWithinAFewRoundTrips) {
  model_device.bandwidth = 80 * kDiskRate;
  start_load(wire::TRAFFIC_FLUSH, kFragmentBytes, 8);
  simulator.run_for(100ms);
  const size_t window_bytes = disk_scheduler.get_activity().window_bytes;
  load.cancel_all();
  simulator.run_for(2s);
  start_load(wire::TRAFFIC_FLUSH, kFragmentBytes, 8);
  simulator.run_for(2ms);
  EXPECT_GE(disk_scheduler.get_activity().window_bytes, 0.9 * window_bytes);
}

TEST_F(SchedulerTest, PiecesAreLargeWhereJournalAppendsTakeAsLongAsThey) {
  model_device.bandwidth = 80 * kDiskRate;
  model_device.latency = 3ms;
  start_load(wire::TRAFFIC_CLIENT, 16 * kKiB, 4);
  disk_scheduler.record_journal_append();
  simulator.run_for(200ms);
  model_device.latency = 2ms;
  start_load(wire::TRAFFIC_FLUSH, kFragmentBytes, 1);
  simulator.run_for(200ms);
  EXPECT_GE(model_device.max_operation_bytes, 128 * kKiB);
}

// Threads limit the rate to 400 MB/s, and one piece in 8 finds them idle.
TEST(WindowEstimatorTest, WindowCoversBusyThreadsOnlyWhileSomePiecesMeetNoQueue) {
  const auto measure_window_ms = [](Duration min_latency) {
    WindowEstimator estimator({.target_delay = 2ms, .pieces_per_window = 6});
    TimePoint now{};
    for (int count = 0; count < 5000; ++count) {
      const size_t size_bytes = estimator.get_piece_bytes();
      now += Duration(size_bytes * 5 / 2);
      estimator.record_full_window(now);
      estimator.record_piece(now, Operation::kRead, size_bytes, count % 8 == 0 ? min_latency : 8ms, 6ms, false);
    }
    return static_cast<double>(estimator.get_window_bytes()) / 400e3;
  };
  EXPECT_NEAR(measure_window_ms(1500us), 8, 0.1);
  EXPECT_NEAR(measure_window_ms(3ms), 2, 0.1);
}

TEST_F(SchedulerTest, WindowGrowsWhenTheBaseLatencyRises) {
  start_load(wire::TRAFFIC_FLUSH, kFragmentBytes, 8);
  simulator.run_for(1s);
  model_device.latency = 10ms;
  simulator.run_for(10s);
  EXPECT_GT(measure_shares(10s)[wire::TRAFFIC_FLUSH], 0.85);
}

TEST_F(SchedulerTest, MoreFragmentsLostComesStrictlyFirst) {
  start_load(wire::TRAFFIC_REPAIR_1_LOST, kFragmentBytes, 4);
  start_load(wire::TRAFFIC_REPAIR_3_LOST, kFragmentBytes, 4);
  start_load(wire::TRAFFIC_REBALANCE, kFragmentBytes, 4);
  auto shares = measure_shares(5s);
  EXPECT_GT(shares[wire::TRAFFIC_REPAIR_3_LOST], 0.9);
  EXPECT_EQ(shares[wire::TRAFFIC_REPAIR_1_LOST], 0);
  EXPECT_EQ(shares[wire::TRAFFIC_REBALANCE], 0);
}

TEST_F(SchedulerTest, RepairKeepsAThirdUnderClientAndFlushOverload) {
  start_load(wire::TRAFFIC_CLIENT, 16 * kKiB, 128);
  start_load(wire::TRAFFIC_FLUSH, kFragmentBytes, 4);
  start_load(wire::TRAFFIC_REPAIR_1_LOST, kFragmentBytes, 4);
  auto shares = measure_shares(20s);
  EXPECT_GT(shares[wire::TRAFFIC_REPAIR_1_LOST], 0.33);
  EXPECT_GT(shares[wire::TRAFFIC_FLUSH], 0.1);
  EXPECT_GT(shares[wire::TRAFFIC_CLIENT], 0.4);
}

TEST_F(SchedulerTest, ScrubYieldsToClientOverload) {
  start_load(wire::TRAFFIC_CLIENT, 16 * kKiB, 128);
  start_load(wire::TRAFFIC_SCRUB, kFragmentBytes, 4);
  EXPECT_GT(measure_shares(20s)[wire::TRAFFIC_CLIENT], 0.9);
}

TEST_F(SchedulerTest, ReportsASlowDiskAndItsRecovery) {
  start_load(wire::TRAFFIC_CLIENT, kBlockBytes, 1);
  simulator.run_for(1s);
  EXPECT_FALSE(disk_scheduler.is_slow());
  model_device.latency = 1s;
  simulator.run_for(4s);
  EXPECT_TRUE(disk_scheduler.is_slow());
  EXPECT_FALSE(disk_scheduler.is_hung());
  model_device.latency = 1ms;
  simulator.run_for(2s);
  EXPECT_FALSE(disk_scheduler.is_slow());
  model_device.latency = 1h;
  simulator.run_for(3s);
  EXPECT_TRUE(disk_scheduler.is_hung());
}

TEST_F(SchedulerTest, HungDiskStaysSlowUntilAnOperationIsFast) {
  model_device.latency = 3s;
  start_load(wire::TRAFFIC_CLIENT, kBlockBytes, 1);
  simulator.run_for(2500ms);
  for (int count = 0; count < 100; ++count) {
    simulator.run_for(100ms);
    ASSERT_TRUE(disk_scheduler.is_slow()) << count;
  }
  model_device.latency = 1ms;
  simulator.run_for(4s);
  EXPECT_FALSE(disk_scheduler.is_slow());
}

TEST_F(SchedulerTest, PiecesKeepTheirOffsetsAndReportErrors) {
  SimulatedDisk& disk = process.add_disk("/disk", 4 * kMiB);
  const std::unique_ptr<Device> device = process.run(process.open_device("/disk")).value();
  DiskScheduler scheduler(process, *device);
  std::ranges::generate(buffer, [&] { return process.generate_random(); });
  const BufferChain data{buffer.slice(0, 20 * kKiB), buffer.slice(20 * kKiB, kFragmentBytes - 20 * kKiB)};
  ASSERT_TRUE(process.run(scheduler.write(kMiB, data, wire::TRAFFIC_FLUSH)));
  const Buffer copy = Buffer::allocate_aligned(kFragmentBytes);
  ASSERT_TRUE(process.run(scheduler.read(kMiB, copy, wire::TRAFFIC_GC)));
  EXPECT_TRUE(std::ranges::equal(copy, buffer));
  disk.set_faults({.write_error_probability = 0.5});
  EXPECT_TRUE(has_error(process.run(scheduler.write(0, data, wire::TRAFFIC_FLUSH)), ErrorCode::kIo));
}

}  // namespace
}  // namespace strew
