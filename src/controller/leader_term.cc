#include "controller/leader_term.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>

#include <set>

#include "controller/http/api.h"
#include "controller/http/fence_api.h"
#include "controller/http/group_change.h"
#include "controller/http/recovery_api.h"
#include "controller/http/snapshot_api.h"
#include "controller/http/trash_api.h"
#include "controller/text.h"
#include "protocol/control_log.h"
#include "protocol/conversions.h"
#include "protocol/node_methods.h"

namespace strew {
namespace {

constexpr int kMaxDisksPerMachine = 1024;
constexpr size_t kMaxUuidBytes = 64;
constexpr size_t kMaxTextBytes = 4096;
constexpr size_t kMaxFailureBytes = 512;
constexpr Duration kRegistrationProbeTimeout = 1s;
// Both are below the callers' timeouts, so that waiting requests do not accumulate.
constexpr Duration kAdmissionTimeout = 750ms;
constexpr Duration kQueryQuorumTimeout = 250ms;
constexpr Duration kMapPollInterval = 20ms;
// While requests wait, the interval of the policies is at least this multiple of their duration, up to the maximum.
constexpr int kBusyPolicyIntervalFactor = 40;
constexpr Duration kMaxBusyPolicyInterval = 3 * FailureDetector::kTickInterval + 100ms;
// An outdated state is read again after this time, in case the operator has repaired etcd.
constexpr Duration kOutdatedReloadInterval = 10s;

// A node with a new name is identified by its disks, which store the control version that it reports.
std::optional<MachineId> find_recorded_machine(const DiskRegistry& registry,
                                               const wire::NodeHeartbeatRequest& request) {
  if (const DiskRegistry::Machine* machine = registry.find_machine(request.machine_name())) {
    return MachineId{machine->record.id()};
  }
  for (const DiskRegistry::DiskReport& report : request.disks()) {
    if (const DiskRegistry::Disk* disk = registry.find_disk(report.uuid())) return disk->get_machine();
  }
  return std::nullopt;
}

// They show the operator which processes an unverified leader waits for.
bool is_diagnostic_query(const wire::ApiRequest& request) {
  const std::set<std::string_view> paths = {"/v1/machines", "/v1/disks",       "/v1/gateways",
                                            "/v1/repair",   "/v1/top-volumes", "/v1/tenants"};
  return request.method() == "GET" && paths.contains(request.path());
}

}  // namespace

Result<> validate_heartbeat(const wire::NodeHeartbeatRequest& request) {
  if (request.machine_name().empty() || request.address().empty() ||
      std::max(request.machine_name().size(), request.address().size()) > kMaxTextBytes) {
    return make_error(ErrorCode::kInvalidArgument, "machine_name and address must have 1 to {} bytes", kMaxTextBytes);
  }
  if (request.rack().size() > kMaxTextBytes) {
    return make_error(ErrorCode::kInvalidArgument, "rack has more than {} bytes", kMaxTextBytes);
  }
  if (request.disks_size() > kMaxDisksPerMachine) {
    return make_error(ErrorCode::kInvalidArgument, "machine {} has {} disks; the limit is {}", request.machine_name(),
                      request.disks_size(), kMaxDisksPerMachine);
  }
  absl::flat_hash_set<std::string_view> uuids(request.disks_size());
  for (const DiskRegistry::DiskReport& disk : request.disks()) {
    if (disk.uuid().size() > kMaxUuidBytes || disk.path().size() > kMaxTextBytes) {
      return make_error(ErrorCode::kInvalidArgument, "a disk's uuid exceeds {} bytes, or its path {} bytes",
                        kMaxUuidBytes, kMaxTextBytes);
    }
    if (!disk.uuid().empty() && !uuids.insert(disk.uuid()).second) {
      return make_error(ErrorCode::kInvalidArgument, "disk {} is a copy of another disk of machine {}", disk.path(),
                        request.machine_name());
    }
  }
  return {};
}

LeaderTerm::LeaderTerm(Runtime& runtime, const ControllerSettings& settings, MetadataStore& metadata, RpcClient& rpc,
                       NodeDirectory& nodes, Leadership leadership)
    : runtime_(runtime),
      rpc_(rpc),
      initial_control_version_(leadership.record.control_version()),
      state_(runtime, settings, metadata, rpc, nodes, std::move(leadership)),
      admission_(runtime, metadata.get_max_change_count()),
      tasks_(runtime) {
  state_.placement.set_busy_predicate([this] { return admission_.is_busy(); });
}

Task<Error> LeaderTerm::run(Task<Result<DecodedState>> read_state) {
  tasks_.spawn([this]() -> Task<> { end(co_await state_.store.run()); });
  tasks_.spawn(load_and_tick(std::move(read_state)));
  co_await ended_.wait();
  co_return *end_cause_;
}

void LeaderTerm::end(Error cause) {
  if (!end_cause_) end_cause_ = std::move(cause);
  ended_.set();
}

Duration LeaderTerm::get_isolation_duration() const {
  return std::max(state_.detector.get_isolation_duration(), duration_without_holders_);
}

Task<> LeaderTerm::load_and_tick(Task<Result<DecodedState>> read_state) {
  if (const Result<> loaded = co_await load(std::move(read_state)); !loaded) co_return end(loaded.error());
  loaded_.set();
  runtime_.get_logger().info("term_loaded term={}", state_.store.get_term());
  state_.detector.tick(false);
  if (state_.store.is_state_intact()) tasks_.spawn(verify_and_lead());
  for (TimePoint recorded_at = runtime_.now(); state_.store.check_current();) {
    co_await sleep_for(FailureDetector::kTickInterval);
    const bool lacks_holders = !state_.store.get_holders().disks().empty() && !state_.replicator.is_quorum_appending();
    state_.detector.tick(is_serving(), admission_.is_overloaded() || admission_.has_waiting_registrations());
    // A saturated thread delays the calls to the holders. Registrations also wait if the holders are unreachable.
    const bool is_late = admission_.is_overloaded() && state_.detector.get_overload_pause() > 0s;
    const Duration counted_time = is_late ? 0s : FailureDetector::kTickInterval;
    duration_without_holders_ = lacks_holders ? duration_without_holders_ + counted_time : 0s;
    tick_policies();
    if (state_.verifier.is_verified() && is_serving() && !lacks_holders) api::maintain_trash(state_);
    if (!state_.verifier.is_verified() || runtime_.now() - recorded_at < state_.settings.progress_interval) continue;
    state_.registry.record_progress();
    state_.registry.record_plaintext_erasures();
    recorded_at = runtime_.now();
  }
  co_await sleep_for(kOutdatedReloadInterval);
  end(state_.store.check_current().error());
}

// These visit all disks and journals, which takes tens of milliseconds in the largest cluster.
void LeaderTerm::tick_policies() {
  const TimePoint start_time = runtime_.now();
  if (admission_.is_busy() && start_time < next_busy_policy_time_) return;
  runtime_.count_event("controller.policies_evaluated");
  state_.slowness.tick();
  state_.journals.tick();
  state_.owner_monitor.tick();
  next_busy_policy_time_ =
      start_time + std::min(kBusyPolicyIntervalFactor * (runtime_.now() - start_time), kMaxBusyPolicyInterval);
}

Task<> LeaderTerm::verify_and_lead() {
  if (!has_map()) state_.store.start_commits();
  co_await state_.verifier.run();
  state_.store.start_commits();
  tasks_.spawn(state_.placement.run());
  while (!has_map()) co_await sleep_for(kMapPollInterval);
  map_created_.set();
  tasks_.spawn(api::complete_deletions(state_));
  tasks_.spawn(state_.data_keys.run());
  (void)co_await state_.holders.run();
}

Task<Result<>> LeaderTerm::wait_for_usable_state(RequestKind kind) {
  CO_RETURN_IF_ERROR(state_.store.check_current());
  if (kind != RequestKind::kNeedsMap || has_map()) co_return {};
  if (co_await map_created_.wait(runtime_.now() + kAdmissionTimeout)) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "the cluster is waiting for {} machines to register; {} have",
                       state_.settings.initial_machine_count, state_.disks.get_machines().size());
}

