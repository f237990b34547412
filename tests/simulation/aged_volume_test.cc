// A volume of hundreds of chunks at 70% of the capacity, so that GC takes its largest steps.
#include <gtest/gtest.h>

#include <cstring>

#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

class AgedVolumeTest : public SessionFixture {
 protected:
  static constexpr uint64_t kVolumeBlocks = 448 * kMiB / kBlockBytes;
  static constexpr uint64_t kSmallWriteBlocks = 4;
  static constexpr uint64_t kLargeWriteBlocks = 128;
  static constexpr uint64_t kWriterCount = 8;
  // A pass takes 7 s, as on real processes. It must be long beside the interval at which dead chunks are found.
  static constexpr Duration kDelayPerBlock = 500us;

  static ClusterSettings make_settings() {
    ClusterSettings settings{.machine_count = 16,
                             .disk_bytes = 80 * kMiB,
                             .gateway_count = 2,
                             .volume_count = 2,
                             .volume_bytes = kVolumeBlocks * kBlockBytes};
    settings.gateway = {};
    settings.gateway.volume.chunk_blocks = kLargeWriteBlocks;
    return settings;
  }
  AgedVolumeTest() : SessionFixture(make_settings()) {}

  // Each block starts with the number of its write. No two writers have a block in common.
  void write_until(size_t gateway_index, uint64_t block_count, const std::function<bool()>& is_done,
                   const std::function<uint64_t(uint64_t writer_index)>& choose_block) {
    SimulatedProcess& gateway = get_gateway(gateway_index);
    const std::unique_ptr<Session> session = open_session(gateway, 0).value();
    const auto run_writer = [&](uint64_t writer_index) -> Task<> {
      while (!is_done() && !HasFailure()) {
        const uint64_t first_block = choose_block(writer_index);
        const Buffer data = make_block(0, block_count);
        for (uint64_t index = 0; index < block_count; ++index) {
          stamps[first_block + index] = ++written_blocks;
          std::memcpy(data.data() + index * kBlockBytes, &written_blocks, sizeof(written_blocks));
        }
        EXPECT_TRUE(is_success(co_await session->write(first_block * kBlockBytes, data)));
        co_await sleep_for(block_count * kDelayPerBlock);
      }
    };
    const auto run_writers = [&]() -> Task<> {
      TaskScope writers(gateway);
      for (uint64_t index = 0; index < kWriterCount; ++index) writers.spawn(run_writer(index));
      co_await writers.join();
    };
    gateway.run(run_writers());
  }

  void write_sequentially() {
    uint64_t end_block = 0;
    write_until(
        0, kLargeWriteBlocks, [&] { return end_block == used_blocks; },
        [&](uint64_t /*writer_index*/) { return std::exchange(end_block, end_block + kLargeWriteBlocks); });
  }

  void write_randomly_until(size_t gateway_index, const std::function<bool()>& is_done) {
    write_until(gateway_index, kSmallWriteBlocks, is_done, [&](uint64_t writer_index) {
      const uint64_t row_index = random.generate_below(used_blocks / kSmallWriteBlocks / kWriterCount);
      return (row_index * kWriterCount + writer_index) * kSmallWriteBlocks;
    });
  }

  void verify_volume(size_t gateway_index) {
    SimulatedProcess& gateway = get_gateway(gateway_index);
    const std::unique_ptr<Session> session = open_session(gateway, 0).value();
    for (uint64_t first = 0; first < used_blocks; first += kMaxChunkBlocks) {
      const Buffer data =
          flatten(gateway.run(session->read(first * kBlockBytes, kMaxChunkBlocks * kBlockBytes)).value());
      for (uint64_t index = 0; index < kMaxChunkBlocks; ++index) {
        ASSERT_EQ(std::memcmp(data.data() + index * kBlockBytes, &stamps[first + index], sizeof(uint64_t)), 0)
            << "block " << first + index;
      }
    }
  }

