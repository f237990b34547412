// The `strew upgrade` commands, through the HTTP API.
#pragma once

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

Result<> show_upgrade_status(const Config& config, OutputFormat format);
Result<> finalize_upgrade(const Config& config, OutputFormat format);

}  // namespace strew
