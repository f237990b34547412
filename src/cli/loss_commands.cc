#include "cli/loss_commands.h"

#include "cli/api_client.h"

namespace strew {

Result<> list_losses(const Config& config, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json losses, ApiClient(config).get("/v1/losses"));
  print_rows(format, losses,
             {"volume", "lost_bytes", "has_lost_writes", "lost_chunk_count", "unavailable_bytes", "undecided_bytes",
              "snapshots", "unavailable_snapshots"});
  return {};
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
