// The superblock and the division of a device into areas (docs/formats/disk.md).
#pragma once

#include <array>
#include <cstdint>

#include "base/buffer.h"
#include "node/disk/extent.h"
#include "placement/ids.h"

namespace strew {

inline constexpr uint32_t kDiskFormatVersion = 3;
// Each version extends the previous one, so an upgrade changes only the superblock.
inline constexpr uint32_t kMinDiskFormatVersion = 1;
inline constexpr std::array<uint64_t, 2> kSuperblockSectors = {0, 4};
inline constexpr uint64_t kMinDiskBytes = 8 * kMiB;
inline constexpr uint64_t kMaxDiskBytes = 1024 * kTiB;

struct DiskAreas {
  std::array<DiskExtent, 2> logs;
  std::array<DiskExtent, 2> checkpoints;
  DiskExtent data;
};
DiskAreas compute_disk_areas(uint64_t sector_count);

// The members are in their on-disk order and sizes.
struct Superblock {
  struct Region {
    uint64_t nonce = 0;
    uint64_t sector_count = 0;  // At least this many are durable.

    bool operator==(const Region&) const = default;
  };

  std::array<char, 8> magic = {'S', 'T', 'R', 'E', 'W', 'D', 'S', 'K'};
  uint32_t format_version = kDiskFormatVersion;
  uint32_t cluster_id_size = 0;  // 0 until the disk has joined a cluster.
  std::array<uint8_t, 64> cluster_id{};
  std::array<uint8_t, 16> uuid{};
  uint64_t update_count = 0;  // Orders the two copies.
  uint64_t sector_count = 0;  // At formatting. It determines the metadata areas.
  DiskId disk_id{};
  uint32_t incarnation = 0;
  uint64_t generation = 0;
  uint64_t control_version = 0;
  // The catalog is the checkpoint in this slot, then the log in this slot, then the other log if it is in use.
  uint32_t checkpoint_slot = 0;
  uint32_t is_other_log_in_use = 0;
  Region checkpoint;
  std::array<Region, 2> logs;
  uint64_t added_sector_count = 0;    // By which the data area has grown since formatting.
  uint64_t is_erased = 0;             // It was removed, and the other sectors are or will be zeros.
  uint64_t cluster_version = 0;       // The highest that its node has known to be active.
  uint64_t is_free_of_plaintext = 0;  // No sector holds client data without encryption.
  uint64_t node_hash = 0;             // Of the name and address of the node that last used it. 0 if unknown.
  uint64_t key_retirement_id = 0;     // No sector holds a wrapping that this or an earlier retirement has removed.

  uint64_t get_total_sector_count() const { return sector_count + added_sector_count; }
  DiskAreas get_areas() const {
    DiskAreas areas = compute_disk_areas(sector_count);
    areas.data.sector_count += added_sector_count;
    return areas;
  }
  std::string_view get_cluster_id() const { return to_string_view(Bytes(cluster_id).first(cluster_id_size)); }

  bool operator==(const Superblock&) const = default;
};

// Returns one aligned sector.
Buffer encode_superblock(const Superblock& superblock);
// Returns kNotFound without the magic number, kInvalidArgument for an unknown format version, and otherwise kCorrupt.
Result<Superblock> decode_superblock(Bytes sector);

}  // namespace strew
