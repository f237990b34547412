// Crashes a loaded node at random instants, which tears its writes, and compares it with what it acknowledged.
#include <set>

#include "tests/unit/node/node_fixture.h"

namespace strew {
namespace {

class CrashWorkload : public NodeHarness {
 public:
  explicit CrashWorkload(uint64_t seed) : NodeHarness(seed), random_(seed) {
    settings.disk.min_checkpoint_interval_bytes = 4 * kSectorBytes;
    settings.disk.max_segment_age = 30ms;
    settings.latency_thread_count = 1 + seed % 2;
    restart_node();
  }

  void crash_under_load(bool flips_bit) {
    TaskScope clients(client_process);
    is_stopping_ = false;
    for (int index = 0; index < 4; ++index) clients.spawn(send_requests());
    simulator.run_for(std::chrono::microseconds(random_() % 200'000));
    node_process.crash();
    is_stopping_ = true;
    ASSERT_TRUE(simulator.run_until([&] { return clients.get_task_count() == 0; }));
    if (flips_bit) disk.flip_random_bit();
    spawn_node();
    simulator.run_for(std::chrono::microseconds(random_() % 8'000));  // Crashes again, during recovery.
    restart_node();
  }

  // After a bit flip the disk may fail or admit a loss, but must not deny what it acknowledged.
  void check_acknowledged_state(bool has_flipped_bit) {
    if (has_flipped_bit && !get_report().failure().empty()) return;
    ASSERT_EQ(get_report().failure(), "");
    for (const auto& [sequence, chunk] : chunks_) {
      const Result<> checked = check_fragment(chunk);
      EXPECT_TRUE(checked || (has_flipped_bit && checked.error().code == ErrorCode::kCorrupt))
          << checked.error().message;
    }
    if (fence_version_ > 0) {
      EXPECT_GE(write_fragment(make_chunk(0), 0).value().body.newer_range().version(), fence_version_);
    }
    for (const uint64_t lane : fenced_lanes_) EXPECT_EQ(get_error_code(renew_lease(lane)), ErrorCode::kFenced);
    for (Lane& lane : lanes_) {
      if (has_flipped_bit || random_() % 3 == 0) check_and_replace_lane(lane, has_flipped_bit);
    }
  }

 private:
  struct Lane {
    uint64_t id = 0;
    uint64_t next_sequence = 0;
    uint64_t truncation = 0;
    std::set<uint64_t> acknowledged;
  };

  void check_and_replace_lane(Lane& lane, bool has_flipped_bit) {
    const RecoveredLane recovered = recover_lane(lane.id).value();
    EXPECT_TRUE(recovered.is_complete || has_flipped_bit);
    EXPECT_LE(recovered.truncation, lane.truncation);
    for (const uint64_t sequence : lane.acknowledged) {
      EXPECT_TRUE(!recovered.is_complete || sequence < recovered.truncation || recovered.slices.contains(sequence));
    }
    fenced_lanes_.push_back(lane.id);
    std::erase(live_lanes, lane.id);
    lane = {.id = next_lane++};
    live_lanes.push_back(lane.id);
  }

  Lane make_lane() {
    live_lanes.push_back(next_lane);
    return {.id = next_lane++};
  }

  Task<> send_requests() {
    while (!is_stopping_) {
      const uint64_t choice = random_() % 20;
      if (choice < 12) {
        co_await append_to_lane(choice == 0 ? lanes_[0] : lanes_[1], choice != 0);
      } else if (choice == 12) {
        const uint64_t version = ++next_version_;
        if (co_await send(kFenceRange, make_fence(make_range(0, version % 999, version)))) {
          fence_version_ = std::max(fence_version_, version);
        }
      } else if (chunks_.size() > 40) {
        const auto victim = chunks_.extract(std::next(chunks_.begin(), random_() % chunks_.size()));
        (void)co_await send(kDeleteChunks, make_delete(victim.mapped()));
      } else {
        const Chunk chunk = make_chunk(++next_chunk_, 1 + random_() % 10);
        if (co_await send(kWriteFragment, make_write(chunk), {make_fragment(chunk)})) {
          chunks_[chunk.id.sequence] = chunk;
        }
      }
    }
  }

  Task<> append_to_lane(Lane& lane, bool is_busy) {
    const uint64_t sequence = lane.next_sequence++;
    if (is_busy && sequence > 20) lane.truncation = sequence - 20;
    if (co_await send_append(lane.id, sequence, 1 + random_() % (is_busy ? 20'000 : 500), lane.truncation)) {
      lane.acknowledged.insert(sequence);
    }
  }

  std::mt19937_64 random_;
  bool is_stopping_ = false;
  std::map<uint32_t, Chunk> chunks_;
  uint32_t next_chunk_ = 0;
  uint64_t next_version_ = 0;
  uint64_t fence_version_ = 0;
  std::array<Lane, 2> lanes_ = {make_lane(), make_lane()};
  std::vector<uint64_t> fenced_lanes_;
};

TEST(CrashTest, TornWritesAndBitRotNeverHideAcknowledgedState) {
  const char* seed_count_text = std::getenv("STREW_NODE_CRASH_SEEDS");
  const uint64_t seed_count = seed_count_text == nullptr ? 12 : std::stoull(seed_count_text);
  std::map<std::string_view, uint64_t> event_counts;
  for (uint64_t seed = 1; seed <= seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    CrashWorkload workload(seed);
    for (int round = 1; round <= 10; ++round) {
      workload.crash_under_load(round == 10);
      workload.check_acknowledged_state(round == 10);
    }
    for (const auto& [name, count] : workload.simulator.get_event_counts()) event_counts[name] += count;
  }
  for (const char* name :
       {"catalog.checkpoint_written", "catalog.checkpoint_restarted", "lanes.segment_compacted", "lanes.retired"}) {
    EXPECT_GT(event_counts[name], 0) << name;
  }
}

}  // namespace
}  // namespace strew
