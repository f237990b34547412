#include "cli/output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

#include "cli/quantities.h"

namespace strew {
namespace {

constexpr std::string_view kSizeSuffix = "_bytes";
constexpr int kJsonIndent = 2;

std::string format_label(std::string_view name) {
  if (name.ends_with(kSizeSuffix)) name.remove_suffix(kSizeSuffix.size());
  return absl::StrReplaceAll(std::string(name), {{"_", " "}});
}

// Control characters are replaced, so that a name cannot send escape sequences to the terminal.
std::string format_value(std::string_view name, const Json& value) {
  if (value.is_null() || value == "" || (value.is_structured() && value.empty())) return "-";
  if (value.is_boolean()) return value == true ? "yes" : "no";
  if (value.is_number_unsigned() && name.ends_with(kSizeSuffix)) return format_size(value.get<uint64_t>());
  if (value.is_number_float()) {
    const double number = value.get<double>();
    if (name.ends_with("_probability")) return fmt::format("{:.3g}%", 100 * number);
    const bool is_small = number > 0 && number < 0.1;  // Such as a latency in seconds.
    return fmt::format("{:.{}f}", number, is_small ? 5 : 2);
  }
  std::string text = value.is_string() ? value.get<std::string>() : serialize_json(value);
  std::ranges::replace_if(text, absl::ascii_iscntrl, '?');
  return text;
}

std::string format_nested(std::string_view name, const Json& value) {
  if (value.is_object()) return format_fields(value);
  if (value.front().is_object()) {
    std::vector<std::string> field_names;
    for (const auto& field : value.front().items()) field_names.push_back(field.key());
    return format_table(value, field_names);
  }
  std::string text;
  for (const Json& element : value) text += format_value(name, element) + "\n";
  return text;
}

void print_text(const std::string& text) {
  std::fputs(text.c_str(), stdout);
  std::fflush(stdout);
}

}  // namespace

const Json& get_field(const Json& object, std::string_view name) {
  static const Json absent_field;
  const auto field = object.find(std::string(name));
  return field == object.end() ? absent_field : *field;
}

std::string get_text(const Json& object, std::string_view name) {
  const Json& field = get_field(object, name);
  if (field.is_null()) return "";
  return field.is_string() ? field.get<std::string>() : serialize_json(field);
}

uint64_t get_count(const Json& object, std::string_view name) {
  const Json& field = get_field(object, name);
  return field.is_number_unsigned() ? field.get<uint64_t>() : 0;
}

std::string serialize_json(const Json& value, int indent) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

std::string format_table(const Json& rows, const std::vector<std::string>& field_names) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const std::string& name : field_names) {
    std::vector<std::string> cells{absl::AsciiStrToUpper(format_label(name))};
    for (const Json& row : rows) cells.push_back(format_value(name, get_field(row, name)));
    const size_t width = std::ranges::max(cells, {}, &std::string::size).size();
    for (size_t index = 0; index < cells.size(); ++index) lines[index] += fmt::format("{:{}}  ", cells[index], width);
  }
  for (std::string& line : lines) absl::StripTrailingAsciiWhitespace(&line);
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

std::string format_fields(const Json& object) {
  size_t width = 0;
  for (const auto& field : object.items()) width = std::max(width, format_label(field.key()).size() + 1);
  std::string text;
  for (const auto& field : object.items()) {
    const std::string label = format_label(field.key()) + ":";
    if (field.value().is_structured() && !field.value().empty()) {
      std::string nested = format_nested(field.key(), field.value());
      nested.pop_back();
      text += fmt::format("{}\n  {}\n", label, absl::StrReplaceAll(nested, {{"\n", "\n  "}}));
    } else {
      text += fmt::format("{:{}}  {}\n", label, width, format_value(field.key(), field.value()));
    }
  }
  return text;
}

void print_rows(OutputFormat format, const Json& rows, const std::vector<std::string>& field_names) {
  print_text(format == OutputFormat::kJson ? serialize_json(rows, kJsonIndent) + "\n"
                                           : format_table(rows, field_names));
}

void print_object(OutputFormat format, const Json& object) {
  print_text(format == OutputFormat::kJson ? serialize_json(object, kJsonIndent) + "\n" : format_fields(object));
}

Result<> print_reply(const Result<Json>& reply, OutputFormat format) {
  RETURN_IF_ERROR(reply);
  print_object(format, *reply);
  return {};
}

void ProgressPrinter::report(std::string_view text) {
  const auto now = std::chrono::steady_clock::now();
  if (now - last_print_time_ < kInterval) return;
  last_print_time_ = now;
  fmt::print(stderr, "{}\n", text);
}

}  // namespace strew
