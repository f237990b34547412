#include "controller/leader_term.h"

#include <absl/strings/escaping.h>

#include <set>

#include "controller/http/api.h"
#include "controller/text.h"

namespace strew {
namespace {

constexpr int kMaxDisksPerMachine = 1024;
constexpr size_t kMaxUuidBytes = 64;
constexpr size_t kMaxTextBytes = 4096;
constexpr size_t kMaxFailureBytes = 512;
constexpr Duration kRegistrationProbeTimeout = 1s;
// More than the machines that may have been down, or restored, together with etcd.
constexpr size_t kMinWitnessCount = 5;
constexpr Duration kWitnessTimeout = 750ms;

Result<> validate_heartbeat(const wire::NodeHeartbeatRequest& request, const std::string& cluster_id) {
  if (request.machine_name().empty() || request.address().empty() ||
      std::max(request.machine_name().size(), request.address().size()) > kMaxTextBytes) {
    return make_error(ErrorCode::kInvalidArgument, "machine_name and address must have 1 to {} bytes", kMaxTextBytes);
  }
  if (request.rack().size() > kMaxTextBytes) {
    return make_error(ErrorCode::kInvalidArgument, "rack has more than {} bytes", kMaxTextBytes);
  }
  if (!request.cluster_id().empty() && request.cluster_id() != cluster_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the disks of machine {} belong to cluster {}, but etcd holds cluster {}", request.machine_name(),
                      absl::BytesToHexString(request.cluster_id().substr(0, kMaxUuidBytes)),
                      absl::BytesToHexString(cluster_id));
  }
  if (request.disks_size() > kMaxDisksPerMachine) {
    return make_error(ErrorCode::kInvalidArgument, "machine {} has {} disks; the limit is {}", request.machine_name(),
                      request.disks_size(), kMaxDisksPerMachine);
  }
  std::set<std::string_view> uuids;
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

}  // namespace

LeaderTerm::LeaderTerm(Runtime& runtime, const ControllerSettings& settings, MetadataStore& metadata, RpcClient& rpc,
                       Leadership leadership)
    : runtime_(runtime),
      rpc_(rpc),
      initial_control_version_(leadership.record.control_version()),
      state_(runtime, settings, metadata, rpc, std::move(leadership)),
      tasks_(runtime) {}

Task<Error> LeaderTerm::run() {
  tasks_.spawn([this]() -> Task<> { end(co_await state_.store.run()); });
  tasks_.spawn(load_and_tick());
  co_await ended_.wait();
  co_return *end_cause_;
}

void LeaderTerm::end(Error cause) {
  if (!end_cause_) end_cause_ = std::move(cause);
  ended_.set();
}

Task<> LeaderTerm::load_and_tick() {
  const Result<> loaded = co_await load();
  // The prefixes are read at different revisions, which are consistent only if no other leader wrote in between.
  if (!co_await state_.store.confirm_leadership()) co_return;
  if (!loaded) co_return end(loaded.error());
  is_loaded_ = true;
  state_.detector.tick(false);
  tasks_.spawn([this]() -> Task<> {
    co_await has_enough_witnesses_.wait();  // Repair on a rolled-back map would reuse range versions.
    co_await state_.placement.run();
  });
  for (TimePoint recorded_at = runtime_.now();;) {
    co_await sleep_for(FailureDetector::kTickInterval);
    state_.detector.tick(is_serving());
    state_.journals.tick();
    state_.owner_monitor.tick();
    if (runtime_.now() - recorded_at < state_.settings.progress_interval) continue;
    state_.registry.record_progress();
    recorded_at = runtime_.now();
  }
}

Task<Result<>> LeaderTerm::load() {
  CO_RETURN_IF_ERROR(co_await state_.registry.load());
  CO_RETURN_IF_ERROR(co_await state_.catalog.load(state_.registry.get_cluster_id()));
  CO_RETURN_IF_ERROR(co_await state_.journals.load());
  co_return co_await state_.placement.load();
}

Task<Result<wire::NodeHeartbeatResponse>> LeaderTerm::handle(wire::NodeHeartbeatRequest& request) {
  Result<wire::NodeHeartbeatResponse> response = co_await apply_heartbeat(request);
  if (!response)
    state_.detector.record_refusal(truncate_text(request.address(), kMaxTextBytes), response.error().message);
  co_return response;
}

Task<Result<wire::NodeHeartbeatResponse>> LeaderTerm::apply_heartbeat(wire::NodeHeartbeatRequest& request) {
  CO_RETURN_IF_ERROR(validate_heartbeat(request, state_.registry.get_cluster_id()));
  CO_RETURN_IF_ERROR(co_await check_control_version(request));
  CO_RETURN_IF_ERROR(co_await delay_registration(request));
  for (DiskRegistry::DiskReport& disk : *request.mutable_disks()) {
    disk.set_failure(truncate_text(disk.failure(), kMaxFailureBytes));
  }
  drop_cloned_disks(request);
  // Evaluated again, because the delay and the dropped disks can each end the need to register.
  const bool is_registration = state_.registry.is_registration(request);
  if (is_registration) CO_RETURN_IF_ERROR(co_await verify_registration(request));

  wire::NodeHeartbeatResponse response;
  state_.registry.apply_heartbeat(request, response);
  state_.detector.record_heartbeat(request, is_registration);
  add_witness(response.machine());
  state_.journals.apply_node_heartbeat(request, response);
  for (auto& disk : *response.mutable_disks()) disk.set_state(state_.disks.find_disk(DiskId{disk.id()})->state);
  CO_RETURN_IF_ERROR(co_await state_.store.sync());
  response.set_control_version(state_.store.get_control_version());
  co_return response;
}

// A node that this term has not answered cannot know a version after the term's first. So the check does not weaken as
// a rolled-back etcd advances again.
Task<Result<>> LeaderTerm::check_control_version(const wire::NodeHeartbeatRequest& request) {
  if (request.control_version() <= initial_control_version_) co_return {};
  const DiskRegistry::Machine* machine = state_.registry.find_machine(request.machine_name());
  bool is_answered = machine != nullptr && state_.detector.has_reported(MachineId{machine->record.id()});
  for (const DiskRegistry::DiskReport& report : request.disks()) {
    const DiskRegistry::Disk* disk = state_.registry.find_disk(report.uuid());
    is_answered |= disk != nullptr && state_.detector.has_reported(disk->get_machine());
  }
  const uint64_t expected_version = is_answered ? state_.store.get_control_version() : initial_control_version_;
  if (request.control_version() <= expected_version) co_return {};
  // The version may instead come from a later leader.
  CO_RETURN_IF_ERROR(co_await state_.store.confirm_leadership());
  runtime_.count_event("controller.metadata_rolled_back");
  end({ErrorCode::kCorrupt,
       fmt::format("etcd has lost committed writes: machine {} has seen control version {}, but etcd has {}; restore "
                   "the newest etcd data before starting a controller",
                   request.machine_name(), request.control_version(), expected_version)});
  co_return make_error(ErrorCode::kNotLeader, "{}", end_cause_->message);
}

Task<bool> LeaderTerm::wait_for_witnesses() {
  if (has_enough_witnesses_.is_set() || !state_.placement.get_summary().has_map) co_return true;
  runtime_.count_event("controller.witnesses_awaited");
  co_return co_await has_enough_witnesses_.wait(runtime_.now() + kWitnessTimeout);
}

void LeaderTerm::add_witness(uint32_t machine) {
  if (has_enough_witnesses_.is_set()) return;
  witnesses_.insert(machine);
  if (witnesses_.size() >= kMinWitnessCount) has_enough_witnesses_.set();
}

// A term on a rolled-back etcd would give a new disk an ID that is in use. It would also accept a rolled-back disk,
// which then advances its generation, so that the restored etcd could no longer detect that rollback.
Task<Result<>> LeaderTerm::delay_registration(const wire::NodeHeartbeatRequest& request) {
  if (has_enough_witnesses_.is_set() || !state_.registry.is_registration(request)) co_return {};
  // The machine counts already, because every machine may be registering.
  if (const std::optional<MachineId> machine = find_recorded_machine(state_.registry, request)) {
    add_witness(std::to_underlying(*machine));
  }
  if (co_await wait_for_witnesses()) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "registration waits until {} machines have reported to the new leader",
                       kMinWitnessCount);
}

