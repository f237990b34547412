#include "volume/index/index_runs.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>

#include "protocol/conversions.h"
#include "runtime/task_scope.h"
#include "volume/index/volume_root.h"

namespace strew {
namespace {

// The time to pack a run stays under a millisecond, and at 16 bytes per extent it fits in one fragment.
constexpr size_t kExtentsPerBlock = kBlockBytes / 128;
constexpr size_t kExtentsPerStep = 1024;
constexpr size_t kMaxConcurrentReads = 32;
// The runs are applied to one slice of addresses after another. Samples of their addresses delimit the slices.
constexpr size_t kExtentsPerSample = 1024;
constexpr size_t kSamplesPerSlice = 4;

// A run may span all addresses, and nothing else tells which of them it changes. So each data fragment has a copy,
// and the run survives the loss of any 7 fragments (journal/design/loss-containment.md).
Task<Result<>> write_run(std::span<const Extent> extents, uint32_t chunk_blocks, const IndexChunkWriter& write_chunk,
                         wire::VolumeRoot& root) {
  const Buffer packed = pack_extents(extents);
  if (packed.size() > chunk_blocks / kDataFragmentCount * kBlockBytes) {
    CO_RETURN_IF_ERROR(co_await write_run(extents.first(extents.size() / 2), chunk_blocks, write_chunk, root));
    co_return co_await write_run(extents.subspan(extents.size() / 2), chunk_blocks, write_chunk, root);
  }
  IndexStreamWriter stream;
  stream.append_bytes(packed.span());
  StreamChunks chunks;
  CO_RETURN_IF_ERROR(co_await stream.finish_stream(write_chunk, chunk_blocks, 0, chunks));
  wire::VolumeRoot::Run& run = *root.add_runs();
  *run.mutable_chunk() = chunks[0];
  run.set_is_replicated(true);
  run.set_size_bytes(packed.size());
  run.set_extent_count(extents.size());
  run.set_first_block(extents.front().blocks.first);
  run.set_end_block(extents.back().blocks.end);
  co_return {};
}

Task<Result<PackedExtents>> read_run(IndexReader& reader, const wire::VolumeRoot::Run& run, IndexAccess access,
                                     Semaphore& read_slots, Semaphore& parse_lock) {
  const Semaphore::Permit permit = co_await read_slots.acquire();
  StreamChunks chunks;
  *chunks.Add() = run.chunk();
  const StreamLayout layout{chunks, run.is_replicated() ? 1U : 0U};
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await reader.read_bytes(layout, 0, run.size_bytes(), access));
  // Reads that end together are parsed in separate iterations of the event loop.
  const Semaphore::Permit lock = co_await parse_lock.acquire();
  co_await yield_to_io();
  co_return PackedExtents::parse(bytes.span());
}

// Returns the ascending ends of slices that have about the same number of extents.
std::vector<uint64_t> choose_slice_ends(std::span<const PackedExtents> runs) {
  std::vector<uint64_t> samples;
  for (size_t index = 0; index < runs.size(); ++index) {
    // Staggered rows keep the samples of similar runs from coinciding.
    const size_t first_row = kExtentsPerSample - index * kExtentsPerSample / runs.size();
    for (size_t row = first_row; row < runs[index].get_extent_count(); row += kExtentsPerSample) {
      samples.push_back(runs[index].get_blocks(row).first);
    }
  }
  std::ranges::sort(samples);
  std::vector<uint64_t> ends;
  for (size_t index = kSamplesPerSlice; index < samples.size(); index += kSamplesPerSlice)
    ends.push_back(samples[index]);
  ends.push_back(kBlockAddressLimit);
  return ends;
}

// Assigns in address order, because that only appends to the overlay. Extents that overlap keep their order.
Task<> apply_slice(std::span<const Extent> extents, VolumeIndex& index) {
  struct Entry {
    uint64_t first_block;
    const Extent* extent;
  };
  std::vector<Entry> entries;
  entries.reserve(extents.size());
  for (const Extent& extent : extents) entries.push_back({extent.blocks.first, &extent});
  boost::sort::pdqsort_branchless(entries.begin(), entries.end(), [](const Entry& left, const Entry& right) {
    return left.first_block < right.first_block;
  });
  size_t assigned_count = 0;
  for (auto next = entries.begin(); next != entries.end();) {
    auto group_end = next + 1;
    for (uint64_t end_block = next->extent->blocks.end;
         group_end != entries.end() && group_end->first_block < end_block; ++group_end) {
      end_block = std::max(end_block, group_end->extent->blocks.end);
    }
    std::ranges::sort(next, group_end, {}, &Entry::extent);
    for (; next != group_end; ++next) {
      index.assign({next->extent, 1});
      if (++assigned_count % kExtentsPerStep == 0) co_await yield_to_io();
    }
  }
}

Task<> apply_runs(std::span<const PackedExtents> runs, VolumeIndex& index) {
  uint64_t slice_first = 0;
  std::vector<Extent> extents;
  for (const uint64_t slice_end : choose_slice_ends(runs)) {
    if (slice_end == slice_first) continue;
    extents.clear();
    for (const PackedExtents& run : runs) {
      run.visit_extents({slice_first, slice_end}, Extent::Kind::kUnknown, [&](const Extent& extent) {
        if (extent.kind != Extent::Kind::kUnknown) extents.push_back(extent);
        return true;
      });
    }
    co_await apply_slice(extents, index);
    slice_first = slice_end;
  }
}

}  // namespace

