#include "volume/loss/lost_records.h"

#include <ranges>

namespace strew {
namespace {

// Visits the blocks whose content the record determines.
Result<> visit_written_blocks(const Record& record, absl::FunctionRef<void(BlockRange)> visit) {
  if (record.is_lost || record.is_undecided) return {};
  if (record.type == RecordType::kData) visit(record.blocks);
  if (record.type == RecordType::kMapping) {
    ASSIGN_OR_RETURN(const std::vector<Extent> extents, decode_extents(record.payload.span()));
    for (const Extent& extent : extents) visit(extent.blocks);
  }
  return {};
}

}  // namespace

Result<BlockSet> find_lost_blocks(std::span<const Record> records) {
  BlockSet lost;
  for (const Record& record : std::span(std::ranges::find_if(records, &Record::is_lost), records.end())) {
    if (record.is_lost) lost.add(record.blocks);
    RETURN_IF_ERROR(visit_written_blocks(record, [&](BlockRange blocks) { lost.remove(blocks); }));
  }
  return lost;
}

Result<BlockSet> find_undecided_blocks(std::span<const Record> records) {
  BlockSet undecided;
  if (std::ranges::none_of(records, &Record::is_undecided)) return undecided;
  BlockSet written;
  for (const Record& record : records) {
    // A later root may rely on a kept rewrite, because a restored carry-forward changes the content.
    if (record.is_undecided && !(record.is_rewrite && record.is_tentative)) undecided.add(record.blocks);
    // A tentative one matters only if the journal has been truncated past the record that it repeats.
    if (record.is_undecided) written.visit_gaps(record.blocks, [&](BlockRange gap) { undecided.add(gap); });
    RETURN_IF_ERROR(visit_written_blocks(record, [&](BlockRange blocks) {
      undecided.remove(blocks);
      written.add(blocks);
    }));
  }
  return undecided;
}

Result<BlockSet> find_tentative_blocks(std::span<const Record> records) {
  BlockSet changed;
  for (const Record& record : records) {
    if (!record.is_tentative || record.is_rewrite) continue;
    RETURN_IF_ERROR(visit_written_blocks(record, [&](BlockRange blocks) { changed.add(blocks); }));
  }
  return changed;
}

Result<std::vector<Record>> extract_last_writes(std::span<const Record> records, BlockSet blocks) {
  std::vector<Record> writes;
  for (const Record& record : std::views::reverse(records)) {
    if (record.type != RecordType::kData) {
      RETURN_IF_ERROR(visit_written_blocks(record, [&](BlockRange written) { blocks.remove(written); }));
      continue;
    }
    STREW_CHECK(!record.is_unread);
    blocks.visit_overlaps(record.blocks, [&](BlockRange part) {
      const Extent lost{part, Extent::Kind::kLost};
      const uint64_t offset = (part.first - record.blocks.first) * kBlockBytes;
      writes.push_back(
          record.is_lost
              ? make_extent_record(RecordType::kMapping, {&lost, 1})
              : Record{.blocks = part, .payload = record.payload.slice(offset, part.get_count() * kBlockBytes)});
      writes.back().is_rewrite = record.is_rewrite;
    });
    blocks.remove(record.blocks);
  }
  return writes;
}

std::vector<Extent> make_lost_extents(const BlockSet& blocks) {
  std::vector<Extent> extents;
  for (const auto& [first, end] : blocks.get_intervals()) extents.push_back({{first, end}, Extent::Kind::kLost});
  return extents;
}

}  // namespace strew
