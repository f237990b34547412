#include "controller/http/space_api.h"

#include "controller/http/client_reports.h"
#include "controller/http/space_summary.h"

namespace strew::api {
namespace {

constexpr size_t kSummedVolumesPerYield = 10'000;

struct VolumeSums {
  void add_volume(const VolumeCatalog::Volume& volume) {
    const auto& usage = volume.durable.usage();
    if (volume.is_deleted()) {
      (volume.is_in_trash() ? trash_bytes : retained_bytes) += usage.stored_bytes();
      return;
    }
    provisioned_bytes += volume.get_record().size_bytes();
    // A volume's live_bytes would count a shared block once for each clone.
    live_bytes += usage.stored_bytes() - std::min(usage.stored_bytes(), usage.snapshot_bytes() + usage.garbage_bytes());
    snapshot_bytes += usage.snapshot_bytes();
    garbage_bytes += usage.garbage_bytes();
  }

  uint64_t provisioned_bytes = 0;
  uint64_t live_bytes = 0;
  uint64_t snapshot_bytes = 0;
  uint64_t garbage_bytes = 0;
  uint64_t trash_bytes = 0;
  uint64_t retained_bytes = 0;
};

uint64_t to_data_bytes(uint64_t raw_bytes) { return raw_bytes / kFragmentCount * kDataFragmentCount; }

uint64_t find_max_machine_used_bytes(const DiskTable& disks) {
  std::map<MachineId, uint64_t> machines;
  uint64_t max_bytes = 0;
  for (const auto& [id, disk] : disks.get_disks()) {
    if (disk.state != wire::DISK_FAILED) max_bytes = std::max(max_bytes, machines[disk.machine] += disk.used_bytes);
  }
  return max_bytes;
}

}  // namespace

Task<Json> describe_space(const ControlState& state) {
  co_await wait_for_first_usages(state);
  VolumeSums sums;
  size_t outdated_count = 0;
  size_t visited_count = 0;
  for (const VolumeId id : state.catalog.list_all_ids()) {
    if (++visited_count % kSummedVolumesPerYield == 0) co_await yield_to_io();
    const VolumeCatalog::Volume* volume = state.catalog.find_volume(id);
    if (volume == nullptr) continue;
    sums.add_volume(*volume);
    if (!is_usage_current(state, *volume)) ++outdated_count;
  }
  const SpaceSummary space = summarize_space(state);
  const auto add_free_bytes = [&](uint64_t raw_bytes) {
    return space.free_bytes ? Json(to_data_bytes(raw_bytes) + to_data_bytes(*space.free_bytes)) : Json();
  };
  co_return Json{{"usable_bytes", add_free_bytes(space.used_bytes)},
                 {"used_bytes", to_data_bytes(space.used_bytes)},
                 {"free_bytes", add_free_bytes(0)},
                 {"live_bytes", sums.live_bytes},
                 {"snapshot_bytes", sums.snapshot_bytes},
                 {"garbage_bytes", sums.garbage_bytes},
                 {"trash_bytes", sums.trash_bytes},
                 {"retained_for_clones_bytes", sums.retained_bytes},
                 {"provisioned_bytes", sums.provisioned_bytes},
                 {"machine_rebuild_bytes", to_data_bytes(find_max_machine_used_bytes(state.disks))},
                 {"raw_capacity_bytes", space.capacity_bytes},
                 {"outdated_volume_count", outdated_count}};
}

}  // namespace strew::api
