#include "cli/syntax/command_line.h"

#include "base/version.h"
#include "cli/argument_forms.h"
#include "cli/quantities.h"
#include "protocol/label.h"

namespace strew {
namespace {

constexpr int kUsageExitCode = 2;

// An empty value is what a shell passes for an unset variable or a failed command, so it never selects a default.
Result<> check_values_are_given(const CLI::App& command, const std::set<const CLI::Option*>& exempt_options) {
  for (const CLI::Option* option : command.parse_order()) {
    const auto is_blank = [](const std::string& value) { return trim_label(value).empty(); };
    if (option->get_expected_min() == 0 || exempt_options.contains(option)) continue;
    if (std::ranges::any_of(option->results(), is_blank))
      return make_error(ErrorCode::kInvalidArgument, "the value of {} is invalid: it is empty", option->get_name());
  }
  for (const CLI::App* child : command.get_subcommands())
    RETURN_IF_ERROR(check_values_are_given(*child, exempt_options));
  return {};
}

}  // namespace

CLI::Validator make_decimal_validator() {
  const auto normalize_number = [](std::string& text) -> std::string {
    const Result<uint32_t> number = parse_count(text, 0, UINT32_MAX);
    if (!number) return number.error().message;
    text = std::to_string(*number);
    return {};
  };
  return {normalize_number, ""};
}

CLI::Validator make_label_transform() {
  const auto trim_text = [](std::string& text) {
    text = trim_label(text);
    return std::string();
  };
  return {trim_text, ""};
}

CommandLine::CommandLine() {
  app_.set_version_flag("--version", fmt::format("strew {}", get_version()));
  app_.require_subcommand(0, 1);
  add_common_options(app_);
}

CLI::App& CommandLine::add_group(const std::string& name, const std::string& description) {
  return *add_command(app_, name, description).require_subcommand(0, 1);
}

int CommandLine::run(int argument_count, char** arguments) {
  add_completion_command();
  for (const std::string_view argument : std::span(arguments, argument_count)) {
    // CLI11 would take the next argument as the value.
    if (!argument.starts_with("--") || argument.find('=') != argument.size() - 1) continue;
    fmt::print(stderr, "strew: {} lacks its value\n", argument);
    return kUsageExitCode;
  }
  try {
    app_.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    const auto message = error.get_exit_code() != 0 ? describe_unknown_command(app_) : std::nullopt;
    if (message) fmt::print(stderr, "strew: {}\n", *message);
    return !message && app_.exit(error) == 0 ? EXIT_SUCCESS : kUsageExitCode;
  }
  if (!action_) {
    fmt::print(stderr, "{}", app_.help());
    return kUsageExitCode;
  }
  Result<> result = check_values_are_given(app_, options_with_empty_value_);
  if (result) result = action_();
  if (result) return EXIT_SUCCESS;
  fmt::print(stderr, "strew: {}\n", result.error().message);
  return EXIT_FAILURE;
}

// They are valid before and after each subcommand name.
void CommandLine::add_common_options(CLI::App& command) {
  command.add_option("--config", config_path_, "The cluster's config file [default: $STREW_CONFIG]")->type_name("FILE");
  command.add_flag_callback("--json", [this] { format_ = OutputFormat::kJson; }, "Print JSON");
}

CLI::App& CommandLine::add_command(CLI::App& parent, const std::string& name, const std::string& description,
                                   Action action) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_common_options(command);
  add_short_alias(command);
  if (action)
    command.callback([this, action] {
      if (!action_) action_ = action;
    });  // The innermost command is first.
  return command;
}

Result<Config> CommandLine::load_selected_config() const {
  const char* variable = std::getenv("STREW_CONFIG");
  const std::string path = config_path_.empty() && variable != nullptr ? variable : config_path_;
  if (path.empty()) return make_error(ErrorCode::kInvalidArgument, "give --config FILE or set STREW_CONFIG");
  const char* token = std::getenv("STREW_TOKEN");
  const std::string api_token = token != nullptr ? trim_label(token) : "";
  if (token != nullptr && api_token.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "STREW_TOKEN is empty: give a token, or unset it to use the cluster key");
  }
  if (!std::ranges::all_of(api_token, [](char character) { return std::isgraph(character & UINT8_MAX) != 0; })) {
    return make_error(ErrorCode::kInvalidArgument, "STREW_TOKEN must be one token from `strew token create`");
  }
  return load_config(path, api_token);
}

// For packaging/strew.bash, so that completion cannot differ from the options above.
void CommandLine::add_completion_command() {
  CLI::App& command = add_command(app_, "complete", "List the words that may follow", [this] {
    const CLI::App* current = &app_;
    for (const std::string& word : completed_words_) {
      const auto matches = current->get_subcommands([&](const CLI::App* child) { return child->check_name(word); });
      if (!matches.empty()) current = matches.front();
    }
    for (const CLI::App* child : current->get_subcommands({})) {
      if (!child->get_group().empty()) fmt::print("{}\n", child->get_name());
    }
    for (const CLI::Option* option : current->get_options()) {
      for (const std::string& name : option->get_lnames()) fmt::print("--{}\n", name);
    }
    return Result<>();
  });
  allow_empty_value(command.group("")->add_option("WORD", completed_words_, "The words so far, without options"));
}

}  // namespace strew