// After the loss of etcd no machine can register, because its disks belong to another cluster.
bool LeaderTerm::is_new_cluster() const {
  const auto is_foreign = [&](const auto& entry) {
    return !entry.second.cluster_id.empty() && entry.second.cluster_id != state_.registry.get_cluster_id();
  };
  return !has_map() && !state_.disks.get_machines().empty() &&
         std::ranges::none_of(state_.nodes.list_nodes(), is_foreign);
}

Task<Result<>> LeaderTerm::wait_for_verified_state(const wire::ApiRequest& request) {
  if (classify_request(request) == RequestKind::kStatus) co_return {};
  // A recovery gives up the holders that do not answer. Without holders, it would only start the same wait again.
  const bool is_recovery = api::is_recovery_request(request);
  if (is_recovery && (!has_map() || !state_.store.get_holders().disks().empty())) co_return {};
  if (has_map()) {
    if (is_diagnostic_query(request)) co_return {};
    const bool is_verified = co_await state_.verifier.get_verified_event().wait(runtime_.now() + kHolderQuorumTimeout);
    CO_RETURN_IF_ERROR(state_.store.check_current());
    if (is_verified) co_return {};
    co_return make_error(is_recovery ? ErrorCode::kConflict : ErrorCode::kUnavailable, "{}",
                         state_.verifier.describe_missing_proof());
  }
  if (is_new_cluster()) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "etcd holds no cluster that the nodes have joined: see `strew status`");
}

