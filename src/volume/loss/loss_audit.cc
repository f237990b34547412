#include "volume/loss/loss_audit.h"

#include <numeric>

#include "protocol/conversions.h"
#include "volume/index/index_scan.h"
#include "volume/index/volume_loader.h"
#include "volume/snapshot/snapshot_index.h"

namespace strew {
namespace {

constexpr size_t kMaxConcurrentChunks = 8;

// Visits the addresses of a stored extent that are at the given offsets of its chunk.
void visit_addresses(const Extent& extent, const BlockSet& chunk_offsets, absl::FunctionRef<void(BlockRange)> visit) {
  const uint64_t first_offset = extent.chunk_offset;
  chunk_offsets.visit_overlaps({first_offset, first_offset + extent.blocks.get_count()}, [&](BlockRange offsets) {
    visit({extent.blocks.first + (offsets.first - first_offset), extent.blocks.first + (offsets.end - first_offset)});
  });
}

class LossAudit {
 public:
  LossAudit(Volume& volume, AuditScope scope) : volume_(volume), scope_(std::move(scope)) {}

  Task<Result<LossFindings>> run() {
    CO_RETURN_IF_ERROR(co_await examine_volume());
    const SharedChunks& shared = volume_.get_shared_chunks();
    // A clone's snapshots retain nothing if all their chunks are inherited.
    const bool may_have_snapshots = volume_.get_phase() == Volume::Phase::kServing || !shared.is_known() ||
                                    !shared.get_retained().get_entries().empty();
    if (may_have_snapshots && volume_.get_phase() != Volume::Phase::kLoading) {
      CO_RETURN_IF_ERROR(co_await examine_snapshots());
    }
    std::erase_if(findings_.chunks, [this](const auto& entry) {
      return entry.second.is_readable() && findings_.is_unresolved(entry.first);
    });
    for (auto& [serial, lost] : findings_.chunks) {
      lost.is_accepted = volume_.get_loss().is_accepted(lost.chunk.id, lost.count_unreadable_blocks());
    }
    co_return std::move(findings_);
  }

 private:
  // The references of one index that cannot be read, or not all.
  struct IndexDamage {
    BlockSet lost_blocks;             // Those that the index itself gives as lost.
    BlockSet unavailable_blocks;      // Neither readable nor proven lost.
    std::vector<Extent> extents;      // In lost chunks.
    std::vector<Chunk> index_chunks;  // All that hold the index, lost or not.
  };

  // An index is read as if the loss of its chunks were accepted. An unavailable part is skipped in the same way.
  ReadErrorHandler make_error_handler() {
    return [this](const ChunkId& id, Error error) {
      if (is_chunk_loss(error)) {
        failed_index_serials_.insert(id.get_serial());
      } else {
        has_unavailable_index_chunk_ = true;
      }
      return Error{ErrorCode::kDataLoss, std::move(error.message)};
    };
  }

  bool is_candidate(const ChunkId& id) const {
    return scope_.includes_all_chunks || scope_.candidates.contains(id.get_serial());
  }
  bool is_lost(const Chunk& chunk) const { return findings_.chunks.contains(chunk.id.get_serial()); }
  bool is_unreadable(const Chunk& chunk) const { return !findings_.is_readable(chunk.id); }
  bool has_unreadable_index(const IndexDamage& damage) const {
    return std::ranges::any_of(damage.index_chunks, std::bind_front(&LossAudit::is_unreadable, this));
  }

  Task<Result<>> examine_volume() {
    const VolumeState& state = volume_.get_state();
    const wire::VolumeRoot root = state.get_root();
    VolumeIndex index;
    index.replace_base(open_base(volume_, root.base(), make_error_handler()));
    index.assign(state.get_index().get_overlay().list_extents());
    BlockSet memtable_blocks;
    for (const auto& [block, entry] : state.get_memtable()) memtable_blocks.add({block, block + 1});
    CO_ASSIGN_OR_RETURN(IndexDamage damage, co_await examine_index(root, index));

    const auto add_lost_blocks = [&](BlockRange blocks) {
      memtable_blocks.visit_gaps(blocks, [&](BlockRange gap) { findings_.lost_blocks.add(gap); });
    };
    for (const auto& [first, end] : damage.lost_blocks.get_intervals()) add_lost_blocks({first, end});
    findings_.has_marked_blocks = !findings_.lost_blocks.get_intervals().empty() && !has_unreadable_index(damage);
    for (const Extent& extent : damage.extents) findings_.visit_unreadable_blocks(extent, add_lost_blocks);
    findings_.data_extents = std::move(damage.extents);
    for (const auto& [first, end] : damage.unavailable_blocks.get_intervals()) {
      memtable_blocks.visit_gaps({first, end}, [&](BlockRange gap) { findings_.unavailable_blocks.add(gap); });
    }
    for (const wire::VolumeRoot::Run& run : root.runs()) {
      if (const Chunk chunk = from_wire(run.chunk()).value(); is_lost(chunk)) findings_.run_chunks.push_back(chunk);
    }
    for (const Chunk& chunk : damage.index_chunks) {
      if (is_lost(chunk) && std::ranges::count(findings_.run_chunks, chunk) == 0)
        findings_.base_chunks.push_back(chunk);
    }
    co_return {};
  }

