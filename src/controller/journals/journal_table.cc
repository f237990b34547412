#include "controller/journals/journal_table.h"

#include <algorithm>

#include "controller/text.h"
#include "controller/volumes/undecided_roots.h"
#include "protocol/control_epoch.h"
#include "protocol/host_attachment.h"
#include "protocol/journal_quorums.h"
#include "protocol/volume_constants.h"

#include "protocol/truncation.h"

namespace strew {
namespace {

constexpr char kGatewayPrefix[] = "gateway/";
constexpr char kLossPrefix[] = "possible-loss/";
constexpr char kCountersKey[] = "counter/journal";

constexpr int kInitialLaneCount = 3;
constexpr int kMaxLaneCount = 16;
constexpr int kMaxMoveCount = 64;
constexpr size_t kMaxTextBytes = 1024;

Result<> validate_move(const wire::MoveVolumesRequest::Move& move, uint64_t caller) {
  const bool is_attach = move.from_journal() == 0 && move.to_journal() == caller;
  const bool is_release = move.from_journal() == caller && move.to_journal() == 0 && move.has_root();
  const bool is_adoption = move.from_journal() != 0 && move.from_journal() != caller && move.to_journal() == caller;
  const bool is_offload =
      move.from_journal() == caller && move.to_journal() == caller && move.has_root() && move.root_sequence() != 0;
  if (!is_attach && !is_release && !is_adoption && !is_offload) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "the move of volume {} from journal {} to {} is not an attach, release, adoption or offload by journal {}",
        move.volume(), move.from_journal(), move.to_journal(), caller);
  }
  if (move.root().size() > kMaxCatalogRootBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the root of volume {} has {} bytes; the limit is {}", move.volume(),
                      move.root().size(), kMaxCatalogRootBytes);
  }
  return {};
}

// Returns whether the record has changed. A batch that is recorded as kept or as discarded stays so.
bool narrow_end(wire::JournalRecord& record, const wire::DecideJournalRequest& request) {
  uint64_t end = request.end_sequence();
  uint64_t kept_end = end - request.undecided_count();
  if (record.state() == wire::JOURNAL_DECIDED) {
    kept_end = std::clamp(kept_end, record.end_sequence() - record.undecided_count(), record.end_sequence());
    end = std::clamp(end, kept_end, record.end_sequence());
  }
  const uint64_t min_end = std::min(request.min_end_sequence(), end);
  if (record.state() == wire::JOURNAL_DECIDED && end - kept_end == record.undecided_count() &&
      min_end == record.min_end_sequence()) {
    return false;
  }
  record.set_min_end_sequence(min_end);
  record.set_state(wire::JOURNAL_DECIDED);
  record.set_end_sequence(end);
  record.set_undecided_count(end - kept_end);
  return true;
}

}  // namespace

JournalTable::JournalTable(Runtime& runtime, const ControllerSettings& settings, LeaderStore& store,
                           const DiskTable& disks, const FailureDetector& detector, VolumeCatalog& catalog)
    : runtime_(runtime),
      settings_(settings),
      store_(store),
      disks_(disks),
      detector_(detector),
      catalog_(catalog),
      lanes_(disks) {}

Task<Result<>> JournalTable::load() {
  CO_ASSIGN_OR_RETURN(const auto counters, co_await store_.load<stored::JournalCounters>(kCountersKey));
  CO_ASSIGN_OR_RETURN(const auto records, co_await store_.load<wire::JournalRecord>(kJournalPrefix));
  CO_ASSIGN_OR_RETURN(const auto gateways, co_await store_.load<stored::Gateway>(kGatewayPrefix));
  CO_ASSIGN_OR_RETURN(const auto losses, co_await store_.load<stored::PossibleLoss>(kLossPrefix));
  if (!counters.empty()) counters_ = counters.front();
  for (const wire::JournalRecord& record : records) {
    Journal& journal = journals_[JournalId{record.id()}] = {record};
    journals_by_id_[journal.get_id()] = &journal;
    journals_by_gateway_.emplace(record.gateway_name(), journal.get_id());
    if (!journal.is_open()) index_closed_journal(journal);
    for (const wire::Lane& lane : record.lanes()) {
      const auto is_known = [&](const wire::Lane::Member& member) { return disks_.find_disk(DiskId{member.disk()}); };
      if (!std::ranges::all_of(lane.members(), is_known)) {
        co_return make_error(ErrorCode::kCorrupt, "lane {} of journal {} has an unknown disk", lane.id(), record.id());
      }
      lanes_.add_lane(lane);
    }
  }
  for (const stored::Gateway& gateway : gateways) {
    gateways_[gateway.name()] = gateway;
    if (gateway.id() != 0) names_by_gateway_id_[gateway.id()].insert(gateway.name());
  }
  for (const stored::PossibleLoss& loss : losses) possible_losses_[JournalId{loss.journal()}] = loss;
  co_return {};
}

