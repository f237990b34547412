#include "volume/chunk_write_group.h"

#include <algorithm>
#include <map>

#include "base/scope_exit.h"
#include "volume/volume.h"

namespace strew {

struct ChunkWriteGroup {
  struct Member {
    BlockRange blocks;
    Buffer data;
    std::vector<WriteTag> tags;
    TimePoint deadline;
    bool is_cancelled = false;
  };

  std::map<uint64_t, Member> members;  // By first block.
  uint64_t block_count = 0;
  Result<uint64_t> sequence = make_error(ErrorCode::kTooFewHomes, "the write timed out before it was submitted");
  Event finished;
};

namespace {

// Bounds the wait behind a chunk that is slow.
constexpr Duration kMaxMergeDelay = 30ms;
constexpr Duration kMaxDeepMergeDelay = 50ms;
// How long a deep queue is remembered, and how long one is ignored after groups have waited in vain.
constexpr Duration kDeepQueueMemory = 1s;
// With fewer full groups between two timeouts, waiting costs more than it saves.
constexpr uint64_t kMinFilledGroupsPerTimeout = 16;

bool can_join(const ChunkWriteGroup& group, BlockRange blocks, uint32_t chunk_blocks) {
  return group.block_count + blocks.get_count() <= chunk_blocks &&
         std::ranges::none_of(group.members, [&](const auto& entry) { return entry.second.blocks.overlaps(blocks); });
}

Task<> wait_for_members(Volume& volume, const std::shared_ptr<ChunkWriteGroup>& group) {
  ChunkWriteQueue& queue = volume.get_chunk_writes();
  const ScopeExit close_group([&] {
    if (queue.open_group == group) queue.open_group = nullptr;
  });
  const VolumeSettings& settings = volume.get_context().settings;
  Runtime& runtime = volume.get_runtime();
  const TimePoint start_time = runtime.now();
  const auto is_open = [&] { return queue.open_group == group && group->block_count < settings.chunk_blocks; };
  co_await defer_until_idle();
  // A deep queue answers each acknowledgement with a write, so only a pause of its client leaves a group partial.
  while (is_open() && start_time < queue.deep_end_time) {
    const Duration limit = std::clamp(2 * queue.last_write_time, kMaxMergeDelay, kMaxDeepMergeDelay);
    const bool has_other_writes = std::cmp_greater(queue.queued_blocks, group->block_count);
    const TimePoint pause_time = has_other_writes ? kNoDeadline : runtime.now() + queue.last_write_time;
    if (co_await queue.changed.wait(std::min(start_time + limit, pause_time))) continue;
    runtime.count_event("volume.group_left_partial");
    if (std::exchange(queue.filled_count, 0) < kMinFilledGroupsPerTimeout) {
      queue.deep_end_time = TimePoint::min();
      queue.backoff_end_time = runtime.now() + kDeepQueueMemory;
    }
    co_return;
  }
  if (!is_open()) ++queue.filled_count;
  while (is_open() && queue.blocks_in_flight * kBlockBytes >= settings.merge_threshold_bytes) {
    if (!co_await queue.changed.wait(start_time + kMaxMergeDelay)) break;
  }
}

void submit_members(Volume& volume, ChunkWriteGroup& group, UncommittedChunk written) {
  std::vector<Extent> extents;
  std::vector<WriteTag> tags;
  uint32_t chunk_offset = 0;
  for (auto& [first, member] : group.members) {
    if (!member.is_cancelled) {
      append_extent(extents, {member.blocks, Extent::Kind::kStored, written.chunk, chunk_offset});
      tags.insert(tags.end(), member.tags.begin(), member.tags.end());
    }
    chunk_offset += member.blocks.get_count();
  }
  if (extents.empty()) return volume.abandon_chunk(written.chunk);
  Record record = make_extent_record(RecordType::kMapping, extents);
  record.tags = std::move(tags);
  record.is_deferrable = false;
  group.sequence = volume.submit(std::move(record), std::move(written.pin));
}

// Runs in the task of the first member. If that is cancelled, the attempts of the others fail.
Task<> write_group(Volume& volume, std::shared_ptr<ChunkWriteGroup> group) {
  const ScopeExit finish([&] { group->finished.set(); });
  co_await wait_for_members(volume, group);
  ChunkWriteQueue& queue = volume.get_chunk_writes();
  queue.blocks_in_flight += group->block_count;
  const ScopeExit leave_queue([&] {
    queue.blocks_in_flight -= group->block_count;
    queue.changed.notify_all();
  });
  BufferChain data;
  TimePoint deadline = TimePoint::min();
  for (auto& [first, member] : group->members) {
    data.push_back(std::move(member.data));
    deadline = std::max(deadline, member.deadline);
  }
  if (data.size() > 1) volume.get_runtime().count_event("volume.writes_merged", data.size());
  volume.get_runtime().count_event("volume.blocks_written_directly", group->block_count);
  const TimePoint start_time = volume.get_runtime().now();
  Result<UncommittedChunk> written = co_await volume.write_chunk(std::move(data), wire::TRAFFIC_CLIENT, deadline);
  queue.last_write_time = volume.get_runtime().now() - start_time;
  if (written) {
    submit_members(volume, *group, std::move(*written));
  } else {
    group->sequence = std::unexpected(std::move(written.error()));
  }
}

}  // namespace

// Of a client's two chunks' worth, a part is always in its socket.
void add_queued_blocks(Volume& volume, int64_t block_count) {
  ChunkWriteQueue& queue = volume.get_chunk_writes();
  queue.queued_blocks += block_count;
  queue.changed.notify_all();
  const TimePoint now = volume.get_runtime().now();
  if (now >= queue.backoff_end_time && 2 * queue.queued_blocks > 3 * volume.get_context().settings.chunk_blocks) {
    queue.deep_end_time = now + kDeepQueueMemory;
  }
}

Task<Result<uint64_t>> write_in_chunk_group(Volume& volume, BlockRange blocks, Buffer data, std::vector<WriteTag> tags,
                                            TimePoint deadline) {
  ChunkWriteQueue& queue = volume.get_chunk_writes();
  const bool is_first =
      queue.open_group == nullptr || !can_join(*queue.open_group, blocks, volume.get_context().settings.chunk_blocks);
  if (is_first) queue.open_group = std::make_shared<ChunkWriteGroup>();
  const std::shared_ptr<ChunkWriteGroup> group = queue.open_group;
  ChunkWriteGroup::Member& member = group->members[blocks.first] = {blocks, std::move(data), std::move(tags), deadline};
  group->block_count += blocks.get_count();
  queue.changed.notify_all();
  const ScopeExit withdraw([&] { member.is_cancelled = true; });
  if (is_first) co_await write_group(volume, group);
  co_await group->finished.wait();
  co_return group->sequence;
}

}  // namespace strew
