#include "chunk/disk_monitor.h"

namespace strew {
namespace {

constexpr uint32_t kLateReadsPerStall = 3;
// About the age of the controller's figure: a node heartbeat plus a poll.
constexpr Duration kUsedBytesLifetime = 1s;
constexpr uint64_t kMinReadWindowBytes = 4 * kKiB;
constexpr uint64_t kInitialReadWindowBytes = 32 * kKiB;

}  // namespace

bool DiskMonitor::is_avoided(DiskId disk, Access access, TimePoint now) const {
  const auto entry = observations_.find(disk);
  return entry != observations_.end() && entry->second.avoidances[std::to_underlying(access)].is_active(now);
}

bool DiskMonitor::has_missed_read(DiskId disk) const {
  const auto entry = observations_.find(disk);
  if (entry == observations_.end()) return false;
  return entry->second.late_read_count > 0 || entry->second.avoidances[std::to_underlying(Access::kRead)].has_started();
}

bool DiskMonitor::is_unresponsive(DiskId disk) const {
  const auto entry = observations_.find(disk);
  return !is_up(disk) && entry != observations_.end() && runtime_.now() < entry->second.unresponsive_expiry;
}

uint64_t DiskMonitor::estimate_used_bytes(const wire::DiskInfo& disk, TimePoint now) const {
  const auto entry = observations_.find(DiskId{disk.id()});
  if (entry == observations_.end()) return disk.used_bytes();
  const Observation& observation = entry->second;
  return (now < observation.used_bytes_expiry ? observation.used_bytes : disk.used_bytes()) + observation.pending_bytes;
}

void DiskMonitor::record_success(DiskId disk, Access access) {
  Observation& observation = observations_[disk];
  observation.avoidances[std::to_underlying(access)] = {};
  if (access == Access::kRead) observation.late_read_count = 0;
}

void DiskMonitor::record_stall(DiskId disk, Access access) {
  Avoidance& avoidance = observations_[disk].avoidances[std::to_underlying(access)];
  if (avoidance.try_start(runtime_.now(), settings_.min_avoidance, settings_.max_avoidance)) {
    runtime_.count_event("chunk.disk_avoided");
  }
}

void DiskMonitor::record_late_read(DiskId disk) {
  if (++observations_[disk].late_read_count >= kLateReadsPerStall) record_stall(disk, Access::kRead);
}

void DiskMonitor::record_error(DiskId disk, const Error& error) {
  if (error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kTimeout && error.code != ErrorCode::kIo &&
      error.code != ErrorCode::kUnauthenticated) {
    return;
  }
  record_stall(disk, Access::kRead);
  record_stall(disk, Access::kWrite);
}

void DiskMonitor::record_background_timeout(DiskId disk) {
  observations_[disk].unresponsive_expiry = runtime_.now() + settings_.background_timeout;
}

void DiskMonitor::record_used_bytes(DiskId disk, uint64_t used_bytes) {
  Observation& observation = observations_[disk];
  observation.used_bytes = used_bytes;
  observation.used_bytes_expiry = runtime_.now() + kUsedBytesLifetime;
}

RequestWindow& DiskMonitor::get_read_window(DiskId disk) {
  return read_windows_.try_emplace(disk, kMinReadWindowBytes, kInitialReadWindowBytes).first->second;
}

}  // namespace strew