Result<wire::JournalRecord> JournalTable::open_journal(const wire::OpenJournalRequest& request) {
  const std::string& name = request.gateway_name();
  if (name.empty() || std::max({name.size(), request.address().size(), request.nbd_address().size()}) > kMaxTextBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "gateway_name is empty, or it, address or nbd_address has more than {} bytes", kMaxTextBytes);
  }
  const std::string former_name = find_former_name(request);
  Journal* predecessor = nullptr;
  for (const JournalId id : list_gateway_journals({name, former_name})) {
    Journal& journal = journals_.at(id);
    if (journal.record.request_id() == request.request_id()) return journal.record;
    if (!journal.is_open()) continue;
    predecessor = &journal;
    // Two running gateways with one name or ID would otherwise take over each other's journal without end.
    if (journal.record.address() != request.address() &&
        detector_.get_observed_time() - journal.heartbeat_at <= kRecentPeriod) {
      const bool has_same_name = journal.record.gateway_name() == name;
      return make_error(ErrorCode::kConflict, "gateway {} is in use by the gateway at {}: choose another {}",
                        has_same_name ? "name " + name : fmt::format("ID {:016x}", request.gateway_id()),
                        journal.record.address(), has_same_name ? "--name" : "--state-directory");
    }
  }
  wire::JournalRecord record;
  // Nothing that a draw depends on for success changes here, so the lanes are drawn all or none.
  while (record.lanes_size() < kInitialLaneCount) {
    if (add_lane(record, {})) continue;
    return make_error(ErrorCode::kTooFewHomes, "a lane needs {} machines, and up disks on {} of them", kFragmentCount,
                      kDataFragmentCount);
  }
  counters_.set_last_journal(counters_.last_journal() + 1);
  record.set_id(counters_.last_journal());
  record.set_gateway_name(name);
  record.set_address(request.address());
  record.set_request_id(request.request_id());
  record.set_revision(1);
  *record.mutable_cluster_versions() = request.cluster_versions();
  record.set_confirmation_quorum(kConfirmationQuorum);
  Journal& journal =
      journals_[JournalId{record.id()}] = {.record = record, .heartbeat_at = detector_.get_observed_time()};
  journals_by_id_[journal.get_id()] = &journal;
  journals_by_gateway_.emplace(name, journal.get_id());

  ChangeGroup group;
  group.put(kCountersKey, counters_).put(make_numbered_key(kJournalPrefix, record.id()), record);
  save_gateway(name, request.gateway_id(), request.address(), request.nbd_address(), request.nvme_address());
  if (gateways_.erase(former_name) > 0) store_.stage_erase(kGatewayPrefix + former_name);
  runtime_.get_logger().info("journal_opened journal={} gateway={}", record.id(), name);
  if (predecessor != nullptr) {
    absences_.record_return(detector_.get_observed_time(), predecessor->report.has_value());
    assign_recoverer(*predecessor, journal, std::move(group));
  } else {
    store_.stage(std::move(group));
  }
  return record;
}

