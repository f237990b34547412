#include "controller/volumes/volume_catalog.h"

#include <absl/strings/escaping.h>

#include <charconv>

#include "controller/volumes/undecided_roots.h"
#include "protocol/control_epoch.h"
#include "protocol/volume_fence.h"
#include "protocol/volume_name.h"
#include "protocol/volume_traffic.h"

namespace strew {
namespace {

constexpr char kRetiredNamePrefix[] = "retired-name/";
constexpr size_t kExportClusterIdBytes = 4;
constexpr size_t kListPageBytes = 256 * kKiB;

Result<> validate_size(uint64_t size_bytes) {
  if (size_bytes > 0 && size_bytes <= kMaxVolumeBytes && size_bytes % kVolumeSectorBytes == 0) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "size_bytes {} is invalid: it must be a positive multiple of {}, and at most {} ({} TiB)",
                    size_bytes, kVolumeSectorBytes, kMaxVolumeBytes, kMaxVolumeBytes / kTiB);
}

}  // namespace

Task<Result<>> VolumeCatalog::load(std::string cluster_id, std::map<std::string, stored::Volume> records) {
  export_suffix_ = absl::BytesToHexString(cluster_id.substr(0, kExportClusterIdBytes));
  CO_RETURN_IF_ERROR(co_await tenants_.load());
  CO_ASSIGN_OR_RETURN(const auto retired_names, co_await store_.load<stored::RetiredName>(kRetiredNamePrefix));
  for (const stored::RetiredName& retired : retired_names) {
    retired_names_.insert(retired.name());
    if (retired.renamed_volume() != 0) unconfirmed_renames_[retired.name()] = retired;
  }
  CO_ASSIGN_OR_RETURN(const auto counters, co_await store_.load<stored::VolumeCounter>(std::string(kVolumeCounterKey)));
  if (!counters.empty()) counter_ = counters.front();
  if (store_.get_position().term() == 0 && counter_.last_volume() != 0) {
    counter_.set_last_version_1_volume(counter_.last_volume());
    store_.stage_put(kVolumeCounterKey, counter_);  // It commits with the first version of format 2.
  }
  loaded_deletion_cursor_ = counter_.deletion_cursor();
  cursor_ = counter_.min_cursor();
  CO_ASSIGN_OR_RETURN(const auto deletions,
                      co_await store_.load<stored::DeletedVolume>(std::string(kDeletedVolumePrefix)));
  for (const stored::DeletedVolume& deleted : deletions) sweep_records_.add_deleted_volumes(deleted.id(), deleted.id());
  const auto add_absent_volumes = [&](uint32_t after_id, uint32_t last_id) {
    after_id = std::max(after_id, counter_.last_unproven_volume());
    if (after_id < last_id) sweep_records_.add_deleted_volumes(after_id + 1, last_id);
  };
  std::vector<const Volume*> loaded_volumes;
  volumes_.reserve(records.size());
  uint32_t previous_id = 0;
  for (auto& [key, record] : records) {
    const uint32_t id = record.record().id();
    if (id <= previous_id || id > counter_.last_volume()) {
      co_return make_error(ErrorCode::kCorrupt, "volume ID {} is not between {} and last_volume {}", id, previous_id,
                           counter_.last_volume());
    }
    if (!record.tenant().empty()) CO_RETURN_IF_ERROR(tenants_.find_tenant(record.tenant()));
    add_absent_volumes(previous_id, id - 1);
    previous_id = id;
    // A forced recovery may have lost revisions that an owner has applied.
    record.mutable_record()->set_settings_revision(
        std::max(record.record().settings_revision(), get_control_epoch(store_.get_term()) * kControlEpochStride));
    Volume& volume = volumes_.emplace(VolumeId{id}, Volume{std::move(record)}).first->second;
    // Each client attaches the volume, which advances its epoch.
    volume.may_have_version_1_client = id <= counter_.last_version_1_volume() && volume.get_record().epoch() != 0 &&
                                       volume.get_record().fence_count() == 0;
    loaded_volumes.push_back(&volume);
  }
  co_await yield_to_io();
  CO_RETURN_IF_ERROR(co_await attachments_.load());
  co_await yield_to_io();
  for (const Volume* volume : loaded_volumes) {
    add_to_indexes(*volume);
    if (volume->get_record().has_unchecked_chunks()) unchecked_ids_.insert(volume->get_id());
    if (volume->durable.change_cursor() == 0) continue;
    uint64_t& journal_cursor = change_cursors_[JournalId{volume->get_record().journal()}];
    journal_cursor = std::max(journal_cursor, volume->durable.change_cursor());
    cursor_ = std::max(cursor_, journal_cursor);
  }
  add_absent_volumes(previous_id, counter_.last_volume());
  co_return {};
}

