#include "cli/transfer/image_source.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <isa-l/igzip_lib.h>
#include <zstd.h>

#include <array>
#include <bit>
#include <boost/endian/arithmetic.hpp>
#include <fstream>
#include <memory>
#include <optional>
#include <span>
#include <vector>

namespace strew {
namespace {

using namespace std::string_view_literals;

constexpr uint64_t kImageSectorBytes = 512;

struct FileSignature {
  size_t offset;
  std::string_view bytes;
  std::string_view description;
};

constexpr std::array<FileSignature, 8> kContainerSignatures{{{0, "\x1f\x8b\x08"sv, "compressed with gzip"},
                                                             {0, "\xfd\x37zXZ\0"sv, "compressed with xz"},
                                                             {0, "\x28\xb5\x2f\xfd"sv, "compressed with zstd"},
                                                             {0, "BZh"sv, "compressed with bzip2"},
                                                             {0, "PK\3\4"sv, "compressed with zip"},
                                                             {0, "\x04\x22\x4d\x18"sv, "compressed with lz4"},
                                                             {0, "7z\xbc\xaf\x27\x1c"sv, "compressed with 7z"},
                                                             {257, "ustar"sv, "a tar archive"}}};

// The layout is that of docs/interop/qcow2.txt in QEMU's source.
struct Qcow2Header {
  boost::endian::big_uint32_t magic, version;
  std::array<std::byte, 12> backing_file;
  boost::endian::big_uint32_t cluster_bits;
  boost::endian::big_uint64_t size_bytes;
  boost::endian::big_uint32_t encryption_method, l1_entry_count;
  boost::endian::big_uint64_t l1_offset;
  std::array<std::byte, 24> refcounts_and_snapshots;
  boost::endian::big_uint64_t incompatible_features;  // From version 3.
};
using Qcow2Table = std::vector<boost::endian::big_uint64_t>;

constexpr uint64_t kCompressionTypeFeature = 1 << 3;  // With it, the type is zstd, and without it deflate.
constexpr uint64_t kExtendedEntriesFeature = 1 << 4;
constexpr uint64_t kClusterOffsetMask = 0x00ff'ffff'ffff'fe00;
constexpr uint64_t kZeroClusterFlag = 1;
constexpr unsigned kCompressedFlagBit = 62;
constexpr uint64_t kCopiedClusterFlag = uint64_t{1} << 63;
constexpr uint64_t kSubclusterCount = 32;

// A block device has no size in its status.
uint64_t measure_file_bytes(const std::string& path) {
  return std::max<std::streamoff>(std::ifstream(path, std::ios::binary | std::ios::ate).tellg(), 0);
}

bool read_file_bytes(std::ifstream& file, uint64_t offset, std::span<std::byte> destination) {
  file.seekg(static_cast<std::streamoff>(offset));
  return file.read(reinterpret_cast<char*>(destination.data()), std::ssize(destination)).good();
}

bool is_compressed_entry(uint64_t entry) { return (entry >> kCompressedFlagBit & 1) != 0; }
unsigned get_compressed_offset_bits(unsigned cluster_bits) { return kCompressedFlagBit - (cluster_bits - 8); }

// An entry gives a compressed cluster's length in sectors, and a file may end within the last one. QEMU would pad it
// with zeros, which may also decode.
bool can_decompress_last_cluster(std::ifstream& file, uint64_t file_bytes, uint64_t entry, unsigned cluster_bits,
                                 bool is_zstd) {
  const uint64_t offset = entry % (uint64_t{1} << get_compressed_offset_bits(cluster_bits));
  std::vector<uint8_t> input(file_bytes - std::min(file_bytes, offset));
  std::vector<uint8_t> output(uint64_t{1} << cluster_bits);
  if (!read_file_bytes(file, offset, std::as_writable_bytes(std::span(input)))) return false;
  if (is_zstd) return ZSTD_decompress(output.data(), output.size(), input.data(), input.size()) == output.size();
  const auto state = std::make_unique<inflate_state>();
  isal_inflate_init(state.get());
  state->next_in = input.data();
  state->avail_in = input.size();
  state->next_out = output.data();
  state->avail_out = output.size();
  return isal_inflate(state.get()) == ISAL_DECOMP_OK && state->block_state == ISAL_BLOCK_FINISH &&
         state->avail_out == 0;
}

// Returns the size that the data file needs for one L2 entry. guest_bytes is the cluster's part of the virtual disk.
uint64_t get_cluster_end(uint64_t entry, std::optional<uint32_t> subcluster_bitmap, unsigned cluster_bits,
                         uint64_t guest_bytes) {
  if (is_compressed_entry(entry)) {
    const unsigned offset_bits = get_compressed_offset_bits(cluster_bits);
    const uint64_t first_sector = entry % (uint64_t{1} << offset_bits) / kImageSectorBytes;
    const uint64_t further_sector_count = entry % (uint64_t{1} << kCompressedFlagBit) >> offset_bits;
    return (first_sector + 1 + further_sector_count) * kImageSectorBytes;
  }
  if ((entry & (kClusterOffsetMask | kCopiedClusterFlag)) == 0) return 0;
  uint64_t stored_bytes = (entry & kZeroClusterFlag) != 0 ? 0 : uint64_t{1} << cluster_bits;
  if (subcluster_bitmap) stored_bytes = stored_bytes / kSubclusterCount * std::bit_width(*subcluster_bitmap);
  return stored_bytes == 0 ? 0 : (entry & kClusterOffsetMask) + std::min(stored_bytes, guest_bytes);
}

// QEMU holds a shared lock on the first byte while it may write, and on the second while it tolerates no other writer.
constexpr off_t kWriterLockOffset = 101;
constexpr off_t kNoWriterLockOffset = 201;

}  // namespace

Result<> check_detected_format(const std::string& path, const std::string& detected_format) {
  std::string prefix(kImageSectorBytes, '\0');
  std::ifstream(path, std::ios::binary).read(prefix.data(), std::ssize(prefix));
  for (const FileSignature& signature : kContainerSignatures) {
    if (!prefix.substr(signature.offset).starts_with(signature.bytes)) continue;
    return make_error(ErrorCode::kInvalidArgument, "{} is {}: unpack it, or give --format raw", path,
                      signature.description);
  }
  const std::string named_format = detected_format == "raw" ? "qcow2" : "raw";
  if (absl::EndsWithIgnoreCase(path, "." + named_format)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} is named as {}, but its first sector is that of a {} image: check the file, and give --format", path,
        named_format, detected_format);
  }
  return detected_format == "raw" ? check_whole_sectors(path, "give --format raw") : Result<>();
}

