#include "controller/volumes/trash.h"

#include <fmt/ranges.h>

#include <ranges>

#include "erasure/geometry.h"
#include "protocol/volume_name.h"

namespace strew {
namespace {

constexpr char kTrashClockKey[] = "trash-clock";
// A change of leader loses at most the smaller of these, which prolongs the retention.
constexpr Duration kMaxTrashClockInterval = 1min;
constexpr int kTrashClockWritesPerRetention = 16;
constexpr size_t kMaxExpiriesPerTick = 32;
constexpr size_t kMaxPurgesPerShortageStep = 4096;
// A tenant's growth is measured over one to two of these.
constexpr Duration kTenantSampleInterval = 10min;
constexpr size_t kMaxQuotedEntryCount = 5;
// The first purge of a shortage frees this share of the capacity, and each further one twice as much as the previous.
constexpr uint64_t kCapacityPerFirstPurge = 100;
// Coding takes 1.5. The rest is because the space is freed unevenly: with 1.5, a tenth of the writes failed.
constexpr uint64_t kPurgedBytesPerWaitingByte = 2;
constexpr uint64_t kMaxPurgedBytesPerWaitingByte = 16;
// GC ends a shorter shortage by itself. A short write_timeout has no time for all of it.
constexpr Duration kMinShortageDuration = 1s;
constexpr int kWriteTimeoutPerMinShortage = 20;
constexpr Duration kMaxGapWithinShortage = 2s;
// The next purge waits until sweep has freed nothing for the first time, or at most for the second. Both are well
// below the timeout of a write.
constexpr Duration kReclamationIdleTimeout = 6s;
constexpr Duration kReclamationTimeout = 10s;
// Once writes have used the freed space, it waits only until the gateways have reported which writes still wait.
constexpr Duration kWaitReportDelay = 2s;

uint64_t estimate_raw_bytes(const VolumeCatalog::Volume& volume) {
  return volume.durable.usage().stored_bytes() * kFragmentCount / kDataFragmentCount;
}

// The stored usage may be from before the volume's last writes.
uint64_t estimate_freed_bytes(const VolumeCatalog::Volume& volume) {
  const bool is_usage_known = volume.is_usage_reported || volume.get_record().journal() == 0;
  return std::max(estimate_raw_bytes(volume), is_usage_known ? 0 : volume.get_record().size_bytes());
}

}  // namespace

Task<Result<>> Trash::load() {
  CO_ASSIGN_OR_RETURN(const auto clocks, co_await store_.load<stored::TrashClock>(kTrashClockKey));
  if (!clocks.empty()) clock_ = stored_clock_ = clocks.front().elapsed_ms() * 1ms;
  if (!catalog_.get_trash().empty()) {
    const VolumeCatalog::Volume& newest = *catalog_.find_volume(catalog_.get_trash().rbegin()->second);
    clock_ = std::max<Duration>(clock_, newest.durable.deletion().trash_clock_ms() * 1ms);
  }
  // An earlier term may have ended between the transactions of one deletion.
  for (const VolumeId id : catalog_.list_all_ids()) catalog_.erase_unused_records(id);
  co_return {};
}

void Trash::delete_volume(const VolumeCatalog::Volume& volume, bool is_permanent, uint64_t unix_seconds) {
  stored::VolumeDeletion deletion;
  deletion.set_unix_seconds(unix_seconds);
  deletion.set_trash_clock_ms(clock_ / 1ms);
  catalog_.delete_volume(volume, deletion, is_permanent || settings_.trash_retention == Duration());
}

Result<const VolumeCatalog::Volume*> Trash::find_entry(const std::string& name, bool accepts_newest,
                                                       const std::string& caller_tenant) const {
  const std::map<std::string, VolumeId>& ids = catalog_.get_deleted_ids_by_name();
  const bool has_id = name.contains(kExportSeparator);
  const std::string prefix = has_id ? name : name + kExportSeparator;
  std::vector<const VolumeCatalog::Volume*> entries;
  for (auto id = ids.lower_bound(prefix); id != ids.end() && id->first.starts_with(prefix); ++id) {
    const VolumeCatalog::Volume* volume = catalog_.find_volume(id->second);
    if (volume->is_in_trash() && volume->is_visible_to(caller_tenant) && (!has_id || id->first == name))
      entries.push_back(volume);
  }
  if (entries.empty()) return make_error(ErrorCode::kNotFound, "volume {} is not in the trash", quote_name(name));
  std::ranges::sort(entries, std::greater(), [](const auto* entry) { return entry->durable.fence_cursor(); });
  if (entries.size() == 1 || accepts_newest) return entries.front();
  std::vector<std::string> names;
  for (const auto* entry : entries | std::views::take(kMaxQuotedEntryCount))
    names.push_back(entry->get_record().name());
  return make_error(ErrorCode::kConflict, "the trash has {} volumes of the name {}: give one entry; the newest are {}",
                    entries.size(), name, fmt::join(names, ", "));
}

void Trash::purge_entry(const VolumeCatalog::Volume& volume, PurgeCause cause) {
  constexpr std::array kCauseNames = {"command", "expiry", "cluster_full", "urgent_repair"};
  const bool is_early = cause == PurgeCause::kClusterFull || cause == PurgeCause::kUrgentRepair;
  runtime_.get_logger().log(is_early ? spdlog::level::warn : spdlog::level::info,
                            "trash_purged volume={} entry={} stored_bytes={} cause={}", volume.get_id(),
                            volume.get_record().name(), volume.durable.usage().stored_bytes(),
                            kCauseNames.at(std::to_underlying(cause)));
  if (is_early) runtime_.count_event("trash.purged_for_space");
  catalog_.purge_volume(volume);
}

Duration Trash::get_remaining_retention(const VolumeCatalog::Volume& volume) const {
  const Duration age = clock_ - volume.durable.deletion().trash_clock_ms() * 1ms;
  return volume.is_in_trash() ? std::max(settings_.trash_retention - age, Duration()) : Duration();
}

Trash::Usage Trash::sum_usage() const {
  Usage usage;
  for (const auto& [name, id] : catalog_.get_deleted_ids_by_name()) {
    const VolumeCatalog::Volume& volume = *catalog_.find_volume(id);
    (volume.is_in_trash() ? usage.entry_bytes : usage.retained_bytes) += estimate_raw_bytes(volume);
  }
  return usage;
}

uint64_t Trash::sum_purgeable_bytes() const {
  uint64_t size_bytes = 0;
  for (const auto& [cursor, id] : catalog_.get_trash()) {
    const VolumeCatalog::Volume& volume = *catalog_.find_volume(id);
    size_bytes += catalog_.has_clones(volume) ? estimate_freed_snapshot_bytes(volume) : estimate_raw_bytes(volume);
  }
  return size_bytes;
}

void Trash::advance_clock(Duration elapsed) {
  // An entry has existed for only a part of its first tick, so it expires one tick after its age has been reached.
  for (size_t count = 0; count < kMaxExpiriesPerTick && !catalog_.get_trash().empty(); ++count) {
    const VolumeCatalog::Volume* oldest = catalog_.find_volume(catalog_.get_trash().begin()->second);
    if (get_remaining_retention(*oldest) > Duration()) break;
    runtime_.count_event("trash.entry_expired");
    purge_entry(*oldest, PurgeCause::kExpiry);
  }
  if (!sample_clock_ || clock_ - *sample_clock_ >= kTenantSampleInterval) {
    BytesByTenant sample = sum_tenant_bytes();
    tenant_samples_ = {sample_clock_ ? std::move(tenant_samples_.back()) : sample, sample};
    sample_clock_ = clock_;
  }
  clock_ += elapsed;
  const Duration interval = std::min(kMaxTrashClockInterval, settings_.trash_retention / kTrashClockWritesPerRetention);
  if (clock_ - stored_clock_ < interval) return;
  stored::TrashClock clock;
  clock.set_elapsed_ms(clock_ / 1ms);
  store_.stage_put(kTrashClockKey, clock);
  stored_clock_ = clock_;
}

void Trash::relieve_shortage(const std::optional<Shortage>& shortage) {
  const TimePoint now = runtime_.now();
  if (!shortage) {
    sufficiency_time_ = now;
    return;
  }
  if (now > std::exchange(shortage_time_, now) + kMaxGapWithinShortage) {
    sufficiency_time_ = now;
    step_bytes_ = 0;
  }
  if (shortage->used_bytes < min_used_bytes_) {
    min_used_bytes_ = shortage->used_bytes;
    reclamation_end_time_ = std::min(now + kReclamationIdleTimeout, reclamation_deadline_);
  }
  // The disks' reports can miss a fall of the usage that the writes of one gateway fill at once, while those of
  // another gateway go on waiting.
  if (consumption_written_bytes_ && shortage->written_bytes >= *consumption_written_bytes_) {
    consumption_written_bytes_.reset();
    reclamation_end_time_ = reclamation_deadline_ = std::min(now + kWaitReportDelay, reclamation_end_time_);
  }
  // Repair notices free space only when it plans again.
  const Duration report_delay = shortage->cause == PurgeCause::kUrgentRepair ? settings_.placement.replan_interval : 0s;
  const Duration min_duration = std::min(kMinShortageDuration, settings_.write_timeout / kWriteTimeoutPerMinShortage);
  if (now < sufficiency_time_ + min_duration || now < reclamation_end_time_ + report_delay) return;
  reclamation_end_time_ = now + kReclamationIdleTimeout;
  reclamation_deadline_ = now + kReclamationTimeout;
  min_used_bytes_ = shortage->used_bytes;
  step_bytes_ =
      std::clamp(2 * step_bytes_, shortage->capacity_bytes / kCapacityPerFirstPurge, shortage->capacity_bytes);
  // The writes that wait have no time left for several steps, above all those that got no space from the previous one.
  const bool has_waited_for_previous_step = now - shortage->longest_wait < std::exchange(purge_time_, now);
  purged_bytes_per_waiting_byte_ = has_waited_for_previous_step
                                       ? std::min(2 * purged_bytes_per_waiting_byte_, kMaxPurgedBytesPerWaitingByte)
                                       : kPurgedBytesPerWaitingByte;
  const uint64_t target_bytes = std::max(step_bytes_, purged_bytes_per_waiting_byte_ * shortage->waiting_bytes);
  const uint64_t purged_bytes = purge_for_space(target_bytes, shortage->cause);
  consumption_written_bytes_.reset();
  // Only a step that has freed space can prove too small.
  if (purged_bytes == 0) {
    step_bytes_ = 0;
    purge_time_ = TimePoint::min();
    return;
  }
  if (shortage->cause == PurgeCause::kClusterFull)
    consumption_written_bytes_ = shortage->written_bytes + purged_bytes / kPurgedBytesPerWaitingByte;
}

// A deletion changes no sum, because the trash counts too.
Trash::BytesByTenant Trash::sum_tenant_bytes() const {
  BytesByTenant sums;
  for (const VolumeId id : catalog_.list_all_ids()) {
    const VolumeCatalog::Volume& volume = *catalog_.find_volume(id);
    sums[volume.durable.tenant()] += static_cast<int64_t>(volume.durable.usage().stored_bytes());
  }
  return sums;
}

std::optional<std::string> Trash::find_growing_tenant() const {
  BytesByTenant growth = sum_tenant_bytes();
  for (const auto& [tenant, size_bytes] : tenant_samples_.front()) growth[tenant] -= size_bytes;
  const auto largest = std::ranges::max_element(growth, {}, &BytesByTenant::value_type::second);
  return largest != growth.end() && largest->second > 0 ? std::optional(largest->first) : std::nullopt;
}

// For an entry without clones. An empty clone may be all that keeps a deleted snapshot or volume.
bool Trash::may_free_space(const VolumeCatalog::Volume& volume) const {
  if (estimate_freed_bytes(volume) > 0) return true;
  const VolumeCatalog::Volume* parent = catalog_.find_volume(VolumeId{volume.durable.parent_volume()});
  return parent != nullptr && (parent->is_deleted() ||
                               std::ranges::any_of(parent->durable.snapshots(), [&](const stored::Snapshot& snapshot) {
                                 return snapshot.is_deleted() &&
                                        catalog_.get_clones(*parent, snapshot).contains(volume.get_id());
                               }));
}

// For an entry with clones, whose last content and cloned snapshots stay. Returns a lower bound in raw bytes, or 0 if
// that is less than one chunk.
uint64_t Trash::estimate_freed_snapshot_bytes(const VolumeCatalog::Volume& volume) const {
  uint64_t cloned_bytes = 0;
  bool has_other_snapshot = false;
  for (const stored::Snapshot& snapshot : volume.durable.snapshots()) {
    const bool is_cloned = !catalog_.get_clones(volume, snapshot).empty();
    if (is_cloned) cloned_bytes += snapshot.live_bytes();
    has_other_snapshot |= !is_cloned;
  }
  const wire::GatewayHeartbeatRequest::VolumeUsage& usage = volume.durable.usage();
  // Without a count for the current snapshots and clones, snapshot_bytes may include all of the cloned snapshots.
  const uint64_t size_bytes = usage.snapshot_revision() == volume.get_record().snapshot_revision()
                                  ? usage.uncloned_snapshot_bytes()
                                  : usage.snapshot_bytes() - std::min(usage.snapshot_bytes(), cloned_bytes);
  if (!has_other_snapshot || size_bytes < kMaxChunkBlocks * kBlockBytes) return 0;
  return size_bytes * kFragmentCount / kDataFragmentCount;
}

uint64_t Trash::purge_entries_without_clones(uint64_t target_bytes, const std::optional<std::string>& tenant,
                                             PurgeCause cause) {
  const std::map<uint64_t, VolumeId>& trash = catalog_.get_trash();
  size_t purged_count = 0;
  uint64_t purged_bytes = 0;
  for (auto entry = trash.begin();
       entry != trash.end() && purged_bytes < target_bytes && purged_count < kMaxPurgesPerShortageStep;) {
    const auto [cursor, id] = *entry;
    const VolumeCatalog::Volume& volume = *catalog_.find_volume(id);
    if ((tenant && volume.durable.tenant() != *tenant) || catalog_.has_clones(volume) || !may_free_space(volume)) {
      ++entry;
      continue;
    }
    // The purge of a clone may make its parent, which is in the trash too, the oldest entry without clones.
    const VolumeCatalog::Volume* parent = catalog_.find_volume(VolumeId{volume.durable.parent_volume()});
    const uint64_t parent_cursor = parent != nullptr && parent->is_in_trash() ? parent->durable.fence_cursor() : cursor;
    purged_bytes += estimate_freed_bytes(volume);
    ++purged_count;
    purge_entry(volume, cause);
    entry = trash.lower_bound(std::min(cursor, parent_cursor));
  }
  return purged_bytes;
}

uint64_t Trash::purge_for_space(uint64_t target_bytes, PurgeCause cause) {
  const std::map<uint64_t, VolumeId>& trash = catalog_.get_trash();
  const size_t entry_count = trash.size();
  uint64_t purged_bytes = 0;
  if (const auto tenant = cause == PurgeCause::kClusterFull ? find_growing_tenant() : std::nullopt)
    purged_bytes = purge_entries_without_clones(target_bytes, tenant, cause);
  if (purged_bytes < target_bytes)
    purged_bytes += purge_entries_without_clones(target_bytes - purged_bytes, std::nullopt, cause);
  if (trash.size() < entry_count) return purged_bytes;
  for (auto entry = trash.begin();
       entry != trash.end() && purged_bytes < target_bytes && entry_count - trash.size() < kMaxPurgesPerShortageStep;) {
    const auto [cursor, id] = *entry;
    const VolumeCatalog::Volume& volume = *catalog_.find_volume(id);
    if (const uint64_t size_bytes = catalog_.has_clones(volume) ? estimate_freed_snapshot_bytes(volume) : 0) {
      purged_bytes += size_bytes;
      purge_entry(volume, cause);
    }
    entry = trash.upper_bound(cursor);
  }
  return purged_bytes;
}

}  // namespace strew