const VolumeCatalog::Volume* VolumeCatalog::find_volume(VolumeId id) const {
  const auto found = volumes_.find(id);
  return found == volumes_.end() ? nullptr : &found->second;
}

std::vector<VolumeId> VolumeCatalog::list_all_ids() const {
  std::vector<VolumeId> ids;
  ids.reserve(volumes_.size());
  for (const auto* ids_by_name : {&ids_by_name_, &deleted_ids_by_name_}) {
    for (const auto& [name, id] : *ids_by_name) ids.push_back(id);
  }
  return ids;
}

stored::Volume* VolumeCatalog::find_record(VolumeId id) {
  const auto found = volumes_.find(id);
  return found == volumes_.end() ? nullptr : &found->second.durable;
}

Result<const VolumeCatalog::Volume*> VolumeCatalog::find_volume(const std::string& name,
                                                                bool accepts_earlier_export_name,
                                                                const std::string& caller_tenant) const {
  if (const auto found = ids_by_name_.find(name); found != ids_by_name_.end()) {
    if (const Volume& volume = volumes_.at(found->second); volume.is_visible_to(caller_tenant)) return &volume;
  }
  if (const size_t index = name.find(kExportSeparator); index != std::string::npos) {
    uint32_t id = 0;
    std::from_chars(name.data() + index + 1, name.data() + name.size(), id);
    const Volume* volume = find_volume(VolumeId{id});
    if (volume != nullptr && (volume->is_deleted() || !volume->is_visible_to(caller_tenant))) volume = nullptr;
    if (volume != nullptr && name == volume->get_record().export_name()) return volume;
    if (volume != nullptr && strip_fence_count(name) == strip_fence_count(volume->get_record().export_name())) {
      if (accepts_earlier_export_name) return volume;
      return make_error(ErrorCode::kNotFound, "export name {} does not exist: volume {} was fenced, and now has {}",
                        quote_name(name), volume->get_record().name(), volume->get_record().export_name());
    }
  }
  return make_error(ErrorCode::kNotFound, "volume {} does not exist", quote_name(name));
}

Result<const VolumeCatalog::Volume*> VolumeCatalog::create_volume(const std::string& name, uint64_t size_bytes,
                                                                  uint64_t request_id, const std::string& tenant) {
  stored::Volume durable;
  durable.set_request_id(request_id);
  durable.set_tenant(tenant);
  durable.mutable_record()->set_name(name);
  durable.mutable_record()->set_size_bytes(size_bytes);
  return add_volume(std::move(durable));
}

Result<const VolumeCatalog::Volume*> VolumeCatalog::create_scratch_volume(const std::string& name,
                                                                          const stored::Receive& receive,
                                                                          const std::string& tenant) {
  RETURN_IF_ERROR(check_new_name(receive.volume_name()));
  stored::Volume durable;
  durable.set_tenant(tenant);
  durable.mutable_record()->set_name(name);
  durable.mutable_record()->set_size_bytes(receive.size_bytes());
  *durable.mutable_receive() = receive;
  return add_volume(std::move(durable));
}

Result<const VolumeCatalog::Volume*> VolumeCatalog::create_clone(const std::string& name, const Volume& parent,
                                                                 const stored::Snapshot& snapshot, uint64_t request_id,
                                                                 const std::string& tenant) {
  stored::Volume durable;
  durable.set_request_id(request_id);
  durable.set_tenant(tenant);
  durable.set_parent_volume(parent.get_record().id());
  durable.set_parent_snapshot(snapshot.name());
  durable.set_parent_generation(snapshot.generation());
  durable.mutable_usage()->set_live_bytes(snapshot.live_bytes());
  wire::VolumeRecord& record = *durable.mutable_record();
  record.set_name(name);
  record.set_size_bytes(snapshot.size_bytes());
  record.set_root(snapshot.root());
  record.set_epoch(parent.get_record().epoch() + 1);
  record.set_snapshot_revision(1);
  mark_inherited_entries(durable, snapshot.root());
  add_root_journals(record);
  if (get_clones(parent, snapshot).empty()) change_snapshots(parent.get_id(), [](stored::Volume&) {});
  ASSIGN_OR_RETURN(const Volume* clone, add_volume(std::move(durable)));
  runtime_.count_event("snapshot.cloned");
  return clone;
}

