#include "chunk/write/position_chooser.h"

#include <numeric>

#include "chunk/codec/fragment_format.h"
#include "protocol/space_reserve.h"

namespace strew {
namespace {

// Sampling stops at this many ranges that have 12 healthy disks, or at kMaxSampleCount.
constexpr size_t kComparedRangeCount = 4;
// On a nearly full cluster an even fill is worth more comparisons, because GC works to keep free space on the fullest
// disks.
constexpr size_t kComparedRangeCountWhenFull = 24;
constexpr double kNearlyFullFreeFraction = 0.05;
constexpr size_t kMaxSampleCount = 64;
constexpr size_t kMaxScannedRangeCount = 1024;
// Less free space on a disk counts for less than its share. GC aims for a share, but flushes and its own steps take
// space in whole fragments before they free any, and on a small disk that share holds too few of them.
constexpr double kAmpleFreeBytes = 16 * kFragmentSpaceBytes;
constexpr Duration kPredictionLifetime = 100ms;
// Bounds the time for the scans of the free fraction, which changes slowly in a cluster with many disks.
constexpr Duration kFreeFractionLifetimePerDisk = 250us;

}  // namespace

class PositionChooser::Search {
 public:
  Search(const ChunkContext& context, wire::TrafficClass traffic_class, uint64_t fragment_bytes)
      : context_(context),
        traffic_class_(traffic_class),
        fragment_bytes_(fragment_bytes),
        now_(context.runtime.now()) {}

  void consider_position(RingPosition position) {
    if (const std::optional<Range> range = context_.view.get_map().find_range(position)) consider_range(*range);
  }

  void consider_range(const Range& range) {
    Rating rating;
    for (size_t index = 0; index < kFragmentCount; ++index) rate_disk(range.layout[index], index, rating);
    max_up_count_ = std::max(max_up_count_, rating.up_count);
    if (rating.usable.count() < kWriteQuorum) return;
    if (traffic_class_ == wire::TRAFFIC_CLIENT && rating.usable.count() < rating.up_count) return;
    if (rating.healthy_count == kFragmentCount) ++healthy_range_count_;
    if (best_ && rating.get_rank() <= best_rating_.get_rank()) return;
    best_ = WriteTarget{.range = range, .usable = rating.usable};
    best_rating_ = rating;
  }

  bool has_target() const { return best_.has_value(); }
  size_t get_healthy_range_count() const { return healthy_range_count_; }

  Result<WriteTarget> take_result() {
    if (best_) return std::move(*best_);
    if (max_up_count_ >= kWriteQuorum) {
      return make_error(ErrorCode::kNoSpace, "the cluster is full: no placement range has free space on its disks");
    }
    return make_error(ErrorCode::kTooFewHomes, "only {} of a range's {} disks are up, and a write needs {}",
                      max_up_count_, kFragmentCount, kWriteQuorum);
  }

 private:
  struct Rating {
    // A range that is likely to reach the quorum ranks above a wider one that is not.
    std::tuple<bool, size_t, size_t, double> get_rank() const {
      return {healthy_count >= kWriteQuorum, usable.count(), healthy_count, -fill_cost};
    }

    FragmentSet usable;
    size_t up_count = 0;
    size_t healthy_count = 0;
    double fill_cost = 0;
  };

  void rate_disk(DiskId id, size_t index, Rating& rating) const {
    const wire::DiskInfo* disk = context_.view.find_disk(id);
    if (!DiskMonitor::is_up(disk)) return;
    ++rating.up_count;
    const uint64_t used_bytes = context_.monitor.estimate_used_bytes(*disk, now_) + fragment_bytes_;
    if (used_bytes + get_reserved_bytes(disk->capacity_bytes(), traffic_class_) > disk->capacity_bytes()) return;
    rating.usable.set(index);
    if (disk->state() == wire::DISK_UP && !disk->is_slow() && !context_.monitor.is_avoided(id, Access::kWrite, now_)) {
      ++rating.healthy_count;
    }
    const double fill = static_cast<double>(used_bytes) /
                        static_cast<double>(disk->weight_bytes() != 0 ? disk->weight_bytes() : disk->capacity_bytes());
    rating.fill_cost += fill * fill;
  }

