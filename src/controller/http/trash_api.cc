#include "controller/http/trash_api.h"

#include "controller/http/fence_api.h"
#include "controller/http/record_confirmation.h"
#include "controller/http/volume_api.h"
#include "controller/repair/repair_space.h"
#include "protocol/space_reserve.h"
#include "protocol/volume_name.h"

namespace strew::api {
namespace {

constexpr size_t kPurgesPerCommit = 100;
// The parts of its timeout for which a write waits before a purge: while GC may help, and when live data fills the
// disks.
constexpr double kTimeoutShareForCollection = 0.5;
constexpr double kTimeoutShareWithoutGarbage = 0.15;
constexpr double kMinCollectableGarbageFraction = 0.02;

Json describe_deleted_volume(const ControlState& state, const VolumeCatalog::Volume& volume) {
  const wire::VolumeRecord& record = volume.get_record();
  return {{"name", strip_export_suffix(record.name())},
          {"entry", record.name()},
          {"tenant", volume.durable.tenant()},
          {"id", record.id()},
          {"size_bytes", record.size_bytes()},
          {"live_bytes", volume.durable.usage().live_bytes()},
          {"stored_bytes", volume.durable.usage().stored_bytes()},
          {"snapshot_count", std::ranges::distance(SnapshotCatalog::list_snapshots(volume))},
          {"clone_count", state.catalog.list_clones(volume).size()},
          {"deleted_unix_seconds", volume.durable.deletion().unix_seconds()},
          {"remaining_seconds", state.trash.get_remaining_retention(volume) / 1s},
          {"is_restorable", volume.is_in_trash()}};
}

Result<const VolumeCatalog::Volume*> find_trash_entry(const Command& command) {
  if (const auto volume = command.find_volume(); volume && (*volume)->is_in_trash()) return volume;
  return make_error(ErrorCode::kNotFound, "volume {} is no longer in the trash",
                    quote_name(*command.get_parameters().trash_entry));
}

// Whether clients have used most of the free space that an ordinary rebuild leaves to them.
bool is_write_headroom_used(const DiskTable& disks) {
  uint64_t headroom_bytes = 0;
  uint64_t free_bytes = 0;
  for (const auto& [id, disk] : disks.get_disks()) {
    if (disk.state != wire::DISK_UP) continue;
    const uint64_t disk_headroom_bytes = get_write_headroom_bytes(disk.capacity_bytes);
    headroom_bytes += disk_headroom_bytes;
    free_bytes += std::min(get_free_bytes(disk, wire::TRAFFIC_CLIENT), disk_headroom_bytes);
  }
  return free_bytes < headroom_bytes / 2;
}

// A purge is final, so it needs a write that would otherwise fail. The rest of the timeout is for freeing the space.
bool are_writes_short_of_space(const ControlState& state) {
  const bool is_nearly_full = is_write_headroom_used(state.disks);
  double wait_seconds = 0;
  for (const auto& [id, journal] : state.journals.get_journals()) {
    if (!journal.report || !state.journals.is_gateway_up(journal)) continue;
    // GC can free just enough to end each prediction of a full cluster, while some writes never get that space.
    if (!journal.report->is_full() && !(is_nearly_full && journal.report->is_writable())) continue;
    for (const auto& [volume, report] : journal.clients.get_reports()) {
      // A failure is reported for some seconds, and the writes of a deleted volume need no space.
      if (const auto* entry = state.catalog.find_volume(volume); entry != nullptr && entry->is_deleted()) continue;
      // That gateway's timeout may be shorter than this controller's.
      if (journal.report->is_full() && journal.report->is_writable() && report.writes().recent_failure_count() > 0)
        return true;
      wait_seconds = std::max(wait_seconds, report.writes().longest_wait_seconds());
    }
  }
  const double used_share = wait_seconds / to_seconds(state.settings.write_timeout);
  return used_share >= kTimeoutShareForCollection ||
         (used_share >= kTimeoutShareWithoutGarbage && is_nearly_full &&
          state.catalog.compute_garbage_fraction() < kMinCollectableGarbageFraction);
}

std::optional<Trash::Shortage> find_space_shortage(const ControlState& state) {
  const PlacementSummary placement = state.placement.get_summary();
  const bool is_full = placement.has_writable_range && are_writes_short_of_space(state);
  if (!is_full && !placement.is_urgently_short_of_space) return std::nullopt;
  Trash::Shortage shortage{.cause = is_full ? PurgeCause::kClusterFull : PurgeCause::kUrgentRepair};
  for (const auto& [id, disk] : state.disks.get_disks()) {
    if (disk.state == wire::DISK_FAILED) continue;
    shortage.used_bytes += disk.used_bytes;
    shortage.capacity_bytes += disk.capacity_bytes;
  }
  for (const auto& [id, journal] : state.journals.get_journals()) {
    if (journal.report) shortage.written_bytes += journal.report->io_totals().writes().size_bytes();
    if (!is_full || !state.journals.is_gateway_up(journal)) continue;
    for (const auto& [volume, report] : journal.clients.get_reports()) {
      shortage.waiting_bytes += report.writes().pending_bytes();
      const std::chrono::duration<double> wait(report.writes().longest_wait_seconds());
      shortage.longest_wait = std::max(shortage.longest_wait, std::chrono::duration_cast<Duration>(wait));
    }
  }
  return shortage;
}

}  // namespace

Task<wire::ApiResponse> serialize_deleted_volumes(const ControlState& state, const wire::ApiRequest& request,
                                                  bool includes_purged) {
  std::vector<VolumeId> ids;
  for (const uint32_t id : request.volume_ids()) ids.push_back(VolumeId{id});
  if (ids.empty()) {
    for (const auto& [name, id] : state.catalog.get_deleted_ids_by_name()) {
      if (includes_purged && !state.catalog.find_volume(id)->is_in_trash()) ids.push_back(id);
    }
    for (const auto& [cursor, id] : state.catalog.get_trash()) ids.push_back(id);
  }
  const auto describe = [&](const VolumeCatalog::Volume& volume) {
    const bool is_listed = includes_purged ? volume.is_deleted() : volume.is_in_trash();
    return is_listed && volume.is_visible_to(request.sender().tenant()) ? describe_deleted_volume(state, volume)
                                                                        : Json();
  };
  co_return co_await serialize_volume_page(state, std::move(ids), describe);
}

Task<Result<Json>> handle_trash_restoration(ControlState& state, Command& command) {
  const VolumeId id = command.get_volume_id();
  std::string name = strip_export_suffix(*command.get_parameters().trash_entry);
  if (command.get_body().contains("name")) {
    CO_ASSIGN_OR_RETURN(name, get_name_field(command.get_body()));
  }
  // A volume has at most one unconfirmed deletion.
  if (const auto deletion = command.is_applied() ? std::nullopt : state.deletions.find_unconfirmed_volume(id))
    CO_RETURN_IF_ERROR(co_await fence_deleted_volume(state, *deletion));
  const auto restore_volume = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const auto* entry, find_trash_entry(command));
    if (state.deletions.find_unconfirmed_volume(id)) return make_error(ErrorCode::kBusy, "it was deleted again");
    Result<> restored = state.catalog.restore_volume(*entry, name);
    if (has_error(restored, ErrorCode::kAlreadyExists)) restored.error().message += ": give another name with --as";
    return restored;
  };
  CO_RETURN_IF_ERROR(co_await apply_with_name(state, command, name, restore_volume));
  CO_RETURN_IF_ERROR(co_await confirm_record(state, id));
  CO_ASSIGN_OR_RETURN(const auto* volume, find_volume_by_id(state, id));
  co_return describe_volume(state, *volume);
}

