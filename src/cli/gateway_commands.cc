#include "cli/gateway_commands.h"

#include "cli/api_client.h"

namespace strew {

Result<> list_gateways(const Config& config, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json gateways, ApiClient(config).get("/v1/gateways"));
  print_rows(format, gateways,
             {"name", "address", "nbd_address", "nvme_address", "is_up", "is_in_maintenance", "is_io_current",
              "connection_count", "version"});
  return {};
}

Result<> set_gateway_maintenance(const Config& config, const std::string& name, bool is_in_maintenance,
                                 OutputFormat format) {
  return print_reply(ApiClient(config).call("PATCH", "/v1/gateways/" + escape_url_component(name),
                                            {{"is_in_maintenance", is_in_maintenance}}),
                     format);
}

Result<> remove_gateway(const Config& config, const std::string& name, OutputFormat format) {
  return print_reply(ApiClient(config).call("DELETE", "/v1/gateways/" + escape_url_component(name)), format);
}

}  // namespace strew
