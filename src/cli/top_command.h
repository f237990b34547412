// `strew top`: the I/O of the volumes that have clients.
#pragma once

#include <optional>
#include <string>

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

struct TopOptions {
  std::string sort_key = "iops";
  uint32_t row_count = 20;
  std::optional<std::string> tenant;
  bool is_single_sample = false;
};

// On a terminal it repeats until it is interrupted, unless is_single_sample or the format is JSON.
Result<> show_top_volumes(const Config& config, const TopOptions& options, OutputFormat format);

}  // namespace strew
