// The part of VolumeCatalog that deletes, restores and erases volumes.
//
// A record is erased before the snapshot that it needs, so that every prefix of the staged changes is a valid state.
#include "controller/volumes/volume_catalog.h"
#include "protocol/volume_fence.h"

namespace strew {

void VolumeCatalog::delete_volume(const Volume& volume, const stored::VolumeDeletion& deletion, bool is_permanent) {
  STREW_CHECK(!volume.is_deleted());
  const VolumeId id = volume.get_id();
  const VolumeId parent{volume.durable.parent_volume()};
  retire_name_if_in_use(volume);
  runtime_.get_logger().info("volume_deleted volume={} name={} is_permanent={}", id, volume.get_record().name(),
                             is_permanent);
  if (is_permanent && !has_clones(volume)) {
    erase_volume(volume);
    return erase_unused_records(parent);
  }
  remove_from_indexes(volume);
  change_settings(id, [&](wire::VolumeRecord& record) {
    Volume& deleted = volumes_.at(id);
    advance_fence(deleted);
    record.set_deletion_fence_count(record.fence_count());
    record.set_name(fmt::format("{}{}{}", record.name(), kExportSeparator, id));
    *deleted.durable.mutable_deletion() = deletion;
  });
  add_to_indexes(volume);
  if (is_permanent) purge_volume(volume);
}

Result<> VolumeCatalog::restore_volume(const Volume& volume, const std::string& name) {
  STREW_CHECK(volume.is_in_trash());
  RETURN_IF_ERROR(check_new_name(name));
  RETURN_IF_ERROR(tenants_.check_quota(volume.durable.tenant(), 1, volume.get_record().size_bytes()));
  const VolumeId id = volume.get_id();
  remove_from_indexes(volume);
  change_settings(id, [&](wire::VolumeRecord& record) {
    advance_fence(volumes_.at(id));
    volumes_.at(id).durable.clear_deletion();
    record.set_name(name);
  });
  add_to_indexes(volume);
  restart_traffic_counters(id);
  runtime_.count_event("trash.volume_restored");
  runtime_.get_logger().info("volume_restored volume={} name={}", id, name);
  return {};
}

void VolumeCatalog::purge_volume(const Volume& volume) {
  STREW_CHECK(volume.is_in_trash());
  const VolumeId id = volume.get_id();
  const VolumeId parent{volume.durable.parent_volume()};
  if (!has_clones(volume)) {
    erase_volume(volume);
    return erase_unused_records(parent);
  }
  change_snapshots(id, [](stored::Volume& durable) {
    durable.mutable_deletion()->set_is_purged(true);
    for (stored::Snapshot& snapshot : *durable.mutable_snapshots()) snapshot.set_is_deleted(true);
  });
  erase_unused_records(id);
}

void VolumeCatalog::erase_unused_records(VolumeId id) {
  const Volume* volume = find_volume(id);
  while (volume != nullptr && volume->durable.deletion().is_purged() && !has_clones(*volume)) {
    runtime_.count_event("trash.retained_volume_erased");
    const VolumeId parent{volume->durable.parent_volume()};
    erase_volume(*volume);
    volume = find_volume(parent);
  }
  const auto is_unused = [&](const stored::Snapshot& snapshot) {
    return snapshot.is_deleted() && get_clones(*volume, snapshot).empty();
  };
  if (volume == nullptr || std::ranges::none_of(volume->durable.snapshots(), is_unused)) return;
  change_snapshots(volume->get_id(), [&](stored::Volume& durable) {
    auto& snapshots = *durable.mutable_snapshots();
    snapshots.erase(std::remove_if(snapshots.begin(), snapshots.end(), is_unused), snapshots.end());
  });
}

void VolumeCatalog::erase_volume(const Volume& volume) {
  STREW_CHECK(!has_clones(volume));
  // The parent's owner may now compact the snapshot.
  if (const auto siblings = clones_.find(get_parent_key(volume));
      siblings != clones_.end() && siblings->second.size() == 1)
    change_snapshots(VolumeId{volume.durable.parent_volume()}, [](stored::Volume&) {});
  const uint32_t id = volume.get_record().id();
  runtime_.get_logger().info("volume_erased volume={} name={}", id, volume.get_record().name());
  if (volume.get_record().journal() != 0) {
    record_change(VolumeId{id});
    counter_.set_deletion_cursor(cursor_);
  }
  counter_.set_min_cursor(cursor_);
  // Gateways report at least every 10 s.
  constexpr Duration kLateTrafficPeriod = 5min;
  while (!erased_volume_expiries_.empty() && erased_volume_expiries_.front().first < runtime_.now()) {
    erased_volume_tenants_.erase(erased_volume_expiries_.front().second);
    erased_volume_expiries_.pop_front();
  }
  if (!volume.durable.tenant().empty()) {
    erased_volume_tenants_[VolumeId{id}] = volume.durable.tenant();
    erased_volume_expiries_.emplace_back(runtime_.now() + kLateTrafficPeriod, VolumeId{id});
  }
  attachments_.forget_volume(VolumeId{id});
  remove_from_indexes(volume);
  volumes_.erase(VolumeId{id});
  unchecked_ids_.erase(VolumeId{id});
  sweep_records_.add_deleted_volumes(id, id);
  ChangeGroup group;
  group.put(kVolumeCounterKey, counter_).erase(make_numbered_key(kVolumeKeyPrefix, id));
  if (id <= counter_.last_unproven_volume()) {
    stored::DeletedVolume deleted;
    deleted.set_id(id);
    group.put(make_numbered_key(kDeletedVolumePrefix, id), deleted);
  }
  store_.stage(std::move(group));
}

}  // namespace strew
