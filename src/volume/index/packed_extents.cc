#include "volume/index/packed_extents.h"

#include <absl/container/flat_hash_map.h>

#include <bit>
#include <boost/endian/conversion.hpp>
#include <ranges>

#include "journal/serialization.h"
#include "protocol/conversions.h"

namespace strew {
namespace {

constexpr uint32_t kFirstChunkSource = std::to_underlying(Extent::Kind::kStored);
constexpr uint32_t kMaxFieldBits = std::bit_width(kBlockAddressLimit);
constexpr uint32_t kMaxRowCount = 65536;
// One 64-bit load reads any field.
constexpr size_t kPaddingBytes = 8;

using Row = std::array<uint64_t, PackedExtents::kColumnCount>;

size_t get_row_bytes(size_t row_count, size_t row_bits) { return row_count * row_bits / 8 + kPaddingBytes; }

// Adds the templates to the message, and returns the source of each extent.
std::vector<uint32_t> assign_sources(std::span<const Extent> extents, wire::ExtentList& message) {
  using Key = std::tuple<VolumeId, uint32_t, uint16_t, uint8_t>;
  absl::flat_hash_map<Key, uint32_t> sources_by_key;
  std::pair<Key, uint32_t> last;
  std::vector<uint32_t> sources;
  sources.reserve(extents.size());
  for (const Extent& extent : extents) {
    if (extent.kind != Extent::Kind::kStored) {
      sources.push_back(std::to_underlying(extent.kind));
      continue;
    }
    const Key key{extent.chunk.id.volume, extent.chunk.id.epoch, extent.chunk.block_count, extent.chunk.get_encoding()};
    if (key != last.first) {
      const auto [entry, is_new] = sources_by_key.try_emplace(key, kFirstChunkSource + message.chunks_size());
      Chunk chunk = extent.chunk;
      chunk.id.position = chunk.id.sequence = 0;
      if (is_new) *message.add_chunks() = to_wire(chunk);
      last = *entry;
    }
    sources.push_back(last.second);
  }
  return sources;
}

}  // namespace

Buffer pack_extents(std::span<const Extent> extents) {
  if (extents.empty()) return {};
  wire::ExtentList message;
  const std::vector<uint32_t> sources = assign_sources(extents, message);
  const auto make_row = [&](size_t index) -> Row {
    const auto& [blocks, kind, chunk, chunk_offset] = extents[index];
    return {blocks.first - index, blocks.get_count(), sources[index],
            chunk.id.sequence,    chunk.id.position,  chunk_offset};
  };
  Row minimums = make_row(0);
  Row maximums = minimums;
  uint64_t previous_end = 0;
  for (size_t index = 0; index < extents.size(); ++index) {
    const Extent& extent = extents[index];
    STREW_CHECK(extent.blocks.first >= previous_end && extent.blocks.first < extent.blocks.end &&
                extent.kind != Extent::Kind::kUnknown);
    previous_end = extent.blocks.end;
    const Row row = make_row(index);
    for (size_t column = 0; column < row.size(); ++column) {
      minimums[column] = std::min(minimums[column], row[column]);
      maximums[column] = std::max(maximums[column], row[column]);
    }
  }
  Row widths{};
  size_t row_bits = 0;
  for (size_t column = 0; column < widths.size(); ++column) {
    widths[column] = std::bit_width(maximums[column] - minimums[column]);
    row_bits += widths[column];
    message.add_minimums(minimums[column]);
    message.add_bit_counts(widths[column]);
  }
  message.set_row_count(extents.size());
  message.mutable_rows()->resize(get_row_bytes(extents.size(), row_bits));
  auto* output = reinterpret_cast<uint8_t*>(message.mutable_rows()->data());
  uint64_t word = 0;
  uint64_t word_bits = 0;
  for (size_t index = 0; index < extents.size(); ++index) {
    const Row row = make_row(index);
    for (size_t column = 0; column < row.size(); ++column) {
      word |= (row[column] - minimums[column]) << word_bits;
      word_bits += widths[column];
      boost::endian::store_little_u64(output, word);
      output += word_bits / 8;
      word >>= word_bits / 8 * 8;
      word_bits %= 8;
    }
  }
  return serialize_message(message);
}

inline uint64_t PackedExtents::get_value(size_t row, Column column) const {
  const Field& field = fields_[column];
  const size_t bit_offset = row * row_bits_ + field.bit_offset;
  const uint64_t word = boost::endian::load_little_u64(reinterpret_cast<const uint8_t*>(rows_.data()) + bit_offset / 8);
  return field.minimum + ((word >> (bit_offset % 8)) & ((uint64_t{1} << field.bit_count) - 1));
}

BlockRange PackedExtents::get_blocks(size_t row) const {
  const uint64_t first = get_value(row, kStart) + row;
  return {first, first + get_value(row, kBlockCount)};
}

Result<PackedExtents> PackedExtents::parse(Bytes bytes) {
  wire::ExtentList message;
  if (!parse_message(bytes, message) || message.row_count() == 0) {
    ASSIGN_OR_RETURN(const std::vector<Extent> extents, decode_extents(bytes));
    return extents.empty() ? PackedExtents() : parse(pack_extents(extents).span());
  }
  PackedExtents packed;
  packed.row_count_ = message.row_count();
  bool is_valid = message.minimums_size() == kColumnCount && message.bit_counts_size() == kColumnCount;
  for (int column = 0; column < kColumnCount && is_valid; ++column) {
    is_valid = message.minimums(column) <= kBlockAddressLimit && message.bit_counts(column) <= kMaxFieldBits;
    packed.fields_[column] = {message.minimums(column), packed.row_bits_, message.bit_counts(column)};
    packed.row_bits_ += message.bit_counts(column);
  }
  if (!is_valid || packed.row_count_ > kMaxRowCount ||
      message.rows().size() != get_row_bytes(packed.row_count_, packed.row_bits_)) {
    return make_error(ErrorCode::kCorrupt, "an extent list with row_count {} in {} bytes is malformed",
                      packed.row_count_, bytes.size());
  }
  packed.rows_ = std::move(*message.mutable_rows());
  packed.templates_.reserve(message.chunks_size());
  for (const wire::Chunk& chunk : message.chunks()) {
    ASSIGN_OR_RETURN(packed.templates_.emplace_back(), from_wire(chunk));
  }
  RETURN_IF_ERROR(packed.validate_rows());
  packed.blocks_ = {packed.get_blocks(0).first, packed.get_blocks(packed.row_count_ - 1).end};
  return packed;
}

Result<> PackedExtents::validate_rows() const {
  uint64_t previous_end = 0;
  for (size_t row = 0; row < row_count_; ++row) {
    const BlockRange blocks = get_blocks(row);
    const uint64_t source = get_value(row, kSource);
    if (blocks.first < previous_end || blocks.first == blocks.end || blocks.end > kBlockAddressLimit ||
        source >= kFirstChunkSource + templates_.size() ||
        (source >= kFirstChunkSource &&
         get_value(row, kChunkOffset) + blocks.get_count() > templates_[source - kFirstChunkSource].block_count)) {
      return make_error(ErrorCode::kCorrupt, "extent {} of an extent list is out of range", row);
    }
    previous_end = blocks.end;
  }
  return {};
}

// Starts at the interpolated row, because each step of a binary search over all rows would miss the CPU's cache.
size_t PackedExtents::find_row(uint64_t block) const {
  if (block < blocks_.first || block >= blocks_.end) return block < blocks_.first ? 0 : row_count_;
  const auto is_before = [&](uint32_t row) { return get_blocks(row).end <= block; };
  auto first = static_cast<uint32_t>((block - blocks_.first) * row_count_ / blocks_.get_count());
  uint32_t end = first + 1;
  for (uint32_t step = 4; first > 0 && !is_before(first - 1); step *= 2) {
    end = std::exchange(first, first - std::min(first, step));
  }
  for (uint32_t step = 4; is_before(end - 1); step *= 2) first = std::exchange(end, std::min(row_count_, end + step));
  return *std::ranges::partition_point(std::views::iota(first, end), is_before);
}

bool PackedExtents::visit_extents(BlockRange range, Extent::Kind gap_kind, ExtentVisitor visit) const {
  for (size_t row = find_row(range.first); row < row_count_; ++row) {
    const BlockRange blocks = get_blocks(row);
    if (blocks.first >= range.end) break;
    if (range.first < blocks.first && !visit({{range.first, blocks.first}, gap_kind})) return false;
    const uint64_t source = get_value(row, kSource);
    Extent extent{{std::max(blocks.first, range.first), std::min(blocks.end, range.end)},
                  static_cast<Extent::Kind>(std::min<uint64_t>(source, kFirstChunkSource))};
    if (extent.kind == Extent::Kind::kStored) {
      extent.chunk = templates_[source - kFirstChunkSource];
      extent.chunk.id.sequence = get_value(row, kSequence);
      extent.chunk.id.position = get_value(row, kPosition);
      extent.chunk_offset = get_value(row, kChunkOffset) + extent.blocks.first - blocks.first;
    }
    if (!visit(extent)) return false;
    range.first = blocks.end;
  }
  return range.first >= range.end || visit({range, gap_kind});
}

}  // namespace strew
