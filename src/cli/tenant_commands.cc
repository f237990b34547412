#include "cli/tenant_commands.h"

#include "cli/api_client.h"
#include "cli/quantities.h"
#include "protocol/volume_name.h"

namespace strew {
namespace {

Result<Json> make_quota_fields(const TenantOptions& options) {
  Json fields = Json::object();
  if (options.size_limit) {
    ASSIGN_OR_RETURN(fields["size_limit_bytes"], parse_volume_size(replace_unlimited(*options.size_limit)));
  }
  if (options.volume_limit) {
    ASSIGN_OR_RETURN(fields["volume_limit"], parse_count(replace_unlimited(*options.volume_limit), 0, UINT32_MAX));
  }
  return fields;
}

Result<Json> call_tenant(const Config& config, const std::string& method, const std::string& name,
                         const Json& body = nullptr) {
  RETURN_IF_ERROR(validate_name("tenant", name));
  return ApiClient(config).call(method, "/v1/tenants/" + name, body);
}

void print_tenants(OutputFormat format, const Json& tenants) {
  print_rows(format, tenants,
             {"name", "volume_count", "volume_limit", "provisioned_bytes", "size_limit_bytes", "live_bytes",
              "snapshot_bytes", "deleted_bytes"});
}

Result<> print_changed_tenant(const Result<Json>& reply, OutputFormat format) {
  if (!reply || format == OutputFormat::kJson) return print_reply(reply, format);
  print_tenants(format, Json::array({*reply}));
  return {};
}

}  // namespace

Result<> create_tenant(const Config& config, const TenantOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(Json body, make_quota_fields(options));
  body["name"] = options.name;
  return print_changed_tenant(ApiClient(config).call("POST", "/v1/tenants", body), format);
}

Result<> list_tenants(const Config& config, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json tenants, ApiClient(config).get("/v1/tenants"));
  print_tenants(format, tenants);
  return {};
}

Result<> show_tenant(const Config& config, const TenantOptions& options, OutputFormat format) {
  return print_reply(call_tenant(config, "GET", options.name), format);
}

Result<> limit_tenant(const Config& config, const TenantOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json body, make_quota_fields(options));
  if (body.empty()) return make_error(ErrorCode::kInvalidArgument, "give --size or --volumes");
  return print_changed_tenant(call_tenant(config, "PATCH", options.name, body), format);
}

Result<> delete_tenant(const Config& config, const TenantOptions& options, OutputFormat format) {
  RETURN_IF_ERROR(call_tenant(config, "DELETE", options.name));
  print_object(format, {{"deleted", options.name}});
  return {};
}

}  // namespace strew
