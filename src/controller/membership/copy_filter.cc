#include "controller/membership/copy_filter.h"

#include <algorithm>
#include <set>

namespace strew {
namespace {

const std::string& get_reported_uuid(const DiskRegistry::DiskReport& report) {
  return report.uuid().empty() ? report.loading_uuid() : report.uuid();
}

// A node of 0.3.0 reports no generation for a disk that is loading.
bool is_stale_copy(const DiskRegistry::DiskReport& report, const DiskRegistry::Disk& original) {
  if (original.is_failed() || (report.uuid().empty() && !report.has_start_generation())) return false;
  return DiskRegistry::get_found_generation(report) < original.progress.generation();
}

}  // namespace

Task<> CopyFilter::probe_originals(const wire::NodeHeartbeatRequest& request) {
  std::set<MachineId> originals;
  const auto add_original = [&](const stored::Machine& machine) {
    const MachineId id{machine.id()};
    if (machine.address() != request.address() && !machine.is_silent() && !detector_.is_start_running(id)) {
      originals.insert(id);
    }
  };
  if (const DiskRegistry::Machine* named = registry_.find_machine(request.machine_name())) add_original(named->record);
  for (const DiskReport& report : request.disks()) {
    const DiskRegistry::Disk* disk = registry_.find_disk(get_reported_uuid(report));
    if (disk == nullptr || disk->record.is_removed()) continue;
    add_original(registry_.get_machines().at(disk->get_machine()).record);
  }
  TaskScope probes(runtime_);
  for (const MachineId id : originals) probes.spawn(detector_.send_probe(id, MachineId{}));
  co_await probes.join();
}

Result<> CopyFilter::refuse_copies(wire::NodeHeartbeatRequest& request) const {
  const DiskRegistry::Machine* sender = registry_.find_machine(request);
  bool has_refused_disk = false;
  for (DiskReport& report : *request.mutable_disks()) {
    const std::string cause = find_refusal_cause(request, sender, report);
    if (cause.empty()) continue;
    runtime_.count_event("controller.cloned_disk_refused");
    has_refused_disk = true;
    report.clear_uuid();
    report.clear_loading_uuid();
    report.set_failure(cause);
    if (report.has_control_version()) report.set_control_version(0);
  }
  if (has_refused_disk && std::ranges::any_of(request.disks(), &DiskReport::has_control_version)) {
    request.set_control_version(
        std::ranges::max_element(request.disks(), {}, &DiskReport::control_version)->control_version());
  }
  if (!registry_.is_registration(request)) return {};
  RETURN_IF_ERROR(detector_.check_identity_is_unused(request));
  sender = registry_.find_machine(request);
  return sender == nullptr ? Result<>() : check_machine_is_current(request, *sender);
}

Result<> CopyFilter::check_machine_is_current(const wire::NodeHeartbeatRequest& request,
                                              const DiskRegistry::Machine& machine) const {
  const stored::Machine& record = machine.record;
  if (record.address() == request.address() || !detector_.may_return(MachineId{record.id()})) return {};
  const auto is_unidentified = [](const DiskReport& report) { return get_reported_uuid(report).empty(); };
  if (std::ranges::all_of(request.disks(), is_unidentified) &&
      std::ranges::any_of(request.disks(), DiskRegistry::is_opening)) {
    return make_error(ErrorCode::kConflict, "it has the name of machine {} at {}, and none of its disks is open yet",
                      record.name(), record.address());
  }
  for (const DiskReport& report : request.disks()) {
    const DiskRegistry::Disk* disk = registry_.find_disk(get_reported_uuid(report));
    if (disk == nullptr || !is_stale_copy(report, *disk)) continue;
    runtime_.count_event("controller.stale_machine_refused");
    return make_error(ErrorCode::kConflict,
                      "{} is an older copy of disk {} of machine {} at {}, which may return: start the node at that "
                      "address, or wait for the machine's grace period to end",
                      report.path(), disk->get_id(), record.name(), record.address());
  }
  return {};
}

std::string CopyFilter::find_refusal_cause(const wire::NodeHeartbeatRequest& request,
                                           const DiskRegistry::Machine* sender, const DiskReport& report) const {
  const std::string& uuid = get_reported_uuid(report);
  if (uuid.empty()) return {};
  if (report.uuid().empty()) {
    const auto open_disk = std::ranges::find(request.disks(), uuid, &DiskReport::uuid);
    if (open_disk != request.disks().end()) return fmt::format("the disk is a copy of {}", open_disk->path());
  }
  const DiskRegistry::Disk* disk = registry_.find_disk(uuid);
  const bool is_own_disk = disk != nullptr && sender != nullptr && sender->record.id() == disk->record.machine();
  const bool is_added = sender != nullptr && DiskRegistry::is_added_device(sender->record, report.path());
  if (disk != nullptr && !is_own_disk && !disk->record.is_removed()) {
    const std::string& machine_name = registry_.get_machines().at(disk->get_machine()).record.name();
    const bool is_awaited = is_stale_copy(report, *disk) && (is_added || detector_.may_return(disk->get_machine()));
    if (is_awaited || detector_.is_disk_present(disk->get_id())) {
      return fmt::format("it has the UUID of disk {}, which is in use on machine {}", disk->get_id(), machine_name);
    }
  }
  // If etcd is outdated instead, the disks with which the node has started show that.
  if (is_added && !(is_own_disk && disk->record.path() == report.path()) &&
      report.control_version() > store_.get_control_version()) {
    return fmt::format("it has control version {} of a copy of this cluster, and etcd has {}: erase the device",
                       report.control_version(), store_.get_control_version());
  }
  return {};
}

}  // namespace strew
