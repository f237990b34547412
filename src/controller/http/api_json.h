// The JSON of the API's requests and replies.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>

#include "base/result.h"
#include "protocol/api_service.pb.h"

namespace strew::api {

using Json = nlohmann::json;

// Replaces invalid UTF-8.
std::string serialize(const Json& value);
// Accepts an object whose fields are among field_names, each at most once. An empty text is an empty object.
Result<Json> parse_body(const std::string& text, const std::set<std::string>& field_names);
// Returns nothing if the field is absent.
Result<std::optional<bool>> get_boolean_field(const Json& body, const std::string& name);
Result<std::string> get_name_field(const Json& body);

std::unexpected<Error> make_route_error(const wire::ApiRequest& request);

}  // namespace strew::api
