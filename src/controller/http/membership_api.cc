#include "controller/http/membership_api.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include "controller/http/maintenance_api.h"
#include "controller/http/stop_check.h"
#include "controller/repair/repair_assessment.h"
#include "controller/repair/repair_planning.h"
#include "placement/shares.h"
#include "protocol/space_reserve.h"

namespace strew::api {
namespace {

using Machine = DiskRegistry::Machine;
using LaneIndexes = std::map<DiskId, std::vector<int>>;

constexpr std::string_view kDiskPathPrefix = "/v1/disks/";
constexpr std::string_view kMachinePathPrefix = "/v1/machines/";
constexpr size_t kMaxDevicePathBytes = 512;
constexpr int kMaxAddedDeviceCount = 256;
constexpr size_t kMaxQuotedMachineNameBytes = 200;
constexpr size_t kDisksPerYield = 256;

LaneIndexes list_lane_indexes(const ControlState& state) {
  LaneIndexes lane_indexes;
  for (const auto& [id, journal] : state.journals.get_journals()) {
    for (int index = 0; journal.is_open() && index < journal.record.lanes_size(); ++index) {
      for (const auto& member : journal.record.lanes(index).members()) {
        lane_indexes[DiskId{member.disk()}].push_back(index);
      }
    }
  }
  return lane_indexes;
}

Json describe_timing(const wire::DeviceTiming& timing) {
  return {{"request_count", timing.operation_count()},
          {"total_bytes", timing.size_bytes()},
          {"total_latency_seconds", to_seconds(Duration(timing.latency_ns()))}};
}

Json describe_disk(const ControlState& state, DiskId id, const std::vector<int>& lane_indexes) {
  const DiskRegistry::Disk& disk = state.registry.get_disks().at(id);
  const stored::Machine& machine = state.registry.get_machines().at(disk.get_machine()).record;
  const DiskEntry& entry = *state.disks.find_disk(id);
  return {{"id", disk.record.id()},
          {"machine", machine.name()},
          {"machine_id", machine.id()},
          {"rack", machine.rack()},
          {"address", machine.address()},
          {"path", disk.record.path()},
          {"state", get_disk_state_name(state, entry)},
          {"is_draining", entry.is_draining},
          {"is_slow", entry.is_slow},
          {"is_needed", (!entry.is_draining && !disk.is_failed()) || state.is_disk_needed(id)},
          {"failure", disk.record.failure()},
          {"incarnation", disk.record.incarnation()},
          {"weight", static_cast<double>(entry.get_weight_bytes()) / kGiB},
          {"capacity_bytes", disk.record.capacity_bytes()},
          {"used_bytes", disk.progress.used_bytes() - disk.progress.control_log_bytes()},
          {"control_log_bytes", disk.progress.control_log_bytes()},
          {"plaintext_bytes", disk.get_plaintext_bytes()},
          {"repair_read_bytes", disk.progress.repair_read_bytes()},
          {"repair_written_bytes", disk.progress.repair_written_bytes()},
          {"checksum_error_count", disk.checksum_error_count},
          {"reads", describe_timing(disk.read_timing)},
          {"writes", describe_timing(disk.write_timing)},
          {"lane_indexes", lane_indexes}};
}

Json describe_erasure(const ControlState& state, const DiskRegistry::Disk& disk) {
  if (disk.record.is_erased()) return {{"state", "erased"}};
  const Machine& machine = state.registry.get_machines().at(disk.get_machine());
  const auto erasure = std::ranges::find(machine.erasures, disk.record.uuid(), &wire::DiskErasure::uuid);
  if (erasure == machine.erasures.end() || machine.record.is_silent()) return {{"state", "pending"}};
  if (!erasure->failure().empty()) return {{"state", "failed"}, {"failure", erasure->failure()}};
  return {{"state", "running"}, {"erased_bytes", erasure->erased_bytes()}};
}

// Returns the disks that are to hold data, silent ones included.
std::vector<RingDisk> list_ring_disks(const ControlState& state, const std::set<DiskId>& excluded) {
  std::vector<RingDisk> disks;
  for (const auto& [id, disk] : state.disks.get_disks()) {
    if (disk.state != wire::DISK_FAILED && !disk.is_draining && !excluded.contains(id))
      disks.push_back(disk.get_ring_disk());
  }
  return disks;
}

// Returns the part of its usable space that the fullest disk would use after a rebalance.
double predict_max_usage(const ControlState& state, std::vector<RingDisk> disks) {
  uint64_t used_bytes = 0;
  for (const auto& [id, disk] : state.disks.get_disks()) {
    if (disk.state != wire::DISK_FAILED || state.placement.holds_data(id)) used_bytes += disk.used_bytes;
  }
  const Ring ring(std::move(disks));
  const std::vector<double> shares = compute_disk_shares(ring);
  double max_usage = 0;
  for (size_t index = 0; index < shares.size(); ++index) {
    const uint64_t capacity_bytes = state.disks.find_disk(ring.get_disks()[index].id)->capacity_bytes;
    const uint64_t reserved_bytes =
        std::min(capacity_bytes, get_reserved_bytes(capacity_bytes, wire::TRAFFIC_REBALANCE));
    max_usage = std::max(max_usage, shares[index] * static_cast<double>(used_bytes) / kFragmentCount /
                                        static_cast<double>(capacity_bytes - reserved_bytes + 1));
  }
  return max_usage;
}

// A change that relieves the fullest disk is always possible.
Result<> check_weight_is_possible(const ControlState& state, const DiskEntry& disk, uint64_t weight_bytes) {
  const std::vector<RingDisk> present_disks = list_ring_disks(state, {});
  std::vector<RingDisk> disks = present_disks;
  const auto changed = std::ranges::find(disks, disk.id, &RingDisk::id);
  if (changed == disks.end() || !state.placement.get_summary().has_map) return {};
  changed->weight = std::max<uint64_t>(1, weight_bytes);
  const double usage = predict_max_usage(state, std::move(disks));
  if (usage <= 1 - get_write_margin(state.disks) || usage <= predict_max_usage(state, present_disks)) return {};
  return make_error(ErrorCode::kConflict,
                    "with that weight of disk {}, a disk would need {:.0f}% of its space: add a disk", disk.id,
                    100 * usage);
}

// description names the drained disks in an error.
Result<> check_drain_is_possible(const ControlState& state, const std::set<DiskId>& drained,
                                 const std::string& description) {
  std::map<std::pair<RackId, MachineId>, uint64_t> machines;  // With their usable bytes.
  std::vector<RingDisk> targets;
  uint64_t used_bytes = 0;
  for (const auto& [id, disk] : state.disks.get_disks()) {
    // Until its rebuild has ended, the part that is rebuilt counts twice.
    const bool is_failed = disk.state == wire::DISK_FAILED;
    if (!is_failed || state.placement.holds_data(id)) used_bytes += disk.used_bytes;
    if (is_failed || disk.is_silent || disk.is_draining || drained.contains(id)) continue;
    targets.push_back(disk.get_ring_disk());
    machines[{disk.rack, disk.machine}] +=
        disk.capacity_bytes -
        std::min(disk.capacity_bytes, get_reserved_bytes(disk.capacity_bytes, wire::TRAFFIC_REBALANCE));
  }
  if (machines.size() < kFragmentCount) {
    return make_error(ErrorCode::kConflict, "without {}, {} machines would hold data, and {} are needed: add one",
                      description, machines.size(), kFragmentCount);
  }
  if (can_meet_rack_limit(list_ring_disks(state, {})) && !can_meet_rack_limit(list_ring_disks(state, drained))) {
    return make_error(
        ErrorCode::kConflict,
        "without {}, a rack would hold over {} fragments of a stripe: add a machine to its rack, or a rack",
        description, kMaxFragmentsPerRack);
  }
  // A machine holds at most one fragment of each stripe.
  const uint64_t max_machine_bytes = divide_rounding_up(used_bytes, kFragmentCount);
  uint64_t usable_bytes = 0;
  std::map<RackId, uint64_t> racks;
  const bool has_rack_limit = can_meet_rack_limit(targets);
  const double usable_share = 1 - get_write_margin(state.disks);
  for (const auto& [key, machine_bytes] : machines) {
    racks[key.first] +=
        std::min(static_cast<uint64_t>(usable_share * static_cast<double>(machine_bytes)), max_machine_bytes);
  }
  for (const auto& [rack, rack_bytes] : racks) {
    usable_bytes += has_rack_limit && rack != RackId{} ? std::min(rack_bytes, kMaxFragmentsPerRack * max_machine_bytes)
                                                       : rack_bytes;
  }
  if (used_bytes > usable_bytes) {
    return make_error(ErrorCode::kConflict, "without {}, {} bytes are usable{}, and {} are used: add a disk",
                      description, usable_bytes, has_rack_limit ? " within the rack limit" : "", used_bytes);
  }
  return {};
}

Result<> change_disk(ControlState& state, const DiskEntry& disk, const Json& body) {
  ASSIGN_OR_RETURN(const std::optional<bool> is_draining, get_boolean_field(body, "is_draining"));
  if (disk.is_removed) return make_error(ErrorCode::kConflict, "disk {} was removed, which is final", disk.id);
  const Json weight = body.value("weight_bytes", Json(disk.weight_bytes));
  if (!weight.is_null() && body.contains("weight_bytes") &&
      (!weight.is_number_unsigned() || weight < kMiB || weight > disk.capacity_bytes)) {
    return make_error(ErrorCode::kInvalidArgument, "weight_bytes must be null, or from {} to the capacity of {}", kMiB,
                      disk.capacity_bytes);
  }
  if (is_draining == true && !disk.is_draining) {
    if (disk.state == wire::DISK_FAILED) {
      return make_error(ErrorCode::kConflict, "disk {} has failed, so its data is rebuilt and not drained", disk.id);
    }
    RETURN_IF_ERROR(check_drain_is_possible(state, {disk.id}, fmt::format("disk {}", disk.id)));
  }
  if (body.contains("weight_bytes")) {
    RETURN_IF_ERROR(
        check_weight_is_possible(state, disk, weight.is_null() ? disk.capacity_bytes : weight.get<uint64_t>()));
  }
  if (is_draining) state.registry.set_draining(disk.id, *is_draining);
  if (body.contains("weight_bytes")) state.registry.set_weight(disk.id, weight.is_null() ? 0 : weight.get<uint64_t>());
  return {};
}

Result<> remove_disk(ControlState& state, const DiskEntry& disk, const Json& body) {
  ASSIGN_OR_RETURN(const std::optional<bool> force, get_boolean_field(body, "force"));
  if (disk.is_removed) return {};
  const bool is_dead = disk.state == wire::DISK_FAILED || disk.is_silent;
  if (!is_dead && !disk.is_draining) {
    return make_error(ErrorCode::kConflict, "disk {} works: run `strew disk drain {} --wait` first", disk.id, disk.id);
  }
  // The rebuild can end a few seconds before the last lane has dropped the disk. The HTTP server repeats the request.
  if (disk.state == wire::DISK_FAILED && force != true && !state.placement.holds_data(disk.id) &&
      state.is_disk_needed(disk.id)) {
    return make_error(ErrorCode::kBusy, "disk {} is still needed by {}: see `strew status`, and repeat the command",
                      disk.id, state.journals.uses_disk(disk.id) ? "a journal" : "the copies of the control state");
  }
  if (state.is_disk_needed(disk.id) && !(is_dead && force == true)) {
    return make_error(
        ErrorCode::kConflict, "disk {} is still needed by {}: {}", disk.id,
        state.placement.holds_data(disk.id) ? "ranges of the placement map" : "a journal",
        is_dead ? "wait for the repair, or discard its content permanently with --force" : "wait until it is drained");
  }
  state.registry.remove_disk(disk.id);
  return {};
}

Result<const DiskEntry*> get_disk(const ControlState& state, const std::string& id_text) {
  uint32_t id = 0;
  const DiskEntry* disk = absl::SimpleAtoi(id_text, &id) ? state.disks.find_disk(DiskId{id}) : nullptr;
  if (disk != nullptr) return disk;
  return make_error(ErrorCode::kNotFound, "there is no disk {}",
                    serialize(id_text.substr(0, kMaxQuotedMachineNameBytes)));
}

Json describe_single_disk(ControlState& state, const DiskEntry& disk) {
  state.registry.record_progress();
  Json description = describe_disk(state, disk.id, list_lane_indexes(state)[disk.id]);
  if (disk.is_removed) description["erasure"] = describe_erasure(state, state.registry.get_disks().at(disk.id));
  return description;
}

Result<const Machine*> get_machine(const ControlState& state, const std::string& name) {
  if (const Machine* machine = state.registry.find_machine(name)) return machine;
  return make_error(ErrorCode::kNotFound, "there is no machine {}",
                    serialize(name.substr(0, kMaxQuotedMachineNameBytes)));
}

Json describe_machine(const Machine& machine) {
  Json disk_ids = Json::array();
  for (const DiskId id : machine.disks) disk_ids.push_back(std::to_underlying(id));
  return {{"name", machine.record.name()},
          {"rack", machine.record.rack()},
          {"address", machine.record.address()},
          {"state", machine.record.is_silent() ? "silent" : "up"},
          {"is_in_maintenance", machine.record.is_in_maintenance()},
          {"start_id", fmt::format("{:016x}", machine.record.start_id())},
          {"has_restarted",
           machine.record.is_in_maintenance() && machine.record.start_id() != machine.record.maintenance_start_id()},
          {"version", machine.version},
          {"disk_ids", disk_ids},
          {"unusable_devices", machine.unusable_devices}};
}

Json describe_machines(const ControlState& state) {
  Json machines = Json::array();
  for (const auto& [id, machine] : state.registry.get_machines()) {
    if (!machine.disks.empty() || !machine.record.is_silent()) machines.push_back(describe_machine(machine));
  }
  return machines;
}

struct MachineChange {
  std::optional<bool> is_draining;
  std::optional<bool> is_in_maintenance;
  std::optional<bool> is_failed;
};

Result<> change_machine(ControlState& state, const Machine& machine, const MachineChange& change) {
  const std::string& name = machine.record.name();
  if (change.is_failed && !machine.record.is_silent()) {
    return make_error(ErrorCode::kConflict, "machine {} answers: drain its disks, or stop its node first", name);
  }
  if (change.is_draining == true) RETURN_IF_ERROR(check_drain_is_possible(state, machine.disks, "machine " + name));
  if (change.is_draining) {
    for (const DiskId disk : machine.disks) state.registry.set_draining(disk, *change.is_draining);
  }
  if (change.is_in_maintenance)
    state.registry.set_maintenance(MachineId{machine.record.id()}, *change.is_in_maintenance);
  if (!change.is_failed) return {};
  for (const DiskId disk : machine.disks) state.registry.fail_disk(disk, "an operator declared its machine failed");
  return {};
}

Result<> change_device(ControlState& state, const Machine& machine, const std::string& path,
                       const wire::ApiRequest& request) {
  const MachineId machine_id{machine.record.id()};
  if (!path.starts_with('/') || path.size() > kMaxDevicePathBytes || std::ranges::any_of(path, absl::ascii_iscntrl)) {
    return make_error(ErrorCode::kInvalidArgument, "path must be absolute, printable and at most {} bytes long",
                      kMaxDevicePathBytes);
  }
  const auto working_disk = std::ranges::find_if(machine.disks, [&](DiskId id) {
    const DiskRegistry::Disk& disk = state.registry.get_disks().at(id);
    return disk.record.path() == path && !disk.is_failed();
  });
  if (working_disk != machine.disks.end()) {
    return make_error(ErrorCode::kAlreadyExists, "{} on machine {} is in use as disk {}", path, machine.record.name(),
                      *working_disk);
  }
  if (request.method() == "DELETE") {
    state.registry.withdraw_device(machine_id, path);
  } else if (machine.record.is_silent()) {
    return make_error(ErrorCode::kConflict, "machine {} is silent: start its node", machine.record.name());
  } else if (machine.record.added_devices_size() >= kMaxAddedDeviceCount) {
    return make_error(ErrorCode::kNoSpace, "a machine has at most {} added devices", kMaxAddedDeviceCount);
  } else {
    state.registry.add_device(machine_id, path, request.request_id());
  }
  return {};
}

}  // namespace

Task<std::string> serialize_disks(ControlState& state) {
  LaneIndexes lane_indexes = list_lane_indexes(state);
  const auto& disks = state.disks.get_disks();
  std::string text = "[";
  size_t disk_count = 0;
  for (auto entry = disks.begin(); entry != disks.end();) {
    const DiskId id = entry->first;
    if (!entry->second.is_removed) {
      if (disk_count++ > 0) text += ',';
      text += serialize(describe_disk(state, id, lane_indexes[id]));
      if (disk_count % kDisksPerYield == 0) co_await yield_to_io();
    }
    entry = disks.upper_bound(id);
  }
  state.registry.record_progress();  // No later leader may show lower counters.
  co_return text + ']';
}

std::string get_disk_state_name(const ControlState& state, const DiskEntry& disk) {
  if (disk.is_removed) return "removed";
  if (disk.is_draining && disk.state != wire::DISK_FAILED && !state.is_disk_needed(disk.id)) return "drained";
  return absl::AsciiStrToLower(wire::DiskState_Name(disk.state).substr(std::string_view("DISK_").size()));
}

Task<Result<Json>> handle_membership_query(ControlState& state, const wire::ApiRequest& request) {
  const std::string& path = request.path();
  if (path == "/v1/machines") co_return describe_machines(state);
  if (path == "/v1/racks") co_return describe_racks(state);
  if (path.starts_with(kRackPathPrefix))
    co_return co_await handle_rack_query(state, path.substr(kRackPathPrefix.size()));
  if (path.starts_with(kDiskPathPrefix)) {
    CO_ASSIGN_OR_RETURN(const DiskEntry* disk, get_disk(state, path.substr(kDiskPathPrefix.size())));
    co_return describe_single_disk(state, *disk);
  }
  if (!path.starts_with(kMachinePathPrefix)) co_return make_route_error(request);
  CO_ASSIGN_OR_RETURN(const Machine* machine, get_machine(state, path.substr(kMachinePathPrefix.size())));
  const std::vector<std::string> objections = co_await list_stop_objections(state, {MachineId{machine->record.id()}});
  Json description = describe_machine(*machine);
  description["can_stop"] = objections.empty();
  description["stop_objections"] = objections;
  co_return description;
}

Task<Result<Json>> handle_disk_command(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const DiskEntry* disk, get_disk(state, command.get_parameters().name));
  const auto change = command.get_request().method() == "DELETE" ? remove_disk : change_disk;
  CO_RETURN_IF_ERROR(command.apply([&] { return change(state, *disk, command.get_body()); }));
  co_return describe_single_disk(state, *disk);
}

