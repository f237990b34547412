#include "volume/loss/lost_records.h"

#include <ranges>

namespace strew {

Result<BlockSet> find_lost_blocks(std::span<const Record> records) {
  BlockSet lost;
  BlockSet replaced;
  const auto first_lost = std::ranges::find_if(records, &Record::is_lost);
  for (const Record& record : std::views::reverse(std::span(first_lost, records.end()))) {
    if (record.is_lost) {
      replaced.visit_gaps(record.blocks, [&](BlockRange gap) { lost.add(gap); });
    } else if (record.type == RecordType::kData) {
      replaced.add(record.blocks);
    } else if (record.type == RecordType::kMapping) {
      ASSIGN_OR_RETURN(const std::vector<Extent> extents, decode_extents(record.payload.span()));
      for (const Extent& extent : extents) replaced.add(extent.blocks);
    }
  }
  return lost;
}

std::vector<Extent> make_lost_extents(const BlockSet& blocks) {
  std::vector<Extent> extents;
  for (const auto& [first, end] : blocks.get_intervals()) extents.push_back({{first, end}, Extent::Kind::kLost});
  return extents;
}

}  // namespace strew
