// The volumes: their names, sizes, owners, roots and parents.
//
// Invariants:
// - A volume ID is never reused, and an export name contains it. An export name is never a valid volume name.
// - Each change of a volume's journal advances its epoch.
// - A clone's epochs are above those of all chunks that it inherits, so the serials in one index are distinct.
// - A deleted volume keeps its record while it is in the trash or has clones, and a deleted snapshot while it has
//   clones. Gateways, repair and sweep treat both like any other. No name opens them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/settings.h"
#include "controller/store/leader_store.h"
#include "controller/volumes/attachment_log.h"
#include "controller/volumes/detached_volume_queue.h"
#include "controller/volumes/sweep_record_table.h"
#include "controller/volumes/tenant_table.h"
#include "protocol/volume_service.pb.h"

namespace strew {

inline constexpr std::string_view kVolumeKeyPrefix = "volume/";
inline constexpr std::string_view kDeletedVolumePrefix = "deleted-volume/";
inline constexpr uint64_t kVolumeSectorBytes = 512;
inline constexpr uint64_t kMaxVolumeBytes = 16 * kTiB;
inline constexpr size_t kMaxVolumeCount = 1'000'000;

class VolumeCatalog {
 public:
  struct Volume {
    stored::Volume durable;
    // durable.usage() follows the gateway's reports, and is stored only along with another change.
    bool is_usage_reported = false;  // In this term.
    wire::VolumeTraffic traffic;     // Since the start of this term.
    // Format version 1 recorded no clients, and the volume has not been fenced since.
    bool may_have_version_1_client = false;
    uint32_t pending_deletion_count = 0;  // The requests that may yet delete it on an answer from its owner.

    VolumeId get_id() const { return VolumeId{get_record().id()}; }
    const wire::VolumeRecord& get_record() const { return durable.record(); }
    bool is_deleted() const { return durable.has_deletion(); }
    bool is_in_trash() const { return is_deleted() && !durable.deletion().is_purged(); }
    bool is_receiving() const { return durable.has_receive() && !is_deleted(); }
    // An empty tenant stands for a caller that sees all volumes.
    bool is_visible_to(const std::string& tenant) const { return tenant.empty() || tenant == durable.tenant(); }
  };

  VolumeCatalog(Runtime& runtime, const ControllerSettings& settings, LeaderStore& store,
                SweepRecordTable& sweep_records)
      : runtime_(runtime),
        store_(store),
        sweep_records_(sweep_records),
        detached_volumes_(settings.detached_volume_timeout) {}

  // Takes the decoded volume records of the store, by key.
  Task<Result<>> load(std::string cluster_id, std::map<std::string, stored::Volume> records);

  // The pointers are valid until the volume's record is erased. Only this overload finds a deleted volume.
  const Volume* find_volume(VolumeId id) const;
  // name is a volume name or an export name. An earlier export name is one that a fence has replaced.
  Result<const Volume*> find_volume(const std::string& name, bool accepts_earlier_export_name = false,
                                    const std::string& caller_tenant = {}) const;
  // Whether the volume has no record and is from a state of format version 1. Nothing reads or sweeps its chunks.
  bool is_absence_unproven(VolumeId id) const {
    return std::to_underlying(id) <= counter_.last_unproven_volume() && find_volume(id) == nullptr;
  }
  // These two are disjoint. The name of a deleted volume is NAME~ID.
  const std::map<std::string, VolumeId>& get_ids_by_name() const { return ids_by_name_; }
  const std::map<std::string, VolumeId>& get_deleted_ids_by_name() const { return deleted_ids_by_name_; }
  std::vector<VolumeId> list_all_ids() const;
  // By the fence_cursor of the deletion, so the oldest entry is first.
  const std::map<uint64_t, VolumeId>& get_trash() const { return trash_; }
  uint32_t get_last_volume_id() const { return counter_.last_volume(); }

  // Returns the volume of the unfinished receive that has reserved name, or null.
  const Volume* find_receiving_volume(const std::string& name) const;

