#include "gateway/gateway.h"

#include "chunk/chunk_client.h"
#include "chunk/peer_keys.h"
#include "gateway/nvme/attached_subsystems.h"
#include "gateway/nvme/nvme_server.h"
#include "gateway/routing/forwarding_service.h"
#include "gateway/routing/volume_router.h"
#include "gateway/volume_access.h"
#include "protocol/conversions.h"
#include "protocol/journal_methods.h"
#include "protocol/volume_methods.h"
#include "runtime/thread.h"

namespace strew {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kLogInterval = 10s;
constexpr Duration kLocateTimeout = 1s;
constexpr Duration kReleaseTimeout = 3s;
constexpr Duration kReloadFlushTimeout = 20s;
constexpr Duration kMaxReloadContactAge = 2s;
constexpr Duration kReplyFlushDelay = 10ms;  // For the bulk threads to send the last replies to forwarders.

}  // namespace

struct Gateway::Components {
  Components(Runtime& process_runtime, GatewaySettings gateway_settings, const ChunkStoreWrapper& wrap_store)
      : runtime(process_runtime),
        settings(std::move(gateway_settings)),
        wrapped_chunks(wrap_store ? wrap_store(chunks) : nullptr) {}

  Task<wire::JournalRecord> open_journal();
  Task<> own_journals();

  Runtime& runtime;
  GatewaySettings settings;
  RpcSettings rpc_settings = add_missing_identity({.link = std::make_shared<LinkScheduler>(runtime),
                                                   .identity = settings.cluster_identity,
                                                   .request_memory_bytes = settings.nbd.admission.memory_bytes});
  RpcClient rpc{runtime, settings.cluster_key, rpc_settings};
  ControllerClient controller{rpc, settings.controller_addresses};
  ClusterView view{runtime, rpc, controller, settings.data_key_store, settings.shared_map};
  ChunkClient chunks{runtime, rpc, controller, view, settings.chunk_client};
  std::unique_ptr<ChunkStore> wrapped_chunks;
  ClusterServices services{runtime, rpc, controller, view, wrapped_chunks ? *wrapped_chunks : chunks};
  IoMeter meter{runtime};
  TakeoverListings takeover_listings;
  std::unique_ptr<JournalOwner> owner;
  VolumeRouter router{services, settings, owner, meter, takeover_listings};
  RpcServer server{runtime, settings.cluster_key, rpc_settings};
  VolumeAccess access{runtime, controller, settings.cluster_key,
                      std::bind_front(&VolumeRouter::locate_without_controller, &router),
                      VolumeAccess::NodeRelay{rpc, view}};
  NbdServer nbd{runtime, router, settings.nbd, &access};
  nvme::AttachedSubsystems subsystems{access, router};
  nvme::NvmeServer nvme{runtime,       subsystems,          nbd.get_acceptor(), nbd.get_admission(),
                        settings.nvme, settings.cluster_key};
  TaskScope tasks{runtime};
  WorkerThreads threads{runtime, std::max(settings.bulk_thread_count, 1U)};
};

Task<wire::JournalRecord> Gateway::Components::open_journal() {
  wire::OpenJournalRequest request;
  request.set_gateway_name(settings.name);
  request.set_gateway_id(settings.id);
  *request.mutable_cluster_versions() = to_wire(runtime.get_version_gate().get_supported_versions());
  request.set_address(settings.advertised_address);
  request.set_nbd_address(settings.nbd_advertised_address);
  request.set_nvme_address(settings.nvme.advertised_address);
  request.set_request_id(runtime.generate_random());
  TimePoint next_log_time = runtime.now() + kLogInterval;
  while (true) {
    Result<wire::JournalRecord> record = co_await controller.call(kOpenJournal, request);
    if (record && record->state() != wire::JOURNAL_OPEN) request.set_request_id(runtime.generate_random());
    if (record && record->state() == wire::JOURNAL_OPEN) {
      // The journal's limit and its first lease need the lanes' disks.
      (void)co_await view.refresh();
      co_return std::move(*record);
    }
    if (!record && runtime.now() >= next_log_time) {
      runtime.get_logger().warn("journal_not_opened cause=\"{}\"", record.error().message);
      next_log_time = runtime.now() + kLogInterval;
    }
    co_await sleep_for(kRetryDelay);
  }
}

Task<> Gateway::Components::own_journals() {
  co_await view.wait_until_loaded();
  // The controller takes the request for a journal as proof that it has these clients.
  co_await router.get_clients().report_stored_clients();
  while (true) {
    const wire::JournalRecord record = co_await open_journal();
    runtime.get_logger().info("journal_opened journal={}", record.id());
    owner = std::make_unique<JournalOwner>(services, meter, takeover_listings, settings, record);
    co_await owner->run();
    runtime.get_logger().warn("journal_fenced journal={}", record.id());
    runtime.count_event("gateway.journal_fenced");
    router.end_local_sessions();
    owner.reset();
  }
}

Gateway::Gateway(Runtime& runtime, GatewaySettings settings, const ChunkStoreWrapper& wrap_store)
    : components_(std::make_unique<Components>(runtime, std::move(settings), wrap_store)) {
  components_->rpc.set_peer_key_source(
      std::bind_front(fetch_peer_key, std::ref(components_->rpc), std::cref(components_->view)));
  add_gateway_handlers(components_->server, components_->owner, components_->router);
  components_->server.add_handler(kCheckCredentials,
                                  std::bind_front(&VolumeAccess::confirm_revocation, &components_->access));
  components_->server.add_handler(kListOutdatedHosts,
                                  std::bind_front(&nvme::NvmeServer::list_outdated_hosts, &components_->nvme));
  components_->nbd.get_acceptor().set_refusal_observer(std::bind_front(&IoMeter::record_refusal, &components_->meter));
}

