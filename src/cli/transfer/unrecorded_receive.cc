#include "cli/transfer/unrecorded_receive.h"

#include "protocol/receive_names.h"

namespace strew {
namespace {

// The rest of the undo snapshot's origin is that of the snapshot that completes the receive.
constexpr std::string_view kUndoOriginPrefix = "undo:";

std::optional<std::string> find_awaited_origin(const Json& snapshots) {
  const Json* undo = find_snapshot_by(snapshots, "name", kUndoSnapshotName);
  const std::string origin = undo == nullptr ? "" : get_text(*undo, "origin");
  return origin.starts_with(kUndoOriginPrefix) ? std::optional(origin.substr(kUndoOriginPrefix.size())) : std::nullopt;
}

Result<std::optional<RemoteVolume>> find_unrecorded_volume(RemoteVolume::Site& site, const std::string& name) {
  ASSIGN_OR_RETURN(std::optional<RemoteVolume> volume, RemoteVolume::find_optional(site, name));
  if (volume && volume->get_description().contains("receive_id")) return std::nullopt;
  return volume;
}

// The first and the last step of such a receive were renames, and an export name keeps the volume's first name.
bool is_renamed_copy(const RemoteVolume& volume, const std::string& volume_name) {
  const std::string first_name = strip_export_suffix(volume.get_export_name());
  return (first_name == volume_name || first_name == volume_name + kScratchSuffix) &&
         get_count(volume.get_description(), "snapshot_count") > 0 &&
         get_field(volume.get_description(), "clients").empty();
}

Result<> restore_content(RemoteVolume& volume, const std::string& awaited_origin) {
  ASSIGN_OR_RETURN(Json snapshots, volume.list_snapshots());
  if (find_snapshot_by(snapshots, "origin", awaited_origin) == nullptr) {
    RETURN_IF_ERROR(volume.roll_back(kUndoSnapshotName));
    // The receiver's last request may have stored the snapshot just before that rollback, which refuses it afterwards.
    ASSIGN_OR_RETURN(snapshots, volume.list_snapshots());
    if (const Json* received = find_snapshot_by(snapshots, "origin", awaited_origin))
      RETURN_IF_ERROR(volume.roll_back(get_text(*received, "name")));
  }
  return volume.delete_snapshot(kUndoSnapshotName);
}

// The receive began by deleting any volume of this name, and created one for the data beyond the volume's size.
Result<> delete_growth_volume(RemoteVolume::Site& site, const RemoteVolume& staged, const std::string& name) {
  ASSIGN_OR_RETURN(std::optional<RemoteVolume> growth, find_unrecorded_volume(site, name));
  if (!growth || strip_export_suffix(growth->get_export_name()) != name ||
      growth->get_size_bytes() < staged.get_size_bytes() || get_count(growth->get_description(), "snapshot_count") > 0)
    return {};
  const std::string tenant = get_text(growth->get_description(), "tenant");
  if (!tenant.empty() && tenant != get_text(staged.get_description(), "tenant")) return {};
  return growth->remove(/*is_permanent=*/false);
}

}  // namespace

Result<bool> undo_unrecorded_receive(RemoteVolume::Site& site, const std::string& volume_name) {
  ASSIGN_OR_RETURN(std::optional<RemoteVolume> volume, find_unrecorded_volume(site, volume_name + kStagingSuffix));
  if (!volume || RemoteVolume::find(site, volume_name)) return false;
  ASSIGN_OR_RETURN(Json snapshots, volume->list_snapshots());
  if (!find_awaited_origin(snapshots) && !is_renamed_copy(*volume, volume_name)) return false;
  RETURN_IF_ERROR(volume->fence());  // The receiver may still run.
  ASSIGN_OR_RETURN(snapshots, volume->list_snapshots());
  if (const std::optional<std::string> awaited_origin = find_awaited_origin(snapshots)) {
    RETURN_IF_ERROR(delete_growth_volume(site, *volume, volume_name + kScratchSuffix));
    RETURN_IF_ERROR(restore_content(*volume, *awaited_origin));
  }
  RETURN_IF_ERROR(volume->rename(volume_name));
  return true;
}

}  // namespace strew
