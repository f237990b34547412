#include "cli/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <array>
#include <limits>
#include <map>
#include <span>

namespace strew {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

// A numeric or boolean field of a reply. The name of a counter ends in "_total".
struct FieldMetric {
  const char* field;
  const char* name;
  const char* help;
};

constexpr auto kStatusMetrics = std::to_array<FieldMetric>({
    {"is_writable", "strew_writable", "1 if a gateway can write."},
    {"is_full", "strew_full", "1 if writes are refused for lack of space."},
    {"tolerated_failure_count", "strew_tolerated_failures", "Further machine failures that the worst stripe survives."},
    {"down_controller_count", "strew_controllers_down", "Controllers that do not answer the leader."},
    {"down_etcd_member_count", "strew_etcd_members_down", "Members of etcd that do not answer the leader."},
    {"capacity_bytes", "strew_capacity_bytes", "Raw capacity of the disks that are neither failed nor draining."},
    {"used_bytes", "strew_used_bytes", "Raw usage of the disks that have not failed."},
    {"plaintext_bytes", "strew_plaintext_bytes", "Raw space that may hold unencrypted data of an earlier release."},
    {"free_bytes", "strew_free_bytes", "Raw space that client writes can still fill."},
    {"unreported_gateway_count", "strew_gateways_unreported", "Gateways whose client figures are missing or old."},
    {"volume_count", "strew_volumes", "Volumes."},
    {"trash_volume_count", "strew_trash_volumes", "Deleted volumes that can be restored."},
    {"trash_bytes", "strew_trash_bytes", "Raw usage of the volumes in the trash."},
    {"retained_for_clones_bytes", "strew_retained_for_clones_bytes", "Raw usage of purged volumes that have clones."},
    {"term", "strew_leader_elections_total", "Terms of controller leadership."},
});
constexpr auto kRepairMetrics = std::to_array<FieldMetric>({
    {"degraded_ranges", "strew_repair_degraded_ranges", "Ranges under repair that lack full redundancy."},
    {"ranges_short_of_space", "strew_repair_ranges_short_of_space", "Ranges for which no disk has free space."},
    {"ranges_short_of_machines", "strew_repair_ranges_short_of_machines", "Ranges for which no machine is eligible."},
    {"is_partial", "strew_repair_partial", "1 while the counts of ranges may be too low."},
    {"remaining_bytes", "strew_repair_remaining_bytes", "Bytes of queued moves."},
    {"progress", "strew_repair_progress_ratio", "Progress of the current repair."},
    {"rebalance_remaining_bytes", "strew_rebalance_remaining_bytes", "Bytes that the current rebalance has to copy."},
    {"scrub_progress", "strew_scrub_progress_ratio", "Progress of the current background pass."},
});
constexpr auto kMachineMetrics = std::to_array<FieldMetric>({
    {"is_in_maintenance", "strew_machine_in_maintenance", "1 during maintenance."},
});
constexpr auto kDiskMetrics = std::to_array<FieldMetric>({
    {"capacity_bytes", "strew_disk_capacity_bytes", "Capacity for data."},
    {"used_bytes", "strew_disk_used_bytes", "Fragments and journal segments."},
    {"repair_read_bytes", "strew_disk_repair_read_bytes_total", "Read for moved fragments."},
    {"repair_written_bytes", "strew_disk_repair_written_bytes_total", "Written for moved fragments."},
    {"checksum_error_count", "strew_disk_checksum_errors_total", "Corrupt or unreadable fragments that were replaced."},
});
constexpr auto kDiskIoMetrics = std::to_array<FieldMetric>({
    {"request_count", "strew_disk_requests_total", "Requests that the device has completed."},
    {"total_bytes", "strew_disk_bytes_total", "Bytes of those requests."},
    {"total_latency_seconds", "strew_disk_latency_seconds_total", "Sum of the latencies of those requests."},
});
constexpr auto kGatewayMetrics = std::to_array<FieldMetric>({
    {"is_up", "strew_gateway_up", "1 if the gateway sends heartbeats."},
    {"has_volumes", "strew_gateway_has_volumes", "1 if its journal has volumes. A takeover ends that."},
    {"is_in_maintenance", "strew_gateway_in_maintenance", "1 after `strew gateway maintain`."},
    {"is_io_current", "strew_gateway_io_current", "1 if its client figures are from the last second."},
    {"is_refusing_connections", "strew_gateway_refusing_connections", "1 if it refused one in the last 5 s."},
    {"connection_count", "strew_gateway_connections", "Open client connections."},
});
constexpr auto kGatewayIoMetrics = std::to_array<FieldMetric>({
    {"total_bytes", "strew_client_bytes_total", "Bytes of successful client requests."},
    {"longest_wait_seconds", "strew_client_longest_wait_seconds", "Age of the oldest client request in progress."},
});
constexpr auto kVolumeMetrics = std::to_array<FieldMetric>({
    {"size_bytes", "strew_volume_size_bytes", "Size of the volume."},
    {"connection_count", "strew_volume_connections", "Open client connections."},
    {"is_io_current", "strew_volume_io_current", "0 while the figures of one of its clients are missing or old."},
});
constexpr auto kVolumeThrottleMetrics = std::to_array<FieldMetric>({
    {"throttled_seconds", "strew_volume_throttled_seconds_total", "Time in which an I/O limit delayed a request."},
    {"mean_throttle_wait_seconds", "strew_volume_mean_throttle_wait_seconds",
     "Mean wait for an I/O limit, over the last second."},
});
constexpr auto kVolumeUsageMetrics = std::to_array<FieldMetric>({
    {"live_bytes", "strew_volume_live_bytes", "Written and not trimmed, before coding."},
    {"stored_bytes", "strew_volume_stored_bytes",
     "The volume's own chunks, with garbage and snapshots, before coding."},
    {"snapshot_bytes", "strew_volume_snapshot_bytes", "Blocks that only snapshots refer to, before coding."},
});
constexpr auto kVolumeIoMetrics = std::to_array<FieldMetric>({
    {"request_count", "strew_volume_requests_total", "Successful client requests."},
    {"total_bytes", "strew_volume_bytes_total", "Bytes of successful client requests."},
    {"total_latency_seconds", "strew_volume_latency_seconds_total", "Sum of the latencies of those requests."},
    {"requests_per_second", "strew_volume_requests_per_second", "Client requests, over the last second."},
    {"bytes_per_second", "strew_volume_bytes_per_second", "Client bytes, over the last second."},
    {"mean_latency_seconds", "strew_volume_mean_latency_seconds", "Mean client latency, over the last second."},
});
constexpr auto kTenantMetrics = std::to_array<FieldMetric>({
    {"volume_count", "strew_tenant_volumes", "Volumes, without the deleted ones."},
    {"volume_limit", "strew_tenant_volume_limit", "The quota on volumes."},
    {"provisioned_bytes", "strew_tenant_provisioned_bytes", "The sum of the volumes' sizes."},
    {"size_limit_bytes", "strew_tenant_size_limit_bytes", "The quota on that sum."},
    {"live_bytes", "strew_tenant_live_bytes", "Written and not trimmed, before coding."},
    {"snapshot_bytes", "strew_tenant_snapshot_bytes", "Blocks that only snapshots refer to, before coding."},
    {"deleted_bytes", "strew_tenant_deleted_bytes", "The chunks of deleted volumes, before coding."},
    {"outdated_volume_count", "strew_tenant_outdated_volumes", "Volumes that count with their last known usage."},
});
constexpr auto kTenantIoMetrics = std::to_array<FieldMetric>({
    {"request_count", "strew_tenant_requests_total", "Successful client requests."},
    {"total_bytes", "strew_tenant_bytes_total", "Bytes of successful client requests."},
});
// The value of the operation label, and the field of a gateway or volume.
constexpr std::array<std::pair<const char*, const char*>, 2> kOperations = {{{"read", "reads"}, {"write", "writes"}}};

double to_number(const Json& value) {
  if (value.is_boolean()) return value.get<bool>() ? 1 : 0;
  return value.is_number() ? value.get<double>() : 0;
}

Labels add_label(Labels labels, std::string name, std::string value) {
  labels.push_back({std::move(name), std::move(value)});
  return labels;
}

constexpr size_t kVolumesPerBatch = 1000;

class MetricSet {
 public:
  void add_value(const std::string& name, const char* help, Labels labels, double value) {
    const auto type = name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    prometheus::ClientMetric& metric = add_metric(name, help, type, std::move(labels));
    metric.counter.value = metric.gauge.value = value;
  }

