#include "controller/http/client_reports.h"

#include <ranges>

#include "controller/http/report_coverage.h"
#include "protocol/latency_buckets.h"

namespace strew::api {
namespace {

constexpr Duration kReportTimeout = 1500ms;
constexpr Duration kReportPollInterval = 50ms;
constexpr size_t kTopVolumeCount = 10;

struct RateSum {
  void add(const wire::IoRates& rates) {
    requests_per_second += rates.requests_per_second();
    bytes_per_second += rates.bytes_per_second();
    busy_seconds_per_second += rates.requests_per_second() * rates.mean_latency_seconds();
    longest_wait_seconds = std::max(longest_wait_seconds, rates.longest_wait_seconds());
    recent_failure_count += rates.recent_failure_count();
  }
  double get_mean_latency_seconds() const {
    return requests_per_second > 0 ? busy_seconds_per_second / requests_per_second : 0;
  }
  Json describe() const {
    return {{"requests_per_second", requests_per_second},
            {"bytes_per_second", bytes_per_second},
            {"mean_latency_seconds", get_mean_latency_seconds()},
            {"longest_wait_seconds", longest_wait_seconds},
            {"recent_failure_count", recent_failure_count}};
  }

  double requests_per_second = 0;
  double bytes_per_second = 0;
  double busy_seconds_per_second = 0;
  double longest_wait_seconds = 0;
  uint64_t recent_failure_count = 0;
};

// Gateways get equal shares of a limit, so the worst one stands for all.
Throttling find_worst_throttling(const std::map<std::string, wire::VolumeClients>& gateways) {
  Throttling worst;
  for (const auto& [name, clients] : gateways) {
    worst.ratio = std::max(worst.ratio, clients.throttled_ratio());
    worst.mean_wait_seconds = std::max(worst.mean_wait_seconds, clients.mean_throttle_wait_seconds());
  }
  return worst;
}

Json describe_throttling(const Throttling& throttling) {
  return {{"throttled_ratio", throttling.ratio}, {"mean_throttle_wait_seconds", throttling.mean_wait_seconds}};
}

RateSum sum_gateway_rates(const std::map<std::string, wire::VolumeClients>& gateways) {
  RateSum sum;
  for (const auto& [name, clients] : gateways) {
    sum.add(clients.reads());
    sum.add(clients.writes());
  }
  return sum;
}

Json describe_totals(const wire::IoTotals& totals, const RateSum& rates) {
  uint64_t request_count = 0;
  Json buckets = Json::array();
  for (size_t index = 0; std::cmp_less(index, totals.bucket_counts_size()); ++index) {
    request_count += totals.bucket_counts(static_cast<int>(index));
    if (index >= kLatencyBucketBounds.size()) continue;
    buckets.push_back({{"max_seconds", to_seconds(kLatencyBucketBounds[index])}, {"request_count", request_count}});
  }
  return {{"request_count", request_count},
          {"total_bytes", totals.size_bytes()},
          {"total_latency_seconds", to_seconds(Duration(totals.latency_ns()))},
          {"latency_buckets", buckets},
          {"longest_wait_seconds", rates.longest_wait_seconds},
          {"recent_failure_count", rates.recent_failure_count},
          {"failure_counts",
           {{"no_space", totals.no_space_count()},
            {"too_few_machines", totals.too_few_homes_count()},
            {"io_error", totals.error_count()}}}};
}

// False if the gateway of a recorded client may be in list_unreported_gateways.
bool has_only_reported_clients(const ControlState& state, const VolumeCatalog::Volume& volume) {
  return std::ranges::all_of(volume.durable.clients(), [&](const stored::VolumeClient& client) {
    return has_reported_with_all_threads(state, client.gateway_name());
  });
}

}  // namespace

ClientReports::ClientReports(const ControlState& state, std::optional<VolumeId> volume) {
  // The listing takes milliseconds with thousands of gateways, and concerns only volumes with recorded clients.
  const VolumeCatalog::Volume* selected = volume ? state.catalog.find_volume(*volume) : nullptr;
  if (selected == nullptr || !has_only_reported_clients(state, *selected)) {
    unreported_gateways_ = strew::list_unreported_gateways(state);
  }
  if (volume) {
    for (const JournalTable::Journal* journal : state.journals.list_reporters(*volume)) {
      clients_[*volume][journal->record.gateway_name()] = journal->clients.get_reports().at(*volume);
    }
    return;
  }
  for (const auto& [id, journal] : state.journals.get_journals()) {
    if (!state.journals.is_gateway_up(journal)) continue;
    for (const auto& [volume_id, clients] : journal.clients.get_reports()) {
      clients_[volume_id][journal.record.gateway_name()] = clients;
    }
  }
}

bool have_all_gateways_reported(const ControlState& state) {
  return std::ranges::all_of(state.journals.get_journals(), [&](const auto& entry) {
    return !state.journals.is_gateway_up(entry.second) || entry.second.clients.is_complete();
  });
}

std::vector<std::string> ClientReports::list_gateways(VolumeId volume) const {
  std::vector<std::string> names;
  if (!clients_.contains(volume)) return names;
  for (const auto& [name, clients] : clients_.at(volume)) {
    if (clients.connection_count() != 0) names.push_back(name);
  }
  return names;
}

std::set<std::string> ClientReports::list_unreported_gateways(const VolumeCatalog::Volume& volume) const {
  std::set<std::string> names;
  for (const stored::VolumeClient& client : volume.durable.clients()) {
    if (unreported_gateways_.contains(client.gateway_name())) names.insert(client.gateway_name());
  }
  return names;
}

Json ClientReports::describe_clients(VolumeId volume) const {
  const std::vector<std::string> names = list_gateways(volume);
  uint64_t connection_count = 0;
  RateSum reads;
  RateSum writes;
  for (const std::string& name : names) {
    const wire::VolumeClients& clients = clients_.at(volume).at(name);
    connection_count += clients.connection_count();
    reads.add(clients.reads());
    writes.add(clients.writes());
  }
  Json description = describe_throttling(get_throttling(volume));
  description.update({{"connection_count", connection_count},
                      {"client_gateways", names},
                      {"reads", reads.describe()},
                      {"writes", writes.describe()}});
  return description;
}

Throttling ClientReports::get_throttling(VolumeId volume) const {
  const auto found = clients_.find(volume);
  return found != clients_.end() ? find_worst_throttling(found->second) : Throttling();
}

wire::IoRates ClientReports::sum_rates(VolumeId volume) const {
  wire::IoRates rates;
  if (!clients_.contains(volume)) return rates;
  const RateSum sum = sum_gateway_rates(clients_.at(volume));
  rates.set_requests_per_second(sum.requests_per_second);
  rates.set_bytes_per_second(sum.bytes_per_second);
  rates.set_mean_latency_seconds(sum.get_mean_latency_seconds());
  rates.set_longest_wait_seconds(sum.longest_wait_seconds);
  return rates;
}

Json ClientReports::describe_top_volumes(const VolumeCatalog& catalog) const {
  struct Entry {
    const VolumeCatalog::Volume* volume;
    RateSum sum;
    Throttling throttling;
  };
  std::vector<Entry> entries;
  for (const auto& [id, gateways] : clients_) {
    const RateSum sum = sum_gateway_rates(gateways);
    const Throttling throttling = find_worst_throttling(gateways);
    if (sum.requests_per_second + sum.longest_wait_seconds + throttling.ratio == 0 && sum.recent_failure_count == 0)
      continue;
    if (const VolumeCatalog::Volume* volume = catalog.find_volume(id)) entries.push_back({volume, sum, throttling});
  }
  const auto list_top = [&](auto get_rank) {
    const auto top = entries | std::views::take(kTopVolumeCount);
    std::ranges::partial_sort(entries, top.end(), std::greater(), get_rank);
    Json rows = Json::array();
    for (const Entry& entry : top) {
      Json& row = rows.emplace_back(entry.sum.describe());
      row.update(describe_throttling(entry.throttling));
      row["name"] = entry.volume->get_record().name();
    }
    return rows;
  };
  const auto get_request_rate = [](const Entry& entry) { return entry.sum.requests_per_second; };
  const auto get_slowness = [](const Entry& entry) {
    const double latency_seconds = std::max(entry.sum.get_mean_latency_seconds(), entry.sum.longest_wait_seconds);
    return std::pair(entry.sum.recent_failure_count > 0, latency_seconds + entry.throttling.mean_wait_seconds);
  };
  Json unreported = Json::array();
  size_t unreported_count = 0;
  for (const auto& [name, id] : catalog.get_ids_by_name()) {
    if (unreported_gateways_.empty()) break;
    const std::set<std::string> gateways = list_unreported_gateways(*catalog.find_volume(id));
    if (gateways.empty() || ++unreported_count > kTopVolumeCount) continue;
    unreported.push_back({{"name", name}, {"gateways", gateways}});
  }
  return {{"busiest", list_top(get_request_rate)},
          {"slowest", list_top(get_slowness)},
          {"is_partial", !unreported_gateways_.empty()},
          {"unreported", unreported},
          {"unreported_count", unreported_count}};
}

Task<std::optional<std::string>> find_unconfirmed_gateway(const ControlState& state, Duration start_time) {
  const auto is_unconfirmed = [&](const auto& entry) {
    return entry.second.is_open() && state.catalog.has_volumes(entry.first) && entry.second.heartbeat_at <= start_time;
  };
  while (true) {
    const auto journal = std::ranges::find_if(state.journals.get_journals(), is_unconfirmed);
    if (journal == state.journals.get_journals().end()) co_return std::nullopt;
    if (state.detector.get_observed_time() - start_time >= kReportTimeout)
      co_return journal->second.record.gateway_name();
    co_await sleep_for(kReportPollInterval);
  }
}

bool is_usage_current(const ControlState& state, const VolumeCatalog::Volume& volume) {
  const wire::VolumeRecord& record = volume.get_record();
  const auto journal = state.journals.get_journals().find(JournalId{record.journal()});
  if (journal == state.journals.get_journals().end()) return record.root().empty() || volume.durable.has_usage();
  return volume.is_usage_reported && state.journals.is_gateway_up(journal->second);
}

Task<> wait_for_first_usages(const ControlState& state) {
  const auto is_current = [&](const auto& entry) {
    return is_usage_current(state, *state.catalog.find_volume(entry.second));
  };
  const TimePoint deadline = state.runtime.now() + kReportTimeout;
  while (state.detector.get_observed_time() < state.settings.gateway_timeout && state.runtime.now() < deadline &&
         !std::ranges::all_of(state.catalog.get_ids_by_name(), is_current)) {
    co_await sleep_for(kReportPollInterval);
  }
}

Json describe_gateway_io(const wire::GatewayHeartbeatRequest& report, const ClientTable& table) {
  uint64_t connection_count = 0;
  RateSum reads;
  RateSum writes;
  for (const auto& [volume, clients] : table.get_reports()) {
    connection_count += clients.connection_count();
    reads.add(clients.reads());
    writes.add(clients.writes());
  }
  return {{"connection_count", connection_count},
          {"version", report.version()},
          {"is_refusing_connections", !report.connection_refusal().empty()},
          {"reads", describe_totals(report.io_totals().reads(), reads)},
          {"writes", describe_totals(report.io_totals().writes(), writes)}};
}

}  // namespace strew::api
