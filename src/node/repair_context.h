// What the repair tasks of one node share: access to disks, their observed load, and the memory budget.
#pragma once

#include <map>

#include "chunk/fragment_format.h"
#include "node/repair_budget.h"
#include "node/repair_pacer.h"
#include "protocol/methods.h"
#include "rpc/client.h"
#include "runtime/task_scope.h"

namespace strew {

// The node's own disks. The contracts are those of kReadFragment and kWriteFragment.
class LocalFragmentService {
 public:
  virtual ~LocalFragmentService() = default;
  virtual bool has_disk(uint32_t disk_id) const = 0;
  virtual Task<Result<Message<wire::Empty>>> read_fragment(Message<wire::ReadFragmentRequest> request) = 0;
  virtual Task<Result<Message<wire::WriteFragmentResponse>>> write_fragment(
      Message<wire::WriteFragmentRequest> request) = 0;
};

struct RepairSettings {
  // A reconcile request is answered after this long even if its task is still running.
  Duration reply_interval = 2s;
  // A task is cancelled when no request has asked for it for this long.
  Duration poll_timeout = 15s;
  size_t max_task_count = 4096;

  Duration fence_timeout = 5s;
  Duration suspect_fence_timeout = 1s;
  // Lets writes and deletes in progress finish before a chunk with fewer than 8 fragments is listed again.
  Duration relist_delay = 500ms;
  // A read waits behind the whole read budget, which this allows on a link of 140 KB/s, and behind more urgent ones.
  // Hedging and the RPC layer detect failures sooner.
  Duration transfer_timeout = 180s;
  // Once half of a chunk's reads have finished, the others get twice that time plus this before they are hedged.
  Duration hedge_delay = 200ms;
  // A disk whose read failed or was hedged is the last choice for this long, doubling until a read is in time. The
  // first penalty is short, because a Clay repair without one survivor reads 2.9 times as much.
  Duration min_source_penalty = 100ms;
  Duration max_source_penalty = 5s;

  // These bound memory. The disk and link schedulers set the pace.
  size_t read_budget_bytes = 24 * kMiB;  // Per traffic class.
  // Multiplies it while clients saturate the link. Each of a read's four trips then waits in their queues.
  size_t overload_read_budget_factor = 4;
  size_t write_budget_bytes = 64 * kMiB;
  size_t max_chunks_per_task = 32;

  // A fixed limit on a node's repair reads, on top of the schedulers. It lowers client latency at the price of a longer
  // rebuild, so it is off (0). Set it only for a link that other services share (journal/rebuild-speed.md).
  uint64_t max_read_bytes_per_second = 0;
  // A node whose event loop lags slows its repair reads down to this rate, at which Clay still rebuilds 8 TB on 200
  // machines in 15 minutes. 0 never slows them.
  uint64_t min_read_bytes_per_second = 128 * kMiB;
};

class RepairContext {
 public:
  RepairContext(Runtime& runtime, RpcClient& rpc, LocalFragmentService& local_disks, const RepairSettings& settings);

  // Returns verified blocks, or kCorrupt.
  Task<Result<Buffer>> read_fragment(const wire::DiskInfo& disk, ChunkId id, size_t fragment_index, BlockRuns runs,
                                     wire::TrafficClass traffic_class);
  Task<Result<Message<wire::WriteFragmentResponse>>> write_fragment(const wire::DiskInfo& disk,
                                                                    Message<wire::WriteFragmentRequest> request);

  // The number of this node's reads in progress on the disk's machine, with those on the disk itself counted twice.
  size_t get_load(const wire::DiskInfo& disk) const;
  // True if the disk is not up, or was slow or unreachable a moment ago.
  bool is_last_choice(const wire::DiskInfo& disk) const;
  void penalize_disk(const wire::DiskInfo& disk);
  void clear_penalty(const wire::DiskInfo& disk);

  Runtime& get_runtime() { return runtime_; }
  RpcClient& get_rpc() { return rpc_; }
  const RepairSettings& get_settings() const { return settings_; }
  RepairBudget& get_read_budget() { return read_budget_; }
  RepairPacer& get_pacer() { return pacer_; }
  Semaphore& get_write_budget() { return write_budget_; }

 private:
  struct Penalty {
    Duration duration{};
    TimePoint end_time = TimePoint::min();
  };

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
  RepairPacer pacer_{runtime_, settings_.min_read_bytes_per_second};
  std::map<uint32_t, size_t> reads_by_machine_;
  std::map<uint32_t, size_t> reads_by_disk_;
  std::map<uint32_t, Penalty> penalties_;
  TimePoint next_read_time_ = TimePoint::min();  // Under max_read_bytes_per_second.
  TimePoint quiet_time_ = TimePoint::min();      // A read after this time is logged as the start of a repair.
  TaskScope local_calls_;
};

}  // namespace strew
