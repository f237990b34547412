#include "node/plaintext_eraser.h"

#include <algorithm>

namespace strew {
namespace {

constexpr Duration kPlaintextPassInterval = 1s;
constexpr uint64_t kMaxErasedSectors = kMiB / kSectorBytes;
// A step withholds at most this fraction of the free space from writers.
constexpr uint64_t kErasedFreeSpaceDivisor = 64;
constexpr Duration kMaxErasurePause = 1s;
constexpr size_t kSkippedExtentsPerYield = 256;

}  // namespace

void PlaintextEraser::request_key_erasure(uint64_t retirement_id) {
  if (retirement_id == 0 || retirement_id == superblock_.get().key_retirement_id ||
      !control_log_.starts_after_retirement(retirement_id)) {
    return;
  }
  requested_retirement_id_ = retirement_id;
  catalog_.set_erasing_keys(true);
}

// Ends when the disk fails.
Task<Result<>> PlaintextEraser::run() {
  PlaintextMap& map = catalog_.get_plaintext_map();
  while (true) {
    co_await catalog_.wait_for_plaintext();
    co_await sleep_for(kPlaintextPassInterval);
    CO_RETURN_IF_ERROR(Result<>(io_.get_status()));
    if (io_.is_out_of_space()) continue;
    if (marked_retirement_id_ != requested_retirement_id_) {
      marked_retirement_id_ = requested_retirement_id_;
      CO_RETURN_IF_ERROR(
          co_await map.add_non_fragment_sectors(catalog_.get_state(), superblock_.get().get_areas().data));
    }
    // A step that finds no space under a sparse device is repeated by the next pass.
    if (!co_await erase_free_space()) continue;
    // The leader's appends wait for this, so it must not wait behind the clients.
    const auto erase_lent_extent = [this](DiskExtent extent) { return erase_extent(extent, wire::TRAFFIC_CLIENT); };
    if (!co_await control_log_.erase_plaintext(kMaxErasedSectors, erase_lent_extent)) continue;
    if (!are_journals_encrypted_ || !co_await lanes_.vacate_plaintext_segments()) continue;
    if (map.get_sector_count() > 0) continue;
    if (marked_retirement_id_ != 0) CO_RETURN_IF_ERROR(co_await record_key_erasure());
    if (catalog_.get_state().fragments.get_plaintext_sector_count() > 0) continue;
    CO_RETURN_IF_ERROR(co_await catalog_.record_plaintext_erasure());
  }
}

// The sync covers the records and the data of the fragments that have overwritten marked sectors.
Task<Result<>> PlaintextEraser::record_key_erasure() {
  CO_RETURN_IF_ERROR(co_await catalog_.sync());
  CO_RETURN_IF_ERROR(co_await superblock_.update(
      [this](Superblock& superblock) { superblock.key_retirement_id = marked_retirement_id_; }));
  io_.get_runtime().get_logger().info("disk_free_of_retired_keys disk={}", superblock_.get().disk_id);
  if (std::exchange(marked_retirement_id_, 0) != requested_retirement_id_) co_return {};
  requested_retirement_id_ = 0;
  catalog_.set_erasing_keys(false);
  co_return {};
}

Task<Result<>> PlaintextEraser::erase_free_space() {
  Runtime& runtime = io_.get_runtime();
  ExtentAllocator& allocator = catalog_.get_allocator();
  size_t skipped_count = 0;
  for (uint64_t cursor = 0;
       const auto marked = catalog_.get_plaintext_map().find_extent({cursor, UINT64_MAX - cursor});) {
    std::optional<DiskExtent> extent = allocator.find_free_extent(*marked);
    if (!extent) {
      cursor = marked->get_end_sector();
      if (++skipped_count % kSkippedExtentsPerYield == 0) co_await yield_to_io();
      continue;
    }
    extent->sector_count = std::min({extent->sector_count, kMaxErasedSectors,
                                     divide_rounding_up(allocator.get_free_sector_count(), kErasedFreeSpaceDivisor)});
    if (extent->sector_count == 0 || !catalog_.try_withhold_extent(*extent)) continue;  // A fragment took it.
    cursor = extent->get_end_sector();
    const TimePoint start_time = runtime.now();
    const Result<> erased = co_await erase_extent(*extent, wire::TRAFFIC_SCRUB);
    catalog_.release_withheld_extent(*extent);
    CO_RETURN_IF_ERROR(erased);
    co_await sleep_for(std::min(runtime.now() - start_time, kMaxErasurePause));
  }
  co_return {};
}

Task<Result<>> PlaintextEraser::erase_extent(DiskExtent extent, wire::TrafficClass traffic_class) {
  CO_RETURN_IF_ERROR(co_await io_.erase_extent(extent, traffic_class));
  catalog_.get_plaintext_map().remove_extents({extent});
  co_return {};
}

}  // namespace strew