// A UUID that another machine still reports as working is a copy of that disk, or has just been moved.
void LeaderTerm::drop_cloned_disks(wire::NodeHeartbeatRequest& request) {
  const DiskRegistry::Machine* sender = state_.registry.find_machine(request);
  for (DiskRegistry::DiskReport& report : *request.mutable_disks()) {
    const DiskRegistry::Disk* disk = state_.registry.find_disk(report.uuid());
    if (disk == nullptr || disk->record.is_removed() || !state_.detector.is_disk_present(disk->get_id())) continue;
    const std::string& disk_machine = state_.disks.get_machine(disk->get_machine()).name;
    if (sender != nullptr && sender->record.id() == disk->record.machine()) continue;
    runtime_.count_event("controller.cloned_disk_refused");
    report.clear_uuid();
    report.set_failure(
        fmt::format("it has the UUID of disk {}, which is in use on machine {}", disk->get_id(), disk_machine));
  }
}

// Start IDs have no order, so only the node itself can tell a restart from a late heartbeat of a dead process.
Task<Result<>> LeaderTerm::verify_registration(const wire::NodeHeartbeatRequest& request) {
  const auto get_start_id = [&] {
    const DiskRegistry::Machine* machine = state_.registry.find_machine(request);
    return machine != nullptr ? machine->record.start_id() : 0;
  };
  const uint64_t previous_start_id = get_start_id();
  CO_RETURN_IF_ERROR(state_.detector.check_identity_is_unused(request));
  const auto reply = co_await rpc_.call(kProbeNode, request.address(), {}, {.timeout = kRegistrationProbeTimeout});
  if (!reply) {
    co_return make_error(ErrorCode::kConflict,
                         "the controller cannot reach machine {} at its advertised address {}: {}",
                         request.machine_name(), request.address(), reply.error().message);
  }
  const bool is_superseded = get_start_id() != previous_start_id && get_start_id() != request.start_id();
  if (reply->body.start_id() != request.start_id() || is_superseded) {
    runtime_.count_event("controller.stale_heartbeat_refused");
    co_return make_error(ErrorCode::kConflict, "another process than the sender answers at address {} of machine {}",
                         request.address(), request.machine_name());
  }
  co_return {};
}

