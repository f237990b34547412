#include "controller/http/client_reports.h"

#include "protocol/latency_buckets.h"

namespace strew::api {
namespace {

struct RateSum {
  void add(const wire::IoRates& rates) {
    requests_per_second += rates.requests_per_second();
    bytes_per_second += rates.bytes_per_second();
    busy_seconds_per_second += rates.requests_per_second() * rates.mean_latency_seconds();
  }
  Json describe() const {
    return {{"requests_per_second", requests_per_second},
            {"bytes_per_second", bytes_per_second},
            {"mean_latency_seconds", requests_per_second > 0 ? busy_seconds_per_second / requests_per_second : 0}};
  }

  double requests_per_second = 0;
  double bytes_per_second = 0;
  double busy_seconds_per_second = 0;
};

Json describe_totals(const wire::IoTotals& totals) {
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
          {"failure_counts",
           {{"no_space", totals.no_space_count()},
            {"too_few_machines", totals.too_few_homes_count()},
            {"io_error", totals.error_count()}}}};
}

}  // namespace

ClientReports::ClientReports(const ControlState& state, std::optional<VolumeId> volume) {
  for (const auto& [id, journal] : state.journals.get_journals()) {
    if (!state.journals.is_gateway_up(journal)) continue;
    is_complete_ &= journal.clients.is_complete();
    const auto& table = journal.clients.get_clients();
    const auto [first, end] = volume ? table.equal_range(*volume) : std::pair(table.begin(), table.end());
    for (auto entry = first; entry != end; ++entry)
      clients_[entry->first][journal.record.gateway_name()] = entry->second;
  }
}

std::vector<std::string> ClientReports::list_gateways(VolumeId volume) const {
  std::vector<std::string> names;
  if (!clients_.contains(volume)) return names;
  for (const auto& [name, clients] : clients_.at(volume)) names.push_back(name);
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
  return {{"connection_count", connection_count},
          {"client_gateways", names},
          {"reads", reads.describe()},
          {"writes", writes.describe()}};
}

Json describe_gateway_io(const wire::GatewayHeartbeatRequest& report, const ClientTable& table) {
  uint64_t connection_count = 0;
  for (const auto& [volume, clients] : table.get_clients()) connection_count += clients.connection_count();
  return {{"connection_count", connection_count},
          {"reads", describe_totals(report.io_totals().reads())},
          {"writes", describe_totals(report.io_totals().writes())}};
}

}  // namespace strew::api
