#include "chunk/read/run_read.h"

namespace strew {

Task<RunResults> RunRead::read_runs(std::span<const ChunkRun> runs) {
  RunResults results(runs.size());
  parts_.reserve(runs.size());
  for (size_t index = 0; index < runs.size(); ++index) {
    if (Result<> added = add_parts(index, runs[index]); !added) results[index] = std::unexpected(added.error());
  }
  uint64_t block_count = 0;
  for (const Part& part : parts_) block_count += part.run.blocks.block_count;
  const bool is_large = traffic_class_ == wire::TRAFFIC_CLIENT && block_count > kMaxForegroundBlocks;
  const auto transfer = context_.balancer.track_transfer(is_large ? block_count * kBlockBytes : 0);
  const bool is_offloaded = is_large && context_.balancer.should_offload();
  if (is_offloaded) context_.runtime.count_event("chunk.read_offloaded");
  start_parts(is_offloaded);
  while (finished_count_ < parts_.size()) {
    TimePoint late_time = kNoDeadline;
    for (PartBatch& entry : batches_) late_time = std::min(late_time, get_late_time(entry));
    if (co_await finished_.wait(late_time)) break;
    // If this thread was busy, the replies may have arrived and only be waiting to be processed.
    co_await defer_until_idle();
    const TimePoint now = context_.runtime.now();
    for (PartBatch& entry : batches_) {
      if (now < get_late_time(entry)) continue;
      context_.runtime.count_event("chunk.late_batch_adopted");
      entry.is_adopted = true;
      for (size_t index = 0; Part * part : entry.parts) tasks_.spawn(read_part(*part, {&entry.batch, index++}));
    }
  }
  for (Part& part : parts_) {
    Result<BufferChain>& result = results[part.run_index];
    if (!result) continue;
    if (!part.blocks || result->empty()) {
      result = std::move(part.blocks);
    } else {
      std::ranges::move(*part.blocks, std::back_inserter(*result));
    }
  }
  co_return results;
}

Result<> RunRead::add_parts(size_t run_index, const ChunkRun& run) {
  const auto& [chunk, first_block, block_count] = run;
  if (block_count == 0 || first_block >= chunk.block_count || block_count > chunk.block_count - first_block) {
    return make_error(ErrorCode::kInvalidArgument, "first_block {} and block_count {} are outside a chunk of {}",
                      first_block, block_count, chunk.block_count);
  }
  const uint32_t fragment_blocks = chunk.get_fragment_blocks();
  const uint32_t end_block = first_block + block_count;
  for (uint32_t block = first_block; block < end_block; block = round_up(block + 1, fragment_blocks)) {
    const uint32_t offset = block % fragment_blocks;
    const BlockRun blocks{offset, std::min(fragment_blocks - offset, end_block - block)};
    parts_.push_back({run_index, {chunk, block / fragment_blocks, blocks}});
  }
  return {};
}

void RunRead::start_parts(bool is_offloaded) {
  const TimePoint now = context_.runtime.now();
  absl::flat_hash_map<DiskId, PartBatch*> open_batches;
  const Part* previous = nullptr;
  std::optional<DiskId> disk;
  for (Part& part : parts_) {
    const bool is_same_fragment = previous != nullptr && previous->run.chunk.id == part.run.chunk.id &&
                                  previous->run.fragment_index == part.run.fragment_index;
    if (!is_same_fragment && traffic_class_ == wire::TRAFFIC_CLIENT) disk = find_location(part.run);
    previous = &part;
    const auto open = disk ? open_batches.find(*disk) : open_batches.end();
    PartBatch* entry = open != open_batches.end() && open->second->batch.can_add(part.run) ? open->second : nullptr;
    if (entry == nullptr) {
      if (!disk || !context_.monitor.is_healthy(*disk, Access::kRead, now)) {
        reader_.get_policy(part.run.blocks.block_count, traffic_class_).record_requests(1);
        tasks_.spawn(read_part(part, {}));
        continue;
      }
      entry = &batches_.emplace_back(context_, *disk, is_offloaded, now);
      if (&part != &parts_.back() && entry->batch.can_add(part.run)) open_batches[*disk] = entry;
    }
    entry->batch.add_run(part.run);
    entry->parts.push_back(&part);
  }
  for (PartBatch& entry : batches_) {
    entry.policy = &reader_.get_policy(entry.batch.get_policy_block_count(), traffic_class_);
    entry.policy->record_requests(entry.parts.size());
    tasks_.spawn(read_batch(entry));
  }
}

std::optional<DiskId> RunRead::find_location(const FragmentRun& run) const {
  if (!context_.view.is_loaded()) return std::nullopt;
  const std::optional<Range> range = context_.view.get_map().find_range(run.chunk.id.position);
  if (!range || std::ranges::count(range->former_homes, run.fragment_index, &FormerHome::fragment_index) > 0) {
    return std::nullopt;
  }
  return range->layout[run.fragment_index];
}

Task<> RunRead::read_batch(PartBatch& entry) {
  co_await entry.batch.send(*entry.policy);
  if (entry.is_adopted) co_return;
  bool has_success = false;
  for (size_t index = 0; index < entry.parts.size(); ++index) {
    ReadBatch::Reply& reply = entry.batch.get_replies()[index];
    if (!reply || reply->empty()) {
      context_.runtime.count_event("chunk.failed_run_adopted");
      tasks_.spawn(read_part(*entry.parts[index], {&entry.batch, index}));
      continue;
    }
    has_success = true;
    entry.parts[index]->blocks = std::move(reply);
    finish_part();
  }
  if (!has_success) co_return;
  const Duration latency = context_.runtime.now() - entry.batch.get_progress().start_time;
  entry.policy->record_latency(latency);
  if (latency < entry.policy->get_stall_delay(context_.settings.min_stall_delay)) {
    context_.monitor.record_success(entry.batch.get_disk(), Access::kRead);
  }
}

Task<> RunRead::read_part(Part& part, BatchedRun batched) {
  part.blocks = co_await reader_.read_fragment({part.run.chunk, part.run.fragment_index, {part.run.blocks}},
                                               traffic_class_, batched);
  finish_part();
}

void RunRead::finish_part() {
  if (++finished_count_ == parts_.size()) finished_.set();
}

TimePoint RunRead::get_late_time(PartBatch& entry) const {
  if (entry.is_adopted || entry.batch.get_finish_event().is_set()) return kNoDeadline;
  const ChunkClientSettings& settings = context_.settings;
  return entry.batch.get_progress().get_progress_time() +
         std::min(entry.policy->get_hedge_delay(settings.min_hedge_delay),
                  entry.policy->get_stall_delay(settings.min_stall_delay));
}

}  // namespace strew
