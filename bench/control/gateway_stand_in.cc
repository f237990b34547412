#include "bench/control/gateway_stand_in.h"

#include <fstream>
#include <iterator>

#include "base/version.h"
#include "protocol/conversions.h"
#include "protocol/journal_methods.h"
#include "protocol/latency_buckets.h"
#include "protocol/volume_methods.h"

namespace strew::control_bench {
namespace {

// These are a real gateway's.
constexpr Duration kHeartbeatTimeout = 1s;
constexpr Duration kCatalogInterval = 500ms;
constexpr Duration kLaneRefreshInterval = 20s;
constexpr Duration kSnapshotRetryDelay = 500ms;
// As in a run of real gateways under the cloud load (journal/design/control-plane-scale.md).
constexpr uint32_t kUncheckedChunksPerVolume = 4;
constexpr Duration kGuestReconnectDelay = 1s;

Task<VolumeLocation> locate_no_volume(wire::LocateVolumeRequest /*request*/) { co_return std::nullopt; }

GatewaySettings make_gateway_settings(uint32_t index) {
  GatewaySettings settings;
  settings.name = fmt::format("gateway{}", index);
  settings.id = index + 1;
  settings.advertised_address = "unix:/nonexistent/" + settings.name;
  return settings;
}

}  // namespace

GatewayStandIn::GatewayStandIn(const Fleet& fleet, SharedGatewayState& shared, uint32_t index)
    : fleet_(fleet),
      shared_(shared),
      settings_(make_gateway_settings(index)),
      has_view_(!shared.view),
      view_(has_view_ ? shared.view.emplace(runtime_, rpc_, controller_) : *shared.view) {}

template <typename Request, typename Response>
Task<Response> GatewayStandIn::call_until_answered(Method<Request, Response> method, Request request,
                                                   Duration retry_delay) {
  for (;; co_await sleep_for(retry_delay)) {
    Result<Response> response = co_await controller_.call(method, request);
    if (response) co_return std::move(*response);
    runtime_.count_event("gateway.call_failed");
  }
}

Task<> GatewayStandIn::run() {
  TaskScope tasks(runtime_);
  TaskScope guests(runtime_);
  co_await sleep_for(runtime_.generate_random() % 1000 * 1ms);
  const std::string guest_list_path = fmt::format("{}/{}.guests", fleet_.state_directory, settings_.name);
  std::ifstream guest_list(guest_list_path);
  const bool is_first_start = !guest_list.is_open();
  for (uint32_t volume = 0; guest_list >> volume;) guests.spawn(connect_guest(volume));
  guest_list.close();
  tasks.spawn(has_view_ ? follow_view() : discard_view_changes());
  co_await view_loaded_.wait();
  wire::OpenJournalRequest request;
  request.set_gateway_name(settings_.name);
  request.set_address(settings_.advertised_address);
  request.set_gateway_id(settings_.id);
  request.set_request_id(runtime_.generate_random());
  *request.mutable_cluster_versions() = to_wire(runtime_.get_version_gate().get_supported_versions());
  journal_ = co_await call_until_answered(kOpenJournal, request);
  last_contact_time_ = runtime_.now();
  move_batcher_.emplace(runtime_, controller_, JournalId{journal_.id()});
  runtime_.count_event("gateway.journal_opened");
  tasks.spawn(send_heartbeats());
  tasks.spawn(follow_catalog());
  co_await heartbeat_answered_.wait();
  co_await takeovers_.join();
  if (is_first_start) {
    std::string lines;
    for (const wire::VolumeRecord& record : co_await list_volumes(journal_.id())) {
      lines += fmt::format("{}\n", record.id());
      volumes_.insert(record.id());
      co_await connect_guest(record.id());
    }
    std::ofstream(guest_list_path) << lines;
  }
  co_await guests.join();
  runtime_.count_event("gateway.serving");
  co_await refresh_lanes();
}

// A guest whose handshake has timed out connects again, as QEMU does.
Task<> GatewayStandIn::connect_guest(uint32_t volume) {
  Result<bool> is_forwarded;
  while (!(is_forwarded = co_await open_session(volume))) {
    runtime_.count_event("gateway.guest_refused");
    co_await sleep_for(kGuestReconnectDelay);
  }
  while (!*is_forwarded && !volumes_.contains(volume)) co_await volume_state_changed_.wait();
  runtime_.count_event("gateway.guest_served");
}

// The steps of VolumeRouter::open_session(), and of RoutedSession::attach_client(). Returns whether another gateway
// has taken the volume over.
Task<Result<bool>> GatewayStandIn::open_session(uint32_t volume) {
  const TimePoint deadline = runtime_.now() + kOpenSessionTimeout;
  CO_ASSIGN_OR_RETURN(const wire::VolumeRecord record,
                      co_await locator_.find_record(fmt::format("volume{}", volume), deadline, locate_no_volume));
  wire::LocateVolumeRequest request;
  request.set_volume(volume);
  bool is_forwarded = false;
  const auto is_loaded = [&] { return recovered_volumes_.contains(volume) || volumes_.contains(volume); };
  const TimePoint start_time = runtime_.now();
  for (TimePoint lookup_time; !is_forwarded && !is_loaded();) {
    if (runtime_.now() >= deadline) co_return make_error(ErrorCode::kUnavailable, "volume {} is not loaded", volume);
    if (co_await locator_.wait_for_takeover(VolumeId{volume}, std::max(start_time, lookup_time), deadline)) continue;
    co_await locator_.wait_for_next_lookup(lookup_time);
    const auto location = co_await locator_.query_leader(request);
    is_forwarded = location && location->serving_address() != settings_.advertised_address;
    if (has_error(location, ErrorCode::kUnavailable)) (void)co_await locator_.query_through_node(request);
    lookup_time = runtime_.now();
  }
  const ClientKey key{.volume = volume, .identity = fmt::format("process {}", start_id_ % 100'000 + volume)};
  clients_.add_connection(key);
  // A real gateway would flag the volume instead, and then serve the guest without a record.
  while (!co_await clients_.wait_until_reported(key, last_contact_time_)) {
    runtime_.count_event("gateway.client_record_late");
    co_await sleep_for(kRetryDelay);
  }
  co_return is_forwarded;
}

Task<> GatewayStandIn::follow_view() {
  TaskScope polls(runtime_);
  polls.spawn(view_.run());
  co_await view_.wait_until_loaded();
  view_loaded_.set();
  co_await polls.join();
}

Task<> GatewayStandIn::discard_view_changes() {
  while (true) {
    if (const auto reply = co_await feed_.fetch_next_reply()) {
      runtime_.count_event(reply->relayed_disk_cursor() != 0 ? "view.relayed_bytes" : "view.received_bytes",
                           reply->changes().size());
      feed_.advance_past(*reply);
      if (!reply->relay_routes().empty()) co_await view_.wait_until_loaded();
      feed_.skip_ranges(reply->relayed_version());
      if (reply->has_more()) continue;
      if (!reply->is_deferred()) view_loaded_.set();
    }
    co_await feed_.wait_until_poll_is_due();
  }
}

wire::GatewayHeartbeatRequest GatewayStandIn::make_heartbeat(const wire::GatewayHeartbeatResponse& previous_reply) {
  wire::GatewayHeartbeatRequest request;
  request.set_journal(journal_.id());
  request.set_nbd_address("unix:/run/strew/nbd.sock");
  request.set_version(get_version());
  request.set_is_writable(true);
  request.set_has_unchecked_chunks(damage_reporter_.has_overdue_damage());
  request.set_is_degraded(damage_reporter_.has_unreported_damage());
  request.set_term(previous_reply.term());
  request.set_catalog_cursor(previous_reply.catalog_cursor());
  request.set_client_report_number(++report_number_);
  request.set_has_all_clients(previous_reply.needs_all_clients());
  for (const wire::Lane::Member& member : journal_.lanes(0).members()) {
    const wire::DiskInfo* disk = view_.find_disk(DiskId{member.disk()});
    request.add_journal_disks(member.disk());
    request.add_journal_disk_start_ids(disk != nullptr ? disk->start_id() : 0);
  }
  wire::GatewayIoTotals& totals = *request.mutable_io_totals();
  totals.mutable_reads()->mutable_bucket_counts()->Resize(kLatencyBucketBounds.size() + 1, 1000 * report_number_);
  *totals.mutable_writes() = totals.reads();
  if (runtime_.now() < next_rate_time_ && !request.has_all_clients()) return request;
  next_rate_time_ =
      runtime_.now() + std::max<Duration>(1s, controller_.get_volume_report_interval()) / shared_.rate_factor;
  for (const uint32_t volume : volumes_) {
    wire::VolumeClients& clients = *request.add_clients();
    clients.set_volume(volume);
    clients.set_connection_count(1);
    clients.mutable_reads()->set_requests_per_second(8);
    clients.mutable_reads()->set_bytes_per_second(256e3);
    clients.mutable_reads()->set_mean_latency_seconds(1e-3);
    *clients.mutable_writes() = clients.reads();
    wire::VolumeTraffic& traffic = *request.add_traffic();
    traffic.set_volume(volume);
    traffic.set_write_count(8);
    traffic.set_written_bytes(256'000);
    wire::GatewayHeartbeatRequest::VolumeUsage& usage = *request.add_usages();
    usage.set_volume(volume);
    usage.set_live_bytes(200 * kGiB);
    usage.set_stored_bytes(250 * kGiB + report_number_);
  }
  return request;
}

Task<Result<wire::GatewayHeartbeatResponse>> GatewayStandIn::send_heartbeat(wire::GatewayHeartbeatRequest request) {
  const ViewFeed::Poll poll =
      has_view_ ? view_.begin_poll(*request.mutable_view()) : feed_.begin_poll(*request.mutable_view());
  auto reply = co_await controller_.call(kGatewayHeartbeat, std::move(request), kHeartbeatTimeout);
  if (!reply || !reply->has_view()) co_return reply;
  if (has_view_) {
    view_.finish_poll(poll, reply->view());
  } else if (feed_.finish_poll(poll, reply->view())) {
    runtime_.count_event("view.received_bytes", reply->view().changes().size());
    feed_.advance_past(reply->view());
  }
  co_return reply;
}

Task<> GatewayStandIn::send_heartbeats() {
  for (wire::GatewayHeartbeatResponse previous;;
       co_await sleep_for(controller_.get_poll_interval() / shared_.rate_factor)) {
    const auto reply = co_await send_heartbeat(make_heartbeat(previous));
    if (has_error(reply, ErrorCode::kFenced)) co_return runtime_.count_event("gateway.fenced");
    if (!reply) continue;
    last_contact_time_ = runtime_.now();
    runtime_.count_event("gateway.heartbeat_answered");
    if (previous.term() != 0 && previous.term() != reply->term()) runtime_.count_event("gateway.term_changed");
    if (reply->has_catalog_changes()) catalog_changed_.set();
    for (const wire::JournalRecord& record : reply->journals_to_recover()) {
      if (started_takeovers_.insert(record.id()).second) takeovers_.spawn(take_over_journal(record));
    }
    listings_.record_heartbeat_reply();
    heartbeat_answered_.set();
    previous = *reply;
  }
}

Task<> GatewayStandIn::refresh_lanes() {
  wire::UpdateLanesRequest request;
  request.set_journal(journal_.id());
  for (co_await sleep_for(Duration(runtime_.generate_random() % kLaneRefreshInterval.count()));;) {
    request.set_revision(journal_.revision());
    request.set_truncation(journal_.truncation() + 1);
    journal_ = co_await call_until_answered(kUpdateLanes, request);
    co_await sleep_for(kLaneRefreshInterval / shared_.rate_factor);
  }
}

Task<> GatewayStandIn::follow_catalog() {
  for (;; co_await sleep_for(kCatalogInterval)) {
    co_await catalog_changed_.wait();
    catalog_changed_.reset();
    const std::vector<wire::VolumeRecord> records = co_await list_volumes(journal_.id());
    for (const wire::VolumeRecord& record : records) volumes_.insert(record.id());
    runtime_.count_event("gateway.volumes_listed");
  }
}

Task<std::vector<wire::VolumeRecord>> GatewayStandIn::list_volumes(uint64_t journal) {
  std::vector<wire::VolumeRecord> records;
  wire::ListJournalVolumesRequest request;
  for (request.set_journal(journal);; request.set_after_volume(records.back().id())) {
    const wire::ListJournalVolumesResponse page = co_await call_until_answered(kListJournalVolumes, request);
    records.insert(records.end(), page.volumes().begin(), page.volumes().end());
    if (!page.has_more()) co_return records;
  }
}

Task<> GatewayStandIn::take_over_journal(wire::JournalRecord record) {
  if (record.gateway_name() != journal_.gateway_name()) runtime_.count_event("gateway.foreign_takeover");
  std::optional<TakeoverListings::Listing> listing(std::in_place, listings_);
  const TimePoint listing_time = runtime_.now();
  const std::vector<wire::VolumeRecord> volumes = co_await list_volumes(record.id());
  listing->set_volumes(volumes, listing_time);
  wire::DecideJournalRequest request;
  request.set_journal(record.id());
  request.set_caller_journal(journal_.id());
  (void)co_await call_until_answered(kDecideJournal, request);
  TaskScope adoptions(runtime_);
  for (const wire::VolumeRecord& volume : volumes) adoptions.spawn(adopt_volume(volume));
  listing.reset();
  co_await adoptions.join();
}

Task<> GatewayStandIn::adopt_volume(wire::VolumeRecord record) {
  catalog_changed_.set();
  recovered_volumes_.insert(record.id());
  wire::MoveVolumesRequest::Move move;
  move.set_volume(record.id());
  move.set_from_journal(record.journal());
  move.set_from_epoch(record.epoch());
  move.set_to_journal(journal_.id());
  while (!co_await move_batcher_->request_move(move)) co_await sleep_for(kRetryDelay);
  catalog_changed_.set();
  volumes_.insert(record.id());
  volume_state_changed_.notify_all();
  runtime_.count_event("gateway.volume_adopted");
  for (uint32_t sequence = 0; sequence < kUncheckedChunksPerVolume; ++sequence) {
    const auto position = static_cast<RingPosition>(runtime_.generate_random());
    damage_reporter_.request_check({.position = position, .volume = VolumeId{record.id()}, .sequence = sequence});
  }
  snapshot_listings_.spawn(list_snapshots(record));
}

// The leader answers only if the adoption has been applied.
Task<> GatewayStandIn::list_snapshots(wire::VolumeRecord former_record) {
  wire::SyncSnapshotsRequest request;
  request.set_volume(former_record.id());
  request.set_journal(journal_.id());
  request.set_epoch(former_record.epoch() + 1);
  (void)co_await call_until_answered(kSyncSnapshots, request, kSnapshotRetryDelay);
  runtime_.count_event("gateway.snapshots_listed");
}

}  // namespace strew::control_bench
