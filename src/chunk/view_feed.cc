#include "chunk/view_feed.h"

#include "chunk/map_relay.h"
#include "protocol/view_methods.h"
#include "rpc/frame_stream.h"

namespace strew {

Task<Result<wire::GetClusterViewResponse>> ViewFeed::fetch_next_reply() {
  ++event_count_;
  wire::GetClusterViewRequest request = cursor_;
  request.set_accepts_relayed_disks(true);
  CO_ASSIGN_OR_RETURN(wire::GetClusterViewResponse reply, co_await controller_.call(kGetClusterView, request));
  if (reply.needs_disk_digests()) {
    request.mutable_disk_digests()->Add(disk_digests_.begin(), disk_digests_.end());
    CO_ASSIGN_OR_RETURN(reply, co_await controller_.call(kGetClusterView, std::move(request)));
  }
  if (reply.relayed_disk_cursor() != 0) {
    CO_ASSIGN_OR_RETURN(const wire::GetClusterViewResponse table, co_await fetch_relayed_disks(reply));
    reply.MergeFrom(table);
  }
  if (reply.disk_pages_size() != reply.disk_digests_size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "the cluster view has {} disk_pages, but {} disk_digests",
                         reply.disk_pages_size(), reply.disk_digests_size());
  }
  co_return reply;
}

Task<Result<wire::GetClusterViewResponse>> ViewFeed::fetch_relayed_disks(const wire::GetClusterViewResponse& reply) {
  wire::GetMapPageRequest request;
  request.set_term(reply.term());
  request.set_disk_cursor(reply.relayed_disk_cursor());
  *request.mutable_relay_addresses() = reply.disk_route().addresses();
  CO_ASSIGN_OR_RETURN(const wire::GetMapPageResponse page, co_await fetch_map_page(rpc_, controller_, request));
  wire::GetClusterViewResponse table;
  CO_RETURN_IF_ERROR(parse_body(to_bytes(page.disk_table()), table));
  if (table.term() == reply.term() && table.disk_cursor() >= reply.relayed_disk_cursor()) co_return table;
  co_return make_error(ErrorCode::kInvalidArgument,
                       "the relayed disk table has term {} and cursor {}; expected {} and {}", table.term(),
                       table.disk_cursor(), reply.term(), reply.relayed_disk_cursor());
}

Task<> ViewFeed::wait_until_poll_is_due() {
  Runtime& runtime = rpc_.get_runtime();
  incomplete_poll_.reset();
  next_poll_time_ = runtime.now() + controller_.get_poll_interval();
  while (runtime.now() < next_poll_time_ && !co_await incomplete_poll_.wait(next_poll_time_)) continue;
}

ViewFeed::Poll ViewFeed::begin_poll(wire::GetClusterViewRequest& request) {
  request = cursor_;
  // The leader then leaves a large part of the table out.
  request.set_accepts_relayed_disks(true);
  return {rpc_.get_runtime().now(), event_count_};
}

bool ViewFeed::finish_poll(const Poll& poll, const wire::GetClusterViewResponse& reply) {
  // The reply may be older than what a fetch has brought meanwhile.
  if (poll.event_count != event_count_) return false;
  if (!reply.has_disk_cursor() || reply.has_more() || reply.is_deferred() ||
      reply.disk_pages_size() != reply.disk_digests_size()) {
    incomplete_poll_.set();
    return false;
  }
  next_poll_time_ = rpc_.get_runtime().now() + controller_.get_poll_interval() * 3 / 2;
  return true;
}

void ViewFeed::advance_past(const wire::GetClusterViewResponse& reply) {
  ++event_count_;
  controller_.set_journal_count(reply.journal_count());
  skip_ranges(reply.range_version());
  if (!reply.has_disk_cursor()) return;
  cursor_.set_term(reply.term());
  cursor_.set_disk_cursor(reply.disk_cursor());
  for (int index = 0; index < reply.disk_pages_size(); ++index) {
    const size_t page_index = reply.disk_pages(index);
    disk_digests_.resize(std::max(disk_digests_.size(), page_index + 1));
    disk_digests_[page_index] = reply.disk_digests(index);
  }
}

}  // namespace strew
