#include "controller/http/receive_api.h"

#include <fmt/ranges.h>

#include "controller/http/client_check.h"
#include "controller/http/fence_api.h"
#include "controller/http/record_confirmation.h"
#include "controller/http/snapshot_api.h"
#include "controller/http/tenant_api.h"
#include "controller/http/volume_api.h"
#include "controller/http/volume_capture.h"
#include "protocol/receive_names.h"

namespace strew::api {
namespace {

using Volume = VolumeCatalog::Volume;

// A route that is not listed here is refused for a receiving volume.
bool is_allowed_during_receive(const Command& command) {
  const CommandRoute& route = command.get_route();
  const Json& body = command.get_body();
  if (route.pattern == "/v1/volumes/VOLUME") {
    // The trash must not get partial content that a restoration would publish.
    return route.method == "DELETE" ? body.value("permanent", Json()) == true : !body.contains("size_bytes");
  }
  if (route.pattern == "/v1/snapshots/VOLUME/SNAPSHOT") return command.get_parameters().snapshot != kUndoSnapshotName;
  if (route.pattern == "/v1/attachments/VOLUME") return route.method == "DELETE";
  constexpr auto kAllowedPatterns = std::to_array<std::string_view>(
      {"/v1/receives/VOLUME", kReceiveCommitPattern, "/v1/credentials/VOLUME", "/v1/losses/VOLUME",
       "/v1/volumes/VOLUME/assign", "/v1/volumes/VOLUME/flatten", "/v1/snapshots/VOLUME/SNAPSHOT/clones"});
  return std::ranges::count(kAllowedPatterns, route.pattern) > 0;
}

// An absent field is an empty string.
Result<std::string> get_text_field(const Json& body, const char* name) {
  const Json value = body.value(name, Json(""));
  if (value.is_string() && value.get_ref<const std::string&>().size() <= kMaxOriginBytes)
    return value.get<std::string>();
  return make_error(ErrorCode::kInvalidArgument, "{} must be a string of at most {} bytes", name, kMaxOriginBytes);
}

Result<std::string> get_id_field(const Json& body) {
  ASSIGN_OR_RETURN(std::string id, get_text_field(body, "id"));
  RETURN_IF_ERROR(validate_name("receive", id));
  return id;
}

Result<stored::Receive> parse_receive(const ControlState& state, const Json& body) {
  // An earlier release would ignore the record after a rollback.
  if (state.registry.get_active_version() < kSecondClusterVersion) {
    return make_error(ErrorCode::kConflict, "a receive needs cluster version {}: run `strew upgrade finalize` first",
                      kSecondClusterVersion);
  }
  stored::Receive receive;
  ASSIGN_OR_RETURN(*receive.mutable_volume_name(), get_name_field(body));
  RETURN_IF_ERROR(validate_receiving_name(receive.volume_name()));
  ASSIGN_OR_RETURN(*receive.mutable_id(), get_id_field(body));
  ASSIGN_OR_RETURN(*receive.mutable_snapshot_name(), get_text_field(body, "snapshot"));
  RETURN_IF_ERROR(validate_name("snapshot", receive.snapshot_name()));
  ASSIGN_OR_RETURN(*receive.mutable_origin(), get_text_field(body, "origin"));
  ASSIGN_OR_RETURN(*receive.mutable_base_origin(), get_text_field(body, "base_origin"));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, get_size_field(body));
  receive.set_size_bytes(size_bytes);
  return receive;
}

Result<const Volume*> find_active_volume(const Command& command, const std::string& id) {
  ASSIGN_OR_RETURN(const Volume* volume, command.find_volume());
  RETURN_IF_ERROR(ReceiveCatalog::check_active(*volume, id));
  return volume;
}

// Returns null unless the caller sees a receive that has reserved name.
const Volume* find_visible_receive(const ControlState& state, const Command& command, const std::string& name) {
  const Volume* volume = state.catalog.find_receiving_volume(name);
  return volume != nullptr && volume->is_visible_to(command.get_caller_tenant()) ? volume : nullptr;
}

// The caller stores the result without suspending.
Task<Result<stored::Snapshot>> capture_volume(ControlState& state, const Command& command, const Volume& volume) {
  const std::vector<const Volume*> volumes = {&volume};
  CO_ASSIGN_OR_RETURN(std::vector<stored::Snapshot> captures, co_await capture_volumes(state, volumes));
  captures.front().set_request_id(command.get_request().request_id());
  captures.front().set_created_unix_seconds(command.get_request().unix_seconds());
  co_return std::move(captures.front());
}

// The checks of clients advise --force, which does not override them for a receive.
Result<> explain_clients(Result<> unused, const Command& command) {
  const auto volume = command.find_volume();
  if (!has_error(unused, ErrorCode::kConflict) || !volume) return unused;
  const std::vector<std::string> clients = ClientCatalog::list_clients(**volume);
  return make_error(ErrorCode::kConflict, "volume {} has clients ({}): stop or detach them, or fence it",
                    (*volume)->get_record().name(),
                    clients.empty() ? "known only to a gateway" : fmt::to_string(fmt::join(clients, ", ")));
}

Task<Result<>> start_increment(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const Volume* volume, command.find_volume());
  if (volume->is_receiving()) {
    co_return make_error(ErrorCode::kConflict, "volume {} is receiving another stream",
                         volume->durable.receive().volume_name());
  }
  CO_ASSIGN_OR_RETURN(const stored::Receive receive, parse_receive(state, command.get_body()));
  if (receive.base_origin().empty()) co_return make_error(ErrorCode::kInvalidArgument, "base_origin is empty");
  CO_RETURN_IF_ERROR(state.receives.check_increment(*volume, receive));
  CO_RETURN_IF_ERROR(check_retained_bytes(state, {volume}));
  const std::string staging_name = receive.volume_name() + kStagingSuffix;
  CO_RETURN_IF_ERROR(co_await wait_for_free_name(state, staging_name));
  const Result<> unused = co_await prepare_deletion(state, command, /*is_forced=*/false);
  CO_RETURN_IF_ERROR(explain_clients(unused, command));
  CO_ASSIGN_OR_RETURN(volume, command.find_volume());
  // Unlike a deleted volume, this one returns, and an unreachable client may have written to it.
  CO_RETURN_IF_ERROR(explain_clients(check_recorded_clients(state, *volume, {}), command));
  if (volume->durable.abort_count() != command.get_targets().at(0).abort_count())
    co_return make_error(ErrorCode::kConflict, "the receive of volume {} was aborted", receive.volume_name());
  if (!is_name_free(state, staging_name))
    co_return make_error(ErrorCode::kBusy, "the name {} may still open its previous volume", staging_name);
  co_return command.apply([&] { return state.receives.start_increment(*volume, receive); }, Command::Step::kFence);
}