  Task<Result<>> examine_snapshots() {
    CO_ASSIGN_OR_RETURN(const wire::SyncSnapshotsResponse listing, co_await sync_snapshots(volume_));
    for (const wire::SnapshotRoot& snapshot : listing.snapshots()) {
      CO_ASSIGN_OR_RETURN(const wire::VolumeRoot root, decode_root(to_bytes(snapshot.root())));
      VolumeIndex index;
      CO_RETURN_IF_ERROR(co_await load_index(volume_, root, index, make_error_handler()));
      CO_ASSIGN_OR_RETURN(const IndexDamage damage, co_await examine_index(root, index));
      if (std::ranges::any_of(damage.extents, std::bind_front(&LossAudit::is_unreadable, this), &Extent::chunk) ||
          has_unreadable_index(damage) || !damage.lost_blocks.get_intervals().empty()) {
        findings_.snapshot_names.push_back(snapshot.name());
      }
      if (!damage.unavailable_blocks.get_intervals().empty()) {
        findings_.unavailable_snapshot_names.push_back(snapshot.name());
      }
      if (snapshot.is_cloned()) continue;
      for (const Extent& extent : damage.extents) findings_.snapshot_data_serials.insert(extent.chunk.id.get_serial());
      if (std::ranges::any_of(damage.index_chunks, std::bind_front(&LossAudit::is_lost, this))) {
        findings_.damaged_snapshot_roots.insert(snapshot.root());
      }
    }
    co_return {};
  }

  Task<Result<IndexDamage>> examine_index(const wire::VolumeRoot& root, const VolumeIndex& index) {
    IndexDamage damage;
    std::vector<Chunk> candidates;
    const auto add_candidate = [&](const Chunk& chunk) {
      const uint64_t serial = chunk.id.get_serial();
      if (!findings_.probed_serials.insert(serial).second) return;
      candidates.push_back(chunk);
    };
    CO_RETURN_IF_ERROR(co_await scan_all_extents(index, [&](const Extent& extent) {
      if (extent.kind == Extent::Kind::kLost) damage.lost_blocks.add(extent.blocks);
      if (extent.kind != Extent::Kind::kStored || !is_candidate(extent.chunk.id)) return;
      damage.extents.push_back(extent);
      add_candidate(extent.chunk);
    }));
    CO_ASSIGN_OR_RETURN(damage.index_chunks, co_await list_index_chunks(root, index.get_base()));
    // The scan gives the addresses of an unavailable page as lost too.
    if (std::exchange(has_unavailable_index_chunk_, false) && !damage.lost_blocks.get_intervals().empty()) {
      findings_.has_unavailable_index = true;
      damage.unavailable_blocks = std::exchange(damage.lost_blocks, {});
    }
    for (const Chunk& chunk : damage.index_chunks) {
      if (is_candidate(chunk.id) || failed_index_serials_.contains(chunk.id.get_serial())) add_candidate(chunk);
    }
    co_await probe_chunks(candidates);
    for (const wire::VolumeRoot::Run& run : root.runs()) {
      if (run.is_replicated()) examine_replicated_chunk(run.chunk());
    }
    if (root.base().is_segmented()) {
      examine_stream(get_stream_layout(root.base()));
      const IndexBase& base = *index.get_base();
      for (size_t segment_index = 0; segment_index < base.get_segment_count(); ++segment_index) {
        examine_stream(get_stream_layout(base.get_segment(segment_index)));
      }
    }
    for (const Extent& extent : damage.extents) {
      const auto offsets = unavailable_offsets_.find(extent.chunk.id.get_serial());
      if (offsets == unavailable_offsets_.end()) continue;
      visit_addresses(extent, offsets->second, [&](BlockRange blocks) { damage.unavailable_blocks.add(blocks); });
    }
    std::erase_if(damage.extents, [&](const Extent& extent) { return !is_lost(extent.chunk); });
    co_return damage;
  }

