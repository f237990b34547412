// A real disk, used by real worker threads. `make test-threads` also runs this under ThreadSanitizer.
#include <future>
#include <set>

#include "chunk/codec/fragment_format.h"
#include "node/disk.h"
#include "protocol/conversions.h"
#include "runtime/thread.h"
#include "tests/unit/runtime/linux/linux_fixture.h"

namespace strew {
namespace {

constexpr size_t kLatencyThreadCount = 4;
constexpr size_t kBulkThreadCount = 3;

Buffer make_slice(uint64_t lane, uint64_t sequence) {
  Buffer slice = Buffer::allocate(1 + (lane * 7919 + sequence * 2741) % 9000);
  std::ranges::fill(slice, static_cast<uint8_t>(lane + sequence));
  return slice;
}

// Each lane of a test is fenced while all latency threads append to it and renew it.
struct LaneHistory {
  explicit LaneHistory(uint64_t id) : lane(id) {}

  const uint64_t lane;
  std::atomic<uint64_t> next_sequence = 0;
  std::atomic<bool> is_recovered = false;
  std::array<std::set<uint64_t>, kLatencyThreadCount> acknowledged_sequences;  // By the rank of the thread.
};

class LaneThreadTest : public LinuxTest {
 protected:
  LaneThreadTest() {
    disk.start();
    run([](Event& event) -> Task<> { co_await event.wait(); }(has_changed));
    STREW_CHECK(disk.check_open().has_value());
  }

  Thread& get_latency_thread(size_t rank) { return runtime->get_thread(kFirstLatencyThreadIndex + rank); }

  Task<Result<>> append_slice(uint64_t lane, uint64_t sequence, uint64_t truncation = 0) {
    wire::AppendSliceRequest request;
    request.mutable_target()->set_lane(lane);
    request.set_sequence(sequence);
    request.set_truncation(truncation);
    co_return co_await disk.get_lanes().append(request, make_slice(lane, sequence));
  }

  Result<wire::RenewLeaseResponse> renew_lease(uint64_t lane) {
    wire::RenewLeaseRequest request;
    request.mutable_target()->set_lane(lane);
    return disk.get_lanes().renew_lease(request);
  }

  // Returns the truncation and the sequences, and checks the content of each slice.
  Task<std::pair<uint64_t, std::set<uint64_t>>> recover_lane(uint64_t lane) {
    wire::RecoverLaneRequest request;
    request.mutable_target()->set_lane(lane);
    std::set<uint64_t> sequences;
    while (true) {
      const auto page = get_value(co_await disk.get_lanes().recover(request));
      for (size_t index = 0; const uint64_t sequence : page.body.sequences()) {
        EXPECT_TRUE(std::ranges::equal(page.payload[index++], make_slice(lane, sequence)));
        sequences.insert(sequence);
        request.set_first_sequence(sequence + 1);
      }
      if (!page.body.has_more()) co_return std::pair(page.body.truncation(), sequences);
    }
  }

  Task<> append_until_fenced(LaneHistory& history, size_t rank) {
    constexpr uint64_t kRetainedSliceCount = 64;
    for (Result<> appended; !has_error(appended, ErrorCode::kFenced);) {
      const bool was_recovered = history.is_recovered;
      const bool is_renewed = renew_lease(history.lane).has_value();
      const uint64_t sequence = history.next_sequence++;
      appended = co_await append_slice(history.lane, sequence, sequence - std::min(sequence, kRetainedSliceCount));
      if (appended) history.acknowledged_sequences[rank].insert(sequence);
      EXPECT_FALSE(was_recovered && (is_renewed || appended));
      co_await yield_to_io();
    }
    EXPECT_TRUE(has_error(renew_lease(history.lane), ErrorCode::kFenced));
  }