// A reply of kUnavailable says nothing about the state.
Task<Result<>> LeaderTerm::wait_until_reply_is_safe(RequestKind kind, bool needs_confirmation, bool is_unavailable) {
  if (kind == RequestKind::kStatus || kind == RequestKind::kQuery) {
    if (is_unavailable || co_await state_.store.confirm_leadership(kQueryQuorumTimeout)) co_return {};
    CO_RETURN_IF_ERROR(co_await state_.store.confirm_election());
    co_return kind == RequestKind::kStatus ? Result<>() : state_.store.check_current();
  }
  if (needs_confirmation) co_return co_await state_.store.confirm_leadership(kHolderQuorumTimeout);
  if (is_unavailable) co_return {};
  co_return co_await state_.store.sync(kHolderQuorumTimeout);
}

Task<Result<>> LeaderTerm::load(Task<Result<DecodedState>> read_state) {
  CO_ASSIGN_OR_RETURN(DecodedState decoded, co_await read_state);
  CO_RETURN_IF_ERROR(co_await state_.store.open(std::move(decoded.stored)));
  if (!state_.store.is_state_intact()) co_return {};
  CO_RETURN_IF_ERROR(co_await state_.registry.load());
  state_.settings.cluster_identity->set_id(state_.registry.get_cluster_id());
  CO_RETURN_IF_ERROR(co_await state_.gateway_keys.load());
  CO_RETURN_IF_ERROR(co_await state_.data_keys.load());
  CO_RETURN_IF_ERROR(co_await state_.catalog.load(state_.registry.get_cluster_id(), std::move(decoded.volumes)));
  state_.losses.index_losses();
  CO_RETURN_IF_ERROR(co_await state_.command_log.load());
  CO_RETURN_IF_ERROR(co_await state_.tokens.load());
  CO_RETURN_IF_ERROR(co_await state_.audit_log.load());
  CO_RETURN_IF_ERROR(co_await api::resolve_group_intent(state_));
  CO_RETURN_IF_ERROR(co_await state_.deletions.load());
  CO_RETURN_IF_ERROR(co_await state_.trash.load());
  CO_RETURN_IF_ERROR(co_await state_.journals.load());
  CO_RETURN_IF_ERROR(co_await state_.unreported_gateways.load());
  CO_RETURN_IF_ERROR(co_await state_.placement.load(std::move(decoded.map)));
  co_return co_await withdraw_unconfirmed_addresses();
}

Task<Result<>> LeaderTerm::withdraw_unconfirmed_addresses() {
  CO_ASSIGN_OR_RETURN(const auto records,
                      co_await state_.store.load<stored::UnconfirmedAddresses>(std::string(kUnconfirmedAddressesKey)));
  if (records.empty()) co_return {};
  for (const uint32_t id : records.front().machines()) state_.registry.clear_address(MachineId{id});
  for (const uint64_t id : records.front().journals()) state_.journals.withdraw_address(JournalId{id});
  state_.store.stage_erase(kUnconfirmedAddressesKey);
  co_return {};
}

