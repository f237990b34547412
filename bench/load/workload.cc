#include "load/workload.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace strew::load {
namespace {

constexpr double kBurstSeconds = 0.02;
constexpr double kBurstShare = 0.1;  // Of all requests.
// A prime above any block count, so that multiplication by it permutes the blocks.
constexpr uint64_t kScatterPrime = (uint64_t{1} << 61) - 1;

}  // namespace

WorkloadSettings make_cloud_workload() {
  WorkloadSettings workload;
  // The mean is 32 KiB, and 70% of the requests are under 16 KiB.
  workload.sizes_bytes = {4 * kKiB,  8 * kKiB,   12 * kKiB,  16 * kKiB, 32 * kKiB,
                          64 * kKiB, 128 * kKiB, 256 * kKiB, 512 * kKiB};
  workload.size_weights = {45, 18, 7, 8, 6, 7, 5, 2.6, 1.4};
  workload.pattern = AddressPattern::kZipf;
  workload.uniform_read_percent = 50;
  workload.volume_skew = 1.2;
  workload.burst_factor = 100;
  return workload;
}

RequestGenerator::RequestGenerator(const WorkloadSettings& settings, uint64_t seed)
    : settings_(settings), random_(seed) {
  settings_.size_weights.resize(settings_.sizes_bytes.size(), 1);
  size_distribution_ = {settings_.size_weights.begin(), settings_.size_weights.end()};
}

Request RequestGenerator::generate_request(uint64_t volume_block_count, uint64_t issued_block_count) {
  Request request{.is_write = draw_fraction() * 100 < settings_.write_percent};
  if (settings_.pattern == AddressPattern::kSequential) {
    request.first_block = issued_block_count % volume_block_count;
  } else if (settings_.pattern == AddressPattern::kUniform ||
             (!request.is_write && draw_fraction() * 100 < settings_.uniform_read_percent)) {
    request.first_block = random_() % volume_block_count;
  } else {
    request.first_block = __uint128_t{draw_zipf_index(volume_block_count)} * kScatterPrime % volume_block_count;
  }
  const uint32_t size_bytes = settings_.sizes_bytes[size_distribution_(random_)];
  request.block_count = std::min<uint64_t>(size_bytes / kBlockBytes, volume_block_count - request.first_block);
  return request;
}

// Inverts the distribution function of the density x^-exponent on [1/2, count + 1/2), and rounds to a rank.
uint64_t RequestGenerator::draw_zipf_index(uint64_t count) {
  const double power = 1 - settings_.zipf_exponent;
  const double ratio = 2.0 * count + 1;
  const double fraction = draw_fraction();
  const double doubled_rank = std::abs(power) < 1e-6
                                  ? std::pow(ratio, fraction)
                                  : std::pow(std::lerp(1.0, std::pow(ratio, power), fraction), 1 / power);
  return std::min(static_cast<uint64_t>((doubled_rank - 1) / 2), count - 1);
}

ArrivalSchedule::ArrivalSchedule(std::vector<double> rates, double burst_factor, TimePoint start_time, uint64_t seed)
    : rates_(std::move(rates)),
      burst_factor_(burst_factor),
      steady_rate_(std::reduce(rates_.begin(), rates_.end()) * (burst_factor > 0 ? 1 - kBurstShare : 1)),
      random_(seed),
      volume_distribution_(rates_.begin(), rates_.end()),
      next_steady_time_(start_time + draw_interval(steady_rate_)) {
  if (burst_factor > 0) next_burst_time_ = next_steady_time_;
  advance();
}

void ArrivalSchedule::advance() {
  while (next_burst_time_ < next_steady_time_) schedule_burst();
  if (!burst_arrivals_.empty() && burst_arrivals_.top().time < next_steady_time_) {
    next_ = burst_arrivals_.top();
    burst_arrivals_.pop();
    return;
  }
  next_ = {next_steady_time_, volume_distribution_(random_)};
  next_steady_time_ += draw_interval(steady_rate_);
}

void ArrivalSchedule::schedule_burst() {
  const TimePoint start_time =
      next_burst_time_ + draw_interval(rates_.size() * kBurstShare / burst_factor_ / kBurstSeconds);
  const size_t volume_index = random_() % rates_.size();
  const double rate = rates_[volume_index] * burst_factor_;
  for (TimePoint time = start_time + draw_interval(rate); time < start_time + to_duration(kBurstSeconds);
       time += draw_interval(rate)) {
    burst_arrivals_.push({time, volume_index});
  }
  next_burst_time_ = start_time;
}

}  // namespace strew::load