Result<wire::JournalRecord> JournalTable::update_lanes(const wire::UpdateLanesRequest& request) {
  ASSIGN_OR_RETURN(Journal * journal, get_open_journal(request.journal()));
  wire::JournalRecord& record = journal->record;
  if (request.revision() != record.revision()) return record;
  RETURN_IF_ERROR(verify_truncation(request.journal(), request));

  bool has_changed = request.truncation() > record.truncation();
  record.set_truncation(std::max(record.truncation(), request.truncation()));
  for (const uint64_t lane_id : request.retired_lanes()) {
    const auto lane = std::ranges::find(record.lanes(), lane_id, &wire::Lane::id);
    if (lane == record.lanes().end()) continue;
    runtime_.count_event("controller.lane_retired");
    lanes_.remove_lane(*lane);
    record.mutable_lanes()->erase(lane);
    has_changed = true;
  }
  if (request.min_up_count() > 0 && record.lanes_size() < kMaxLaneCount) {
    LaneRequirements requirements{.min_up_count = request.min_up_count(), .min_fast_count = request.min_fast_count()};
    requirements.requires_rack_limit = request.requires_rack_limit();
    for (const uint32_t disk : request.avoided_disks()) requirements.avoided_disks.insert(DiskId{disk});
    has_changed |= add_lane(record, requirements);
  }
  if (has_changed) save_journal(*journal, std::move(ChangeGroup().put(kCountersKey, counters_)));
  return record;
}

Result<wire::JournalRecord> JournalTable::decide_journal(const wire::DecideJournalRequest& request) {
  ASSIGN_OR_RETURN(const Journal* caller, get_open_journal(request.caller_journal()));
  if (request.undecided_count() > request.end_sequence()) {
    return make_error(ErrorCode::kInvalidArgument, "undecided_count {} exceeds end_sequence {}",
                      request.undecided_count(), request.end_sequence());
  }
  const JournalId id{request.journal()};
  if (!journals_.contains(id) && request.journal() != 0 && request.journal() <= counters_.last_journal()) {
    wire::JournalRecord deleted;
    deleted.set_id(request.journal());
    deleted.set_state(wire::JOURNAL_DECIDED);
    deleted.set_recoverer(request.caller_journal());
    deleted.set_end_sequence(request.end_sequence());
    deleted.set_undecided_count(request.undecided_count());
    deleted.set_min_end_sequence(request.min_end_sequence());
    deleted.set_allows_old_data(true);  // Its lanes are retired, so the caller finds no slice.
    return deleted;
  }
  if (!journals_.contains(id) ||
      (journals_.at(id).record.recoverer() != request.caller_journal() && !has_dependent_volume(id))) {
    return make_error(ErrorCode::kFenced, "journal {} is not the recoverer of journal {}", caller->get_id(), id);
  }
  Journal& journal = journals_.at(id);
  if (request.min_end_sequence() < journal.record.min_end_sequence()) return journal.record;
  const bool is_newly_blocked = request.needs_operator() && !journal.record.needs_operator();
  if (!narrow_end(journal.record, request) && !is_newly_blocked) return journal.record;
  if (is_newly_blocked) {
    journal.record.set_needs_operator(true);
    runtime_.get_logger().error("possible_loss journal={} description=\"no disk can decide a batch\"", id);
  }

  ChangeGroup group;
  if (!request.possible_loss().empty()) {
    stored::PossibleLoss& loss = possible_losses_[id];
    loss.set_journal(request.journal());
    loss.set_gateway_name(journal.record.gateway_name());
    loss.set_description(truncate_text(request.possible_loss(), kMaxTextBytes));
    group.put(make_numbered_key(kLossPrefix, request.journal()), loss);
    runtime_.get_logger().error("possible_loss journal={} description=\"{}\"", id, loss.description());
  }
  save_journal(journal, std::move(group));
  runtime_.count_event(journal.record.undecided_count() == 0 ? "controller.journal_decided"
                                                             : "controller.journal_partly_decided");
  runtime_.get_logger().info("journal_decided journal={} end_sequence={} undecided_count={}", id,
                             journal.record.end_sequence(), journal.record.undecided_count());
  for (const JournalId closed : list_recovered_journals(id)) assign_recoverer(journals_.at(closed), *caller);
  wire::JournalRecord record = journal.record;
  delete_if_finished(id);
  return record;
}

