#include "cli/loss_commands.h"

#include "cli/api_client.h"

namespace strew {
namespace {

Result<Json> fetch_all_ranges(ApiClient& api, const std::string& volume_name, const std::string& field_name) {
  Json ranges = Json::array();
  uint64_t first_offset = 0;
  while (true) {
    ASSIGN_OR_RETURN(const Json page, api.get(fmt::format("/v1/losses/{}?field={}&first_offset={}", volume_name,
                                                          field_name, first_offset)));
    for (const Json& range : page.at("ranges")) ranges.push_back(range);
    if (!page.at("has_more").get<bool>()) return ranges;
    first_offset = ranges.back().at("offset").get<uint64_t>() + ranges.back().at("size_bytes").get<uint64_t>();
  }
}

// Tries every list, and returns the first error. truncated_fields then names the lists that are still incomplete.
Result<> complete_ranges(ApiClient& api, Json& losses) {
  Result<> result;
  for (Json& loss : losses) {
    if (!loss.contains("truncated_fields")) continue;
    for (const Json& field_name : std::exchange(loss["truncated_fields"], Json::array())) {
      Result<Json> ranges = fetch_all_ranges(api, get_text(loss, "volume"), field_name);
      if (ranges) {
        loss[field_name.get<std::string>()] = std::move(*ranges);
        continue;
      }
      loss["truncated_fields"].push_back(field_name);
      if (result) result = std::unexpected(ranges.error());
    }
  }
  return result;
}

}  // namespace

Result<> list_losses(const Config& config, OutputFormat format) {
  ApiClient api(config);
  ASSIGN_OR_RETURN(Json losses, api.get("/v1/losses"));
  const Result<> completed = format == OutputFormat::kJson ? complete_ranges(api, losses) : Result<>();
  print_rows(format, losses,
             {"volume", "lost_bytes", "has_lost_writes", "lost_chunk_count", "unavailable_bytes", "undecided_bytes",
              "snapshots", "unavailable_snapshots"});
  return completed;
}

Result<> accept_losses(const Config& config, const LossOptions& options, OutputFormat format) {
  if (options.volume_name.has_value() == options.is_all) {
    return make_error(ErrorCode::kInvalidArgument, "give either VOLUME or --all");
  }
  ApiClient api(config);
  return print_reply(options.volume_name ? api.call_for_volume("DELETE", "losses", *options.volume_name)
                                         : api.call("DELETE", "/v1/losses"),
                     format);
}

Result<> revert_possible_losses(const Config& config, OutputFormat format) {
  return print_reply(ApiClient(config).call("DELETE", "/v1/possible-losses"), format);
}

}  // namespace strew
