#include "bench/control/gateway_stand_in.h"

#include "base/version.h"
#include "chunk/cluster_view.h"
#include "journal/lane_set.h"
#include "protocol/journal_methods.h"
#include "protocol/latency_buckets.h"
#include "protocol/volume_methods.h"

namespace strew::control_bench {
namespace {

// These are a real gateway's.
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kHeartbeatTimeout = 1s;
constexpr Duration kCatalogInterval = 500ms;
constexpr Duration kLaneRefreshInterval = 20s;

}  // namespace

template <typename Request, typename Response>
Task<Response> GatewayStandIn::call_until_answered(Method<Request, Response> method, Request request) {
  for (;; co_await sleep_for(kRetryDelay)) {
    Result<Response> response = co_await controller_.call(method, request);
    if (response) co_return std::move(*response);
    runtime_.count_event("gateway.call_failed");
  }
}

Task<> GatewayStandIn::run() {
  TaskScope tasks(runtime_);
  co_await sleep_for(runtime_.generate_random() % 1000 * 1ms);
  tasks.spawn(has_view_ ? follow_view() : discard_view_changes());
  co_await view_loaded_.wait();
  wire::OpenJournalRequest request;
  request.set_gateway_name(fmt::format("gateway{}", index_));
  request.set_address(fmt::format("unix:/nonexistent/gateway{}", index_));
  request.set_gateway_id(index_ + 1);
  request.set_request_id(runtime_.generate_random());
  journal_ = co_await call_until_answered(kOpenJournal, request);
  move_batcher_.emplace(runtime_, controller_, JournalId{journal_.id()});
  runtime_.count_event("gateway.journal_opened");
  tasks.spawn(send_heartbeats());
  tasks.spawn(follow_catalog());
  co_await heartbeat_answered_.wait();
  co_await takeovers_.join();
  co_await open_volumes();
  runtime_.count_event("gateway.serving");
  co_await refresh_lanes();
}

Task<> GatewayStandIn::follow_view() {
  ClusterView view(runtime_, rpc_, controller_);
  TaskScope polls(runtime_);
  polls.spawn(view.run());
  co_await view.wait_until_loaded();
  fleet_.map_loaded.set();
  view_loaded_.set();
  co_await polls.join();
}

Task<> GatewayStandIn::discard_view_changes() {
  for (ViewFeed feed(controller_);;) {
    if (const auto reply = co_await feed.fetch_next_reply()) {
      runtime_.count_event("view.received_bytes", reply->changes().size());
      feed.advance_past(*reply);
      if (!reply->relay_routes().empty()) co_await fleet_.map_loaded.wait();
      feed.skip_ranges(reply->relayed_version());
      if (reply->has_more()) continue;
      if (!reply->is_deferred()) view_loaded_.set();
    }
    co_await sleep_for(controller_.get_poll_interval());
  }
}

wire::GatewayHeartbeatRequest GatewayStandIn::make_heartbeat(const wire::GatewayHeartbeatResponse& previous_reply) {
  wire::GatewayHeartbeatRequest request;
  request.set_journal(journal_.id());
  request.set_nbd_address("unix:/run/strew/nbd.sock");
  request.set_version(get_version());
  request.set_is_writable(true);
  request.set_term(previous_reply.term());
  request.set_catalog_cursor(previous_reply.catalog_cursor());
  request.set_client_report_number(++report_number_);
  request.set_has_all_clients(previous_reply.needs_all_clients());
  for (const wire::Lane::Member& member : journal_.lanes(0).members()) request.add_journal_disks(member.disk());
  wire::GatewayIoTotals& totals = *request.mutable_io_totals();
  totals.mutable_reads()->mutable_bucket_counts()->Resize(kLatencyBucketBounds.size() + 1, 1000 * report_number_);
  *totals.mutable_writes() = totals.reads();
  if (runtime_.now() < next_rate_time_ && !request.has_all_clients()) return request;
  next_rate_time_ = runtime_.now() + 1s;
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

Task<> GatewayStandIn::send_heartbeats() {
  for (wire::GatewayHeartbeatResponse previous;; co_await sleep_for(controller_.get_poll_interval())) {
    const auto reply = co_await controller_.call(kGatewayHeartbeat, make_heartbeat(previous), kHeartbeatTimeout);
    if (has_error(reply, ErrorCode::kFenced)) co_return runtime_.count_event("gateway.fenced");
    if (!reply) continue;
    if (previous.term() != 0 && previous.term() != reply->term()) runtime_.count_event("gateway.term_changed");
    if (reply->has_catalog_changes()) catalog_changed_.set();
    for (const wire::JournalRecord& record : reply->journals_to_recover()) {
      if (started_takeovers_.insert(record.id()).second) takeovers_.spawn(take_over_journal(record));
    }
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
    co_await sleep_for(kLaneRefreshInterval);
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
  const std::vector<wire::VolumeRecord> volumes = co_await list_volumes(record.id());
  co_await sleep_for(kLeaseDuration);
  wire::DecideJournalRequest request;
  request.set_journal(record.id());
  request.set_caller_journal(journal_.id());
  (void)co_await call_until_answered(kDecideJournal, request);
  TaskScope adoptions(runtime_);
  for (const wire::VolumeRecord& volume : volumes) adoptions.spawn(adopt_volume(volume));
  co_await adoptions.join();
}

Task<> GatewayStandIn::adopt_volume(wire::VolumeRecord record) {
  catalog_changed_.set();
  wire::MoveVolumesRequest::Move move;
  move.set_volume(record.id());
  move.set_from_journal(record.journal());
  move.set_from_epoch(record.epoch());
  move.set_to_journal(journal_.id());
  while (!co_await move_batcher_->request_move(move)) co_await sleep_for(kRetryDelay);
  catalog_changed_.set();
  // The leader answers this only if the move has been applied.
  wire::SyncSnapshotsRequest listing;
  listing.set_volume(record.id());
  listing.set_journal(journal_.id());
  listing.set_epoch(record.epoch() + 1);
  (void)co_await call_until_answered(kSyncSnapshots, listing);
  volumes_.insert(record.id());
  runtime_.count_event("gateway.volume_adopted");
}

// All guests connect once the volumes are adopted.
Task<> GatewayStandIn::open_volumes() {
  wire::ReportClientsRequest report;
  report.set_gateway_name(journal_.gateway_name());
  report.set_gateway_id(index_ + 1);
  report.set_start_id(runtime_.generate_random());
  report.set_sequence(1);
  std::vector<Task<wire::LocateVolumeResponse>> lookups;
  for (const uint32_t volume : volumes_) {
    wire::LocateVolumeRequest lookup;
    lookup.set_name(fmt::format("volume{}", volume));
    lookups.push_back(call_until_answered(kLocateVolume, lookup));
    wire::ReportClientsRequest::Client& client = *report.add_clients();
    client.set_volume(volume);
    client.set_identity(fmt::format("process {}", runtime_.generate_random() % 100'000));
  }
  (void)co_await await_all(std::move(lookups));
  (void)co_await call_until_answered(kReportClients, report);
}

}  // namespace strew::control_bench