Result<wire::GatewayHeartbeatResponse> JournalTable::apply_gateway_heartbeat(wire::GatewayHeartbeatRequest request) {
  ASSIGN_OR_RETURN(Journal * journal, get_open_journal(request.journal()));
  if (journal->report && get_silence(*journal) >= settings_.takeover_timeout) {
    absences_.record_return(detector_.get_observed_time(), /*has_reported=*/true);
  }
  // A gateway that is up cannot have been removed.
  const bool is_registered = is_gateway_up(*journal) && journal->report &&
                             journal->report->nbd_address() == request.nbd_address() &&
                             journal->report->nvme_address() == request.nvme_address();
  journal->heartbeat_at = detector_.get_observed_time();
  if (!journal->record.unconfirmed_address().empty()) swap_addresses(journal->record);
  const bool has_written =
      journal->report && request.io_totals().writes().size_bytes() > journal->report->io_totals().writes().size_bytes();
  if (request.is_writable() || has_written) journal->writable_at = journal->heartbeat_at;
  if (journal->clients.is_new_report(request)) {
    for (const wire::VolumeTraffic& traffic : request.traffic()) catalog_.add_traffic(traffic);
  }
  journal->clients.apply_heartbeat(request, reporters_);
  for (const auto& usage : request.usages()) catalog_.record_usage(journal->get_id(), usage);
  for (const auto& flag : request.client_flags())
    catalog_.apply_client_flag(VolumeId{flag.volume()}, flag.fence_count());
  request.clear_client_flags();
  request.clear_usages();
  request.clear_clients();
  request.clear_traffic();
  journal->report = request;
  if (!is_registered && !request.nbd_address().empty() && request.nbd_address().size() <= kMaxTextBytes) {
    save_gateway(journal->record.gateway_name(), gateways_[journal->record.gateway_name()].id(),
                 journal->record.address(), request.nbd_address(), request.nvme_address());
  }

  wire::GatewayHeartbeatResponse response;
  response.set_term(store_.get_term());
  response.set_catalog_cursor(catalog_.get_cursor());
  bool has_changes = request.term() == 0 || get_control_epoch(request.term()) != get_control_epoch(store_.get_term()) ||
                     catalog_.has_changes(journal->get_id(), request.catalog_cursor());
  for (const JournalId id : list_recovered_journals(journal->get_id())) {
    *response.add_journals_to_recover() = journals_.at(id).record;
    has_changes |= catalog_.has_changes(id, request.catalog_cursor());
  }
  response.set_has_catalog_changes(has_changes);
  if (const std::pair inputs(disks_.get_change_count(), journal->record.revision()); journal->rack_check != inputs) {
    for (const wire::Lane& lane : journal->record.lanes()) {
      if (exceeds_rack_limit(lane)) response.add_lanes_over_rack_limit(lane.id());
    }
    if (response.lanes_over_rack_limit().empty()) journal->rack_check = inputs;
  }
  response.set_needs_all_clients(!journal->clients.is_complete());
  if (request.is_writable()) {
    for (const VolumeId id : catalog_.get_detached_volumes().take_due_volumes(runtime_.now())) {
      response.add_volumes_to_attach(std::to_underlying(id));
    }
  }
  return response;
}

Result<wire::MoveVolumesResponse> JournalTable::move_volumes(const wire::MoveVolumesRequest& request) {
  RETURN_IF_ERROR(get_open_journal(request.caller_journal()));
  if (request.moves_size() > kMaxMoveCount) {
    return make_error(ErrorCode::kInvalidArgument, "the request has {} moves; the limit is {}", request.moves_size(),
                      kMaxMoveCount);
  }
  for (const auto& move : request.moves()) RETURN_IF_ERROR(validate_move(move, request.caller_journal()));
  wire::MoveVolumesResponse response;
  for (const auto& move : request.moves()) {
    const Journal* source = find_journal(JournalId{move.from_journal()});
    const bool may_adopt = source != nullptr && source->record.state() == wire::JOURNAL_DECIDED &&
                           source->record.recoverer() == request.caller_journal();
    if (move.from_journal() == 0 || move.to_journal() == 0 || may_adopt) catalog_.move_volume(move);
    if (move.from_journal() == move.to_journal()) catalog_.replace_root(move);
    if (may_adopt) delete_if_finished(source->get_id());
    const VolumeCatalog::Volume* volume = catalog_.find_volume(VolumeId{move.volume()});
    *response.add_volumes() = volume != nullptr ? volume->get_record() : wire::VolumeRecord();
  }
  return response;
}

