#include "cli/argument_forms.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "protocol/volume_name.h"

namespace strew {
namespace {

constexpr size_t kMaxSuggestionDistance = 2;

size_t compute_edit_distance(std::string_view first, std::string_view second) {
  std::vector<size_t> row(second.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char symbol : first) {
    size_t diagonal = row[0]++;
    for (size_t index = 1; index < row.size(); ++index) {
      const size_t substitution = std::exchange(diagonal, row[index]) + (symbol == second[index - 1] ? 0 : 1);
      row[index] = std::min({substitution, row[index] + 1, row[index - 1] + 1});
    }
  }
  return row.back();
}

}  // namespace

void add_short_alias(CLI::App& command) {
  const std::map<std::string, std::string> aliases = {{"list", "ls"}, {"delete", "rm"}, {"show", "info"}};
  if (const auto alias = aliases.find(command.get_name()); alias != aliases.end()) command.alias(alias->second);
}

void accept_snapshot_reference(CLI::App& command) {
  const std::vector<CLI::Option*> positionals =
      command.get_options([](CLI::Option* option) { return option->get_positional(); });
  // CLI11 validates the options in order, and checks the required ones afterwards.
  positionals.at(0)->transform([positionals](const std::string& text) {
    const size_t separator_index = text.find(kSnapshotSeparator);
    if (separator_index == std::string::npos) return text;
    if (!positionals.back()->empty()) throw CLI::ValidationError("VOLUME@SNAPSHOT already names the snapshot");
    if (positionals.size() > 2 && positionals[1]->empty()) throw CLI::RequiredError(positionals.back()->get_name());
    for (size_t index = positionals.size() - 1; index > 1; --index) {
      positionals[index]->add_result(positionals[index - 1]->results());
      positionals[index - 1]->clear();
    }
    positionals.at(1)->add_result(text.substr(separator_index + 1));
    return text.substr(0, separator_index);
  });
}

std::optional<std::string> describe_unknown_command(const CLI::App& app) {
  const CLI::App* parent = &app;
  std::string prefix = app.get_name();
  while (parent->remaining().empty() && !parent->get_subcommands().empty()) {
    parent = parent->get_subcommands().front();
    prefix += ' ' + parent->get_name();
  }
  const auto commands = parent->get_subcommands([](const CLI::App* command) { return !command->get_group().empty(); });
  if (commands.empty() || parent->remaining().empty() || parent->remaining().front().starts_with('-'))
    return std::nullopt;
  const std::string word = parent->remaining().front();
  const auto get_distance = [&](const CLI::App* command) {
    return command->get_name().starts_with(word) ? 0 : compute_edit_distance(word, command->get_name());
  };
  const CLI::App* closest = std::ranges::min(commands, {}, get_distance);
  const std::string advice = get_distance(closest) <= kMaxSuggestionDistance
                                 ? fmt::format("did you mean `{} {}`?", prefix, closest->get_name())
                                 : fmt::format("`{} --help` lists the commands", prefix);
  return fmt::format("{} is not a command of `{}`; {}", quote_name(word), prefix, advice);
}

}  // namespace strew
