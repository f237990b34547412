#include "node/lanes/lane_log.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace strew {
namespace {

constexpr uint64_t kMaxCommitSectors = 272;
constexpr uint64_t kMinSegmentSectors = 16;
constexpr uint64_t kMaxReadGapSectors = 4;  // Slices that are this close are read together.
static_assert(count_commit_sectors(sizeof(SliceHeader) + kMaxSliceBytes) <= kMaxCommitSectors);

uint64_t get_first_sector(const SliceLocation& location) { return location.stream_offset / kSectorPayloadBytes; }

uint64_t get_end_sector(const SliceLocation& location) {
  return divide_rounding_up(location.stream_offset + location.size_bytes, kSectorPayloadBytes);
}

}  // namespace

Task<Result<>> LaneLog::open(std::function<void()> on_damage) {
  std::vector<SegmentRecord> segments;
  for (const auto& [nonce, segment] : catalog_.get_state().segments) segments.push_back(segment);
  for (SegmentRecord& segment : segments) CO_RETURN_IF_ERROR(co_await recover_segment(std::move(segment), on_damage));
  allocate_standby(1);
  scope_.spawn(io_.fail_on_error(write_commits(), slices_finished_));
  co_return {};
}

Task<Result<>> LaneLog::recover_segment(SegmentRecord segment, const std::function<void()>& on_damage) {
  CommitRegion region{segment.extents, segment.nonce};
  const uint64_t sector_count = count_sectors(segment.extents);
  const Result<> replayed =
      co_await replay_commits(io_, region, segment.is_sealed ? sector_count : 0, kMaxCommitSectors,
                              [&](const Commit& commit) { return parse_commit(segment.nonce, commit); });
  if (has_error(replayed, ErrorCode::kCorrupt)) {
    on_damage();
    region.end_sector = sector_count;
  } else if (!replayed) {
    co_return replayed;
  }
  if (!segment.is_sealed) seal_segment(region);
  co_return {};
}

Task<Result<uint64_t>> LaneLog::verify_segment(uint64_t nonce) {
  const DiskExtents& extents = catalog_.get_state().segments.at(nonce).extents;
  const uint64_t sector_count = segment_ && segment_->nonce == nonce ? segment_->end_sector : count_sectors(extents);
  CommitRegion region{slice_extents(extents, 0, sector_count), nonce};
  const auto ignore_commit = [](const Commit& /*commit*/) { return Result<>(); };
  CO_RETURN_IF_ERROR(
      co_await replay_commits(io_, region, sector_count, kMaxCommitSectors, ignore_commit, wire::TRAFFIC_SCRUB));
  co_return sector_count;
}

void LaneLog::request_seal() {
  seal_deadline_ = io_.get_runtime().now();
  slice_enqueued_.notify_all();
}

Result<> LaneLog::parse_commit(uint64_t segment_nonce, const Commit& commit) {
  for (ByteReader reader(commit.payload); !reader.is_at_end();) {
    const auto header = reader.read<SliceHeader>();
    const auto offset = static_cast<uint32_t>(get_payload_stream_offset(commit.first_sector) + reader.get_offset());
    if (!reader.skip(header.size_bytes)) return make_error(ErrorCode::kCorrupt, "a slice exceeds its commit");
    on_durable_(header.key, {segment_nonce, offset, static_cast<uint32_t>(header.size_bytes)});
  }
  return {};
}

void LaneLog::enqueue(SliceKey key, Buffer slice) {
  STREW_CHECK(slice.size() <= kMaxSliceBytes);
  queue_.push_back({{key, slice.size()}, std::move(slice)});
  slice_enqueued_.notify_all();
}

Task<Result<>> LaneLog::flush() {
  const uint64_t enqueued_count = finished_count_ + queue_.size();
  while (finished_count_ < enqueued_count) {
    CO_RETURN_IF_ERROR(io_.get_status());
    co_await slices_finished_.wait();
  }
  co_return {};
}

Task<Result<>> LaneLog::write_commits() {
  while (true) {
    if (!queue_.empty()) {
      co_await defer_until_idle();
      CO_RETURN_IF_ERROR(co_await write_commit());
    } else {
      co_await slice_enqueued_.wait(seal_deadline_);
    }
    if (io_.get_runtime().now() < seal_deadline_) continue;
    // The segment did not fill in its lifetime, so the load has fallen.
    next_segment_sectors_ = segment_ ? segment_->end_sector : 0;
    seal_deadline_ = segment_ ? io_.get_runtime().now() + settings_.max_segment_age : kNoDeadline;
    close_segment();
    if (standby_ && queue_.empty() &&
        count_sectors(standby_->region.extents) > clamp_segment_sectors(2 * next_segment_sectors_)) {
      free_standby();
    }
    if (!standby_) allocate_standby(1);
  }
}

Task<Result<>> LaneLog::write_commit() {
  if (!segment_ || segment_->get_free_sector_count() < measure_commit(kMaxCommitSectors).second) {
    CO_RETURN_IF_ERROR(
        co_await open_segment(count_commit_sectors(sizeof(SliceHeader) + queue_.front().content.size())));
  }
  if (!segment_) {
    io_.get_runtime().count_event("lanes.no_space");
    finish_slices(1);
    co_return {};
  }
  const size_t slice_count = measure_commit(std::min(kMaxCommitSectors, segment_->get_free_sector_count())).first;
  commit_pieces_.clear();
  for (size_t index = 0; index < slice_count; ++index) {
    commit_pieces_.push_back(get_value_bytes(queue_[index].header));
    commit_pieces_.push_back(queue_[index].content);
  }
  auto offset = static_cast<uint32_t>(get_payload_stream_offset(segment_->end_sector));
  const Result<> appended = co_await append_commit(io_, *segment_, commit_pieces_, wire::TRAFFIC_CLIENT);
  if (has_error(appended, ErrorCode::kNoSpace)) {
    finish_slices(slice_count);
    co_return {};
  }
  CO_RETURN_IF_ERROR(appended);
  for (size_t index = 0; index < slice_count; ++index) {
    const SliceHeader& header = queue_[index].header;
    offset += sizeof(SliceHeader);
    on_durable_(header.key, {segment_->nonce, offset, static_cast<uint32_t>(header.size_bytes)});
    offset += header.size_bytes;
  }
  finish_slices(slice_count);
  co_return {};
}

