// The stored forms of a volume: journal slices, extent lists and roots. What decodes must encode and decode to itself,
// and must be accepted by replay.
#include <boost/endian/conversion.hpp>

#include "erasure/checksum.h"
#include "journal/batch_format.h"
#include "protocol/conversions.h"
#include "tests/fuzz/fuzz_target.h"
#include "volume/volume_state.h"

namespace strew {
namespace {

enum SectionKind : uint8_t { kSlice, kUnchangedSlice, kExtentList, kRoot, kKindCount };
constexpr JournalId kJournal{1};
constexpr uint64_t kSequence = 5;
constexpr size_t kSlicePrefixBytes = 8;

void repair_checksum(const Buffer& slice, size_t index) {
  if (slice.size() < kSlicePrefixBytes) return;
  const Bytes rest = slice.span().subspan(kSlicePrefixBytes);
  const size_t header_bytes = std::min<size_t>(boost::endian::load_little_u32(slice.data() + 4), rest.size());
  const uint32_t header_checksum = compute_checksum(rest.first(header_bytes));
  boost::endian::store_little_u32(slice.data(), compute_checksum(rest.subspan(header_bytes), header_checksum + index));
}

void check_extents(Bytes bytes, VolumeState& state) {
  const Result<std::vector<Extent>> extents = decode_extents(bytes);
  if (!extents || extents->empty()) return;
  const Record record = make_extent_record(RecordType::kMapping, *extents);
  STREW_CHECK(decode_extents(record.payload.span()).value().size() == extents->size());
  STREW_CHECK(state.replay(record).has_value());
}

void check_root(Bytes bytes) {
  const Result<wire::VolumeRoot> root = decode_root(bytes);
  if (!root) return;
  STREW_CHECK(std::cmp_equal(list_root_chunks(*root).size(), root->runs_size() + root->base().chunks_size()));
  const Buffer encoded = encode_root(*root);
  STREW_CHECK(std::ranges::equal(encode_root(decode_root(encoded.span()).value()), encoded));
}

// Stores the slice under 8 indexes, so that one section makes a batch decodable.
void check_slice(const InputSection& section, BatchSlices& batch, VolumeState& state) {
  for (size_t count = 0; count < kDataFragmentCount; ++count) {
    const size_t index = (section.kind / kKindCount + count) % kFragmentCount;
    const Buffer slice = Buffer::copy_from(to_bytes(section.content));
    if (section.kind % kKindCount == kSlice) repair_checksum(slice, index);
    if (!batch.add_slice(kJournal, kSequence, index, slice)) return;
  }
  for (const Record& record : batch.decode_stored_records()) (void)state.replay(record);
}

void check_sources_cover_volume(const VolumeState& state) {
  uint64_t block_count = 0;
  state.visit_sources(kAllBlocks, [&](const BlockSource& source) {
    const Extent* extent = std::get_if<Extent>(&source);
    STREW_CHECK(extent == nullptr || extent->blocks.first == block_count);
    block_count += extent == nullptr ? 1 : extent->blocks.get_count();
    return true;
  });
  STREW_CHECK(block_count == kAllBlocks.end);
}

}  // namespace

std::vector<FuzzInput> make_seed_inputs() {
  const Chunk chunk{{1000, VolumeId{1}, 1, 1}, 16};
  const std::vector<Extent> extents = {
      {{0, 4}, Extent::Kind::kStored, chunk, 2}, {{4, 6}, Extent::Kind::kLost}, {{9, 20}, Extent::Kind::kZeros}};
  const Record mapping = make_extent_record(RecordType::kMapping, extents);
  const Record data{.blocks = {3, 4}, .payload = Buffer::allocate_zeroed(kBlockBytes)};
  const auto make_slice = [](const std::vector<Record>& records) {
    return InputSection{kSlice,
                        copy_to_string(flatten(encode_stored_batch({kJournal, kSequence, 4, 2}, records)[0]).span())};
  };
  const InputSection extent_list{kExtentList, copy_to_string(mapping.payload.span())};
  wire::VolumeRoot root;
  *root.add_runs()->mutable_chunk() = to_wire(chunk);
  root.mutable_runs(0)->set_size_bytes(100);
  *root.mutable_base()->add_chunks() = to_wire(chunk);
  root.mutable_base()->set_end_offset(100);
  return {{make_slice({mapping})},
          {make_slice({mapping, data}), extent_list},
          {extent_list, extent_list},
          {{kRoot, copy_to_string(encode_root(root).span())}}};
}

void run_fuzz_input(const FuzzInput& input) {
  BatchSlices batch;
  VolumeState state;
  for (const InputSection& section : input) {
    if (section.kind % kKindCount == kExtentList) {
      check_extents(to_bytes(section.content), state);
    } else if (section.kind % kKindCount == kRoot) {
      check_root(to_bytes(section.content));
    } else {
      check_slice(section, batch, state);
    }
  }
  check_sources_cover_volume(state);
}

}  // namespace strew