Task<Result<Json>> handle_device_command(ControlState& state, Command& command) {
  Json body = command.get_body();
  if (!body["machine"].is_string() || !body["path"].is_string()) {
    co_return make_error(ErrorCode::kInvalidArgument, "machine and path must be strings");
  }
  CO_ASSIGN_OR_RETURN(const Machine* machine, command.find_machine());
  CO_RETURN_IF_ERROR(
      command.apply([&] { return change_device(state, *machine, body["path"], command.get_request()); }));
  co_return describe_machine(*machine);
}

Task<Result<Json>> handle_machine_change(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const Machine* machine, command.find_machine());
  const Json& body = command.get_body();
  MachineChange change;
  CO_ASSIGN_OR_RETURN(change.is_draining, get_boolean_field(body, "is_draining"));
  CO_ASSIGN_OR_RETURN(change.is_in_maintenance, get_boolean_field(body, "is_in_maintenance"));
  CO_ASSIGN_OR_RETURN(change.is_failed, get_boolean_field(body, "is_failed"));
  CO_ASSIGN_OR_RETURN(const std::optional<bool> force, get_boolean_field(body, "force"));
  if (change.is_failed == false) {
    co_return make_error(ErrorCode::kInvalidArgument, "is_failed ends when the machine returns");
  }
  const bool has_stopped = machine->record.is_in_maintenance() && machine->record.is_silent();
  if (change.is_in_maintenance == true && !has_stopped && force != true && !command.is_applied()) {
    const std::vector<std::string> objections = co_await list_stop_objections(state, {MachineId{machine->record.id()}});
    if (!objections.empty()) {
      co_return make_error(ErrorCode::kConflict, "machine {} cannot be stopped safely: {}", machine->record.name(),
                           objections.front());
    }
  }
  CO_RETURN_IF_ERROR(command.apply([&] { return change_machine(state, *machine, change); }));
  co_return describe_machine(*machine);
}

Task<Result<Json>> handle_rebalance_request(ControlState& state, Command& command) {
  const auto start_rebalance = [&]() -> Result<> {
    state.placement.start_rebalance();
    return {};
  };
  CO_RETURN_IF_ERROR(command.apply(start_rebalance));
  co_return state.placement.describe_repair();
}

Task<Result<Json>> handle_placement_rebalance_request(ControlState& state, Command& command) {
  CO_RETURN_IF_ERROR(command.apply([&] { return state.placement.request_machine_sets(); }));
  co_return state.placement.describe_repair();
}

Task<Result<Json>> handle_gateway_removal(ControlState& state, Command& command) {
  CO_RETURN_IF_ERROR(
      command.apply([&] { return state.unreported_gateways.remove_gateway(command.get_parameters().name); }));
  co_return Json::object();
}

}  // namespace strew::api
