// What the repair tasks of one node share: access to disks, their observed load, and the memory budget.
#pragma once

#include <map>

#include "chunk/avoidance.h"
#include "chunk/codec/fragment_format.h"
#include "node/local_fragment_service.h"
#include "node/repair/repair_budget.h"
#include "node/repair/repair_pacer.h"
#include "node/repair/repair_settings.h"
#include "protocol/methods.h"
#include "rpc/client.h"
#include "runtime/task_scope.h"

namespace strew {

class RepairContext {
 public:
  RepairContext(Runtime& runtime, RpcClient& rpc, LocalFragmentService& local_disks, const RepairSettings& settings);

  // Returns verified blocks, or kCorrupt.
  Task<Result<Buffer>> read_fragment(const wire::DiskInfo& disk, Chunk chunk, size_t fragment_index, BlockRuns runs,
                                     wire::TrafficClass traffic_class);
  Task<Result<Message<wire::WriteFragmentResponse>>> write_fragment(const wire::DiskInfo& disk,
                                                                    Message<wire::WriteFragmentRequest> request);

  // The number of this node's reads in progress on the disk's machine, with those on the disk itself counted twice.
  size_t get_load(const wire::DiskInfo& disk) const;
  // True if the disk is not up, or was recently slow or unreachable.
  bool is_avoided(const wire::DiskInfo& disk) const;
  void avoid_disk(const wire::DiskInfo& disk);
  void clear_avoidance(const wire::DiskInfo& disk);

  Runtime& get_runtime() { return runtime_; }
  RpcClient& get_rpc() { return rpc_; }
  const RepairSettings& get_settings() const { return settings_; }
  RepairBudget& get_read_budget() { return read_budget_; }
  RepairPacer& get_pacer() { return pacer_; }
  Semaphore& get_write_budget(wire::TrafficClass traffic_class);

 private:
  template <typename T>
  Task<Result<T>> call_local(Task<Result<T>> handler);
  size_t get_read_budget_bytes() const;
  Task<> wait_for_rate_limit(size_t size_bytes);
  CallOptions make_options(wire::TrafficClass traffic_class, BufferChain payload) const;

  Runtime& runtime_;
  RpcClient& rpc_;
  LocalFragmentService& local_disks_;
  RepairSettings settings_;
  RepairBudget read_budget_;
  Semaphore write_budget_;
  Semaphore urgent_write_budget_;
  RepairPacer pacer_{runtime_, settings_.min_read_bytes_per_second};
  std::map<uint32_t, size_t> reads_by_machine_;
  std::map<uint32_t, size_t> reads_by_disk_;
  std::map<uint32_t, Avoidance> avoidances_;      // By disk ID.
  TimePoint next_read_time_ = TimePoint::min();   // Under max_read_bytes_per_second.
  TimePoint idle_start_time_ = TimePoint::min();  // A read after this time is logged as the start of a repair.
  TaskScope local_calls_;
};

}  // namespace strew