  void age_volume(uint64_t block_count) {
    ASSERT_TRUE(simulator.run_until([&] { return providers.size() == 2; }, 10s));
    write_sequentially();
    write_randomly_until(0, [&] { return written_blocks >= used_blocks + block_count; });
  }

  uint64_t used_blocks = kVolumeBlocks;  // The prefix of volume 0 that is written.
  SeededRandom random{get_test_seed()};
  std::vector<uint64_t> stamps = std::vector<uint64_t>(kVolumeBlocks);
  uint64_t written_blocks = 0;
};

TEST_F(AgedVolumeTest, SequentialOverwriteMovesFewBlocksAndIsNeverBlocked) {
  age_volume(kVolumeBlocks);
  const uint64_t initial_blocks = simulator.get_event_count("gc.blocks_written");
  const uint64_t initial_blocked_count = simulator.get_event_count("volume.write_delayed");
  write_sequentially();
  EXPECT_LT(simulator.get_event_count("gc.blocks_written") - initial_blocks, kVolumeBlocks / 2);
  EXPECT_EQ(simulator.get_event_count("volume.write_delayed"), initial_blocked_count);
  verify_volume(0);
}

// GC delays only the writes of its own gateway, so the space that it keeps free is all that another one has.
// A cluster that is full for 1 s purges its trash.
TEST_F(AgedVolumeTest, SequentialOverwriteLeavesSpaceForAnotherGateway) {
  constexpr uint64_t kFilledBlocks = 112 * kMiB / kBlockBytes;
  used_blocks = 352 * kMiB / kBlockBytes;
  age_volume(used_blocks);
  const uint64_t initial_blocked_count = simulator.get_event_count("volume.write_delayed");
  SimulatedProcess& gateway = get_gateway(1);
  const std::unique_ptr<Session> session = open_session(gateway, 1).value();
  const uint64_t start_blocks = written_blocks + used_blocks * 60 / 100;
  const auto fill_volume = [&]() -> Task<> {
    while (written_blocks < start_blocks) co_await sleep_for(10ms);
    for (uint64_t first = 0; first < kFilledBlocks; first += kLargeWriteBlocks) {
      EXPECT_TRUE(is_success(co_await session->write(first * kBlockBytes, make_block('a', kLargeWriteBlocks))));
    }
  };
  TaskScope filler(gateway);
  filler.spawn(fill_volume());
  write_sequentially();
  gateway.run(filler.join());
  EXPECT_EQ(simulator.get_event_count("volume.write_delayed"), initial_blocked_count);
  verify_volume(0);
}

TEST_F(AgedVolumeTest, CrashesAndHandoffsDuringLargeStepsChangeNoContent) {
  age_volume(kVolumeBlocks / 2);
  size_t owner_index = 0;
  for (size_t round = 0; round < 6 && !HasFailure(); ++round) {
    const uint64_t step_count = simulator.get_event_count("gc.large_step_started");
    const uint64_t end_blocks = written_blocks + kVolumeBlocks / 4;
    write_randomly_until(owner_index, [&] {
      return simulator.get_event_count("gc.large_step_started") > step_count + 1 || written_blocks >= end_blocks;
    });
    ASSERT_LT(written_blocks, end_blocks) << "GC took no large step in round " << round;
    simulator.run_for(round * 2ms);
    if (round % 3 == 0) {
      providers.erase(get_gateway(owner_index).name);
      crash_gateway(owner_index);
    } else if (round % 3 == 1) {
      crash_nodes({round, round + 1});
    } else {
      owner_index = 1 - owner_index;
      ASSERT_TRUE(read_block(owner_index, 0).has_value());
    }
    simulator.run_for(2s);
    cluster.start_all();
    ASSERT_TRUE(is_success(wait_for_health(cluster, "ok")));
    ASSERT_TRUE(simulator.run_until([&] { return providers.size() == 2; }, 10s));
  }
  EXPECT_GT(simulator.get_event_count("volume.released"), 0);
  verify_volume(owner_index);
}

}  // namespace
}  // namespace strew