Gateway::~Gateway() = default;

Task<Result<>> Gateway::run() {
  Components& components = *components_;
  if (!components.settings.nbd_listen_address.empty()) {
    CO_RETURN_IF_ERROR(components.nbd.listen(components.settings.nbd_listen_address));
  }
  if (!components.settings.nvme.listen_address.empty()) {
    CO_RETURN_IF_ERROR(components.nvme.listen(components.settings.nvme.listen_address));
  }
  // Last, because `strew local start` takes this port as the sign that clients can connect.
  CO_RETURN_IF_ERROR(components.server.listen(components.settings.listen_address));
  components.tasks.spawn(components.view.run());
  components.tasks.spawn(components.own_journals());
  co_await sleep_until(kNoDeadline);
  co_return {};
}

Task<> Gateway::shut_down() {
  Components& components = *components_;
  components.router.get_stop_event().set();
  co_await components.nbd.shut_down();
  if (components.owner != nullptr) components.owner->release_all();
  // What is not released by then is recovered by a takeover.
  const TimePoint deadline = components.runtime.now() + kReleaseTimeout;
  while (components.runtime.now() < deadline) {
    const bool has_volumes = components.owner != nullptr && !components.owner->is_empty();
    if (!has_volumes && !components.router.get_clients().has_unreported_changes()) break;
    co_await sleep_for(10ms);
  }
}

Task<Result<>> Gateway::flush_volumes() {
  const std::unique_ptr<JournalOwner>& owner = components_->owner;
  if (owner == nullptr || owner->is_empty()) co_return {};
  if (!owner->is_writable()) co_return make_error(ErrorCode::kUnavailable, "the journal has no write quorum");
  const Result<> flushed =
      co_await await_with_deadline(owner->flush_volumes(), components_->runtime.now() + kReloadFlushTimeout);
  if (!flushed) co_return make_error(flushed.error().code, "cannot flush the volumes: {}", flushed.error().message);
  co_return {};
}

Task<Result<>> Gateway::drain_requests(bool closes_stalled_clients) {
  const JournalOwner* const owner = components_->owner.get();
  if (owner != nullptr && components_->runtime.now() - owner->get_last_contact_time() > kMaxReloadContactAge) {
    co_return make_error(ErrorCode::kUnavailable, "no controller answers");
  }
  components_->router.get_stop_event().set();
  co_return co_await get_admission().pause.drain_requests(closes_stalled_clients);
}

void Gateway::cancel_reload() {
  components_->router.get_stop_event().reset();
  get_admission().pause.end_pause();
}

Task<> Gateway::save_state(wire::KeptThread& thread) {
  Components& components = *components_;
  co_await get_admission().pause.save_connections(thread);
  components.nbd.get_acceptor().get_stop_event().set();
  if (components.owner != nullptr) components.owner->release_all();
  // What is not released by then is recovered by the successor.
  const TimePoint deadline = components.runtime.now() + kReleaseTimeout;
  const auto is_busy = [&] {
    return (components.owner != nullptr && components.owner->has_pending_handoffs()) ||
           components.router.get_expected_writes().has_write(components.runtime.now());
  };
  while (is_busy() && components.runtime.now() < deadline) co_await sleep_for(1ms);
  co_await sleep_for(kReplyFlushDelay);
  *thread.mutable_clients() = components.router.get_clients().save_clients();
  components.meter.save_traffic(thread);
}

void Gateway::restore_clients(const wire::KeptClients& clients) {
  components_->router.get_clients().restore_clients(clients);
}

void Gateway::restore_traffic(const wire::KeptThread& thread) { components_->meter.restore_traffic(thread); }

Task<std::string> Gateway::find_serving_address(std::string export_name) {
  if (!validate_volume_reference(export_name)) co_return "";
  wire::LocateVolumeRequest request;
  request.set_name(export_name);
  const auto location = co_await components_->controller.call(kLocateVolume, request, kLocateTimeout);
  co_return location ? location->serving_address() : "";
}

void Gateway::resume_connection(std::unique_ptr<Socket> socket, NbdNegotiation negotiation) {
  components_->runtime.count_event(negotiation.kept_connection ? "nbd.connection_kept" : "nbd.connection_moved");
  components_->nbd.serve_connection(std::move(socket), std::move(negotiation));
}

void Gateway::resume_connection(std::unique_ptr<Socket> socket, const nvme::PendingConnect& connect) {
  components_->runtime.count_event("nvme.connection_moved");
  components_->nvme.serve_connection(std::move(socket), connect);
}

VolumeLocation Gateway::locate_owned_volume(const wire::LocateVolumeRequest& request) const {
  return components_->router.locate_owned_volume(request);
}

void Gateway::set_thread_lookup(VolumeLookup lookup) { components_->router.set_thread_lookup(std::move(lookup)); }

SessionProvider& Gateway::get_session_provider() { return components_->router; }

VolumeAccess& Gateway::get_access() { return components_->access; }

frontend::RequestAdmission& Gateway::get_admission() { return components_->nbd.get_admission(); }

Task<std::optional<uint64_t>> Gateway::find_volume_size(std::string export_name, bool may_call_controller) {
  if (may_call_controller) co_return co_await components_->router.fetch_volume_size(std::move(export_name));
  const auto owned = components_->owner == nullptr ? nullptr : components_->owner->find_volume(export_name);
  co_return owned == nullptr ? std::nullopt : std::optional(owned->get_record().size_bytes());
}

}  // namespace strew
