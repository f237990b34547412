#include "controller/http/credential_api.h"

#include "controller/http/gateway_calls.h"
#include "controller/http/record_confirmation.h"
#include "protocol/volume_credential.h"
#include "protocol/volume_methods.h"

namespace strew::api {
namespace {

Result<> issue_credential(ControlState& state, const VolumeCatalog::Volume& volume, const Command& command) {
  ASSIGN_OR_RETURN(const std::optional<bool> only_if_none, get_boolean_field(command.get_body(), "only_if_none"));
  if (only_if_none == true && !volume.get_record().credential_ids().empty()) return {};
  return state.credentials.issue_credential(volume, state.settings.cluster_key);
}

Result<> revoke_credentials(ControlState& state, const VolumeCatalog::Volume& volume, const Command& command) {
  const Json& body = command.get_body();
  std::optional<uint64_t> credential_id;
  if (body.contains("username")) {
    if (!body["username"].is_string()) return make_error(ErrorCode::kInvalidArgument, "username must be a string");
    const auto credential = VolumeCredential::parse_username(body["username"].get<std::string>());
    // The text is not quoted, because it may be a whole line of a key file.
    if (!credential || credential->volume != volume.get_record().id() ||
        std::ranges::count(volume.get_record().credential_ids(), credential->id) == 0) {
      return make_error(ErrorCode::kNotFound, "volume {} has no credentials with that username",
                        volume.get_record().name());
    }
    credential_id = credential->id;
  }
  state.credentials.revoke_credentials(volume, credential_id);
  return {};
}

Json describe_credentials(const wire::VolumeRecord& record) {
  Json usernames = Json::array();
  for (const uint64_t id : record.credential_ids()) {
    usernames.push_back(VolumeCredential{record.id(), id}.get_username());
  }
  return {{"volume", record.name()}, {"export_name", record.export_name()}, {"usernames", usernames}};
}

Result<Json> change_credentials(ControlState& state, Command& command, decltype(issue_credential) change) {
  ASSIGN_OR_RETURN(const auto* volume, command.find_volume());
  RETURN_IF_ERROR(command.apply([&] { return change(state, *volume, command); }));
  return describe_credentials(volume->get_record());
}

Task<Result<>> confirm_at_gateway(ControlState& state, wire::JournalRecord journal, VolumeId volume, bool is_owner) {
  wire::CheckCredentialsRequest request;
  request.add_credentials()->set_volume(std::to_underlying(volume));
  const auto reply =
      co_await state.rpc.call(kCheckCredentials, journal.address(), request, {.timeout = kOwnerConfirmationTimeout});
  if (reply) co_return {};
  co_return make_error(
      ErrorCode::kBusy,
      "gateway {} may still accept revoked credentials: {} or restore its connection, and repeat the command: {}",
      journal.gateway_name(), is_owner ? "stop it and run another gateway," : "stop it", reply.error().message);
}

}  // namespace

// A gateway that is silent and has lost its lease may be stopped, or may regain that lease. The owner refuses what it
// forwards, but it reads snapshots itself until its journal is fenced.
Task<Result<>> close_revoked_connections(ControlState& state, VolumeId id) {
  CO_RETURN_IF_ERROR(co_await state.store.sync(kHolderQuorumTimeout));
  CO_ASSIGN_OR_RETURN(const auto* volume, find_volume_by_id(state, id));
  const JournalTable::Journal* owner = state.journals.find_serving_journal(JournalId{volume->get_record().journal()});
  Result<> fenced;
  std::vector<Task<Result<>>> calls;
  for (const auto& [journal_id, journal] : state.journals.get_journals()) {
    const auto gateway = state.journals.get_gateways().find(journal.record.gateway_name());
    const bool may_have_tls =
        gateway == state.journals.get_gateways().end() || gateway->second.nbd_address().starts_with(kTlsAddressPrefix);
    if (!may_have_tls || journal.record.state() == wire::JOURNAL_DECIDED) continue;
    if (journal.is_open() && (state.journals.is_gateway_up(journal) || !state.journals.has_lost_lease(journal))) {
      calls.push_back(confirm_at_gateway(state, journal.record, id, &journal == owner));
    } else if (volume->get_record().snapshot_revision() != 0) {
      fenced = make_error(ErrorCode::kBusy,
                          "gateway {} may still read snapshots of volume {} for revoked credentials: start it or "
                          "another gateway, and repeat the command",
                          journal.record.gateway_name(), volume->get_record().name());
    }
  }
  const std::vector<Result<>> results = co_await await_all(std::move(calls));
  for (const Result<>& result : results) CO_RETURN_IF_ERROR(result);
  co_return fenced;
}

Result<Json> handle_credentials_query(const ControlState& state, const wire::ApiRequest& request) {
  ASSIGN_OR_RETURN(const auto* volume,
                   find_visible_volume(state, request, request.path().substr(kCredentialsPathPrefix.size())));
  return describe_credentials(volume->get_record());
}

Task<Result<Json>> handle_credential_issue(ControlState& state, Command& command) {
  co_return change_credentials(state, command, issue_credential);
}

Task<Result<Json>> handle_credential_revocation(ControlState& state, Command& command) {
  Result<Json> reply = change_credentials(state, command, revoke_credentials);
  // kNotFound is the reply to a command that is repeated after an unconfirmed revocation.
  if (reply || has_error(reply, ErrorCode::kNotFound)) {
    CO_RETURN_IF_ERROR(co_await confirm_record(state, command.get_volume_id()));
    CO_RETURN_IF_ERROR(co_await close_revoked_connections(state, command.get_volume_id()));
  }
  co_return reply;
}

}  // namespace strew::api
