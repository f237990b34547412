#include "controller/http/credential_api.h"

#include "controller/store/request_history.h"
#include "protocol/volume_credential.h"

namespace strew::api {
namespace {

Result<> issue_credential(ControlState& state, const VolumeCatalog::Volume& volume, const wire::ApiRequest& request) {
  ASSIGN_OR_RETURN(const Json body, parse_body(request.json(), {"only_if_none"}));
  ASSIGN_OR_RETURN(const std::optional<bool> only_if_none, get_boolean_field(body, "only_if_none"));
  if (only_if_none == true && !volume.get_record().credential_ids().empty()) return {};
  return state.credentials.issue_credential(volume, request.request_id());
}

Result<> revoke_credentials(ControlState& state, const VolumeCatalog::Volume& volume, const wire::ApiRequest& request) {
  ASSIGN_OR_RETURN(const Json body, parse_body(request.json(), {"username"}));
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
  state.credentials.revoke_credentials(volume, credential_id, request.request_id());
  return {};
}

}  // namespace

Result<Json> handle_credentials_request(ControlState& state, const wire::ApiRequest& request) {
  ASSIGN_OR_RETURN(const auto* volume, state.catalog.find_volume(request.path().substr(kCredentialsPathPrefix.size())));
  const std::string& method = request.method();
  if (method != "GET" && method != "POST" && method != "DELETE") return make_route_error(request);
  if (method != "GET" && !is_repeated_request(volume->durable.credential_request_ids(), request.request_id())) {
    RETURN_IF_ERROR(method == "POST" ? issue_credential(state, *volume, request)
                                     : revoke_credentials(state, *volume, request));
  }
  const wire::VolumeRecord& record = volume->get_record();
  Json usernames = Json::array();
  for (const uint64_t id : record.credential_ids()) {
    usernames.push_back(VolumeCredential{record.id(), id}.get_username());
  }
  return Json{{"volume", record.name()}, {"export_name", record.export_name()}, {"usernames", usernames}};
}

}  // namespace strew::api
