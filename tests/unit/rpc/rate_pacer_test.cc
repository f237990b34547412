// A TrafficScheduler with the settings of a link, in front of a FIFO queue whose rate it is not told.
#include <gtest/gtest.h>

#include "runtime/simulator/simulator.h"
#include "scheduling/link_scheduler.h"

namespace strew {
namespace {

constexpr double kCapacity = 1.25e9;
constexpr size_t kTransferBytes = 2 * kMiB;
constexpr size_t kClientRequestBytes = 16 * kKiB;
constexpr Duration kPropagationDelay = 100us;

class PacedLink {
 public:
  struct Measurement {
    double background_share = 0;  // Of the capacity.
    Duration median_queue_delay{};
    Duration p99_queue_delay{};
  };

  explicit PacedLink(const WindowSettings& settings = LinkScheduler::kDefaultSettings)
      : scheduler_(process, settings) {}

  void start_transfers(Priority priority, size_t transfer_count = 8) {
    for (size_t count = 0; count < transfer_count; ++count) {
      tasks_.spawn([this, priority]() -> Task<> {
        while (true) co_await send_transfer(priority);
      });
    }
  }

  // Returns once the last piece has started.
  Task<> send_transfer(Priority priority) {
    const TrafficScheduler::Transfer transfer =
        scheduler_.start_transfer(priority, flows_[std::to_underlying(priority)]);
    for (size_t remaining_bytes = kTransferBytes; remaining_bytes > 0;) {
      TrafficScheduler::Permit permit = co_await scheduler_.acquire(transfer, remaining_bytes);
      remaining_bytes -= permit.get_size();
      min_piece_timeout = std::min(min_piece_timeout, permit.get_deadline() - process.now());
      if (priority != Priority::kClient) background_bytes_ += permit.get_size();
      tasks_.spawn(deliver_piece(std::move(permit)));
    }
  }

  // Small requests, which bypass the scheduler, take share of the capacity.
  void start_small_requests(double share) {
    tasks_.spawn([this, share]() -> Task<> {
      while (true) {
        enqueue_bytes(kClientRequestBytes);
        scheduler_.record_client_bytes(kClientRequestBytes);
        co_await sleep_for(get_service_time(kClientRequestBytes / share));
      }
    });
  }

  Measurement measure(Duration warmup_time, Duration duration = 4s) {
    constexpr int kSampleCount = 4001;
    simulator.run_for(warmup_time);
    background_bytes_ = 0;
    std::vector<Duration> delays;
    for (int count = 0; count < kSampleCount; ++count) {
      simulator.run_for(duration / kSampleCount);
      delays.push_back(std::max(idle_time_, process.now()) - process.now());
    }
    std::ranges::sort(delays);
    return {static_cast<double>(background_bytes_) / capacity / to_seconds(duration), delays[kSampleCount / 2],
            delays[kSampleCount * 99 / 100]};
  }

  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("sender");
  double capacity = kCapacity;  // In bytes per second.
  Duration thread_delay{};      // What each piece reports.
  Duration min_piece_timeout = Duration::max();

 private:
  Duration get_service_time(double size_bytes) const {
    return std::chrono::duration_cast<Duration>(size_bytes / capacity * 1s);
  }

  TimePoint enqueue_bytes(size_t size_bytes) {
    idle_time_ = std::max(idle_time_, process.now()) + get_service_time(static_cast<double>(size_bytes));
    return idle_time_;
  }

  Task<> deliver_piece(TrafficScheduler::Permit permit) {
    co_await sleep_until(enqueue_bytes(permit.get_size()) + kPropagationDelay);
    permit.complete(thread_delay);
  }

