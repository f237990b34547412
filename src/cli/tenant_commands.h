// The `strew tenant` commands, through the HTTP API.
#pragma once

#include <optional>
#include <string>

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

struct TenantOptions {
  std::string name;
  std::optional<std::string> size_limit;
  std::optional<std::string> volume_limit;
};

Result<> create_tenant(const Config& config, const TenantOptions& options, OutputFormat format);
Result<> list_tenants(const Config& config, OutputFormat format);
Result<> show_tenant(const Config& config, const TenantOptions& options, OutputFormat format);
Result<> limit_tenant(const Config& config, const TenantOptions& options, OutputFormat format);
Result<> delete_tenant(const Config& config, const TenantOptions& options, OutputFormat format);

}  // namespace strew
