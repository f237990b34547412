#include "controller/http/api_json.h"

namespace strew::api {
namespace {

constexpr size_t kMaxBodyBytes = 4096;
constexpr size_t kMaxQuotedRouteBytes = 200;

}  // namespace

std::string serialize(const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); }

Result<Json> parse_body(const std::string& text, const std::set<std::string>& field_names) {
  if (text.size() > kMaxBodyBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the body has {} bytes; the limit is {}", text.size(),
                      kMaxBodyBytes);
  }
  size_t field_count = 0;
  const auto count_field = [&](int depth, Json::parse_event_t event, const Json& /*value*/) {
    if (depth == 1 && event == Json::parse_event_t::key) ++field_count;
    return true;
  };
  Json body = text.empty() ? Json::object() : Json::parse(text, count_field, /*allow_exceptions=*/false);
  // The parser takes a null byte for the end of the text.
  if (!body.is_object() || text.contains('\0')) {
    return make_error(ErrorCode::kInvalidArgument, "the body is not a JSON object");
  }
  if (field_count != body.size()) return make_error(ErrorCode::kInvalidArgument, "the body repeats a field");
  for (const auto& field : body.items()) {
    if (field_names.contains(field.key())) continue;
    return make_error(ErrorCode::kInvalidArgument, "field {} is not valid in this request", serialize(field.key()));
  }
  return body;
}

Result<std::optional<bool>> get_boolean_field(const Json& body, const std::string& name) {
  if (!body.contains(name)) return std::nullopt;
  if (!body.at(name).is_boolean()) return make_error(ErrorCode::kInvalidArgument, "{} must be true or false", name);
  return body.at(name).get<bool>();
}

Result<std::string> get_name_field(const Json& body) {
  if (body.contains("name") && body.at("name").is_string()) return body.at("name").get<std::string>();
  return make_error(ErrorCode::kInvalidArgument, "name must be a string");
}

std::unexpected<Error> make_route_error(const wire::ApiRequest& request) {
  return make_error(ErrorCode::kNotFound, "the API has no route {}",
                    serialize((request.method() + ' ' + request.path()).substr(0, kMaxQuotedRouteBytes)));
}

}  // namespace strew::api
