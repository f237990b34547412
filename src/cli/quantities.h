// Sizes, durations and counts as users type and read them.
#pragma once

#include <string>

#include "base/result.h"
#include "base/units.h"

namespace strew {

// Accepts 4096, 10G, 10g, 10Gi, 10GB, 10GiB and 1.5T. All units are binary, and the result is below 2^63.
Result<uint64_t> parse_size(std::string_view text);
// As parse_size, but a size with a fraction, such as 1.1T, is rounded up to whole sectors, and one below
// 1 MiB needs a unit.
Result<uint64_t> parse_volume_size(std::string_view text);
// Accepts a size, with or without "/s", and returns bytes per second.
Result<uint64_t> parse_bandwidth(std::string_view text);
// Accepts 500ms, 20s, 5m and 1h30m, from 0 to one year.
Result<Duration> parse_duration(std::string_view text);
Result<uint32_t> parse_count(std::string_view text, uint32_t minimum, uint32_t maximum);
// For a limit, which 0 removes.
inline std::string_view replace_unlimited(std::string_view text) { return text == "unlimited" ? "0" : text; }

// Rounded, for display: "1.5 GiB".
std::string format_size(uint64_t size_bytes);
// Exact, for parse_size: "1536M".
std::string format_exact_size(uint64_t size_bytes);
// Exact, for parse_duration.
std::string format_unix_time(uint64_t seconds);
std::string format_duration(Duration duration);

}  // namespace strew