  Result<> check_new_name(const std::string& name) const;
  Result<const Volume*> create_volume(const std::string& name, uint64_t size_bytes, uint64_t request_id,
                                      const std::string& tenant);
  // Creates the volume of a receive that has no base.
  Result<const Volume*> create_scratch_volume(const std::string& name, const stored::Receive& receive,
                                              const std::string& tenant);
  Result<const Volume*> create_clone(const std::string& name, const Volume& parent, const stored::Snapshot& snapshot,
                                     uint64_t request_id, const std::string& tenant);
  // tenant may be empty.
  Result<> assign_volume(const Volume& volume, const std::string& tenant);
  Result<> check_growth(const Volume& volume, uint64_t size_bytes) const;
  Result<> grow_volume(const std::string& name, uint64_t size_bytes);
  // A smaller size_bytes requires a detached volume whose root has no block beyond it.
  void set_volume_size(const Volume& volume, uint64_t size_bytes);
  Result<> set_limits(const std::string& name, const wire::VolumeLimits& limits);
  // Changes the export name and forgets the clients and the attached hosts.
  void fence_volume(const Volume& volume, bool ends_snapshot_exports = false);
  // The export name stays, so that clients can reconnect.
  Result<> rename_volume(const Volume& volume, const std::string& new_name);
  // Returns the volume that an owner may still know by this previous name, or 0. The volume may be deleted.
  VolumeId find_unconfirmed_rename(const std::string& name) const;
  // Records that no gateway can answer from a record of the volume below settings_revision.
  void confirm_renames(VolumeId id, uint64_t settings_revision);
  // Requires a clone that needs no chunk of another volume.
  void remove_parent(const Volume& clone);
  // Fences the volume and frees its name. Unless is_permanent, it is then in the trash.
  void delete_volume(const Volume& volume, const stored::VolumeDeletion& deletion, bool is_permanent);
  // Both require a volume in the trash. A restored volume has a new export name.
  Result<> restore_volume(const Volume& volume, const std::string& name);
  void purge_volume(const Volume& volume);
  // Erases the volume's deleted snapshots that have no clones, and a purged volume that has no snapshot left. It
  // continues with the parent of an erased volume.
  void erase_unused_records(VolumeId id);
  void begin_pending_deletion(VolumeId id) { ++volumes_.at(id).pending_deletion_count; }
  void end_pending_deletion(VolumeId id);
  // Takes the flag of a root: the volume has had a client of fence_count whose record no controller took.
  void apply_client_flag(VolumeId id, uint32_t fence_count);
  // Later volumes of this name open only by their export name.
  void retire_name(const std::string& name);
  // Applies a change to an existing volume that leaves its name, parent, journal and root as they are.
  void change_volume(VolumeId id, absl::FunctionRef<void(stored::Volume&)> change);
  // Replaces or removes the record of the volume's unfinished receive.
  void change_receive(VolumeId id, const std::optional<stored::Receive>& receive);
  // Calls changes without staging the volume's record. The caller's next change of the volume, which follows without a
  // suspension, stages them all as one value, so they commit together whatever the record's size.
  void defer_staging(VolumeId id, absl::FunctionRef<void()> changes);
  // As change_volume, for a change to its clients alone.
  void change_clients(VolumeId id, absl::FunctionRef<void(stored::Volume&)> change);
  // As change_volume, and makes the volume's owner read its record again.
  void change_record(VolumeId id, absl::FunctionRef<void(stored::Volume&)> change);
  // As change_record, for the fields that settings_revision covers.
  void change_settings(VolumeId id, absl::FunctionRef<void(wire::VolumeRecord&)> change);
  // Applies a change to an existing volume, advances its snapshot_revision, and tells its owner.
  void change_snapshots(VolumeId id, absl::FunctionRef<void(stored::Volume&)> change);
  // Deleted clones are included, for as long as they have a record.
  const std::set<VolumeId>& get_clones(const Volume& volume, const stored::Snapshot& snapshot) const;
  std::vector<const Volume*> list_clones(const Volume& volume) const;
  bool has_clones(const Volume& volume) const;
  // Returns null unless the volume is a clone.
  const stored::Snapshot* find_parent_snapshot(const Volume& clone) const;
  // Applies the move if the volume has its from_journal and from_epoch. The caller checks the journals.
  void move_volume(const wire::MoveVolumesRequest::Move& move);
  void replace_root(const wire::MoveVolumesRequest::Move& offload);
  void record_usage(JournalId reporter, const wire::GatewayHeartbeatRequest::VolumeUsage& usage);
  // The part of all stored bytes that GC can free. A volume without an owner has no GC.
  double compute_garbage_fraction() const;
  void add_traffic(const wire::VolumeTraffic& traffic);

