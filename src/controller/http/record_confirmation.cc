#include "controller/http/record_confirmation.h"

#include "controller/http/fence_api.h"

namespace strew::api {
namespace {

wire::ForwardRequest make_record_request(const wire::VolumeRecord& record) {
  wire::ForwardRequest request;
  request.set_volume(record.id());
  request.set_operation(wire::ForwardRequest::UPDATE_RECORD);
  request.set_epoch(record.epoch());
  *request.mutable_record() = record;
  request.mutable_record()->clear_root();
  request.mutable_record()->clear_loss();
  return request;
}

Task<Result<>> send_record_to_owner(ControlState& state, wire::ForwardRequest request) {
  const JournalId id{request.record().journal()};
  if (id == JournalId{}) co_return {};
  const JournalTable::Journal* serving = state.journals.find_serving_journal(id);
  if (serving == nullptr || !serving->is_open() ||
      state.journals.get_journals().at(id).record.state() == wire::JOURNAL_RECOVERING) {
    co_return make_error(ErrorCode::kBusy, "it is being taken over");
  }
  // A recoverer serves reads before the adoption, which needs a write quorum, and already uses the next epoch.
  if (serving->get_id() != id) request.set_epoch(request.epoch() + 1);
  const std::string gateway_name = serving->record.gateway_name();
  const auto sent = co_await call_journal_gateway(state, *serving, std::move(request));
  if (sent) co_return {};
  co_return make_error(ErrorCode::kBusy, "start gateway {} or another one, or restore its connection: {}", gateway_name,
                       sent.error().message);
}

std::optional<wire::VolumeRecord> find_unconfirmed_deletion(const ControlState& state, const std::string& name) {
  const VolumeId renamed_id = state.catalog.find_unconfirmed_rename(name);
  for (wire::VolumeRecord& record : state.deletions.list_unconfirmed_volumes()) {
    if (record.name() == name || VolumeId{record.id()} == renamed_id) return std::move(record);
  }
  return std::nullopt;
}

Task<Result<>> confirm_name_release(ControlState& state, std::string name) {
  while (!is_name_free(state, name)) {
    if (const std::optional<wire::VolumeRecord> deletion = find_unconfirmed_deletion(state, name)) {
      CO_RETURN_IF_ERROR(co_await fence_deleted_volume(state, *deletion));
    } else {
      const Result<> confirmed = co_await confirm_record(state, state.catalog.find_unconfirmed_rename(name));
      if (!has_error(confirmed, ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(confirmed);
    }
  }
  co_return {};
}

}  // namespace

Task<Result<>> confirm_record(ControlState& state, VolumeId id, bool awaits_revoked_writes) {
  const TimePoint deadline = state.runtime.now() + kOwnerConfirmationTimeout;
  for (;; co_await sleep_for(kOwnerRetryDelay)) {
    CO_ASSIGN_OR_RETURN(const auto* volume, find_volume_by_id(state, id));
    wire::ForwardRequest request = make_record_request(volume->get_record());
    request.set_awaits_revoked_writes(awaits_revoked_writes);
    const Result<> confirmed = co_await send_record_to_owner(state, request);
    if (confirmed) {
      state.catalog.confirm_renames(id, request.record().settings_revision());
      co_return {};
    }
    if (state.runtime.now() < deadline) continue;
    state.runtime.count_event("controller.record_unconfirmed");
    co_return make_error(ErrorCode::kBusy, "volume {} is changed, but its gateway has not confirmed that: {}",
                         request.record().name(), confirmed.error().message);
  }
}

Task<> announce_limits(ControlState& state, VolumeId id) {
  if (const auto* volume = state.catalog.find_volume(id))
    co_await notify_forwarders(state, make_record_request(volume->get_record()));
}

bool is_name_free(const ControlState& state, const std::string& name) {
  return !find_unconfirmed_deletion(state, name) &&
         !find_volume_by_id(state, state.catalog.find_unconfirmed_rename(name));
}

Task<Result<>> wait_for_free_name(ControlState& state, std::string name) {
  const Result<> released = co_await confirm_name_release(state, name);
  if (released) co_return {};
  co_return make_error(ErrorCode::kBusy, "the name {} may still open its previous volume: {}", name,
                       released.error().message);
}

Task<Result<>> apply_with_name(ControlState& state, Command& command, std::string name,
                               absl::FunctionRef<Result<>()> change) {
  if (command.is_applied()) co_return {};
  CO_RETURN_IF_ERROR(co_await wait_for_free_name(state, std::move(name)));
  co_return command.apply(change);
}

}  // namespace strew::api
