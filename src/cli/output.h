// Prints the results of commands: tables or JSON. Progress goes to standard error.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace strew {

using Json = nlohmann::ordered_json;

enum class OutputFormat : uint8_t { kTable, kJson };

// Returns null if object has no such field or is not an object.
const Json& get_field(const Json& object, std::string_view name);
// Returns a string field as it is, and any other as JSON text. A missing field is empty.
std::string get_text(const Json& object, std::string_view name);
// Returns 0 unless the field is a non-negative integer.
uint64_t get_count(const Json& object, std::string_view name);
// Replaces invalid UTF-8.
std::string serialize_json(const Json& value, int indent = -1);

// Formats an array of objects with one column per field name. A field whose name ends in "_bytes" is a size.
std::string format_table(const Json& rows, const std::vector<std::string>& field_names);
// Formats an object with one line per field, and nested values indented.
std::string format_fields(const Json& object);

void print_rows(OutputFormat format, const Json& rows, const std::vector<std::string>& field_names);
void print_object(OutputFormat format, const Json& object);
// Prints the object, or returns the error.
Result<> print_reply(const Result<Json>& reply, OutputFormat format);

// Prints one line per interval, starting after the first interval, so that quick work prints nothing.
class ProgressPrinter {
 public:
  void report(std::string_view text);

 private:
  static constexpr Duration kInterval = 2s;

  std::chrono::steady_clock::time_point last_print_time_ = std::chrono::steady_clock::now();
};

}  // namespace strew
