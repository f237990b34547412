#include "chunk/cluster_view.h"

#include <algorithm>

#include "protocol/conversions.h"

namespace strew {

ClusterView::ClusterView(Runtime& runtime, ControllerClient& controller, Duration poll_interval)
    : runtime_(runtime), controller_(controller), poll_interval_(poll_interval) {}

Task<> ClusterView::run() {
  bool was_current = true;
  while (true) {
    const Result<> result = co_await refresh();
    if (!result) runtime_.count_event("view.poll_failed");
    if (!result && was_current) runtime_.get_logger().warn("cluster_view_stale error={:?}", result.error().message);
    was_current = result.has_value();
    co_await sleep_for(poll_interval_);
  }
}

Task<> ClusterView::wait_until_loaded() { co_await is_loaded_.wait(); }

Task<Result<>> ClusterView::refresh() {
  // A fetch that is already running may have missed a change, so only a later one counts.
  const uint64_t needed_fetch = started_fetch_count_ + 1;
  const Semaphore::Permit permit = co_await fetch_lock_.acquire();
  if (last_finished_fetch_ < needed_fetch) {
    ++started_fetch_count_;
    last_fetch_result_ = co_await fetch_changes();
    last_finished_fetch_ = started_fetch_count_;
  }
  co_return last_fetch_result_;
}

const wire::DiskInfo* ClusterView::find_disk(DiskId id) const {
  const auto entry = disks_.find(id);
  return entry == disks_.end() ? nullptr : &entry->second;
}

void ClusterView::apply_range(const Range& range) { map_.apply(range); }

Task<Result<>> ClusterView::fetch_changes() {
  while (true) {
    CO_ASSIGN_OR_RETURN(const wire::GetClusterViewResponse changes,
                        co_await controller_.call(kGetClusterView, cursor_));
    CO_RETURN_IF_ERROR(apply_changes(changes));
    if (!changes.has_more()) break;
  }
  if (map_.is_complete()) is_loaded_.set();
  co_return {};
}

Result<> ClusterView::apply_changes(const wire::GetClusterViewResponse& changes) {
  for (const wire::DiskInfo& disk : changes.disks()) disks_[DiskId{disk.id()}] = disk;
  const ptrdiff_t up_count =
      std::ranges::count_if(disks_, [](const auto& entry) { return entry.second.state() == wire::DISK_UP; });
  journals_per_disk_ = static_cast<double>(changes.journal_count() * kFragmentCount) /
                       static_cast<double>(std::max<size_t>(up_count, kFragmentCount));
  cursor_.set_term(changes.term());
  cursor_.set_disk_cursor(changes.disk_cursor());
  // The cursor is not the map's version, which apply_range can raise past changes that are still to be fetched.
  for (const wire::Range& message : changes.ranges()) {
    ASSIGN_OR_RETURN(const Range range, from_wire(message));
    map_.apply(range);
    cursor_.set_range_version(std::max(cursor_.range_version(), range.version));
  }
  return {};
}

}  // namespace strew
