// The changes of a VolumeState that background work makes directly. None of them changes what a read returns: content
// changes only through the records that Volume applies. VolumeState and VolumeIndex document each operation.
#pragma once

#include "volume/volume_state.h"

namespace strew {

// A handle, which is valid as long as the state.
class VolumeBookkeeping {
 public:
  explicit VolumeBookkeeping(VolumeState& state) : state_(state) {}

  // Flushes.
  Memtable::const_iterator find_unflushed_block(uint64_t& position) { return state_.find_unflushed_block(position); }
  // Sets the mark of an entry of the memtable, and returns its previous value.
  static bool set_flushing(const MemtableEntry& entry, bool value) { return std::exchange(entry.is_flushing, value); }
  void update_memtable_sequence() { state_.update_memtable_sequence(); }
  void begin_memtable_snapshot() { state_.begin_memtable_snapshot(); }
  void end_memtable_snapshot() { state_.end_memtable_snapshot(); }

  // Checkpoints.
  VolumeState::IndexChanges& get_index_changes() { return state_.get_index_changes(); }
  void set_index_sequence(uint64_t sequence) { state_.set_index_sequence(sequence); }

  // Merges. The base of finish_merge has the content of the index as of begin_merge.
  void request_merge() { state_.get_index().request_merge(); }
  void begin_merge() { state_.get_index().begin_merge(); }
  void cancel_merge() { state_.get_index().cancel_merge(); }
  RetiredIndex finish_merge(std::shared_ptr<IndexBase> base) {
    STREW_CHECK(state_.get_index().is_merging());
    return state_.get_index().replace_base(std::move(base));
  }

  // The liveness of chunks, and the memory of the index.
  void request_resolution() { state_.get_index().request_resolution(); }
  void request_prompt_resolution() { state_.get_index().request_prompt_resolution(); }
  Task<Result<>> resolve_changes(absl::FunctionRef<void(const ChunkId&)> on_unreferenced) {
    return state_.get_index().resolve_changes(on_unreferenced);
  }
  Task<Result<>> load_chunk_table() { return state_.get_index().load_chunk_table(); }
  Task<> unload_index() { return state_.get_index().unload(); }
  bool take_index_use_flag() { return state_.get_index().take_use_flag(); }

  // The tags of writes.
  AppliedWrites& get_applied_writes() { return state_.get_applied_writes(); }

 private:
  VolumeState& state_;
};

}  // namespace strew
