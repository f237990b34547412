#include "volume/index/volume_root.h"

#include "journal/serialization.h"
#include "protocol/conversions.h"
#include "volume/index/index_stream.h"

namespace strew {
namespace {

constexpr uint32_t kFormatVersion = 4;
constexpr uint32_t kUnflaggedFormatVersion = 3;

bool has_valid_ranges(const wire::VolumeRoot::UndecidedBlocks& undecided) {
  uint64_t end = 0;
  for (int index = 0; index < undecided.ranges_size(); ++index) {
    const uint64_t block_count = undecided.ranges(index);
    if (block_count > kBlockAddressLimit - end || (block_count == 0 && index > 0)) return false;
    end += block_count;
  }
  return undecided.ranges_size() % 2 == 0;
}

}  // namespace

Buffer encode_root(wire::VolumeRoot root) {
  // An empty root is the same in every version.
  const bool is_empty =
      root.runs().empty() && root.base().chunks().empty() && root.undecided().empty() && root.write_tags().empty();
  root.set_format_version(is_empty ? 1 : kUnflaggedFormatVersion);
  if (root.has_client_flag()) root.set_format_version(kFormatVersion);
  return serialize_message(root);
}

Result<wire::VolumeRoot> decode_root(Bytes bytes) {
  wire::VolumeRoot root;
  if (bytes.empty()) return root;
  const bool is_parsed = parse_message(bytes, root);
  if (root.format_version() > kFormatVersion) {
    return make_error(ErrorCode::kCorrupt,
                      "the volume root has format version {}, and this program reads version {}: upgrade it",
                      root.format_version(), kFormatVersion);
  }
  if (!is_parsed || root.format_version() == 0) {
    return make_error(ErrorCode::kCorrupt, "a volume root of {} bytes is malformed", bytes.size());
  }
  for (const wire::VolumeRoot::Run& run : root.runs()) {
    RETURN_IF_ERROR(from_wire(run.chunk()));
    if (run.size_bytes() >
        list_chunk_copies(run.chunk().block_count(), run.is_replicated()).front().get_count() * kBlockBytes) {
      return make_error(ErrorCode::kCorrupt, "a checkpoint run of {} bytes exceeds its chunk", run.size_bytes());
    }
    if (const BlockRange blocks = get_run_blocks(run); blocks.first >= blocks.end || blocks.end > kBlockAddressLimit) {
      return make_error(ErrorCode::kCorrupt, "a checkpoint run has first_block {} and end_block {}", blocks.first,
                        blocks.end);
    }
  }
  if (!std::ranges::all_of(root.undecided(), has_valid_ranges)) {
    return make_error(ErrorCode::kCorrupt, "the undecided ranges of a volume root are malformed");
  }
  const wire::IndexBase& base = root.base();
  ASSIGN_OR_RETURN(const uint64_t capacity_bytes, get_stream_capacity(get_stream_layout(base)));
  std::array offsets{base.directory_offset(), base.table_offset(), base.end_offset(), capacity_bytes};
  if (base.is_segmented()) std::swap(offsets[0], offsets[1]);
  if (!std::ranges::is_sorted(offsets)) {
    return make_error(ErrorCode::kCorrupt, "the offsets of an index base exceed its {} bytes", capacity_bytes);
  }
  return root;
}

std::optional<uint32_t> get_client_flag(const wire::VolumeRoot& root) {
  return root.has_client_flag() ? std::optional(root.client_flag()) : std::nullopt;
}

BlockRange get_run_blocks(const wire::VolumeRoot::Run& run) {
  return run.end_block() == 0 ? kAllBlocks : BlockRange{run.first_block(), run.end_block()};
}

std::vector<Chunk> list_root_chunks(const wire::VolumeRoot& root) {
  std::vector<Chunk> chunks;
  append_stream_chunks(root.base().chunks(), chunks);
  for (const wire::VolumeRoot::Run& run : root.runs()) chunks.push_back(from_wire(run.chunk()).value());
  return chunks;
}

}  // namespace strew
