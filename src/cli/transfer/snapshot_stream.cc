#include "cli/transfer/snapshot_stream.h"

#include <isa-l/crc64.h>

#include <array>
#include <bit>
#include <cstdio>

#include "cli/output.h"
#include "runtime/linux/file_descriptor.h"

namespace strew {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::string_view kStreamMagic = "STREWSND";
constexpr uint64_t kStreamVersion = 1;

enum FrameType : uint8_t { kHeaderFrame = 1, kDataFrame, kTrimFrame, kEndFrame };

}  // namespace

Result<> SnapshotStreamWriter::write_bytes(const void* data, size_t size_bytes) {
  checksum_ = crc64_ecma_refl(checksum_, static_cast<const unsigned char*>(data), size_bytes);
  if (std::fwrite(data, 1, size_bytes, stdout) == size_bytes) return {};
  return make_system_error(ErrorCode::kUnavailable, "write", "the stream");
}

// A checksum is not part of what later ones cover, since the CRC of any bytes and their own CRC is a constant.
Result<> SnapshotStreamWriter::write_frame(uint64_t type, uint64_t offset, uint64_t size_bytes,
                                           std::string_view payload) {
  const std::array fields{type, offset, size_bytes};
  RETURN_IF_ERROR(write_bytes(fields.data(), sizeof(fields)));
  if (!payload.empty()) RETURN_IF_ERROR(write_bytes(payload.data(), payload.size()));
  const uint64_t checksum = checksum_;
  RETURN_IF_ERROR(write_bytes(&checksum, sizeof(checksum)));
  checksum_ = checksum;
  return {};
}

Result<> SnapshotStreamWriter::write_header(const StreamHeader& header) {
  const std::string text = serialize_json({{"snapshot", header.snapshot_name},
                                           {"origin", header.origin},
                                           {"size_bytes", header.size_bytes},
                                           {"base", header.base_name},
                                           {"base_origin", header.base_origin}});
  RETURN_IF_ERROR(write_bytes(kStreamMagic.data(), kStreamMagic.size()));
  return write_frame(kHeaderFrame, kStreamVersion, text.size(), text);
}

Result<> SnapshotStreamWriter::write_batch(const ExtentBatch& batch) {
  for (const ContentExtent& extent : batch)
    RETURN_IF_ERROR(
        write_frame(extent.data.empty() ? kTrimFrame : kDataFrame, extent.offset, extent.size_bytes, extent.data));
  return {};
}

Result<> SnapshotStreamWriter::write_end() {
  RETURN_IF_ERROR(write_frame(kEndFrame, 0, 0, {}));
  if (std::fflush(stdout) == 0) return {};
  return make_system_error(ErrorCode::kUnavailable, "write", "the stream");
}

Result<> SnapshotStreamReader::read_bytes(void* data, size_t size_bytes) {
  const size_t read_count = std::fread(data, 1, size_bytes, stdin);
  position_ += read_count;
  if (std::ferror(stdin) != 0) return make_system_error(ErrorCode::kUnavailable, "read", "the stream");
  if (read_count < size_bytes)
    return make_error(ErrorCode::kCorrupt, "the stream is truncated after {} bytes", position_);
  checksum_ = crc64_ecma_refl(checksum_, static_cast<const unsigned char*>(data), size_bytes);
  return {};
}

Result<> SnapshotStreamReader::verify_checksum() {
  const uint64_t expected = checksum_;
  uint64_t stored = 0;
  RETURN_IF_ERROR(read_bytes(&stored, sizeof(stored)));
  checksum_ = expected;
  if (stored == expected) return {};
  return make_error(ErrorCode::kCorrupt, "the stream is damaged: the checksum before byte {} is wrong", position_);
}

Result<uint64_t> SnapshotStreamReader::read_frame(ContentExtent& extent) {
  std::array<uint64_t, 3> fields{};
  RETURN_IF_ERROR(read_bytes(fields.data(), sizeof(fields)));
  const auto [type, offset, size_bytes] = fields;
  const bool has_payload = type == kHeaderFrame || type == kDataFrame;
  if (size_bytes > (has_payload ? kMaxDataExtentBytes : kMaxTrimmedExtentBytes))
    return make_error(ErrorCode::kCorrupt, "the stream is damaged: the frame at byte {} is too large", position_);
  extent = {offset, size_bytes, std::string(has_payload ? size_bytes : 0, '\0')};
  RETURN_IF_ERROR(read_bytes(extent.data.data(), extent.data.size()));
  RETURN_IF_ERROR(verify_checksum());
  return type;
}

Result<StreamHeader> SnapshotStreamReader::read_header() {
  std::string magic(kStreamMagic.size(), '\0');
  RETURN_IF_ERROR(read_bytes(magic.data(), magic.size()));
  if (magic != kStreamMagic)
    return make_error(ErrorCode::kInvalidArgument, "the input is not a stream of `strew snapshot send`");
  ContentExtent frame;
  ASSIGN_OR_RETURN(const uint64_t type, read_frame(frame));
  if (type != kHeaderFrame || frame.offset != kStreamVersion)
    return make_error(ErrorCode::kInvalidArgument, "the stream is not of version {}: upgrade this site",
                      kStreamVersion);
  const Json fields = Json::parse(frame.data, nullptr, /*allow_exceptions=*/false);
  volume_size_bytes_ = get_count(fields, "size_bytes");
  if (get_text(fields, "base").empty() != get_text(fields, "base_origin").empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the stream is incremental, and does not identify its base: upgrade the source's controllers, or "
                      "send without --from");
  }
  return StreamHeader{get_text(fields, "snapshot"), get_text(fields, "origin"), volume_size_bytes_,
                      get_text(fields, "base"), get_text(fields, "base_origin")};
}

Result<> SnapshotStreamReader::read_extents(const ExtentSink& sink) {
  ExtentBatch batch;
  uint64_t data_bytes = 0;
  uint64_t end_offset = 0;
  while (true) {
    ContentExtent extent;
    ASSIGN_OR_RETURN(const uint64_t type, read_frame(extent));
    if (type == kEndFrame) break;
    if ((type != kDataFrame && type != kTrimFrame) || extent.size_bytes == 0 || extent.offset < end_offset ||
        extent.offset > volume_size_bytes_ || extent.size_bytes > volume_size_bytes_ - extent.offset) {
      return make_error(ErrorCode::kCorrupt, "the stream has an invalid frame before byte {}", position_);
    }
    end_offset = extent.offset + extent.size_bytes;
    data_bytes += extent.data.size();
    batch.push_back(std::move(extent));
    if (batch.size() < kMaxBatchExtentCount && data_bytes < kBatchDataBytes) continue;
    RETURN_IF_ERROR(sink(std::exchange(batch, {})));
    data_bytes = 0;
  }
  if (std::fgetc(stdin) != EOF)
    return make_error(ErrorCode::kCorrupt, "data follows the end of the stream at byte {}: receive one at a time",
                      position_);
  return sink(batch);
}

}  // namespace strew
