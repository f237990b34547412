#include "chunk/cluster_view.h"

#include <algorithm>

#include "chunk/map_relay.h"
#include "chunk/node_relay.h"
#include "protocol/conversions.h"
#include "protocol/view_methods.h"
#include "rpc/frame_stream.h"

namespace strew {
namespace {

constexpr size_t kMaxPagesInFlight = 8;
// After a power loss all gateways fetch the same pages in the same order, so the leader's latency sets their pace.
constexpr size_t kMaxFirstLoadPagesInFlight = 32;
constexpr Duration kSharedLoadPollInterval = 10ms;

}  // namespace

ClusterView::ClusterView(Runtime& runtime, RpcClient& rpc, ControllerClient& controller,
                         std::shared_ptr<DataKeyStore> data_key_store, std::shared_ptr<SharedMap> map)
    : runtime_(runtime),
      rpc_(rpc),
      controller_(controller),
      map_(map ? std::move(map) : std::make_shared<SharedMap>()),
      data_keys_(rpc, controller, std::move(data_key_store)) {}

Task<> ClusterView::run() {
  while (!loads_map_ && !map_->is_complete()) co_await sleep_for(kSharedLoadPollInterval);
  bool was_current = true;
  while (true) {
    const Result<> result = co_await refresh();
    if (!result) runtime_.count_event("view.poll_failed");
    if (!result && was_current) runtime_.get_logger().warn("cluster_view_stale error={:?}", result.error().message);
    was_current = result.has_value();
    co_await feed_.wait_until_poll_is_due();
  }
}

Task<> ClusterView::wait_until_loaded() { co_await is_loaded_.wait(); }

Task<Result<>> ClusterView::refresh() {
  // A fetch that is already running may have missed a change, so only a later one counts.
  const uint64_t needed_fetch = started_fetch_count_ + 1;
  const Semaphore::Permit permit = co_await fetch_lock_.acquire();
  if (last_finished_fetch_ < needed_fetch) {
    ++started_fetch_count_;
    const TimePoint start_time = runtime_.now();
    last_fetch_result_ = co_await fetch_changes();
    if (last_fetch_result_) refresh_time_ = start_time;
    last_finished_fetch_ = started_fetch_count_;
  }
  co_return last_fetch_result_;
}

ViewFeed::Poll ClusterView::begin_poll(wire::GetClusterViewRequest& request) {
  share_range_version();
  return feed_.begin_poll(request);
}

void ClusterView::finish_poll(const ViewFeed::Poll& poll, const wire::GetClusterViewResponse& reply) {
  const bool is_fetching = last_finished_fetch_ != started_fetch_count_;
  if (is_fetching || !feed_.finish_poll(poll, reply)) return;
  last_fetch_result_ = apply_reply(reply);
  if (!last_fetch_result_) return;
  if (reply.has_data_key_digest()) data_keys_.start_sync(reply.data_key_digest());
  refresh_time_ = std::max(refresh_time_, poll.start_time);
}

void ClusterView::share_range_version() { feed_.skip_ranges(map_->merge_fetched_version(feed_.get_range_version())); }

const wire::DiskInfo* ClusterView::find_disk(DiskId id) const {
  const auto entry = disks_.find(id);
  return entry == disks_.end() ? nullptr : &entry->second;
}

void ClusterView::apply_range(const Range& range) { map_->apply(range); }

// Fragments keep moving while only this process is cut off from the controllers. So from the second failure on, the
// changes come through a node. The result stays that of the direct call.
Task<Result<>> ClusterView::fetch_changes() {
  Result<> direct_result;
  while (true) {
    share_range_version();
    Result<wire::GetClusterViewResponse> fetched;
    if (direct_result) fetched = co_await feed_.fetch_next_reply();
    if (!fetched) direct_result = std::unexpected(fetched.error());
    if (has_error(direct_result, ErrorCode::kUnavailable) && !last_fetch_result_) {
      wire::GetClusterViewRequest request;
      request.set_range_version(feed_.get_range_version());
      fetched = co_await query_through_node(runtime_, rpc_, *this, kGetClusterView, request);
    }
    if (!fetched) co_return direct_result;
    const wire::GetClusterViewResponse& reply = *fetched;
    CO_RETURN_IF_ERROR(apply_reply(reply));
    if (reply.is_deferred()) co_return make_error(ErrorCode::kBusy, "the leader is sending the view to other gateways");
    if (!reply.relay_routes().empty()) CO_RETURN_IF_ERROR(co_await fetch_relayed_pages(reply));
    if (reply.has_more()) continue;
    if (reply.has_data_key_digest() && is_loaded()) data_keys_.start_sync(reply.data_key_digest());
    if (reply.has_data_key_digest() && !is_loaded()) {
      CO_RETURN_IF_ERROR(co_await data_keys_.sync_keys(reply.data_key_digest()));
    }
    break;
  }
  if (map_->is_complete()) is_loaded_.set();
  co_return direct_result;
}

Task<Result<>> ClusterView::fetch_relayed_pages(const wire::GetClusterViewResponse& reply) {
  auto routes = reply.relay_routes();
  const uint64_t version_count = std::max<uint64_t>(reply.page_version_count(), 1);
  uint64_t complete_version = reply.relayed_version();
  Result<> result;
  const auto fetch_page = [&](uint64_t page_index) -> Task<> {
    auto& route = *routes[static_cast<int>(page_index % routes.size())].mutable_addresses();
    wire::GetMapPageRequest request;
    request.set_term(reply.term());
    request.set_after_version(page_index * version_count);
    request.set_last_version(std::min(request.after_version() + version_count, reply.relayed_version()));
    *request.mutable_relay_addresses() = route;
    const Result<wire::GetMapPageResponse> page = co_await fetch_map_page(rpc_, controller_, request);
    route = request.relay_addresses();
    const Result<> applied = page ? apply_changes(page->changes()) : std::unexpected(page.error());
    if (applied) co_return;
    result = applied;
    complete_version = std::min(complete_version, request.after_version());
  };
  TaskScope fetches(runtime_);
  for (uint64_t index = feed_.get_range_version() / version_count; index * version_count < complete_version; ++index) {
    fetches.spawn(fetch_page(index));
    co_await fetches.join((is_loaded() ? kMaxPagesInFlight : kMaxFirstLoadPagesInFlight) - 1);
  }
  co_await fetches.join();
  feed_.skip_ranges(complete_version);
  share_range_version();
  co_return result;
}

Result<> ClusterView::apply_reply(const wire::GetClusterViewResponse& reply) {
  RETURN_IF_ERROR(apply_changes(reply.changes()));
  feed_.advance_past(reply);
  share_range_version();
  runtime_.get_version_gate().record_active_version(reply.active_cluster_version());
  journals_per_disk_ = static_cast<double>(reply.journal_count() * kFragmentCount) /
                       static_cast<double>(std::max(up_disk_count_, kFragmentCount));
  return {};
}

Result<> ClusterView::apply_changes(const std::string& encoded_changes) {
  wire::ClusterViewChanges changes;
  RETURN_IF_ERROR(parse_body(to_bytes(encoded_changes), changes));
  for (const wire::DiskInfo& disk : changes.disks()) {
    const auto [entry, is_new] = disks_.try_emplace(DiskId{disk.id()});
    if (!is_new && entry->second.state() == wire::DISK_UP) --up_disk_count_;
    if (disk.state() == wire::DISK_UP) ++up_disk_count_;
    entry->second = disk;
  }
  for (const wire::Range& message : changes.ranges()) {
    ASSIGN_OR_RETURN(const Range range, from_wire(message));
    map_->apply(range);
  }
  return {};
}

}  // namespace strew
