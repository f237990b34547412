#include "cli/quantities.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <bit>
#include <limits>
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
  absl::Duration duration;
  if (!absl::ParseDuration(absl::AsciiStrToLower(strip_whitespace(text)), &duration) ||
      duration < absl::ZeroDuration() || duration > absl::FromChrono(kMaxDuration)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not a duration with a unit, such as 500ms, 20s or 5m, of at most one year", text);
  }
  return absl::ToChronoNanoseconds(duration);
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
