#include "node/repair/repair_context.h"

#include "base/scope_exit.h"
#include "chunk/fragment_requests.h"
#include "protocol/node_methods.h"

namespace strew {
namespace {

constexpr Duration kIdlePeriod = 10s;
// A Clay repair then reads at most 2.75 / (1 - 1 / 16) = 2.93 bytes per byte.
constexpr size_t kReadBytesPerHedgedByte = 16;
// All reads of a batch go to 11 disks, so a link needs many batches in progress. Larger ones also arrive in bursts that
// delay client requests (journal/design/yielding-bulk-threads.md).
constexpr size_t kMinBatchesPerBudget = 16;

}  // namespace

RepairContext::RepairContext(Runtime& runtime, RpcClient& rpc, LocalFragmentService& local_disks,
                             const RepairSettings& settings)
    : runtime_(runtime), rpc_(rpc), local_disks_(local_disks), settings_(settings) {}

CallOptions RepairContext::make_options(wire::TrafficClass traffic_class, BufferChain payload) const {
  return {.timeout = settings_.transfer_timeout,
          .channel = Channel::kBackground,
          .payload = std::move(payload),
          .priority = to_priority(traffic_class)};
}

void RepairContext::count_reads(uint32_t machine, uint32_t disk_id, int increment) {
  const MutexLock lock(mutex_);
  reads_by_machine_[machine] += increment;
  reads_by_disk_[disk_id] += increment;
}

Task<Result<Buffer>> RepairContext::read_fragments(const wire::DiskInfo& disk,
                                                   const wire::ReadFragmentRequest& request) {
  if (request.traffic_class() != wire::TRAFFIC_SCRUB &&
      idle_start_time_.exchange(runtime_.now() + kIdlePeriod) < runtime_.now()) {
    runtime_.get_logger().info("repair_reads_started");
  }
  count_reads(disk.machine(), disk.id(), 1);
  const ScopeExit end_read([this, machine = disk.machine(), id = disk.id()] { count_reads(machine, id, -1); });
  CO_ASSIGN_OR_RETURN(const Message<wire::Empty> reply, co_await rpc_.call(kReadFragment, disk.address(), request,
                                                                           make_options(request.traffic_class(), {})));
  unreported_received_bytes_ += get_total_size(reply.payload);
  runtime_.count_event("repair.read_bytes", get_total_size(reply.payload));
  const MutexLock lock(mutex_);
  batch_sizer_.record_read(runtime_.now(), get_total_size(reply.payload));
  hedge_budget_bytes_ = std::min(hedge_budget_bytes_ + get_total_size(reply.payload) / kReadBytesPerHedgedByte,
                                 settings_.max_hedge_budget_bytes);
  co_return flatten(reply.payload);
}

FragmentSet RepairContext::find_local_members(const Layout& layout) const {
  assert_main_thread();
  FragmentSet members;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    members[index] = local_disks_.has_disk(std::to_underlying(layout[index]));
  }
  return members;
}

Task<PendingWrite> RepairContext::start_write(const wire::DiskInfo& disk, bool is_local,
                                              Message<wire::WriteFragmentRequest> request) {
  if (!is_local) {
    co_return [this, &disk, owned = std::move(request)] {
      CallOptions options = make_options(owned.body.traffic_class(), owned.payload);
      options.is_payload_ciphertext = owned.is_payload_ciphertext;
      return rpc_.call(kWriteFragment, disk.address(), owned.body, std::move(options));
    };
  }
  const TimePoint deadline = runtime_.now() + settings_.transfer_timeout;
  Result<PendingWrite> pending = co_await await_with_deadline(local_disks_.start_write(std::move(request)), deadline);
  co_return [this, owned = std::move(pending)]() mutable -> Task<Result<Message<wire::WriteFragmentResponse>>> {
    if (!owned) co_return std::unexpected(owned.error());
    co_return co_await await_with_deadline((*owned)(), runtime_.now() + settings_.transfer_timeout);
  };
}

size_t RepairContext::get_load(const wire::DiskInfo& disk) {
  const MutexLock lock(mutex_);
  return reads_by_machine_[disk.machine()] + reads_by_disk_[disk.id()];
}

size_t RepairContext::count_reads_in_progress() {
  const MutexLock lock(mutex_);
  size_t read_count = 0;
  for (const auto& [machine, count] : reads_by_machine_) read_count += count;
  return read_count;
}

size_t RepairContext::get_max_batch_bytes() {
  const MutexLock lock(mutex_);
  return std::min(batch_sizer_.get_batch_bytes(runtime_.now()), settings_.memory_bytes / kMinBatchesPerBudget);
}

void RepairContext::update_disk(const wire::DiskInfo& disk) {
  const MutexLock lock(mutex_);
  if (disk.is_slow() || disk.state() == wire::DISK_SUSPECT || disk.state() == wire::DISK_FAILED) {
    impaired_disks_.insert(disk.id());
  } else {
    impaired_disks_.erase(disk.id());
  }
}

bool RepairContext::is_impaired(const wire::DiskInfo& disk) {
  const MutexLock lock(mutex_);
  return impaired_disks_.contains(disk.id());
}

void RepairContext::move_observations_to(wire::TransferReport& report) {
  report.set_repair_received_bytes(unreported_received_bytes_.exchange(0));
  const MutexLock lock(mutex_);
  for (const uint32_t disk : std::exchange(unreported_late_disks_, {})) report.add_late_disks(disk);
}

bool RepairContext::try_avoid_disk(const wire::DiskInfo& disk, size_t extra_bytes) {
  const auto is_in = [&](const absl::flat_hash_map<uint32_t, Avoidance>& disks) {
    const auto entry = disks.find(disk.id());
    return entry != disks.end() && entry->second.is_active(runtime_.now());
  };
  const MutexLock lock(mutex_);
  return impaired_disks_.contains(disk.id()) || is_in(unreachable_disks_) ||
         (is_in(late_disks_) && try_take_hedge_bytes(extra_bytes));
}

void RepairContext::record_unreachable_disk(const wire::DiskInfo& disk, TimePoint start_time) {
  const MutexLock lock(mutex_);
  start_avoidance(unreachable_disks_, disk, start_time);
}

void RepairContext::record_late_disk(const wire::DiskInfo& disk, TimePoint start_time) {
  const MutexLock lock(mutex_);
  start_avoidance(late_disks_, disk, start_time);
}

void RepairContext::start_avoidance(absl::flat_hash_map<uint32_t, Avoidance>& disks, const wire::DiskInfo& disk,
                                    TimePoint start_time) {
  if (rpc_.get_handshake_end_time(disk.address(), Channel::kBackground) <= start_time) {
    unreported_late_disks_.insert(disk.id());
  }
  disks[disk.id()].try_start(runtime_.now(), settings_.min_source_avoidance, settings_.max_source_avoidance);
}

bool RepairContext::try_spend_hedge_budget(size_t extra_bytes) {
  const MutexLock lock(mutex_);
  return try_take_hedge_bytes(extra_bytes);
}

bool RepairContext::try_take_hedge_bytes(size_t extra_bytes) {
  if (hedge_budget_bytes_ < extra_bytes) return false;
  hedge_budget_bytes_ -= extra_bytes;
  return true;
}

void RepairContext::clear_avoidance(const wire::DiskInfo& disk) {
  const MutexLock lock(mutex_);
  unreachable_disks_.erase(disk.id());
  late_disks_.erase(disk.id());
}

}  // namespace strew