Task<Result<wire::GetSweepRecordsResponse>> LeaderTerm::handle(const wire::GetSweepRecordsRequest& request) {
  auto response = state_.sweep_records.get_page(request.term() == state_.store.get_term() ? request.cursor() : 0);
  response.set_term(state_.store.get_term());
  co_return response;
}

Task<Result<wire::Empty>> LeaderTerm::handle(const wire::PublishSweepRecordsRequest& request) {
  for (const wire::SweepRecord& record : request.records()) {
    if (state_.catalog.find_volume(VolumeId{record.volume()}) != nullptr) state_.sweep_records.publish_record(record);
  }
  co_return wire::Empty();
}

Task<Result<wire::GetClusterViewResponse>> LeaderTerm::handle(const wire::GetClusterViewRequest& request) {
  wire::GetClusterViewResponse response;
  response.set_term(state_.store.get_term());
  state_.disks.fill_view(request.term() == response.term() ? request.disk_cursor() : 0, response);
  state_.placement.fill_view(request.range_version(), response);
  co_return response;
}

Task<Result<wire::Empty>> LeaderTerm::handle(const wire::ReportDamageRequest& request) {
  state_.placement.report_damage(request.reports());
  co_return co_await confirm_response<wire::Empty>({});
}

// A deposed leader must not answer that a change was refused or needless: its state may be outdated.
template <typename Response>
Task<Result<Response>> LeaderTerm::confirm_response(Result<Response> response) {
  CO_RETURN_IF_ERROR(co_await state_.store.confirm_leadership());
  co_return response;
}

