#include "node/sweeper.h"

#include <algorithm>

#include "protocol/membership_methods.h"
#include "protocol/space_reserve.h"

namespace strew {
namespace {

// A byte of a record stands for about one chunk.
constexpr size_t kMaxUrgentBytes = 16 * kMiB;
constexpr size_t kRotationBytesPerInterval = 4 * kMiB;
// Scans take at most about 1% of the time, unless a disk is nearly full: writes then wait for the space of a deleted
// volume.
constexpr int kIdleToScanRatio = 100;
constexpr Duration kFullDiskSweepInterval = 1s;
// A deletion is repeated after this many pulls, and after two pauses between scans, which other nodes make too.
constexpr int kIntervalsPerRepeatedDeletion = 12;

}  // namespace

bool Sweeper::has_nearly_full_disk() const {
  return std::ranges::any_of(disks_.get_disks(), [](const auto& disk) {
    if (!disk->check_registered()) return false;
    const uint64_t capacity_bytes = disk->get_fragments().get_capacity_bytes();
    return disk->get_fragments().get_used_bytes() + get_reserved_bytes(capacity_bytes, wire::TRAFFIC_CLIENT) +
               get_write_headroom_bytes(capacity_bytes) >
           capacity_bytes;
  });
}

Task<> Sweeper::run() {
  std::vector<Disk*> previous_disks;
  TimePoint next_rotation_time = runtime_.now() + settings_.sweep_rotation_interval;
  Duration scan_pause{};
  for (TimePoint next_scan_time = TimePoint::min();;) {
    co_await sleep_for(has_nearly_full_disk() ? std::min(settings_.sweep_interval, kFullDiskSweepInterval)
                                              : settings_.sweep_interval);
    if (runtime_.now() < next_scan_time && !has_nearly_full_disk()) continue;
    std::vector<Disk*> ready_disks;
    for (const auto& disk : disks_.get_disks()) {
      if (!disk->check_registered()) continue;
      ready_disks.push_back(disk.get());
      if (std::ranges::count(previous_disks, disk.get()) == 0) urgent_position_.Clear();
    }
    previous_disks = ready_disks;
    if (ready_disks.empty()) continue;

    SweepBatch batch;
    if (co_await pull_urgent_records(batch)) co_await add_repeated_deletions(batch, scan_pause);
    if (runtime_.now() >= next_rotation_time && co_await advance_rotation(batch)) {
      next_rotation_time = runtime_.now() + settings_.sweep_rotation_interval;
    }
    if (batch.is_empty()) continue;
    runtime_.count_event("sweep.bytes_pulled", batch.get_size_bytes());
    const TimePoint start_time = runtime_.now();
    for (Disk* disk : ready_disks) {
      co_await disk->get_fragments().sweep(batch);
    }
    scan_pause = std::min((runtime_.now() - start_time) * kIdleToScanRatio, settings_.sweep_rotation_interval / 2);
    next_scan_time = runtime_.now() + scan_pause;
  }
}

Task<Result<wire::GetSweepRecordsResponse>> Sweeper::fetch_page(wire::GetSweepRecordsRequest request) {
  CO_ASSIGN_OR_RETURN(auto page, co_await controller_.call(kGetSweepRecords, std::move(request)));
  if (page.MergeFromString(std::exchange(*page.mutable_encoded_records(), {}))) co_return page;
  co_return make_error(ErrorCode::kInvalidArgument, "encoded_records of a page of sweep records is malformed");
}

Task<Result<>> Sweeper::pull_urgent_records(SweepBatch& batch) {
  for (bool has_more = true; has_more && batch.get_size_bytes() < kMaxUrgentBytes;) {
    auto page = co_await fetch_page(urgent_position_);
    CO_RETURN_IF_ERROR(page);
    // A new leader lists all deletions again, except those that a forced recovery has undone.
    if (page->term() != urgent_position_.term()) repeated_deletions_.clear();
    urgent_position_.set_term(page->term());
    urgent_position_.set_cursor(page->cursor());
    // With a fixed start, a node that restarts within each rotation would never reach the last volumes.
    if (rotation_volume_ == 0 && page->last_volume() > 0) {
      rotation_volume_ = 1 + runtime_.generate_random() % page->last_volume();
    }
    has_more = page->has_more();
    if (!page->deleted_volume_runs().empty()) {
      *repeated_deletions_.emplace_back(runtime_.now()).page.mutable_deleted_volume_runs() =
          page->deleted_volume_runs();
    }
    co_await batch.add_page(std::move(*page));
  }
  co_return {};
}

Task<> Sweeper::add_repeated_deletions(SweepBatch& batch, Duration scan_pause) {
  const Duration delay = kIntervalsPerRepeatedDeletion * settings_.sweep_interval + 2 * scan_pause;
  while (!repeated_deletions_.empty() && runtime_.now() >= repeated_deletions_.front().pull_time + delay) {
    co_await batch.add_page(std::move(repeated_deletions_.front().page));
    repeated_deletions_.pop_front();
  }
}

Task<Result<>> Sweeper::advance_rotation(SweepBatch& batch) {
  const uint32_t start_volume = std::max(rotation_volume_, 1U);
  const size_t end_bytes = batch.get_size_bytes() + kRotationBytesPerInterval;
  wire::GetSweepRecordsRequest request;
  request.set_first_volume(start_volume);
  for (int wrap_count = 0; batch.get_size_bytes() < end_bytes; request.set_first_volume(rotation_volume_)) {
    CO_ASSIGN_OR_RETURN(auto page, co_await fetch_page(request));
    rotation_volume_ = page.has_more() && !page.records().empty() ? page.records().rbegin()->volume() + 1 : 1;
    wrap_count += rotation_volume_ <= request.first_volume() ? 1 : 0;
    co_await batch.add_page(std::move(page));
    if (wrap_count > 1 || (wrap_count == 1 && rotation_volume_ >= start_volume)) break;
  }
  co_return {};
}

}  // namespace strew
