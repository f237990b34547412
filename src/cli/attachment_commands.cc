#include "cli/attachment_commands.h"

#include <absl/strings/str_replace.h>

#include "cli/api_client.h"
#include "runtime/linux/address.h"

namespace strew {
namespace {

std::string quote_for_shell(const std::string& text) { return "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'"; }

Result<> print_connect_commands(const Json& attachment) {
  const std::string secret = get_text(attachment, "dhchap_secret");
  fmt::print("\nOn the host:\n");
  for (const Json& portal : get_field(attachment, "portals")) {
    ASSIGN_OR_RETURN(const Address address, parse_address(portal.is_string() ? portal.get<std::string>() : ""));
    fmt::print("  nvme connect -t tcp -a {} -s {} -l -1 -n {} -q {}{}\n", quote_for_shell(address.host), address.port,
               get_text(attachment, "subsystem_nqn"), quote_for_shell(get_text(attachment, "host_nqn")),
               secret.empty() ? "" : " -S " + secret);
  }
  return {};
}

}  // namespace

Result<> attach_nvme_host(const Config& config, const AttachmentOptions& options, OutputFormat format) {
  Json body = {{"host_nqn", options.host_nqn}, {"gateways", options.gateway_names}};
  if (options.unauthenticated_address) body["unauthenticated_address"] = *options.unauthenticated_address;
  if (options.replaces_secret) body["new_secret"] = true;
  ASSIGN_OR_RETURN(const Json attachment,
                   ApiClient(config).call_for_volume("POST", "attachments", options.volume_name, body));
  print_object(format, attachment);
  return format == OutputFormat::kJson ? Result<>() : print_connect_commands(attachment);
}

Result<> detach_nvme_host(const Config& config, const AttachmentOptions& options, OutputFormat format) {
  if (options.host_nqn.empty() && !options.detaches_all)
    return make_error(ErrorCode::kInvalidArgument, "give --host NQN or --all");
  const Json body = options.detaches_all ? Json{{"all", true}} : Json{{"host_nqn", options.host_nqn}};
  return print_reply(ApiClient(config).call_for_volume("DELETE", "attachments", options.volume_name, body), format);
}

Result<> list_nvme_hosts(const Config& config, const AttachmentOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json reply, ApiClient(config).call_for_volume("GET", "attachments", options.volume_name));
  print_rows(format, get_field(reply, "attachments"),
             {"host_nqn", "subsystem_nqn", "portals", "unauthenticated_address", "users"});
  return {};
}

}  // namespace strew