  void add_fields(const Json& object, std::span<const FieldMetric> metrics, const Labels& labels = {}) {
    for (const FieldMetric& metric : metrics) {
      const Json& value = get_field(object, metric.field);
      if (!value.is_null()) add_value(metric.name, metric.help, labels, to_number(value));
    }
  }

  void add_version(const Json& process, const char* role, const std::string& name) {
    const std::string version = get_text(process, "version");
    if (version.empty()) return;
    add_value("strew_version_info", "1, with the version of a process as a label.",
              {{"role", role}, {"name", name}, {"version", version}}, 1);
  }

  void add_client_totals(const Json& totals, const Labels& labels) {
    add_fields(totals, kGatewayIoMetrics, labels);
    for (const auto& failure : get_field(totals, "failure_counts").items()) {
      add_value("strew_client_failures_total", "Client requests that were refused or failed.",
                add_label(labels, "cause", failure.key()), to_number(failure.value()));
    }
    auto& histogram = add_metric("strew_client_latency_seconds", "Latency of successful client requests.",
                                 prometheus::MetricType::Histogram, labels)
                          .histogram;
    const auto get_count = [](const Json& object) {
      return static_cast<uint64_t>(to_number(get_field(object, "request_count")));
    };
    histogram.sample_count = get_count(totals);
    histogram.sample_sum = to_number(get_field(totals, "total_latency_seconds"));
    for (const Json& bucket : get_field(totals, "latency_buckets")) {
      histogram.bucket.push_back({get_count(bucket), to_number(get_field(bucket, "max_seconds"))});
    }
    histogram.bucket.push_back({histogram.sample_count, std::numeric_limits<double>::infinity()});
  }

