#include "cli/status_commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <thread>

#include "cli/api_client.h"
#include "cli/quantities.h"

namespace strew {
namespace {

constexpr Duration kWatchInterval = 1s;

// Replaces the worst-case values that the API gives for the fields in unknown_fields.
void mark_unknown_fields(Json& status) {
  const Json names = get_field(status, "unknown_fields");
  for (const Json& name : names) {
    if (!name.is_string()) continue;
    const auto& field = name.get_ref<const std::string&>();
    const uint64_t lower_bound = get_count(status, field);
    status[field] = lower_bound > 0 ? fmt::format("unknown, at least {}", lower_bound) : "unknown";
  }
  status.erase("unknown_fields");
}

}  // namespace

Result<> show_status(const Config& config, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json reply, ApiClient(config).get("/v1/status"));
  // The leader sorts the fields by name.
  Json status = {{"health", nullptr}, {"problems", nullptr}, {"tolerated_failure_count", nullptr}};
  if (reply.is_object()) status.update(reply);
  if (format != OutputFormat::kJson) mark_unknown_fields(status);
  return print_reply(status, format);
}

Result<> show_space(const Config& config, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json space, ApiClient(config).get("/v1/space"));
  if (format == OutputFormat::kJson) return print_reply(space, format);
  const uint64_t usable_bytes = get_count(space, "usable_bytes");
  Json rows = Json::array();
  for (const std::string label : {"usable", "used", "  live", "  snapshot", "  garbage", "  trash",
                                  "  retained for clones", "free", "machine rebuild", "provisioned"}) {
    const std::string field = absl::StrReplaceAll(absl::StripAsciiWhitespace(label), {{" ", "_"}}) + "_bytes";
    const uint64_t size_bytes = get_count(space, field);
    const double percent =
        100 * static_cast<double>(size_bytes) / static_cast<double>(std::max<uint64_t>(usable_bytes, 1));
    rows.push_back({{"space", label},
                    {"size", get_field(space, field).is_null() ? "unknown" : format_size(size_bytes)},
                    {"share", usable_bytes == 0 ? "-" : fmt::format("{:.1f}%", percent)}});
  }
  print_rows(format, rows, {"space", "size", "share"});
  if (const uint64_t count = get_count(space, "outdated_volume_count"); count > 0)
    fmt::print(stderr, "strew: the usage of {} volumes is outdated, because no gateway reports it\n", count);
  return {};
}

Result<> show_repair_status(const Config& config, bool watch, OutputFormat format) {
  ApiClient api(config);
  if (!watch) return print_reply(api.get("/v1/repair"), format);
  while (true) {
    ASSIGN_OR_RETURN(const Json status, api.get("/v1/status"));
    ASSIGN_OR_RETURN(const Json repair, api.get("/v1/repair"));
    Json shown_status = status;
    if (format != OutputFormat::kJson && status.is_object()) mark_unknown_fields(shown_status);
    Json sample = {{"health", get_field(shown_status, "health")}};
    if (repair.is_object()) sample.update(repair);
    fmt::print("{}\n", format == OutputFormat::kJson ? serialize_json(sample) : format_fields(sample));
    std::fflush(stdout);
    if (get_field(status, "health") == "ok") return {};
    std::this_thread::sleep_for(kWatchInterval);
  }
}

}  // namespace strew
