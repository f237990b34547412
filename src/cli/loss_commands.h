// The `strew loss` commands, through the HTTP API.
#pragma once

#include <optional>
#include <string>

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

struct LossOptions {
  std::optional<std::string> volume_name;
  bool is_all = false;
};

Result<> list_losses(const Config& config, OutputFormat format);
Result<> accept_losses(const Config& config, const LossOptions& options, OutputFormat format);
Result<> revert_possible_losses(const Config& config, OutputFormat format);

}  // namespace strew