  void examine_replicated_chunk(const wire::Chunk& chunk) {
    const auto lost = findings_.chunks.find(from_wire(chunk.id()).get_serial());
    if (lost == findings_.chunks.end()) return;
    BlockSet& unreadable = lost->second.unreadable_offsets;
    const std::vector<BlockRange> copies = list_chunk_copies(chunk.block_count(), true);
    if (lost->second.is_readable() || std::ranges::all_of(copies, std::bind_front(&BlockSet::overlaps, &unreadable)))
      return;
    lost->second.has_unreadable_copy = true;
    unreadable = {};
  }

  void examine_stream(StreamLayout layout) {
    for (int index = 0; index < layout.chunks.size(); ++index) {
      if (layout.is_replicated(index)) examine_replicated_chunk(layout.chunks[index]);
    }
  }

  // Repair may have missed fragments that were on silent disks or in flight. Reading the padding too needs 8 fragments.
  Task<bool> is_decodable(Chunk chunk) {
    chunk.block_count = round_up(chunk.block_count, kDataFragmentCount);
    ChunkStore& chunks = volume_.get_context().services.chunks;
    co_return (co_await chunks.read_chunk(chunk, 0, chunk.block_count, wire::TRAFFIC_GC)).has_value();
  }

  Task<> probe_chunks(const std::vector<Chunk>& chunks) {
    TaskScope probes(volume_.get_runtime());
    for (const Chunk& chunk : chunks) {
      probes.spawn([this, chunk]() -> Task<> {
        if (scope_.includes_all_chunks || scope_.unrepairable.contains(chunk.id.get_serial())) {
          if (co_await is_decodable(chunk)) co_return;
          findings_.chunks[chunk.id.get_serial()] = {chunk};
        }
        const uint64_t step = chunk.get_fragment_blocks();
        for (uint64_t first = 0; first < chunk.block_count; first += step) {
          co_await probe_blocks(chunk, {first, std::min<uint64_t>(first + step, chunk.block_count)});
        }
      });
      co_await probes.join(kMaxConcurrentChunks - 1);
    }
    co_await probes.join();
  }

  // offsets are within one fragment. Corruption may affect only some of them, so it is narrowed down by bisection.
  Task<> probe_blocks(Chunk chunk, BlockRange offsets) {
    const Result<BufferChain> data = co_await volume_.get_context().services.chunks.read_chunk(
        chunk, offsets.first, offsets.get_count(), wire::TRAFFIC_GC);
    if (data) co_return;
    if (!is_chunk_loss(data.error())) {
      findings_.unavailable_serials.insert(chunk.id.get_serial());
      unavailable_offsets_[chunk.id.get_serial()].add(offsets);
    } else if (offsets.get_count() == 1 || data.error().code == ErrorCode::kNotFound) {
      LostChunk& lost = findings_.chunks[chunk.id.get_serial()];
      lost.chunk = chunk;
      lost.unreadable_offsets.add(offsets);
    } else {
      const uint64_t middle = std::midpoint(offsets.first, offsets.end);
      co_await probe_blocks(chunk, {offsets.first, middle});
      co_await probe_blocks(chunk, {middle, offsets.end});
    }
  }

  Volume& volume_;
  AuditScope scope_;
  SerialSet failed_index_serials_;
  std::map<uint64_t, BlockSet> unavailable_offsets_;  // By serial.
  bool has_unavailable_index_chunk_ = false;          // In the index that is being examined.
  LossFindings findings_;
};

}  // namespace

uint32_t LostChunk::count_unreadable_blocks() const {
  uint32_t block_count = 0;
  for (const auto& [first, end] : unreadable_offsets.get_intervals()) block_count += end - first;
  return block_count;
}

bool LossFindings::has_unaccepted_loss() const {
  return std::ranges::any_of(chunks, [](const auto& entry) { return !entry.second.is_replaceable(); });
}

bool LossFindings::is_readable(const ChunkId& id) const {
  const auto lost = chunks.find(id.get_serial());
  return lost == chunks.end() || lost->second.is_readable();
}

void LossFindings::visit_unreadable_blocks(const Extent& extent, absl::FunctionRef<void(BlockRange)> visit) const {
  const auto lost = chunks.find(extent.chunk.id.get_serial());
  if (lost != chunks.end()) visit_addresses(extent, lost->second.unreadable_offsets, visit);
}

Task<Result<LossFindings>> audit_volume(Volume& volume, AuditScope scope) {
  co_return co_await LossAudit(volume, std::move(scope)).run();
}

}  // namespace strew