Task<Result<wire::NodeHeartbeatResponse>> LeaderTerm::handle(wire::NodeHeartbeatRequest& request) {
  CO_RETURN_IF_ERROR(admit_node_version(request));
  Result<wire::NodeHeartbeatResponse> response = co_await apply_heartbeat(request);
  if (!response && response.error().code != ErrorCode::kUnavailable) {
    state_.detector.record_refusal(truncate_text(request.address(), kMaxTextBytes), response.error().message);
  }
  co_return response;
}

Task<Result<wire::NodeHeartbeatResponse>> LeaderTerm::apply_heartbeat(wire::NodeHeartbeatRequest& request) {
  CO_RETURN_IF_ERROR(validate_heartbeat(request));
  CO_RETURN_IF_ERROR(check_cluster_id(request));
  co_await copy_filter_.probe_originals(request);
  CO_RETURN_IF_ERROR(copy_filter_.refuse_copies(request));
  CO_RETURN_IF_ERROR(check_control_version(request));
  state_.replicator.record_disk_addresses(request);
  if (!state_.verifier.is_verified()) {
    CO_RETURN_IF_ERROR(co_await delay_registration(request));
    CO_RETURN_IF_ERROR(copy_filter_.refuse_copies(request));  // An original may have returned meanwhile.
  }
  for (DiskRegistry::DiskReport& disk : *request.mutable_disks()) {
    disk.set_failure(truncate_text(disk.failure(), kMaxFailureBytes));
  }
  const bool is_registration = state_.registry.is_registration(request);
  Semaphore::Permit registration_slot;
  if (is_registration) {
    CO_ASSIGN_OR_RETURN(registration_slot, co_await verify_registration(request));
    CO_RETURN_IF_ERROR(state_.registry.check_rack_label(request));
  }
  // A disk takes its fences from its first reply, and one that a running node has reopened commits no registration.
  const auto is_reopened = [](const auto& disk) { return disk.has_start_generation() && disk.failure().empty(); };
  if (!is_registration && std::ranges::any_of(request.disks(), is_reopened)) {
    CO_RETURN_IF_ERROR(co_await state_.store.confirm_leadership(kHolderQuorumTimeout));
    if (state_.registry.is_registration(request)) {
      co_return make_error(ErrorCode::kUnavailable, "machine {} has registered again", request.machine_name());
    }
  }

  // An upgrade may have been finalized during the waits above.
  if (const Result<> admitted = admit_node_version(request); !admitted) {
    runtime_.count_event("controller.registration_overtaken");
    co_return std::unexpected(admitted.error());
  }
  wire::NodeHeartbeatResponse response;
  state_.registry.apply_heartbeat(request, response);
  state_.detector.record_heartbeat(request, is_registration);
  state_.slowness.record_heartbeat(MachineId{response.machine()}, request);
  if (has_map()) state_.slowness.assign_peers(MachineId{response.machine()}, response);
  state_.verifier.add_checked_machine(MachineId{response.machine()});
  state_.journals.apply_node_heartbeat(request, response);
  response.set_are_journals_encrypted(are_journals_encrypted());
  response.set_key_retirement_id(state_.data_keys.get_retirement_id());
  for (auto& disk : *response.mutable_disks()) disk.set_state(state_.disks.find_disk(DiskId{disk.id()})->state);
  if (has_map() || state_.disks.get_machines().size() >= kFragmentCount) has_enough_machines_.set();
  if (!co_await has_enough_machines_.wait(runtime_.now() + kAdmissionTimeout)) {
    co_return make_error(ErrorCode::kUnavailable, "a new cluster needs {} machines; {} have registered", kFragmentCount,
                         state_.disks.get_machines().size());
  }
  CO_RETURN_IF_ERROR(co_await state_.store.sync(kHolderQuorumTimeout));
  response.set_control_version(state_.store.get_copied_version());
  if (has_map()) response.set_data_key_digest(state_.data_keys.get_digest());
  co_return response;
}

