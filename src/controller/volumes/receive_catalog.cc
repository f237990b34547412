#include "controller/volumes/receive_catalog.h"

#include "protocol/receive_names.h"

namespace strew {
namespace {

Result<const stored::Snapshot*> find_base(const VolumeCatalog::Volume& volume, const stored::Receive& receive) {
  for (const stored::Snapshot& snapshot : SnapshotCatalog::list_snapshots(volume)) {
    if (SnapshotCatalog::get_origin(volume, snapshot) == receive.base_origin()) return &snapshot;
  }
  return make_error(ErrorCode::kConflict, "volume {} does not have the stream's base, whose origin is {:?}",
                    receive.volume_name(), receive.base_origin());
}

}  // namespace

Result<> ReceiveCatalog::check_active(const Volume& volume, const std::string& id) {
  const stored::Receive& receive = volume.durable.receive();
  if (volume.is_receiving() && receive.id() == id && !receive.is_aborted()) return {};
  return make_error(ErrorCode::kConflict, "receive {} of volume {} was aborted, or has ended", id,
                    volume.is_receiving() ? receive.volume_name() : volume.get_record().name());
}

Result<> ReceiveCatalog::check_temporary_name(const std::string& name) const {
  if (!has_error(catalog_.check_new_name(name), ErrorCode::kAlreadyExists)) return {};
  return make_error(ErrorCode::kConflict,
                    "the receive needs the name {}, and another volume has it: rename or delete that volume", name);
}

Result<> ReceiveCatalog::start_full(const stored::Receive& receive, const std::string& tenant) {
  STREW_CHECK(receive.base_origin().empty());
  const std::string name = receive.volume_name() + kScratchSuffix;
  if (!catalog_.check_new_name(receive.volume_name())) {
    return make_error(ErrorCode::kAlreadyExists, "volume {} exists: send with --from, or choose a new name",
                      receive.volume_name());
  }
  RETURN_IF_ERROR(check_temporary_name(name));
  ASSIGN_OR_RETURN(const Volume* volume, catalog_.create_scratch_volume(name, receive, tenant));
  runtime_.get_logger().info("receive_started volume={} id={}", volume->get_id(), receive.id());
  return {};
}

Result<> ReceiveCatalog::check_increment(const Volume& volume, const stored::Receive& receive) const {
  const std::string& name = volume.get_record().name();
  const uint64_t size_bytes = volume.get_record().size_bytes();
  if (volume.is_receiving() || name != receive.volume_name())
    return make_error(ErrorCode::kConflict, "volume {} does not have the name {}", name, receive.volume_name());
  RETURN_IF_ERROR(find_base(volume, receive));
  if (receive.snapshot_name() == kUndoSnapshotName || SnapshotCatalog::find_snapshot(volume, kUndoSnapshotName))
    return make_error(ErrorCode::kConflict, "a receive needs the snapshot name {} for itself", kUndoSnapshotName);
  if (SnapshotCatalog::find_snapshot(volume, receive.snapshot_name()))
    return make_error(ErrorCode::kConflict, "volume {} has another snapshot named {}", name, receive.snapshot_name());
  if (std::ranges::distance(SnapshotCatalog::list_snapshots(volume)) + 2 > kMaxSnapshotCount) {
    return make_error(ErrorCode::kConflict, "a receive needs 2 of the {} snapshots of volume {}: delete some first",
                      kMaxSnapshotCount, name);
  }
  if (size_bytes > receive.size_bytes()) {
    return make_error(ErrorCode::kConflict, "volume {} is larger than the stream's snapshot: resize the source to {}",
                      name, size_bytes);
  }
  RETURN_IF_ERROR(catalog_.check_growth(volume, receive.size_bytes()));
  return check_temporary_name(name + kStagingSuffix);
}

Result<> ReceiveCatalog::start_increment(const Volume& volume, const stored::Receive& receive) {
  RETURN_IF_ERROR(check_increment(volume, receive));
  catalog_.defer_staging(volume.get_id(), [&] {
    catalog_.fence_volume(volume);
    catalog_.change_receive(volume.get_id(), receive);
  });
  STREW_CHECK(catalog_.rename_volume(volume, receive.volume_name() + kStagingSuffix));
  runtime_.get_logger().info("receive_started volume={} id={}", volume.get_id(), receive.id());
  return {};
}

Result<> ReceiveCatalog::prepare_increment(const Volume& volume, stored::Snapshot capture) {
  stored::Receive receive = volume.durable.receive();
  STREW_CHECK(volume.is_receiving() && !receive.is_aborted() && !receive.has_undo_snapshot());
  capture.set_name(kUndoSnapshotName);
  RETURN_IF_ERROR(find_base(volume, receive));
  RETURN_IF_ERROR(SnapshotCatalog::check_addition(volume, capture));
  RETURN_IF_ERROR(catalog_.check_growth(volume, receive.size_bytes()));
  catalog_.defer_staging(volume.get_id(), [&] {
    STREW_CHECK(snapshots_.add_snapshot(volume, std::move(capture)));
    snapshots_.roll_back_volume(volume, *find_base(volume, receive).value());
    catalog_.set_volume_size(volume, receive.size_bytes());
  });
  receive.set_has_undo_snapshot(true);
  catalog_.change_receive(volume.get_id(), receive);
  return {};
}

Result<> ReceiveCatalog::commit(const Volume& volume, stored::Snapshot capture) {
  const stored::Receive& receive = volume.durable.receive();
  STREW_CHECK(volume.is_receiving() && !receive.is_aborted());
  if (!receive.base_origin().empty() && !receive.has_undo_snapshot())
    return make_error(ErrorCode::kConflict, "the start of receive {} has not finished", receive.id());
  capture.set_name(receive.snapshot_name());
  capture.set_origin(receive.origin());
  RETURN_IF_ERROR(SnapshotCatalog::check_addition(volume, capture));
  runtime_.get_logger().info("receive_committed volume={} id={}", volume.get_id(), receive.id());
  end_receive(volume, [&] { STREW_CHECK(snapshots_.add_snapshot(volume, std::move(capture))); });
  return {};
}

void ReceiveCatalog::abort_increment(const Volume& volume) {
  stored::Receive receive = volume.durable.receive();
  STREW_CHECK(volume.is_receiving() && !receive.base_origin().empty());
  receive.set_is_aborted(true);
  catalog_.defer_staging(volume.get_id(), [&] { catalog_.change_receive(volume.get_id(), receive); });
  catalog_.fence_volume(volume);
}

void ReceiveCatalog::undo_increment(const Volume& volume) {
  STREW_CHECK(volume.is_receiving() && volume.durable.receive().is_aborted());
  runtime_.get_logger().info("receive_undone volume={} id={}", volume.get_id(), volume.durable.receive().id());
  end_receive(volume, [&] {
    if (!volume.durable.receive().has_undo_snapshot()) return;
    const stored::Snapshot& undo = *SnapshotCatalog::find_snapshot(volume, kUndoSnapshotName).value();
    snapshots_.roll_back_volume(volume, undo);
    catalog_.set_volume_size(volume, undo.size_bytes());
  });
}

void ReceiveCatalog::end_receive(const Volume& volume, absl::FunctionRef<void()> last_changes) {
  const stored::Receive receive = volume.durable.receive();
  catalog_.defer_staging(volume.get_id(), [&] {
    last_changes();
    if (receive.has_undo_snapshot()) STREW_CHECK(snapshots_.delete_snapshot(volume, kUndoSnapshotName));
    catalog_.fence_volume(volume);
    catalog_.change_receive(volume.get_id(), std::nullopt);
  });
  STREW_CHECK(catalog_.rename_volume(volume, receive.volume_name()));
}

}  // namespace strew