// Returns how many queued slices fit in a commit of at most max_sector_count, and how many sectors they take.
std::pair<size_t, uint64_t> LaneLog::measure_commit(uint64_t max_sector_count) const {
  size_t slice_count = 0;
  uint64_t payload_bytes = 0;
  for (const QueuedSlice& slice : queue_) {
    const uint64_t slice_bytes = sizeof(SliceHeader) + slice.content.size();
    if (payload_bytes + slice_bytes > get_commit_capacity_bytes(max_sector_count)) break;
    payload_bytes += slice_bytes;
    ++slice_count;
  }
  return {slice_count, count_commit_sectors(payload_bytes)};
}

void LaneLog::finish_slices(size_t slice_count) {
  queue_.erase(queue_.begin(), queue_.begin() + slice_count);
  finished_count_ += slice_count;
  slices_finished_.notify_all();
}

// Leaves segment_ empty if the disk has fewer than min_sector_count free sectors.
Task<Result<>> LaneLog::open_segment(uint64_t min_sector_count) {
  const uint64_t filled_sectors = segment_ ? count_sectors(segment_->extents) : 0;
  next_segment_sectors_ = std::max({next_segment_sectors_, 2 * filled_sectors, 4 * min_sector_count});
  close_segment();
  if (standby_ && standby_->region.get_free_sector_count() < min_sector_count) free_standby();
  if (!standby_) {
    io_.get_runtime().count_event("lanes.waited_for_segment");
    if (catalog_.get_allocator().get_free_sector_count() < min_sector_count) {
      CO_RETURN_IF_ERROR(co_await catalog_.sync());
    }
    allocate_standby(min_sector_count);
    if (!standby_) co_return {};
  }
  const uint64_t catalog_ticket = standby_->catalog_ticket;
  segment_ = std::move(std::exchange(standby_, std::nullopt)->region);
  seal_deadline_ = io_.get_runtime().now() + settings_.max_segment_age;
  allocate_standby(1);
  co_return co_await catalog_.sync(catalog_ticket);
}

void LaneLog::close_segment() {
  if (segment_) seal_segment(*std::exchange(segment_, std::nullopt));
}

void LaneLog::seal_segment(const CommitRegion& region) {
  catalog_.append(SegmentRecord{region.nonce, true, slice_extents(region.extents, 0, region.end_sector)});
  on_sealed_();
}

// Takes at most half of the free space beyond min_sector_count, because segments are freed only as a whole.
void LaneLog::allocate_standby(uint64_t min_sector_count) {
  ExtentAllocator& allocator = catalog_.get_allocator();
  const uint64_t sector_count =
      std::min(clamp_segment_sectors(next_segment_sectors_), allocator.get_free_sector_count() / 2);
  std::optional<DiskExtents> extents = allocator.allocate(std::max(sector_count, min_sector_count));
  if (!extents) return;
  const SegmentRecord record{io_.generate_nonce(), false, std::move(*extents)};
  standby_ = Standby{{record.extents, record.nonce}, catalog_.append(record)};
}

void LaneLog::free_standby() {
  catalog_.append(SegmentRecord{.nonce = std::exchange(standby_, std::nullopt)->region.nonce});
}

uint64_t LaneLog::clamp_segment_sectors(uint64_t sector_count) const {
  const uint64_t max_sector_count = std::min(catalog_.get_capacity_bytes() / kSectorBytes / 256, kMaxSegmentSectors);
  return std::max(std::min(sector_count, max_sector_count), kMinSegmentSectors);
}

Task<Result<std::vector<Result<Buffer>>>> LaneLog::read(std::vector<SliceLocation> locations,
                                                        wire::TrafficClass traffic_class) {
  std::vector<size_t> order(locations.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) {
    return std::tuple(locations[index].segment_nonce, locations[index].stream_offset, index);
  });
  std::vector<Result<Buffer>> slices(locations.size());
  for (size_t begin = 0, end = 0; begin < order.size(); begin = end) {
    const RegionPosition start{locations[order[begin]].segment_nonce, get_first_sector(locations[order[begin]])};
    uint64_t end_sector = start.sector;
    for (; end < order.size(); ++end) {
      const SliceLocation& location = locations[order[end]];
      if (location.segment_nonce != start.nonce || get_first_sector(location) > end_sector + kMaxReadGapSectors) break;
      end_sector = get_end_sector(location);
    }
    const DiskExtents extents = catalog_.get_state().segments.at(start.nonce).extents;
    CO_ASSIGN_OR_RETURN(const Buffer sectors,
                        co_await io_.read_with_zero_fill(
                            slice_extents(extents, start.sector, end_sector - start.sector), traffic_class));
    for (size_t index = begin; index < end; ++index) {
      const SliceLocation& location = locations[order[index]];
      slices[order[index]] = extract_stream_bytes(start, sectors, location.stream_offset, location.size_bytes);
    }
  }
  co_return slices;
}

}  // namespace strew
