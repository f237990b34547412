#include "volume/snapshot/snapshot_resolution.h"

#include "protocol/conversions.h"
#include "volume/index/checkpoint.h"
#include "volume/loss/lost_records.h"
#include "volume/snapshot/snapshot_index.h"

namespace strew {
namespace {

// Applies the kept writes in the order of UndecidedResolver::resolve_volume.
Task<Result<>> apply_decisions(Volume& volume, const JournalReaders& readers, VolumeState& snapshot) {
  UndecidedBlocks& undecided = snapshot.get_undecided();
  while (!undecided.get_entries().empty()) {
    const JournalId journal = undecided.get_entries().back().source.journal;
    const std::shared_ptr<const RecoveredJournal> decided = readers.at(journal)->journal;
    const UndecidedBlocks::Entry& entry = undecided.get_entries().back();
    CO_ASSIGN_OR_RETURN(const std::vector<Record> records, co_await read_kept_records(decided, volume.get_id(), entry));
    CO_ASSIGN_OR_RETURN(std::vector<Record> writes, extract_last_writes(records, entry.blocks));
    CO_RETURN_IF_ERROR(co_await report_decided_losses(volume, *decided, writes));
    for (Record& write : writes) {
      write.sequence = kNoSequence;
      CO_RETURN_IF_ERROR(snapshot.replay(write));
    }
    undecided.remove_entry(journal);
  }
  co_return {};
}

Task<Result<>> store_memtable(Volume& volume, VolumeState& snapshot, ChunkPins& pins) {
  const Memtable& memtable = snapshot.get_memtable();
  for (auto next = memtable.begin(); next != memtable.end();) {
    BufferChain data;
    auto stored = next;
    for (; next != memtable.end() && data.size() < volume.get_context().settings.chunk_blocks; ++next) {
      data.push_back(next->second.data);
    }
    CO_ASSIGN_OR_RETURN(const UncommittedChunk written,
                        co_await volume.write_chunk(std::move(data), wire::TRAFFIC_FLUSH));
    volume.get_shared_chunks().retain_chunk(written.chunk, false);
    pins.push_back(written.pin);
    for (uint32_t offset = 0; stored != next; ++stored, ++offset) {
      const Extent extent{{stored->first, stored->first + 1}, Extent::Kind::kStored, written.chunk, offset};
      snapshot.get_index().assign({&extent, 1});
    }
  }
  co_return {};
}

Task<Result<>> resolve_root(Volume& volume, const JournalReaders& readers, wire::VolumeRoot& root, ChunkPins& pins) {
  VolumeState changes;
  changes.set_root(root);
  CO_RETURN_IF_ERROR(co_await apply_decisions(volume, readers, changes));
  CO_RETURN_IF_ERROR(co_await store_memtable(volume, changes, pins));
  const int old_run_count = root.runs_size();
  const Result<> appended = co_await append_runs(volume, changes.get_index().get_overlay(), nullptr, root, pins);
  for (int index = old_run_count; index < root.runs_size(); ++index) {
    volume.get_shared_chunks().retain_chunk(from_wire(root.runs(index).chunk()).value(), true);
  }
  root.clear_undecided();
  co_return appended;
}

}  // namespace

Result<JournalReaders> open_snapshot_journals(Volume& volume, const wire::SyncSnapshotsResponse& listing,
                                              UndecidedResolver& resolver) {
  JournalReaders readers;
  for (const wire::SnapshotRoot& snapshot : listing.snapshots()) {
    ASSIGN_OR_RETURN(const wire::VolumeRoot root, decode_root(to_bytes(snapshot.root())));
    for (const wire::VolumeRoot::UndecidedBlocks& entry : root.undecided()) {
      readers[JournalId{entry.journal()}] = resolver.open_reader(volume.get_context(), JournalId{entry.journal()});
    }
  }
  return readers;
}

Task<Result<bool>> resolve_snapshots(Volume& volume, const wire::SyncSnapshotsResponse& listing,
                                     const JournalReaders& readers) {
  const auto is_decided = [&](const auto& entry) { return readers.at(JournalId{entry.journal()})->decided.is_set(); };
  wire::SyncSnapshotsRequest request;
  request.set_revision(listing.revision());
  std::map<std::string, std::string> resolved_roots;  // Equal snapshots go on sharing their chunks.
  ChunkPins pins;
  for (int index = 0; index < listing.snapshots_size(); ++index) {
    const std::string& root_bytes = listing.snapshots(index).root();
    CO_ASSIGN_OR_RETURN(wire::VolumeRoot root, decode_root(to_bytes(root_bytes)));
    if (root.undecided().empty() || !std::ranges::all_of(root.undecided(), is_decided)) continue;
    if (!resolved_roots.contains(root_bytes)) {
      CO_RETURN_IF_ERROR(co_await resolve_root(volume, readers, root, pins));
      resolved_roots[root_bytes] = to_string_view(encode_root(std::move(root)).span());
    }
    wire::SyncSnapshotsRequest::Replacement& replacement = *request.add_replacements();
    replacement.set_index(index);
    replacement.set_root(resolved_roots[root_bytes]);
  }
  if (request.replacements().empty()) co_return false;
  CO_RETURN_IF_ERROR(co_await replace_snapshot_roots(volume, request));
  co_return true;
}

}  // namespace strew