  const ChunkContext& context_;
  const wire::TrafficClass traffic_class_;
  const uint64_t fragment_bytes_;
  const TimePoint now_;
  std::optional<WriteTarget> best_;
  Rating best_rating_;
  size_t max_up_count_ = 0;
  size_t healthy_range_count_ = 0;
};

Result<WriteTarget> PositionChooser::choose_target(wire::TrafficClass traffic_class, uint64_t fragment_bytes) {
  if (!context_.view.is_loaded()) return make_error(ErrorCode::kTooFewHomes, "the placement map is not loaded yet");
  Runtime& runtime = context_.runtime;
  ClassState& state = class_states_[traffic_class];
  Search search(context_, traffic_class, fragment_bytes);
  const size_t compared_count =
      free_fraction_ < kNearlyFullFreeFraction ? kComparedRangeCountWhenFull : kComparedRangeCount;
  for (size_t count = 0; count < kMaxSampleCount && search.get_healthy_range_count() < compared_count; ++count) {
    search.consider_position(draw_position());
  }
  if (search.get_healthy_range_count() == 0) search.consider_position(state.last_position);
  if (!search.has_target()) {
    const SharedMap& map = context_.view.get_map();
    const auto first =
        static_cast<RingPosition>(map.get_range_count() > kMaxScannedRangeCount ? runtime.generate_random() : 0);
    for (const Range& range : map.list_ranges(first, kMaxScannedRangeCount)) search.consider_range(range);
  }
  ASSIGN_OR_RETURN(WriteTarget target, search.take_result());
  const uint64_t position_count = uint64_t{target.range.last} - target.range.first + 1;
  target.position = target.range.first + static_cast<RingPosition>(runtime.generate_random() % position_count);
  state.last_position = target.position;
  return target;
}

RingPosition PositionChooser::draw_position() {
  const uint64_t random = context_.runtime.generate_random();
  if (benchmark_positions_.empty() && !context_.settings.benchmark_disks.empty()) find_benchmark_positions();
  if (benchmark_positions_.empty()) return static_cast<RingPosition>(random);
  return benchmark_positions_[random % benchmark_positions_.size()];
}

void PositionChooser::find_benchmark_positions() {
  const auto is_benchmark_disk = [&](DiskId disk) {
    return std::ranges::count(context_.settings.benchmark_disks, std::to_underlying(disk)) != 0;
  };
  for (uint64_t position = 0; position < kRingPositionCount;) {
    const Range range = *context_.view.get_map().find_range(static_cast<RingPosition>(position));
    if (std::ranges::any_of(range.layout, is_benchmark_disk)) benchmark_positions_.push_back(range.first);
    position = uint64_t{range.last} + 1;
  }
}

Result<> PositionChooser::check_writable(wire::TrafficClass traffic_class) {
  ClassState& state = class_states_[traffic_class];
  if (const TimePoint now = context_.runtime.now(); now >= state.prediction_expiry) {
    const Result<WriteTarget> target = choose_target(traffic_class, kMaxFragmentBlocks * kStoredBlockBytes);
    state.prediction = target ? Result<>() : std::unexpected(target.error());
    if (context_.view.is_loaded()) state.prediction_expiry = now + kPredictionLifetime;
  }
  return state.prediction;
}

void PositionChooser::expire_predictions() {
  for (ClassState& state : class_states_) state.prediction_expiry = TimePoint::min();
}

double PositionChooser::get_free_fraction() {
  if (const TimePoint now = context_.runtime.now(); now >= free_fraction_expiry_) {
    free_fraction_ = compute_free_fraction();
    const auto disk_count = std::ssize(context_.view.get_disks());
    free_fraction_expiry_ = now + std::max(kPredictionLifetime, disk_count * kFreeFractionLifetimePerDisk);
  }
  return free_fraction_;
}

// The mean over the fullest quarter of the disks.
double PositionChooser::compute_free_fraction() {
  if (has_error(check_writable(wire::TRAFFIC_CLIENT), ErrorCode::kNoSpace)) return 0;
  const TimePoint now = context_.runtime.now();
  const double open_fraction = 1 - context_.settings.spare_capacity_percent / 100.0;
  std::vector<double> fills;
  for (const auto& [id, disk] : context_.view.get_disks()) {
    const uint64_t reserved_bytes = get_reserved_bytes(disk.capacity_bytes(), wire::TRAFFIC_CLIENT);
    if (disk.state() != wire::DISK_UP || disk.capacity_bytes() <= reserved_bytes) continue;
    const auto used_bytes = static_cast<double>(context_.monitor.estimate_used_bytes(disk, now));
    const double open_bytes = static_cast<double>(disk.capacity_bytes() - reserved_bytes) * open_fraction;
    const double free_bytes = std::max(0.0, open_bytes - used_bytes);
    fills.push_back(1 - free_bytes / open_bytes * std::min(1.0, free_bytes / kAmpleFreeBytes));
  }
  if (fills.empty()) return 1;
  const auto fullest_count = static_cast<ptrdiff_t>(divide_rounding_up(fills.size(), 4));
  std::ranges::nth_element(fills, fills.begin() + fullest_count - 1, std::greater());
  return 1 - std::accumulate(fills.begin(), fills.begin() + fullest_count, 0.0) / static_cast<double>(fullest_count);
}

}  // namespace strew
