// `strew token` and `strew audit`.
#pragma once

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

struct TokenOptions {
  std::string name;
  std::string role;
  std::optional<std::string> tenant;
};

struct AuditOptions {
  std::string volume_name;
  std::string max_age;
};

Result<> create_token(const Config& config, const TokenOptions& options, OutputFormat format);
Result<> list_tokens(const Config& config, OutputFormat format);
Result<> revoke_token(const Config& config, const TokenOptions& options, OutputFormat format);
Result<> list_audit_entries(const Config& config, const AuditOptions& options, OutputFormat format);

}  // namespace strew
