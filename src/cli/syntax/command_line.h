// The parser of the command line: the common options, the selected config, and the one action that runs.
#pragma once

#include <CLI/CLI.hpp>
#include <any>
#include <deque>
#include <functional>
#include <set>

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

// CLI11 would read 010 as octal.
CLI::Validator make_decimal_validator();
CLI::Validator make_label_transform();

class CommandLine {
 public:
  using Action = std::function<Result<>()>;

  CommandLine();
  CommandLine(const CommandLine&) = delete;
  CommandLine& operator=(const CommandLine&) = delete;

  // Returns the exit status.
  int run(int argument_count, char** arguments);

  CLI::App& get_root() { return app_; }
  // The value is valid after parsing.
  const OutputFormat& get_format() const { return format_; }

  CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description, Action action = {});
  // Adds a top-level command that only has subcommands.
  CLI::App& add_group(const std::string& name, const std::string& description);

  // Every other option and argument refuses an empty value.
  void allow_empty_value(const CLI::Option* option) { options_with_empty_value_.insert(option); }

  // Returns storage for an option's value, which lives as long as this object.
  template <typename Value>
  Value& create_value(Value initial_value = {}) {
    return std::any_cast<Value&>(values_.emplace_back(std::move(initial_value)));
  }

  // Returns the one instance of an options struct, which all commands share.
  template <typename Options>
  Options& get_options() {
    for (std::any& value : values_) {
      if (auto* options = std::any_cast<Options>(&value)) return *options;
    }
    return create_value<Options>();
  }

  // The options are read when the action runs, after parsing.
  template <typename Function, typename... Options>
  Action bind_config(Function function, const Options&... options) {
    return [this, function, &options...]() -> Result<> {
      ASSIGN_OR_RETURN(const Config config, load_selected_config());
      return function(config, options...);
    };
  }

  // For a command that a token does not suffice for.
  template <typename Function, typename... Options>
  Action bind_cluster_key(Function function, const Options&... options) {
    const auto call_with_key = [function](const Config& config, const Options&... arguments) -> Result<> {
      return config.key_status ? function(config, arguments...) : config.key_status;
    };
    return bind_config(call_with_key, options...);
  }

 private:
  void add_common_options(CLI::App& command);
  void add_completion_command();
  Result<Config> load_selected_config() const;

  CLI::App app_{"Strew: an erasure-coded block store for virtual machine disks", "strew"};
  Action action_;
  std::string config_path_;
  OutputFormat format_ = OutputFormat::kTable;
  std::deque<std::any> values_;
  std::set<const CLI::Option*> options_with_empty_value_;
  std::vector<std::string> completed_words_;
};

}  // namespace strew
