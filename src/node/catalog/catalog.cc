#include "node/catalog/catalog.h"

#include <algorithm>
#include <optional>

#include "node/catalog/catalog_redundancy.h"
#include "node/catalog/extent_sorter.h"
#include "node/catalog/incomplete_fragments.h"
#include "runtime/thread.h"

namespace strew {
namespace {

constexpr uint64_t kMaxLogCommitSectors = 8;
constexpr uint64_t kMaxCheckpointCommitSectors = 64;
constexpr uint64_t kCheckpointStepSectors = 16;
// A log's records are in random order, so each takes about this much longer to load than a checkpoint's.
constexpr uint64_t kLogToCheckpointCostRatio = 32;
constexpr size_t kFragmentsPerStep = 65'536;  // Between two yields.
constexpr Duration kMinScrubInterval = 60s;
constexpr Duration kScrubTimePerSector = 50ms;  // A full 8 TB disk reads its catalog every 2 hours.

// Appends the record to a commit's payload unless it would exceed max_sector_count.
bool try_encode_record(const CatalogRecord& record, std::vector<uint8_t>& payload, uint64_t max_sector_count) {
  const size_t previous_size = payload.size();
  encode_record(record, payload);
  if (count_commit_sectors(payload.size()) <= max_sector_count) return true;
  payload.resize(previous_size);
  return false;
}

}  // namespace

Task<Result<>> Catalog::open(size_t disk_index) {
  const Superblock superblock = superblock_.get();
  areas_ = superblock.get_areas();
  capacity_bytes_ = areas_.data.sector_count * kSectorBytes;
  is_mirroring_ =
      superblock.is_other_log_in_use != 0 || has_space_for_mirror(areas_, superblock.checkpoint.sector_count);
  const size_t thread_count = io_.get_runtime().get_bulk_thread_count();
  Thread& thread = io_.get_runtime().get_thread(thread_count == 0 ? 0 : 1 + disk_index % thread_count);
  CO_ASSIGN_OR_RETURN(const auto incomplete, co_await thread.run([=, this] { return load_state(superblock); }));
  // They fit in the next commit. A crash before that leaves the last commit as it is, to be verified again.
  for (const FragmentRecord& record : incomplete) append(record);
  if (is_damaged_) replace_damaged_catalog("a sector had to be restored");

  co_await preallocate_regions();
  scope_.spawn(io_.fail_on_error(write_log(), progress_made_));
  scope_.spawn(io_.fail_on_error(run_scrub(), progress_made_));
  scope_.spawn(discarder_.run(settings_.discard_interval));
  if (superblock.is_other_log_in_use != 0) {
    io_.get_runtime().count_event("catalog.checkpoint_restarted");
    scope_.spawn(io_.fail_on_error(write_checkpoint(), progress_made_));
  }
  co_return {};
}

Task<Result<std::vector<FragmentRecord>>> Catalog::load_state(Superblock superblock) {
  const DiskExtent slot = areas_.checkpoints[superblock.checkpoint_slot];
  const uint64_t sector_count = superblock.checkpoint.sector_count;
  const CommitRegion checkpoint{
      .extents = {{slot.first_sector, std::min(slot.sector_count, sector_count)}},
      .nonce = superblock.checkpoint.nonce,
      .restore_sectors = std::bind_front(restore_from_parity, std::ref(io_), slot, sector_count)};
  Buffer last_commit;
  CO_RETURN_IF_ERROR(co_await replay_region(checkpoint, sector_count, kMaxCheckpointCommitSectors, last_commit));
  last_commit = {};  // A checkpoint is in use only after its sync.
  for (uint32_t index = 0; index <= superblock.is_other_log_in_use; ++index) {
    log_slot_ = superblock.checkpoint_slot ^ index;
    log_record_bytes_ = 0;
    const CommitRegion log{
        .extents = {areas_.logs[log_slot_]},
        .nonce = superblock.logs[log_slot_].nonce,
        .restore_sectors = std::bind_front(restore_from_mirror, std::ref(io_), get_mirror_area(areas_, log_slot_))};
    CO_ASSIGN_OR_RETURN(
        log_, co_await replay_region(log, superblock.logs[log_slot_].sector_count, kMaxLogCommitSectors, last_commit));
  }
  CO_RETURN_IF_ERROR(co_await rebuild_allocator());
  if (superblock.is_free_of_plaintext == 0) plaintext_.load(state_, allocator_);
  co_return co_await find_incomplete_fragments(io_, state_.fragments, last_commit);
}

Task<Result<CommitRegion>> Catalog::replay_region(CommitRegion region, uint64_t min_sector_count,
                                                  uint64_t max_commit_sectors, Buffer& last_commit) {
  const Result<> replayed =
      co_await replay_commits(io_, region, min_sector_count, max_commit_sectors, [&](const Commit& commit) {
        last_commit = commit.payload;
        log_record_bytes_ += commit.payload.size();
        return state_.replay(commit.payload, areas_.data);
      });
  if (!replayed) co_return make_error(replayed.error().code, "cannot load the catalog: {}", replayed.error().message);
  is_damaged_ |= region.restored_sector_count != 0;
  region.restore_sectors = nullptr;
  co_return region;
}

Task<Result<>> Catalog::rebuild_allocator() {
  ExtentSorter sorter(areas_.data.get_end_sector());
  for (const auto& [nonce, segment] : state_.segments) sorter.add(segment.extents);
  for (const auto& [sequence, segment] : state_.control_segments) sorter.add(segment.extents);
  for (std::optional<FragmentKey> cursor = FragmentKey{}; cursor; co_await yield_to_io()) {
    size_t count = 0;
    cursor = state_.fragments.visit_from(*cursor, [&](const FragmentEntry& entry) {
      if (++count > kFragmentsPerStep) return false;
      sorter.add(state_.fragments.make_record(entry).extents);
      return true;
    });
  }
  co_return co_await sorter.release_gaps(areas_.data, allocator_);
}

uint64_t Catalog::append(const CatalogRecord& record) {
  if (batches_.empty() || !try_encode_record(record, batches_.back().records, kMaxLogCommitSectors)) {
    STREW_CHECK(try_encode_record(record, batches_.emplace_back().records, kMaxLogCommitSectors));
    ++batch_count_;
    batch_added_.notify_all();
  }
  batches_.back().has_fragment |= std::holds_alternative<FragmentRecord>(record);
  for (const DiskExtent& extent : plaintext_.apply_record(state_, record)) {
    batches_.back().freed_extents.push_back(extent);
    releasing_sector_count_ += extent.sector_count;
  }
  return batch_count_;
}

Task<Result<>> Catalog::sync(uint64_t ticket) {
  while (durable_batch_count_ < ticket) {
    CO_RETURN_IF_ERROR(io_.get_status());
    co_await progress_made_.wait();
  }
  co_return {};
}

Task<Result<>> Catalog::write_log() {
  while (true) {
    while (batches_.empty()) co_await batch_added_.wait();
    co_await defer_until_idle();
    CO_RETURN_IF_ERROR(co_await switch_log_if_needed());
    const Batch batch = std::move(batches_.front());
    batches_.pop_front();
    CO_RETURN_IF_ERROR(co_await commit_batch(batch));
    if (io_.is_out_of_space()) co_await io_.discard(batch.freed_extents);
    MaintenanceTask task(io_.get_maintenance_lock(), MaintenanceTask::kStepCost / 4);  // Few extents delay no reply.
    for (const DiskExtent& extent : batch.freed_extents) {
      co_await task.charge(MaintenanceTask::kUpdateCost);
      allocator_.release({extent});
      discarder_.record_release(extent);
      releasing_sector_count_ -= extent.sector_count;
    }
    ++durable_batch_count_;
    progress_made_.notify_all();
  }
}

Task<Result<>> Catalog::commit_batch(const Batch& batch) {
  CommitRegion log = log_;  // The superblock may record the length of log_ at any time.
  log.mirror = is_mirroring_ ? DiskExtents{get_mirror_area(areas_, log_slot_)} : DiskExtents{};
  const WriteMode mode = batch.has_fragment ? WriteMode::kUnsynced : WriteMode::kDurable;
  CO_RETURN_IF_ERROR(co_await append_payload(log, batch.records, wire::TRAFFIC_CLIENT, mode));
  if (batch.has_fragment) CO_RETURN_IF_ERROR(co_await io_.sync());
  log_ = log;
  log_record_bytes_ += batch.records.size();
  co_return {};
}

// Switches to the other log and starts a checkpoint when this log would take longer to load than a checkpoint.
Task<Result<>> Catalog::switch_log_if_needed() {
  const bool is_full = log_.get_free_sector_count() < kMaxLogCommitSectors;
  while (superblock_.get().is_other_log_in_use != 0) {
    if (!is_full) co_return {};
    io_.get_runtime().count_event("catalog.waited_for_checkpoint");
    CO_RETURN_IF_ERROR(io_.get_status());
    co_await progress_made_.wait();
  }
  const uint64_t log_cost = std::max(log_.end_sector * kSectorBytes, log_record_bytes_ * kLogToCheckpointCostRatio);
  const uint64_t checkpoint_bytes = superblock_.get().checkpoint.sector_count * kSectorBytes;
  const bool is_due = is_full || log_cost >= std::max(settings_.min_checkpoint_interval_bytes, checkpoint_bytes);
  if (!std::exchange(is_damaged_, false) && !is_due) co_return {};

  const uint64_t nonce = io_.generate_nonce();
  CO_RETURN_IF_ERROR(co_await superblock_.update([&](Superblock& superblock) {
    record_log_length(superblock);
    superblock.logs[log_slot_ ^ 1] = {.nonce = nonce};
    superblock.is_other_log_in_use = 1;
  }));
  is_mirroring_ = true;
  log_slot_ ^= 1;
  log_record_bytes_ = 0;
  log_ = {.extents = {areas_.logs[log_slot_]}, .nonce = nonce};
  scope_.spawn(io_.fail_on_error(write_checkpoint(), progress_made_));
  co_return {};
}

Task<Result<>> Catalog::write_checkpoint() {
  CheckpointParity parity;
  CommitRegion region{.extents = {areas_.checkpoints[log_slot_]},
                      .nonce = io_.generate_nonce(),
                      .observe_sectors = std::bind_front(&CheckpointParity::add_sectors, &parity)};
  const std::vector<CatalogRecord> snapshot = state_.make_snapshot_without_fragments();
  auto next_record = snapshot.begin();
  for (std::optional<FragmentKey> cursor = FragmentKey{}; cursor;) {
    co_await MaintenanceTask(io_.get_maintenance_lock()).charge(MaintenanceTask::kStepCost);
    std::vector<uint8_t> records;
    const auto try_encode = [&](const CatalogRecord& record) {
      return try_encode_record(record, records, kCheckpointStepSectors);
    };
    next_record = std::find_if_not(next_record, snapshot.end(), try_encode);
    if (next_record == snapshot.end()) {
      cursor = state_.fragments.visit_from(
          *cursor, [&](const FragmentEntry& entry) { return try_encode(state_.fragments.make_record(entry)); });
    }
    if (count_commit_sectors(records.size()) > region.get_free_sector_count()) {
      co_return make_error(ErrorCode::kNoSpace, "the checkpoint exceeds its {} sectors", count_sectors(region.extents));
    }
    if (is_mirroring_ && !has_space_for_mirror(areas_, region.end_sector + count_commit_sectors(records.size()))) {
      is_mirroring_ = false;
      // The commit that is being written may have a mirror. A later one may be waiting for this checkpoint.
      CO_RETURN_IF_ERROR(co_await sync(batch_count_ - batches_.size()));
    }
    CO_RETURN_IF_ERROR(co_await append_payload(region, records, wire::TRAFFIC_FLUSH, WriteMode::kUnsynced));
  }
  co_await parity.write_to_slot(io_, areas_.checkpoints[log_slot_]);
  CO_RETURN_IF_ERROR(co_await io_.sync());  // Also covers the data of the fragments that it has captured.
  CO_RETURN_IF_ERROR(co_await superblock_.update([&](Superblock& superblock) {
    superblock.checkpoint = {region.nonce, region.end_sector};
    superblock.checkpoint_slot = log_slot_;
    superblock.is_other_log_in_use = 0;
  }));
  io_.get_runtime().count_event("catalog.checkpoint_written");
  progress_made_.notify_all();
  co_await preallocate_regions();
  co_return {};
}

Task<Result<>> Catalog::append_payload(CommitRegion& region, Bytes payload, wire::TrafficClass traffic_class,
                                       WriteMode mode) {
  co_return co_await io_.retry_while_out_of_space(
      [&] { return append_commit(io_, region, {&payload, 1}, traffic_class, mode); });
}

// Covers what the regions use while the catalog does not grow, so that a sparse device whose storage is full still
// records fences and deletes. A file is locked meanwhile, so no interval is covered twice.
Task<> Catalog::preallocate_regions() {
  const uint64_t checkpoint_sectors = 2 * (superblock_.get().checkpoint.sector_count + kMaxLogCommitSectors);
  const uint64_t log_sectors = settings_.min_checkpoint_interval_bytes / kSectorBytes + checkpoint_sectors / 2;
  const auto extend = [this](const auto& areas, uint64_t& sector_count, uint64_t new_sector_count) -> Task<> {
    const uint64_t first_sector = sector_count;
    if (new_sector_count <= first_sector) co_return;
    for (const DiskExtent& area : areas) {
      for (const DiskExtent& added : slice_extents({area}, first_sector, new_sector_count - first_sector))
        co_await io_.preallocate(added);
    }
    if (!io_.is_out_of_space()) sector_count = new_sector_count;
  };
  const std::array log_areas = {areas_.logs[0], areas_.logs[1], get_mirror_area(areas_, 0), get_mirror_area(areas_, 1)};
  co_await extend(log_areas, preallocated_log_sectors_, log_sectors);
  co_await extend(areas_.checkpoints, preallocated_checkpoint_sectors_, checkpoint_sectors);
}

Task<Result<>> Catalog::run_scrub() {
  // An earlier release wrote no mirror and no parity.
  if (const Superblock opened = superblock_.get(); opened.is_other_log_in_use == 0) {
    const Result<> verified = co_await verify_redundancy(opened, 1);
    if (!verified && superblock_.get().checkpoint == opened.checkpoint) request_checkpoint();
  }
  while (true) {
    co_await sleep_for(kMinScrubInterval +
                       kScrubTimePerSector * static_cast<int64_t>(superblock_.get().checkpoint.sector_count));
    const Superblock superblock = superblock_.get();
    if (superblock.is_other_log_in_use != 0) continue;
    const uint32_t slot = superblock.checkpoint_slot;
    Result<> result =
        co_await verify_region(areas_.checkpoints[slot], superblock.checkpoint, kMaxCheckpointCommitSectors);
    if (result) result = co_await verify_region(areas_.logs[slot], superblock.logs[slot], kMaxLogCommitSectors);
    if (result) result = co_await verify_redundancy(superblock, UINT64_MAX);
    if (result) continue;
    CO_RETURN_IF_ERROR(io_.get_status());
    // A newer checkpoint has replaced both regions, which look damaged once they are reused.
    if (superblock_.get().checkpoint != superblock.checkpoint) {
      io_.get_runtime().count_event("catalog.reused_during_scrub");
      continue;
    }
    replace_damaged_catalog(result.error().message);
  }
}

void Catalog::replace_damaged_catalog(std::string_view cause) {
  io_.get_runtime().count_event("catalog.damage_found");
  io_.get_runtime().get_logger().warn("catalog_damaged disk={} cause={:?}", superblock_.get().disk_id, cause);
  request_checkpoint();
}

void Catalog::request_checkpoint() {
  is_damaged_ = true;
  // An empty commit starts the checkpoint on an idle disk.
  batches_.emplace_back();
  ++batch_count_;
  batch_added_.notify_all();
}

Task<Result<>> Catalog::verify_redundancy(Superblock superblock, uint64_t max_group_count) {
  if (io_.is_out_of_space()) co_return {};  // A new checkpoint could not restore it.
  const uint32_t slot = superblock.checkpoint_slot;
  if (has_space_for_mirror(areas_, superblock.checkpoint.sector_count)) {
    CO_RETURN_IF_ERROR(
        co_await verify_region(get_mirror_area(areas_, slot), superblock.logs[slot], kMaxLogCommitSectors));
  }
  co_return co_await verify_parity(io_, areas_.checkpoints[slot], superblock.checkpoint.sector_count, max_group_count);
}

Task<Result<>> Catalog::verify_region(DiskExtent area, Superblock::Region stored, uint64_t max_commit_sectors) {
  return io_.get_runtime().choose_bulk_thread().run([=, this]() -> Task<Result<>> {
    CommitRegion region{.extents = slice_extents({area}, 0, stored.sector_count), .nonce = stored.nonce};
    const auto ignore_commit = [](const Commit& /*commit*/) { return Result<>(); };
    co_return co_await replay_commits(io_, region, stored.sector_count, max_commit_sectors, ignore_commit,
                                      wire::TRAFFIC_SCRUB);
  });
}

Task<Result<>> Catalog::grow_data_area() {
  const uint64_t first_sector = areas_.data.get_end_sector();
  const uint64_t end_sector = std::min(io_.get_sector_count(), kMaxDiskBytes / kSectorBytes);
  if (end_sector <= first_sector) co_return {};
  const DiskExtent added{first_sector, end_sector - first_sector};
  CO_RETURN_IF_ERROR(co_await superblock_.update(
      [&](Superblock& superblock) { superblock.added_sector_count += added.sector_count; }));
  areas_.data.sector_count += added.sector_count;
  capacity_bytes_ = areas_.data.sector_count * kSectorBytes;
  allocator_.release({added});
  io_.get_runtime().count_event("disk.grown");
  io_.get_runtime().get_logger().info("disk_grown disk={} capacity_bytes={}", superblock_.get().disk_id,
                                      get_capacity_bytes());
  co_return {};
}

Task<Result<>> Catalog::record_plaintext_write() {
  const Semaphore::Permit lock = co_await plaintext_mutex_.acquire();
  if (plaintext_.is_active()) co_return {};
  CO_RETURN_IF_ERROR(co_await superblock_.update([](Superblock& superblock) { superblock.is_free_of_plaintext = 0; }));
  plaintext_.set_active(true);
  plaintext_activated_.notify_all();
  co_return {};
}

// The sync covers the records and the data of the fragments that have overwritten plaintext.
Task<Result<>> Catalog::record_plaintext_erasure() {
  const Semaphore::Permit lock = co_await plaintext_mutex_.acquire();
  if (!plaintext_.is_active() || plaintext_.has_plaintext_lanes() || plaintext_.get_sector_count() > 0 ||
      state_.fragments.get_plaintext_sector_count() > 0) {
    co_return {};
  }
  plaintext_.set_active(false);
  CO_RETURN_IF_ERROR(co_await sync());
  CO_RETURN_IF_ERROR(co_await superblock_.update([](Superblock& superblock) { superblock.is_free_of_plaintext = 1; }));
  io_.get_runtime().count_event("disk.plaintext_erased");
  io_.get_runtime().get_logger().info("disk_free_of_plaintext disk={}", superblock_.get().disk_id);
  co_return {};
}

Task<> Catalog::wait_for_plaintext() {
  while (!plaintext_.is_in_use()) co_await plaintext_activated_.wait();
}

void Catalog::set_erasing_keys(bool is_erasing_keys) {
  plaintext_.set_erasing_keys(is_erasing_keys);
  plaintext_activated_.notify_all();
}

uint64_t Catalog::get_plaintext_bytes() const {
  const uint64_t sector_count =
      (plaintext_.is_active() ? plaintext_.get_sector_count() : 0) + state_.fragments.get_plaintext_sector_count();
  return std::max<uint64_t>(sector_count, superblock_.get().is_free_of_plaintext == 0 ? 1 : 0) * kSectorBytes;
}

std::shared_ptr<ExtentReservation> Catalog::reserve_sectors(uint64_t sector_count, uint64_t reserved_bytes) {
  std::optional<DiskExtents> extents =
      allocator_.allocate(sector_count, divide_rounding_up(reserved_bytes, kSectorBytes));
  return extents ? std::make_shared<ExtentReservation>(shared_allocator_, std::move(*extents)) : nullptr;
}

bool Catalog::try_withhold_extent(DiskExtent extent) {
  if (!allocator_.try_allocate_extent(extent)) return false;
  releasing_sector_count_ += extent.sector_count;
  return true;
}

void Catalog::release_withheld_extent(DiskExtent extent) {
  allocator_.release({extent});
  discarder_.record_release(extent);
  releasing_sector_count_ -= extent.sector_count;
}

// The rest of a slot is for segments, lanes, and fragments that are added ahead of a running checkpoint's cursor.
uint64_t Catalog::get_record_budget_bytes() const {
  return (areas_.checkpoints[0].sector_count - areas_.logs[0].sector_count) * kSectorPayloadBytes * 7 / 8;
}

// Fragments leave an eighth of the budget, so that a disk that is full of small fragments can still be fenced.
bool Catalog::has_capacity_for_fragment() const {
  return state_.fragments.get_encoded_bytes() + state_.fences.get_encoded_bytes() < get_record_budget_bytes() * 7 / 8;
}

bool Catalog::has_capacity_for_fence() const {
  return state_.fragments.get_encoded_bytes() + state_.fences.get_encoded_bytes() < get_record_budget_bytes();
}

}  // namespace strew
