#include "volume/flush.h"

#include <algorithm>
#include <deque>

#include "base/scope_exit.h"

namespace strew {
namespace {

constexpr uint64_t kMaxCarriedRecordBlocks = 64;
// Larger requests would keep a RequestWindow near its initial size.
constexpr uint64_t kBlocksPerCarryPermit = 8;
constexpr size_t kMaxPermitsPerCarriedPiece = 32;
// Bounds the queue of other carry-forwards that a later one can mistake for base latency.
constexpr Duration kMaxCarryBaseLatency = 750ms;
// Half of a RequestWindow's target latency, at which it doubles with each round trip.
constexpr Duration kMinCarryQueueTime = 75ms;
// More do not shorten a snapshot, and delay client requests (journal/design/snapshots.md).
constexpr size_t kMaxConcurrentCopiedChunks = 2;

struct FlushedBlock {
  uint64_t address;
  Buffer data;
  bool was_flushing;  // Another flush has it too, and clears the mark.
};

// Returns the block's entry unless it has been replaced or removed since it was selected.
const MemtableEntry* find_unchanged_entry(const Memtable& memtable, const FlushedBlock& block) {
  const auto entry = memtable.find(block.address);
  return entry != memtable.end() && entry->second.data.data() == block.data.data() ? &entry->second : nullptr;
}

// The blocks of one chunk. Their memtable entries are marked as flushing for as long as it holds them.
class FlushSelection {
 public:
  explicit FlushSelection(Volume& volume) : volume_(volume) {}
  FlushSelection(FlushSelection&&) = default;
  ~FlushSelection() {
    for (const FlushedBlock& block : blocks_) {
      const MemtableEntry* entry = find_unchanged_entry(volume_.get_state().get_memtable(), block);
      if (entry != nullptr && !block.was_flushing) VolumeBookkeeping::set_flushing(*entry, false);
    }
  }

  // entry is null if the memtable no longer has data.
  void add_block(uint64_t address, const Buffer& data, const MemtableEntry* entry) {
    blocks_.push_back({address, data, entry == nullptr || VolumeBookkeeping::set_flushing(*entry, true)});
  }
  std::vector<FlushedBlock>& get_blocks() { return blocks_; }

