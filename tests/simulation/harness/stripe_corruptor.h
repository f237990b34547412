// Corrupts chosen journal batches and chunks beyond the fault bound, by changing their bytes on the simulated disks.
#pragma once

#include "tests/simulation/harness/cluster.h"

namespace strew {

class StripeCorruptor {
 public:
  struct SentBatch {
    BatchSlices slices;
    std::array<Buffer, kFragmentCount> encoded;
  };
  using BatchKey = std::pair<JournalId, uint64_t>;

  // It knows the stripes that gateways send during its lifetime.
  explicit StripeCorruptor(SimulatedCluster& cluster);
  StripeCorruptor(const StripeCorruptor&) = delete;
  StripeCorruptor& operator=(const StripeCorruptor&) = delete;
  ~StripeCorruptor() { cluster_.get_durability_monitor().set_request_observer(nullptr); }

  const std::map<BatchKey, SentBatch>& get_batches() const { return batches_; }
  // The stored form of each fragment.
  const std::map<ChunkId, std::array<Buffer, kFragmentCount>>& get_chunks() const { return chunks_; }

  // What the gateway has encrypted: the records of a batch, and the blocks of a data fragment if it was sent.
  std::vector<Record> decrypt_records(const BatchKey& key) const;
  Buffer decrypt_fragment(const ChunkId& id, size_t fragment_index) const;

  // Both corrupt every stored copy of the indexes, and return false if no disk has one.
  bool corrupt_batch(const BatchKey& key, FragmentSet indexes);
  // disk_blocks are counted from the start of each fragment.
  bool corrupt_chunk(const ChunkId& id, FragmentSet indexes, BlockRange disk_blocks = kAllBlocks);
  // Undoes all corruption. Requires that the corrupted space has not been reused.
  void restore_bytes();

 private:
  struct OriginalByte {
    SimulatedDisk* disk;
    uint64_t offset;
    uint8_t value;
  };

  void observe_request(uint16_t method_number, Bytes body, const Buffer& payload);
  // Flips a bit in each disk block for which find_offset returns an offset other than npos.
  bool corrupt_disk_blocks(absl::FunctionRef<size_t(std::string_view block)> find_offset);

  SimulatedCluster& cluster_;
  std::map<BatchKey, SentBatch> batches_;
  std::map<ChunkId, std::array<Buffer, kFragmentCount>> chunks_;
  std::map<ChunkId, Chunk> descriptions_;
  DataKeyRing keys_;  // Those that gateways had when they sent a stripe.
  std::vector<OriginalByte> original_bytes_;
};

}  // namespace strew