const VolumeCatalog::Volume* VolumeCatalog::find_receiving_volume(const std::string& name) const {
  const auto found = receiving_ids_by_name_.find(name);
  return found == receiving_ids_by_name_.end() ? nullptr : &volumes_.at(found->second);
}

Result<> VolumeCatalog::check_new_name(const std::string& name) const {
  RETURN_IF_ERROR(validate_name("volume", name));
  if (find_receiving_volume(name) != nullptr)
    return make_error(ErrorCode::kAlreadyExists, "volume {} already exists, and is receiving a snapshot", name);
  if (find_volume(name)) return make_error(ErrorCode::kAlreadyExists, "volume {} already exists", quote_name(name));
  return {};
}

Result<const VolumeCatalog::Volume*> VolumeCatalog::add_volume(stored::Volume durable) {
  const std::string name = durable.record().name();
  const uint64_t size_bytes = durable.record().size_bytes();
  RETURN_IF_ERROR(validate_size(size_bytes));
  RETURN_IF_ERROR(check_new_name(name));
  RETURN_IF_ERROR(tenants_.check_quota(durable.tenant(), 1, size_bytes));
  RETURN_IF_ERROR(tenants_.check_deleted_volume_count(durable.tenant()));
  if (volumes_.size() >= kMaxVolumeCount || counter_.last_volume() == UINT32_MAX) {
    return make_error(ErrorCode::kNoSpace, "the cluster has reached its limit of {} volumes, with those in the trash",
                      kMaxVolumeCount);
  }
  const uint32_t id = counter_.last_volume() + 1;
  counter_.set_last_volume(id);
  Volume& volume = volumes_[VolumeId{id}] = {std::move(durable)};
  wire::VolumeRecord& record = *volume.durable.mutable_record();
  record.set_id(id);
  record.set_export_name(fmt::format("{}{}{}-{}", name, kExportSeparator, id, export_suffix_));
  if (retired_names_.contains(name)) set_fence_count(record, 1);
  add_to_indexes(volume);
  // One group, because an allocated ID without a record counts as deleted.
  store_.stage(std::move(
      ChangeGroup().put(kVolumeCounterKey, counter_).put(make_numbered_key(kVolumeKeyPrefix, id), volume.durable)));
  runtime_.get_logger().info("volume_created volume={} name={} size_bytes={}", id, name, size_bytes);
  return &volume;
}

Result<> VolumeCatalog::check_growth(const Volume& volume, uint64_t size_bytes) const {
  RETURN_IF_ERROR(validate_size(size_bytes));
  const wire::VolumeRecord& record = volume.get_record();
  if (size_bytes < record.size_bytes()) {
    return make_error(ErrorCode::kInvalidArgument, "volume {} cannot shrink from {} to {} bytes",
                      quote_name(record.name()), record.size_bytes(), size_bytes);
  }
  return tenants_.check_quota(volume.durable.tenant(), 0, size_bytes - record.size_bytes());
}

Result<> VolumeCatalog::grow_volume(const std::string& name, uint64_t size_bytes) {
  ASSIGN_OR_RETURN(const Volume* volume, find_volume(name));
  RETURN_IF_ERROR(check_growth(*volume, size_bytes));
  set_volume_size(*volume, size_bytes);
  return {};
}

void VolumeCatalog::set_volume_size(const Volume& volume, uint64_t size_bytes) {
  STREW_CHECK(size_bytes >= volume.get_record().size_bytes() || volume.get_record().journal() == 0);
  tenants_.remove_volume(volume.durable);
  change_settings(volume.get_id(), [&](wire::VolumeRecord& record) { record.set_size_bytes(size_bytes); });
  tenants_.add_volume(volume.durable);
}

