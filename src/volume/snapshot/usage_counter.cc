#include "volume/snapshot/usage_counter.h"

namespace strew {
namespace {

// The interval between two passes grows with the chunks or extents that a pass visits, which bounds their CPU share.
constexpr Duration kIntervalPerEntry = 100us;

void publish_counts(SharedChunks& shared) {
  const uint64_t retained_blocks = shared.get_retained().get_live_blocks();
  SharedUsage& usage = shared.get_usage();
  usage.set_snapshot_only_blocks(retained_blocks - std::min(retained_blocks, usage.get_common_blocks()));
  const uint64_t uncloned_blocks = shared.get_retained().get_uncloned_live_blocks();
  usage.set_uncloned_snapshot_only_blocks(uncloned_blocks -
                                          std::min(uncloned_blocks, usage.get_uncloned_common_blocks()));
}

}  // namespace

UsageCounter::IndexVersion UsageCounter::get_index_version(Volume& volume) {
  const VolumeIndex& index = volume.get_state().get_index();
  return {volume.get_chunk_change_count(), index.get_live_blocks(), index.get_resolution_count()};
}

Task<Result<ChunkMap>> UsageCounter::scan_volume(Volume& volume, uint64_t snapshot_revision) {
  SharedChunks& shared = volume.get_shared_chunks();
  SharedUsage& usage = shared.get_usage();
  const VolumeIndex& index = volume.get_state().get_index();
  co_await usage.begin_scan();
  const IndexVersion version = get_index_version(volume);
  ChunkMap chunks;
  CO_RETURN_IF_ERROR(co_await scan_index(index, [&](const Extent& extent) {
    chunks.find_or_insert(extent.chunk.id.get_serial(), extent.chunk);
    if (extent.chunk.id.volume != volume.get_id()) {
      usage.add_inherited_extent(extent);
    } else if (const std::optional<uint32_t> retained_count = shared.get_retained().count_live_blocks(extent)) {
      usage.add_retained_extent(extent, *retained_count, index.may_be_split(extent.chunk.id),
                                shared.get_retained().is_cloned(extent.chunk.id));
    }
  }));
  co_await usage.end_scan();
  publish_counts(shared);
  usage.set_snapshot_revision(snapshot_revision);
  counted_version_ = version;
  next_scan_time_ = volume.get_runtime().now() + kIntervalPerEntry * index.get_extent_count();
  co_return chunks;
}

bool UsageCounter::is_scan_due(Volume& volume) const {
  return volume.get_shared_chunks().get_usage().needs_scan() && volume.get_runtime().now() >= next_scan_time_;
}

Task<> UsageCounter::update_counts(Volume& volume) {
  const IndexVersion version = get_index_version(volume);
  if (version == counted_version_ || volume.get_runtime().now() < next_update_time_) co_return;
  SharedUsage& usage = volume.get_shared_chunks().get_usage();
  const VolumeIndex& index = volume.get_state().get_index();
  for (uint64_t serial = 0; serial != kSerialLimit && usage.get_common_blocks() != 0;) {
    if (serial != 0) co_await wait_for_next_step(index.get_base().get());
    // A merge or an unload has dropped the table. A later call finds it loaded.
    if (!index.has_chunk_table()) co_return volume.get_bookkeeping().request_resolution();
    serial = index.visit_chunks(serial, [&](const ChunkUsage& chunk) { usage.update_chunk(chunk); });
  }
  publish_counts(volume.get_shared_chunks());
  counted_version_ = version;
  next_update_time_ = volume.get_runtime().now() + kIntervalPerEntry * index.get_candidate_count();
}

}  // namespace strew
