#include "node/catalog/fence_map.h"

namespace strew {
namespace {

uint64_t get_piece_bytes(const FenceRecord& piece) {
  return kFenceRecordBytes + piece.range.former_homes.size() * kFormerHomeRecordBytes;
}

}  // namespace

void FenceMap::raise(const FenceRecord& fence) {
  std::vector<FenceRecord> new_pieces;
  uint64_t next_position = fence.first;
  for (auto entry = pieces_.lower_bound(fence.first); entry != pieces_.end() && entry->second.first <= fence.last;) {
    const FenceRecord& piece = entry->second;
    if (piece.range.version >= fence.range.version) {
      if (next_position < piece.first) {
        new_pieces.push_back({static_cast<RingPosition>(next_position), piece.first - 1, fence.range});
      }
      next_position = uint64_t{piece.last} + 1;
      ++entry;
      continue;
    }
    if (piece.first < fence.first) new_pieces.push_back({piece.first, fence.first - 1, piece.range});
    if (piece.last > fence.last) new_pieces.push_back({fence.last + 1, piece.last, piece.range});
    encoded_bytes_ -= get_piece_bytes(piece);
    entry = pieces_.erase(entry);
  }
  if (next_position <= fence.last) {
    new_pieces.push_back({static_cast<RingPosition>(next_position), fence.last, fence.range});
  }
  for (FenceRecord& piece : new_pieces) insert_piece(std::move(piece));
}

const Range* FenceMap::find_newer(RingPosition first, RingPosition last, uint64_t version) const {
  const Range* newest = nullptr;
  for (auto entry = pieces_.lower_bound(first); entry != pieces_.end() && entry->second.first <= last; ++entry) {
    if (entry->second.range.version <= version) continue;
    newest = &entry->second.range;
    version = newest->version;
  }
  return newest;
}

bool FenceMap::covers(const Range& range) const {
  uint64_t next_position = range.first;
  for (auto entry = pieces_.lower_bound(range.first); next_position <= range.last; ++entry) {
    if (entry == pieces_.end() || entry->second.first > next_position || entry->second.range.version < range.version) {
      return false;
    }
    next_position = uint64_t{entry->second.last} + 1;
  }
  return true;
}

void FenceMap::insert_piece(FenceRecord piece) {
  encoded_bytes_ += get_piece_bytes(piece);
  const RingPosition last = piece.last;
  pieces_.emplace(last, std::move(piece));
}

}  // namespace strew
