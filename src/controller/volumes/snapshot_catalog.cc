#include "controller/volumes/snapshot_catalog.h"

#include <algorithm>

#include "controller/volumes/undecided_roots.h"
#include "protocol/volume_name.h"

namespace strew {
namespace {

constexpr std::string_view kBaseSnapshotName = "(base)";  // It is not valid for any other snapshot.

const stored::Snapshot* find_newest_base(const VolumeCatalog::Volume& volume) {
  for (const stored::Snapshot& snapshot : std::views::reverse(volume.durable.snapshots())) {
    if (snapshot.name() == kBaseSnapshotName) return &snapshot;
  }
  return nullptr;
}

// kMaxVolumeMetadataBytes does not cover the deleted snapshots, so they count as a whole.
size_t count_root_bytes(const stored::Volume& volume) {
  constexpr size_t kFieldHeaderBytes = 5;
  size_t size_bytes = 0;
  for (const stored::Snapshot& snapshot : volume.snapshots())
    size_bytes += snapshot.is_deleted() ? snapshot.ByteSizeLong() + kFieldHeaderBytes : snapshot.root().size();
  return size_bytes;
}

}  // namespace

Result<const stored::Snapshot*> SnapshotCatalog::find_snapshot(const VolumeCatalog::Volume& volume,
                                                               const std::string& name) {
  for (const stored::Snapshot& snapshot : list_snapshots(volume)) {
    if (snapshot.name() == name) return &snapshot;
  }
  return make_error(ErrorCode::kNotFound, "volume {} has no snapshot {}", volume.get_record().name(), quote_name(name));
}

std::string SnapshotCatalog::get_origin(const VolumeCatalog::Volume& volume, const stored::Snapshot& snapshot) {
  if (!snapshot.origin().empty()) return snapshot.origin();
  return fmt::format("{}-{}-{:x}-{}", volume.get_id(), snapshot.created_unix_seconds(), snapshot.request_id(),
                     snapshot.name());
}

Result<> SnapshotCatalog::check_new_snapshot(const VolumeCatalog::Volume& volume, const std::string& name) {
  RETURN_IF_ERROR(validate_name("snapshot", name));
  if (find_snapshot(volume, name)) {
    return make_error(ErrorCode::kAlreadyExists, "volume {} already has a snapshot {}", volume.get_record().name(),
                      quote_name(name));
  }
  if (std::ranges::distance(list_snapshots(volume)) < kMaxSnapshotCount) return {};
  return make_error(ErrorCode::kConflict, "volume {} has reached the limit of {} snapshots: delete one first",
                    volume.get_record().name(), kMaxSnapshotCount);
}

Result<> SnapshotCatalog::check_addition(const VolumeCatalog::Volume& volume, const stored::Snapshot& snapshot) {
  if (!snapshot.is_deleted()) RETURN_IF_ERROR(check_new_snapshot(volume, snapshot.name()));
  if (count_root_bytes(volume.durable) + snapshot.root().size() > kMaxCatalogRootBytes) {
    return make_error(ErrorCode::kConflict,
                      "the index roots of the snapshots of volume {} would exceed {} bytes: delete a snapshot first, "
                      "and flatten or purge its clones",
                      volume.get_record().name(), kMaxCatalogRootBytes);
  }
  return {};
}

Result<> SnapshotCatalog::add_snapshot(const VolumeCatalog::Volume& volume, stored::Snapshot snapshot) {
  RETURN_IF_ERROR(check_addition(volume, snapshot));
  for (const stored::Snapshot& other : volume.durable.snapshots()) {
    if (other.name() == snapshot.name())
      snapshot.set_generation(std::max(snapshot.generation(), other.generation() + 1));
  }
  runtime_.get_logger().info("snapshot_created volume={} name={}", volume.get_id(), snapshot.name());
  catalog_.change_snapshots(volume.get_id(),
                            [&](stored::Volume& durable) { *durable.add_snapshots() = std::move(snapshot); });
  return {};
}

Result<> SnapshotCatalog::delete_snapshot(const VolumeCatalog::Volume& volume, const std::string& name) {
  ASSIGN_OR_RETURN(const stored::Snapshot* snapshot, find_snapshot(volume, name));
  const size_t clone_count = catalog_.get_clones(volume, *snapshot).size();
  runtime_.get_logger().info("snapshot_deleted volume={} name={} clone_count={}", volume.get_id(), name, clone_count);
  if (clone_count > 0) runtime_.count_event("snapshot.retained_for_clones");
  catalog_.change_snapshots(volume.get_id(), [&](stored::Volume& durable) {
    const auto entry =
        std::ranges::find_if(*durable.mutable_snapshots(), [&](const auto& other) { return &other == snapshot; });
    entry->set_is_deleted(true);
    if (clone_count == 0) durable.mutable_snapshots()->erase(entry);
  });
  return {};
}

uint64_t SnapshotCatalog::get_base_content_version(const VolumeCatalog::Volume& volume) {
  const stored::Snapshot* base = find_newest_base(volume);
  return base != nullptr ? base->content_version() : 0;
}

Result<const VolumeCatalog::Volume*> SnapshotCatalog::clone_volume(const VolumeCatalog::Volume& volume,
                                                                   stored::Snapshot capture, const std::string& name,
                                                                   const std::string& tenant) {
  RETURN_IF_ERROR(catalog_.check_new_name(name));
  const stored::Snapshot* found = find_newest_base(volume);
  const bool is_unchanged =
      found != nullptr && (capture.root().empty() ? found->content_version() == capture.content_version()
                                                  : found->root() == capture.root());
  if (!is_unchanged && capture.root().empty()) return make_error(ErrorCode::kBusy, "its clones have changed");
  if (is_unchanged) {
    runtime_.count_event("snapshot.base_shared");
  } else {
    capture.set_name(std::string(kBaseSnapshotName));
    capture.set_is_deleted(true);
    RETURN_IF_ERROR(add_snapshot(volume, capture));
  }
  stored::Snapshot base = *find_newest_base(volume);
  base.set_size_bytes(capture.size_bytes());  // A volume that has grown since has zeros there.
  const auto clone = catalog_.create_clone(name, volume, base, capture.request_id(), tenant);
  if (!clone) catalog_.erase_unused_records(volume.get_id());
  return clone;
}

void SnapshotCatalog::roll_back_volume(const VolumeCatalog::Volume& volume, const stored::Snapshot& snapshot) {
  STREW_CHECK(volume.get_record().journal() == 0);
  runtime_.get_logger().info("volume_rolled_back volume={} snapshot={}", volume.get_id(), snapshot.name());
  runtime_.count_event("snapshot.rolled_back");
  catalog_.change_snapshots(volume.get_id(), [&](stored::Volume& durable) {
    durable.mutable_record()->set_root(snapshot.root());
    add_root_journals(*durable.mutable_record());
    durable.mutable_usage()->set_live_bytes(snapshot.live_bytes());
    durable.mutable_record()->set_rollback_count(durable.record().rollback_count() + 1);
  });
}

bool SnapshotCatalog::can_replace_roots(const VolumeCatalog::Volume& volume,
                                        const wire::SyncSnapshotsRequest& request) const {
  // The captured root would refer to the old copies of the blocks.
  if (captures_.contains(volume.get_id())) return false;
  size_t root_bytes = count_root_bytes(volume.durable);
  const size_t max_root_bytes = std::max(root_bytes, kMaxCatalogRootBytes);  // A deletion can raise the count.
  int64_t previous_index = -1;
  for (const wire::SyncSnapshotsRequest::Replacement& replacement : request.replacements()) {
    const int index = replacement.index();
    if (index <= std::exchange(previous_index, index) || index >= volume.durable.snapshots_size()) return false;
    const stored::Snapshot& snapshot = volume.durable.snapshots(index);
    // A resolution only adds chunks, so the clones lose none.
    const bool is_resolution =
        !list_undecided_journals(snapshot.root()).empty() && list_undecided_journals(replacement.root()).empty();
    if (!is_resolution && !catalog_.get_clones(volume, snapshot).empty()) return false;
    root_bytes += replacement.root().size() - snapshot.root().size();
  }
  return root_bytes <= max_root_bytes;
}

Result<wire::SyncSnapshotsResponse> SnapshotCatalog::sync_snapshots(const wire::SyncSnapshotsRequest& request) {
  const VolumeId id{request.volume()};
  const VolumeCatalog::Volume* volume = catalog_.find_volume(id);
  if (volume == nullptr || volume->get_record().journal() != request.journal() ||
      volume->get_record().epoch() != request.epoch()) {
    return make_error(ErrorCode::kNotOwner, "volume {} is not in journal {} at epoch {}", id, request.journal(),
                      request.epoch());
  }
  if (!request.replacements().empty() && request.revision() == volume->get_record().snapshot_revision()) {
    const bool is_allowed = can_replace_roots(*volume, request);
    // The revision advances after a refusal too, which makes the refusal final.
    catalog_.change_snapshots(id, [&](stored::Volume& durable) {
      if (!is_allowed) return;
      runtime_.count_event("snapshot.roots_replaced");
      for (const auto& replacement : request.replacements()) {
        durable.mutable_snapshots(replacement.index())->set_root(replacement.root());
      }
    });
  }
  return list_snapshot_roots(*volume);
}

wire::SyncSnapshotsResponse SnapshotCatalog::list_snapshot_roots(const VolumeCatalog::Volume& volume) const {
  const VolumeId id = volume.get_id();
  wire::SyncSnapshotsResponse response;
  response.set_revision(volume.get_record().snapshot_revision());
  response.set_is_capturing(captures_.contains(id));
  for (const stored::Snapshot& snapshot : volume.durable.snapshots()) {
    wire::SnapshotRoot& listed = *response.add_snapshots();
    // The suffix hides a deleted snapshot from the exports that ask the owner, and marks it in a loss report.
    listed.set_name(snapshot.is_deleted() ? add_snapshot_suffix(snapshot.name(), snapshot.request_id())
                                          : snapshot.name());
    listed.set_root(snapshot.root());
    listed.set_id(snapshot.request_id());
    listed.set_is_cloned(!catalog_.get_clones(volume, snapshot).empty());
  }
  return response;
}

Result<wire::LocateSnapshotsResponse> SnapshotCatalog::locate_snapshots(
    const wire::LocateSnapshotsRequest& request) const {
  const VolumeCatalog::Volume* volume = catalog_.find_volume(VolumeId{request.volume()});
  if (request.volume() == 0) {
    ASSIGN_OR_RETURN(volume, catalog_.find_volume(request.name()));
  }
  if (volume == nullptr || volume->is_deleted())
    return make_error(ErrorCode::kNotFound, "volume {} was deleted", request.volume());
  wire::LocateSnapshotsResponse response;
  (*response.mutable_volume() = volume->get_record()).clear_root();
  for (const stored::Snapshot& snapshot : list_snapshots(*volume)) {
    auto& listed = *response.add_snapshots();
    listed.set_name(snapshot.name());
    listed.set_id(snapshot.request_id());
    listed.set_size_bytes(snapshot.size_bytes());
    listed.set_root(snapshot.root());
  }
  return response;
}

}  // namespace strew