size_t get_extents_per_run(uint32_t chunk_blocks) { return chunk_blocks * kExtentsPerBlock; }

Task<Result<>> write_runs(const ExtentMap& map, const BlockSet& blocks, uint32_t chunk_blocks,
                          IndexChunkWriter write_chunk, wire::VolumeRoot& root) {
  const size_t max_count = get_extents_per_run(chunk_blocks);
  std::vector<Extent> extents;
  extents.reserve(std::min(max_count, map.get_extent_count()));
  size_t visited_count = 0;
  for (const auto& [first, end] : blocks.get_intervals()) {
    for (uint64_t cursor = first; cursor < end;) {
      const bool is_done = map.visit_extents({cursor, end}, [&](const Extent& extent) {
        cursor = extent.blocks.end;
        if (extent.kind != Extent::Kind::kUnknown) append_extent(extents, extent);
        return ++visited_count % kExtentsPerStep != 0 && extents.size() < max_count;
      });
      if (!is_done) co_await yield_to_io();
      if (extents.size() < max_count) continue;
      CO_RETURN_IF_ERROR(co_await write_run(extents, chunk_blocks, write_chunk, root));
      extents.clear();
    }
  }
  if (!extents.empty()) CO_RETURN_IF_ERROR(co_await write_run(extents, chunk_blocks, write_chunk, root));
  co_return {};
}

Task<Result<>> load_runs(IndexReader reader, const wire::VolumeRoot& root, VolumeIndex& index, IndexAccess access) {
  if (root.runs().empty()) co_return {};
  Semaphore read_slots(kMaxConcurrentReads);
  Semaphore parse_lock(1);
  std::vector<Task<Result<PackedExtents>>> reads;
  for (const wire::VolumeRoot::Run& run : root.runs())
    reads.push_back(read_run(reader, run, access, read_slots, parse_lock));
  std::vector<Result<PackedExtents>> results = co_await await_all(std::move(reads));
  Result<> result;
  std::vector<PackedExtents> runs;
  for (Result<PackedExtents>& run : results) {
    if (!run) {
      if (run.error().code != ErrorCode::kDataLoss) result = std::unexpected(run.error());
      index.set_lost_run();
      const Extent lost{get_run_blocks(root.runs(static_cast<int>(runs.size()))), Extent::Kind::kLost};
      run = PackedExtents::parse(pack_extents({&lost, 1}).span());
    }
    runs.push_back(std::move(run).value());
  }
  co_await apply_runs(runs, index);
  for (; runs.size() > 1; runs.pop_back()) co_await yield_to_io();
  co_return result;
}

}  // namespace strew
