#include "journal/extent.h"

#include <absl/container/flat_hash_map.h>

#include "journal/serialization.h"
#include "protocol/conversions.h"

namespace strew {
namespace {

constexpr int kValuesPerExtent = 4;
constexpr uint64_t kFirstChunkSource = std::to_underlying(Extent::Kind::kStored);

}  // namespace

void append_extent(std::vector<Extent>& extents, const Extent& extent) {
  if (!extents.empty() && extents.back().blocks.end == extent.blocks.first &&
      extents.back().slice(extent.blocks) == extent) {
    extents.back().blocks.end = extent.blocks.end;
  } else {
    extents.push_back(extent);
  }
}

Buffer encode_extents(std::span<const Extent> extents) {
  wire::ExtentList message;
  absl::flat_hash_map<uint64_t, int> chunk_indexes;
  uint64_t previous_end = 0;
  for (const Extent& extent : extents) {
    STREW_CHECK(extent.blocks.first >= previous_end && extent.blocks.first < extent.blocks.end &&
                extent.kind != Extent::Kind::kUnknown);
    uint64_t source = std::to_underlying(extent.kind);
    if (extent.kind == Extent::Kind::kStored) {
      const auto [entry, is_new] = chunk_indexes.try_emplace(extent.chunk.id.get_serial(), message.chunks_size());
      if (is_new) *message.add_chunks() = to_wire(extent.chunk);
      source += entry->second;
    }
    message.add_extents(extent.blocks.first - previous_end);
    message.add_extents(extent.blocks.get_count());
    message.add_extents(source);
    message.add_extents(extent.chunk_offset);
    previous_end = extent.blocks.end;
  }
  return serialize_message(message);
}

Result<std::vector<Extent>> decode_extents(Bytes bytes) {
  wire::ExtentList message;
  if (!parse_message(bytes, message) || message.extents_size() % kValuesPerExtent != 0) {
    return make_error(ErrorCode::kCorrupt, "an extent list of {} bytes is malformed", bytes.size());
  }
  std::vector<Chunk> chunks;
  for (const wire::Chunk& chunk : message.chunks()) {
    ASSIGN_OR_RETURN(chunks.emplace_back(), from_wire(chunk));
  }
  std::vector<Extent> extents;
  extents.reserve(message.extents_size() / kValuesPerExtent);
  uint64_t previous_end = 0;
  for (int index = 0; index < message.extents_size(); index += kValuesPerExtent) {
    const uint64_t gap = message.extents(index);
    const uint64_t count = message.extents(index + 1);
    const uint64_t source = message.extents(index + 2);
    const uint64_t chunk_offset = message.extents(index + 3);
    if (count == 0 || std::max({gap, count, chunk_offset}) > kBlockAddressLimit ||
        previous_end + gap + count > kBlockAddressLimit || source >= kFirstChunkSource + chunks.size() ||
        (source >= kFirstChunkSource && chunk_offset + count > chunks[source - kFirstChunkSource].block_count)) {
      return make_error(ErrorCode::kCorrupt, "extent {} of an extent list is out of range", index / kValuesPerExtent);
    }
    Extent& extent = extents.emplace_back();
    extent.blocks = {previous_end + gap, previous_end + gap + count};
    extent.kind = static_cast<Extent::Kind>(std::min(source, kFirstChunkSource));
    if (extent.kind == Extent::Kind::kStored) {
      extent.chunk = chunks[source - kFirstChunkSource];
      extent.chunk_offset = chunk_offset;
    }
    previous_end = extent.blocks.end;
  }
  return extents;
}

}  // namespace strew
