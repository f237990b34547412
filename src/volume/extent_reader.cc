#include "volume/extent_reader.h"

#include "volume/extent_group.h"

namespace strew {
namespace {

// A second run would read one more sector too, because stored blocks are not aligned. A longer gap costs more than a
// second run of the same request (journal/design/aged-reads.md).
constexpr uint32_t kMaxGapBlocks = 1;

struct RequestedExtent {
  Extent extent;
  BufferChain* data;
};

}  // namespace

Task<std::vector<BufferChain>> read_stored_extents(ChunkStore& store, std::span<const Extent> extents) {
  std::vector<BufferChain> results(extents.size());
  std::vector<RequestedExtent> parts;
  parts.reserve(extents.size());
  for (const Extent& extent : extents) parts.push_back({extent, &results[parts.size()]});
  std::ranges::sort(parts, {}, [](const RequestedExtent& part) {
    return std::pair(part.extent.chunk.id.get_serial(), part.extent.chunk_offset);
  });
  const std::vector<std::span<RequestedExtent>> groups = group_adjacent_parts(std::span(parts), kMaxGapBlocks);
  std::vector<ChunkRun> runs;
  runs.reserve(groups.size());
  for (const std::span<RequestedExtent> group : groups) {
    const Extent covering = get_covering_extent(group);
    runs.push_back({covering.chunk, covering.chunk_offset, static_cast<uint32_t>(covering.blocks.get_count())});
  }
  RunResults pieces = co_await store.read_client_runs(runs);
  for (size_t index = 0; index < groups.size(); ++index) {
    if (!pieces[index]) continue;
    if (groups[index].size() == 1) {
      *groups[index].front().data = std::move(*pieces[index]);
    } else {
      distribute_covering_data(groups[index], *pieces[index],
                               [](RequestedExtent& part, BufferChain data) { *part.data = std::move(data); });
    }
  }
  co_return results;
}

}  // namespace strew