  // Converts the samples to text, which needs less memory.
  void flush_samples() {
    for (auto& [name, family] : std::exchange(families_, {})) {
      const std::string text = prometheus::TextSerializer().Serialize({std::move(family)});
      std::string& family_text = family_texts_[name];
      const size_t header_bytes = text.find('\n', text.find("# TYPE")) + 1;
      family_text.append(text, family_text.empty() ? 0 : header_bytes);
    }
  }

  std::string serialize() && {
    flush_samples();
    std::string text;
    for (auto& [name, family_text] : family_texts_) text += std::exchange(family_text, {});
    return text;
  }

 private:
  prometheus::ClientMetric& add_metric(const std::string& name, const char* help, prometheus::MetricType type,
                                       Labels labels) {
    const auto [entry, is_new] = families_.try_emplace(name);
    if (is_new) entry->second = {.name = name, .help = help, .type = type};
    return entry->second.metric.emplace_back(prometheus::ClientMetric{.label = std::move(labels)});
  }

  std::map<std::string, prometheus::MetricFamily> families_;
  std::map<std::string, std::string> family_texts_;
};

}  // namespace

std::string format_cluster_metrics(const Json& status, const Json& repair, const Json& machines, const Json& disks,
                                   const Json& gateways) {
  MetricSet metrics;
  metrics.add_fields(status, kStatusMetrics);
  metrics.add_version(status, "controller", get_text(status, "leader"));
  for (const char* health : {"ok", "degraded", "read_only", "unavailable"}) {
    metrics.add_value("strew_health", "1 for the current health.", {{"health", health}},
                      get_field(status, "health") == health ? 1 : 0);
  }
  const Json& unknown_fields = get_field(status, "unknown_fields");
  for (const char* field : {"health", "tolerated_failure_count", "is_writable", "free_bytes"}) {
    metrics.add_value("strew_status_unknown", "1 while the field of status holds the worst case.", {{"field", field}},
                      std::find(unknown_fields.begin(), unknown_fields.end(), field) != unknown_fields.end() ? 1 : 0);
  }
  metrics.add_fields(repair, kRepairMetrics);
  for (const auto& entry : get_field(repair, "ranges_by_fragments_lost").items()) {
    metrics.add_value("strew_repair_ranges", "Ranges under repair.", {{"fragments_lost", entry.key()}},
                      to_number(entry.value()));
  }
  for (const Json& machine : machines) {
    const Labels labels = {{"machine", get_text(machine, "name")}, {"rack", get_text(machine, "rack")}};
    metrics.add_fields(machine, kMachineMetrics, labels);
    metrics.add_version(machine, "node", get_text(machine, "name"));
    metrics.add_value("strew_machine_up", "1 unless the machine is silent.", labels,
                      get_field(machine, "state") == "up" ? 1 : 0);
  }
  for (const Json& disk : disks) {
    const Labels labels = {{"disk", get_text(disk, "id")}, {"machine", get_text(disk, "machine")}};
    metrics.add_fields(disk, kDiskMetrics, labels);
    for (const auto& [operation, field] : kOperations) {
      metrics.add_fields(get_field(disk, field), kDiskIoMetrics, add_label(labels, "operation", operation));
    }
    metrics.add_value("strew_disk_state", "1, with the current state as a label.",
                      add_label(add_label(labels, "path", get_text(disk, "path")), "state", get_text(disk, "state")),
                      1);
  }
  for (const Json& gateway : gateways) {
    const Labels labels = {{"gateway", get_text(gateway, "name")}};
    metrics.add_fields(gateway, kGatewayMetrics, labels);
    metrics.add_version(gateway, "gateway", get_text(gateway, "name"));
    for (const auto& [operation, field] : kOperations) {
      const Json& totals = get_field(gateway, field);
      if (totals.is_object()) metrics.add_client_totals(totals, add_label(labels, "operation", operation));
    }
  }
  return std::move(metrics).serialize();
}