  Task<> fence_lane_under_load(uint64_t lane, uint64_t append_count) {
    LaneHistory history(lane);
    TaskScope writers(*runtime);
    for (size_t rank = 0; rank < kLatencyThreadCount; ++rank) {
      writers.spawn(get_latency_thread(rank).run([&, rank] { return append_until_fenced(history, rank); }));
    }
    while (history.next_sequence < append_count) co_await sleep_for(100us);
    const auto [truncation, recovered_sequences] = co_await recover_lane(lane);
    history.is_recovered = true;
    co_await writers.join();
    for (const std::set<uint64_t>& sequences : history.acknowledged_sequences) {
      for (const uint64_t sequence : sequences) {
        EXPECT_TRUE(sequence < truncation || recovered_sequences.contains(sequence)) << lane << "/" << sequence;
      }
    }
  }

  // Each fragment is verified after the next one is written, and then deleted.
  Task<> replace_fragments(size_t rank, const bool& should_stop) {
    FragmentStore& fragments = disk.get_fragments();
    wire::DeleteChunksRequest previous;
    for (uint32_t sequence = 1; !should_stop || sequence < 50; ++sequence) {
      const Chunk chunk{{sequence, VolumeId{static_cast<uint32_t>(1 + rank)}, 1, sequence},
                        static_cast<uint16_t>((1 + sequence * 7 % 40) * kDataFragmentCount)};
      const Buffer stored = Buffer::allocate_zeroed(get_stored_fragment_bytes(chunk));
      write_block_checksums(chunk, 0, 0, stored.span());
      wire::WriteFragmentRequest request;
      *request.mutable_chunk() = to_wire(chunk);
      request.set_traffic_class(wire::TRAFFIC_CLIENT);
      const WrittenData written = get_value(
          co_await runtime->get_thread(1 + rank).run([&] { return fragments.try_write_data(request, stored); }));
      EXPECT_NE(written, nullptr);
      EXPECT_TRUE(co_await fragments.write(request, stored, written));
      for (const wire::ChunkId& id : previous.chunks()) EXPECT_TRUE(co_await fragments.verify_fragment(id, 0));
      EXPECT_TRUE(co_await fragments.delete_chunks(previous));
      previous.clear_chunks();
      *previous.add_chunks() = to_wire(chunk.id);
    }
  }

  TemporaryDirectory memory_directory{"/dev/shm"};
  DiskSettings settings{.scheduler = {.hang_timeout = 1h, .operation_timeout = 1h}, .max_segment_age = 3ms};
  Event has_changed;
  Disk disk{*runtime,
            memory_directory.create_file("disk", 128 * kMiB),
            settings,
            ForeignDataPolicy::kRefuse,
            [this](Disk&) { has_changed.set(); },
            std::make_shared<Semaphore>(1)};
  WorkerThreads threads{*runtime, kBulkThreadCount, kLatencyThreadCount};
};

TEST_F(LaneThreadTest, RecoveryListsEveryAcknowledgedAppendAndLaterRequestsAreRefused) {
  for (uint64_t lane = 1; lane <= 40; ++lane) run(fence_lane_under_load(lane, 10 * lane));
  EXPECT_TRUE(disk.check_open());
}

TEST_F(LaneThreadTest, BulkThreadsAndLanesAllocateDisjointSectors) {
  const auto run_writers = [&]() -> Task<> {
    bool should_stop = false;
    TaskScope writers(*runtime);
    for (size_t rank = 0; rank < kBulkThreadCount; ++rank) writers.spawn(replace_fragments(rank, should_stop));
    for (uint64_t lane = 1; lane <= 10; ++lane) co_await fence_lane_under_load(lane, 200);
    should_stop = true;
    co_await writers.join();
  };
  run(run_writers());
}

TEST_F(LaneThreadTest, AppendsAndRenewalsCompleteWhileTheMainThreadIsBlocked) {
  settings.max_segment_age = 1h;
  ASSERT_TRUE(run(append_slice(1, 0)));  // It opens a segment.
  for (size_t rank = 0; rank < kLatencyThreadCount; ++rank) {
    const auto succeeded = std::make_shared<std::promise<bool>>();
    get_latency_thread(rank).spawn([=, this]() -> Task<> {
      const Result<> appended = co_await append_slice(1, 1 + rank);
      succeeded->set_value(appended && renew_lease(1));
    });
    std::future<bool> result = succeeded->get_future();
    ASSERT_TRUE(result.wait_for(60s) == std::future_status::ready && result.get());
  }
}

}  // namespace
}  // namespace strew
