#include "node/catalog/plaintext_map.h"

#include "base/scope_exit.h"
#include "node/catalog/extent_sorter.h"

namespace strew {
namespace {

constexpr size_t kMarkedEntriesPerStep = 4096;

void allocate_free_parts(ExtentAllocator& sectors, const DiskExtents& extents) {
  for (const DiskExtent& extent : extents) {
    while (const std::optional<DiskExtent> found = sectors.find_free_extent(extent))
      STREW_CHECK(sectors.try_allocate_extent(*found));
  }
}

}  // namespace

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

// The allocator's free space would lack the sectors that are reserved, withheld or being released.
Task<Result<>> PlaintextMap::add_non_fragment_sectors(const CatalogState& state, DiskExtent data_area) {
  STREW_CHECK(is_in_use() && !unwritten_sectors_);
  unwritten_sectors_.emplace().release({data_area});
  const ScopeExit end_tracking([this] { unwritten_sectors_.reset(); });
  ExtentSorter sorter(data_area.get_end_sector());
  for (std::optional<FragmentKey> cursor = FragmentKey{}; cursor; co_await yield_to_io()) {
    size_t count = 0;
    cursor = state.fragments.visit_from(*cursor, [&](const FragmentEntry& entry) {
      if (++count > kMarkedEntriesPerStep) return false;
      if (entry.is_incomplete) return true;
      for (const DiskExtent& extent : state.fragments.make_record(entry).extents) {
        // The sorter may have the sectors of a new fragment already, as those of a deleted one.
        if (unwritten_sectors_->find_free_extent(extent) == extent) sorter.add({extent});
      }
      return true;
    });
  }
  ExtentAllocator gaps;
  CO_RETURN_IF_ERROR(co_await sorter.release_gaps(data_area, gaps));
  for (size_t count = 1; const std::optional<DiskExtent> gap = gaps.find_free_extent(data_area); ++count) {
    STREW_CHECK(gaps.try_allocate_extent(*gap));
    while (const std::optional<DiskExtent> extent = unwritten_sectors_->find_free_extent(*gap)) {
      STREW_CHECK(unwritten_sectors_->try_allocate_extent(*extent));
      add_extents({*extent});
    }
    if (count % kMarkedEntriesPerStep == 0) co_await yield_to_io();
  }
  has_plaintext_lanes_ = true;  // The open segments are in the map, so they are sealed and compacted.
  co_return {};
}

DiskExtents PlaintextMap::apply_record(CatalogState& state, const CatalogRecord& record) {
  if (!is_in_use()) return state.apply(record);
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
      if (unwritten_sectors_) allocate_free_parts(*unwritten_sectors_, fragment->extents);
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

void PlaintextMap::remove_extents(const DiskExtents& extents) { allocate_free_parts(sectors_, extents); }

bool PlaintextMap::overlaps(const DiskExtents& extents) const {
  return std::ranges::any_of(extents, [this](DiskExtent extent) { return find_extent(extent).has_value(); });
}

}  // namespace strew
