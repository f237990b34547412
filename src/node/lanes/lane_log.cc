#include "node/lanes/lane_log.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "runtime/thread.h"

namespace strew {
namespace {

constexpr uint64_t kMaxCommitSectors = 272;
constexpr uint64_t kMinSegmentSectors = 16;
constexpr uint64_t kMaxReadGapSectors = 4;  // Slices that are this close are read together.
constexpr size_t kMaxConcurrentReads = 128;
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
  scope_.spawn(seal_old_segments());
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
  const SegmentRecord& segment = catalog_.get_state().segments.at(nonce);
  const uint64_t sector_count = segment.is_sealed ? count_sectors(segment.extents) : written_sector_count_.load();
  CommitRegion region{slice_extents(segment.extents, 0, sector_count), nonce};
  const auto ignore_commit = [](const Commit& /*commit*/) { return Result<>(); };
  CO_RETURN_IF_ERROR(
      co_await replay_commits(io_, region, sector_count, kMaxCommitSectors, ignore_commit, wire::TRAFFIC_SCRUB));
  co_return sector_count;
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

uint64_t LaneLog::enqueue(SliceKey key, Buffer slice) {
  STREW_CHECK(slice.size() <= kMaxSliceBytes);
  const MutexLock lock(mutex_);
  queue_.push_back({{key, slice.size()}, std::move(slice)});
  start_writer();
  return ++enqueued_count_;
}

Task<Result<>> LaneLog::flush(uint64_t ticket) {
  if (!io_.has_failed()) co_await finished_ticket_.wait_until_reached(ticket);
  co_return io_.has_failed() ? io_.get_status() : Result<>();
}

Task<Result<>> LaneLog::flush() {
  const MutexLock lock(mutex_);
  return flush(enqueued_count_);
}

// The writer suspends before it takes the mutex.
void LaneLog::start_writer() {
  if (std::exchange(has_writer_, true)) return;
  const bool is_on_main_thread = Executor::get_current_thread_kind() == ThreadKind::kMain;
  (is_on_main_thread ? scope_ : io_.get_runtime().get_current_thread().get_scope()).spawn(run_writer());
}

// After a failure, has_writer_ stays set, so that nothing more is written.
Task<> LaneLog::run_writer() {
  Thread& main_thread = io_.get_runtime().get_main_thread();
  while (true) {
    co_await defer_until_idle();
    const WriterStep step = take_writer_step();
    if (step.should_seal) co_await main_thread.run([this] { return seal_segment_if_old(); });
    if (step.should_write) {
      if (const Result<> written = co_await write_commit(); !written) {
        co_await main_thread.run([this, error = written.error()]() -> Task<> { co_return io_.fail(error); });
        co_return finished_ticket_.raise_to(UINT64_MAX);
      }
    }
    if (!step.should_write && !step.should_seal) co_return;
  }
}

// If there is nothing to do, another thread may start a writer at once, so the caller must end.
LaneLog::WriterStep LaneLog::take_writer_step() {
  const MutexLock lock(mutex_);
  std::ranges::move(queue_, std::back_inserter(taken_slices_));
  queue_.clear();
  const WriterStep step{.should_write = !taken_slices_.empty(), .should_seal = std::exchange(is_seal_due_, false)};
  has_writer_ = step.should_write || step.should_seal;
  return step;
}

Task<> LaneLog::seal_old_segments() {
  while (true) {
    while (io_.get_runtime().now() < seal_deadline_) co_await seal_deadline_changed_.wait(seal_deadline_);
    {
      const MutexLock lock(mutex_);
      is_seal_due_ = true;
      start_writer();
    }
    co_await seal_deadline_changed_.wait();
  }
}

// The writer may have opened another segment since the seal became due.
Task<> LaneLog::seal_segment_if_old() {
  if (io_.get_runtime().now() < seal_deadline_) co_return;
  // The segment did not fill in its lifetime, so the load has fallen.
  next_segment_sectors_ = segment_ ? segment_->end_sector : 0;
  set_seal_deadline(segment_ ? io_.get_runtime().now() + settings_.max_segment_age : kNoDeadline);
  close_segment();
  if (standby_ && taken_slices_.empty() &&
      count_sectors(standby_->region.extents) > clamp_segment_sectors(2 * next_segment_sectors_)) {
    free_standby();
  }
  if (!standby_) allocate_standby(1);
}

void LaneLog::set_seal_deadline(TimePoint deadline) {
  assert_main_thread();
  seal_deadline_ = deadline;
  seal_deadline_changed_.notify_all();
}

Task<Result<>> LaneLog::write_commit() {
  if (!segment_ || segment_->get_free_sector_count() < measure_commit(kMaxCommitSectors).second) {
    const uint64_t min_sector_count = count_commit_sectors(sizeof(SliceHeader) + taken_slices_.front().content.size());
    CO_RETURN_IF_ERROR(
        co_await io_.get_runtime().get_main_thread().run([=, this] { return open_segment(min_sector_count); }));
  }
  if (!segment_) {
    io_.get_runtime().count_event("lanes.no_space");
    finish_slices(1);
    co_return {};
  }
  const size_t slice_count = measure_commit(std::min(kMaxCommitSectors, segment_->get_free_sector_count())).first;
  commit_pieces_.clear();
  for (size_t index = 0; index < slice_count; ++index) {
    commit_pieces_.push_back(get_value_bytes(taken_slices_[index].header));
    commit_pieces_.push_back(taken_slices_[index].content);
  }
  auto offset = static_cast<uint32_t>(get_payload_stream_offset(segment_->end_sector));
  const Result<> appended = co_await append_commit(io_, *segment_, commit_pieces_, wire::TRAFFIC_CLIENT);
  if (has_error(appended, ErrorCode::kNoSpace)) {
    finish_slices(slice_count);
    co_return {};
  }
  CO_RETURN_IF_ERROR(appended);
  written_sector_count_ = segment_->end_sector;
  for (size_t index = 0; index < slice_count; ++index) {
    const SliceHeader& header = taken_slices_[index].header;
    offset += sizeof(SliceHeader);
    on_durable_(header.key, {segment_->nonce, offset, static_cast<uint32_t>(header.size_bytes)});
    offset += header.size_bytes;
  }
  finish_slices(slice_count);
  co_return {};
}

// Returns how many taken slices fit in a commit of at most max_sector_count, and how many sectors they take.
std::pair<size_t, uint64_t> LaneLog::measure_commit(uint64_t max_sector_count) const {
  size_t slice_count = 0;
  uint64_t payload_bytes = 0;
  for (const QueuedSlice& slice : taken_slices_) {
    const uint64_t slice_bytes = sizeof(SliceHeader) + slice.content.size();
    if (payload_bytes + slice_bytes > get_commit_capacity_bytes(max_sector_count)) break;
    payload_bytes += slice_bytes;
    ++slice_count;
  }
  return {slice_count, count_commit_sectors(payload_bytes)};
}

void LaneLog::finish_slices(size_t slice_count) {
  taken_slices_.erase(taken_slices_.begin(), taken_slices_.begin() + slice_count);
  finished_count_ += slice_count;
  finished_ticket_.raise_to(finished_count_);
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
  written_sector_count_ = 0;
  set_seal_deadline(io_.get_runtime().now() + settings_.max_segment_age);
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
  std::optional<DiskExtents> extents =
      allocator.allocate_up_to(std::max(sector_count, min_sector_count), min_sector_count);
  if (!extents) return;
  const SegmentRecord record{io_.generate_nonce(), false, std::move(*extents)};
  standby_ = Standby{{record.extents, record.nonce}, catalog_.append(record)};
}

void LaneLog::replace_plaintext_standby() {
  if (!standby_ || !catalog_.get_plaintext_map().overlaps(standby_->region.extents)) return;
  free_standby();
  allocate_standby(1);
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
  Result<> result;
  const auto read_run = [&](RegionPosition start, uint64_t end_sector, std::span<const size_t> indexes) -> Task<> {
    const DiskExtents extents = catalog_.get_state().segments.at(start.nonce).extents;
    const Result<Buffer> sectors = co_await io_.read_with_zero_fill(
        slice_extents(extents, start.sector, end_sector - start.sector), traffic_class);
    if (!sectors) {
      result = std::unexpected(sectors.error());
      co_return;
    }
    for (const size_t index : indexes) {
      slices[index] =
          extract_stream_bytes(start, *sectors, locations[index].stream_offset, locations[index].size_bytes);
    }
  };
  TaskScope reads(io_.get_runtime());
  for (size_t begin = 0, end = 0; result && begin < order.size(); begin = end) {
    const RegionPosition start{locations[order[begin]].segment_nonce, get_first_sector(locations[order[begin]])};
    uint64_t end_sector = start.sector;
    for (; end < order.size(); ++end) {
      const SliceLocation& location = locations[order[end]];
      if (location.segment_nonce != start.nonce || get_first_sector(location) > end_sector + kMaxReadGapSectors) break;
      end_sector = get_end_sector(location);
    }
    reads.spawn(read_run(start, end_sector, std::span(order).subspan(begin, end - begin)));
    co_await reads.join(kMaxConcurrentReads - 1);
  }
  co_await reads.join();
  CO_RETURN_IF_ERROR(result);
  co_return slices;
}

}  // namespace strew
