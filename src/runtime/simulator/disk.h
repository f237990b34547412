// A sparse in-memory disk with injectable faults.
//
// Invariants:
// - A write takes effect when it completes, also if its task was cancelled. Concurrent writes complete in any order.
// - Closing the device or crashing its process is a power loss. It keeps a random subset of the sectors of each write
//   that is in flight or unsynced. A sync covers only the writes that completed before it started.
// - A stored block is never modified, only replaced, so that snapshots share blocks.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "runtime/runtime.h"
#include "runtime/simulator/event_queue.h"
#include "runtime/sync.h"

namespace strew {

struct DiskFaults {
  double read_error_probability = 0;
  double write_error_probability = 0;  // A failed write keeps a random subset of its sectors.
  bool is_missing = false;             // Opening, presence checks and all I/O fail.
  bool is_hung = false;                // No I/O completes until this is cleared.
  Duration extra_latency{};
  bool is_out_of_space = false;   // A write fails unless all of its blocks are stored or preallocated.
  uint64_t bytes_per_second = 0;  // Operations queue for this bandwidth. 0 is unlimited.
  // As is_hung, for one kind of operation. Syncs count as writes.
  bool are_reads_hung = false;
  bool are_writes_hung = false;
  bool are_preallocations_hung = false;
  uint64_t min_hung_offset = 0;  // are_reads_hung and are_writes_hung do not apply below it.
};

class SimulatedDisk {
 public:
  // The blocks that are not all zeros, by block index.
  using Snapshot = absl::btree_map<uint64_t, Buffer>;
  using WriteObserver = std::function<void(uint64_t offset, const Buffer& data)>;

  SimulatedDisk(EventQueue& events, uint64_t size_bytes, DurationRange latency)
      : events_(events), size_bytes_(size_bytes), latency_(latency) {}

  Result<std::unique_ptr<Device>> open();

  void set_faults(const DiskFaults& faults);
  void flip_bit(uint64_t offset, unsigned bit_index = 0);
  // Flips one bit of a block that is not all zeros, if there is one.
  void flip_random_bit();
  // Reads that cover the offset fail until a write covers it.
  void make_unreadable(uint64_t offset) { unreadable_blocks_.insert(offset / kBlockBytes); }
  // Chooses a block that is not all zeros, or the block after it, where a log may end.
  void make_random_block_unreadable();
  void erase() { restore_snapshot({}); }
  void truncate(uint64_t size_bytes);
  Snapshot take_snapshot() const { return blocks_; }
  void restore_snapshot(Snapshot snapshot);
  void tear_pending_writes();

  // Immediate access without faults, at any alignment.
  Buffer read_bytes(uint64_t offset, size_t size) const;
  void write_bytes(uint64_t offset, Bytes data);

  // The observer is called when a write has become durable, or a crash interrupted it with all bytes stored. A write
  // that returned an error or was never synced, with all bytes stored, is reported only when it is read back.
  void set_write_observer(WriteObserver observer) { write_observer_ = std::move(observer); }
  uint64_t get_size_bytes() const { return size_bytes_; }
  size_t get_pending_operation_count() const { return pending_.size(); }

 private:
  class OpenDevice;
  struct Operation {
    bool is_write = false;  // Without data, it is a sync.
    bool is_unsynced = false;
    uint64_t covered_write_count = 0;  // unsynced_write_count_ at the start.
    uint64_t offset = 0;
    BufferChain data;
    Result<> result;
    Event completed;
  };

  struct UnsyncedWrite {
    uint64_t offset = 0;
    Buffer data;
    std::map<uint64_t, Buffer> previous_blocks;  // Empty for zeros. Without those that were overwritten durably.
  };

  Task<Result<>> submit(bool is_write, uint64_t offset, BufferChain data, bool is_unsynced = false);
  void store_bytes(uint64_t offset, Bytes data);
  void store_unsynced(uint64_t offset, const Buffer& data);
  void sync_writes(uint64_t write_count);
  void tear_unsynced_writes();
  void schedule_completion(uint64_t operation_id);
  void complete(uint64_t operation_id);
  Result<> execute(const Operation& operation);
  bool needs_allocation(uint64_t first_block, uint64_t end_block) const;
  void tear_write(const Operation& operation);
  void report_if_stored(uint64_t offset, const Buffer& data);
  void report_failed_writes(uint64_t read_offset, size_t read_size);
  void copy_bytes(uint64_t offset, MutableBytes destination) const;

  EventQueue& events_;
  uint64_t size_bytes_;
  DurationRange latency_;
  DiskFaults faults_;
  bool is_open_ = false;
  Duration busy_end_time_{};
  Snapshot blocks_;
  std::set<uint64_t> unreadable_blocks_;
  std::set<uint64_t> preallocated_blocks_;
  std::map<uint64_t, std::shared_ptr<Operation>> pending_;
  std::vector<uint64_t> hung_operation_ids_;
  uint64_t next_operation_id_ = 0;
  std::map<uint64_t, UnsyncedWrite> unsynced_writes_;  // In the order of their completion.
  uint64_t unsynced_write_count_ = 0;
  WriteObserver write_observer_;
  std::vector<std::pair<uint64_t, Buffer>> failed_writes_;  // Offset and data, until they are read back.
};

}  // namespace strew
