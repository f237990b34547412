#include "volume/gc/short_chunk_merger.h"

#include <algorithm>

#include "chunk/codec/chunk_codec.h"
#include "volume/gc/victim_selection.h"

namespace strew {
namespace {

// The blocks that a merge must save the rebuild of all 12 fragments, per block that it rewrites and per block of the
// volume. The second limit also bounds the share of the index scan in the work.
constexpr double kMinSavingPerMergedBlock = 0.75;
constexpr double kMinSavingPerVolumeBlock = 0.075;
constexpr uint64_t kMinChunksPerMerge = 4;

double get_rebuild_blocks(const Chunk& chunk) { return get_codec(chunk.code).count_repair_blocks(chunk); }

double get_merged_rebuild_blocks(uint64_t block_count, Code code) {
  Chunk chunk{.block_count = static_cast<uint16_t>(block_count)};
  chunk.code = choose_code(code, chunk);
  return get_rebuild_blocks(chunk);
}

uint64_t count_live_blocks(std::span<const ChunkUsage> usages) {
  uint64_t live_blocks = 0;
  for (const ChunkUsage& usage : usages) live_blocks += usage.live_blocks;
  return live_blocks;
}

double compute_saving(std::span<const ChunkUsage> usages, Code code, uint32_t chunk_blocks) {
  const uint64_t live_blocks = count_live_blocks(usages);
  const uint64_t full_chunk_count = live_blocks / chunk_blocks;
  double saving = -static_cast<double>(full_chunk_count) * get_merged_rebuild_blocks(chunk_blocks, code) -
                  get_merged_rebuild_blocks(live_blocks % chunk_blocks, code);
  for (const ChunkUsage& usage : usages) saving += get_rebuild_blocks(usage.chunk);
  return saving;
}

}  // namespace

std::vector<ChunkUsage> select_merged_chunks(std::vector<ChunkUsage> candidates, Code code, uint32_t chunk_blocks,
                                             uint64_t max_blocks, uint64_t volume_blocks) {
  const double full_cost_per_block = get_merged_rebuild_blocks(chunk_blocks, code) / chunk_blocks;
  std::erase_if(candidates, [&](const ChunkUsage& usage) {
    const auto padded_blocks = static_cast<double>(round_up(usage.chunk.block_count, kDataFragmentCount));
    return get_rebuild_blocks(usage.chunk) <= full_cost_per_block * padded_blocks;
  });
  if (compute_saving(candidates, code, chunk_blocks) < kMinSavingPerVolumeBlock * static_cast<double>(volume_blocks)) {
    return {};
  }
  const uint64_t live_blocks = truncate_victims(candidates, max_blocks);
  if (compute_saving(candidates, code, chunk_blocks) < kMinSavingPerMergedBlock * static_cast<double>(live_blocks)) {
    return {};
  }
  return candidates;
}

bool ShortChunkMerger::update_round(Volume& volume) {
  const VolumeSettings& settings = context_.settings;
  if (settings.merge_bytes_per_second == 0) return false;
  const TimePoint now = context_.services.runtime.now();
  Round& round = rounds_[volume.get_id()];
  if (now >= round.end_time) {
    round.end_time = now + settings.merge_age;
    // Without new chunks there is no new round, so that an idle volume's index stays unloaded.
    if (round.end_serial != round.next_end_serial) round.next_serial = 0;
    round.end_serial = std::exchange(round.next_end_serial, volume.get_sweep_watermark());
  }
  return round.next_serial < round.end_serial && context_.merge_limiter.is_ready(now);
}

Task<std::vector<ChunkUsage>> ShortChunkMerger::find_victims(Volume& volume) {
  const VolumeSettings& settings = context_.settings;
  const TimePoint now = context_.services.runtime.now();
  if (!context_.merge_limiter.is_ready(now)) co_return {};
  Round& round = rounds_[volume.get_id()];
  const VolumeIndex& index = volume.get_state().get_index();
  const uint64_t pass_blocks = get_pass_blocks(kMinChunksPerMerge, settings.chunk_blocks, index.get_extent_count());
  std::vector<ChunkUsage> victims;
  for (uint64_t serial = round.next_serial; serial < round.end_serial;) {
    if (!index.has_chunk_table()) {
      volume.get_bookkeeping().request_resolution();
      co_return {};
    }
    serial = index.visit_chunks(serial, [&](const ChunkUsage& usage) {
      if (usage.chunk.block_count < settings.chunk_blocks && usage.chunk.id.get_serial() < round.end_serial &&
          !volume.is_chunk_shared(usage.chunk.id)) {
        victims.push_back(usage);
      }
    });
    co_await yield_to_io();
  }
  std::ranges::sort(victims, {}, [](const ChunkUsage& usage) { return usage.chunk.id.get_serial(); });
  victims = select_merged_chunks(std::move(victims), context_.services.chunks.get_code(), settings.chunk_blocks,
                                 pass_blocks, index.get_stored_blocks());
  round.next_serial = victims.empty() ? round.end_serial : victims.back().chunk.id.get_serial() + 1;
  if (victims.empty()) co_return {};
  const uint64_t live_blocks = count_live_blocks(victims);
  context_.merge_limiter.charge_blocks(live_blocks, now);
  context_.services.runtime.count_event("gc.blocks_merged", live_blocks);
  co_return victims;
}

void ShortChunkMerger::remove_detached_volumes(const VolumeMap& volumes) {
  std::erase_if(rounds_, [&](const auto& entry) { return !volumes.contains(entry.first); });
}

}  // namespace strew