Result<wire::LocateVolumeResponse> JournalTable::locate_volume(const wire::LocateVolumeRequest& request) {
  const VolumeCatalog::Volume* volume = catalog_.find_volume(VolumeId{request.volume()});
  if (request.volume() == 0) {
    ASSIGN_OR_RETURN(volume, catalog_.find_volume(request.name()));
  }
  if (volume == nullptr) return make_error(ErrorCode::kNotFound, "volume ID {} does not exist", request.volume());
  wire::LocateVolumeResponse response;
  *response.mutable_volume() = volume->get_record();
  response.set_term(store_.get_term());
  response.set_is_deletion_pending(volume->pending_deletion_count > 0);
  if (const Journal* serving = find_serving_journal(JournalId{volume->get_record().journal()})) {
    response.set_serving_address(serving->record.address());
    journals_.at(serving->get_id()).located_at = detector_.get_observed_time();
  }
  return response;
}

void JournalTable::apply_node_heartbeat(const wire::NodeHeartbeatRequest& request,
                                        wire::NodeHeartbeatResponse& response) {
  const Duration observed_time = detector_.get_observed_time();
  RenewalTimes& renewals = renewals_[MachineId{response.machine()}];
  for (const uint64_t id : request.renewed_journals()) renewals[JournalId{id}] = observed_time;
  absl::erase_if(renewals, [&](const auto& entry) { return observed_time - entry.second > kRecentPeriod; });
  for (wire::NodeHeartbeatResponse::Disk& disk : *response.mutable_disks()) {
    const std::span<const uint64_t> live_lanes = lanes_.get_live_lanes(DiskId{disk.id()});
    disk.mutable_live_lanes()->Add(live_lanes.begin(), live_lanes.end());
    for (const uint64_t lane : live_lanes) {
      if (closed_lanes_.contains(lane)) disk.add_closed_lanes(lane);
    }
  }
  response.set_next_lane(counters_.last_lane() + 1);
}

void JournalTable::withdraw_address(JournalId id) {
  const auto entry = journals_.find(id);
  if (entry != journals_.end() && !entry->second.record.address().empty()) swap_addresses(entry->second.record);
}

// The revision stays, because the gateway's next update of its lanes names it.
void JournalTable::swap_addresses(wire::JournalRecord& record) {
  record.mutable_address()->swap(*record.mutable_unconfirmed_address());
  store_.stage_put(make_numbered_key(kJournalPrefix, record.id()), record);
}

void JournalTable::clear_possible_losses() {
  for (const auto& [id, loss] : std::exchange(possible_losses_, {})) {
    store_.stage_erase(make_numbered_key(kLossPrefix, loss.journal()));
  }
}

void JournalTable::allow_old_data() {
  for (const JournalId id : closed_journals_) {
    Journal& journal = journals_.at(id);
    if (!journal.record.needs_operator() || journal.record.allows_old_data()) continue;
    runtime_.get_logger().warn("old_data_allowed journal={}", id);
    journal.record.set_allows_old_data(true);
    save_journal(journal, {});
  }
}

Result<> JournalTable::remove_gateway(const std::string& name) {
  const auto is_thread = [&](const std::string& other) { return other == name || other.starts_with(name + '/'); };
  if (!gateways_.contains(name))
    return make_error(ErrorCode::kNotFound, "there is no gateway {:?}", truncate_text(name, kMaxTextBytes));
  for (const auto& [id, journal] : journals_) {
    if (!is_thread(journal.record.gateway_name())) continue;
    if (is_gateway_up(journal)) return make_error(ErrorCode::kConflict, "gateway {} is up: stop it first", name);
    if (catalog_.has_volumes(id)) {
      return make_error(ErrorCode::kConflict, "gateway {} has volumes: wait until another one has taken them over",
                        name);
    }
  }
  std::erase_if(gateways_, [&](const auto& entry) {
    const bool is_removed = is_thread(entry.first);
    if (is_removed) store_.stage_erase(kGatewayPrefix + entry.first);
    return is_removed;
  });
  return {};
}

Result<> JournalTable::set_gateway_maintenance(const std::string& name, bool is_in_maintenance) {
  if (!gateways_.contains(name) || name.contains('/'))
    return make_error(ErrorCode::kNotFound, "there is no gateway {:?}", truncate_text(name, kMaxTextBytes));
  gateways_.at(name).set_is_in_maintenance(is_in_maintenance);
  store_.stage_put(kGatewayPrefix + name, gateways_.at(name));
  return {};
}

