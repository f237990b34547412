#include "cli/quantities.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <bit>
#include <limits>
#include <map>
#include <optional>

namespace strew {
namespace {

constexpr std::string_view kUnitPrefixes = "KMGTPE";
constexpr unsigned kBitsPerPrefix = 10;
constexpr size_t kMaxDigitCount = 19;
constexpr std::chrono::hours kMaxDuration{24 * 365};

std::string strip_whitespace(std::string_view text) {
  std::string trimmed(text);
  absl::StripAsciiWhitespace(&trimmed);
  return trimmed;
}

std::optional<unsigned> get_unit_shift(std::string unit) {
  absl::AsciiStrToUpper(&unit);
  if (unit.empty() || unit == "B") return 0;
  const size_t index = kUnitPrefixes.find(unit.front());
  const std::string suffix = unit.substr(1);
  if (index == std::string_view::npos || !(suffix.empty() || suffix == "B" || suffix == "I" || suffix == "IB"))
    return std::nullopt;
  return (index + 1) * kBitsPerPrefix;
}

// Abseil lacks these units.
std::optional<absl::Duration> sum_duration_terms(const std::string& text) {
  const std::map<std::string, std::pair<std::string, int>> units = {
      {"w", {"h", 7 * 24}}, {"d", {"h", 24}}, {"min", {"m", 1}}, {"sec", {"s", 1}}};
  absl::Duration sum;
  if (absl::ParseDuration(text, &sum)) return sum;
  size_t index = 0;
  do {
    const size_t unit_index = std::min(text.find_first_not_of("0123456789.", index), text.size());
    const size_t end_index = std::min(text.find_first_of("0123456789.", unit_index), text.size());
    const std::string unit = strip_whitespace(text.substr(unit_index, end_index - unit_index));
    const auto [base_unit, factor] = units.contains(unit) ? units.at(unit) : std::pair(unit, 1);
    absl::Duration term;
    if (unit_index == index || !absl::ParseDuration(text.substr(index, unit_index - index) + base_unit, &term))
      return std::nullopt;
    sum += factor * term;
    index = end_index;
  } while (index < text.size());
  return sum;
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  std::string digits = strip_whitespace(text);
  const size_t unit_index = std::min(digits.find_first_not_of("0123456789."), digits.size());
  const std::optional<unsigned> shift = get_unit_shift(strip_whitespace(digits.substr(unit_index)));
  digits.resize(unit_index);
  const size_t point_index = std::min(digits.find('.'), digits.size());
  digits.erase(point_index, 1);
  if (!shift || digits.empty() || digits.contains('.')) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a size such as 4096, 512M or 10GiB", text);
  }
  uint64_t mantissa = 0;
  const bool fits = digits.size() <= kMaxDigitCount && absl::SimpleAtoi(digits, &mantissa);
  __uint128_t size_bytes = __uint128_t{mantissa} << *shift;
  for (size_t index = point_index; index < digits.size(); ++index) size_bytes /= 10;
  if (!fits || size_bytes > std::numeric_limits<int64_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument, "size '{}' must be below 8 EiB and have at most {} digits", text,
                      kMaxDigitCount);
  }
  if (size_bytes == 0 && mantissa != 0) {
    return make_error(ErrorCode::kInvalidArgument, "size '{}' is less than one byte", text);
  }
  return static_cast<uint64_t>(size_bytes);
}

Result<uint64_t> parse_volume_size(std::string_view text) {
  constexpr uint64_t kVolumeSizeUnitBytes = 512;
  ASSIGN_OR_RETURN(const uint64_t size_bytes, parse_size(text));
  // Such a number means MiB to rbd and lvcreate, and GiB to OpenStack.
  if (const std::string number = strip_whitespace(text);
      size_bytes > 0 && size_bytes < kMiB && absl::ascii_isdigit(number.back())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size '{0}' is invalid without a unit: give {0}G, {0}M, or {0}B for bytes", number);
  }
  return text.contains('.') ? round_up(size_bytes, kVolumeSizeUnitBytes) : size_bytes;
}

Result<uint64_t> parse_bandwidth(std::string_view text) {
  std::string size = strip_whitespace(text);
  if (size.ends_with("/s") || size.ends_with("/S")) {
    size.resize(size.rfind('/'));
    if (size.ends_with('b') && !size.ends_with("ib")) {
      return make_error(ErrorCode::kInvalidArgument, "bandwidth '{}' may mean bits; give bytes, such as 125MB/s", text);
    }
  }
  return parse_size(size);
}

Result<Duration> parse_duration(std::string_view text) {
  // To systemd and in ISO 8601, M is a month unless it follows hours.
  const std::string_view terms = text.substr(0, text.find_first_of("hH"));
  if (const size_t index = terms.find('M');
      index != std::string_view::npos && (index + 1 == text.size() || !absl::ascii_isalpha(text[index + 1]))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' may mean months or minutes; give days or minutes, such as 30d or 5min", text);
  }
  const std::optional<absl::Duration> duration = sum_duration_terms(absl::AsciiStrToLower(strip_whitespace(text)));
  if (!duration || *duration < absl::ZeroDuration() || *duration > absl::FromChrono(kMaxDuration)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not a duration with a unit, such as 500ms, 20s, 5m or 7d, of at most one year", text);
  }
  return absl::ToChronoNanoseconds(*duration);
}

Result<uint32_t> parse_count(std::string_view text, uint32_t minimum, uint32_t maximum) {
  uint32_t count = 0;
  if (!absl::SimpleAtoi(std::string(text), &count) || count < minimum || count > maximum) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not an integer from {} to {}", text, minimum, maximum);
  }
  return count;
}

std::string format_size(uint64_t size_bytes) {
  if (size_bytes < kKiB) return fmt::format("{} B", size_bytes);
  const unsigned exponent = (std::bit_width(size_bytes) - 1) / kBitsPerPrefix;
  const auto unit_bytes = static_cast<double>(uint64_t{1} << (exponent * kBitsPerPrefix));
  return fmt::format("{:.1f} {}iB", static_cast<double>(size_bytes) / unit_bytes, kUnitPrefixes[exponent - 1]);
}

std::string format_exact_size(uint64_t size_bytes) {
  if (size_bytes == 0 || size_bytes % kKiB != 0) return std::to_string(size_bytes);
  const unsigned exponent = std::countr_zero(size_bytes) / kBitsPerPrefix;
  return fmt::format("{}{}", size_bytes >> (exponent * kBitsPerPrefix), kUnitPrefixes[exponent - 1]);
}

std::string format_unix_time(uint64_t seconds) {
  return absl::FormatTime("%FT%TZ", absl::FromUnixSeconds(static_cast<int64_t>(seconds)), absl::UTCTimeZone());
}

std::string format_duration(Duration duration) { return absl::FormatDuration(absl::FromChrono(duration)); }

}  // namespace strew
