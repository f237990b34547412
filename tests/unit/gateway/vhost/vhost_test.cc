#include <gmock/gmock.h>

#include <random>
#include <set>

#include "gateway/vhost/bulk_copy.h"
#include "gateway/vhost/capacity_tracker.h"
#include "runtime/simulator/simulator.h"
#include "runtime/thread.h"
#include "tests/unit/gateway/memory_session.h"
#include "tests/unit/gateway/vhost/test_driver.h"

namespace strew::vhost {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

TEST(VirtqueueTest, EachRequestCompletesOnceAndRestartsInOrderWithCrashesAfterAnyStore) {
  using UsedRing = std::array<uint32_t, 2 + 2 * TestDriver::kQueueSize>;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  GuestMemory memory;
  TestDriver driver(memory, UINT16_MAX - 1000);
  std::vector<uint16_t> outstanding_heads;  // In the order of submission.
  size_t completed_count = 0;
  const auto run_driver = [&] {
    for (const auto [head, length] : driver.take_completions()) {
      ASSERT_EQ(std::erase(outstanding_heads, head), 1);
      ASSERT_EQ(length, head + 100);
      ++completed_count;
    }
    const uint16_t head = random() % TestDriver::kQueueSize;
    if (random() % 2 != 0 || std::ranges::count(outstanding_heads, head) != 0) return;
    driver.submit_request(outstanding_heads.emplace_back(head), VIRTIO_BLK_T_FLUSH);
  };
  for (int crash_count = 0; crash_count < 20'000 && !HasFailure(); ++crash_count) {
    run_driver();
    Virtqueue queue = driver.open_queue();
    run_driver();  // The recovery may have published a completion.
    std::vector<uint16_t> started_heads;
    while (const auto head = queue.take_interrupted()) started_heads.push_back(*head);
    if (crash_count % 4 == 0) {
      while (const auto head = queue.take_available()) started_heads.push_back(*head);
      ASSERT_EQ(started_heads, outstanding_heads);
    }
    // The stores after the crash are undone, and the driver does not see them.
    std::optional<UsedRing> ring_at_crash;
    uint32_t remaining_store_count = 1 + random() % 20;
    queue.set_store_observer([&] {
      if (--remaining_store_count == 0) ring_at_crash = driver.load_value<UsedRing>(TestDriver::kAddresses.used);
      if (!ring_at_crash && crash_count / 100 % 2 == 0) run_driver();
    });
    while (!ring_at_crash && !HasFailure()) {
      run_driver();
      if (const auto head = queue.take_available()) started_heads.push_back(*head);
      if (started_heads.empty() || random() % 3 == 0) continue;
      std::swap(started_heads[random() % started_heads.size()], started_heads.back());
      queue.complete_request(started_heads.back(), started_heads.back() + 100);
      started_heads.pop_back();
    }
    if (ring_at_crash) driver.store_value(TestDriver::kAddresses.used, *ring_at_crash);
  }
  EXPECT_GT(completed_count, 10'000);
}

TEST(VirtqueueTest, RequestIdsAreUniqueAndSurviveACrashAfterAnyStore) {
  using UsedRing = std::array<uint32_t, 2 + 2 * TestDriver::kQueueSize>;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  GuestMemory memory;
  TestDriver driver(memory);
  std::map<uint16_t, std::optional<WriteTag>> tags;  // By outstanding head. Set once the request has started.
  std::set<uint64_t> ids;
  for (int crash_count = 0; crash_count < 5'000; ++crash_count) {
    Virtqueue queue = Virtqueue::open(memory, TestDriver::kAddresses, TestDriver::kQueueSize, random()).value();
    std::optional<UsedRing> ring_at_crash;
    uint32_t remaining_store_count = 1 + random() % 20;
    queue.set_store_observer([&] {
      if (--remaining_store_count == 0) ring_at_crash = driver.load_value<UsedRing>(TestDriver::kAddresses.used);
    });
    std::vector<uint16_t> started_heads;
    while (!ring_at_crash) {
      for (const auto [head, length] : driver.take_completions()) tags.erase(head);
      if (const uint16_t head = random() % TestDriver::kQueueSize; random() % 2 == 0 && tags.try_emplace(head).second) {
        driver.submit_request(head, VIRTIO_BLK_T_OUT);
      }
      const auto head = queue.has_interrupted() ? queue.take_interrupted() : queue.take_available();
      if (ring_at_crash) break;
      if (head) {
        const WriteTag tag = queue.get_request_tag(started_heads.emplace_back(*head));
        ASSERT_TRUE(tags.at(*head) ? tags.at(*head) == tag : ids.insert(tag.id).second);
        tags[*head] = tag;
      }
      if (started_heads.empty() || random() % 2 == 0) continue;
      std::swap(started_heads[random() % started_heads.size()], started_heads.back());
      queue.complete_request(started_heads.back(), 1);
      started_heads.pop_back();
    }
    driver.store_value(TestDriver::kAddresses.used, *ring_at_crash);
  }
  EXPECT_GT(ids.size(), 2'000);
}

TEST(VirtqueueTest, RequestsKeepTheirOrderWhenTheSequenceNumbersRunOut) {
  GuestMemory memory;
  const TestDriver driver(memory);
  Virtqueue queue = driver.open_queue();
  for (const uint16_t blocked_head : {3, 1, 2}) {
    for (int count = 0; count < 400'000; ++count) {
      driver.submit_request(0, VIRTIO_BLK_T_FLUSH);
      queue.complete_request(queue.take_available().value_or(UINT16_MAX), 1);
    }
    driver.submit_request(blocked_head, VIRTIO_BLK_T_OUT);
    ASSERT_EQ(queue.take_available(), blocked_head);
  }
  queue = driver.open_queue();
  for (const uint16_t expected_head : {3, 1, 2}) EXPECT_EQ(queue.take_interrupted(), expected_head);
}

TEST(VirtqueueTest, OvertakenRequestKeepsTheStableBitsOfItsId) {
  GuestMemory memory;
  const TestDriver driver(memory);
  Virtqueue queue = driver.open_queue();
  driver.submit_request(1, VIRTIO_BLK_T_OUT);
  ASSERT_EQ(queue.take_available(), 1);
  const WriteTag tag = queue.get_request_tag(1);
  for (int count = 0; count < 500'000; ++count) {
    driver.submit_request(0, VIRTIO_BLK_T_FLUSH);
    queue.complete_request(queue.take_available().value_or(UINT16_MAX), 1);
    ASSERT_NE(queue.get_request_tag(1) == tag, queue.has_renumbered_request());
  }
  queue = driver.open_queue();
  EXPECT_TRUE(queue.has_renumbered_request());
  EXPECT_TRUE(queue.get_request_tag(1).matches_id(tag.id, WriteTag::kStableIdMask));
  queue.complete_request(queue.take_interrupted().value_or(UINT16_MAX), 1);
  EXPECT_FALSE(queue.has_renumbered_request());
}

TEST(VirtqueueTest, RecoveredTagGenerationIsNeverLaterThanThatOfTheFirstAttempt) {
  using UsedRing = std::array<uint32_t, 2 + 2 * TestDriver::kQueueSize>;
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  GuestMemory memory;
  TestDriver driver(memory);
  std::map<uint16_t, uint32_t> first_generations;  // By outstanding head. UINT32_MAX until the request has started.
  uint32_t generation = 0;
  size_t exact_count = 0;
  for (int crash_count = 0; crash_count < 20'000; ++crash_count) {
    Virtqueue queue = driver.open_queue();
    std::vector<uint16_t> started_heads;
    while (const auto head = queue.take_interrupted()) {
      ASSERT_LE(queue.get_tag_generation(started_heads.emplace_back(*head)), first_generations.at(*head));
      exact_count += queue.get_tag_generation(*head) == first_generations.at(*head) ? 1 : 0;
    }
    std::optional<UsedRing> ring_at_crash;
    uint32_t remaining_store_count = 1 + random() % 100;
    queue.set_store_observer([&] {
      if (--remaining_store_count == 0) ring_at_crash = driver.load_value<UsedRing>(TestDriver::kAddresses.used);
    });
    while (!ring_at_crash) {
      for (const auto [head, length] : driver.take_completions()) ASSERT_EQ(first_generations.erase(head), 1);
      const uint16_t new_head = random() % TestDriver::kQueueSize;
      if (first_generations.try_emplace(new_head, UINT32_MAX).second) driver.submit_request(new_head, VIRTIO_BLK_T_OUT);
      generation += random() % 1000;
      const auto head = queue.take_available(generation);
      if (ring_at_crash) break;
      if (head) {
        ASSERT_EQ(std::exchange(first_generations.at(started_heads.emplace_back(*head)), generation), UINT32_MAX);
      }
      if (started_heads.empty() || random() % 3 == 0) continue;
      std::swap(started_heads[random() % started_heads.size()], started_heads.back());
      queue.complete_request(started_heads.back(), 1);
      started_heads.pop_back();
    }
    driver.store_value(TestDriver::kAddresses.used, *ring_at_crash);
  }
  EXPECT_GT(exact_count, 5'000);
}

TEST(VirtqueueTest, UsedFlagsAreZeroOrOneAndThoseOfAnEarlierReleaseAreRecovered) {
  constexpr uint64_t kEventFieldAddress = TestDriver::kAddresses.used + 4 + uint64_t{8} * TestDriver::kQueueSize;
  GuestMemory memory;
  TestDriver driver(memory);
  driver.store_value(kEventFieldAddress, uint16_t{UINT16_MAX});
  Virtqueue queue = driver.open_queue();
  EXPECT_EQ(queue.get_log_state(), LogState::kComplete);
  queue.set_store_observer([&] { EXPECT_LE(driver.load_value<uint16_t>(TestDriver::kAddresses.used), 1); });
  for (const uint16_t head : {0, 1}) {
    driver.submit_request(head, VIRTIO_BLK_T_OUT);
    ASSERT_EQ(queue.take_available(7), head);
  }
  queue.set_log_state(LogState::kUnread);
  queue.complete_request(0, 1);

  driver.store_value(TestDriver::kAddresses.used, driver.load_value<uint16_t>(kEventFieldAddress));
  driver.store_value(kEventFieldAddress, uint16_t{0});
  for (int start_count = 0; start_count < 2; ++start_count) {
    const Virtqueue successor = driver.open_queue();
    EXPECT_EQ(successor.get_tag_generation(1), 7);
    EXPECT_EQ(successor.get_log_state(), LogState::kUnread);
    EXPECT_EQ(driver.load_value<uint16_t>(TestDriver::kAddresses.used), 0);
  }
}

TEST(VirtqueueTest, StateFieldIsMarkedDirtyOnItsOwnPage) {
  GuestMemory memory;
  ASSERT_TRUE(memory.add_region({0, 32 * kKiB, 0, 0}, create_memory_file(32 * kKiB).get()));
  // The used ring of 1,024 entries starts in page 5, and its last field is in page 7.
  Virtqueue queue = Virtqueue::open(memory, {0, 20 * kKiB, 16 * kKiB}, kMaxQueueSize).value();
  const FileDescriptor log_file = create_memory_file(4096);
  ASSERT_TRUE(memory.set_log(log_file.get(), 0, 4096));
  queue.set_log_state(LogState::kUnread);
  uint8_t marks = 0;
  ASSERT_EQ(::pread(log_file.get(), &marks, 1, 0), 1);
  EXPECT_EQ(marks, 1 << 5 | 1 << 7);
}

TEST(GuestMemoryTest, RefusesMemoryThatCouldFaultAndRingsOutsideIt) {
  GuestMemory memory;
  EXPECT_THAT(memory.add_region({0, 4096, 0, 0}, create_memory_file(4096, 0).get()).error().message,
              HasSubstr("memory-backend-memfd"));
  EXPECT_FALSE(memory.add_region({0, 4096, 0, 1}, create_memory_file(4096).get()));
  ASSERT_TRUE(memory.add_region({0, 4096, 0, 0}, create_memory_file(4096).get()));
  EXPECT_TRUE(Virtqueue::open(memory, {0, 4024, 256}, 8));
  EXPECT_FALSE(Virtqueue::open(memory, {0, 4028, 256}, 8));
  EXPECT_FALSE(Virtqueue::open(memory, {0, 1026, 256}, 8));
  EXPECT_FALSE(Virtqueue::open(memory, {0, 1024, 256}, 0));
}

class BlockDeviceTest : public testing::Test {
 protected:
  BlockDeviceTest() {
    device.queues[0].ring = driver.open_queue();
    replace_dispatcher();
  }

  void replace_dispatcher() { dispatcher.emplace(gateway, device, session, admission); }
  auto run_requests(Duration duration = 1s) {
    device.has_work.set();
    simulator.run_for(duration);
    return driver.take_completions();
  }

  Simulator simulator;
  SimulatedProcess& gateway = simulator.add_process("gateway");
  MemoryVolume volume{64 * kKiB};
  MemorySession session{volume};
  frontend::RequestAdmission admission{gateway, {}};
  DeviceState device;
  TestDriver driver{device.memory};
  std::optional<RequestDispatcher> dispatcher;
};

TEST_F(BlockDeviceTest, ReadAcrossRegionsMarksExactlyItsPagesDirty) {
  std::ranges::fill(volume.bytes, 7);
  driver.submit_request(0, VIRTIO_BLK_T_IN, 3, TestDriver::kRegionBytes - 1000, 1024);
  device.requires_log = true;
  EXPECT_THAT(run_requests(), IsEmpty());
  const FileDescriptor log = create_memory_file(1);
  ASSERT_TRUE(device.memory.set_log(log.get(), 0, 1));
  EXPECT_THAT(run_requests(), ElementsAre(ElementsAre(0, 1025)));
  EXPECT_THAT((driver.load_value<std::array<uint8_t, 1024>>(TestDriver::kRegionBytes - 1000)), Each(7));
  uint8_t dirty_pages = 0;
  ASSERT_EQ(::pread(log.get(), &dirty_pages, 1, 0), 1);
  EXPECT_EQ(dirty_pages, 0b11001);
}

class BulkCopyTest : public BlockDeviceTest {
 protected:
  BulkCopyTest() {
    destination.append(TestDriver::kRegionBytes, 1);
    copy.spawn(write_on_bulk_thread(gateway, device.memory, destination, source));
  }

  WorkerThreads threads{gateway, 1};
  GuestBuffers destination;
  BufferChain source{Buffer::copy_from(to_bytes("a"))};
  TaskScope copy{gateway};
};

TEST_F(BulkCopyTest, CancelledCopyWritesNothing) {
  copy.cancel_all();
  simulator.run_for(1s);
  EXPECT_EQ(driver.load_value<char>(TestDriver::kRegionBytes), 0);
}

TEST_F(BulkCopyTest, LogThatStartsDuringTheCopyGetsItsPages) {
  const FileDescriptor log = create_memory_file(1);
  ASSERT_TRUE(device.memory.set_log(log.get(), 0, 1));
  simulator.run_for(1s);
  EXPECT_EQ(driver.load_value<char>(TestDriver::kRegionBytes), 'a');
  uint8_t dirty_pages = 0;
  ASSERT_EQ(::pread(log.get(), &dirty_pages, 1, 0), 1);
  EXPECT_EQ(dirty_pages, 0b10000);
}

TEST_F(BlockDeviceTest, RefusedWriteIsRetriedWithoutLimitFromItsFirstCopy) {
  driver.store_value(TestDriver::kDataAddress, uint8_t{1});
  driver.submit_request(0, VIRTIO_BLK_T_OUT, 1);
  for (const ErrorCode code : {ErrorCode::kTooFewHomes, ErrorCode::kNoSpace}) {
    volume.error = Error{code};
    EXPECT_THAT(run_requests(10min), IsEmpty());
    driver.store_value(TestDriver::kDataAddress, uint8_t{2});
  }
  volume.error.reset();
  EXPECT_THAT(run_requests(), ElementsAre(ElementsAre(0, 1)));
  EXPECT_EQ(driver.get_status(0), VIRTIO_BLK_S_OK);
  EXPECT_EQ(volume.bytes[512], 1);
}

TEST_F(BlockDeviceTest, RequestsOfAnEndedSessionCompleteOnTheNext) {
  volume.error = Error{ErrorCode::kSessionEnded};
  driver.submit_request(0, VIRTIO_BLK_T_OUT);
  driver.submit_request(1, VIRTIO_BLK_T_IN);
  EXPECT_THAT(run_requests(), IsEmpty());
  EXPECT_TRUE(volume.end_event.is_set());
  volume.error.reset();
  volume.end_event.reset();
  replace_dispatcher();
  EXPECT_THAT(run_requests(), ElementsAre(ElementsAre(0, 1), ElementsAre(1, 513)));
}

TEST_F(BlockDeviceTest, RequestBeyondTheKnownSizeWaitsForTheCurrentOne) {
  device.capacity.size_bytes = kVirtioSectorBytes;
  std::optional<uint64_t> current_bytes;
  const CapacityTracker tracker(
      gateway, device.capacity,
      [&](bool /*may_call_controller*/) -> Task<std::optional<uint64_t>> { co_return current_bytes; },
      [] { return false; }, [] {});
  driver.submit_request(0, VIRTIO_BLK_T_OUT, 0);
  driver.submit_request(1, VIRTIO_BLK_T_OUT, 1);
  driver.submit_request(2, VIRTIO_BLK_T_OUT, 2);
  EXPECT_THAT(run_requests(1min), ElementsAre(ElementsAre(0, 1)));
  current_bytes = 2 * kVirtioSectorBytes;
  EXPECT_THAT(run_requests(), SizeIs(2));
  EXPECT_EQ(driver.get_status(1), VIRTIO_BLK_S_OK);
  EXPECT_EQ(driver.get_status(2), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(volume.started_count, 2);  // The resize repeats no request.
}

TEST_F(BlockDeviceTest, DiscardAndWriteZeroesClearExactlyTheirRange) {
  for (const uint32_t type : {VIRTIO_BLK_T_DISCARD, VIRTIO_BLK_T_WRITE_ZEROES}) {
    std::ranges::fill(volume.bytes, 7);
    std::vector<uint8_t> expected = volume.bytes;
    std::fill_n(expected.begin() + 1536, 1024, 0);
    driver.store_value(TestDriver::kDataAddress, virtio_blk_discard_write_zeroes{3, 2, 0});
    driver.submit_request(0, type, 0, TestDriver::kDataAddress, 16);
    EXPECT_THAT(run_requests(), SizeIs(1));
    EXPECT_EQ(volume.bytes, expected);
  }
}

TEST_F(BlockDeviceTest, InvalidRequestsFailWithoutReachingTheVolume) {
  driver.submit_request(0, VIRTIO_BLK_T_OUT, 128);
  driver.submit_request(1, VIRTIO_BLK_T_OUT, uint64_t{1} << 55);
  driver.submit_request(2, VIRTIO_BLK_T_OUT, 0, 2 * TestDriver::kRegionBytes - 511);
  driver.submit_request(3, VIRTIO_BLK_T_IN, 0, TestDriver::kDataAddress, 511);
  driver.submit_request(4, 99);
  driver.submit_request(5, VIRTIO_BLK_T_OUT);
  driver.store_value(TestDriver::get_table_address(5) + 32, RingDescriptor{0, 1, RingDescriptor::kHasNext, 0});
  EXPECT_THAT(run_requests(), SizeIs(6));
  for (const uint16_t head : {0, 1, 2, 3}) EXPECT_EQ(driver.get_status(head), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(driver.get_status(4), VIRTIO_BLK_S_UNSUPP);
  EXPECT_EQ(volume.started_count, 0);
}

TEST_F(BlockDeviceTest, LostDataIsAnIoError) {
  volume.error = Error{ErrorCode::kDataLoss};
  driver.submit_request(0, VIRTIO_BLK_T_IN);
  EXPECT_THAT(run_requests(), ElementsAre(ElementsAre(0, 0)));
  EXPECT_EQ(driver.get_status(0), VIRTIO_BLK_S_IOERR);
}

}  // namespace
}  // namespace strew::vhost
