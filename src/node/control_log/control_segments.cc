#include "node/control_log/control_segments.h"

#include <algorithm>

#include "protocol/control_log.h"

namespace strew {
namespace {

constexpr uint64_t kMinControlSegmentSectors = 32;
constexpr uint64_t kSegmentsPerReserve = 16;
constexpr uint64_t kMaxControlCommitSectors = count_commit_sectors(kMaxControlRecordBytes);
static_assert(kMaxControlCommitSectors <= kMaxSegmentSectors);

}  // namespace

Task<Result<>> ControlSegments::read_segment(size_t index, std::function<Result<>(const Commit&)> visit) {
  const ControlSegmentRecord segment = get_segment(index);
  const bool is_last = index + 1 == get_segment_count();
  CommitRegion region{segment.extents, segment.nonce};
  CO_RETURN_IF_ERROR(co_await replay_commits(io_, region, is_last ? end_sector_ : count_sectors(segment.extents),
                                             kMaxControlCommitSectors, std::move(visit)));
  if (is_last) end_sector_ = region.end_sector;
  co_return {};
}

Task<Result<>> ControlSegments::append_payload(Bytes payload, bool starts_segment) {
  const uint64_t sector_count = count_commit_sectors(payload.size());
  if (starts_segment || get_segment_count() == 0 ||
      end_sector_ + sector_count > count_sectors(get_segment(get_segment_count() - 1).extents)) {
    CO_RETURN_IF_ERROR(co_await add_segment(sector_count));
  }
  const ControlSegmentRecord segment = get_segment(get_segment_count() - 1);
  CommitRegion region{segment.extents, segment.nonce, end_sector_};
  CO_RETURN_IF_ERROR(co_await append_commit(io_, region, {&payload, 1}, wire::TRAFFIC_CLIENT));
  end_sector_ = region.end_sector;
  co_return {};
}

Task<Result<>> ControlSegments::add_segment(uint64_t min_sector_count) {
  const uint64_t sector_count = std::max(
      min_sector_count,
      std::clamp(reserved_bytes_ / kSectorBytes / kSegmentsPerReserve, kMinControlSegmentSectors, kMaxSegmentSectors));
  co_await extend_reserve(sector_count);
  if (count_sectors(reserve_) < min_sector_count) {
    co_return make_error(ErrorCode::kNoSpace, "the disk has no {} free sectors for the control log", min_sector_count);
  }
  uint64_t sequence = 0;
  if (get_segment_count() > 0) {
    ControlSegmentRecord last = get_segment(get_segment_count() - 1);
    sequence = last.sequence + 1;
    last.extents = slice_extents(last.extents, 0, end_sector_);
    catalog_.append(last);
  }
  catalog_.append(ControlSegmentRecord{sequence, io_.generate_nonce(), slice_extents(reserve_, 0, sector_count)});
  reserve_ = slice_extents(reserve_, sector_count);
  end_sector_ = 0;
  co_return co_await catalog_.sync();
}

Task<Result<>> ControlSegments::delete_segments(size_t first_index, size_t end_index) {
  if (first_index >= end_index) co_return {};
  for (size_t index = first_index; index < end_index; ++index) {
    catalog_.append(ControlSegmentRecord{.sequence = get_segment(first_index).sequence});
  }
  CO_RETURN_IF_ERROR(co_await catalog_.sync());
  co_await reserve_space(reserved_bytes_);
  co_return {};
}

Task<> ControlSegments::reserve_space(uint64_t size_bytes) {
  reserved_bytes_ = size_bytes;
  const uint64_t sector_count = (size_bytes - std::min(size_bytes, get_size_bytes())) / kSectorBytes;
  catalog_.get_allocator().release(slice_extents(reserve_, sector_count));
  reserve_ = slice_extents(reserve_, 0, sector_count);
  co_await extend_reserve(sector_count);
}

// Extends the reserve to sector_count, as far as the disk has free space.
Task<> ControlSegments::extend_reserve(uint64_t sector_count) {
  ExtentAllocator& allocator = catalog_.get_allocator();
  const uint64_t missing_count = sector_count - std::min(sector_count, count_sectors(reserve_));
  const DiskExtents added_extents = allocator.allocate_up_to(missing_count, 0).value_or(DiskExtents());
  for (const DiskExtent& extent : added_extents) {
    reserve_.push_back(extent);
    co_await io_.preallocate(extent);
  }
}

std::optional<DiskExtent> ControlSegments::find_unwritten_plaintext() {
  PlaintextMap& plaintext = catalog_.get_plaintext_map();
  DiskExtents unwritten_extents = reserve_;
  size_t remaining_count = get_segment_count();
  for (const auto& [sequence, segment] : catalog_.get_state().control_segments) {
    const uint64_t written_count = --remaining_count == 0 ? end_sector_ : count_sectors(segment.extents);
    plaintext.remove_extents(slice_extents(segment.extents, 0, written_count));
    std::ranges::copy(slice_extents(segment.extents, written_count), std::back_inserter(unwritten_extents));
  }
  for (const DiskExtent& extent : unwritten_extents) {
    if (const std::optional<DiskExtent> found = plaintext.find_extent(extent)) return found;
  }
  return std::nullopt;
}

uint64_t ControlSegments::get_size_bytes() const {
  uint64_t sector_count = 0;
  for (const auto& [sequence, segment] : catalog_.get_state().control_segments) {
    sector_count += count_sectors(segment.extents);
  }
  return sector_count * kSectorBytes;
}

ControlSegmentRecord ControlSegments::get_segment(size_t index) const {
  return std::next(catalog_.get_state().control_segments.begin(), static_cast<ptrdiff_t>(index))->second;
}

}  // namespace strew
