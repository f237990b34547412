#include "controller/control_log/node_directory.h"

namespace strew {
namespace {

constexpr Duration kEntryLifetime = 10s;
constexpr size_t kMaxNodeCount = 65'536;

}  // namespace

void NodeDirectory::record_heartbeat(const wire::NodeHeartbeatRequest& request) {
  if (entries_.size() >= kMaxNodeCount && list_nodes().size() >= kMaxNodeCount) return;
  Entry& entry = entries_[request.address()] = {.machine_name = request.machine_name(),
                                                .cluster_id = request.cluster_id(),
                                                .control_version = request.control_version(),
                                                .reported_at = runtime_.now()};
  for (const wire::NodeHeartbeatRequest::Disk& disk : request.disks()) {
    if (disk.control_log_bytes() != 0 && disk.failure().empty()) entry.control_log_disks.insert(disk.uuid());
  }
}

const std::map<std::string, NodeDirectory::Entry>& NodeDirectory::list_nodes() {
  std::erase_if(entries_,
                [&](const auto& entry) { return entry.second.reported_at + kEntryLifetime < runtime_.now(); });
  return entries_;
}

std::optional<std::string> NodeDirectory::find_address(const std::string& disk) {
  std::optional<std::string> latest_address;
  TimePoint latest_time = TimePoint::min();
  for (const auto& [address, entry] : list_nodes()) {
    if (!entry.control_log_disks.contains(disk) || entry.reported_at < latest_time) continue;
    latest_address = address;
    latest_time = entry.reported_at;
  }
  return latest_address;
}

}  // namespace strew