// Only the root of a detached volume has all of its writes, and can be replaced.
Task<Result<>> prepare_increment(ControlState& state, Command& command, std::string id) {
  const TimePoint deadline = state.runtime.now() + kOwnerTimeout;
  while (true) {
    CO_ASSIGN_OR_RETURN(const Volume* volume, find_active_volume(command, id));
    if (volume->durable.receive().has_undo_snapshot()) co_return {};
    if (volume->get_record().journal() == 0) {
      CO_ASSIGN_OR_RETURN(stored::Snapshot capture, co_await capture_volume(state, command, *volume));
      co_return command.apply([&] { return state.receives.prepare_increment(*volume, std::move(capture)); });
    }
    CO_RETURN_IF_ERROR(co_await request_release(state, volume->get_id(), deadline));
    co_await sleep_for(kOwnerRetryDelay);
  }
}

// Returns whether there was a receive with this id, or with any if id is empty.
Result<bool> record_abort(ControlState& state, Command& command, const std::string& name, const std::string& id) {
  if (command.is_applied(Command::Step::kFence)) return true;
  if (command.is_applied()) return false;
  const Volume* volume = find_visible_receive(state, command, name);
  if (volume != nullptr && !id.empty() && volume->durable.receive().id() != id) volume = nullptr;
  const auto abort = [&]() -> Result<> {
    const Volume* target =
        volume != nullptr ? volume : find_visible_volume(state, command.get_request(), name).value_or(nullptr);
    if (target != nullptr && id.empty()) {
      state.catalog.change_volume(target->get_id(),
                                  [](stored::Volume& durable) { durable.set_abort_count(durable.abort_count() + 1); });
    }
    if (volume == nullptr) return {};
    if (volume->durable.receive().base_origin().empty()) {
      record_deletion(state, command, *volume, /*is_permanent=*/true);
    } else {
      state.receives.abort_increment(*volume);
    }
    return {};
  };
  RETURN_IF_ERROR(command.apply(abort, volume != nullptr ? Command::Step::kFence : Command::Step::kMain));
  return volume != nullptr;
}