Result<> check_whole_sectors(const std::string& path, std::string_view remedy) {
  const uint64_t size_bytes = measure_file_bytes(path);
  if (size_bytes % kImageSectorBytes == 0) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} has {} bytes, which is not a whole number of sectors: it is truncated or not a disk image; "
                    "copy it again, or if it is intact, {}",
                    path, size_bytes, remedy);
}

// Requires that QEMU has opened the file, which validates the header.
Result<> check_qcow2_is_complete(const std::string& path, const std::string& data_path) {
  const auto report_truncation = [](const std::string& file_path, uint64_t expected_bytes) {
    return make_error(ErrorCode::kCorrupt, "{} is truncated: it has {} bytes, and needs at least {}; copy it again",
                      file_path, measure_file_bytes(file_path), expected_bytes);
  };
  std::ifstream file(path, std::ios::binary);
  const auto read_table = [&](uint64_t offset, size_t entry_count) -> Result<Qcow2Table> {
    Qcow2Table table(entry_count);
    if (read_file_bytes(file, offset, std::as_writable_bytes(std::span(table)))) return table;
    return report_truncation(path, offset + std::span(table).size_bytes());
  };
  Qcow2Header header{};
  if (!read_file_bytes(file, 0, std::as_writable_bytes(std::span(&header, 1))))
    return report_truncation(path, sizeof(header));
  const uint64_t features = header.version >= 3 ? header.incompatible_features.value() : 0;
  const bool has_subclusters = (features & kExtendedEntriesFeature) != 0;
  const size_t word_count = has_subclusters ? 2 : 1;  // Of an L2 entry.
  const uint64_t cluster_bytes = uint64_t{1} << header.cluster_bits;
  const size_t table_word_count = cluster_bytes / sizeof(uint64_t);

  ASSIGN_OR_RETURN(const Qcow2Table l1_table, read_table(header.l1_offset, header.l1_entry_count));
  const uint64_t data_bytes = measure_file_bytes(data_path);
  for (size_t l1_index = 0; l1_index < l1_table.size(); ++l1_index) {
    const uint64_t l2_offset = l1_table[l1_index] & kClusterOffsetMask;
    if (l2_offset == 0) continue;
    ASSIGN_OR_RETURN(const Qcow2Table l2_table, read_table(l2_offset, table_word_count));
    for (size_t index = 0; index < table_word_count; index += word_count) {
      const uint64_t guest_offset = (l1_index * table_word_count + index) / word_count * cluster_bytes;
      if (guest_offset >= header.size_bytes) break;
      const auto bitmap = has_subclusters ? std::optional(static_cast<uint32_t>(l2_table[index + 1])) : std::nullopt;
      const uint64_t entry = l2_table[index];
      const uint64_t end = get_cluster_end(entry, bitmap, header.cluster_bits, header.size_bytes - guest_offset);
      if (end <= data_bytes) continue;
      const bool is_zstd = (features & kCompressionTypeFeature) != 0;
      if (!is_compressed_entry(entry) ||
          !can_decompress_last_cluster(file, data_bytes, entry, header.cluster_bits, is_zstd)) {
        return report_truncation(data_path, end);
      }
    }
  }
  return {};
}

Result<ImageLock> ImageLock::acquire(const std::string& path) {
  ImageLock lock;
  lock.path_ = path;
  lock.file_ = FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock.file_.is_open()) return make_system_error(ErrorCode::kInvalidArgument, "open", path);
  struct flock exclusion{.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = kNoWriterLockOffset, .l_len = 1};
  struct flock writer{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = kWriterLockOffset, .l_len = 1};
  if (fcntl(lock.file_.get(), F_OFD_SETLK, &exclusion) != 0 || fcntl(lock.file_.get(), F_OFD_GETLK, &writer) != 0 ||
      fstat(lock.file_.get(), &lock.status_) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "lock", path);
  }
  if (writer.l_type != F_UNLCK)
    return make_error(ErrorCode::kConflict, "{} is open for writing in QEMU: stop its VM first", path);
  return lock;
}

Result<> ImageLock::check_unchanged() const {
  struct stat status{};
  if (fstat(file_.get(), &status) != 0) return make_system_error(ErrorCode::kUnavailable, "examine", path_);
  const auto get_version = [](const struct stat& file_status) {
    return std::tuple(file_status.st_size, file_status.st_mtim.tv_sec, file_status.st_mtim.tv_nsec);
  };
  if (get_version(status) == get_version(status_)) return {};
  return make_error(ErrorCode::kConflict, "{} has changed during the import: wait until nothing writes to it", path_);
}

}  // namespace strew
