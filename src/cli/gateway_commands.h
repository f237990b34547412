// `strew gateway list` and `strew gateway remove`.
#pragma once

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

Result<> list_gateways(const Config& config, OutputFormat format);
Result<> set_gateway_maintenance(const Config& config, const std::string& name, bool is_in_maintenance,
                                 OutputFormat format);
Result<> remove_gateway(const Config& config, const std::string& name, OutputFormat format);

}  // namespace strew
