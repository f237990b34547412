#include "volume/gc/victim_selection.h"

#include <algorithm>
#include <cmath>

#include "volume/index/index_merge.h"

namespace strew {
namespace {

constexpr uint64_t kMinScannedExtentsPerMovedBlock = 16;
constexpr uint64_t kScannedExtentsPerSavedBlock = 256;
// A pass takes at least this share of the candidates, which bounds the cost of sorting them.
constexpr size_t kCandidatesPerVictim = 64;
constexpr double kMinAgeWeight = 0.2;
// GC keeps kFreeFractionAtUnitScore x score ^ kFreeFractionExponent free.
constexpr double kFreeFractionAtUnitScore = 0.025;
constexpr double kFreeFractionExponent = 1.5;
constexpr double kMaxReclaimRatio = 2;
constexpr size_t kMaxTimelineSamples = 32;

double get_balanced_score(double free_fraction) {
  return std::pow(free_fraction / kFreeFractionAtUnitScore, 1 / kFreeFractionExponent);
}

// The order of the heap: the best score first, and among equal ones the oldest chunk.
bool is_worse_candidate(const Candidate& left, const Candidate& right) {
  return std::pair(left.score, right.usage.chunk.id.get_serial()) <
         std::pair(right.score, left.usage.chunk.id.get_serial());
}

bool has_sufficient_saving(uint64_t live_blocks, uint64_t old_footprint, uint32_t chunk_blocks, uint64_t extent_count) {
  const uint64_t remainder = live_blocks % chunk_blocks;
  const uint64_t new_footprint =
      live_blocks / chunk_blocks * get_footprint(chunk_blocks) + (remainder > 0 ? get_footprint(remainder) : 0);
  // At least half of the space that is not live must be freed.
  return 2 * new_footprint <= live_blocks + old_footprint &&
         new_footprint + extent_count / kScannedExtentsPerSavedBlock < old_footprint;
}

}  // namespace

uint64_t get_footprint(uint64_t block_count) { return round_up(block_count, kDataFragmentCount) + kDataFragmentCount; }

double get_utilization(const ChunkUsage& usage) {
  return static_cast<double>(usage.live_blocks) / static_cast<double>(get_footprint(usage.chunk.block_count));
}

double get_age_weight(uint64_t age_blocks, uint64_t stored_blocks) {
  const double relative_age = static_cast<double>(age_blocks) / static_cast<double>(stored_blocks + 1);
  return std::clamp(std::sqrt(relative_age), kMinAgeWeight, kMaxAgeWeight);
}

double get_score(const ChunkUsage& usage, double age_weight) { return (1 / get_utilization(usage) - 1) * age_weight; }

double get_reclaim_ratio(double score, double free_fraction) {
  const double balanced_free_fraction = kFreeFractionAtUnitScore * std::pow(score, kFreeFractionExponent);
  return std::max(0.0, kMaxReclaimRatio - free_fraction / balanced_free_fraction);
}

double get_min_score(double free_fraction) { return get_balanced_score(free_fraction / kMaxReclaimRatio); }

double get_collection_threshold(double free_fraction) {
  return std::clamp(kMaxAgeWeight / (kMaxAgeWeight + get_balanced_score(free_fraction)), kMinCollectionThreshold,
                    kMaxCollectionThreshold);
}

uint64_t truncate_victims(std::vector<ChunkUsage>& victims, uint64_t max_blocks) {
  uint64_t live_blocks = 0;
  size_t count = 0;
  while (count < victims.size() && live_blocks < max_blocks) live_blocks += victims[count++].live_blocks;
  victims.resize(count);
  return live_blocks;
}

uint64_t get_pass_blocks(uint64_t min_chunk_count, uint32_t chunk_blocks, uint64_t extent_count) {
  return std::max(min_chunk_count * chunk_blocks, get_changes_per_pass(extent_count, kMinScannedExtentsPerMovedBlock));
}

void VictimSelector::add_candidate(const Candidate& candidate) {
  heap_.push_back(candidate);
  std::ranges::push_heap(heap_, is_worse_candidate);
}

bool VictimSelector::select_next() {
  const size_t victim_count = selection_.victims.size();
  selection_.has_more = !heap_.empty();
  if (heap_.empty() || (live_blocks_ >= get_pass_blocks(min_chunk_count_, chunk_blocks_, extent_count_) &&
                        victim_count * kCandidatesPerVictim >= victim_count + heap_.size() &&
                        has_sufficient_saving(live_blocks_, footprint_, chunk_blocks_, extent_count_))) {
    return false;
  }
  std::ranges::pop_heap(heap_, is_worse_candidate);
  const auto& [usage, score] = heap_.back();
  selection_.victims.push_back(usage);
  selection_.score += score * usage.live_blocks;
  live_blocks_ += usage.live_blocks;
  footprint_ += get_footprint(usage.chunk.block_count);
  heap_.pop_back();
  return true;
}

Selection VictimSelector::take_selection() {
  while (select_next()) {
  }
  if (!has_sufficient_saving(live_blocks_, footprint_, chunk_blocks_, extent_count_)) return {};
  selection_.score /= static_cast<double>(live_blocks_);
  return std::move(selection_);
}

void ChunkTimeline::add_sample(uint64_t next_serial, uint64_t time) {
  if (!samples_.empty() && samples_.back().next_serial == next_serial) {
    samples_.back().time = time;
    return;
  }
  samples_.push_back({next_serial, time});
  if (samples_.size() <= kMaxTimelineSamples) return;
  // Removes the sample whose neighbors are closest for their age.
  const auto get_relative_gap = [&](size_t index) {
    return static_cast<double>(samples_[index + 1].time - samples_[index - 1].time) /
           static_cast<double>(time - samples_[index - 1].time + 1);
  };
  size_t closest_index = 1;
  for (size_t index = 2; index + 1 < samples_.size(); ++index) {
    if (get_relative_gap(index) < get_relative_gap(closest_index)) closest_index = index;
  }
  samples_.erase(samples_.begin() + static_cast<ptrdiff_t>(closest_index));
}

uint64_t ChunkTimeline::get_age(uint64_t serial, uint64_t now) const {
  const auto later = std::ranges::upper_bound(samples_, serial, {}, &Sample::next_serial);
  if (later == samples_.begin()) return UINT64_MAX;
  const Sample& earlier = *std::prev(later);
  if (later == samples_.end()) return now - earlier.time;
  const double fraction =
      static_cast<double>(serial - earlier.next_serial) / static_cast<double>(later->next_serial - earlier.next_serial);
  return now - earlier.time - static_cast<uint64_t>(fraction * static_cast<double>(later->time - earlier.time));
}

}  // namespace strew
