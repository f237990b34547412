#include "bench/control/node_stand_in.h"

#include "base/version.h"
#include "chunk/map_relay.h"
#include "chunk/node_relay.h"
#include "node/node_settings.h"
#include "protocol/control_log_methods.h"
#include "protocol/controller_client.h"
#include "protocol/conversions.h"
#include "protocol/membership_methods.h"
#include "protocol/node_methods.h"
#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"

namespace strew::control_bench {
namespace {

using LocationTask = Task<Result<Message<wire::LocateVolumeResponse>>>;

constexpr uint64_t kCapacityBytes = 8'000'000'000'000;
constexpr uint64_t kUsedBytes = kCapacityBytes / 10 * 9;
constexpr uint64_t kFragmentBytes = 512 * kKiB;
constexpr uint64_t kLanesPerJournal = 3;

wire::MeasureRangesResponse measure_ranges(const wire::MeasureRangesRequest& request, uint32_t machine_count) {
  wire::MeasureRangesResponse response;
  if (request.vacated_version() != 0) return response;  // The intervals are those in which the disk is no home.
  for (int index = 0; index < request.intervals_size() / 2; ++index) {
    const uint64_t first = request.intervals(2 * index);
    const uint64_t position_count = request.intervals(2 * index + 1) - first + 1;
    const uint64_t chunk_count = machine_count * (kUsedBytes / kFragmentBytes) * position_count / kRingPositionCount;
    wire::MeasureRangesResponse::Usage& usage = *response.add_usages();
    usage.set_interval_index(index);
    usage.set_stored_bytes(chunk_count * kFragmentBytes);
    usage.set_repair_read_bytes(usage.stored_bytes() / 4 * 11);
    usage.set_chunk_digest(first + 1);
    for (uint64_t chunk = 0; request.include_chunks() && chunk < chunk_count; ++chunk) {
      usage.add_chunk_positions(first + chunk * position_count / chunk_count);
      usage.add_chunk_stored_bytes(kFragmentBytes);
    }
  }
  return response;
}

template <typename Request, typename Response>
void add_function(RpcServer& server, Method<Request, Response> method, auto function) {
  server.add_handler(method, [function](Message<Request> request) -> Task<Result<Message<Response>>> {
    co_return Message<Response>{function(request.body)};
  });
}

}  // namespace

NodeStandIn::NodeStandIn(const Fleet& fleet, uint32_t index, uint32_t port) : fleet_(fleet) {
  heartbeat_.set_machine_name(fmt::format("machine{}", index));
  heartbeat_.set_address(fmt::format("{}:{}", fleet.node_host, port));
  heartbeat_.set_rack(fmt::format("rack{}", index % 20));
  heartbeat_.set_version(get_version());
  *heartbeat_.mutable_cluster_versions() = to_wire(fleet.runtime.get_version_gate().get_supported_versions());
  for (uint32_t disk_index = 0; disk_index < node_bench::kDiskCount; ++disk_index) {
    wire::NodeHeartbeatRequest::Disk& disk = *heartbeat_.add_disks();
    disk.set_uuid(fmt::format("{:016x}", fleet.runtime.generate_random()));
    disk.set_path(fmt::format("/dev/disk/by-id/nvme-{}", disk.uuid()));
    disk.set_capacity_bytes(kCapacityBytes);
    disk.set_used_bytes(kUsedBytes + fleet.runtime.generate_random() % (kCapacityBytes / 100));
    wire::DeviceTiming& timing = *disk.mutable_read_timing();
    timing.set_operation_count(300);
    timing.set_size_bytes(2 * kMiB);
    timing.set_busy_ns(10'000'000);
    timing.set_latency_ns(30'000'000);
    *disk.mutable_write_timing() = timing;
  }
}

Task<> NodeStandIn::run() {
  Runtime& runtime = fleet_.runtime;
  RpcClient rpc(runtime, fleet_.key);
  ControllerClient controller(rpc, fleet_.controller_addresses);
  MapRelay relay(runtime, rpc, controller);
  RpcServer server(runtime, fleet_.key);
  server.add_handler(kGetMapPage, std::bind_front(&MapRelay::get_page, &relay));
  server.add_handler(kGetClusterView, make_query_relay(controller, kGetClusterView));
  server.add_handler(kLocateVolume, [&](Message<wire::LocateVolumeRequest> request) -> LocationTask {
    runtime.count_event("node.lookup_relayed");
    co_return co_await make_query_relay(controller, kLocateVolume)(std::move(request));
  });
  add_handlers(server);
  get_value_or_abort(server.listen(heartbeat_.address()));
  heartbeat_.set_start_id(runtime.generate_random());
  heartbeat_.clear_renewed_journals();
  for (auto& disk : *heartbeat_.mutable_disks()) disk.set_start_generation(disk.generation());
  const Duration interval = NodeSettings().heartbeat_interval;
  co_await sleep_for(Duration(runtime.generate_random() % interval.count()));
  for (uint64_t first_renewed_lane = 0;;) {
    const TimePoint next_time = runtime.now() + interval;
    if (const auto reply = co_await controller.call(kNodeHeartbeat, heartbeat_)) {
      if (first_renewed_lane == 0) first_renewed_lane = reply->next_lane();
      apply_reply(*reply, first_renewed_lane);
    }
    co_await sleep_until(next_time);
  }
}

// The gateways lose power together with the nodes, so the journals from before this start have no lease.
void NodeStandIn::apply_reply(const wire::NodeHeartbeatResponse& reply, uint64_t first_renewed_lane) {
  heartbeat_.set_cluster_id(reply.cluster_id());
  heartbeat_.set_control_version(reply.control_version());
  heartbeat_.clear_renewed_journals();
  heartbeat_.clear_transfers();
  wire::LinkProbeResult& probe = *heartbeat_.mutable_transfers()->add_probes();
  probe.set_machine(reply.probe().machine());
  probe.set_latency_us(300);
  for (const wire::NodeHeartbeatResponse::Disk& entry : reply.disks()) {
    auto& disk = *std::ranges::find(*heartbeat_.mutable_disks(), entry.uuid(), &wire::NodeHeartbeatRequest::Disk::uuid);
    disk.set_id(entry.id());
    disk.set_incarnation(entry.incarnation());
    disk.clear_start_generation();
    if (!disk.failure().empty()) continue;
    disk.set_generation(std::max(disk.generation(), entry.min_generation()) + 1);
    disk.set_used_bytes(disk.used_bytes() + 2 * kMiB);  // The cloud load, without any deletes.
    for (const uint64_t lane : entry.live_lanes()) {
      if (lane >= first_renewed_lane) heartbeat_.add_renewed_journals(divide_rounding_up(lane, kLanesPerJournal));
    }
  }
}

wire::AppendControlLogResponse NodeStandIn::append_record(const wire::AppendControlLogRequest& request) {
  wire::ControlLogStatus& log = control_logs_[request.disk()];
  if (const wire::ControlRecord& record = request.record(); request.has_record()) {
    log.set_size_bytes((record.starts_checkpoint() ? 0 : log.size_bytes()) + record.ByteSizeLong());
    log.set_has_partial_changes(!record.has_position());
    if (record.has_position()) *log.mutable_position() = record.position();
  }
  wire::AppendControlLogResponse response;
  response.set_size_bytes(log.size_bytes());
  return response;
}

void NodeStandIn::add_handlers(RpcServer& server) {
  server.add_handler(kEcho, [](auto request) -> Task<Result<Message<wire::Empty>>> { co_return request; });
  add_function(server, kProbeNode, [this](const wire::ProbeNodeRequest& /*request*/) {
    wire::ProbeNodeResponse response;
    response.set_start_id(heartbeat_.start_id());
    for (const auto& disk : heartbeat_.disks()) {
      if (!disk.failure().empty()) continue;
      response.add_healthy_disks(disk.id());
      response.add_healthy_disk_uuids(disk.uuid());
    }
    return response;
  });
  add_function(server, kOpenControlLog, [this](const wire::OpenControlLogRequest& request) {
    wire::ControlLogStatus& log = control_logs_[request.disk()];
    log.set_session(log.session() + 1);
    return log;
  });
  add_function(server, kAppendControlLog, std::bind_front(&NodeStandIn::append_record, this));
  add_function(server, kDropFragments, [](const auto& /*request*/) { return wire::Empty(); });
  add_function(server, kMeasureRanges,
               [this](const auto& request) { return measure_ranges(request, fleet_.machine_count); });
  add_function(server, kReconcile, [this](const wire::ReconcileRequest& request) {
    if (!request.scrub()) fleet_.runtime.count_event("node.range_repaired");
    wire::ReconcileResponse response;
    response.set_complete_mask((1U << kFragmentCount) - 1);
    return response;
  });
}

}  // namespace strew::control_bench
