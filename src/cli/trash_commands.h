// The `strew trash` commands, through the HTTP API.
#pragma once

#include <optional>
#include <string>

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

struct TrashOptions {
  std::optional<std::string> name;
  std::optional<std::string> new_name;
  bool is_all = false;
};

Result<> list_trash(const Config& config, const TrashOptions& options, OutputFormat format);
Result<> restore_trash_entry(const Config& config, const TrashOptions& options, OutputFormat format);
Result<> purge_trash(const Config& config, const TrashOptions& options, OutputFormat format);

}  // namespace strew
