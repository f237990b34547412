#include "controller/membership/disk_registry.h"

#include <algorithm>

#include "protocol/label.h"

namespace strew {
namespace {

constexpr char kDiskPrefix[] = "disk/";
constexpr char kProgressPrefix[] = "progress/";
constexpr uint32_t kDisksPerPage = 512;
constexpr size_t kClusterIdBytes = 16;
// It covers several heartbeats, and is shorter than a node's observation of a superblock.
constexpr Duration kOpeningReportLifetime = 3s;

bool is_working(const DiskRegistry::DiskReport& report) { return !report.uuid().empty() && report.failure().empty(); }

bool is_registered_start(const stored::Machine& machine, const wire::NodeHeartbeatRequest& request) {
  return machine.start_id() == request.start_id() && !machine.address().empty();
}

// Whether the disk has registered since the node's start start_id opened it as in the report.
bool is_registered_opening(const stored::Disk& record, uint64_t start_id, const DiskRegistry::DiskReport& report) {
  return record.start_id() == start_id && record.reopen_count() >= report.reopen_count();
}

// Returns 0 if path is no added device.
uint64_t get_device_request_id(const stored::Machine& machine, const std::string& path) {
  const auto device = std::ranges::find(machine.added_devices(), path, &wire::AddedDevice::path);
  return device == machine.added_devices().end() ? 0 : device->request_id();
}

void add_timing(wire::DeviceTiming& total, const wire::DeviceTiming& timing) {
  total.set_operation_count(total.operation_count() + timing.operation_count());
  total.set_size_bytes(total.size_bytes() + timing.size_bytes());
  total.set_latency_ns(total.latency_ns() + timing.latency_ns());
}

// Entries are never removed, so the highest ID in use is the highest ever used.
template <typename Id, typename Value>
Id get_next_id(const std::map<Id, Value>& entries) {
  return Id{entries.empty() ? 1 : std::to_underlying(entries.rbegin()->first) + 1};
}

}  // namespace

bool DiskRegistry::is_added_device(const stored::Machine& machine, const std::string& path) {
  return std::ranges::count(machine.added_devices(), path, &wire::AddedDevice::path) != 0;
}

Task<Result<>> DiskRegistry::load() {
  CO_ASSIGN_OR_RETURN(auto clusters, co_await store_.load<stored::Cluster>(std::string(kClusterIdKey)));
  CO_ASSIGN_OR_RETURN(const auto machines, co_await store_.load<stored::Machine>(kMachinePrefix));
  CO_ASSIGN_OR_RETURN(const auto disks, co_await store_.load<stored::Disk>(kDiskPrefix));
  CO_ASSIGN_OR_RETURN(const auto pages, co_await store_.load<stored::ProgressPage>(kProgressPrefix));
  if (clusters.empty()) {
    std::array<uint8_t, kClusterIdBytes> id{};
    runtime_.fill_secure_random(id);
    clusters.emplace_back().set_id(id.data(), id.size());
    clusters.front().set_active_version(runtime_.get_version_gate().get_supported_versions().max);
    store_.stage_put(kClusterIdKey, clusters.front());
  }
  cluster_ = clusters.front();
  CO_RETURN_IF_ERROR(check_controller_version(runtime_, get_active_version()));

  for (const stored::Machine& record : machines) {
    const MachineId id{record.id()};
    machines_[id].record = record;
    set_rack(machines_[id], record.rack());
    machines_by_name_[record.name()] = id;
    table_.set_machine({id, record.name(), record.address()});
  }
  std::map<uint32_t, stored::ProgressPage::Entry> progress;
  for (const stored::ProgressPage& page : pages) {
    for (const stored::ProgressPage::Entry& entry : page.entries()) progress[entry.disk()] = entry;
  }
  for (const stored::Disk& record : disks) {
    const auto machine = machines_.find(MachineId{record.machine()});
    if (machine == machines_.end()) {
      co_return make_error(ErrorCode::kCorrupt, "disk {} is on unknown machine {}", record.id(), record.machine());
    }
    Disk& disk = disks_[DiskId{record.id()}] = {record, progress[record.id()]};
    if (machine->second.record.is_silent()) disk.suspicion = Suspicion::kSilent;
    disk.progress.set_disk(record.id());
    DiskReport recorded_progress;
    recorded_progress.set_generation(record.min_generation());
    recorded_progress.set_used_bytes(disk.progress.used_bytes());
    recorded_progress.set_control_log_bytes(disk.progress.control_log_bytes());
    update_progress(disk, recorded_progress);
    disks_by_id_[disk.get_id()] = disks_by_uuid_[record.uuid()] = &disk;
    if (!record.is_removed()) machine->second.disks.insert(disk.get_id());
    publish_disk(disk);
  }
  dirty_pages_.clear();
  co_return {};
}

void DiskRegistry::raise_active_version(ClusterVersion version) {
  STREW_CHECK(runtime_.get_version_gate().get_supported_versions().max >= version);
  if (version <= get_active_version()) return;
  runtime_.count_event("controller.cluster_version_raised");
  runtime_.get_logger().info("cluster_version_raised version={}", version);
  cluster_.set_active_version(version);
  store_.stage_put(kClusterIdKey, cluster_);
}

const DiskRegistry::Disk* DiskRegistry::find_disk(const std::string& uuid) const {
  const auto found = disks_by_uuid_.find(uuid);
  return found == disks_by_uuid_.end() ? nullptr : found->second;
}

const DiskRegistry::Machine* DiskRegistry::find_machine(const std::string& name) const {
  const auto found = machines_by_name_.find(name);
  return found == machines_by_name_.end() ? nullptr : &machines_.at(found->second);
}

// Disks also move between machines. So they outweigh a known name only together with the address, and a node with a new
// name and address needs most of the disks that the machine starts with.
const DiskRegistry::Machine* DiskRegistry::find_machine(const wire::NodeHeartbeatRequest& request) const {
  const Machine* named = find_machine(request.machine_name());
  if (named != nullptr && named->record.start_id() == request.start_id()) return named;
  const auto is_expected = [&](DiskId id) {
    const Disk& disk = disks_.at(id);
    return !disk.is_failed() && !is_added_device(machines_.at(disk.get_machine()).record, disk.record.path());
  };
  std::map<MachineId, ptrdiff_t> reported_counts;
  for (const DiskReport& report : request.disks()) {
    const Disk* disk = find_disk(report.uuid().empty() ? report.loading_uuid() : report.uuid());
    if (disk == nullptr || disk->record.is_removed()) continue;
    reported_counts[disk->get_machine()] += is_expected(disk->get_id()) ? 1 : 0;
  }
  const Machine* found = named;
  for (const auto& [id, reported_count] : reported_counts) {
    const Machine& machine = machines_.at(id);
    if (machine.record.address() == request.address()) return &machine;
    const ptrdiff_t expected_count = std::ranges::count_if(machine.disks, is_expected);
    if (found == nullptr && expected_count > 0 && 2 * reported_count > expected_count) found = &machine;
  }
  return found;
}

bool DiskRegistry::is_registration(const wire::NodeHeartbeatRequest& request) const {
  const Machine* machine = find_machine(request);
  if (machine == nullptr || !is_registered_start(machine->record, request)) return true;
  return std::ranges::any_of(request.disks(), [&](const DiskReport& report) {
    const Disk* disk = find_disk(report.uuid());
    if (disk != nullptr && disk->record.is_removed()) return false;
    return is_working(report) && (disk == nullptr || !is_registered_opening(disk->record, request.start_id(), report));
  });
}

// A machine may keep a label that an earlier release accepted, so that an upgrade locks no node out.
Result<> DiskRegistry::check_rack_label(const wire::NodeHeartbeatRequest& request) const {
  const std::string label = trim_label(request.rack());
  const Machine* sender = find_machine(request);
  const auto rack = rack_ids_.find(normalize_label(label));
  if (rack == rack_ids_.end() || (sender != nullptr && sender->record.rack() == label)) return {};
  const Machine* conflicting = nullptr;
  for (const auto& [id, machine] : machines_) {
    if (&machine == sender || machine.disks.empty() || machine.rack != rack->second) continue;
    if (machine.record.rack() == label) return {};
    conflicting = &machine;
  }
  if (conflicting == nullptr) return {};
  return make_error(ErrorCode::kConflict,
                    "--rack {:?} of machine {} differs only by case from {:?} of machine {}: correct the label", label,
                    request.machine_name(), conflicting->record.rack(), conflicting->record.name());
}

std::vector<std::string> DiskRegistry::list_rack_label_conflicts() const {
  std::map<RackId, std::set<std::string_view>> labels_by_rack;
  for (const auto& [id, machine] : machines_) {
    if (!machine.disks.empty()) labels_by_rack[machine.rack].insert(machine.record.rack());
  }
  std::vector<std::string> conflicts;
  for (const auto& [rack, labels] : labels_by_rack) {
    if (labels.size() == 1) continue;
    conflicts.push_back(fmt::format(
        "the labels {:?} and {:?} differ only by case, and count as one rack: correct --rack of their nodes",
        *labels.begin(), *labels.rbegin()));
  }
  return conflicts;
}

void DiskRegistry::apply_heartbeat(const wire::NodeHeartbeatRequest& request, wire::NodeHeartbeatResponse& response) {
  Machine& machine = register_machine(request);
  machine.unusable_devices.clear();
  machine.version = request.version();
  machine.keys = request.keys();
  machine.erasures.assign(request.erasures().begin(), request.erasures().end());
  for (const wire::DiskErasure& erasure : request.erasures()) {
    const Disk* disk = find_disk(erasure.uuid());
    if (disk == nullptr || !erasure.is_complete() || disk->record.is_erased()) continue;
    disks_.at(disk->get_id()).record.set_is_erased(true);
    save_disk(*disk);
  }
  for (const DiskReport& report : request.disks()) {
    if (const Disk* known = find_disk(report.uuid()); known != nullptr && known->record.is_removed()) {
      response.add_removed_uuids(report.uuid());
      if (!known->record.is_erased()) response.add_unerased_uuids(report.uuid());
      if (is_added_device(machine.record, report.path()))
        machine.removed_disks_by_path[report.path()] = known->get_id();
      continue;
    }
    machine.removed_disks_by_path.erase(report.path());
    const Disk* disk = apply_disk_report(machine, report);
    if (disk == nullptr) continue;
    wire::NodeHeartbeatResponse::Disk& assignment = *response.add_disks();
    assignment.set_uuid(disk->record.uuid());
    assignment.set_id(disk->record.id());
    assignment.set_incarnation(disk->record.incarnation());
    assignment.set_min_generation(disk->record.min_generation());
  }
  for (const auto& [path, id] : machine.removed_disks_by_path) {
    machine.unusable_devices.push_back(fmt::format(
        "{}: it is the removed disk {}; to use it as a new disk, write zeros to its first 128 KiB once it is erased",
        path, id));
  }
  fail_missing_disks(machine, request);
  const MachineId machine_id{machine.record.id()};
  record_openings(machine_id, request, response);
  response.set_cluster_id(get_cluster_id());
  response.set_active_cluster_version(get_active_version());
  response.set_machine(machine.record.id());
  *response.mutable_added_devices() = machine.record.added_devices();
  // The disk of a reclaimed device is recorded at the other machine until it has registered.
  const auto& devices = machine.record.added_devices();
  if (devices.empty() || std::ranges::count(devices, request.start_id(), &wire::AddedDevice::request_id) != 0) return;
  auto& disk_ids = *response.mutable_machine_disks()->mutable_ids();
  for (const DiskId id : machine.disks) {
    if (!is_opening_elsewhere(get_disk(id), machine_id)) disk_ids.Add(std::to_underlying(id));
  }
}

// A disk that loads its catalog does not update its superblock, so another machine's observation would miss it.
void DiskRegistry::record_openings(MachineId sender, const wire::NodeHeartbeatRequest& request,
                                   wire::NodeHeartbeatResponse& response) {
  for (const DiskReport& report : request.disks()) {
    if (report.loading_uuid().empty()) continue;
    const auto disk = disks_by_uuid_.find(report.loading_uuid());
    if (disk == disks_by_uuid_.end()) continue;
    disk->second->opening_report_times[sender] = runtime_.now();
    if (is_opening_elsewhere(*disk->second, sender)) response.add_contested_uuids(report.loading_uuid());
  }
}

bool DiskRegistry::is_opening_elsewhere(const Disk& disk, MachineId machine) const {
  return std::ranges::any_of(disk.opening_report_times, [&](const auto& entry) {
    return entry.first != machine && runtime_.now() - entry.second < kOpeningReportLifetime;
  });
}

DiskRegistry::Machine& DiskRegistry::register_machine(const wire::NodeHeartbeatRequest& request) {
  const Machine* known = find_machine(request);
  const MachineId id = known != nullptr ? MachineId{known->record.id()} : get_next_id(machines_);
  Machine& machine = machines_[id];
  if (machine.record.id() != 0 && is_registered_start(machine.record, request)) return machine;
  if (known != nullptr && known->record.name() != request.machine_name() &&
      known->record.address() != request.address()) {
    machine.record.set_former_name(known->record.name());
    machine.record.set_former_address(known->record.address());
    machine.record.set_former_start_id(known->record.start_id());
  }
  machine.record.set_id(std::to_underlying(id));
  rename_machine(machine, request.machine_name());
  machine.record.set_address(request.address());
  machine.record.set_start_id(request.start_id());
  set_rack(machine, request.rack());
  *machine.record.mutable_cluster_versions() = request.cluster_versions();
  // The observers of the disks come first, as in save_disk.
  for (const DiskId disk : machine.disks) publish_disk(disks_.at(disk));
  save_machine(machine);
  if (known == nullptr) reclaim_added_devices(machine);
  runtime_.get_logger().info("node_registered machine={} address={}", request.machine_name(), request.address());
  return machine;
}

// Earlier releases stored labels as they were typed.
void DiskRegistry::set_rack(Machine& machine, const std::string& label) {
  machine.record.set_rack(trim_label(label));
  const RackId next_id{static_cast<uint32_t>(rack_ids_.size())};
  machine.rack = rack_ids_.try_emplace(normalize_label(label), next_id).first->second;
}

// A node with all --disk devices of a machine looks like its rename, until that machine returns. Added devices that the
// node has never opened then go back.
void DiskRegistry::reclaim_added_devices(const Machine& returned) {
  for (const auto& [id, machine] : machines_) {
    if (machine.record.former_name() != returned.record.name() ||
        machine.record.former_address() != returned.record.address())
      continue;
    for (const DiskId disk_id : machine.disks) {
      const stored::Disk& disk = disks_.at(disk_id).record;
      if (disk.start_id() != machine.record.former_start_id() || !is_added_device(machine.record, disk.path()))
        continue;
      add_device(MachineId{returned.record.id()}, disk.path(), returned.record.start_id());
      withdraw_device(id, disk.path());
    }
  }
}

// A stopped machine that has the name gives it up, and gets its next one when it registers.
void DiskRegistry::rename_machine(Machine& machine, const std::string& name) {
  if (machine.record.name() == name) return;
  if (const auto holder = machines_by_name_.find(name); holder != machines_by_name_.end()) {
    const MachineId displaced_id = holder->second;
    Machine& displaced = machines_.at(displaced_id);
    std::string unused_name = name;
    while (machines_by_name_.contains(unused_name)) unused_name += fmt::format("~{}", displaced_id);
    machines_by_name_[unused_name] = displaced_id;
    displaced.record.set_name(unused_name);
    save_machine(displaced);
  }
  if (machines_by_name_.erase(machine.record.name()) != 0) {
    runtime_.count_event("controller.machine_renamed");
    runtime_.get_logger().info("machine_renamed machine={} previous_name={}", name, machine.record.name());
  }
  machines_by_name_[name] = MachineId{machine.record.id()};
  machine.record.set_name(name);
}

// Returns the disk if it is registered to the machine's current start.
DiskRegistry::Disk* DiskRegistry::apply_disk_report(Machine& machine, const DiskReport& report) {
  const auto known = disks_by_uuid_.find(report.uuid());
  if (known == disks_by_uuid_.end() && !is_working(report)) {
    if (!report.failure().empty()) machine.unusable_devices.push_back(report.path() + ": " + report.failure());
    return nullptr;
  }
  const bool is_new_and_encrypted = known == disks_by_uuid_.end() && !may_have_plaintext_fragments();
  Disk& disk = known == disks_by_uuid_.end() ? disks_[get_next_id(disks_)] : *known->second;
  if (disk.record.id() == 0) {
    disk.record.set_is_free_of_plaintext(is_new_and_encrypted);
    disk.record.set_id(std::to_underlying(disks_.rbegin()->first));
    disk.record.set_uuid(report.uuid());
    disk.progress.set_disk(disk.record.id());
    disks_by_id_[disk.get_id()] = disks_by_uuid_[report.uuid()] = &disk;
  }
  const auto is_registered = [&] {
    return machine.disks.contains(disk.get_id()) &&
           is_registered_opening(disk.record, machine.record.start_id(), report);
  };
  // A late heartbeat describes an opening that has ended.
  if (is_registered() && report.reopen_count() < disk.record.reopen_count()) return nullptr;
  if (!is_registered() && is_working(report)) register_disk(disk, machine, report);
  if (is_registered()) update_progress(disk, report);
  if (!report.failure().empty() && machine.disks.contains(disk.get_id())) fail_disk(disk.get_id(), report.failure());
  if (!is_registered()) return nullptr;

  disk.is_out_of_space = report.is_out_of_space();
  disk.checksum_error_count = report.checksum_error_count();
  disk.key_retirement_id = report.key_retirement_id();
  if (report.has_plaintext_bytes()) {
    disk.plaintext_bytes = report.plaintext_bytes();
    disk.has_plaintext_fragments = report.has_plaintext_fragments();
  }
  if (report.plaintext_bytes() > 0 && disk.record.is_free_of_plaintext()) {
    disk.record.set_is_free_of_plaintext(false);
    save_disk(disk);
  }
  add_timing(disk.read_timing, report.read_timing());
  add_timing(disk.write_timing, report.write_timing());
  if (report.capacity_bytes() > disk.record.capacity_bytes()) {
    disk.record.set_capacity_bytes(report.capacity_bytes());
    save_disk(disk);
  }
  if (report.corrupt_slice_count() > disk.record.corrupt_slice_count()) {
    disk.record.set_corrupt_slice_count(report.corrupt_slice_count());
    save_disk(disk);
  }
  const bool has_recovered = is_working(report) && !report.is_slow() &&
                             report.generation() >= disk.progress.generation() &&
                             report.generation() > disk.record.failed_generation();
  if (disk.is_failed() && has_recovered) {
    runtime_.count_event("controller.disk_rejoined");
    runtime_.get_logger().info("disk_rejoined disk={} machine={}", disk.get_id(), machine.record.name());
    disk.record.clear_failure();
    disk.suspicion = Suspicion::kNone;
    save_disk(disk);
  }
  const uint64_t request_id = get_device_request_id(machine.record, report.path());
  if (!disk.is_failed() && disk.record.device_request_id() != request_id) {
    disk.record.set_device_request_id(request_id);
    save_disk(disk);
  }
  publish_disk(disk);
  return &disk;
}

bool DiskRegistry::may_have_plaintext_fragments() const {
  return std::ranges::any_of(disks_, [](const auto& entry) {
    const Disk& disk = entry.second;
    return !disk.is_failed() && !disk.record.is_free_of_plaintext() &&
           (!disk.plaintext_bytes || disk.has_plaintext_fragments);
  });
}

// While any disk has plaintext fragments, another may get one and die before its next heartbeat.
void DiskRegistry::record_plaintext_erasures() {
  if (may_have_plaintext_fragments()) return;
  for (auto& [id, disk] : disks_) {
    if (disk.is_failed() || disk.record.is_free_of_plaintext() || disk.plaintext_bytes != 0) continue;
    disk.record.set_is_free_of_plaintext(true);
    save_disk(disk);
  }
}

void DiskRegistry::register_disk(Disk& disk, Machine& machine, const DiskReport& report) {
  stored::Disk& record = disk.record;
  const uint64_t found_generation = get_found_generation(report);
  if (found_generation < disk.progress.generation() || report.incarnation() < record.incarnation()) {
    runtime_.count_event("controller.disk_rolled_back");
    runtime_.get_logger().warn("disk_rolled_back disk={} generation={} recorded_generation={}", record.id(),
                               found_generation, disk.progress.generation());
    record.set_incarnation(record.incarnation() + 1);
  }
  if (record.machine() != 0 && record.machine() != machine.record.id()) {
    runtime_.count_event("controller.disk_moved");
    runtime_.get_logger().info("disk_moved disk={} machine={}", record.id(), machine.record.name());
    Machine& previous_machine = machines_.at(disk.get_machine());
    previous_machine.disks.erase(disk.get_id());
    withdraw_disk_path(previous_machine, record);
  }
  machine.disks.insert(disk.get_id());
  record.set_machine(machine.record.id());
  record.set_start_id(machine.record.start_id());
  record.set_reopen_count(report.reopen_count());
  record.set_corrupt_slice_count(report.corrupt_slice_count());
  record.set_path(report.path());
  record.set_device_request_id(get_device_request_id(machine.record, report.path()));
  record.set_capacity_bytes(report.capacity_bytes());
  record.set_min_generation(std::max(found_generation, disk.progress.generation()));
  record.set_earlier_repair_read_bytes(disk.progress.repair_read_bytes());
  record.set_earlier_repair_written_bytes(disk.progress.repair_written_bytes());
  disk.progress.set_generation(record.min_generation());
  disk.progress.set_used_bytes(report.used_bytes());
  disk.suspicion = report.is_slow() ? Suspicion::kSlow : Suspicion::kNone;
  dirty_pages_.insert(record.id() / kDisksPerPage);
  save_disk(disk);
}

void DiskRegistry::update_progress(Disk& disk, const DiskReport& report) {
  stored::ProgressPage::Entry& progress = disk.progress;
  const auto get_fields = [&] {
    return std::tuple(progress.generation(), progress.used_bytes(), progress.repair_read_bytes(),
                      progress.repair_written_bytes());
  };
  const auto previous_fields = get_fields();
  progress.set_generation(std::max(progress.generation(), report.generation()));
  if (report.failure().empty()) {
    progress.set_used_bytes(report.used_bytes());
    progress.set_control_log_bytes(std::min(report.control_log_bytes(), report.used_bytes()));
  }
  progress.set_repair_read_bytes(
      std::max(progress.repair_read_bytes(), disk.record.earlier_repair_read_bytes() + report.repair_read_bytes()));
  progress.set_repair_written_bytes(std::max(
      progress.repair_written_bytes(), disk.record.earlier_repair_written_bytes() + report.repair_written_bytes()));
  if (get_fields() != previous_fields) dirty_pages_.insert(progress.disk() / kDisksPerPage);
}

// A disk that registered at this start is exempt, because the heartbeat may be older than that registration.
void DiskRegistry::fail_missing_disks(const Machine& machine, const wire::NodeHeartbeatRequest& request) {
  // Device names can change at a reboot, so any pending device may be a missing disk. Its grace period then applies.
  if (std::ranges::any_of(request.disks(),
                          [](const auto& report) { return is_opening(report) || report.is_absent(); })) {
    return;
  }
  for (const DiskId id : machine.disks) {
    const Disk& disk = get_disk(id);
    if (disk.is_failed() || disk.record.start_id() == request.start_id()) continue;
    if (is_opening_elsewhere(disk, disk.get_machine())) continue;
    const auto at_path = std::ranges::find(request.disks(), disk.record.path(), &DiskReport::path);
    if (at_path != request.disks().end()) {
      fail_disk(id, at_path->failure().empty() ? "it was erased or replaced" : at_path->failure());
    } else if (!machine.record.is_in_maintenance() && !is_added_device(machine.record, disk.record.path())) {
      // A node learns of its added devices only from the reply to its first heartbeat.
      fail_disk(id, "its node started without it");
    }
  }
}

void DiskRegistry::fail_disk(DiskId id, const std::string& cause) {
  Disk& disk = disks_.at(id);
  if (disk.is_failed() && disk.record.failed_generation() >= disk.progress.generation()) return;
  if (!disk.is_failed()) {
    runtime_.count_event("controller.disk_failed");
    runtime_.get_logger().warn("disk_failed disk={} machine={} path={} cause=\"{}\"", id,
                               machines_.at(disk.get_machine()).record.name(), disk.record.path(), cause);
  }
  disk.record.set_failure(cause);
  disk.record.set_failed_generation(disk.progress.generation());
  save_disk(disk);
}

void DiskRegistry::set_suspicion(DiskId id, Suspicion suspicion) {
  Disk& disk = disks_.at(id);
  if (std::exchange(disk.suspicion, suspicion) == suspicion) return;
  if (!disk.is_failed()) {
    runtime_.count_event(suspicion == Suspicion::kNone ? "controller.disk_up" : "controller.disk_suspect");
    runtime_.get_logger().info("disk_suspicion_changed disk={} is_slow={} is_silent={}", id,
                               suspicion == Suspicion::kSlow, suspicion == Suspicion::kSilent);
  }
  publish_disk(disk);
}

void DiskRegistry::set_silence_long(DiskId id, bool is_long) {
  Disk& disk = disks_.at(id);
  if (std::exchange(disk.is_silence_long, is_long) != is_long) publish_disk(disk);
}

void DiskRegistry::set_slow(DiskId id, bool is_slow) {
  Disk& disk = disks_.at(id);
  if (std::exchange(disk.is_slow, is_slow) != is_slow) publish_disk(disk);
}

void DiskRegistry::set_machine_silent(MachineId id, bool is_silent) {
  Machine& machine = machines_.at(id);
  if (machine.record.is_silent() == is_silent) return;
  machine.record.set_is_silent(is_silent);
  save_machine(machine);
}

void DiskRegistry::clear_address(MachineId id) {
  Machine& machine = machines_.at(id);
  machine.record.clear_address();
  save_machine(machine);
}

void DiskRegistry::set_draining(DiskId id, bool is_draining) {
  Disk& disk = disks_.at(id);
  runtime_.get_logger().info("disk_drain_changed disk={} is_draining={}", id, is_draining);
  disk.record.set_is_draining(is_draining);
  save_disk(disk);
}

void DiskRegistry::set_weight(DiskId id, uint64_t weight_bytes) {
  Disk& disk = disks_.at(id);
  runtime_.get_logger().info("disk_reweighted disk={} weight_bytes={}", id, weight_bytes);
  disk.record.set_weight_bytes(weight_bytes);
  save_disk(disk);
}

void DiskRegistry::remove_disk(DiskId id) {
  Disk& disk = disks_.at(id);
  Machine& machine = machines_.at(disk.get_machine());
  runtime_.count_event("controller.disk_removed");
  runtime_.get_logger().warn("disk_removed disk={} machine={}", id, machine.record.name());
  disk.record.set_is_removed(true);
  disk.record.set_failure("it was removed");
  save_disk(disk);
  machine.disks.erase(id);
  withdraw_disk_path(machine, disk.record);
}

// disk is no longer in machine.disks. Its path may already belong to its replacement, or be requested for one.
void DiskRegistry::withdraw_disk_path(const Machine& machine, const stored::Disk& disk) {
  const std::string& path = disk.path();
  if (disk.has_device_request_id() && disk.device_request_id() != get_device_request_id(machine.record, path)) return;
  const auto has_same_path = [&](DiskId other) { return disks_.at(other).record.path() == path; };
  if (std::ranges::none_of(machine.disks, has_same_path)) withdraw_device(MachineId{machine.record.id()}, path);
}

void DiskRegistry::set_maintenance(MachineId id, bool is_in_maintenance) {
  Machine& machine = machines_.at(id);
  runtime_.get_logger().info("maintenance_changed machine={} is_in_maintenance={}", machine.record.name(),
                             is_in_maintenance);
  machine.record.set_is_in_maintenance(is_in_maintenance);
  machine.record.set_maintenance_start_id(machine.record.start_id());
  save_machine(machine);
}

void DiskRegistry::add_device(MachineId id, const std::string& path, uint64_t request_id) {
  Machine& machine = machines_.at(id);
  auto& devices = *machine.record.mutable_added_devices();
  const auto existing = std::ranges::find(devices, path, &wire::AddedDevice::path);
  wire::AddedDevice& device = existing == devices.end() ? *devices.Add() : *existing;
  device.set_path(path);
  device.set_request_id(request_id);
  save_machine(machine);
}

void DiskRegistry::withdraw_device(MachineId id, const std::string& path) {
  Machine& machine = machines_.at(id);
  auto& devices = *machine.record.mutable_added_devices();
  const auto existing = std::ranges::find(devices, path, &wire::AddedDevice::path);
  if (existing == devices.end()) return;
  devices.erase(existing);
  machine.removed_disks_by_path.erase(path);
  save_machine(machine);
}

void DiskRegistry::record_progress() {
  for (const uint32_t page_index : std::exchange(dirty_pages_, {})) {
    stored::ProgressPage page;
    const auto end = disks_.lower_bound(DiskId{(page_index + 1) * kDisksPerPage});
    for (auto entry = disks_.lower_bound(DiskId{page_index * kDisksPerPage}); entry != end; ++entry) {
      *page.add_entries() = entry->second.progress;
    }
    store_.stage_put(make_numbered_key(kProgressPrefix, page_index), page);
  }
}

void DiskRegistry::save_machine(const Machine& machine) {
  const stored::Machine& record = machine.record;
  store_.stage_put(make_numbered_key(kMachinePrefix, record.id()), record);
  table_.set_machine({MachineId{record.id()}, record.name(), record.address()});
}

// Observers run first. If the term ends between their changes and the record, the next leader repeats both.
void DiskRegistry::save_disk(const Disk& disk) {
  const bool is_new = table_.find_disk(disk.get_id()) == nullptr;
  const std::string key = make_numbered_key(kDiskPrefix, disk.record.id());
  if (is_new) store_.stage_put(key, disk.record);
  publish_disk(disk);
  if (!is_new) store_.stage_put(key, disk.record);
}

void DiskRegistry::publish_disk(const Disk& disk) {
  wire::DiskState state = disk.suspicion == Suspicion::kNone ? wire::DISK_UP : wire::DISK_SUSPECT;
  if (disk.record.is_draining() && disk.suspicion != Suspicion::kSilent) state = wire::DISK_DRAINING;
  if (disk.is_failed()) state = wire::DISK_FAILED;
  const bool is_silent = state == wire::DISK_SUSPECT && disk.suspicion == Suspicion::kSilent;
  table_.set_disk({.id = disk.get_id(),
                   .machine = disk.get_machine(),
                   .state = state,
                   .capacity_bytes = disk.record.capacity_bytes(),
                   .used_bytes = disk.progress.used_bytes(),
                   .incarnation = disk.record.incarnation(),
                   .is_silent = is_silent,
                   .is_briefly_silent = is_silent && !disk.is_silence_long,
                   .is_draining = disk.record.is_draining(),
                   .is_removed = disk.record.is_removed(),
                   .weight_bytes = disk.record.weight_bytes(),
                   .rack = machines_.at(disk.get_machine()).rack,
                   .start_id = disk.record.start_id() + (uint64_t{disk.record.reopen_count()} << 32) +
                               disk.record.corrupt_slice_count(),
                   .is_slow = disk.is_slow});
}

}  // namespace strew