  std::array<TrafficScheduler::Flow, kPriorityCount> flows_{};
  TrafficScheduler scheduler_;
  TimePoint idle_time_ = TimePoint::min();
  size_t background_bytes_ = 0;
  TaskScope tasks_{process};
};

WindowSettings make_unpaced_settings() {
  WindowSettings settings = LinkScheduler::kDefaultSettings;
  settings.paced_utilization = 0;
  return settings;
}

TEST(RatePacerTest, RepairKeeps90PercentOfTheLinkWithAFifthOfTheQueue) {
  PacedLink unpaced(make_unpaced_settings());
  unpaced.start_transfers(Priority::kRepair1Lost);
  const auto baseline = unpaced.measure(200ms);
  PacedLink link;
  link.start_transfers(Priority::kRepair1Lost);
  EXPECT_LT(link.measure(200ms, 1800ms).median_queue_delay, baseline.median_queue_delay / 5);
  const auto result = link.measure(0s, 8s);  // The probe interval has reached its maximum.
  EXPECT_GT(result.background_share, 0.9);
  EXPECT_LT(result.median_queue_delay, baseline.median_queue_delay / 5);
  EXPECT_LT(result.p99_queue_delay, baseline.p99_queue_delay / 5);
}

TEST(RatePacerTest, ClientBytesAreSubtractedFromThePacedRate) {
  PacedLink link;
  link.start_transfers(Priority::kRepair1Lost);
  link.simulator.run_for(200ms);
  link.start_small_requests(0.25);
  const auto result = link.measure(0s);
  EXPECT_GT(result.background_share, 0.9 - 0.25);
  EXPECT_LT(result.median_queue_delay, 500us);
}

TEST(RatePacerTest, LinkThatBecomesFasterOrSlowerIsFollowed) {
  PacedLink link;
  link.start_transfers(Priority::kRepair1Lost);
  link.simulator.run_for(200ms);
  for (const double factor : {0.125, 8.0, 0.85, 1.2, 0.5, 2.0}) {
    link.capacity *= factor;
    const auto result = link.measure(5s);
    EXPECT_GT(result.background_share, 0.88) << factor;
    EXPECT_LT(result.median_queue_delay, 600us) << factor;
  }
}

TEST(RatePacerTest, RepairKeepsHalfOfTheLinkAgainstLargeClientTransfers) {
  PacedLink link;
  link.start_transfers(Priority::kRepair1Lost);
  link.simulator.run_for(200ms);
  link.start_transfers(Priority::kClient);
  EXPECT_NEAR(link.measure(100ms).background_share, 1.2 / 2.2, 0.05);
}

TEST(RatePacerTest, LargeClientTransfersAreNotPaced) {
  PacedLink link;
  link.start_transfers(Priority::kClient);
  link.simulator.run_for(200ms);
  link.start_transfers(Priority::kRebalance);
  EXPECT_GT(link.measure(100ms).median_queue_delay, 1500us);
}

TEST(RatePacerTest, UrgentRepairWaitsForAtMostTwoPacedPieces) {
  PacedLink link;
  link.start_transfers(Priority::kRepair1Lost);
  link.simulator.run_for(200ms);
  for (int count = 0; count < 20; ++count) {
    link.simulator.run_for(10ms);
    const TimePoint start_time = link.process.now();
    link.process.run(link.send_transfer(Priority::kRepair3Lost));
    EXPECT_LT(to_seconds(link.process.now() - start_time), kTransferBytes / (0.9 * kCapacity) + 0.0005);
  }
}

TEST(RatePacerTest, PacingWaitDoesNotShortenTheTimeoutOfAPiece) {
  PacedLink link;
  link.start_transfers(Priority::kRepair1Lost, 64);
  link.simulator.run_for(1s);
  EXPECT_GE(link.min_piece_timeout, 10 * LinkScheduler::kDefaultSettings.target_delay);
}

TEST(RatePacerTest, TransferThatIsCancelledBeforeItsStartTimeBlocksNoOther) {
  PacedLink link;
  link.start_transfers(Priority::kRebalance);
  link.simulator.run_for(200ms);
  for (int count = 0; count < 100; ++count) {
    TaskScope scope(link.process);
    scope.spawn(link.send_transfer(Priority::kRepair3Lost));
    link.simulator.run_for(500us + count * 10us);
  }
  EXPECT_GT(link.measure(0s, 100ms).background_share, 0.88);
}

TEST(RatePacerTest, UnsteadyRateIsNotTakenForACapacity) {
  for (const bool is_steady : {true, false}) {
    RatePacer pacer(0.9);
    TimePoint now;
    for (int count = 0; count < 10; ++count) {
      now += 10ms;
      pacer.record_sample({now, kCapacity * (is_steady || count % 2 == 0 ? 1 : 0.8), RatePacer::Bottleneck::kLink});
    }
    pacer.reserve_start_time(now, kTransferBytes);
    EXPECT_EQ(pacer.reserve_start_time(now, kTransferBytes) > now, is_steady);
  }
}

// A pacer with a utilization of 1, whose rate is therefore its capacity.
struct ScriptedPacer {
  void record_samples(int count, double bytes_per_second, RatePacer::Bottleneck bottleneck,
                      bool has_standing_queue = false) {
    for (int index = 0; index < count; ++index) {
      pacer.record_sample({now += 10ms, bytes_per_second, bottleneck, has_standing_queue});
    }
  }

  // Runs paced samples until a probe has ended, and returns the probe's sample count. The link serves bytes_per_second.
  int run_next_probe(double bytes_per_second) {
    for (int probe_sample_count = 0;;) {
      pacer.reserve_start_time(now, kTransferBytes);
      if (pacer.reserve_start_time(now, kTransferBytes) == now) {
        ++probe_sample_count;
        record_samples(1, bytes_per_second, RatePacer::Bottleneck::kLink, true);
      } else if (probe_sample_count > 0) {
        return probe_sample_count;
      } else {
        record_samples(1, pacer.get_bytes_per_second(), RatePacer::Bottleneck::kUnknown);
      }
    }
  }

  RatePacer pacer{1};
  TimePoint now;
};

TEST(RatePacerTest, OnlyAStandingQueueGivesACapacityBelowTheRecentRate) {
  for (const bool has_standing_queue : {false, true}) {
    ScriptedPacer script;
    script.record_samples(20, kCapacity, RatePacer::Bottleneck::kUnknown);
    script.record_samples(3, 0.7 * kCapacity, RatePacer::Bottleneck::kLink, has_standing_queue);
    EXPECT_NEAR(script.pacer.get_bytes_per_second() / kCapacity, has_standing_queue ? 0.7 : 1, 0.01);
  }
}

TEST(RatePacerTest, OneProbeCorrectsACapacityThatIs8PercentTooLow) {
  ScriptedPacer script;
  script.record_samples(3, 0.92 * kCapacity, RatePacer::Bottleneck::kLink);
  script.run_next_probe(kCapacity);
  EXPECT_DOUBLE_EQ(script.pacer.get_bytes_per_second(), kCapacity);
}

TEST(RatePacerTest, ProbesOfAConfirmedCapacityTakeOneSample) {
  ScriptedPacer script;
  script.record_samples(3, kCapacity, RatePacer::Bottleneck::kLink);
  for (const int expected_sample_count : {3, 3, 1, 1})
    EXPECT_EQ(script.run_next_probe(kCapacity), expected_sample_count);
}

TEST(RatePacerTest, NothingIsPacedWhileTheProcessorsAreTheLimit) {
  PacedLink link;
  link.start_transfers(Priority::kRepair1Lost);
  link.simulator.run_for(200ms);
  link.thread_delay = 6ms;
  EXPECT_GT(link.measure(200ms).background_share, 0.99);
}

}  // namespace
}  // namespace strew
