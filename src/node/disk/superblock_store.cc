#include "node/disk/superblock_store.h"

#include <algorithm>
#include <optional>

namespace strew {
namespace {

// Partition tables, file systems, LVM, LUKS and MD all leave a signature this close to one end of a device.
constexpr uint64_t kSignatureSectors = 128 * kKiB / kSectorBytes;
constexpr uint64_t kErasureStepSectors = kMiB / kSectorBytes;

}  // namespace

Task<Result<Superblock>> read_superblock(Device& device, const std::string& uuid) {
  for (const uint64_t sector : kSuperblockSectors) {
    const Buffer content = Buffer::allocate_aligned(kSectorBytes);
    const Result<> read = co_await device.read(sector * kSectorBytes, content);
    if (!read && sector == kSuperblockSectors.back()) co_return std::unexpected(read.error());
    if (!read) continue;
    const Result<Superblock> superblock = decode_superblock(content.span());
    if (superblock && to_string_view(superblock->uuid) == uuid) co_return superblock;
  }
  co_return make_error(ErrorCode::kConflict, "its path now names another device");
}

Task<Result<bool>> SuperblockStore::load() {
  std::optional<Superblock> newest;
  size_t current_copy_count = 0;
  for (size_t index = 0; index < kSuperblockSectors.size(); ++index) {
    CO_ASSIGN_OR_RETURN(const Buffer sector, co_await read_copy(index));
    const Result<Superblock> copy = decode_superblock(sector);
    if (has_error(copy, ErrorCode::kInvalidArgument)) co_return std::unexpected(copy.error());
    if (!copy) continue;
    const ClusterVersionInterval& versions = io_.get_runtime().get_version_gate().get_supported_versions();
    if (copy->cluster_version > versions.max) {
      co_return make_error(ErrorCode::kInvalidArgument, "the disk has cluster version {}, but this program supports {}",
                           copy->cluster_version, describe_versions(versions));
    }
    current_copy_count = newest == *copy ? current_copy_count + 1 : 1;
    if (!newest || copy->update_count > newest->update_count) newest = *copy;
  }
  if (!newest) co_return false;
  if (newest->get_total_sector_count() > io_.get_sector_count()) {
    co_return make_error(ErrorCode::kIo, "the device has {} bytes, but was formatted with {}",
                         io_.get_sector_count() * kSectorBytes, newest->get_total_sector_count() * kSectorBytes);
  }
  superblock_ = *newest;
  are_copies_equal_ = current_copy_count == kSuperblockSectors.size();
  co_return true;
}

Task<Result<>> SuperblockStore::reload() {
  const Superblock previous = superblock_;
  CO_ASSIGN_OR_RETURN(const bool has_superblock, co_await load());
  if (has_superblock && superblock_.uuid == previous.uuid) co_return {};
  superblock_ = previous;
  co_return make_error(ErrorCode::kConflict, "the superblock was overwritten while the disk was being opened");
}

Task<Result<>> SuperblockStore::repair_copies() {
  if (superblock_.format_version < kDiskFormatVersion) {
    io_.get_runtime().count_event("disk.format_upgraded");
    co_return co_await update([](Superblock& superblock) { superblock.format_version = kDiskFormatVersion; });
  }
  if (are_copies_equal_) co_return {};
  io_.get_runtime().count_event("disk.superblock_repaired");
  co_return co_await write_copies(superblock_);
}

Task<Result<>> SuperblockStore::format(bool force_format) {
  const uint64_t sector_count = io_.get_sector_count();
  if (sector_count < kMinDiskBytes / kSectorBytes || sector_count > kMaxDiskBytes / kSectorBytes) {
    co_return make_error(ErrorCode::kInvalidArgument, "the device has {} bytes, which is not between {} and {}",
                         sector_count * kSectorBytes, kMinDiskBytes, kMaxDiskBytes);
  }
  // The only valid copy may be the unreadable one.
  for (const uint64_t sector : kSuperblockSectors) {
    CO_RETURN_IF_ERROR(co_await io_.read({{sector, 1}}, wire::TRAFFIC_CLIENT));
  }
  const DiskExtents ends = {{0, kSignatureSectors}, {sector_count - kSignatureSectors, kSignatureSectors}};
  const Result<Buffer> content = co_await io_.read(ends, wire::TRAFFIC_CLIENT);
  const bool is_empty = content && std::ranges::all_of(*content, [](uint8_t byte) { return byte == 0; });
  if (!force_format && !content) co_return std::unexpected(content.error());
  if (!force_format && !is_empty) {
    co_return make_error(ErrorCode::kConflict,
                         "the device holds foreign data or a corrupt superblock; to use it, write zeros to its first "
                         "and last 128 KiB");
  }
  // A forced format may replace a disk of an earlier release, also one whose ends are zeros. The plaintext eraser
  // covers only the data area. The signatures stay until the superblock is written, so an interrupted format is not
  // blank.
  Superblock superblock{.sector_count = sector_count, .is_free_of_plaintext = force_format ? 0U : 1U};
  const uint64_t end_sector = force_format ? superblock.get_areas().data.first_sector : 0;
  for (uint64_t sector = kSignatureSectors; sector < end_sector; sector += kErasureStepSectors) {
    const DiskExtent extent{sector, std::min(kErasureStepSectors, end_sector - sector)};
    CO_RETURN_IF_ERROR(co_await io_.erase_extent(extent, wire::TRAFFIC_CLIENT));
  }
  io_.get_runtime().fill_secure_random(superblock.uuid);
  superblock.logs[0].nonce = io_.generate_nonce();
  io_.get_runtime().count_event("disk.formatted");
  co_return co_await write_copies(superblock);
}

Task<Result<>> SuperblockStore::update(std::function<void(Superblock&)> modify) {
  const Semaphore::Permit lock = co_await mutex_.acquire();
  Superblock superblock = superblock_;
  modify(superblock);
  ++superblock.update_count;
  co_return co_await write_copies(superblock);
}

Task<Result<>> SuperblockStore::verify() {
  const Semaphore::Permit lock = co_await mutex_.acquire();
  for (size_t attempt = 0; attempt < kSuperblockSectors.size(); ++attempt) {
    next_copy_index_ ^= 1;
    CO_ASSIGN_OR_RETURN(const Buffer sector, co_await read_copy(next_copy_index_));
    if (decode_superblock(sector) != superblock_) continue;
    if (attempt == 0) co_return {};
    io_.get_runtime().count_event("disk.superblock_repaired");
    co_return co_await write_copies(superblock_);
  }
  co_return make_error(ErrorCode::kCorrupt, "both superblock copies were overwritten while the disk was open");
}

Task<Result<Buffer>> SuperblockStore::read_copy(size_t copy_index) {
  return io_.read_with_zero_fill({{kSuperblockSectors[copy_index], 1}}, wire::TRAFFIC_CLIENT);
}

Task<Result<>> SuperblockStore::write_copies(Superblock superblock) {
  const Buffer sector = encode_superblock(superblock);
  for (const uint64_t first_sector : kSuperblockSectors) {
    CO_RETURN_IF_ERROR(co_await io_.retry_while_out_of_space(
        [&] { return io_.write({{first_sector, 1}}, sector, wire::TRAFFIC_CLIENT); }));
  }
  superblock_ = superblock;
  are_copies_equal_ = true;
  co_return {};
}

}  // namespace strew