Task<Result<Json>> handle_trash_entry_purge(ControlState& state, Command& command) {
  co_return command.apply_deletion([&]() -> Result<Json> {
    ASSIGN_OR_RETURN(const auto* entry, find_trash_entry(command));
    Json description = describe_deleted_volume(state, *entry);
    description.update({{"remaining_seconds", 0}, {"is_restorable", false}});
    state.trash.purge_entry(*entry, PurgeCause::kCommand);
    return description;
  });
}

Task<Result<Json>> handle_trash_purge(ControlState& state, Command& command) {
  const std::map<uint64_t, VolumeId>& trash = state.catalog.get_trash();
  size_t purged_count = 0;
  uint64_t cursor = 0;
  for (auto entry = trash.begin(); entry != trash.end() && entry->first <= command.get_binding().catalog_cursor();
       entry = trash.upper_bound(cursor)) {
    cursor = entry->first;
    const VolumeCatalog::Volume& volume = *state.catalog.find_volume(entry->second);
    if (!volume.is_visible_to(command.get_caller_tenant())) continue;
    CO_RETURN_IF_ERROR(command.check_binding());
    state.trash.purge_entry(volume, PurgeCause::kCommand);
    if (++purged_count % kPurgesPerCommit == 0) CO_RETURN_IF_ERROR(co_await state.store.sync(kHolderQuorumTimeout));
  }
  co_return command.apply_deletion([&]() -> Result<Json> { return Json{{"purged_count", purged_count}}; });
}

void maintain_trash(ControlState& state) {
  if (state.catalog.get_trash().empty()) return;
  state.trash.advance_clock(FailureDetector::kTickInterval);
  state.trash.relieve_shortage(find_space_shortage(state));
}

}  // namespace strew::api
