#include "node/scrub/range_scrub.h"

#include "protocol/conversions.h"
#include "protocol/node_methods.h"

namespace strew {
namespace {

constexpr int kChunksPerRequest = 8;

Task<Result<>> scrub_member(RepairContext& context, const DiskDirectory& disks, DiskId disk, size_t fragment_index,
                            const RangeInventory& inventory, std::map<ChunkId, FragmentSet>& damaged_chunks) {
  const auto is_member_copy = [&](const auto& holder) { return holder.first == disk && holder.second[fragment_index]; };
  for (auto next = inventory.chunks.begin(); next != inventory.chunks.end();) {
    wire::ScrubFragmentsRequest request;
    request.set_disk(std::to_underlying(disk));
    request.set_fragment_index(fragment_index);
    for (; next != inventory.chunks.end() && request.chunks_size() < kChunksPerRequest; ++next) {
      if (std::ranges::any_of(next->second.holders, is_member_copy)) *request.add_chunks() = to_wire(next->first);
    }
    if (request.chunks().empty()) break;
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await context.get_rpc().call(
                            kScrubFragments, disks.at(disk).address(), request,
                            {.timeout = context.get_settings().transfer_timeout, .channel = Channel::kBackground}));
    for (const wire::ChunkId& id : reply.body.damaged_chunks()) damaged_chunks[from_wire(id)].set(fragment_index);
  }
  co_return {};
}

}  // namespace

Task<ScrubFindings> scrub_range(RepairContext& context, const Range& range, const DiskDirectory& disks,
                                const RangeInventory& inventory) {
  ScrubFindings findings;
  std::vector<Task<Result<>>> members;
  members.reserve(kFragmentCount);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    members.push_back(scrub_member(context, disks, range.layout[index], index, inventory, findings.damaged_chunks));
  }
  const std::vector<Result<>> results = co_await await_all(std::move(members));
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!results[index]) findings.unreachable_disks.insert(range.layout[index]);
  }
  co_return findings;
}

}  // namespace strew
