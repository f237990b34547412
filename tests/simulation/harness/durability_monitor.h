// Checks promise P1 at the moment of each acknowledgement, without trusting any reply or counter of the system.
//
// It reads the slices and fragments that are sent to nodes, and counts one as durable on a machine only when its bytes
// appear in a completed device write of that machine. An acknowledged write must have each of its blocks in a journal
// batch that was first sent after the write started and is durable on 10 machines within one lane, as is a marker for
// it if it has coded data. For a batch that 3 slices decode, 12 machines within one lane replace the marker. Every
// chunk that such a batch refers to must have had 10 different fragments durable on 10 machines.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "journal/batch_format.h"
#include "rpc/frame.h"
#include "runtime/simulator/disk.h"
#include "runtime/simulator/network.h"
#include "tests/simulation/harness/history.h"

namespace strew {

class DurabilityMonitor {
 public:
  DurabilityMonitor(const EventQueue& events, std::function<void(std::string)> report_violation)
      : events_(events), report_violation_(std::move(report_violation)) {}

  // Returns an observer for one RPC connection to a node.
  SimulatedNetwork::SendObserver observe_connection(size_t machine_index);
  void observe_device_write(size_t machine_index, const SimulatedDisk& disk, Bytes data);
  // The disk's slices are then durable on this machine, without another write.
  void observe_disk_move(size_t machine_index, const SimulatedDisk& disk);

  // The observer gets each request with a payload that a gateway sends to a node.
  using RequestObserver = std::function<void(uint16_t method_number, Bytes body, const Buffer& payload)>;
  void set_request_observer(RequestObserver observer) { request_observer_ = std::move(observer); }

  // Counts the requests of one method that gateways have sent to nodes.
  uint64_t get_request_count(uint16_t method_number) { return request_counts_[method_number]; }
  // Counts their sends, each of which can have several requests.
  uint64_t get_send_count() const { return send_count_; }

  void record_write_start(const ClientRequest& request);
  void record_write_end(const ClientRequest& request, bool is_acknowledged);
  // Succeeds if every batch and chunk that was first sent since start_time has been durable on 12 machines.
  Result<> check_stripes_complete(Duration start_time) const;

  // The durable batches with client data, and the chunks that durable batches refer to. The caller may remove those
  // that are no longer needed.
  using BatchKey = std::pair<JournalId, uint64_t>;
  std::map<BatchKey, std::set<VolumeId>>& get_committed_batches() { return committed_batches_; }
  std::set<ChunkId>& get_committed_chunks() { return committed_chunks_; }
  const std::set<std::pair<DiskId, LaneId>>& get_slice_targets(const BatchKey& batch) const {
    return slice_targets_.at(batch);
  }

 private:
  // A batch on one lane.
  struct Stripe {
    // The machines that each disk has been in since it stored its slice. The order of the disks has no effect.
    std::map<const SimulatedDisk*, std::set<size_t>> machines_by_disk;
    bool is_durable = false;
    bool is_complete = false;
    size_t decoding_slice_count = 0;  // Once it is durable.
    std::vector<Buffer> slices;       // Until the stripe is durable.
    JournalId journal{};
    uint64_t sequence = 0;
  };
  struct PendingSlice {
    Stripe* stripe;
    Buffer data;
    Duration send_time;
  };
  struct PendingWrite {
    ClientRequest request;
    Duration start_time;
    std::set<uint64_t> undurable_blocks;
  };

  struct PartialRequest {
    FrameHeader header;
    Buffer body;
    BufferChain payload;
  };
  using FragmentSignature = std::pair<size_t, uint32_t>;       // A machine index and the last checksum of a fragment.
  using PartialRequests = std::map<uint32_t, PartialRequest>;  // By call ID.
  struct SentFragment {
    uint32_t index;
    FragmentSignature signature;
    Duration send_time;
  };

  void observe_frames(size_t machine_index, const Buffer& data, PartialRequests& requests);
  void observe_request(size_t machine_index, uint16_t method_number, Bytes body, const Buffer& payload);
  size_t count_durable_machines(const std::vector<SentFragment>& fragments) const;
  void check_durable_chunk(VolumeId volume, const ChunkId& chunk);
  void add_durable_slice(Stripe& stripe, size_t machine_index, const SimulatedDisk& disk);
  void process_durable_batch(Stripe& stripe);
  void process_durable_record(const Record& record, Duration send_time);
  void mark_durable(VolumeId volume, BlockRange blocks, Duration send_time);

  const EventQueue& events_;
  std::function<void(std::string)> report_violation_;
  RequestObserver request_observer_;
  std::map<uint16_t, uint64_t> request_counts_;  // By method number.
  uint64_t send_count_ = 0;
  std::map<std::tuple<uint64_t, uint64_t, uint64_t>, Stripe> batches_;  // By journal, sequence and lane.
  std::map<std::pair<JournalId, uint64_t>, Duration> first_send_times_;
  std::map<BatchKey, std::set<std::pair<DiskId, LaneId>>> slice_targets_;
  std::map<BatchKey, std::set<VolumeId>> committed_batches_;
  std::set<ChunkId> committed_chunks_;
  std::map<JournalId, uint64_t> marked_ends_;
  std::map<JournalId, std::multimap<uint64_t, Record>> unmarked_writes_;  // By sequence.
  std::map<ChunkId, std::vector<SentFragment>> sent_fragments_;
  // Repair may write a fragment before the gateway's request for it arrives, so all writes are remembered.
  absl::flat_hash_set<FragmentSignature> durable_fragments_;
  std::map<size_t, std::vector<PendingSlice>> pending_slices_;  // By machine index.
  std::map<uint32_t, PendingWrite> pending_writes_;             // By request ID.
};

}  // namespace strew
