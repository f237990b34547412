#include "controller/volumes/loss_catalog.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "controller/volumes/undecided_roots.h"
#include "protocol/loss_limits.h"
#include "protocol/loss_report.h"

namespace strew {
namespace {

// Repair finds the same chunk at each attempt on its range.
constexpr Duration kSuspectRepeatInterval = 1min;

using Serials = google::protobuf::RepeatedField<uint64_t>;

bool contains_serial(const Serials& serials, uint64_t serial) { return std::ranges::binary_search(serials, serial); }

bool is_listed(const wire::VolumeLoss& loss, uint64_t serial) {
  return contains_serial(loss.suspect_serials(), serial) || contains_serial(loss.report().lost_serials(), serial) ||
         contains_serial(loss.report().accepted_serials(), serial) ||
         contains_serial(loss.report().unrepairable_serials(), serial);
}

void insert_serial(Serials& serials, uint64_t serial) {
  serials.Add(serial);
  std::inplace_merge(serials.begin(), serials.end() - 1, serials.end());
}

// Whether the index of the volume or of one of its snapshots may mark blocks as lost.
bool may_mark_lost_blocks(const wire::VolumeLoss& loss) {
  return loss.has_lost_writes() || has_lost_blocks(loss.report());
}

int count_replaceable_chunks(const wire::LossReport& report) {
  return report.accepted_serials_size() + report.unrepairable_serials_size();
}

bool has_more_unreadable_blocks(const wire::LossReport& previous, const wire::LossReport& current) {
  std::map<uint64_t, uint32_t> previous_counts;
  for (const auto& damage : previous.damage()) previous_counts[damage.serial()] = damage.unreadable_block_count();
  return std::ranges::any_of(current.damage(), [&](const wire::LossReport::ChunkDamage& damage) {
    return damage.unreadable_block_count() > previous_counts[damage.serial()];
  });
}

// Adds what an older release did not record about the undecided entries of a clone, a rollback or a snapshot.
void upgrade_undecided_roots(VolumeCatalog& catalog, VolumeId id) {
  stored::Volume upgraded = catalog.find_volume(id)->durable;
  bool has_changed = add_root_journals(*upgraded.mutable_record());
  if (const stored::Snapshot* snapshot = catalog.find_parent_snapshot(*catalog.find_volume(id)))
    has_changed |= mark_inherited_entries(upgraded, snapshot->root());
  if (has_changed) catalog.change_snapshots(id, [&](stored::Volume& durable) { durable = std::move(upgraded); });
}

}  // namespace

void LossCatalog::index_losses() {
  std::set<VolumeId> undecided_ids;  // A parent precedes its clones.
  for (const VolumeId id : catalog_.list_all_ids()) {
    const stored::Volume& durable = catalog_.find_volume(id)->durable;
    index_loss(id, durable.record().loss());
    std::set<uint64_t> journals = list_snapshot_journals(durable);
    journals.merge(list_undecided_journals(durable.record().root()));
    for (const uint64_t journal : journals) journals_.add_dependent_volume(JournalId{journal}, id);
    if (!journals.empty()) undecided_ids.insert(id);
  }
  for (const VolumeId id : undecided_ids) {
    upgrade_undecided_roots(catalog_, id);
    catalog_.get_detached_volumes().skip_delay(id, runtime_.now());
  }
}

void LossCatalog::index_loss(VolumeId id, const wire::VolumeLoss& loss) {
  for (const uint64_t journal : loss.undecided().journals()) journals_.add_dependent_volume(JournalId{journal}, id);
  if (loss.retained_serial() != 0 || loss.undecided().size_bytes() > 0 || has_unavailable_data(loss.report())) {
    affected_ids_.insert(id);
  } else {
    affected_ids_.erase(id);
  }
  if (!loss.report().damage().empty() || count_replaceable_chunks(loss.report()) > 0) {
    damaged_ids_.insert(id);
  } else {
    damaged_ids_.erase(id);
  }
  if (loss.suspect_serials().empty()) {
    suspected_ids_.erase(id);
  } else {
    suspected_ids_.insert(id);
  }
}

void LossCatalog::add_suspect(const ChunkId& id, bool is_last_report) {
  if (runtime_.now() - recent_suspects_start_time_ > kSuspectRepeatInterval) {
    recent_suspects_.clear();
    recent_suspects_start_time_ = runtime_.now();
  }
  const VolumeCatalog::Volume* volume = catalog_.find_volume(id.volume);
  if (volume == nullptr) return;
  if (recent_suspects_.insert(id).second ||
      (is_last_report && !is_listed(volume->get_record().loss(), id.get_serial()))) {
    add_suspect_serial(*volume, id.get_serial());
  }
}

void LossCatalog::request_full_audits(uint64_t request_number) {
  runtime_.count_event("loss.full_audits_requested");
  runtime_.get_logger().error("full_audits_requested cause=\"more than 4 disks of a range were rolled back\"");
  for (const VolumeId id : catalog_.list_all_ids()) {
    const VolumeCatalog::Volume& volume = *catalog_.find_volume(id);
    if (volume.get_record().journal() == 0 && volume.get_record().root().empty()) continue;
    wire::VolumeLoss loss = volume.get_record().loss();
    Serials& serials = *loss.mutable_suspect_serials();
    serials.erase(std::remove_if(serials.begin(), serials.end(), is_full_audit_serial), serials.end());
    insert_serial(serials, kFirstFullAuditSerial + request_number % UINT32_MAX);
    save_loss(volume, loss);
  }
}

void LossCatalog::add_suspect_serial(const VolumeCatalog::Volume& origin, uint64_t serial) {
  for (std::vector<const VolumeCatalog::Volume*> remaining{&origin}; !remaining.empty();) {
    const VolumeCatalog::Volume& volume = *remaining.back();
    remaining.pop_back();
    std::ranges::copy(catalog_.list_clones(volume), std::back_inserter(remaining));
    wire::VolumeLoss loss = volume.get_record().loss();
    if (loss.suspect_serials_size() >= kMaxListedLostChunks || is_listed(loss, serial)) continue;
    insert_serial(*loss.mutable_suspect_serials(), serial);
    save_loss(volume, loss);
  }
}

void LossCatalog::inherit_suspects(const VolumeCatalog::Volume& clone, const VolumeCatalog::Volume& parent) {
  const wire::VolumeLoss& parent_loss = parent.get_record().loss();
  const wire::LossReport& report = parent_loss.report();
  std::set<uint64_t> serials;
  for (const Serials* list : {&parent_loss.suspect_serials(), &report.lost_serials(), &report.accepted_serials(),
                              &report.unrepairable_serials()}) {
    serials.insert(list->begin(), list->end());
  }
  if (may_mark_lost_blocks(parent_loss)) serials.insert(kLostWritesSerial);
  wire::VolumeLoss loss = clone.get_record().loss();
  for (const uint64_t serial : serials) {
    if (loss.suspect_serials_size() < kMaxListedLostChunks && !contains_serial(loss.suspect_serials(), serial)) {
      insert_serial(*loss.mutable_suspect_serials(), serial);
    }
  }
  if (!serials.empty()) save_loss(clone, loss);
}

void LossCatalog::request_rollback_audit(const VolumeCatalog::Volume& volume) {
  wire::VolumeLoss loss = volume.get_record().loss();
  if (!may_mark_lost_blocks(loss) || contains_serial(loss.suspect_serials(), kLostWritesSerial)) return;
  insert_serial(*loss.mutable_suspect_serials(), kLostWritesSerial);
  save_loss(volume, loss);
}

Result<wire::VolumeRecord> LossCatalog::apply_report(const wire::ReportLossRequest& request) {
  ASSIGN_OR_RETURN(const JournalTable::Journal* reporter, journals_.get_open_journal(request.journal()));
  const VolumeCatalog::Volume* volume = catalog_.find_volume(VolumeId{request.volume()});
  if (volume == nullptr) return make_error(ErrorCode::kNotFound, "volume ID {} does not exist", request.volume());
  const wire::VolumeRecord& record = volume->get_record();
  // A recoverer already uses the epoch that the adoption will record.
  if (journals_.find_serving_journal(JournalId{record.journal()}) != reporter || request.epoch() < record.epoch()) {
    return make_error(ErrorCode::kNotOwner, "journal {} does not serve volume {} at epoch {}", request.journal(),
                      request.volume(), request.epoch());
  }
  // A delayed request must not list a journal again.
  if (request.has_undecided() && request.revision() != record.loss().revision()) return record;
  update_loss(*volume, request);
  return record;
}

void LossCatalog::update_loss(const VolumeCatalog::Volume& volume, const wire::ReportLossRequest& request) {
  const wire::VolumeLoss& previous = volume.get_record().loss();
  wire::VolumeLoss loss = previous;
  loss.clear_suspect_serials();
  for (const uint64_t serial : previous.suspect_serials()) {
    if (!contains_serial(request.checked_serials(), serial)) loss.add_suspect_serials(serial);
  }
  if (request.has_report() && request.revision() == loss.revision()) *loss.mutable_report() = request.report();
  if (request.has_undecided()) *loss.mutable_undecided() = request.undecided();
  if (loss.undecided().journals().empty()) loss.clear_undecided();
  const bool has_new_loss = request.has_lost_writes() ||
                            !std::ranges::includes(previous.report().lost_serials(), loss.report().lost_serials());
  if (has_new_loss) {
    loss.set_has_lost_writes(loss.has_lost_writes() || request.has_lost_writes());
    loss.set_retained_serial(std::max(loss.retained_serial(), request.next_serial()));
    runtime_.count_event("loss.recorded");
    runtime_.get_logger().error("data_lost volume={} has_lost_writes={} lost_chunk_count={}", volume.get_id(),
                                loss.has_lost_writes(), loss.report().lost_serials_size());
  } else if (!loss.has_lost_writes() && loss.report().lost_serials().empty()) {
    loss.clear_retained_serial();
  }
  if (!has_new_loss && loss.SerializeAsString() == previous.SerializeAsString()) return;
  loss.set_revision(loss.revision() + 1);
  save_loss(volume, loss, has_new_loss || has_more_unreadable_blocks(previous.report(), loss.report()));
}

bool LossCatalog::accept_loss(const VolumeCatalog::Volume& volume) {
  wire::VolumeLoss loss = volume.get_record().loss();
  if (loss.retained_serial() == 0) return false;
  wire::LossReport& report = *loss.mutable_report();
  for (const uint64_t serial : report.lost_serials()) insert_serial(*report.mutable_accepted_serials(), serial);
  report.clear_lost_serials();
  loss.clear_has_lost_writes();
  // The acceptance marks blocks as lost, which a pending audit would take for those of a snapshot. This serial is last.
  if (contains_serial(loss.suspect_serials(), kLostWritesSerial)) loss.mutable_suspect_serials()->RemoveLast();
  loss.clear_retained_serial();
  loss.set_revision(loss.revision() + 1);
  runtime_.get_logger().warn("loss_accepted volume={} lost_bytes={}", volume.get_id(), report.lost_bytes());
  save_loss(volume, loss);
  return true;
}

void LossCatalog::save_loss(const VolumeCatalog::Volume& volume, const wire::VolumeLoss& loss, bool has_grown) {
  catalog_.change_record(volume.get_id(), [&](stored::Volume& durable) {
    *durable.mutable_record()->mutable_loss() = loss;
    if (has_grown) durable.set_loss_cursor(durable.change_cursor());
  });
  index_loss(volume.get_id(), loss);
}

std::vector<const VolumeCatalog::Volume*> LossCatalog::list_affected_volumes() const {
  return find_volumes(affected_ids_);
}

std::vector<const VolumeCatalog::Volume*> LossCatalog::list_damaged_volumes() const {
  return find_volumes(damaged_ids_);
}

std::vector<const VolumeCatalog::Volume*> LossCatalog::find_volumes(const std::set<VolumeId>& ids) const {
  std::vector<const VolumeCatalog::Volume*> volumes;
  for (const VolumeId id : ids) {
    if (const VolumeCatalog::Volume* volume = catalog_.find_volume(id)) volumes.push_back(volume);
  }
  return volumes;
}

bool is_snapshot_damaged(const VolumeCatalog::Volume& volume, const stored::Snapshot& snapshot) {
  return std::ranges::count(volume.get_record().loss().report().snapshots(), snapshot.name()) > 0;
}

std::string describe_pending_rewrite(const VolumeCatalog::Volume& volume) {
  return fmt::format(
      "volume {} refers to {} chunks without redundancy: their blocks are being copied, which needs free space; "
      "flatten or delete the clones of its damaged snapshots, and purge those in the trash",
      volume.get_record().name(), count_replaceable_chunks(volume.get_record().loss().report()));
}

std::vector<const VolumeCatalog::Volume*> LossCatalog::list_suspected_volumes() const {
  std::vector<const VolumeCatalog::Volume*> volumes = find_volumes(suspected_ids_);
  // A detached volume without a root refers to no chunk, and is offered to no gateway.
  std::erase_if(volumes, [](const VolumeCatalog::Volume* volume) {
    return volume->get_record().journal() == 0 && volume->get_record().root().empty();
  });
  return volumes;
}

std::string describe_loss_problem(const VolumeCatalog::Volume& volume) {
  const wire::VolumeLoss& loss = volume.get_record().loss();
  const wire::LossReport& report = loss.report();
  if (loss.retained_serial() == 0 && has_unavailable_data(report)) {
    return fmt::format(
        "volume {} has {} unavailable bytes and {} unavailable snapshots; see `strew loss list`, then restore the "
        "silent or failed disks, or run `strew disk remove --force` for those that are destroyed",
        volume.get_record().name(), report.unavailable_bytes(), report.unavailable_snapshots_size());
  }
  if (loss.retained_serial() == 0) {
    return fmt::format(
        "reads of {} bytes of volume {} wait for journal {} unless they are overwritten; see `strew loss list`",
        loss.undecided().size_bytes(), volume.get_record().name(), fmt::join(loss.undecided().journals(), " and "));
  }
  std::vector<std::string> causes;
  if (loss.has_lost_writes()) causes.emplace_back("writes in its journal or blocks of a damaged snapshot");
  if (!report.lost_serials().empty()) causes.push_back(fmt::format("{} chunks", report.lost_serials_size()));
  const std::string snapshots =
      report.snapshots().empty() ? ""
                                 : fmt::format(", and snapshots are damaged ({})", fmt::join(report.snapshots(), ", "));
  const std::string unavailable =
      report.unavailable_bytes() == 0 ? "" : fmt::format(", {} more are unavailable", report.unavailable_bytes());
  return fmt::format(
      "volume {0} has lost {1}: {2} bytes are known to return EIO{3}{4}; see `strew loss list`, then restore the disks "
      "or run `strew loss accept {0}`",
      volume.get_record().name(), fmt::join(causes, " and "), report.lost_bytes(), unavailable, snapshots);
}

}  // namespace strew
