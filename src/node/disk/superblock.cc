#include "node/disk/superblock.h"

#include <algorithm>

#include <cstddef>
#include "erasure/checksum.h"
#include "node/disk/byte_codec.h"

namespace strew {
namespace {

// The superblock and its checksum lie in the first 512 bytes, which a crash cannot tear.
constexpr size_t kSuperblockChecksumOffset = 508;
// The offsets of docs/formats/disk.md.
static_assert(offsetof(Superblock, format_version) == 8 && offsetof(Superblock, uuid) == 80 &&
              offsetof(Superblock, disk_id) == 112 && offsetof(Superblock, checkpoint_slot) == 136 &&
              offsetof(Superblock, checkpoint) == 144 && sizeof(Superblock) == 240);

}  // namespace

DiskAreas compute_disk_areas(uint64_t sector_count) {
  const uint64_t log_sectors = std::clamp<uint64_t>(sector_count / 4096, 32, 256 * kMiB / kSectorBytes);
  // The second term is for range fences, whose number does not depend on the size of the disk.
  const uint64_t checkpoint_sectors = log_sectors + sector_count / 512 + std::min<uint64_t>(sector_count / 64, 128);
  uint64_t next_sector = 8;
  const auto take_extent = [&](uint64_t count) {
    return DiskExtent{std::exchange(next_sector, next_sector + count), count};
  };
  DiskAreas areas;
  for (DiskExtent& log : areas.logs) log = take_extent(log_sectors);
  for (DiskExtent& checkpoint : areas.checkpoints) checkpoint = take_extent(checkpoint_sectors);
  areas.data = take_extent(sector_count - next_sector);
  return areas;
}

Buffer encode_superblock(const Superblock& superblock) {
  Buffer sector = Buffer::allocate_aligned(kSectorBytes);
  std::ranges::fill(sector, uint8_t{0});
  store_value(sector.data(), superblock);
  store_value(sector.data() + kSuperblockChecksumOffset,
              compute_checksum(sector.span().first(kSuperblockChecksumOffset)));
  return sector;
}

Result<Superblock> decode_superblock(Bytes sector) {
  if (sector.size() < kSuperblockChecksumOffset + sizeof(uint32_t) ||
      load_value<Superblock>(sector.data()).magic != Superblock().magic) {
    return make_error(ErrorCode::kNotFound, "the sector has no superblock");
  }
  if (load_value<uint32_t>(sector.data() + kSuperblockChecksumOffset) !=
      compute_checksum(sector.first(kSuperblockChecksumOffset))) {
    return make_error(ErrorCode::kCorrupt, "the superblock fails its checksum");
  }
  const auto superblock = load_value<Superblock>(sector.data());
  if (superblock.format_version < kMinDiskFormatVersion || superblock.format_version > kDiskFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the disk has format version {}, but this program reads versions {} to {}",
                      superblock.format_version, kMinDiskFormatVersion, kDiskFormatVersion);
  }
  if (superblock.cluster_id_size > superblock.cluster_id.size() || superblock.checkpoint_slot > 1 ||
      superblock.is_other_log_in_use > 1 || superblock.sector_count < kMinDiskBytes / kSectorBytes ||
      superblock.sector_count > kMaxDiskBytes / kSectorBytes ||
      superblock.added_sector_count > kMaxDiskBytes / kSectorBytes - superblock.sector_count) {
    return make_error(ErrorCode::kCorrupt,
                      "the superblock is out of range: cluster_id_size={} checkpoint_slot={} is_other_log_in_use={} "
                      "sector_count={} added_sector_count={}",
                      superblock.cluster_id_size, superblock.checkpoint_slot, superblock.is_other_log_in_use,
                      superblock.sector_count, superblock.added_sector_count);
  }
  return superblock;
}

}  // namespace strew
