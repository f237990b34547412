#include "controller/http/command.h"

#include "controller/http/maintenance_api.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "controller/http/access_api.h"
#include "controller/http/receive_api.h"
#include "protocol/control_epoch.h"
#include "protocol/volume_name.h"

namespace strew::api {
namespace {

constexpr size_t kMaxQuotedNameBytes = 200;
constexpr std::string_view kSnapshotCreationPattern = "/v1/snapshots/VOLUME";

std::string make_clients_key(VolumeId id) { return fmt::format("clients/{}", id); }

// Returns an empty string for a request that names no machine.
std::string get_machine_name(const Command& command) {
  if (const Json name = command.get_body().value("machine", Json()); name.is_string()) return name;
  return command.get_request().path().starts_with("/v1/machines/") ? command.get_parameters().name : "";
}

// Returns 0 for a request that concerns no single machine.
MachineId find_machine_id(const ControlState& state, const Command& command) {
  uint32_t id = 0;
  if (!command.get_request().path().starts_with("/v1/disks/") ||
      !absl::SimpleAtoi(command.get_parameters().name, &id)) {
    return MachineId{command.get_binding().machine()};
  }
  const DiskEntry* disk = state.disks.find_disk(DiskId{id});
  return disk != nullptr ? disk->machine : MachineId{};
}

}  // namespace

void invalidate_rollback_bindings(ControlState& state, VolumeId id) {
  state.command_order.record_change({make_clients_key(id)}, state.command_order.allocate_sequence(),
                                    state.runtime.now());
}

std::vector<uint64_t> list_blocked_journals(const ControlState& state) {
  std::vector<uint64_t> ids;
  for (const auto& [id, journal] : state.journals.get_journals()) {
    if (journal.record.needs_operator()) ids.push_back(journal.record.id());
  }
  return ids;
}

std::vector<uint64_t> list_possible_loss_journals(const ControlState& state) {
  std::vector<uint64_t> ids;
  for (const auto& [id, loss] : state.journals.get_possible_losses()) ids.push_back(loss.journal());
  return ids;
}

Result<const VolumeCatalog::Volume*> find_volume_by_id(const ControlState& state, VolumeId id) {
  if (const VolumeCatalog::Volume* volume = state.catalog.find_volume(id); volume != nullptr && !volume->is_deleted())
    return volume;
  return make_error(ErrorCode::kNotFound, "volume ID {} does not exist", id);
}

Result<const VolumeCatalog::Volume*> find_visible_volume(const ControlState& state, const wire::ApiRequest& request,
                                                         const std::string& name) {
  return state.catalog.find_volume(name, /*accepts_earlier_export_name=*/false, request.sender().tenant());
}

Result<Command> Command::parse(ControlState& state, const wire::ApiRequest& request, const CommandRoute& route,
                               PathParameters parameters) {
  Command command(state, request, route, std::move(parameters));
  for (const Step step : {Step::kMain, Step::kFence}) state.command_log.record_repetition(command.get_step_id(step));
  ASSIGN_OR_RETURN(command.body_, parse_body(request.json(), route.field_names));
  if (!command.is_bound()) {
    const Result<> resolved = command.resolve_path();
    if (!resolved) command.record_refusal(resolved.error());
    RETURN_IF_ERROR(resolved);
  } else if (!command.binding_.ParseFromString(request.binding())) {
    return make_error(ErrorCode::kInvalidArgument, "the request's binding is not a CommandBinding");
  }
  RETURN_IF_ERROR(command.check_visibility());
  if (!command.is_applied()) RETURN_IF_ERROR(check_receives_allow(command));
  return command;
}

Result<> Command::check_visibility() const {
  for (const VolumeCatalog::Volume* volume : list_volumes()) {
    if (!volume->is_visible_to(get_caller_tenant()))
      return make_error(ErrorCode::kNotFound, "volume ID {} does not exist", volume->get_id());
  }
  return {};
}

Result<> Command::resolve_path() {
  binding_.set_term(state_.store.get_term());
  binding_.set_first_page(state_.command_log.get_last_page_number());
  if (const auto* machine = state_.registry.find_machine(get_machine_name(*this)))
    binding_.set_machine(machine->record.id());
  binding_.set_catalog_cursor(state_.catalog.get_cursor());
  if (route_.scope == CommandRoute::Scope::kLosses) {
    for (const uint64_t id : list_blocked_journals(state_)) binding_.add_blocked_journals(id);
    for (const uint64_t id : list_possible_loss_journals(state_)) binding_.add_possible_loss_journals(id);
  }
  if (parameters_.trash_entry) {
    // A repetition of a purge must not select an older entry of the same name.
    const bool accepts_newest = request_.method() != "DELETE";
    ASSIGN_OR_RETURN(const auto* entry,
                     state_.trash.find_entry(*parameters_.trash_entry, accepts_newest, get_caller_tenant()));
    binding_.set_volume(entry->get_record().id());
  }
  if (!parameters_.volume) return {};
  const std::map<std::string, VolumeId>& deleted_ids = state_.catalog.get_deleted_ids_by_name();
  if (accepts_deleted_volume() && deleted_ids.contains(*parameters_.volume)) {
    binding_.set_volume(std::to_underlying(deleted_ids.at(*parameters_.volume)));
    return {};
  }
  const std::vector<std::string> names = split_volume_parameter();
  if (names.size() > kMaxGroupVolumeCount) {
    return make_error(ErrorCode::kInvalidArgument, "a group has at most {} volumes, and this one has {}",
                      kMaxGroupVolumeCount, names.size());
  }
  for (const std::string& name : names) RETURN_IF_ERROR(add_target(name));
  return {};
}

std::vector<std::string> Command::split_volume_parameter() const {
  if (!parameters_.volume) return {};
  if (!route_.accepts_volume_group()) return {*parameters_.volume};
  return absl::StrSplit(*parameters_.volume, kGroupSeparator);
}

Result<> Command::add_target(const std::string& name) {
  ASSIGN_OR_RETURN(const auto* volume,
                   state_.catalog.find_volume(name, route_.accepts_earlier_export_name, get_caller_tenant()));
  if (std::ranges::count(binding_.targets(), volume->get_record().id(), &stored::CommandTarget::volume) > 0) {
    return make_error(ErrorCode::kInvalidArgument, "the group names volume {} twice", volume->get_record().name());
  }
  if (binding_.targets().empty()) binding_.set_volume(volume->get_record().id());
  stored::CommandTarget& target = *binding_.add_targets();
  target.set_volume(volume->get_record().id());
  target.set_rollback_count(volume->get_record().rollback_count());
  target.set_abort_count(volume->durable.abort_count());
  if (!parameters_.snapshot) return {};
  ASSIGN_OR_RETURN(const auto* snapshot, SnapshotCatalog::find_snapshot(*volume, *parameters_.snapshot));
  target.set_snapshot_id(snapshot->request_id());
  return {};
}

Result<const VolumeCatalog::Volume*> Command::find_volume() const {
  const VolumeCatalog::Volume* volume =
      accepts_deleted_volume() ? state_.catalog.find_volume(get_volume_id()) : nullptr;
  return volume != nullptr ? volume : find_volume_by_id(state_, get_volume_id());
}

Result<const stored::Snapshot*> Command::find_snapshot(const stored::CommandTarget& target) const {
  ASSIGN_OR_RETURN(const auto* volume, find_volume_by_id(state_, VolumeId{target.volume()}));
  ASSIGN_OR_RETURN(const auto* snapshot, SnapshotCatalog::find_snapshot(*volume, parameters_.snapshot.value_or("")));
  if (snapshot->request_id() == target.snapshot_id()) return snapshot;
  return make_error(ErrorCode::kNotFound, "snapshot {} of volume {} was deleted, and another one has its name",
                    snapshot->name(), volume->get_record().name());
}

Result<const DiskRegistry::Machine*> Command::find_machine() const {
  const auto machine = state_.registry.get_machines().find(MachineId{binding_.machine()});
  if (machine != state_.registry.get_machines().end()) return &machine->second;
  return make_error(ErrorCode::kNotFound, "there is no machine {}",
                    serialize(get_machine_name(*this).substr(0, kMaxQuotedNameBytes)));
}

// A forced recovery may have lost changes, and with them the meaning of the volume ID.
Result<> Command::check_outcome_is_known() const {
  if (get_control_epoch(binding_.term()) == get_control_epoch(state_.store.get_term()) &&
      !state_.command_log.is_page_erased(binding_.first_page())) {
    return {};
  }
  return make_error(ErrorCode::kUnavailable, "the request is too old to be repeated, and may have taken effect");
}

Result<std::string> Command::renew_binding() {
  RETURN_IF_ERROR(check_outcome_is_known());
  const Duration timeout = std::min<Duration>(request_.binding_timeout_ms() * 1ms, CommandOrder::kMaxBindingTimeout);
  binding_.set_term(state_.store.get_term());
  binding_.set_sequence(state_.command_order.allocate_sequence());
  binding_.set_expiry_ns((state_.runtime.now() + timeout).time_since_epoch() / 1ns);
  return binding_.SerializeAsString();
}

std::vector<std::string> Command::list_object_keys() const {
  using Scope = CommandRoute::Scope;
  std::vector<std::string> keys;
  if (route_.pattern.starts_with("/v1/tokens") || route_.pattern.starts_with("/v1/gateway-keys")) {
    return {"secret/" + get_name_field(body_).value_or(parameters_.name)};
  }
  if (route_.pattern.starts_with("/v1/tenants")) return {"tenant/" + get_name_field(body_).value_or(parameters_.name)};
  if (const Result<std::string> name = get_name_field(body_); name && route_.pattern != kSnapshotCreationPattern)
    keys.push_back("name/" + *name);
  if (route_.pattern == kReceiveAbortPattern) {
    // A tenant must not delay the requests for a volume that it does not see.
    const VolumeCatalog::Volume* volume = state_.catalog.find_receiving_volume(parameters_.name);
    if (volume == nullptr) volume = state_.catalog.find_volume(parameters_.name).value_or(nullptr);
    const std::string key = "name/" + parameters_.name;
    keys.push_back(volume != nullptr && volume->is_visible_to(get_caller_tenant()) ? key : make_tenant_key(key));
  }
  if (route_.scope == Scope::kLosses) keys.emplace_back("losses");
  if (route_.scope == Scope::kMembership) keys.push_back(fmt::format("machine/{}", find_machine_id(state_, *this)));
  if (route_.pattern.starts_with(kRackPathPrefix)) {
    for (const MachineId id : list_rack_machines(state_, parameters_.name))
      keys.push_back(fmt::format("machine/{}", id));
  }
  if (request_.method() == "PATCH" && route_.scope == Scope::kVolume) {
    keys.push_back(fmt::format("limits/{}", get_volume_id()));
    if (!body_.contains("size_bytes")) return keys;
  }
  if (route_.scope == Scope::kNone) return keys;
  for (const VolumeCatalog::Volume* volume : list_volumes()) {
    keys.push_back(fmt::format("volume/{}", volume->get_id()));
    keys.push_back("name/" + strip_export_suffix(volume->get_record().name()));
    if (route_.pattern.ends_with("/rollback")) keys.push_back(make_clients_key(volume->get_id()));
  }
  if (request_.path().starts_with("/v1/snapshots/")) std::ranges::move(list_snapshot_keys(), std::back_inserter(keys));
  return keys;
}

std::vector<const VolumeCatalog::Volume*> Command::list_volumes() const {
  std::vector<const VolumeCatalog::Volume*> volumes;
  if (const auto first = find_volume()) volumes.push_back(*first);
  for (const stored::CommandTarget& target : binding_.targets() | std::views::drop(1)) {
    if (const auto volume = find_volume_by_id(state_, VolumeId{target.volume()})) volumes.push_back(*volume);
  }
  return volumes;
}

std::vector<std::string> Command::list_snapshot_keys() const {
  const std::string name = parameters_.snapshot.value_or(get_name_field(body_).value_or(""));
  std::vector<std::string> keys;
  for (const stored::CommandTarget& target : binding_.targets())
    keys.push_back(fmt::format("snapshot/{}/{}", target.volume(), name));
  return keys;
}

// A new snapshot undoes no other request, and a renewal repeats its capture, so frequent requests would starve it.
std::vector<std::string> Command::list_conflict_keys() const {
  if (route_.pattern == kReceiveCommitPattern) return {};  // The record of the receive orders it.
  std::vector<std::string> keys =
      route_.pattern == kSnapshotCreationPattern ? list_snapshot_keys() : list_object_keys();
  if (get_caller_tenant().empty()) return keys;
  for (size_t index = 0, key_count = keys.size(); index < key_count; ++index)
    keys.push_back(make_tenant_key(keys[index]));
  return keys;
}

std::string Command::make_tenant_key(const std::string& key) const {
  const std::string prefix = get_caller_tenant().empty() ? "" : fmt::format("caller/{}/", get_caller_tenant());
  return key.starts_with(prefix) ? key : prefix + key;
}

void Command::record_refusal(const Error& error) {
  if (error.code == ErrorCode::kBusy || error.code == ErrorCode::kUnavailable) return;
  std::vector<std::string> keys = list_object_keys();
  for (const std::string& name : split_volume_parameter()) keys.push_back("name/" + name);
  if (parameters_.trash_entry) keys.push_back("name/" + strip_export_suffix(*parameters_.trash_entry));
  for (std::string& key : keys) key = make_tenant_key(key);
  state_.command_order.record_change(keys, state_.command_order.allocate_sequence(), state_.runtime.now());
}

// A request_id of 0 is never a repetition.
bool Command::is_applied(Step step) const {
  return request_.request_id() != 0 && state_.command_log.contains(get_step_id(step));
}

Result<> Command::check_binding() {
  RETURN_IF_ERROR(check_visibility());
  RETURN_IF_ERROR(check_receives_allow(*this));
  if (!is_bound()) return {};
  is_binding_stale_ = binding_.term() != state_.store.get_term() ||
                      state_.runtime.now().time_since_epoch() / 1ns > binding_.expiry_ns() ||
                      state_.command_order.has_later_change(list_conflict_keys(), binding_.sequence());
  if (!is_binding_stale_) return {};
  state_.runtime.count_event("controller.stale_binding_refused");
  return make_error(ErrorCode::kBusy, "the request's binding is stale");
}

Result<> Command::apply(absl::FunctionRef<Result<>()> change, Step step) {
  if (is_applied(step)) return {};
  const auto change_without_reply = [&]() -> Result<std::string> {
    RETURN_IF_ERROR(change());
    return "";
  };
  return apply_and_log(change_without_reply, step);
}

Result<Json> Command::apply_deletion(absl::FunctionRef<Result<Json>()> change) {
  if (is_applied())
    return make_error(ErrorCode::kConflict, "the request has taken effect, but its reply is not stored");
  Json reply;
  const auto change_and_serialize = [&]() -> Result<std::string> {
    ASSIGN_OR_RETURN(reply, change());
    return serialize(reply);
  };
  RETURN_IF_ERROR(apply_and_log(change_and_serialize, Step::kMain));
  return reply;
}

Result<> Command::apply_and_log(absl::FunctionRef<Result<std::string>()> change, Step step) {
  RETURN_IF_ERROR(check_binding());
  const std::vector<std::string> keys = list_object_keys();
  stored::AuditEntry audit_entry = make_audit_entry(state_, *this);
  return state_.store.stage_together([&]() -> Result<> {
    ASSIGN_OR_RETURN(std::string reply_json, change());
    state_.audit_log.add_entry(std::move(audit_entry));
    if (request_.request_id() != 0) state_.command_log.add_id(get_step_id(step), std::move(reply_json));
    if (is_bound()) state_.command_order.record_change(keys, binding_.sequence(), state_.runtime.now());
    return {};
  });
}

}  // namespace strew::api
