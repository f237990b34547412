// What the repair tasks of one node share: access to disks, their observed load, and the memory budget.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "chunk/avoidance.h"
#include "chunk/codec/fragment_format.h"
#include "node/local_fragment_service.h"
#include "node/repair/batch_sizer.h"
#include "node/repair/repair_budget.h"
#include "node/repair/repair_settings.h"
#include "placement/range.h"
#include "protocol/membership_service.pb.h"
#include "rpc/client.h"
#include "runtime/thread.h"
#include "runtime/thread_safety.h"

namespace strew {

class RepairContext {
 public:
  RepairContext(Runtime& runtime, RpcClient& rpc, LocalFragmentService& local_disks, const RepairSettings& settings);

  // Returns blocks that are not verified yet.
  Task<Result<Buffer>> read_fragments(const wire::DiskInfo& disk, const wire::ReadFragmentRequest& request);
  // The members of layout that are disks of this node. Requires the main thread.
  FragmentSet find_local_members(const Layout& layout) const;
  // A local disk gets the data at once, while it is in the caller's cache. disk outlives the result.
  Task<PendingWrite> start_write(const wire::DiskInfo& disk, bool is_local,
                                 Message<wire::WriteFragmentRequest> request);

  // The number of this node's reads in progress on the disk's machine, with those on the disk itself counted twice.
  size_t get_load(const wire::DiskInfo& disk);
  size_t count_reads_in_progress();
  // What the chunks of one batch may read together. A batch has at least one chunk.
  size_t get_max_batch_bytes();
  // Numbers the chunks that this node rebuilds.
  size_t take_chunk_serial() { return chunk_count_++; }
  // Records the controller's latest view, which then also applies to the tasks that have started with an older one.
  void update_disk(const wire::DiskInfo& disk);
  // True if the controller reports the disk as slow, suspect or failed.
  bool is_impaired(const wire::DiskInfo& disk);
  // Also true if this node has recently found it unreachable, or late and the budget has extra_bytes for reading around
  // it.
  bool try_avoid_disk(const wire::DiskInfo& disk, size_t extra_bytes = 0);
  // The controller learns of neither if the request, which began at start_time on this thread, has waited for a
  // handshake: that says nothing about the disk or its link.
  void record_unreachable_disk(const wire::DiskInfo& disk, TimePoint start_time);
  void record_late_disk(const wire::DiskInfo& disk, TimePoint start_time);
  // Reading around late sources makes others late, so it gets a fixed share of all bytes read.
  bool try_spend_hedge_budget(size_t extra_bytes);
  void clear_avoidance(const wire::DiskInfo& disk);
  void move_observations_to(wire::TransferReport& report);

  Runtime& get_runtime() { return runtime_; }
  RpcClient& get_rpc() { return rpc_; }
  const RepairSettings& get_settings() const { return settings_; }
  RepairBudget& get_budget() {
    assert_main_thread();
    return budget_;
  }

 private:
  void count_reads(uint32_t machine, uint32_t disk_id, int increment);
  void start_avoidance(absl::flat_hash_map<uint32_t, Avoidance>& disks, const wire::DiskInfo& disk,
                       TimePoint start_time) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool try_take_hedge_bytes(size_t extra_bytes) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  CallOptions make_options(wire::TrafficClass traffic_class, BufferChain payload) const;

  Runtime& runtime_;
  RpcClient& rpc_;
  LocalFragmentService& local_disks_;
  const RepairSettings settings_;
  RepairBudget budget_ ABSL_GUARDED_BY(kMainThread){settings_.memory_bytes};
  std::atomic<TimePoint> idle_start_time_ = TimePoint::min();  // A later read is logged as the start of a repair.
  std::atomic<uint64_t> unreported_received_bytes_ = 0;
  std::atomic<size_t> chunk_count_ = 0;
  Mutex mutex_;
  BatchSizer batch_sizer_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint32_t, size_t> reads_by_machine_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint32_t, size_t> reads_by_disk_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint32_t, Avoidance> unreachable_disks_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<uint32_t, Avoidance> late_disks_ ABSL_GUARDED_BY(mutex_);
  size_t hedge_budget_bytes_ ABSL_GUARDED_BY(mutex_) = settings_.max_hedge_budget_bytes;
  absl::btree_set<uint32_t> impaired_disks_ ABSL_GUARDED_BY(mutex_);
  absl::btree_set<uint32_t> unreported_late_disks_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace strew