std::string format_tenant_metrics(const Json& tenants) {
  MetricSet metrics;
  for (const Json& tenant : tenants) {
    const Labels labels = {{"tenant", get_text(tenant, "name")}};
    metrics.add_fields(tenant, kTenantMetrics, labels);
    for (const auto& [operation, field] : kOperations) {
      metrics.add_fields(get_field(tenant, field), kTenantIoMetrics, add_label(labels, "operation", operation));
    }
  }
  return std::move(metrics).serialize();
}

std::string format_volume_metrics(const std::string& volumes_json) {
  MetricSet metrics;
  size_t volume_count = 0;
  const auto consume_volume = [&](int depth, Json::parse_event_t event, const Json& volume) {
    if (depth != 1 || event != Json::parse_event_t::object_end) return true;
    Labels labels = {{"volume", get_text(volume, "name")}};
    if (std::string tenant = get_text(volume, "tenant"); !tenant.empty())
      labels.push_back({"tenant", std::move(tenant)});
    metrics.add_fields(volume, kVolumeMetrics, labels);
    const bool has_limit = get_count(volume, "iops_limit") + get_count(volume, "bandwidth_limit_bytes") > 0;
    if (has_limit || to_number(get_field(volume, "throttled_seconds")) > 0)
      metrics.add_fields(volume, kVolumeThrottleMetrics, labels);
    if (get_field(volume, "is_usage_current") == true) metrics.add_fields(volume, kVolumeUsageMetrics, labels);
    for (const auto& [operation, field] : kOperations) {
      metrics.add_fields(get_field(volume, field), kVolumeIoMetrics, add_label(labels, "operation", operation));
    }
    if (++volume_count % kVolumesPerBatch == 0) metrics.flush_samples();
    return false;
  };
  std::ignore = Json::parse(volumes_json, consume_volume, /*allow_exceptions=*/false);
  return std::move(metrics).serialize();
}

}  // namespace strew
