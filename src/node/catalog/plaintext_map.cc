#include "node/catalog/plaintext_map.h"

namespace strew {

void PlaintextMap::load(const CatalogState& state, const ExtentAllocator& allocator) {
  is_active_ = has_plaintext_lanes_ = true;
  sectors_.copy_from(allocator);
  for (const auto& [nonce, segment] : state.segments) add_extents(segment.extents);
  for (const auto& [sequence, segment] : state.control_segments) add_extents(segment.extents);
  state.fragments.visit_from({}, [&](const FragmentEntry& entry) {
    if (entry.is_incomplete) add_extents(state.fragments.make_record(entry).extents);
    return true;
  });
}

DiskExtents PlaintextMap::apply_record(CatalogState& state, const CatalogRecord& record) {
  if (!is_active_) return state.apply(record);
  const uint64_t previous_sector_count = state.fragments.get_plaintext_sector_count();
  DiskExtents freed_extents = state.apply(record);
  if (state.fragments.get_plaintext_sector_count() < previous_sector_count) add_extents(freed_extents);
  if (const auto* segment = std::get_if<SegmentRecord>(&record)) apply_segment(*segment);
  if (const auto* fragment = std::get_if<FragmentRecord>(&record)) {
    if (!fragment->chunk.is_encrypted()) add_extents(freed_extents);
    if (fragment->is_incomplete) {
      add_extents(fragment->extents);
    } else {
      remove_extents(fragment->extents);
    }
  }
  return freed_extents;
}

// A sealed segment consists of the sectors that were written.
void PlaintextMap::apply_segment(const SegmentRecord& record) {
  if (record.is_sealed || record.extents.empty()) {
    if (encrypted_segments_.erase(record.nonce) != 0) remove_extents(record.extents);
  } else if (has_plaintext_lanes_) {
    add_extents(record.extents);
  } else {
    encrypted_segments_.insert(record.nonce);
  }
}

void PlaintextMap::add_extents(const DiskExtents& extents) {
  remove_extents(extents);
  sectors_.release(extents);
}

void PlaintextMap::remove_extents(const DiskExtents& extents) {
  for (const DiskExtent& extent : extents) {
    while (const std::optional<DiskExtent> found = find_extent(extent))
      STREW_CHECK(sectors_.try_allocate_extent(*found));
  }
}

bool PlaintextMap::overlaps(const DiskExtents& extents) const {
  return std::ranges::any_of(extents, [this](DiskExtent extent) { return find_extent(extent).has_value(); });
}

}  // namespace strew
