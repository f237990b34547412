#include "cli/token_commands.h"

#include <fmt/chrono.h>

#include "cli/api_client.h"
#include "cli/quantities.h"
#include "controller/keys/token_table.h"
#include "controller/text.h"
#include "protocol/volume_name.h"

namespace strew {
namespace {

constexpr size_t kMaxShownUserBytes = 32;

// Adds the column `time` to a table.
void print_timed_rows(OutputFormat format, Json rows, const char* seconds_field,
                      const std::vector<std::string>& field_names) {
  for (Json& row : rows) {
    if (format == OutputFormat::kJson || !row.is_object()) break;
    row["time"] = fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<std::time_t>(get_count(row, seconds_field))));
    row["user"] = truncate_text(get_text(row, "user"), kMaxShownUserBytes);
    if (get_field(row, "token") == "") row["token"] = "(cluster key)";
  }
  print_rows(format, rows, field_names);
}

}  // namespace

Result<> create_token(const Config& config, const TokenOptions& options, OutputFormat format) {
  Json body = {{"name", options.name}, {"role", options.role}};
  if (options.tenant) {
    // An empty one, as from an unset shell variable, would give a token for all volumes.
    RETURN_IF_ERROR(validate_name("tenant", *options.tenant));
    body["tenant"] = *options.tenant;
  }
  ASSIGN_OR_RETURN(const Json reply, ApiClient(config).call("POST", "/v1/tokens", body));
  if (format == OutputFormat::kJson) return print_reply(reply, format);
  fmt::print("{}\n", get_text(reply, "token"));
  return {};
}

Result<> list_tokens(const Config& config, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json tokens, ApiClient(config).get("/v1/tokens"));
  print_timed_rows(format, tokens, "created_unix_seconds", {"name", "role", "tenant", "time"});
  return {};
}

Result<> revoke_token(const Config& config, const TokenOptions& options, OutputFormat format) {
  if (hash_token(options.name)) {
    return make_error(ErrorCode::kInvalidArgument, "give the token's name from `strew token list`, and not the token");
  }
  RETURN_IF_ERROR(validate_name("token", options.name));
  return print_reply(ApiClient(config).call("DELETE", "/v1/tokens/" + options.name), format);
}

Result<> list_audit_entries(const Config& config, const AuditOptions& options, OutputFormat format) {
  int64_t min_unix_seconds = 0;
  if (!options.max_age.empty()) {
    ASSIGN_OR_RETURN(const Duration max_age, parse_duration(options.max_age));
    min_unix_seconds = std::time(nullptr) - max_age / 1s;
  }
  std::string path = fmt::format("/v1/audit?since_unix_seconds={}", min_unix_seconds);
  if (!options.volume_name.empty()) {
    RETURN_IF_ERROR(validate_name("volume", options.volume_name));
    path += "&volume=" + options.volume_name;
  }
  ASSIGN_OR_RETURN(const Json entries, ApiClient(config).get(path));
  print_timed_rows(format, entries, "unix_seconds", {"time", "token", "user", "address", "method", "path", "body"});
  return {};
}

}  // namespace strew
