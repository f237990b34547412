// `strew status` and `strew repair status`.
#pragma once

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

Result<> show_status(const Config& config, OutputFormat format);
Result<> show_space(const Config& config, OutputFormat format);
// With watch, it prints once per second until health is ok.
Result<> show_repair_status(const Config& config, bool watch, OutputFormat format);

}  // namespace strew