// The journals of 0.2.0 and earlier are the only ones without a confirmation_quorum, and have the lowest IDs.
bool LeaderTerm::are_journals_encrypted() const {
  const auto& journals = state_.journals.get_journals();
  return journals.empty() || journals.begin()->second.record.confirmation_quorum() != 0;
}

Result<> LeaderTerm::admit_node_version(const wire::NodeHeartbeatRequest& request) {
  return state_.versions.admit_process("node", request.machine_name(), from_wire(request.cluster_versions()));
}

Result<> LeaderTerm::check_cluster_id(const wire::NodeHeartbeatRequest& request) {
  if (request.cluster_id().empty() || request.cluster_id() == state_.registry.get_cluster_id()) return {};
  const std::string cluster_name = absl::BytesToHexString(request.cluster_id().substr(0, kMaxUuidBytes));
  const size_t node_count = std::ranges::count_if(
      state_.nodes.list_nodes(), [&](const auto& entry) { return entry.second.cluster_id == request.cluster_id(); });
  if (!has_map() && node_count >= kHolderWriteQuorum) {
    state_.store.declare_outdated(fmt::format(
        "the disks of at least {} machines belong to cluster {}, which etcd lacks", node_count, cluster_name));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the disks of machine {} belong to cluster {}, but etcd holds cluster {}", request.machine_name(),
                    cluster_name, absl::BytesToHexString(state_.registry.get_cluster_id()));
}

// A node that this term has not answered cannot know a version after the term's first. So the check does not weaken as
// a rolled-back etcd advances again.
Result<> LeaderTerm::check_control_version(const wire::NodeHeartbeatRequest& request) {
  if (request.control_version() <= initial_control_version_) return {};
  const DiskRegistry::Machine* machine = state_.registry.find_machine(request.machine_name());
  bool is_answered = machine != nullptr && state_.detector.has_reported(MachineId{machine->record.id()});
  for (const DiskRegistry::DiskReport& report : request.disks()) {
    const DiskRegistry::Disk* disk = state_.registry.find_disk(report.uuid());
    is_answered |= disk != nullptr && state_.detector.has_reported(disk->get_machine());
  }
  is_answered |= !find_recorded_machine(state_.registry, request);  // It may have been answered under another name.
  const uint64_t expected_version = is_answered ? state_.store.get_control_version() : initial_control_version_;
  if (request.control_version() <= expected_version) return {};
  state_.store.declare_outdated(fmt::format("machine {} has seen control version {}, but etcd has {}",
                                            request.machine_name(), request.control_version(), expected_version));
  return state_.store.check_current();
}

// A term on a rolled-back etcd would give a new disk an ID that is in use. It would also accept a rolled-back disk,
// which then advances its generation, so that the restored etcd could no longer detect that rollback.
Task<Result<>> LeaderTerm::delay_registration(const wire::NodeHeartbeatRequest& request) {
  // The machine counts before any wait, because every machine may be waiting for the proof.
  const std::optional<MachineId> machine = find_recorded_machine(state_.registry, request);
  if (machine && has_map()) state_.verifier.add_checked_machine(*machine);
  if (!has_map() || !state_.registry.is_registration(request)) co_return {};
  runtime_.count_event("controller.verification_awaited");
  if (co_await state_.verifier.get_verified_event().wait(runtime_.now() + kAdmissionTimeout)) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "{}", state_.verifier.describe_missing_proof());
}

// Start IDs have no order, so only the node itself can tell a restart from a late heartbeat of a dead process.
// Returns the registration's slot. It is taken after the probe, so that unreachable nodes delay no others.
Task<Result<Semaphore::Permit>> LeaderTerm::verify_registration(const wire::NodeHeartbeatRequest& request) {
  const auto get_start_id = [&] {
    const DiskRegistry::Machine* machine = state_.registry.find_machine(request);
    return machine != nullptr ? machine->record.start_id() : 0;
  };
  const uint64_t previous_start_id = get_start_id();
  const auto reply = co_await rpc_.call(kProbeNode, request.address(), {}, {.timeout = kRegistrationProbeTimeout});
  if (!reply) {
    co_return make_error(ErrorCode::kConflict,
                         "the controller cannot reach machine {} at its advertised address {}: {}",
                         request.machine_name(), request.address(), reply.error().message);
  }
  CO_ASSIGN_OR_RETURN(Semaphore::Permit slot, co_await admission_.admit_registration());
  const bool is_superseded = get_start_id() != previous_start_id && get_start_id() != request.start_id();
  if (reply->body.start_id() != request.start_id() || is_superseded) {
    runtime_.count_event("controller.stale_heartbeat_refused");
    co_return make_error(ErrorCode::kConflict, "another process than the sender answers at address {} of machine {}",
                         request.address(), request.machine_name());
  }
  co_return std::move(slot);
}

