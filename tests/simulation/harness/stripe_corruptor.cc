#include "tests/simulation/harness/stripe_corruptor.h"

#include "chunk/codec/fragment_format.h"
#include "journal/serialization.h"
#include "protocol/conversions.h"
#include "protocol/node_methods.h"

namespace strew {
namespace {

// The checksum and the header size identify a slice.
constexpr size_t kSliceSignatureBytes = 8;

}  // namespace

StripeCorruptor::StripeCorruptor(SimulatedCluster& cluster) : cluster_(cluster) {
  cluster.get_durability_monitor().set_request_observer(std::bind_front(&StripeCorruptor::observe_request, this));
}

void StripeCorruptor::observe_request(uint16_t method_number, Bytes body, const Buffer& payload) {
  for (const ClusterMember& gateway : cluster_.list_members(ClusterMember::Role::kGateway)) {
    for (const DataKeyCopy& copy : gateway.data_key_store->list_copies())
      STREW_CHECK(keys_.add_key(copy.key).has_value());
  }
  if (method_number == kAppendSlice.number) {
    wire::AppendSliceRequest request;
    STREW_CHECK(parse_message(body, request));
    if (request.is_spare()) return;
    const JournalId journal{request.target().journal()};
    SentBatch& batch = batches_[{journal, request.sequence()}];
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (!batch.encoded[index].empty() || !batch.slices.add_slice(journal, request.sequence(), index, payload))
        continue;
      batch.encoded[index] = payload;
      break;
    }
  } else if (method_number == kWriteFragment.number) {
    wire::WriteFragmentRequest request;
    STREW_CHECK(parse_message(body, request));
    chunks_[from_wire(request.chunk().id())].at(request.fragment_index()) = payload;
    descriptions_[from_wire(request.chunk().id())] = from_wire(request.chunk()).value();
  }
}

std::vector<Record> StripeCorruptor::decrypt_records(const BatchKey& key) const {
  return batches_.at(key).slices.decode_records(keys_).value();
}

Buffer StripeCorruptor::decrypt_fragment(const ChunkId& id, size_t fragment_index) const {
  BufferChain blocks;
  STREW_CHECK(append_plaintext(descriptions_.at(id), fragment_index, 0, chunks_.at(id)[fragment_index], keys_, blocks)
                  .has_value());
  return flatten(blocks);
}

bool StripeCorruptor::corrupt_disk_blocks(absl::FunctionRef<size_t(std::string_view block)> find_offset) {
  bool has_match = false;
  for (const ClusterMember& node : cluster_.list_members(ClusterMember::Role::kNode)) {
    for (size_t disk_index = 0; disk_index < cluster_.get_settings().disks_per_machine; ++disk_index) {
      SimulatedDisk& disk = SimulatedCluster::get_disk(node, disk_index);
      for (const auto& [block_index, block] : disk.take_snapshot()) {
        const size_t offset = find_offset(to_string_view(block.span()));
        if (offset == std::string_view::npos) continue;
        disk.flip_bit(block_index * block.size() + offset);
        original_bytes_.push_back({&disk, block_index * block.size() + offset, block.data()[offset]});
        has_match = true;
      }
    }
  }
  return has_match;
}

void StripeCorruptor::restore_bytes() {
  for (const OriginalByte& byte : std::exchange(original_bytes_, {}))
    byte.disk->write_bytes(byte.offset, {&byte.value, 1});
}

bool StripeCorruptor::corrupt_batch(const BatchKey& key, FragmentSet indexes) {
  std::vector<std::string_view> signatures;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const Buffer& slice = batches_.at(key).encoded[index];
    if (indexes[index] && !slice.empty())
      signatures.push_back(to_string_view(slice.span().first(kSliceSignatureBytes)));
  }
  return corrupt_disk_blocks([&](std::string_view block) {
    size_t offset = std::string_view::npos;
    for (const std::string_view signature : signatures) offset = std::min(offset, block.find(signature));
    return offset;
  });
}

bool StripeCorruptor::corrupt_chunk(const ChunkId& id, FragmentSet indexes, BlockRange disk_blocks) {
  // A fragment starts at a disk block. Each later disk block has a checksum, which no other fragment shares.
  std::vector<std::string_view> pages;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const std::string_view fragment = to_string_view(chunks_.at(id)[index].span());
    for (size_t offset = kBlockBytes; indexes[index] && offset < fragment.size(); offset += kBlockBytes) {
      const uint64_t block = offset / kBlockBytes;
      if (disk_blocks.overlaps({block, block + 1})) pages.push_back(fragment.substr(offset, kBlockBytes));
    }
  }
  return corrupt_disk_blocks([&](std::string_view block) {
    const auto is_prefix = [&](std::string_view page) { return block.starts_with(page); };
    return std::ranges::any_of(pages, is_prefix) ? 0 : std::string_view::npos;
  });
}

}  // namespace strew