Result<> VolumeCatalog::assign_volume(const Volume& volume, const std::string& tenant) {
  if (tenant == volume.durable.tenant()) return {};
  RETURN_IF_ERROR(tenants_.check_quota(tenant, 1, volume.get_record().size_bytes()));
  RETURN_IF_ERROR(tenants_.check_deleted_volume_count(tenant));
  tenants_.remove_volume(volume.durable);
  change_volume(volume.get_id(), [&](stored::Volume& durable) { durable.set_tenant(tenant); });
  restart_traffic_counters(volume.get_id());
  tenants_.add_volume(volume.durable);
  return {};
}

Result<> VolumeCatalog::set_limits(const std::string& name, const wire::VolumeLimits& limits) {
  ASSIGN_OR_RETURN(const Volume* found, find_volume(name));
  change_settings(found->get_id(), [&](wire::VolumeRecord& record) { *record.mutable_limits() = limits; });
  return {};
}

void VolumeCatalog::advance_fence(Volume& volume) {
  volume.may_have_version_1_client = false;
  set_fence_count(*volume.durable.mutable_record(), volume.get_record().fence_count() + 1);
  volume.durable.set_fence_cursor(cursor_);
  volume.durable.clear_clients();
  volume.durable.clear_has_unlisted_clients();
  volume.durable.mutable_record()->clear_host_attachments();  // The owner's copies are void under the new fence_count.
}

void VolumeCatalog::fence_volume(const Volume& volume, bool ends_snapshot_exports) {
  STREW_CHECK(!volume.is_deleted());
  retire_name_if_in_use(volume);
  change_record(volume.get_id(), [&](stored::Volume& durable) {
    advance_fence(volumes_.at(volume.get_id()));
    if (ends_snapshot_exports) durable.mutable_record()->set_snapshot_fence_count(durable.record().fence_count());
  });
  runtime_.count_event("controller.volume_fenced");
  runtime_.get_logger().info("volume_fenced volume={} fence_count={}", volume.get_id(),
                             volume.get_record().fence_count());
}

Result<> VolumeCatalog::rename_volume(const Volume& volume, const std::string& new_name) {
  RETURN_IF_ERROR(check_new_name(new_name));
  runtime_.get_logger().info("volume_renamed volume={} name={} previous_name={}", volume.get_id(), new_name,
                             volume.get_record().name());
  const std::string previous_name = volume.get_record().name();
  // A client that used the previous name must not reconnect to the next volume of that name.
  retire_name(previous_name);
  remove_from_indexes(volume);
  change_settings(volume.get_id(), [&](wire::VolumeRecord& record) {
    record.set_name(new_name);
    record.set_requires_export_name(retired_names_.contains(new_name));
  });
  add_to_indexes(volume);
  restart_traffic_counters(volume.get_id());
  if (volume.get_record().journal() == 0) return {};
  stored::RetiredName& retired = unconfirmed_renames_[previous_name];
  retired.set_name(previous_name);
  retired.set_renamed_volume(volume.get_record().id());
  retired.set_settings_revision(volume.get_record().settings_revision());
  store_.stage_put(kRetiredNamePrefix + previous_name, retired);
  return {};
}

VolumeId VolumeCatalog::find_unconfirmed_rename(const std::string& name) const {
  const auto found = unconfirmed_renames_.find(name);
  return found == unconfirmed_renames_.end() ? VolumeId{} : VolumeId{found->second.renamed_volume()};
}

void VolumeCatalog::confirm_renames(VolumeId id, uint64_t settings_revision) {
  std::erase_if(unconfirmed_renames_, [&](const auto& entry) {
    const auto& [name, rename] = entry;
    if (VolumeId{rename.renamed_volume()} != id || rename.settings_revision() > settings_revision) return false;
    stored::RetiredName retired;
    retired.set_name(name);
    store_.stage_put(kRetiredNamePrefix + name, retired);
    return true;
  });
}

void VolumeCatalog::remove_parent(const Volume& clone) {
  const SnapshotKey parent = get_parent_key(clone);
  runtime_.count_event("snapshot.clone_flattened");
  runtime_.get_logger().info("volume_flattened volume={} name={}", clone.get_id(), clone.get_record().name());
  change_snapshots(clone.get_id(), [](stored::Volume& durable) {
    durable.clear_parent_volume();
    durable.clear_parent_snapshot();
    durable.clear_parent_generation();
  });
  if (clones_.contains(parent)) return;
  // The parent's owner may now compact the snapshot.
  change_snapshots(std::get<VolumeId>(parent), [](stored::Volume&) {});
  erase_unused_records(std::get<VolumeId>(parent));
}