  bool has_volumes(JournalId journal) const { return ids_by_journal_.contains(journal); }
  wire::ListJournalVolumesResponse list_volumes(JournalId journal, VolumeId after) const;

  TenantTable& get_tenants() { return tenants_; }
  const TenantTable& get_tenants() const { return tenants_; }
  DetachedVolumeQueue& get_detached_volumes() { return detached_volumes_; }
  // The volumes that a former owner may have left with chunks of only 10 fragments, and that no heartbeat has covered
  // since.
  const std::set<VolumeId>& get_unchecked_volumes() const { return unchecked_ids_; }

  // Advances with each change that an owner must learn of. It stays valid in later terms.
  uint64_t get_cursor() const { return cursor_; }
  // Whether a volume of the journal was deleted or changed after the cursor.
  bool has_changes(JournalId journal, uint64_t cursor) const;
  // The journal's recoverer inherits its changes, which it may not have been notified of yet.
  void transfer_changes(JournalId journal, JournalId recoverer);

 private:
  // A volume, and the name and generation of one of its snapshots.
  using SnapshotKey = std::tuple<VolumeId, std::string, uint32_t>;

  static SnapshotKey get_parent_key(const Volume& clone);
  void erase_volume(const Volume& volume);
  Result<const Volume*> add_volume(stored::Volume durable);
  // Precedes the staging of the volume, or of counter_ if the volume is deleted.
  void record_change(VolumeId id);
  stored::Volume* find_record(VolumeId id);
  void retire_name_if_in_use(const Volume& volume);
  // Changes the memory only. It follows record_change.
  void advance_fence(Volume& volume);
  // The name and the tenant identify a volume's metrics, so a new series must not start with the total of another.
  void restart_traffic_counters(VolumeId id) { volumes_.at(id).traffic.Clear(); }
  void add_to_indexes(const Volume& volume);
  void remove_from_indexes(const Volume& volume);
  // The part of those two that depends on the record's journal, root and has_unchecked_chunks.
  void add_to_owner_indexes(const Volume& volume);
  void remove_from_owner_indexes(const Volume& volume);
  void save_volume(const Volume& volume);

  Runtime& runtime_;
  LeaderStore& store_;
  SweepRecordTable& sweep_records_;
  std::string export_suffix_;
  stored::VolumeCounter counter_;
  absl::node_hash_map<VolumeId, Volume> volumes_;  // Its order is not deterministic.
  AttachmentLog attachments_{store_, std::bind_front(&VolumeCatalog::find_record, this)};
  TenantTable tenants_{store_};
  std::map<std::string, VolumeId> ids_by_name_;
  std::map<std::string, VolumeId> deleted_ids_by_name_;
  std::map<std::string, VolumeId> receiving_ids_by_name_;  // By the reserved name.
  VolumeId deferred_id_{};
  std::map<uint64_t, VolumeId> trash_;
  absl::flat_hash_map<JournalId, std::set<VolumeId>> ids_by_journal_;  // No set is empty.
  std::map<SnapshotKey, std::set<VolumeId>> clones_;                   // No set is empty.
  const std::set<VolumeId> no_clones_;
  // The tenants of erased volumes, whose gateways may still report traffic. The queue has the end of each entry.
  std::map<VolumeId, std::string> erased_volume_tenants_;
  std::deque<std::pair<TimePoint, VolumeId>> erased_volume_expiries_;
  std::set<std::string> retired_names_;
  std::map<std::string, stored::RetiredName> unconfirmed_renames_;  // By the previous name.
  DetachedVolumeQueue detached_volumes_;
  std::set<VolumeId> unchecked_ids_;
  uint64_t cursor_ = 0;
  uint64_t loaded_deletion_cursor_ = 0;  // The journals of the volumes that earlier terms deleted are unknown.
  absl::flat_hash_map<JournalId, uint64_t> change_cursors_;
};

}  // namespace strew