Task<Result<wire::SyncDataKeysResponse>> LeaderTerm::handle(const wire::SyncDataKeysRequest& request) {
  return state_.data_keys.sync_keys(request);
}

Task<Result<wire::GetSweepRecordsResponse>> LeaderTerm::handle(const wire::GetSweepRecordsRequest& request) {
  const uint64_t cursor = request.term() == state_.store.get_term() ? request.cursor() : 0;
  auto response = request.first_volume() != 0 ? state_.sweep_records.get_rotation_page(request.first_volume())
                                              : state_.sweep_records.get_page(cursor);
  response.set_term(state_.store.get_term());
  co_return response;
}

Task<Result<wire::Empty>> LeaderTerm::handle(const wire::PublishSweepRecordsRequest& request) {
  state_.sweep_records.renew_window(runtime_.now(),
                                    runtime_.generate_random() % (uint64_t{state_.catalog.get_last_volume_id()} + 1));
  for (const wire::SweepRecord& record : request.records()) {
    if (state_.catalog.find_volume(VolumeId{record.volume()}) != nullptr) state_.sweep_records.publish_record(record);
  }
  co_return wire::Empty();
}

wire::GetClusterViewResponse LeaderTerm::get_view_changes(const wire::GetClusterViewRequest& request) {
  wire::GetClusterViewResponse response = state_.view.get_changes(request, state_.journals.get_journals().size());
  response.set_active_cluster_version(state_.registry.get_active_version());
  response.set_data_key_digest(state_.data_keys.get_digest());
  return response;
}

Task<Result<wire::GetClusterViewResponse>> LeaderTerm::handle(const wire::GetClusterViewRequest& request) {
  co_return get_view_changes(request);
}

Task<Result<wire::GetMapPageResponse>> LeaderTerm::handle(const wire::GetMapPageRequest& request) {
  co_return state_.view.get_map_page(request);
}

Task<Result<wire::Empty>> LeaderTerm::handle(const wire::ReportDamageRequest& request) {
  state_.placement.report_damage(request.reports());
  co_return wire::Empty();
}

Task<Result<wire::JournalRecord>> LeaderTerm::handle(const wire::OpenJournalRequest& request) {
  // Lanes that were drawn earlier would all use the first machines to register.
  if (!state_.placement.has_map()) {
    co_return make_error(ErrorCode::kTooFewHomes, "the cluster is waiting for {} machines to register; {} have",
                         state_.settings.initial_machine_count, state_.disks.get_machines().size());
  }
  CO_RETURN_IF_ERROR(
      state_.versions.admit_process("gateway", request.gateway_name(), from_wire(request.cluster_versions())));
  state_.unreported_gateways.apply_journal_request(request);
  co_return state_.journals.open_journal(request);
}

Task<Result<wire::JournalRecord>> LeaderTerm::handle(const wire::UpdateLanesRequest& request) {
  co_return state_.journals.update_lanes(request);
}

Task<Result<wire::GatewayHeartbeatResponse>> LeaderTerm::handle(wire::GatewayHeartbeatRequest& request) {
  const ClusterVersion known_version = request.active_cluster_version();
  const std::unique_ptr<wire::GetClusterViewRequest> poll(request.release_view());
  auto response = state_.journals.apply_gateway_heartbeat(std::move(request));
  if (!response) co_return response;
  restore_active_version(known_version);
  if (poll && poll->term() == state_.store.get_term()) *response->mutable_view() = get_view_changes(*poll);
  co_return response;
}

