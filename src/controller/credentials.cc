#include "controller/credentials.h"

#include "protocol/volume_credential.h"

namespace strew {
namespace {

Result<> issue_credential(VolumeCatalog& catalog, const wire::VolumeRecord& record, const std::string& json) {
  ASSIGN_OR_RETURN(const api::Json body, api::parse_body(json, {"only_if_none"}));
  ASSIGN_OR_RETURN(const std::optional<bool> only_if_none, api::get_boolean_field(body, "only_if_none"));
  if (only_if_none == true && !record.credential_ids().empty()) return {};
  if (record.credential_ids_size() >= kMaxCredentialsPerVolume) {
    return make_error(ErrorCode::kConflict, "volume {} has the maximum of {} credentials; revoke one", record.name(),
                      kMaxCredentialsPerVolume);
  }
  catalog.add_credential(VolumeId{record.id()});
  return {};
}

Result<> revoke_credentials(VolumeCatalog& catalog, const wire::VolumeRecord& record, const std::string& json) {
  ASSIGN_OR_RETURN(const api::Json body, api::parse_body(json, {"username"}));
  std::optional<uint64_t> credential_id;
  if (body.contains("username")) {
    if (!body["username"].is_string()) return make_error(ErrorCode::kInvalidArgument, "username must be a string");
    const auto credential = VolumeCredential::parse_username(body["username"].get<std::string>());
    // The text is not quoted, because it may be a whole line of a key file.
    if (!credential || !credential->is_valid_for(record)) {
      return make_error(ErrorCode::kNotFound, "volume {} has no credentials with that username", record.name());
    }
    credential_id = credential->id;
  }
  catalog.revoke_credentials(VolumeId{record.id()}, credential_id);
  return {};
}

}  // namespace

Result<api::Json> handle_credentials_request(ControlState& state, const wire::ApiRequest& request) {
  ASSIGN_OR_RETURN(const auto* volume, state.catalog.find_volume(request.path().substr(kCredentialsPathPrefix.size())));
  const wire::VolumeRecord& record = volume->get_record();
  if (request.method() == "POST") {
    RETURN_IF_ERROR(issue_credential(state.catalog, record, request.json()));
  } else if (request.method() == "DELETE") {
    RETURN_IF_ERROR(revoke_credentials(state.catalog, record, request.json()));
  } else if (request.method() != "GET") {
    return make_error(ErrorCode::kNotFound, "{} takes only GET, POST and DELETE", kCredentialsPathPrefix);
  }
  api::Json usernames = api::Json::array();
  for (const uint64_t id : record.credential_ids())
    usernames.push_back(VolumeCredential{record.id(), id}.get_username());
  return api::Json{{"volume", record.name()}, {"export_name", record.export_name()}, {"usernames", usernames}};
}

wire::CheckCredentialsResponse check_credentials(const ControlState& state,
                                                 const wire::CheckCredentialsRequest& request) {
  wire::CheckCredentialsResponse response;
  response.set_term(state.store.get_term());
  response.set_revocation_count(state.catalog.get_revocation_count());
  for (const auto& entry : request.credentials()) {
    const VolumeCatalog::Volume* volume = state.catalog.find_volume(VolumeId{entry.volume()});
    if (volume == nullptr || !VolumeCredential{entry.volume(), entry.id()}.is_valid_for(volume->get_record())) {
      *response.add_revoked() = entry;
    }
  }
  return response;
}

}  // namespace strew
