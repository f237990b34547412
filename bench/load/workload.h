// What to request and when: sizes, addresses, and open-loop arrival times. It does no I/O.
#pragma once

#include <algorithm>
#include <queue>
#include <random>
#include <vector>

#include "load/types.h"

namespace strew::load {

enum class AddressPattern { kUniform, kZipf, kSequential };

struct WorkloadSettings {
  std::vector<uint32_t> sizes_bytes{kBlockBytes};
  std::vector<double> size_weights;  // One per size, or empty for equal weights.
  double write_percent = 75;
  AddressPattern pattern = AddressPattern::kUniform;
  double zipf_exponent = 1.1;
  double uniform_read_percent = 0;  // Reads that ignore the Zipf pattern, and so miss the server's caches.
  double volume_skew = 0;           // The volume of rank r gets a share of the rate proportional to r^-volume_skew.
  double burst_factor = 0;          // A bursting volume adds this multiple of its mean rate. 0 disables bursts.
};

// Skewed, bursty VM traffic.
WorkloadSettings make_cloud_workload();

class RequestGenerator {
 public:
  RequestGenerator(const WorkloadSettings& settings, uint64_t seed);

  // `issued_block_count` is the total size of the volume's earlier requests, which is the sequential position.
  Request generate_request(uint64_t volume_block_count, uint64_t issued_block_count);

 private:
  double draw_fraction() { return std::uniform_real_distribution()(random_); }
  uint64_t draw_zipf_index(uint64_t count);

  WorkloadSettings settings_;
  std::mt19937_64 random_;
  std::discrete_distribution<size_t> size_distribution_;
};

// Poisson arrivals for a set of volumes, independent of when requests complete.
class ArrivalSchedule {
 public:
  struct Arrival {
    auto operator<=>(const Arrival&) const = default;

    TimePoint time;
    size_t volume_index = 0;
  };

  // `rates` holds each volume's mean requests per second, bursts included.
  ArrivalSchedule(std::vector<double> rates, double burst_factor, TimePoint start_time, uint64_t seed);

  const Arrival& get_next() const { return next_; }
  void advance();

 private:
  // The bound keeps the intervals of a tiny rate within the range of Duration.
  static constexpr double kMaxIntervalSeconds = 1e8;

  Duration draw_interval(double rate) {
    return to_duration(std::min(std::exponential_distribution(rate)(random_), kMaxIntervalSeconds));
  }
  void schedule_burst();

  std::vector<double> rates_;
  double burst_factor_;
  double steady_rate_;
  std::mt19937_64 random_;
  std::discrete_distribution<size_t> volume_distribution_;
  TimePoint next_steady_time_;
  TimePoint next_burst_time_ = TimePoint::max();
  std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> burst_arrivals_;
  Arrival next_;
};

}  // namespace strew::load
