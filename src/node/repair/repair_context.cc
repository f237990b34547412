#include "node/repair/repair_context.h"

#include "base/scope_exit.h"
#include "chunk/fragment_requests.h"

namespace strew {
namespace {

constexpr Duration kFirstBusyBackoff = 20ms;
constexpr Duration kMaxBusyBackoff = 2s;
constexpr Duration kIdlePeriod = 10s;

size_t get_count(const std::map<uint32_t, size_t>& counts, uint32_t key) {
  const auto entry = counts.find(key);
  return entry == counts.end() ? 0 : entry->second;
}

}  // namespace

RepairContext::RepairContext(Runtime& runtime, RpcClient& rpc, LocalFragmentService& local_disks,
                             const RepairSettings& settings)
    : runtime_(runtime),
      rpc_(rpc),
      local_disks_(local_disks),
      settings_(settings),
      read_budget_([this] { return get_read_budget_bytes(); }),
      write_budget_(settings.write_budget_bytes),
      urgent_write_budget_(settings.write_budget_bytes),
      local_calls_(runtime) {}

// A write of TRAFFIC_REPAIR_1_LOST may wait for GC while it holds its budget, so more urgent ones have their own.
Semaphore& RepairContext::get_write_budget(wire::TrafficClass traffic_class) {
  const bool is_urgent = traffic_class == wire::TRAFFIC_REPAIR_3_LOST || traffic_class == wire::TRAFFIC_REPAIR_2_LOST;
  return is_urgent ? urgent_write_budget_ : write_budget_;
}

// Like a remote handler, a local one runs to completion when its caller times out or is cancelled.
template <typename T>
Task<Result<T>> RepairContext::call_local(Task<Result<T>> handler) {
  struct Outcome {
    Result<T> result = make_error(ErrorCode::kTimeout, "a local disk did not answer");
    Event finished;
  };
  const auto outcome = std::make_shared<Outcome>();
  local_calls_.spawn([outcome, owned = std::move(handler)]() mutable -> Task<> {
    outcome->result = co_await owned;
    outcome->finished.set();
  });
  co_await outcome->finished.wait(runtime_.now() + settings_.transfer_timeout);
  co_return std::move(outcome->result);
}

CallOptions RepairContext::make_options(wire::TrafficClass traffic_class, BufferChain payload) const {
  return {.timeout = settings_.transfer_timeout,
          .channel = Channel::kBackground,
          .payload = std::move(payload),
          .priority = to_priority(traffic_class)};
}

size_t RepairContext::get_read_budget_bytes() const {
  return settings_.read_budget_bytes *
         (rpc_.get_link().ingress.is_overloaded() ? settings_.overload_read_budget_factor : 1);
}

Task<> RepairContext::wait_for_rate_limit(size_t size_bytes) {
  const TimePoint start_time = std::max(next_read_time_, runtime_.now());
  next_read_time_ = start_time + Duration(1s) * size_bytes / settings_.max_read_bytes_per_second;
  co_await sleep_until(start_time);
}

Task<Result<Buffer>> RepairContext::read_fragment(const wire::DiskInfo& disk, Chunk chunk, size_t fragment_index,
                                                  BlockRuns runs, wire::TrafficClass traffic_class) {
  if (traffic_class != wire::TRAFFIC_SCRUB &&
      std::exchange(idle_start_time_, runtime_.now() + kIdlePeriod) < runtime_.now()) {
    runtime_.get_logger().info("repair_reads_started");
  }
  ++reads_by_machine_[disk.machine()];
  ++reads_by_disk_[disk.id()];
  const ScopeExit decrement_counts([this, machine = disk.machine(), disk_id = disk.id()] {
    --reads_by_machine_[machine];
    --reads_by_disk_[disk_id];
  });
  if (settings_.max_read_bytes_per_second != 0) {
    co_await wait_for_rate_limit(count_blocks(runs) * kStoredBlockBytes);
  }
  const auto request = make_read_request(DiskId{disk.id()}, chunk.id, fragment_index, runs, traffic_class);
  const auto send_request = [&] {
    return local_disks_.has_disk(disk.id())
               ? call_local(local_disks_.read_fragment({.body = request}))
               : rpc_.call(kReadFragment, disk.address(), request, make_options(traffic_class, {}));
  };
  CO_ASSIGN_OR_RETURN(const Message<wire::Empty> reply,
                      co_await retry_while_busy(kFirstBusyBackoff, kMaxBusyBackoff, send_request));
  Buffer stored = flatten(reply.payload);
  runtime_.count_event("repair.read_bytes", stored.size());
  CO_RETURN_IF_ERROR(verify_stored_blocks(chunk, fragment_index, runs, stored.span()));
  co_return stored;
}

Task<Result<Message<wire::WriteFragmentResponse>>> RepairContext::write_fragment(
    const wire::DiskInfo& disk, Message<wire::WriteFragmentRequest> request) {
  co_return co_await retry_while_busy(kFirstBusyBackoff, kMaxBusyBackoff, [&] {
    return local_disks_.has_disk(disk.id()) ? call_local(local_disks_.write_fragment(request))
                                            : rpc_.call(kWriteFragment, disk.address(), request.body,
                                                        make_options(request.body.traffic_class(), request.payload));
  });
}

size_t RepairContext::get_load(const wire::DiskInfo& disk) const {
  return get_count(reads_by_machine_, disk.machine()) + get_count(reads_by_disk_, disk.id());
}

bool RepairContext::is_avoided(const wire::DiskInfo& disk) const {
  if (disk.state() == wire::DISK_SUSPECT || disk.state() == wire::DISK_FAILED) return true;
  const auto avoidance = avoidances_.find(disk.id());
  return avoidance != avoidances_.end() && avoidance->second.is_active(runtime_.now());
}

void RepairContext::avoid_disk(const wire::DiskInfo& disk) {
  avoidances_[disk.id()].try_start(runtime_.now(), settings_.min_source_avoidance, settings_.max_source_avoidance);
}

void RepairContext::clear_avoidance(const wire::DiskInfo& disk) { avoidances_.erase(disk.id()); }

}  // namespace strew
