#include "volume/snapshot_capture.h"

#include "protocol/conversions.h"
#include "volume/checkpoint.h"

namespace strew {
namespace {

using ExtentObserver = absl::FunctionRef<void(std::span<const Extent>)>;

struct CopiedBlock {
  uint64_t address;
  Buffer data;
  bool was_flushing;
};

// Returns the block's entry unless it has been replaced or removed since it was copied.
MemtableEntry* find_unchanged_entry(Memtable& memtable, const CopiedBlock& block) {
  const auto entry = memtable.find(block.address);
  return entry != memtable.end() && entry->second.data.data() == block.data.data() ? &entry->second : nullptr;
}

Task<Result<>> copy_blocks(Volume& volume, std::span<const CopiedBlock> blocks, ExtentObserver on_written) {
  const Semaphore::Permit permit = co_await volume.get_context().flush_slots.acquire();
  BufferChain data;
  for (const CopiedBlock& block : blocks) data.push_back(block.data);
  CO_ASSIGN_OR_RETURN(UncommittedChunk written, co_await volume.write_chunk(std::move(data), wire::TRAFFIC_FLUSH));
  const BlockSet pending = volume.get_state().get_pending_memtable_changes();
  std::vector<Extent> copied;
  std::vector<Extent> unchanged;
  for (uint32_t offset = 0; offset < blocks.size(); ++offset) {
    const CopiedBlock& block = blocks[offset];
    const Extent extent{{block.address, block.address + 1}, Extent::Kind::kStored, written.chunk, offset};
    append_extent(copied, extent);
    if (find_unchanged_entry(volume.get_state().get_memtable(), block) != nullptr && !pending.overlaps(extent.blocks)) {
      append_extent(unchanged, extent);
    }
  }
  on_written(copied);
  co_return co_await volume.commit_chunk(RecordType::kMapping, std::move(written), std::move(unchanged));
}

// Flushes the whole memtable as it is before the first suspension, and reports where each of those blocks went, even
// if it is overwritten meanwhile.
Task<Result<>> copy_memtable(Volume& volume, ExtentObserver on_written) {
  Memtable& memtable = volume.get_state().get_memtable();
  std::vector<CopiedBlock> blocks;
  for (auto& [address, entry] : memtable)
    blocks.push_back({address, entry.data, std::exchange(entry.is_flushing, true)});
  const ScopeExit unmark([&] {
    for (const CopiedBlock& block : blocks) {
      MemtableEntry* entry = find_unchanged_entry(memtable, block);
      if (entry != nullptr && !block.was_flushing) entry->is_flushing = false;
    }
    volume.get_progress().notify_all();
  });
  const size_t chunk_blocks = volume.get_context().settings.chunk_blocks;
  std::vector<Task<Result<>>> copies;
  for (size_t first = 0; first < blocks.size(); first += chunk_blocks) {
    const size_t count = std::min(chunk_blocks, blocks.size() - first);
    copies.push_back(copy_blocks(volume, std::span(blocks).subspan(first, count), on_written));
  }
  const std::vector<Result<>> results = co_await await_all(std::move(copies));
  volume.get_state().update_memtable_sequence();
  for (const Result<>& result : results) CO_RETURN_IF_ERROR(result);
  co_return {};
}

}  // namespace

Task<Result<Buffer>> capture_snapshot(Volume& volume, TimePoint deadline) {
  CO_RETURN_IF_ERROR(co_await volume.wait_until_writable(deadline));
  // Without a checkpoint in progress, the index is exactly the root plus the index changes.
  Semaphore::Permit lock = co_await volume.get_checkpoint_lock().acquire();
  if (volume.get_phase() != Volume::Phase::kServing) {
    co_return make_error(ErrorCode::kNotOwner, "volume {} is being handed off", volume.get_id());
  }
  SharedChunks& shared = volume.get_shared_chunks();
  // The controller may have given up on one that still runs.
  if (shared.is_capturing()) co_return make_error(ErrorCode::kBusy, "an earlier capture has not ended");
  shared.begin_capture();
  const ScopeExit end_capture([&] { shared.end_capture(volume.get_next_serial()); });
  VolumeState& state = volume.get_state();
  wire::VolumeRoot root = state.get_root();
  ExtentMap changes;
  const auto add_changes = [&](std::span<const Extent> extents) {
    changes.assign(extents, [](BlockRange /*covered*/) {});
  };
  add_changes(state.get_index().get_overlay().list_extents(state.get_index_changes().blocks));
  lock = {};
  CO_RETURN_IF_ERROR(co_await copy_memtable(volume, add_changes));

  const int old_run_count = root.runs_size();
  ChunkPins pins;
  const Result<> appended = co_await append_runs(volume, changes.list_extents(), root, pins);
  for (int index = old_run_count; index < root.runs_size(); ++index) {
    shared.add_deletion_candidate(from_wire(root.runs(index).chunk().id()));
  }
  CO_RETURN_IF_ERROR(appended);
  root.set_settled_serial(volume.get_settled_serial());
  volume.get_runtime().count_event("snapshot.captured");
  co_return encode_root(std::move(root));
}

}  // namespace strew