// Any abort may complete what another has begun.
Task<Result<>> undo_aborted_increment(ControlState& state, Command& command, std::string name) {
  const Volume* volume = find_visible_receive(state, command, name);
  if (volume == nullptr || !volume->durable.receive().is_aborted() || command.is_applied()) co_return {};
  if (volume->durable.receive().has_undo_snapshot())
    CO_RETURN_IF_ERROR(co_await confirm_fence(state, volume->get_id()));
  for (const TimePoint deadline = state.runtime.now() + kOwnerTimeout;; co_await sleep_for(kOwnerRetryDelay)) {
    volume = find_visible_receive(state, command, name);
    if (volume == nullptr || !volume->durable.receive().is_aborted()) co_return {};
    if (!volume->durable.receive().has_undo_snapshot() || volume->get_record().journal() == 0) break;
    CO_RETURN_IF_ERROR(co_await request_release(state, volume->get_id(), deadline));
  }
  co_return command.apply([&]() -> Result<> {
    state.receives.undo_increment(*volume);
    return {};
  });
}

Task<Result<>> confirm_fence_and_name(ControlState& state, VolumeId id) {
  CO_RETURN_IF_ERROR(co_await confirm_fence(state, id));
  co_return co_await confirm_record(state, id);
}

}  // namespace

Result<> check_receives_allow(const Command& command) {
  for (const Volume* volume : command.list_volumes()) {
    if (!volume->is_receiving() || is_allowed_during_receive(command)) continue;
    return make_error(ErrorCode::kConflict,
                      "volume {0} is receiving a snapshot: wait for that, or run `strew snapshot receive {0} --abort`",
                      volume->durable.receive().volume_name());
  }
  return {};
}

Task<Result<Json>> handle_full_receive_start(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const stored::Receive receive, parse_receive(state, command.get_body()));
  const std::string& name = receive.volume_name();
  const auto start = [&]() -> Result<> {
    if (!is_name_free(state, name))
      return make_error(ErrorCode::kBusy, "the name {} may still open its previous volume", name);
    return state.receives.start_full(receive, command.get_caller_tenant());
  };
  CO_RETURN_IF_ERROR(co_await wait_for_free_name(state, name));
  CO_RETURN_IF_ERROR(co_await apply_with_name(state, command, name + kScratchSuffix, start));
  const Volume* volume = find_visible_receive(state, command, name);
  if (volume == nullptr) co_return make_error(ErrorCode::kConflict, "the receive of volume {} was aborted", name);
  CO_RETURN_IF_ERROR(ReceiveCatalog::check_active(*volume, receive.id()));
  co_return describe_volume(state, *volume);
}

Task<Result<Json>> handle_incremental_receive_start(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const std::string id, get_id_field(command.get_body()));
  if (!command.is_applied(Command::Step::kFence)) {
    const Result<> started = co_await start_increment(state, command);
    // Another attempt at this request may have started the receive meanwhile.
    if (!command.is_applied(Command::Step::kFence)) CO_RETURN_IF_ERROR(started);
  }
  CO_RETURN_IF_ERROR(co_await confirm_fence_and_name(state, command.get_volume_id()));
  CO_RETURN_IF_ERROR(co_await prepare_increment(state, command, id));
  CO_ASSIGN_OR_RETURN(const Volume* volume, find_active_volume(command, id));
  co_return describe_volume(state, *volume);
}

Task<Result<Json>> handle_receive_commit(ControlState& state, Command& command) {
  CO_ASSIGN_OR_RETURN(const std::string id, get_id_field(command.get_body()));
  const TimePoint deadline = state.runtime.now() + kOwnerTimeout;
  while (!command.is_applied()) {
    CO_ASSIGN_OR_RETURN(const Volume* volume, find_active_volume(command, id));
    Result<stored::Snapshot> capture = co_await capture_volume(state, command, *volume);
    if (command.is_applied()) break;
    CO_ASSIGN_OR_RETURN(volume, find_active_volume(command, id));
    if (capture) {
      CO_RETURN_IF_ERROR(command.apply([&] { return state.receives.commit(*volume, std::move(*capture)); }));
      break;
    }
    CO_RETURN_IF_ERROR(co_await wait_for_next_capture(state, command, capture.error(), deadline));
  }
  CO_RETURN_IF_ERROR(co_await confirm_fence_and_name(state, command.get_volume_id()));
  co_return Json{{"id", id}};
}

Task<Result<Json>> handle_receive_abort(ControlState& state, Command& command) {
  const std::string& name = command.get_parameters().name;
  CO_RETURN_IF_ERROR(validate_name("volume", name));
  std::string id;
  if (command.get_body().contains("id")) {
    CO_ASSIGN_OR_RETURN(id, get_id_field(command.get_body()));
  }
  CO_ASSIGN_OR_RETURN(const bool was_interrupted, record_abort(state, command, name, id));
  if (was_interrupted) CO_RETURN_IF_ERROR(co_await undo_aborted_increment(state, command, name));
  co_return Json{{"volume", name}, {"was_interrupted", was_interrupted}};
}

}  // namespace strew::api