Task<Result<wire::JournalRecord>> LeaderTerm::handle(const wire::OpenJournalRequest& request) {
  // Lanes that were drawn earlier would all use the first machines to register.
  if (!state_.placement.get_summary().has_map) {
    co_return make_error(ErrorCode::kTooFewHomes, "the cluster is waiting for {} machines to register; {} have",
                         state_.settings.initial_machine_count, state_.disks.get_machines().size());
  }
  co_return co_await confirm_response(state_.journals.open_journal(request));
}

Task<Result<wire::JournalRecord>> LeaderTerm::handle(const wire::UpdateLanesRequest& request) {
  return confirm_response(state_.journals.update_lanes(request));
}

Task<Result<wire::GatewayHeartbeatResponse>> LeaderTerm::handle(const wire::GatewayHeartbeatRequest& request) {
  auto response = state_.journals.apply_gateway_heartbeat(request);
  // If etcd is rolled back, this number will be used again, and the gateway has to see that as a new term.
  if (response && !has_enough_witnesses_.is_set()) response->clear_term();
  if (response) co_return response;
  co_return co_await confirm_response(std::move(response));
}

// A recoverer takes this list as complete.
Task<Result<wire::ListJournalVolumesResponse>> LeaderTerm::handle(const wire::ListJournalVolumesRequest& request) {
  return confirm_response<wire::ListJournalVolumesResponse>(
      state_.catalog.list_volumes(JournalId{request.journal()}, VolumeId{request.after_volume()}));
}

Task<Result<wire::LocateVolumeResponse>> LeaderTerm::handle(const wire::LocateVolumeRequest& request) {
  if (request.should_attach()) {
    state_.catalog.get_detached_volumes().skip_delay(VolumeId{request.volume()}, runtime_.now());
  }
  return confirm_response(state_.journals.locate_volume(request));
}

Task<Result<wire::MoveVolumesResponse>> LeaderTerm::handle(const wire::MoveVolumesRequest& request) {
  return confirm_response(state_.journals.move_volumes(request));
}

Task<Result<wire::JournalRecord>> LeaderTerm::handle(const wire::DecideJournalRequest& request) {
  return confirm_response(state_.journals.decide_journal(request));
}

Task<Result<wire::SyncSnapshotsResponse>> LeaderTerm::handle(const wire::SyncSnapshotsRequest& request) {
  const auto journal = state_.journals.get_open_journal(request.journal());
  return confirm_response(journal ? state_.snapshots.sync_snapshots(request) : std::unexpected(journal.error()));
}

Task<Result<wire::CheckCredentialsResponse>> LeaderTerm::handle(const wire::CheckCredentialsRequest& request) {
  wire::CheckCredentialsResponse response = state_.credentials.check_credentials(request);
  if (response.revoked().empty()) co_return response;
  co_return co_await confirm_response<wire::CheckCredentialsResponse>(std::move(response));
}

Task<Result<wire::Empty>> LeaderTerm::handle(const wire::ReportClientsRequest& request) {
  state_.clients.apply_report(request);
  return confirm_response<wire::Empty>({});
}

Task<Result<wire::ApiResponse>> LeaderTerm::handle(const wire::ApiRequest& request) {
  co_return co_await confirm_response(co_await api::handle_request(state_, request));
}

}  // namespace strew
