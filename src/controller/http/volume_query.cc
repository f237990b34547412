#include "controller/http/volume_query.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace strew::api {
namespace {

constexpr size_t kQueriedVolumesPerYield = 10'000;

Result<Json> parse_query(const std::string& text) {
  const std::set<std::string> names = {"prefix", "search", "gateway", "tenant", "has_clients",
                                       "after",  "sort",   "offset",  "limit"};
  Json query = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!query.is_object()) return Json::object();
  for (const auto& parameter : query.items()) {
    if (names.contains(parameter.key()) && parameter.value().is_string()) continue;
    return make_error(ErrorCode::kInvalidArgument, "unknown query parameter '{}'; the volume list takes {}",
                      parameter.key(), fmt::join(names, ", "));
  }
  return query;
}

Result<size_t> get_count_parameter(const Json& query, const std::string& name, size_t count) {
  if (!query.contains(name) || absl::SimpleAtoi(query.at(name).get<std::string>(), &count)) return count;
  return make_error(ErrorCode::kInvalidArgument, "{} {} is not a non-negative integer", name,
                    serialize(query.at(name)));
}

struct VolumeFilter {
  static Result<VolumeFilter> parse(const Json& query) {
    VolumeFilter filter;
    filter.search = absl::AsciiStrToLower(query.value("search", ""));
    if (query.contains("gateway")) filter.gateway_prefix = query.value("gateway", "") + '/';
    if (query.contains("tenant")) filter.tenant = query.value("tenant", "");
    if (!query.contains("has_clients")) return filter;
    if (query.at("has_clients") != "true" && query.at("has_clients") != "false")
      return make_error(ErrorCode::kInvalidArgument, "has_clients must be true or false");
    filter.has_clients = query.at("has_clients") == "true";
    return filter;
  }

  bool matches(const ControlState& state, const ClientReports& clients, const VolumeCatalog::Volume& volume) const {
    if (tenant && *tenant != volume.durable.tenant()) return false;
    if (has_clients && *has_clients != (!volume.durable.clients().empty() || clients.has_report(volume.get_id())))
      return false;
    if (!search.empty() && !absl::AsciiStrToLower(volume.get_record().name()).contains(search)) return false;
    return gateway_prefix.empty() || (get_gateway_name(state, volume) + '/').starts_with(gateway_prefix);
  }

  std::string search;          // In lower case.
  std::string gateway_prefix;  // The name of a gateway also matches those of its threads, NAME/INDEX.
  std::optional<std::string> tenant;
  std::optional<bool> has_clients;
};

// Larger values come first.
double get_sort_value(const std::string& key, const VolumeCatalog::Volume& volume, const ClientReports& clients) {
  if (key == "name") return 0;
  if (key == "stored") return static_cast<double>(volume.durable.usage().stored_bytes());
  const wire::IoRates rates = clients.sum_rates(volume.get_id());
  if (key == "iops") return rates.requests_per_second();
  if (key == "bandwidth") return rates.bytes_per_second();
  const Throttling throttling = clients.get_throttling(volume.get_id());
  if (key == "throttled") return throttling.ratio;
  return std::max(rates.mean_latency_seconds(), rates.longest_wait_seconds()) + throttling.mean_wait_seconds;
}

}  // namespace

std::string get_gateway_name(const ControlState& state, const VolumeCatalog::Volume& volume) {
  const JournalTable::Journal* serving = state.journals.find_serving_journal(JournalId{volume.get_record().journal()});
  return serving != nullptr ? serving->record.gateway_name() : "";
}

Task<Result<std::vector<VolumeId>>> select_volumes(const ControlState& state, const ClientReports& clients,
                                                   std::string query_json, std::string caller_tenant) {
  CO_ASSIGN_OR_RETURN(const Json query, parse_query(query_json));
  CO_ASSIGN_OR_RETURN(const size_t offset, get_count_parameter(query, "offset", 0));
  CO_ASSIGN_OR_RETURN(const size_t limit, get_count_parameter(query, "limit", kMaxVolumeCount));
  const std::string prefix = query.value("prefix", "");
  const std::string after = query.value("after", "");
  const std::string key = query.value("sort", "name");
  if (!std::set<std::string>{"name", "iops", "bandwidth", "latency", "throttled", "stored"}.contains(key)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "sort {} is not name, iops, bandwidth, latency, throttled or stored", serialize(key));
  }
  CO_ASSIGN_OR_RETURN(const VolumeFilter filter, VolumeFilter::parse(query));

  const std::map<std::string, VolumeId>& ids = state.catalog.get_ids_by_name();
  std::vector<std::pair<double, VolumeId>> matches;
  size_t visited_count = 0;
  for (auto entry = after < prefix ? ids.lower_bound(prefix) : ids.upper_bound(after);
       entry != ids.end() && entry->first.starts_with(prefix);) {
    if (key == "name" && matches.size() >= offset && matches.size() - offset >= limit) break;
    const VolumeCatalog::Volume& volume = *state.catalog.find_volume((entry++)->second);
    if (volume.is_visible_to(caller_tenant) && filter.matches(state, clients, volume)) {
      matches.emplace_back(get_sort_value(key, volume, clients), volume.get_id());
    }
    if (++visited_count % kQueriedVolumesPerYield != 0) continue;
    const std::string name = volume.get_record().name();
    co_await yield_to_io();
    entry = ids.upper_bound(name);
  }
  std::ranges::stable_sort(matches, std::greater(), [](const auto& match) { return match.first; });
  std::vector<VolumeId> page;
  for (size_t index = offset; index < matches.size() && page.size() < limit; ++index)
    page.push_back(matches[index].second);
  co_return page;
}

}  // namespace strew::api
