#include "controller/http/group_change.h"

#include "controller/http/access_api.h"

namespace strew::api {
namespace {

constexpr char kGroupIntentKey[] = "group-intent";

Result<> resolve_target(ControlState& state, const stored::GroupIntent& intent, const stored::CommandTarget& target) {
  const bool is_creation = intent.operation() == stored::GroupIntent::CREATE_SNAPSHOT;
  const VolumeCatalog::Volume* volume = state.catalog.find_volume(VolumeId{target.volume()});
  if (volume == nullptr) return {};
  const auto snapshot = SnapshotCatalog::find_snapshot(*volume, intent.snapshot_name());
  if (!snapshot ||
      (*snapshot)->request_id() != (is_creation ? intent.audit_entry().request_id() : target.snapshot_id()))
    return {};
  if (intent.operation() != stored::GroupIntent::ROLL_BACK)
    return state.snapshots.delete_snapshot(*volume, intent.snapshot_name());
  if (volume->get_record().rollback_count() == target.rollback_count()) {
    state.snapshots.roll_back_volume(*volume, **snapshot);
    state.losses.request_rollback_audit(*volume);
  }
  return {};
}

}  // namespace

Result<> apply_to_group(ControlState& state, Command& command, stored::GroupIntent::Operation operation,
                        absl::FunctionRef<Result<>()> apply) {
  if (command.get_targets().size() == 1) return apply();
  // A later term would complete a request that this one refuses.
  RETURN_IF_ERROR(command.check_binding());
  stored::GroupIntent intent;
  intent.set_operation(operation);
  *intent.mutable_targets() = command.get_targets();
  *intent.mutable_audit_entry() = make_audit_entry(state, command);
  intent.set_snapshot_name(command.get_parameters().snapshot.value_or(get_name_field(command.get_body()).value_or("")));
  state.store.stage_put(kGroupIntentKey, intent);
  Result<> result = apply();
  state.store.stage_erase(kGroupIntentKey);
  return result;
}

Task<Result<>> resolve_group_intent(ControlState& state) {
  CO_ASSIGN_OR_RETURN(const auto intents, co_await state.store.load<stored::GroupIntent>(kGroupIntentKey));
  for (const stored::GroupIntent& intent : intents) {
    const uint64_t request_id = intent.audit_entry().request_id();
    if (!state.command_log.contains(request_id)) {
      state.runtime.count_event("snapshot.group_intent_resolved");
      for (const stored::CommandTarget& target : intent.targets())
        CO_RETURN_IF_ERROR(resolve_target(state, intent, target));
      if (intent.operation() != stored::GroupIntent::CREATE_SNAPSHOT) {
        state.audit_log.add_entry(intent.audit_entry());
        if (request_id != 0) state.command_log.add_id(request_id, "");
      }
    }
    state.store.stage_erase(kGroupIntentKey);
  }
  co_return {};
}

}  // namespace strew::api