// A forced recovery may have lost a finalization on which a gateway has acted. A node that knew of one has a later
// control version, which refuses the recovery.
void LeaderTerm::restore_active_version(ClusterVersion known_version) {
  if (known_version <= state_.registry.get_active_version()) return;
  if (const Result<> fit = check_controller_version(runtime_, known_version); !fit) return end(fit.error());
  state_.registry.raise_active_version(known_version);
}

// A recoverer takes this list as complete.
Task<Result<wire::ListJournalVolumesResponse>> LeaderTerm::handle(const wire::ListJournalVolumesRequest& request) {
  co_return state_.catalog.list_volumes(JournalId{request.journal()}, VolumeId{request.after_volume()});
}

Task<Result<wire::LocateVolumeResponse>> LeaderTerm::handle(const wire::LocateVolumeRequest& request) {
  if (request.should_attach()) {
    state_.catalog.get_detached_volumes().skip_delay(VolumeId{request.volume()}, runtime_.now());
  }
  Result<wire::LocateVolumeResponse> location = state_.journals.locate_volume(request);
  if (location && !request.unreachable_address().empty() &&
      location->serving_address() == request.unreachable_address()) {
    tasks_.spawn([this, id = VolumeId{location->volume().id()}]() -> Task<> {
      if (const auto* volume = state_.catalog.find_volume(id)) (void)co_await api::request_handoff(state_, *volume);
    });
  }
  co_return location;
}

Task<Result<wire::LocateSnapshotsResponse>> LeaderTerm::handle(const wire::LocateSnapshotsRequest& request) {
  Result<wire::LocateSnapshotsResponse> listing = state_.snapshots.locate_snapshots(request);
  if (const auto* owner =
          listing ? state_.journals.find_serving_journal(JournalId{listing->volume().journal()}) : nullptr) {
    listing->set_serving_address(owner->record.address());
  }
  co_return listing;
}

Task<Result<wire::MoveVolumesResponse>> LeaderTerm::handle(const wire::MoveVolumesRequest& request) {
  co_return state_.journals.move_volumes(request);
}

Task<Result<wire::JournalRecord>> LeaderTerm::handle(const wire::DecideJournalRequest& request) {
  co_return state_.journals.decide_journal(request);
}

Task<Result<wire::VolumeRecord>> LeaderTerm::handle(const wire::ReportLossRequest& request) {
  co_return state_.losses.apply_report(request);
}

Task<Result<wire::SyncSnapshotsResponse>> LeaderTerm::handle(const wire::SyncSnapshotsRequest& request) {
  const auto journal = state_.journals.get_open_journal(request.journal());
  const VolumeCatalog::Volume* volume = state_.catalog.find_volume(VolumeId{request.volume()});
  // The loss audit of a recoverer needs the listing before the adoption, which may have to wait for a write quorum.
  if (journal && volume != nullptr && request.replacements().empty() &&
      volume->get_record().journal() != request.journal() && volume->get_record().epoch() + 1 == request.epoch() &&
      state_.journals.find_serving_journal(JournalId{volume->get_record().journal()}) == *journal) {
    co_return state_.snapshots.list_snapshot_roots(*volume);
  }
  co_return journal ? state_.snapshots.sync_snapshots(request) : std::unexpected(journal.error());
}

Task<Result<wire::CheckCredentialsResponse>> LeaderTerm::handle(const wire::CheckCredentialsRequest& request) {
  co_return state_.credentials.check_credentials(request);
}

Task<Result<wire::Empty>> LeaderTerm::handle(const wire::ReportClientsRequest& request) {
  state_.clients.apply_report(request);
  for (const wire::ReportClientsRequest::Client& client : request.clients()) {
    if (!client.has_disconnected()) api::invalidate_rollback_bindings(state_, VolumeId{client.volume()});
  }
  co_return wire::Empty();
}

Task<Result<wire::ApiResponse>> LeaderTerm::handle(const wire::ApiRequest& request) {
  return api::handle_request(state_, request);
}

LeaderTerm::RequestKind LeaderTerm::classify_request(const wire::ApiRequest& request) {
  if (request.method() != "GET") {
    return request.path().starts_with("/v1/volumes") ? RequestKind::kNeedsMap : RequestKind::kAllowedWithoutMap;
  }
  return request.path() == "/v1/status" ? RequestKind::kStatus : RequestKind::kQuery;
}

}  // namespace strew
