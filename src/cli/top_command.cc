#include "cli/top_command.h"

#include <unistd.h>

#include <thread>

#include "cli/api_client.h"
#include "cli/quantities.h"

namespace strew {
namespace {

constexpr Duration kTopInterval = 1s;
constexpr std::string_view kClearScreen = "\x1b[H\x1b[2J";

double get_number(const Json& object, std::string_view name) {
  const Json& field = get_field(object, name);
  return field.is_number() ? field.get<double>() : 0;
}

std::string format_seconds(double seconds) {
  return seconds < 1 ? fmt::format("{:.2f} ms", 1000 * seconds) : fmt::format("{:.1f} s", seconds);
}

// A failure or a long wait says more than the latency of the requests that have succeeded.
std::string format_latency(const Json& rates) {
  if (const uint64_t count = get_count(rates, "recent_failure_count")) return fmt::format("{} failed", count);
  if (const double seconds = get_number(rates, "longest_wait_seconds"); seconds >= 1)
    return "waiting " + format_seconds(seconds);
  return get_number(rates, "requests_per_second") > 0 ? format_seconds(get_number(rates, "mean_latency_seconds")) : "";
}

Json make_top_row(const Json& volume) {
  Json row = {{"volume", get_text(volume, "name")},
              {"tenant", get_text(volume, "tenant")},
              {"gateway", get_text(volume, "gateway")}};
  const bool is_current = get_field(volume, "is_io_current") == true;
  for (const std::string operation : {"read", "write"}) {
    const Json& rates = get_field(volume, operation + "s");
    row[operation + "s/s"] = is_current ? fmt::format("{:.0f}", get_number(rates, "requests_per_second")) : "unknown";
    if (!is_current) continue;
    row[operation + "_rate"] = format_size(static_cast<uint64_t>(get_number(rates, "bytes_per_second"))) + "/s";
    row[operation + "_latency"] = format_latency(rates);
  }
  if (const double ratio = get_number(volume, "throttled_ratio"); is_current && ratio > 0) {
    row["at_limit"] = fmt::format("{:.0f}%", 100 * ratio);
    row["limit_wait"] = format_seconds(get_number(volume, "mean_throttle_wait_seconds"));
  }
  return row;
}

std::string format_top_table(const Json& volumes) {
  Json rows = Json::array();
  for (const Json& volume : volumes) rows.push_back(make_top_row(volume));
  return format_table(rows, {"volume", "reads/s", "read_rate", "read_latency", "writes/s", "write_rate",
                             "write_latency", "at_limit", "limit_wait", "gateway", "tenant"});
}

}  // namespace

Result<> show_top_volumes(const Config& config, const TopOptions& options, OutputFormat format) {
  std::string path = fmt::format("/v1/volumes?has_clients=true&sort={}&limit={}",
                                 escape_url_component(options.sort_key), options.row_count);
  if (options.tenant) path += "&tenant=" + escape_url_component(*options.tenant);
  ApiClient api(config);
  if (format == OutputFormat::kJson) return print_reply(api.get(path), format);
  if (options.is_single_sample || ::isatty(STDOUT_FILENO) == 0) {
    ASSIGN_OR_RETURN(const Json volumes, api.get(path));
    fmt::print("{}", format_top_table(volumes));
    return {};
  }
  for (bool has_sample = false;; has_sample = true) {
    const Result<Json> volumes = api.get(path);
    // It goes on through an outage, which is when it is watched.
    if (!volumes && (!has_sample || has_error(volumes, ErrorCode::kConflict))) return std::unexpected(volumes.error());
    fmt::print("{}{}", kClearScreen, volumes ? format_top_table(*volumes) : volumes.error().message + "\n");
    std::fflush(stdout);
    std::this_thread::sleep_for(kTopInterval);
  }
}

}  // namespace strew
