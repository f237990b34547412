#include "node/node.h"

#include "chunk/map_relay.h"
#include "chunk/node_relay.h"
#include "chunk/peer_keys.h"
#include "node/control_log/control_log_service.h"
#include "node/disk_service.h"
#include "node/disk_set.h"
#include "node/heartbeat_sender.h"
#include "node/repair/repair_worker.h"
#include "node/sweeper.h"
#include "protocol/gateway_methods.h"
#include "protocol/node_methods.h"
#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

constexpr Duration kProbeTimeout = 1s;

}  // namespace

struct Node::State {
  Task<Result<Message<wire::ProbeNodeResponse>>> probe_node(Message<wire::ProbeNodeRequest> request);
  Task<Result<Message<wire::ForwardResponse>>> relay_to_gateway(Message<wire::RelayToGatewayRequest> request);

  Runtime& runtime;
  NodeSettings settings;
  RpcClient rpc{runtime, settings.cluster_key, settings.rpc};
  ControllerClient controller{rpc, settings.controller_addresses};
  // A node decrypts nothing. It keeps a copy of the keys for a leader that has lost them.
  DataKeyClient data_key_client{rpc, controller, settings.data_key_store};
  DiskSet disks{runtime, settings};
  ChunkClientSettings reporter_settings{};
  DamageReporter damage_reporter{runtime, controller, reporter_settings};
  DiskService disk_service{runtime, disks, damage_reporter};
  RepairWorker repair_worker{runtime, rpc, disk_service, settings.repair};
  PeerMonitor peer_monitor{runtime, settings, rpc, repair_worker};
  HeartbeatSender heartbeat_sender{runtime, settings, disks, controller, peer_monitor, data_key_client};
  Sweeper sweeper{runtime, settings, disks, controller};
  MapRelay map_relay{runtime, rpc, controller};
  RpcServer server{runtime, settings.cluster_key, settings.rpc};
  TaskScope scope{runtime};
  WorkerThreads threads{runtime, settings.bulk_thread_count,
                        settings.latency_thread_count > 1 ? settings.latency_thread_count : 0};
};

Task<Result<Message<wire::ProbeNodeResponse>>> Node::State::probe_node(Message<wire::ProbeNodeRequest> request) {
  if (!request.body.address().empty()) {
    co_return co_await rpc.call(kProbeNode, request.body.address(), wire::ProbeNodeRequest(),
                                {.timeout = kProbeTimeout});
  }
  Message<wire::ProbeNodeResponse> response;
  response.body.set_start_id(heartbeat_sender.get_start_id());
  for (const auto& disk : disks.get_disks()) {
    // The leader counts the fragments of a listed disk. A resumed registration does not suffice: the disk may be an
    // older copy, which only the check that follows a registration finds.
    if (!disk->check_registered() || disk->get_scheduler().is_hung()) continue;
    response.body.add_healthy_disks(std::to_underlying(disk->find_superblock()->disk_id));
    response.body.add_healthy_disk_uuids(std::string(to_string_view(disk->find_superblock()->uuid)));
  }
  co_return response;
}

Task<Result<Message<wire::ForwardResponse>>> Node::State::relay_to_gateway(
    Message<wire::RelayToGatewayRequest> request) {
  co_return co_await rpc.call(kForward, request.body.gateway_address(), request.body.request(),
                              {.timeout = kNodeRelayTimeout});
}

Node::Node(Runtime& runtime, NodeSettings settings) {
  // The node's client and server share one network link and one cluster ID.
  settings.rpc = add_missing_identity(add_missing_link(runtime, std::move(settings.rpc)));
  state_ = std::make_unique<State>(runtime, std::move(settings));
}

Node::~Node() = default;

const DiskSet& Node::get_disks() const { return state_->disks; }

std::string Node::describe_activity() {
  std::string fields = fmt::format("repair.tasks={} repair.reads={}", state_->repair_worker.count_running_tasks(),
                                   state_->repair_worker.count_reads_in_progress());
  const LinkScheduler& link = state_->rpc.get_link();
  for (const auto& [name, activity] :
       {std::pair("ingress", link.ingress.get_activity()), std::pair("egress", link.egress.get_activity())}) {
    fields += fmt::format(" {0}.in_flight={1} {0}.waiters={2} {0}.window={3} {0}.bytes={4} {0}.paced_rate={5}", name,
                          activity.in_flight_bytes, activity.waiter_count, activity.window_bytes,
                          activity.completed_bytes, activity.paced_bytes_per_second);
  }
  size_t open_count = 0;
  size_t busy_count = 0;
  size_t waiter_count = 0;
  uint64_t completed_bytes = 0;
  uint64_t served_bytes = 0;
  for (const auto& disk : state_->disks.get_disks()) {
    if (!disk->check_open()) continue;
    const TrafficScheduler::Activity activity = disk->get_scheduler().get_activity();
    ++open_count;
    busy_count += activity.in_flight_bytes > 0 ? 1 : 0;
    waiter_count += activity.waiter_count;
    completed_bytes += activity.completed_bytes;
    served_bytes += disk->get_fragments().get_repair_read_bytes();
  }
  return fields + fmt::format(" disks.open={} disks.busy={} disks.waiters={} disks.bytes={} repair.served_bytes={}",
                              open_count, busy_count, waiter_count, completed_bytes, served_bytes);
}

Task<Result<>> Node::run() {
  State& state = *state_;
  state.disk_service.add_handlers(state.server);
  add_control_log_handlers(state.server, state.disks);
  state.server.add_handler(kReconcile, std::bind_front(&RepairWorker::reconcile, &state.repair_worker));
  state.server.add_handler(kProbeNode, std::bind_front(&State::probe_node, &state));
  state.server.add_handler(kGetMapPage, std::bind_front(&MapRelay::get_page, &state.map_relay));
  state.server.add_handler(kGetClusterView, make_query_relay(state.controller, kGetClusterView));
  state.server.add_handler(kLocateVolume, make_query_relay(state.controller, kLocateVolume));
  state.server.add_handler(kLocateSnapshots, make_query_relay(state.controller, kLocateSnapshots));
  state.server.add_handler(kCheckCredentials, make_query_relay(state.controller, kCheckCredentials));
  state.server.add_handler(kGetPeerKey, std::bind_front(serve_peer_key, std::cref(state.settings.cluster_key)));
  state.server.add_handler(kRelayToGateway, std::bind_front(&State::relay_to_gateway, &state));
  state.server.add_handler(kEcho, [](auto request) -> Task<Result<Message<wire::Empty>>> { co_return request; });
  CO_RETURN_IF_ERROR(state.server.listen(state.settings.listen_address));
  state.disks.start();
  state.scope.spawn(state.heartbeat_sender.run());
  state.scope.spawn(state.sweeper.run());
  co_await state.scope.join();
  co_return {};
}

}  // namespace strew