// A client that opened the volume by its name would otherwise reconnect to the next volume of that name.
void VolumeCatalog::retire_name_if_in_use(const Volume& volume) {
  const bool is_in_use = volume.durable.has_unlisted_clients() || volume.may_have_version_1_client ||
                         std::ranges::any_of(volume.durable.clients(), &stored::VolumeClient::uses_volume_name);
  if (is_in_use) retire_name(volume.get_record().name());
}

void VolumeCatalog::retire_name(const std::string& name) {
  if (!retired_names_.insert(name).second) return;
  stored::RetiredName retired;
  retired.set_name(name);
  store_.stage_put(kRetiredNamePrefix + retired.name(), retired);
}

void VolumeCatalog::end_pending_deletion(VolumeId id) {
  if (const auto found = volumes_.find(id); found != volumes_.end()) --found->second.pending_deletion_count;
}

void VolumeCatalog::apply_client_flag(VolumeId id, uint32_t fence_count) {
  const Volume* volume = find_volume(id);
  if (volume == nullptr) return;
  if (fence_count < volume->get_record().fence_count()) {
    // A fence has excluded the client, perhaps before the flag was known.
    retire_name(strip_export_suffix(volume->get_record().name()));
  } else if (!volume->durable.has_unlisted_clients()) {
    runtime_.count_event("client_flag.recorded");
    change_clients(id, [](stored::Volume& durable) { durable.set_has_unlisted_clients(true); });
  }
}

void VolumeCatalog::change_volume(VolumeId id, absl::FunctionRef<void(stored::Volume&)> change) {
  Volume& volume = volumes_.at(id);
  change(volume.durable);
  save_volume(volume);
}

void VolumeCatalog::change_receive(VolumeId id, const std::optional<stored::Receive>& receive) {
  Volume& volume = volumes_.at(id);
  remove_from_indexes(volume);
  volume.durable.clear_receive();
  if (receive) *volume.durable.mutable_receive() = *receive;
  add_to_indexes(volume);
  save_volume(volume);
}

void VolumeCatalog::defer_staging(VolumeId id, absl::FunctionRef<void()> changes) {
  STREW_CHECK(std::exchange(deferred_id_, id) == VolumeId{});
  changes();
  deferred_id_ = {};
}

void VolumeCatalog::change_clients(VolumeId id, absl::FunctionRef<void(stored::Volume&)> change) {
  stored::Volume& durable = volumes_.at(id).durable;
  change(durable);
  attachments_.save_attachment(durable);
}

void VolumeCatalog::change_record(VolumeId id, absl::FunctionRef<void(stored::Volume&)> change) {
  record_change(id);
  change_volume(id, change);
}

void VolumeCatalog::change_settings(VolumeId id, absl::FunctionRef<void(wire::VolumeRecord&)> change) {
  change_record(id, [&](stored::Volume& durable) {
    change(*durable.mutable_record());
    durable.mutable_record()->set_settings_revision(durable.record().settings_revision() + 1);
  });
}

void VolumeCatalog::change_snapshots(VolumeId id, absl::FunctionRef<void(stored::Volume&)> change) {
  Volume& volume = volumes_.at(id);
  remove_from_indexes(volume);
  change(volume.durable);
  volume.durable.mutable_record()->set_snapshot_revision(volume.get_record().snapshot_revision() + 1);
  add_to_indexes(volume);
  record_change(volume.get_id());
  save_volume(volume);
}

VolumeCatalog::SnapshotKey VolumeCatalog::get_parent_key(const Volume& clone) {
  return {VolumeId{clone.durable.parent_volume()}, clone.durable.parent_snapshot(), clone.durable.parent_generation()};
}

const std::set<VolumeId>& VolumeCatalog::get_clones(const Volume& volume, const stored::Snapshot& snapshot) const {
  const auto found = clones_.find({volume.get_id(), snapshot.name(), snapshot.generation()});
  return found == clones_.end() ? no_clones_ : found->second;
}

std::vector<const VolumeCatalog::Volume*> VolumeCatalog::list_clones(const Volume& volume) const {
  std::vector<const Volume*> clones;
  for (const stored::Snapshot& snapshot : volume.durable.snapshots()) {
    for (const VolumeId id : get_clones(volume, snapshot)) clones.push_back(&volumes_.at(id));
  }
  return clones;
}