void JournalTable::migrate_gateway(const std::string& name) {
  stored::Gateway& gateway = gateways_.at(name);
  if (gateway.address().empty()) {
    store_.stage_erase(kGatewayPrefix + name);
    gateways_.erase(name);
    return;
  }
  gateway.DiscardUnknownFields();
  gateway.set_is_migrated(true);
  store_.stage_put(kGatewayPrefix + name, gateway);
}

const JournalTable::Journal* JournalTable::find_serving_journal(JournalId id) const {
  const Journal* journal = find_journal(id);
  return journal == nullptr || journal->is_open() ? journal : find_journal(JournalId{journal->record.recoverer()});
}

bool JournalTable::is_gateway_up(const Journal& journal) const {
  return journal.is_open() && get_silence(journal) < settings_.gateway_timeout;
}

const JournalTable::Journal* JournalTable::find_journal(JournalId id) const {
  const auto found = journals_by_id_.find(id);
  return found == journals_by_id_.end() ? nullptr : found->second;
}

std::vector<const JournalTable::Journal*> JournalTable::list_reporters(VolumeId volume) const {
  std::vector<const Journal*> journals;
  for (auto entry = reporters_.lower_bound({volume, JournalId{}}); entry != reporters_.end() && entry->first == volume;
       ++entry) {
    if (const Journal& journal = journals_.at(entry->second); is_gateway_up(journal)) journals.push_back(&journal);
  }
  return journals;
}

Result<JournalTable::Journal*> JournalTable::get_open_journal(uint64_t id) {
  const auto found = journals_by_id_.find(JournalId{id});
  if (found != journals_by_id_.end() && found->second->is_open()) return found->second;
  return make_error(ErrorCode::kFenced, "journal {} is not open", id);
}

bool JournalTable::add_lane(wire::JournalRecord& record, const LaneRequirements& requirements) {
  const std::optional<wire::Lane> lane = lanes_.draw_lane(counters_.last_lane() + 1, record, requirements);
  if (!lane) return false;
  counters_.set_last_lane(lane->id());
  lanes_.add_lane(*record.add_lanes() = *lane);
  return true;
}

void JournalTable::assign_recoverer(Journal& journal, const Journal& recoverer, ChangeGroup group) {
  runtime_.count_event(journal.is_open() ? "controller.takeover_started" : "controller.recoverer_replaced");
  runtime_.get_logger().info("recoverer_assigned journal={} gateway={} recoverer={} recoverer_gateway={}",
                             journal.get_id(), journal.record.gateway_name(), recoverer.get_id(),
                             recoverer.record.gateway_name());
  if (journal.is_open()) journal.record.set_state(wire::JOURNAL_RECOVERING);
  journals_by_recoverer_.erase({JournalId{journal.record.recoverer()}, journal.get_id()});
  journal.record.set_recoverer(recoverer.record.id());
  journal.assigned_at = detector_.get_observed_time();
  if (journal.record.gateway_name() != recoverer.record.gateway_name())
    ++journals_.at(recoverer.get_id()).takeover_count;
  index_closed_journal(journal);
  save_journal(journal, std::move(group));
}

void JournalTable::index_closed_journal(const Journal& journal) {
  closed_journals_.insert(journal.get_id());
  journals_by_recoverer_.emplace(JournalId{journal.record.recoverer()}, journal.get_id());
  for (const wire::Lane& lane : journal.record.lanes()) closed_lanes_.insert(lane.id());
}

std::vector<JournalId> JournalTable::list_recovered_journals(JournalId recoverer) const {
  std::vector<JournalId> ids;
  for (auto entry = journals_by_recoverer_.lower_bound({recoverer, JournalId{}});
       entry != journals_by_recoverer_.end() && entry->first == recoverer; ++entry) {
    ids.push_back(entry->second);
  }
  return ids;
}

bool JournalTable::has_dependent_volume(JournalId id) const {
  const auto depends_on_journal = [&](const VolumeCatalog::Volume& volume) {
    return std::ranges::count(volume.get_record().loss().undecided().journals(), std::to_underlying(id)) > 0 ||
           list_snapshot_journals(volume.durable).contains(std::to_underlying(id));
  };
  const auto volumes = dependent_volumes_.find(id);
  if (volumes == dependent_volumes_.end()) return false;
  for (const VolumeId volume_id : volumes->second) {
    const VolumeCatalog::Volume* volume = catalog_.find_volume(volume_id);
    if (volume == nullptr) continue;
    if (depends_on_journal(*volume)) return true;
    // A clone that was created in this term is not in dependent_volumes_ until its owner reports.
    for (const VolumeCatalog::Volume* clone : catalog_.list_clones(*volume)) {
      if (depends_on_journal(*clone)) return true;
    }
  }
  return false;
}