 private:
  Volume& volume_;
  std::vector<FlushedBlock> blocks_;
};

// Requires blocks in address order.
Task<Result<>> flush_chunk(Volume& volume, FlushSelection selection, std::optional<ExtentObserver> on_written) {
  const ScopeExit notify([&] { volume.get_progress().notify_all(); });
  std::vector<FlushedBlock>& blocks = selection.get_blocks();
  BufferChain data;
  data.reserve(blocks.size());
  for (const FlushedBlock& block : blocks) data.push_back(block.data);
  CO_ASSIGN_OR_RETURN(UncommittedChunk written, co_await volume.write_chunk(std::move(data), wire::TRAFFIC_FLUSH));

  co_await volume.wait_for_commit_step(blocks.size());
  const auto map_unchanged_blocks = [&](const BlockSet& pending) -> std::vector<Record> {
    std::vector<Extent> all;
    std::vector<Extent> unchanged;
    unchanged.reserve(blocks.size());
    const Memtable& memtable = volume.get_state().get_memtable();
    for (uint32_t offset = 0; offset < blocks.size(); ++offset) {
      const FlushedBlock& block = blocks[offset];
      const Extent extent{{block.address, block.address + 1}, Extent::Kind::kStored, written.chunk, offset};
      if (on_written) append_extent(all, extent);
      if (find_unchanged_entry(memtable, block) != nullptr && !pending.overlaps(extent.blocks)) {
        append_extent(unchanged, extent);
      }
    }
    if (on_written) (*on_written)(all);
    volume.get_runtime().count_event("flush.blocks_written", blocks.size());
    blocks.clear();  // This record or a pending one replaces each marked entry.
    if (unchanged.empty()) return {};
    Record record = make_extent_record(RecordType::kMapping, unchanged);
    record.is_rewrite = true;
    return {std::move(record)};
  };
  CO_ASSIGN_OR_RETURN(
      const bool is_referenced,
      co_await volume.commit_rewrite(VolumeLayer::kMemtable, map_unchanged_blocks, std::move(written.pin)));
  if (!is_referenced) volume.abandon_chunk(written.chunk);
  co_return {};
}

// Returns the addresses of the first max_count blocks from first_block on that are from before target_sequence.
std::vector<uint64_t> list_due_blocks(const Volume& volume, uint64_t target_sequence, uint64_t first_block,
                                      size_t max_count) {
  const Memtable& memtable = volume.get_state().get_memtable();
  std::vector<uint64_t> addresses;
  for (auto entry = memtable.lower_bound(first_block); entry != memtable.end() && addresses.size() < max_count;
       ++entry) {
    if (entry->second.sequence < target_sequence) addresses.push_back(entry->first);
  }
  return addresses;
}

// Returns the records that append these blocks of the memtable again. Requires ascending addresses.
std::vector<Record> build_carried_records(const Volume& volume, std::span<const uint64_t> addresses,
                                          const BlockSet& pending) {
  std::vector<std::pair<BlockRange, BufferChain>> runs;
  for (const uint64_t address : addresses) {
    if (pending.overlaps({address, address + 1})) continue;
    if (runs.empty() || runs.back().first.end != address || runs.back().first.get_count() == kMaxCarriedRecordBlocks) {
      runs.emplace_back(BlockRange{address, address}, BufferChain());
    }
    ++runs.back().first.end;
    runs.back().second.push_back(volume.get_state().get_memtable().at(address).data);
  }
  std::vector<Record> records;
  for (const auto& [blocks, data] : runs) {
    // The copy releases the buffer of the original write, which may be much larger.
    const Buffer payload = data.size() == 1 ? Buffer::copy_from(data.front().span()) : flatten(data);
    records.push_back({.blocks = blocks, .payload = payload, .is_rewrite = true});
    volume.get_runtime().count_event("flush.blocks_carried", blocks.get_count());
  }
  return records;
}

Task<> store_first_error(Task<Result<>> flush, Semaphore::Permit /*flush_slot*/, Result<>& result) {
  Result<> flushed = co_await flush;
  if (result) result = std::move(flushed);
}

// Waits until every record that has been submitted is applied, so that no block is left in an old batch.
Task<Result<>> wait_for_submitted_records(Volume& volume) {
  Journal& journal = volume.get_context().journal;
  CO_RETURN_IF_ERROR(co_await journal.wait_until_acknowledged(journal.get_last_sequence()));
  volume.get_bookkeeping().update_memtable_sequence();
  co_return {};
}

// min_latency is the lowest of the carry-forward's earlier pieces. A smaller window would not reduce that part, which
// is due to the devices or to other writers, so only the remainder is reported to the window.
Task<> complete_carry_permits(Volume& volume, uint64_t sequence, std::vector<RequestWindow::Permit> permits,
                              std::optional<Duration>& min_latency) {
  const TimePoint submit_time = volume.get_runtime().now();
  if (!co_await volume.get_context().journal.wait_until_acknowledged(sequence)) co_return;
  const TimePoint now = volume.get_runtime().now();
  const Duration latency = now - submit_time;
  // Even without a backlog, an append waits for the disk write in progress and then for its own.
  const Duration base_latency = std::min(2 * min_latency.value_or(Duration::zero()), kMaxCarryBaseLatency);
  const Duration queue_time = std::max(latency - base_latency, std::min(latency, kMinCarryQueueTime));
  min_latency = std::min(min_latency.value_or(latency), latency);
  for (RequestWindow::Permit& permit : permits) permit.complete(now - queue_time, now);
}

}  // namespace

Task<Result<>> flush_memtable(Volume& volume, uint64_t target_sequence) {
  VolumeContext& context = volume.get_context();
  const VolumeState& state = volume.get_state();
  const uint64_t end_position = state.get_next_write_position();
  uint64_t position = 0;
  const auto is_due = [&](Memtable::const_iterator entry) {
    return entry != state.get_memtable().end() && position < end_position && entry->second.sequence < target_sequence;
  };
  Result<> result;
  TaskScope flushes(volume.get_runtime());
  while (result && is_due(volume.get_bookkeeping().find_unflushed_block(position))) {
    Semaphore::Permit slot = co_await context.flush_slots.acquire();
    co_await volume.wait_for_step(2 * std::min<size_t>(state.get_memtable().size(), context.settings.chunk_blocks));
    auto entry = volume.get_bookkeeping().find_unflushed_block(position);
    if (!is_due(entry)) break;
    // Blocks that only fill up a chunk take space that the truncation does not return.
    const bool is_full = has_error(context.services.chunks.check_writable(wire::TRAFFIC_CLIENT), ErrorCode::kNoSpace);
    FlushSelection selection(volume);
    while (selection.get_blocks().size() < context.settings.chunk_blocks &&
           (is_full ? is_due(entry) : entry != state.get_memtable().end())) {
      selection.add_block(entry->first, entry->second.data, &entry->second);
      entry = volume.get_bookkeeping().find_unflushed_block(++position);
    }
    std::ranges::sort(selection.get_blocks(), {}, &FlushedBlock::address);
    flushes.spawn(store_first_error(flush_chunk(volume, std::move(selection), std::nullopt), std::move(slot), result));
  }
  co_await flushes.join();
  co_await volume.wait_for_step(std::min<size_t>(state.get_memtable().size(), kMaxChunkBlocks));
  volume.get_bookkeeping().update_memtable_sequence();
  co_return result;
}

Task<Result<>> copy_memtable(Volume& volume, ExtentObserver on_written) {
  const VolumeState& state = volume.get_state();
  const size_t chunk_blocks = volume.get_context().settings.chunk_blocks;
  std::deque<FlushSelection> selections;
  {
    volume.get_bookkeeping().begin_memtable_snapshot();
    const ScopeExit end_snapshot([&] { volume.get_bookkeeping().end_memtable_snapshot(); });
    for (uint64_t cursor = 0;;) {
      FlushSelection selection(volume);
      state.visit_memtable_snapshot(cursor, [&](uint64_t address, const Buffer& data) {
        selection.add_block(address, data, find_unchanged_entry(state.get_memtable(), {address, data}));
        cursor = address + 1;
        return selection.get_blocks().size() < chunk_blocks;
      });
      if (selection.get_blocks().empty()) break;
      co_await volume.wait_for_step(selections.emplace_back(std::move(selection)).get_blocks().size());
    }
  }
  Result<> result;
  TaskScope flushes(volume.get_runtime());
  for (; result && !selections.empty(); selections.pop_front()) {
    Semaphore::Permit slot = co_await volume.get_context().flush_slots.acquire();
    flushes.spawn(
        store_first_error(flush_chunk(volume, std::move(selections.front()), on_written), std::move(slot), result));
    co_await flushes.join(kMaxConcurrentCopiedChunks - 1);
  }
  co_await flushes.join();
  volume.get_bookkeeping().update_memtable_sequence();
  co_return result;
}

Task<Result<>> carry_memtable_forward(Volume& volume, uint64_t target_sequence) {
  VolumeContext& context = volume.get_context();
  RequestWindow& window = context.journal_budget.get_carry_window();
  std::optional<Duration> min_latency;
  TaskScope pieces(volume.get_runtime());
  for (uint64_t next_block = 0; !context.journal.get_lanes().get_fenced_event().is_set();) {
    const std::vector<uint64_t> due =
        list_due_blocks(volume, target_sequence, next_block, kMaxPermitsPerCarriedPiece * kBlocksPerCarryPermit);
    if (due.empty()) break;
    const uint64_t permit_blocks = std::min(due.size(), kBlocksPerCarryPermit);
    std::vector<RequestWindow::Permit> permits;
    permits.push_back(
        co_await window.acquire(std::to_underlying(volume.get_id()), permit_blocks * kBlockBytes, Duration::max()));
    while (permits.size() * permit_blocks < due.size()) {
      RequestWindow::Permit permit = window.try_acquire(permit_blocks * kBlockBytes);
      if (!permit) break;
      permits.push_back(std::move(permit));
    }
    // The memtable may have changed during the wait.
    const std::vector<uint64_t> piece =
        list_due_blocks(volume, target_sequence, due.front(), permits.size() * permit_blocks);
    if (piece.empty()) break;
    next_block = piece.back() + 1;
    const auto build_records = [&](const BlockSet& pending) { return build_carried_records(volume, piece, pending); };
    CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> sequence,
                        volume.submit_rewrite(VolumeLayer::kMemtable, build_records));
    if (sequence) pieces.spawn(complete_carry_permits(volume, *sequence, std::move(permits), min_latency));
  }
  co_await pieces.join();
  CO_RETURN_IF_ERROR(co_await wait_for_submitted_records(volume));
  // Either may have ended the loop early: the memtable of a closed volume is freed.
  if (volume.get_phase() == Volume::Phase::kClosed || context.journal.get_lanes().get_fenced_event().is_set()) {
    co_return make_error(ErrorCode::kSessionEnded, "volume {} was closed or taken over", volume.get_id());
  }
  co_return {};
}

}  // namespace strew
