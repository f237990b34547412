#include "volume/flush.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace strew {
namespace {

constexpr uint64_t kMaxCarriedRecordBlocks = 64;
// More do not shorten a snapshot, and delay client requests (journal/snapshots.md).
constexpr size_t kMaxConcurrentCopiedChunks = 2;

struct FlushedBlock {
  uint64_t address;
  Buffer data;
  bool was_flushing;  // Another flush has it too, and clears the mark.
};

// Marks and returns the oldest blocks, as a whole number of chunks where there are enough, in address order.
std::vector<FlushedBlock> select_blocks(Memtable& memtable, uint64_t target_sequence, uint32_t chunk_blocks) {
  std::vector<uint64_t> sequences;
  sequences.reserve(memtable.size());
  size_t due_count = 0;
  for (const auto& [address, entry] : memtable) {
    if (entry.is_flushing) continue;
    sequences.push_back(entry.sequence);
    if (entry.sequence < target_sequence) ++due_count;
  }
  const size_t count = std::min<size_t>(sequences.size(), round_up(due_count, chunk_blocks));
  if (count == 0) return {};
  const auto last = sequences.begin() + static_cast<ptrdiff_t>(count) - 1;
  std::ranges::nth_element(sequences, last);
  const uint64_t last_sequence = *last;
  ptrdiff_t last_batch_count = std::count(sequences.begin(), last + 1, last_sequence);
  std::vector<FlushedBlock> blocks;
  blocks.reserve(count);
  for (auto& [address, entry] : memtable) {
    if (entry.sequence > last_sequence || entry.is_flushing) continue;
    if (entry.sequence == last_sequence && --last_batch_count < 0) continue;
    blocks.push_back({address, entry.data, std::exchange(entry.is_flushing, true)});
  }
  return blocks;
}

// Returns the block's entry unless it has been replaced or removed since it was selected.
MemtableEntry* find_unchanged_entry(Memtable& memtable, const FlushedBlock& block) {
  const auto entry = memtable.find(block.address);
  return entry != memtable.end() && entry->second.data.data() == block.data.data() ? &entry->second : nullptr;
}

Task<Result<>> flush_chunk(Volume& volume, std::span<const FlushedBlock> blocks,
                           std::optional<ExtentObserver> on_written) {
  const Semaphore::Permit permit = co_await volume.get_context().flush_slots.acquire();
  BufferChain data;
  data.reserve(blocks.size());
  for (const FlushedBlock& block : blocks) data.push_back(block.data);
  CO_ASSIGN_OR_RETURN(UncommittedChunk written, co_await volume.write_chunk(std::move(data), wire::TRAFFIC_FLUSH));

  const BlockSet pending = volume.get_state().get_pending_memtable_changes();
  std::vector<Extent> all;
  std::vector<Extent> unchanged;
  unchanged.reserve(blocks.size());
  for (uint32_t offset = 0; offset < blocks.size(); ++offset) {
    const FlushedBlock& block = blocks[offset];
    const Extent extent{{block.address, block.address + 1}, Extent::Kind::kStored, written.chunk, offset};
    if (on_written) append_extent(all, extent);
    if (find_unchanged_entry(volume.get_state().get_memtable(), block) != nullptr && !pending.overlaps(extent.blocks)) {
      append_extent(unchanged, extent);
    }
  }
  if (on_written) (*on_written)(all);
  volume.get_runtime().count_event("flush.blocks_written", blocks.size());
  co_return co_await volume.commit_chunk(RecordType::kMapping, std::move(written), std::move(unchanged));
}

// Requires marked blocks in address order.
Task<Result<>> flush_blocks(Volume& volume, std::vector<FlushedBlock> blocks,
                            std::optional<ExtentObserver> on_written) {
  const ScopeExit unmark([&] {
    for (const FlushedBlock& block : blocks) {
      MemtableEntry* entry = find_unchanged_entry(volume.get_state().get_memtable(), block);
      if (entry != nullptr && !block.was_flushing) entry->is_flushing = false;
    }
    volume.get_progress().notify_all();
  });
  const size_t chunk_blocks = volume.get_context().settings.chunk_blocks;
  Result<> result;
  TaskScope flushes(volume.get_runtime());
  for (size_t first = 0; first < blocks.size(); first += chunk_blocks) {
    if (on_written) co_await flushes.join(kMaxConcurrentCopiedChunks - 1);
    if (on_written && !result) break;
    flushes.spawn([&, first]() -> Task<> {
      const size_t count = std::min(chunk_blocks, blocks.size() - first);
      Result<> flushed = co_await flush_chunk(volume, std::span(blocks).subspan(first, count), on_written);
      if (result) result = std::move(flushed);
    });
  }
  co_await flushes.join();
  volume.get_state().update_memtable_sequence();
  co_return result;
}

// Waits until every record that has been submitted is applied, so that no block is left in an old batch.
Task<Result<>> wait_for_submitted_records(Volume& volume) {
  Journal& journal = volume.get_context().journal;
  CO_RETURN_IF_ERROR(co_await journal.wait_until_acknowledged(journal.get_last_sequence()));
  volume.get_state().update_memtable_sequence();
  co_return {};
}

}  // namespace

Task<Result<>> flush_memtable(Volume& volume, uint64_t target_sequence) {
  VolumeContext& context = volume.get_context();
  // Blocks that only fill up a chunk take space that the truncation does not return.
  const bool is_full = has_error(context.services.chunks.check_writable(wire::TRAFFIC_CLIENT), ErrorCode::kNoSpace);
  const uint32_t chunk_blocks = is_full ? 1 : context.settings.chunk_blocks;
  co_return co_await flush_blocks(
      volume, select_blocks(volume.get_state().get_memtable(), target_sequence, chunk_blocks), std::nullopt);
}

Task<Result<>> copy_memtable(Volume& volume, ExtentObserver on_written) {
  std::vector<FlushedBlock> blocks;
  for (auto& [address, entry] : volume.get_state().get_memtable()) {
    blocks.push_back({address, entry.data, std::exchange(entry.is_flushing, true)});
  }
  co_return co_await flush_blocks(volume, std::move(blocks), on_written);
}

Task<Result<>> carry_memtable_forward(Volume& volume, uint64_t target_sequence) {
  const BlockSet pending = volume.get_state().get_pending_memtable_changes();
  std::vector<std::pair<BlockRange, BufferChain>> runs;
  for (const auto& [address, entry] : volume.get_state().get_memtable()) {
    if (entry.sequence >= target_sequence || pending.overlaps({address, address + 1})) continue;
    if (runs.empty() || runs.back().first.end != address || runs.back().first.get_count() == kMaxCarriedRecordBlocks) {
      runs.emplace_back(BlockRange{address, address}, BufferChain());
    }
    ++runs.back().first.end;
    runs.back().second.push_back(entry.data);
  }
  for (const auto& [blocks, data] : runs) {
    // The copy releases the buffer of the original write, which may be much larger.
    const Buffer payload = data.size() == 1 ? Buffer::copy_from(data.front().span()) : flatten(data);
    CO_RETURN_IF_ERROR(volume.submit({.blocks = blocks, .payload = payload, .is_rewrite = true}));
    volume.get_runtime().count_event("flush.blocks_carried", blocks.get_count());
  }
  runs.clear();
  co_return co_await wait_for_submitted_records(volume);
}

}  // namespace strew
