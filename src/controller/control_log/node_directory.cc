#include "controller/control_log/node_directory.h"

namespace strew {
namespace {

constexpr Duration kEntryLifetime = 10s;
constexpr size_t kMaxNodeCount = 65'536;
constexpr size_t kMaxJournalCount = 262'144;

}  // namespace

void NodeDirectory::record_heartbeat(const wire::NodeHeartbeatRequest& request) {
  if (entries_.size() >= kMaxNodeCount && list_nodes().size() >= kMaxNodeCount) return;
  Entry& entry = entries_[request.address()] = {.machine_name = request.machine_name(),
                                                .cluster_id = request.cluster_id(),
                                                .start_id = request.start_id(),
                                                .control_version = request.control_version(),
                                                .reported_at = runtime_.now()};
  for (const wire::NodeHeartbeatRequest::Disk& disk : request.disks()) {
    if (disk.control_log_bytes() != 0 && disk.failure().empty()) entry.control_log_disks.insert(disk.uuid());
    entry.has_loading_disk |= !disk.loading_uuid().empty() && !disk.is_slow();
  }
}

const std::map<std::string, NodeDirectory::Entry>& NodeDirectory::list_nodes() {
  std::erase_if(entries_,
                [&](const auto& entry) { return entry.second.reported_at + kEntryLifetime < runtime_.now(); });
  return entries_;
}

void NodeDirectory::record_gateway_heartbeat(uint64_t journal) {
  if (gateway_report_times_.size() >= kMaxJournalCount) gateway_report_times_.clear();
  gateway_report_times_[journal] = runtime_.now();
}

bool NodeDirectory::has_gateway_reported(uint64_t journal) const {
  const auto entry = gateway_report_times_.find(journal);
  return entry != gateway_report_times_.end() && entry->second + kEntryLifetime >= runtime_.now();
}

}  // namespace strew
