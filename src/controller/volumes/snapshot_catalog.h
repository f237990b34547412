// The snapshots of the volumes in the catalog, and the clones and rollbacks that are made from them.
//
// Invariants:
// - A snapshot is stored only from the root of a detached volume, or from a capture by the volume's current owner
//   that this term asked for and still awaits. So an owner that is told of no capture has seen every snapshot.
// - The root of a snapshot that has clones never changes. If it or its volume is deleted, the record stays.
// - A volume's snapshot_revision advances whenever its owner would get another listing.
#pragma once

#include <functional>
#include <ranges>

#include "controller/volumes/volume_catalog.h"
#include "protocol/volume_constants.h"

namespace strew {

inline constexpr int kMaxSnapshotCount = 100;  // Without the deleted ones.
// A volume is one value in etcd, with its own root and those of all of its snapshots. This is the rest of the
// value: names, numbers, credentials and attachments.
inline constexpr size_t kMaxVolumeMetadataBytes = 20 * kKiB;
static_assert(2 * kMaxCatalogRootBytes + kMaxVolumeMetadataBytes <= ChangeGroup::kMaxBytes);

class SnapshotCatalog {
 public:
  SnapshotCatalog(Runtime& runtime, VolumeCatalog& catalog) : runtime_(runtime), catalog_(catalog) {}

  // Returns a range of the volume's snapshots that are not deleted, oldest first.
  static auto list_snapshots(const VolumeCatalog::Volume& volume) {
    return volume.durable.snapshots() | std::views::filter(std::not_fn(&stored::Snapshot::is_deleted));
  }
  // The pointers are valid until the volume next changes.
  static Result<const stored::Snapshot*> find_snapshot(const VolumeCatalog::Volume& volume, const std::string& name);
  // Two snapshots with the same origin have the same content, in any cluster.
  static std::string get_origin(const VolumeCatalog::Volume& volume, const stored::Snapshot& snapshot);
  // Checks the name and the number of snapshots.
  static Result<> check_new_snapshot(const VolumeCatalog::Volume& volume, const std::string& name);

  // A volume has at most one capture at a time.
  bool begin_capture(VolumeId id) { return captures_.insert(id).second; }
  void end_capture(VolumeId id) { captures_.erase(id); }

  static Result<> check_addition(const VolumeCatalog::Volume& volume, const stored::Snapshot& snapshot);
  // It fails only if check_addition does.
  Result<> add_snapshot(const VolumeCatalog::Volume& volume, stored::Snapshot snapshot);
  Result<> delete_snapshot(const VolumeCatalog::Volume& volume, const std::string& name);
  // A base is the snapshot, deleted from the start, through which a volume itself is cloned. The clones of an unchanged
  // volume share its newest base. Returns 0 if the volume has none.
  static uint64_t get_base_content_version(const VolumeCatalog::Volume& volume);
  // capture has no root if it matched that version. Returns kBusy if the base has been erased since.
  Result<const VolumeCatalog::Volume*> clone_volume(const VolumeCatalog::Volume& volume, stored::Snapshot capture,
                                                    const std::string& name, const std::string& tenant);
  // Requires a detached volume.
  void roll_back_volume(const VolumeCatalog::Volume& volume, const stored::Snapshot& snapshot);
  // The caller checks that the journal is open.
  Result<wire::SyncSnapshotsResponse> sync_snapshots(const wire::SyncSnapshotsRequest& request);
  wire::SyncSnapshotsResponse list_snapshot_roots(const VolumeCatalog::Volume& volume) const;
  Result<wire::LocateSnapshotsResponse> locate_snapshots(const wire::LocateSnapshotsRequest& request) const;
  bool is_capturing(VolumeId id) const { return captures_.contains(id); }

 private:
  bool can_replace_roots(const VolumeCatalog::Volume& volume, const wire::SyncSnapshotsRequest& request) const;

  Runtime& runtime_;
  VolumeCatalog& catalog_;
  std::set<VolumeId> captures_;
};

}  // namespace strew
