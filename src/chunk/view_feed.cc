#include "chunk/view_feed.h"

#include "protocol/view_methods.h"

namespace strew {

Task<Result<wire::GetClusterViewResponse>> ViewFeed::fetch_next_reply() {
  CO_ASSIGN_OR_RETURN(wire::GetClusterViewResponse reply, co_await controller_.call(kGetClusterView, cursor_));
  if (reply.needs_disk_digests()) {
    wire::GetClusterViewRequest request = cursor_;
    request.mutable_disk_digests()->Add(disk_digests_.begin(), disk_digests_.end());
    CO_ASSIGN_OR_RETURN(reply, co_await controller_.call(kGetClusterView, std::move(request)));
  }
  if (reply.disk_pages_size() != reply.disk_digests_size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "the cluster view has {} disk_pages, but {} disk_digests",
                         reply.disk_pages_size(), reply.disk_digests_size());
  }
  co_return reply;
}

void ViewFeed::advance_past(const wire::GetClusterViewResponse& reply) {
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
