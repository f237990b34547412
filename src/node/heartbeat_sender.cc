#include "node/heartbeat_sender.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "base/version.h"
#include "protocol/conversions.h"
#include "protocol/journal_quorums.h"
#include "protocol/key_methods.h"
#include "protocol/membership_methods.h"

namespace strew {
namespace {

bool belongs_to_other_cluster(const Disk& disk, std::string_view cluster_id) {
  const Superblock* superblock = disk.find_superblock();
  return superblock != nullptr && superblock->cluster_id_size != 0 && superblock->get_cluster_id() != cluster_id;
}

}  // namespace

Task<> HeartbeatSender::run() {
  Event& disk_changed = disks_.get_change_event();
  // Disks that open within one heartbeat interval register together.
  const TimePoint first_deadline = runtime_.now() + settings_.heartbeat_interval;
  while (std::ranges::any_of(disks_.get_disks(), &Disk::is_opening) && co_await disk_changed.wait(first_deadline)) {
    disk_changed.reset();
  }
  Result<> previous_result;
  while (true) {
    const TimePoint next_time = runtime_.now() + settings_.heartbeat_interval;
    disk_changed.reset();
    const Result<> result = co_await send_heartbeat();
    if (!result && (previous_result || previous_result.error().code != result.error().code)) {
      runtime_.get_logger().warn("heartbeat_failed cause={:?}", result.error().message);
    }
    previous_result = result;
    co_await disk_changed.wait(next_time);
  }
}

Task<Result<>> HeartbeatSender::send_heartbeat() {
  refuse_disks_of_other_clusters();
  const wire::NodeHeartbeatRequest request = make_request(choose_cluster_id());
  const auto reply = co_await controller_.call(kNodeHeartbeat, request);
  if (!reply) {
    if (reply.error().code != ErrorCode::kUnavailable) ++refusal_count_;
    if (refusal_count_ == 0) std::ranges::for_each(disks_.get_disks(), &Disk::resume_cached_registration);
    co_return std::unexpected(reply.error());
  }
  if (reply->cluster_id().empty() || reply->cluster_id().size() > Superblock().cluster_id.size() ||
      (!cluster_id_.empty() && reply->cluster_id() != cluster_id_)) {
    co_return make_error(ErrorCode::kConflict, "the reply's cluster_id of {} bytes is invalid or has changed",
                         reply->cluster_id().size());
  }
  cluster_id_ = reply->cluster_id();
  runtime_.get_version_gate().record_active_version(reply->active_cluster_version());
  if (reply->has_data_key_digest()) data_keys_.start_sync(reply->data_key_digest());
  disks_.apply_membership(*reply);
  peers_.apply_heartbeat_reply(*reply);
  refuse_disks_of_other_clusters();
  for (const auto& disk : disks_.get_disks()) {
    const Superblock* superblock = disk->find_superblock();
    if (superblock == nullptr) continue;
    const std::string_view uuid = to_string_view(superblock->uuid);
    // The controller has not checked a disk for a rollback if it opened after the request was made.
    const auto report = std::ranges::find(request.disks(), uuid, &wire::NodeHeartbeatRequest::Disk::uuid);
    if (report == request.disks().end() || report->reopen_count() != disk->get_reopen_count()) continue;
    const auto entry = std::ranges::find(reply->disks(), uuid, &wire::NodeHeartbeatResponse::Disk::uuid);
    if (entry != reply->disks().end() && entry->id() != 0) disk->apply_heartbeat_reply(*reply, *entry);
  }
  co_return {};
}

// Until a controller has answered, each refusal makes the node try the next of the clusters that its disks name.
std::string HeartbeatSender::choose_cluster_id() const {
  if (!cluster_id_.empty()) return cluster_id_;
  const std::set<std::string>& candidates = disks_.get_disk_cluster_ids();
  return candidates.empty() ? "" : *std::next(candidates.begin(), refusal_count_ % candidates.size());
}

void HeartbeatSender::refuse_disks_of_other_clusters() {
  if (cluster_id_.empty()) return;
  for (const auto& disk : disks_.get_disks()) {
    if (belongs_to_other_cluster(*disk, cluster_id_)) disk->refuse("the disk belongs to another cluster");
  }
}

wire::NodeHeartbeatRequest HeartbeatSender::make_request(const std::string& cluster_id) const {
  wire::NodeHeartbeatRequest request;
  request.set_machine_name(settings_.name);
  request.set_address(settings_.get_advertised_address());
  request.set_start_id(start_id_);
  request.set_rack(settings_.rack);
  request.set_version(get_version());
  *request.mutable_keys() = make_key_report(settings_.cluster_key);
  *request.mutable_cluster_versions() = to_wire(runtime_.get_version_gate().get_supported_versions());
  disks_.get_eraser().fill_heartbeat(request);
  request.set_cluster_id(cluster_id);
  *request.mutable_transfers() = peers_.take_report();
  absl::btree_set<JournalId> renewed_journals;
  for (const auto& disk : disks_.get_disks()) {
    if (belongs_to_other_cluster(*disk, cluster_id)) continue;
    wire::NodeHeartbeatRequest::Disk& report = *request.add_disks();
    disk->fill_heartbeat(report);
    if (const Superblock* superblock = disk->find_superblock()) {
      report.set_control_version(disk->get_control_version());
      request.set_control_version(std::max(request.control_version(), report.control_version()));
      if (disk->is_opening()) report.set_start_generation(superblock->generation);
    }
    if (!disk->check_open()) continue;
    for (const JournalId journal :
         disk->get_lanes().list_journals_renewed_since(runtime_.now() - kRenewalReportPeriod)) {
      renewed_journals.insert(journal);
    }
  }
  for (const JournalId journal : renewed_journals) request.add_renewed_journals(std::to_underlying(journal));
  return request;
}

}  // namespace strew