void JournalTable::delete_if_finished(JournalId id) {
  const wire::JournalRecord& record = journals_.at(id).record;
  if (record.state() != wire::JOURNAL_DECIDED || catalog_.has_volumes(id) || has_dependent_volume(id)) return;
  runtime_.get_logger().info("journal_deleted journal={}", id);
  for (const wire::Lane& lane : record.lanes()) {
    lanes_.remove_lane(lane);
    closed_lanes_.erase(lane.id());
  }
  store_.stage_erase(make_numbered_key(kJournalPrefix, record.id()));
  catalog_.transfer_changes(id, JournalId{record.recoverer()});
  closed_journals_.erase(id);
  journals_by_recoverer_.erase({JournalId{record.recoverer()}, id});
  journals_by_gateway_.erase({record.gateway_name(), id});
  dependent_volumes_.erase(id);
  journals_.at(id).clients.clear_reports(id, reporters_);
  journals_by_id_.erase(id);
  journals_.erase(id);
}

// Commits the journal's next revision together with the group.
void JournalTable::save_journal(Journal& journal, ChangeGroup group) {
  journal.record.set_revision(journal.record.revision() + 1);
  store_.stage(std::move(group.put(make_numbered_key(kJournalPrefix, journal.record.id()), journal.record)));
}

std::set<JournalId> JournalTable::list_gateway_journals(std::initializer_list<std::string> names) const {
  std::set<JournalId> ids;
  for (const std::string& name : names) {
    for (auto entry = journals_by_gateway_.lower_bound({name, JournalId{}});
         entry != journals_by_gateway_.end() && entry->first == name; ++entry) {
      ids.insert(entry->second);
    }
  }
  return ids;
}

std::vector<const JournalTable::Journal*> JournalTable::list_thread_journals(const std::string& name) const {
  std::vector<const Journal*> journals;
  for (const JournalId id : list_gateway_journals({name})) journals.push_back(&journals_.at(id));
  const std::string prefix = name + '/';
  for (auto entry = journals_by_gateway_.lower_bound({prefix, JournalId{}});
       entry != journals_by_gateway_.end() && entry->first.starts_with(prefix); ++entry) {
    journals.push_back(&journals_.at(entry->second));
  }
  return journals;
}

// Returns the other name under which the same thread of the same gateway is recorded, or an empty string.
std::string JournalTable::find_former_name(const wire::OpenJournalRequest& request) const {
  const auto get_thread_suffix = [](std::string_view name) {
    return name.substr(std::min(name.find('/'), name.size()));
  };
  const auto names = names_by_gateway_id_.find(request.gateway_id());
  if (names == names_by_gateway_id_.end()) return "";
  for (const std::string& name : names->second) {
    const auto gateway = gateways_.find(name);
    if (gateway == gateways_.end() || gateway->second.id() != names->first || name == request.gateway_name()) continue;
    if (get_thread_suffix(name) == get_thread_suffix(request.gateway_name())) return name;
  }
  return "";
}

void JournalTable::save_gateway(const std::string& name, uint64_t id, const std::string& address,
                                const std::string& nbd_address, const std::string& nvme_address) {
  const std::string portal = nvme_address.size() <= kMaxPortalBytes ? nvme_address : "";
  stored::Gateway& gateway = gateways_[name];
  if (gateway.name() == name && gateway.id() == id && gateway.address() == address &&
      gateway.nbd_address() == nbd_address && gateway.nvme_address() == portal)
    return;
  gateway.set_is_migrated(true);
  gateway.set_name(name);
  gateway.set_id(id);
  if (id != 0) names_by_gateway_id_[id].insert(name);
  gateway.set_address(address);
  gateway.set_nbd_address(nbd_address);
  gateway.set_nvme_address(portal);
  store_.stage_put(kGatewayPrefix + name, gateway);
}

}  // namespace strew