bool VolumeCatalog::has_clones(const Volume& volume) const {
  const auto first = clones_.lower_bound({volume.get_id(), "", 0});
  return first != clones_.end() && std::get<VolumeId>(first->first) == volume.get_id();
}

const stored::Snapshot* VolumeCatalog::find_parent_snapshot(const Volume& clone) const {
  const Volume* parent = find_volume(VolumeId{clone.durable.parent_volume()});
  if (parent == nullptr) return nullptr;
  for (const stored::Snapshot& snapshot : parent->durable.snapshots()) {
    if (get_clones(*parent, snapshot).contains(clone.get_id())) return &snapshot;
  }
  return nullptr;
}

void VolumeCatalog::move_volume(const wire::MoveVolumesRequest::Move& move) {
  const auto found = volumes_.find(VolumeId{move.volume()});
  if (found == volumes_.end()) return;
  Volume& volume = found->second;
  wire::VolumeRecord& record = *volume.durable.mutable_record();
  if (record.journal() != move.from_journal() || record.epoch() != move.from_epoch()) return;
  if (move.has_client_flag()) apply_client_flag(volume.get_id(), move.client_flag());
  remove_from_owner_indexes(volume);
  record.set_journal(move.to_journal());
  record.set_epoch(move.from_epoch() + 1);
  if (move.has_root()) {
    record.set_root(move.root());
    record.set_has_unchecked_chunks(move.has_unchecked_chunks());
    save_volume(volume);
  } else {
    // Before an adoption, only the former owner knew which of its chunks were incomplete.
    if (move.from_journal() != 0) record.set_has_unchecked_chunks(true);
    attachments_.save_attachment(volume.durable);
  }
  if (record.has_unchecked_chunks()) {
    unchecked_ids_.insert(volume.get_id());
  } else {
    unchecked_ids_.erase(volume.get_id());
  }
  add_to_owner_indexes(volume);
}

void VolumeCatalog::replace_root(const wire::MoveVolumesRequest::Move& offload) {
  const Volume* volume = find_volume(VolumeId{offload.volume()});
  if (volume == nullptr) return;
  const wire::VolumeRecord& record = volume->get_record();
  if (record.journal() != offload.from_journal() || record.epoch() != offload.from_epoch()) return;
  // A late request must not replace a newer root, which the journal may no longer have.
  if (record.offloaded_root_epoch() == record.epoch() && record.offloaded_root_sequence() >= offload.root_sequence())
    return;
  change_volume(volume->get_id(), [&](stored::Volume& durable) {
    durable.mutable_record()->set_root(offload.root());
    durable.mutable_record()->set_offloaded_root_epoch(offload.from_epoch());
    durable.mutable_record()->set_offloaded_root_sequence(offload.root_sequence());
  });
}

void VolumeCatalog::record_usage(JournalId reporter, const wire::GatewayHeartbeatRequest::VolumeUsage& usage) {
  const auto found = volumes_.find(VolumeId{usage.volume()});
  if (found == volumes_.end() || JournalId{found->second.get_record().journal()} != reporter) return;
  found->second.is_usage_reported = true;
  // The reporter serves the volume, so has_unchecked_chunks of its heartbeats covers it from now on.
  unchecked_ids_.erase(found->first);
  // The index counts an overwritten block twice until it has read the page of the old one.
  (*found->second.durable.mutable_usage() = usage)
      .set_live_bytes(std::min(usage.live_bytes(), found->second.get_record().size_bytes()));
}

double VolumeCatalog::compute_garbage_fraction() const {
  uint64_t stored_bytes = 1;
  uint64_t garbage_bytes = 0;
  for (const auto& [id, volume] : volumes_) {
    stored_bytes += volume.durable.usage().stored_bytes();
    if (volume.get_record().journal() != 0) garbage_bytes += volume.durable.usage().garbage_bytes();
  }
  return static_cast<double>(garbage_bytes) / static_cast<double>(stored_bytes);
}

void VolumeCatalog::add_traffic(const wire::VolumeTraffic& traffic) {
  const auto found = volumes_.find(VolumeId{traffic.volume()});
  if (found == volumes_.end()) {
    const auto erased = erased_volume_tenants_.find(VolumeId{traffic.volume()});
    if (erased != erased_volume_tenants_.end() && tenants_.find_tenant(erased->second))
      add_volume_traffic(tenants_.get_traffic(erased->second), traffic);
    return;
  }
  add_volume_traffic(found->second.traffic, traffic);
  if (const std::string& tenant = found->second.durable.tenant(); !tenant.empty())
    add_volume_traffic(tenants_.get_traffic(tenant), traffic);
}

