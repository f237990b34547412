#include "gateway/ownership/journal_owner.h"

#include "base/version.h"
#include "gateway/ownership/volume_moves.h"
#include "protocol/journal_methods.h"
#include "protocol/key_methods.h"
#include "protocol/volume_methods.h"
#include "volume/flush.h"
#include "volume/index/volume_loader.h"

namespace strew {
namespace {

constexpr Duration kMinHeartbeatInterval = 25ms;
constexpr Duration kHeartbeatTimeout = 1s;
constexpr Duration kMinProgressPeriod = 1s;
constexpr Duration kCatalogInterval = 500ms;
constexpr Duration kRetryDelay = 100ms;
constexpr size_t kMaxUsagesPerHeartbeat = 1024;
constexpr size_t kMaxWritersBeforeHandoff = 4;
constexpr Duration kWriterAdmissionPeriod = 2s;

}  // namespace

JournalOwner::JournalOwner(ClusterServices services, IoMeter& meter, TakeoverListings& listings,
                           const GatewaySettings& settings, const wire::JournalRecord& record)
    : services_(services),
      meter_(meter),
      takeover_listings_(listings),
      settings_(settings),
      engine_(services, record, settings.volume),
      tasks_(services.runtime) {}

Task<> JournalOwner::run() {
  tasks_.spawn(send_heartbeats());
  tasks_.spawn(follow_catalog());
  tasks_.spawn(root_offloader_.run());
  co_await engine_.run();
}

std::shared_ptr<OwnedVolume> JournalOwner::find_volume(VolumeId id) const {
  const auto entry = volumes_.find(id);
  return entry == volumes_.end() ? nullptr : entry->second;
}

std::shared_ptr<OwnedVolume> JournalOwner::find_volume(const std::string& name) const {
  for (const auto& [id, owned] : volumes_) {
    if (has_name(owned->get_record(), name)) return owned;
  }
  return nullptr;
}

std::shared_ptr<OwnedVolume> JournalOwner::add_volume(const wire::VolumeRecord& record, uint32_t epoch) {
  const VolumeId id{record.id()};
  used_epochs_[id] = epoch;
  const auto owned = std::make_shared<OwnedVolume>(engine_.add_volume(id, epoch), record);
  // A takeover loads a volume again after each decision, from the record that it listed at its start.
  if (const auto previous = std::exchange(volumes_[id], owned)) owned->apply_record(previous->get_record());
  if (const auto fence = fence_counts_.find(id); fence != fence_counts_.end())
    owned->apply_fence(fence->second.first, fence->second.second);
  owned->get_volume().apply_loss_record(record);
  if (record.snapshot_revision() != 0) {
    owned->get_volume().get_shared_chunks().set_unknown(owned->get_volume().get_next_serial());
    owned->get_volume().get_shared_chunks().get_usage().set_snapshot_only_blocks(std::nullopt);
    watch_snapshots(*owned, record.snapshot_revision());
  }
  return owned;
}

void JournalOwner::apply_fence(VolumeId id, uint32_t fence_count, uint32_t deletion_fence_count) {
  fence_counts_[id] = std::max(fence_counts_[id], {fence_count, deletion_fence_count});
  if (const std::shared_ptr<OwnedVolume> owned = find_volume(id)) owned->apply_fence(fence_count, deletion_fence_count);
}

void JournalOwner::watch_snapshots(const OwnedVolume& owned, uint64_t revision) {
  if (owned.is_closed()) return;
  engine_.get_snapshot_maintainer().watch_volume(engine_.get_volumes().at(owned.get_volume().get_id()), revision);
}

void JournalOwner::remove_volume(const OwnedVolume& owned) {
  const VolumeId id = owned.get_volume().get_id();
  engine_.remove_volume(owned.get_volume());
  if (find_volume(id).get() != &owned) return;
  volume_reports_.erase(id);
  volumes_.erase(id);
}

void JournalOwner::install_volume(const wire::VolumeRecord& record) {
  if (JournalId{record.journal()} != get_journal_id() || record.epoch() <= used_epochs_[VolumeId{record.id()}]) return;
  tasks_.spawn(load_attached_volume(record));
  catalog_changed_.set();  // The volume may have been deleted since the record was read.
}

// A volume that cannot be decoded stays in the loading phase, and keeps its journal and its chunks.
Task<Result<>> JournalOwner::load_root(std::shared_ptr<OwnedVolume> owned, std::string root,
                                       std::vector<Record> records, UndecidedSource source) {
  // Sessions read the tag generation during the load.
  const auto last_root = std::ranges::find(records.rbegin(), records.rend(), RecordType::kRoot, &Record::type);
  if (const auto decoded = decode_root(last_root != records.rend() ? last_root->payload.span() : to_bytes(root))) {
    owned->get_volume().get_bookkeeping().get_applied_writes() = AppliedWrites(*decoded);
  }
  Result<> loaded =
      co_await load_volume(owned->get_volume(), Buffer::copy_from(to_bytes(root)), std::move(records), source);
  if (!loaded && !owned->is_closed()) {
    services_.runtime.get_logger().error("volume_load_failed volume={} cause=\"{}\"", owned->get_record().name(),
                                         loaded.error().message);
  }
  co_return loaded;
}

void JournalOwner::start_serving(const OwnedVolume& owned) {
  if (owned.is_closed()) return;
  owned.get_volume().set_phase(Volume::Phase::kServing);
  tasks_.spawn(undecided_resolver_.resolve_volume(engine_.get_volumes().at(owned.get_volume().get_id())));
}

Task<> JournalOwner::load_attached_volume(wire::VolumeRecord record) {
  const std::shared_ptr<OwnedVolume> owned = add_volume(record, record.epoch());
  owned->restore_writer_history(record.root());
  if (!record.has_unchecked_chunks()) owned->get_volume().set_inherited_chunks_checked();
  if (!co_await load_root(owned, record.root(), {})) co_return;
  start_serving(*owned);
  services_.runtime.get_logger().info("volume_attached volume={} epoch={}", record.name(), record.epoch());
}

Task<> JournalOwner::attach_detached_volume(uint32_t id) {
  wire::LocateVolumeRequest request;
  request.set_volume(id);
  const Result<wire::LocateVolumeResponse> location = co_await services_.controller.call(kLocateVolume, request);
  if (!location || location->volume().journal() != 0) co_return;
  const Result<wire::VolumeRecord> record = co_await attach_volume(move_batcher_, get_journal_id(), location->volume());
  if (record) install_volume(*record);
  catalog_changed_.set();
}

bool JournalOwner::has_recent_heartbeat() const {
  return services_.runtime.now() - last_heartbeat_time_ < 2 * services_.controller.get_poll_interval();
}

void JournalOwner::offer_handoff(const std::shared_ptr<OwnedVolume>& owned) {
  if (owned->is_handoff_allowed(services_.runtime.now()) && has_recent_heartbeat())
    tasks_.spawn(hand_off_volume(owned));
}

bool JournalOwner::admit_write_before_handoff(VolumeId id) {
  const TimePoint now = services_.runtime.now();
  std::erase_if(admitted_writers_, [&](const auto& entry) { return now - entry.second > kWriterAdmissionPeriod; });
  if (!admitted_writers_.contains(id) &&
      std::max(admitted_writers_.size(), handoffs_.size()) >= kMaxWritersBeforeHandoff)
    return false;
  admitted_writers_[id] = now;
  return true;
}

Task<Result<>> JournalOwner::flush_volumes() {
  std::vector<std::shared_ptr<OwnedVolume>> flushed_volumes;  // They outlive this object if the journal is fenced.
  std::vector<Task<Result<>>> flushes;
  for (const auto& [id, owned] : volumes_) {
    if (owned->get_volume().get_phase() != Volume::Phase::kServing) continue;
    flushes.push_back(flush_memtable(flushed_volumes.emplace_back(owned)->get_volume(), kNoSequence));
  }
  for (const Result<>& result : co_await await_all(std::move(flushes))) CO_RETURN_IF_ERROR(result);
  co_return {};
}

void JournalOwner::release_all() {
  is_stopping_ = true;
  for (const auto& [id, owned] : std::map(volumes_)) tasks_.spawn(hand_off_volume(owned));
}

Task<> JournalOwner::hand_off_volume(std::shared_ptr<OwnedVolume> owned) {
  const VolumeId id = owned->get_volume().get_id();
  if (!handoffs_.insert(id).second) co_return;
  const Semaphore::Permit permit = co_await move_slots_.acquire();
  const Result<> released = co_await release_volume(owned->get_volume(), move_batcher_, owned->get_order());
  handoffs_.erase(id);
  if (released) {
    services_.runtime.get_logger().info("volume_released volume={}", owned->get_record().name());
    remove_volume(*owned);
  } else {
    services_.runtime.count_event("volume.handoff_abandoned");
    owned->defer_handoff(services_.runtime.now() + 5s);
  }
}

Task<std::vector<wire::VolumeRecord>> JournalOwner::list_volumes(uint64_t journal) {
  std::vector<wire::VolumeRecord> records;
  wire::ListJournalVolumesRequest request;
  request.set_journal(journal);
  while (true) {
    const Result<wire::ListJournalVolumesResponse> page =
        co_await services_.controller.call(kListJournalVolumes, request);
    if (has_error(page, ErrorCode::kNotFound)) co_return records;
    if (!page) {
      co_await sleep_for(kRetryDelay);
      continue;
    }
    records.insert(records.end(), page->volumes().begin(), page->volumes().end());
    if (!page->has_more() || records.empty()) co_return records;
    request.set_after_volume(records.back().id());
  }
}

bool JournalOwner::is_writable() {
  Journal& journal = engine_.get_journal();
  const LaneSet& lanes = journal.get_lanes();
  return lanes.has_unexpired_lease() && lanes.has_reached_write_quorum() && !journal.is_stalled() &&
         lanes.count_healthy(*lanes.get_active()) >= kWriteQuorum;
}

bool JournalOwner::can_take_volumes() {
  return is_writable() && engine_.get_journal().get_lanes().get_active()->has_write_quorum() && has_recent_heartbeat();
}

wire::GatewayHeartbeatRequest JournalOwner::make_heartbeat() {
  Journal& journal = engine_.get_journal();
  LaneSet& lanes = journal.get_lanes();
  wire::GatewayHeartbeatRequest request;
  request.set_journal(std::to_underlying(journal.get_id()));
  request.set_nbd_address(settings_.nbd_advertised_address);
  request.set_nvme_address(settings_.nvme.advertised_address);
  // Whether a volume has any is known only once it is loaded.
  const auto has_unchecked_chunks = [](const auto& entry) {
    return entry.second->get_phase() != Volume::Phase::kLoading && entry.second->has_unchecked_chunks();
  };
  request.set_max_missing_slice_count(journal.count_max_missing_slices());
  request.set_max_unconfirmed_slice_count(journal.count_max_unconfirmed_slices());
  request.set_has_unchecked_chunks(services_.chunks.has_overdue_damage() ||
                                   std::ranges::any_of(engine_.get_volumes(), has_unchecked_chunks));
  request.set_is_degraded(journal.is_degraded() || request.max_missing_slice_count() > 0 ||
                          services_.chunks.has_unreported_damage() || request.has_unchecked_chunks());
  for (const auto& [disk, start_id] : lanes.get_needed_disks()) {
    request.add_journal_disks(std::to_underlying(disk));
    request.add_journal_disk_start_ids(start_id);
  }
  // Late members count as unhealthy, but the leader must not replace a gateway whose batches reach their quorums.
  const Duration progress_period = std::max(kMinProgressPeriod, services_.controller.get_poll_interval());
  request.set_is_writable(is_writable() || services_.runtime.now() - progress_period < journal.get_last_quorum_time());
  request.set_is_full(has_error(services_.chunks.check_writable(wire::TRAFFIC_CLIENT), ErrorCode::kNoSpace));
  const size_t reachable_count = std::ranges::count_if(lanes.get_active()->members, &Lane::Member::is_reachable);
  request.set_unusable_machine_count(kFragmentCount - reachable_count);
  request.set_term(term_);
  request.set_catalog_cursor(catalog_cursor_);
  request.set_version(get_version());
  *request.mutable_keys() = make_key_report(services_.rpc.get_cluster_key());
  request.set_active_cluster_version(services_.runtime.get_version_gate().get_active_version());
  const TimePoint now = services_.runtime.now();
  const Duration report_interval = services_.controller.get_volume_report_interval();
  const bool includes_rates = now >= next_rate_time_;
  if (includes_rates) next_rate_time_ = now + report_interval;
  meter_.fill_heartbeat(request, includes_rates);
  // Traffic is sent once, so it waits here during an outage of the controllers.
  if (includes_rates && now - last_heartbeat_time_ < 2 * services_.controller.get_poll_interval())
    meter_.take_traffic(request);
  // The volumes are reported round-robin, so that a heartbeat does not block the event loop.
  const VolumeMap& volumes = engine_.get_volumes();
  auto next = volumes.upper_bound(last_usage_volume_);
  for (size_t count = 0; count < std::min(volumes.size(), kMaxUsagesPerHeartbeat); ++count) {
    if (next == volumes.end()) next = volumes.begin();
    const auto& [id, volume] = *next++;
    last_usage_volume_ = id;
    if (volume->get_phase() != Volume::Phase::kServing) continue;
    const std::optional<VolumeUsage> usage = find_usage(*volume);
    const std::optional<uint32_t> client_flag = volume->get_client_flag();
    VolumeReport& last = volume_reports_[id];
    const bool is_usage_due = usage != last.usage && (!last.usage || now >= last.time + report_interval);
    if (!is_usage_due && client_flag == last.client_flag) continue;
    last = {usage, client_flag, now};
    if (client_flag) {
      wire::GatewayHeartbeatRequest::ClientFlag& flag = *request.add_client_flags();
      flag.set_volume(std::to_underlying(id));
      flag.set_fence_count(*client_flag);
    }
    if (!usage) continue;
    wire::GatewayHeartbeatRequest::VolumeUsage& entry = *request.add_usages();
    entry.set_volume(std::to_underlying(id));
    entry.set_live_bytes(usage->live_bytes);
    entry.set_stored_bytes(usage->stored_bytes);
    entry.set_snapshot_bytes(usage->snapshot_bytes);
    entry.set_garbage_bytes(usage->garbage_bytes);
    entry.set_uncloned_snapshot_bytes(usage->uncloned_snapshot_bytes);
    entry.set_snapshot_revision(usage->snapshot_revision);
  }
  return request;
}

void JournalOwner::apply_heartbeat(const wire::GatewayHeartbeatResponse& response) {
  last_heartbeat_time_ = services_.runtime.now();
  if (std::exchange(term_, response.term()) != response.term()) {
    volume_reports_.clear();
    engine_.get_sweep_publisher().republish_all();
  }
  catalog_cursor_ = response.catalog_cursor();
  const auto& lane_ids = response.lanes_over_rack_limit();
  engine_.get_journal().get_lanes().set_lanes_over_rack_limit(std::span(lane_ids.data(), lane_ids.size()));
  if (response.needs_all_clients()) meter_.request_all_clients();
  if (response.has_catalog_changes()) catalog_changed_.set();
  if (is_stopping_) return;
  for (const wire::JournalRecord& record : response.journals_to_recover()) {
    if (started_takeovers_.insert(record.id()).second) tasks_.spawn(take_over_journal(record));
  }
  takeover_listings_.record_heartbeat_reply();
  for (const uint32_t id : response.volumes_to_attach()) tasks_.spawn(attach_detached_volume(id));
}

Task<> JournalOwner::send_heartbeats() {
  LaneSet& lanes = engine_.get_journal().get_lanes();
  while (true) {
    // A gateway that only the controller can reach falls silent, so that another one takes its volumes.
    if (!lanes.is_isolated()) {
      wire::GatewayHeartbeatRequest request = make_heartbeat();
      const ViewFeed::Poll poll = services_.view.begin_poll(*request.mutable_view());
      const Result<wire::GatewayHeartbeatResponse> response =
          co_await services_.controller.call(kGatewayHeartbeat, std::move(request), kHeartbeatTimeout);
      if (response && response->has_view()) services_.view.finish_poll(poll, response->view());
      if (response) apply_heartbeat(*response);
      if (!response) volume_reports_.clear();
      if (has_error(response, ErrorCode::kFenced)) lanes.fence();
    }
    const TimePoint next_time = services_.runtime.now() + services_.controller.get_poll_interval();
    co_await sleep_for(kMinHeartbeatInterval);
    co_await meter_.get_change_event().wait(next_time);
  }
}

Task<> JournalOwner::follow_catalog() {
  while (true) {
    co_await catalog_changed_.wait();
    catalog_changed_.reset();
    std::map<VolumeId, std::shared_ptr<OwnedVolume>> unlisted = volumes_;
    const std::vector<wire::VolumeRecord> records = co_await list_volumes(std::to_underlying(get_journal_id()));
    for (const wire::VolumeRecord& record : records) {
      install_volume(record);  // Its attach may have had an unknown outcome.
      auto entry = unlisted.extract(VolumeId{record.id()});
      if (!entry) continue;
      entry.mapped()->apply_record(record);
      root_offloader_.check_record(record);
      if (record.snapshot_revision() != 0) watch_snapshots(*entry.mapped(), record.snapshot_revision());
      entry.mapped()->get_volume().apply_loss_record(record);
    }
    for (const auto& [id, owned] : unlisted) {
      // A volume of a journal in recovery is not listed. If it is deleted, its load would wait for its chunks for ever.
      const bool is_loading = owned->get_volume().get_phase() == Volume::Phase::kLoading;
      if (owned->get_volume().get_phase() != Volume::Phase::kServing && !is_loading) continue;
      // Dropping a volume lets the journal discard its records, so absence from a listing is not enough.
      wire::LocateVolumeRequest request;
      request.set_volume(std::to_underlying(id));
      const Result<wire::LocateVolumeResponse> location = co_await services_.controller.call(kLocateVolume, request);
      if (location) owned->get_volume().apply_loss_record(location->volume());
      if (has_error(location, ErrorCode::kNotFound)) {
        remove_volume(*owned);
      } else if (!location || !is_loading) {
        catalog_changed_.set();
      }
    }
    unlisted.clear();
    co_await sleep_for(kCatalogInterval);
  }
}

}  // namespace strew
