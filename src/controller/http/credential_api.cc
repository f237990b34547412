#include "controller/http/credential_api.h"

#include "controller/store/request_history.h"
#include "protocol/volume_credential.h"

namespace strew::api {
namespace {

Result<> issue_credential(ControlState& state, const VolumeCatalog::Volume& volume, const Command& command) {
  ASSIGN_OR_RETURN(const std::optional<bool> only_if_none, get_boolean_field(command.get_body(), "only_if_none"));
  if (only_if_none == true && !volume.get_record().credential_ids().empty()) return {};
  return state.credentials.issue_credential(volume, command.get_request().request_id());
}

Result<> revoke_credentials(ControlState& state, const VolumeCatalog::Volume& volume, const Command& command) {
  const Json& body = command.get_body();
  std::optional<uint64_t> credential_id;
  if (body.contains("username")) {
    if (!body["username"].is_string()) return make_error(ErrorCode::kInvalidArgument, "username must be a string");
    const auto credential = VolumeCredential::parse_username(body["username"].get<std::string>());
    // The text is not quoted, because it may be a whole line of a key file.
    if (!credential || !credential->is_valid_for(volume.get_record())) {
      return make_error(ErrorCode::kNotFound, "volume {} has no credentials with that username",
                        volume.get_record().name());
    }
    credential_id = credential->id;
  }
  state.credentials.revoke_credentials(volume, credential_id, command.get_request().request_id());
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
  if (!is_repeated_request(volume->durable.credential_request_ids(), command.get_request().request_id())) {
    RETURN_IF_ERROR(command.apply([&] { return change(state, *volume, command); }));
  }
  return describe_credentials(volume->get_record());
}

}  // namespace

Result<Json> handle_credentials_query(const ControlState& state, const wire::ApiRequest& request) {
  ASSIGN_OR_RETURN(const auto* volume, state.catalog.find_volume(request.path().substr(kCredentialsPathPrefix.size())));
  return describe_credentials(volume->get_record());
}

Task<Result<Json>> handle_credential_issue(ControlState& state, Command& command) {
  co_return change_credentials(state, command, issue_credential);
}

Task<Result<Json>> handle_credential_revocation(ControlState& state, Command& command) {
  co_return change_credentials(state, command, revoke_credentials);
}

}  // namespace strew::api
