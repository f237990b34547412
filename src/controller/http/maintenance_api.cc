#include "controller/http/maintenance_api.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "controller/http/stop_check.h"

namespace strew::api {
namespace {

constexpr size_t kMaxQuotedRackNameBytes = 200;

Result<std::set<MachineId>> get_rack_machines(const ControlState& state, const std::string& name) {
  if (std::set<MachineId> machines = list_rack_machines(state, name); !machines.empty()) return machines;
  return make_error(ErrorCode::kNotFound, "there is no rack {}: see `strew rack list`",
                    serialize(name.substr(0, kMaxQuotedRackNameBytes)));
}

// A silent machine without data is not expected to return.
bool takes_part_in_maintenance(const ControlState& state, const DiskRegistry::Machine& machine) {
  return !machine.record.is_silent() || is_machine_needed(state, machine);
}

Json describe_rack(const ControlState& state, const std::set<MachineId>& machines) {
  std::vector<std::string> names;
  std::vector<std::string> unrestarted_names;
  size_t maintenance_count = 0;
  for (const MachineId id : machines) {
    const DiskRegistry::Machine& machine = state.registry.get_machines().at(id);
    if (!takes_part_in_maintenance(state, machine)) continue;
    names.push_back(machine.record.name());
    if (!machine.record.is_in_maintenance()) continue;
    ++maintenance_count;
    if (machine.record.start_id() == machine.record.maintenance_start_id()) unrestarted_names.push_back(names.back());
  }
  return {{"name", state.registry.get_machines().at(*machines.begin()).record.rack()},
          {"machines", names},
          {"is_in_maintenance", maintenance_count > 0 && maintenance_count == names.size()},
          {"unrestarted_machines", unrestarted_names}};
}

Result<bool> get_maintenance_field(const Json& body) {
  ASSIGN_OR_RETURN(const std::optional<bool> value, get_boolean_field(body, "is_in_maintenance"));
  if (value) return *value;
  return make_error(ErrorCode::kInvalidArgument, "is_in_maintenance must be true or false");
}

}  // namespace

std::set<MachineId> list_rack_machines(const ControlState& state, const std::string& name) {
  std::set<MachineId> machines;
  for (const auto& [id, machine] : state.registry.get_machines()) {
    if (!name.empty() && absl::EqualsIgnoreCase(machine.record.rack(), name)) machines.insert(id);
  }
  return machines;
}

Json describe_racks(const ControlState& state) {
  std::map<std::string, std::set<MachineId>> machines_by_rack;
  for (const auto& [id, machine] : state.registry.get_machines()) {
    if (machine.record.rack().empty() || !takes_part_in_maintenance(state, machine)) continue;
    machines_by_rack[absl::AsciiStrToLower(machine.record.rack())].insert(id);
  }
  Json racks = Json::array();
  for (const auto& [name, machines] : machines_by_rack) racks.push_back(describe_rack(state, machines));
  return racks;
}

Task<Result<Json>> handle_rack_query(const ControlState& state, std::string name) {
  CO_ASSIGN_OR_RETURN(const std::set<MachineId> machines, get_rack_machines(state, name));
  const std::vector<std::string> objections = co_await list_stop_objections(state, machines);
  Json description = describe_rack(state, machines);
  description["can_stop"] = objections.empty();
  description["stop_objections"] = objections;
  co_return description;
}

Task<Result<Json>> handle_rack_change(ControlState& state, Command& command) {
  const std::string& name = command.get_parameters().name;
  CO_ASSIGN_OR_RETURN(const std::set<MachineId> machines, get_rack_machines(state, name));
  CO_ASSIGN_OR_RETURN(const bool begins, get_maintenance_field(command.get_body()));
  CO_ASSIGN_OR_RETURN(const std::optional<bool> force, get_boolean_field(command.get_body(), "force"));
  const bool has_stopped =
      describe_rack(state, machines)["is_in_maintenance"] == true && std::ranges::all_of(machines, [&](MachineId id) {
        return state.registry.get_machines().at(id).record.is_silent();
      });
  if (begins && force != true && !command.is_applied() && !has_stopped) {
    const std::vector<std::string> objections = co_await list_stop_objections(state, machines);
    if (!objections.empty()) {
      co_return make_error(ErrorCode::kConflict, "rack {} cannot be stopped safely: {}", name, objections.front());
    }
  }
  if (command.is_applied()) co_return describe_rack(state, machines);
  // A rack may have more machines than a transaction has changes. They precede the command's own record, so a
  // repetition after a change of leader completes them.
  CO_RETURN_IF_ERROR(command.check_binding());
  for (const MachineId id : machines) {
    const DiskRegistry::Machine& machine = state.registry.get_machines().at(id);
    if (begins ? takes_part_in_maintenance(state, machine) : machine.record.is_in_maintenance()) {
      state.registry.set_maintenance(id, begins);
    }
  }
  CO_RETURN_IF_ERROR(command.apply([] { return Result<>(); }));
  co_return describe_rack(state, machines);
}

Task<Result<Json>> handle_gateway_change(ControlState& state, Command& command) {
  const std::string& name = command.get_parameters().name;
  CO_ASSIGN_OR_RETURN(const bool begins, get_maintenance_field(command.get_body()));
  CO_RETURN_IF_ERROR(command.apply([&] { return state.journals.set_gateway_maintenance(name, begins); }));
  co_return Json{{"name", name}, {"is_in_maintenance", begins}};
}

}  // namespace strew::api