wire::ListJournalVolumesResponse VolumeCatalog::list_volumes(JournalId journal, VolumeId after) const {
  wire::ListJournalVolumesResponse response;
  if (!has_volumes(journal)) return response;
  const std::set<VolumeId>& ids = ids_by_journal_.at(journal);
  auto id = ids.upper_bound(after);
  for (size_t page_bytes = 0; id != ids.end() && page_bytes < kListPageBytes; ++id) {
    page_bytes += (*response.add_volumes() = volumes_.at(*id).get_record()).ByteSizeLong();
  }
  response.set_has_more(id != ids.end());
  return response;
}

bool VolumeCatalog::has_changes(JournalId journal, uint64_t cursor) const {
  const auto found = change_cursors_.find(journal);
  return cursor < loaded_deletion_cursor_ || (found != change_cursors_.end() && found->second > cursor);
}

void VolumeCatalog::transfer_changes(JournalId journal, JournalId recoverer) {
  if (const auto entry = change_cursors_.extract(journal)) {
    change_cursors_[recoverer] = std::max(change_cursors_[recoverer], entry.mapped());
  }
}

void VolumeCatalog::add_to_indexes(const Volume& volume) {
  const wire::VolumeRecord& record = volume.get_record();
  const VolumeId id{record.id()};
  STREW_CHECK(volume.is_deleted() == is_deleted(record));
  (volume.is_deleted() ? deleted_ids_by_name_ : ids_by_name_)[record.name()] = id;
  if (volume.is_receiving())
    STREW_CHECK(receiving_ids_by_name_.emplace(volume.durable.receive().volume_name(), id).second);
  tenants_.add_volume(volume.durable);
  if (volume.is_in_trash()) STREW_CHECK(trash_.emplace(volume.durable.fence_cursor(), id).second);
  if (volume.durable.parent_volume() != 0) clones_[get_parent_key(volume)].insert(id);
  add_to_owner_indexes(volume);
}

void VolumeCatalog::add_to_owner_indexes(const Volume& volume) {
  const wire::VolumeRecord& record = volume.get_record();
  const VolumeId id{record.id()};
  if (record.journal() != 0) {
    ids_by_journal_[JournalId{record.journal()}].insert(id);
  } else if (!record.root().empty() || record.has_unchecked_chunks()) {
    detached_volumes_.add_volume(id, runtime_.now());
  }
}

void VolumeCatalog::remove_from_indexes(const Volume& volume) {
  const wire::VolumeRecord& record = volume.get_record();
  const VolumeId id{record.id()};
  (volume.is_deleted() ? deleted_ids_by_name_ : ids_by_name_).erase(record.name());
  if (volume.is_receiving()) receiving_ids_by_name_.erase(volume.durable.receive().volume_name());
  tenants_.remove_volume(volume.durable);
  if (volume.is_in_trash()) trash_.erase(volume.durable.fence_cursor());
  if (const auto clones = clones_.find(get_parent_key(volume)); clones != clones_.end()) {
    clones->second.erase(id);
    if (clones->second.empty()) clones_.erase(clones);
  }
  remove_from_owner_indexes(volume);
}

void VolumeCatalog::remove_from_owner_indexes(const Volume& volume) {
  const VolumeId id = volume.get_id();
  detached_volumes_.remove_volume(id);
  const auto siblings = ids_by_journal_.find(JournalId{volume.get_record().journal()});
  if (siblings == ids_by_journal_.end()) return;
  siblings->second.erase(id);
  if (siblings->second.empty()) ids_by_journal_.erase(siblings);
}

void VolumeCatalog::record_change(VolumeId id) {
  stored::Volume& durable = volumes_.at(id).durable;
  durable.set_change_cursor(change_cursors_[JournalId{durable.record().journal()}] = ++cursor_);
}

void VolumeCatalog::save_volume(const Volume& volume) {
  if (volume.get_id() == deferred_id_) return;
  store_.stage_put(make_numbered_key(kVolumeKeyPrefix, volume.get_record().id()), volume.durable);
  attachments_.forget_volume(volume.get_id());
}

}  // namespace strew
