// Forms of a command line that people type besides the documented one.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>

namespace strew {

// Adds ls, rm or info to a command named list, delete or show.
void add_short_alias(CLI::App& command);
// Lets VOLUME@SNAPSHOT stand for the command's first two positional arguments.
void accept_snapshot_reference(CLI::App& command);
// For a parse that has failed. Returns a message with the closest command, if the cause is an unknown one.
std::optional<std::string> describe_unknown_command(const CLI::App& app);

}  // namespace strew
