#include "node/repair/repair_chunk.h"

#include <algorithm>
#include <tuple>

#include "chunk/read/checked_decode.h"

namespace strew {
namespace {

// The controller's hint outweighs this much load, since one node's reads say little about a source in a large
// cluster.
constexpr uint64_t kAvoidedSourceLoad = 3;
// Abandoning one source of a Clay repair triples its bytes, so it waits this many times longer.
constexpr int kPartialReadHedgeFactor = 3;

}  // namespace

size_t estimate_read_bytes(const Chunk& chunk, FragmentSet targets) {
  if (targets.count() != 1) return kDataFragmentCount * get_stored_fragment_bytes(chunk);
  return get_codec(chunk.code).count_repair_blocks(chunk) * get_stored_block_bytes(chunk) / kFragmentCount;
}

FragmentSet find_missing_fragments(const Layout& layout, const ChunkInventory& inventory) {
  FragmentSet present;
  for (const auto& [disk, fragments] : inventory.holders) {
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (fragments[index] && layout[index] == disk) present.set(index);
    }
  }
  return ~present;
}

ChunkRebuilder::ChunkRebuilder(RepairContext& context, HelperReads& reads, const RepairScope& scope,
                               const ChunkInventory& inventory, FragmentSet writable)
    : context_(context),
      reads_(reads),
      layout_(scope.range.layout),
      traffic_class_(scope.traffic_class),
      chunk_(inventory.chunk),
      writable_(writable),
      missing_(find_missing_fragments(layout_, inventory) & writable) {
  for (size_t index = 0; index < kFragmentCount; ++index) {
    Source& source = sources_[index];
    for (const auto& [disk, fragments] : inventory.holders) {
      if (!fragments[index]) continue;
      source.copies.insert(disk == layout_[index] ? source.copies.begin() : source.copies.end(), &scope.disks.at(disk));
    }
    if (source.copies.empty()) continue;
    // A draining disk is always busy. Decoding in its place would multiply the reads of work that is not urgent.
    const bool must_copy =
        traffic_class_ == wire::TRAFFIC_REBALANCE && source.copies.front()->state() == wire::DISK_DRAINING;
    source.is_slow = !must_copy && context.is_avoided(*source.copies.front());
    const uint64_t load =
        context.get_load(*source.copies.front()) + (scope.avoided_sources[index] ? kAvoidedSourceLoad : 0);
    // The random low bits break ties, so that equal loads do not favor low indexes.
    source.load = load << 16 | (context.get_runtime().generate_random() & 0xffff);
  }
}

Task<RebuiltChunk> ChunkRebuilder::run(bool is_scrub, std::function<void(size_t size_bytes)> on_read) {
  on_read_ = std::move(on_read);
  Runtime& runtime = context_.get_runtime();
  const TimePoint start_time = runtime.now();
  TimePoint hedge_time = kNoDeadline;
  TaskScope reads(co_await get_executor());
  Plan plan;
  while (true) {
    if (std::exchange(needs_plan_, false)) plan = make_plan(is_scrub);
    if (!start_reads(plan, reads)) {
      if (plan.decode && !decode_fragments(*plan.decode)) continue;
      collect_copies();
      co_return std::move(result_);
    }
    const size_t source_count = plan.decode ? plan.decode->sources.count() : 0;
    const bool is_partial_read = source_count > kDataFragmentCount;
    // Partial reads are abandoned only once 8 sources have answered, because fewer cannot replace the others.
    const bool can_hedge = completed_read_count_ >= (is_partial_read ? kDataFragmentCount : running_read_count_);
    if (hedge_time == kNoDeadline && can_hedge) {
      const int factor = is_partial_read ? kPartialReadHedgeFactor : 1;
      hedge_time = runtime.now() + factor * (2 * (runtime.now() - start_time) + context_.get_settings().hedge_delay);
    }
    if (!co_await read_finished_.wait(hedge_time)) {
      hedge_running_reads();
      hedge_time = kNoDeadline;
    }
  }
}

ChunkRebuilder::Plan ChunkRebuilder::make_plan(bool is_scrub) const {
  const BlockRun whole = get_whole_fragment_run(chunk_);
  FragmentSet has_copy;
  FragmentSet has_fast_copy;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const Source& source = sources_[index];
    has_copy[index] = !source.copies.empty();
    has_fast_copy[index] = has_copy[index] && !source.is_avoided();
  }

  Plan plan;
  // Decoding in place of a slow copy is the first choice.
  for (const FragmentSet targets : {missing_ & ~has_fast_copy, missing_ & ~has_copy}) {
    if (targets.none()) break;
    if (auto decode = get_codec(chunk_.code).plan_decode(chunk_, rank_candidates(targets), targets, whole)) {
      plan.decode = std::move(*decode);
      break;
    }
  }
  const FragmentSet decoded = plan.decode ? plan.decode->targets : FragmentSet();
  const FragmentSet read_whole = has_copy & ~decoded & (is_scrub ? FragmentSet().set() : missing_);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (read_whole[index]) {
      plan.runs[index] = {whole};
    } else if (plan.decode) {
      plan.runs[index] = plan.decode->source_runs[index];
    }
  }
  return plan;
}

std::vector<uint8_t> ChunkRebuilder::rank_candidates(FragmentSet targets) const {
  std::vector<uint8_t> candidates;
  for (uint8_t index = 0; index < kFragmentCount; ++index) {
    if (!targets[index] && !sources_[index].copies.empty() && !sources_[index].is_excluded) candidates.push_back(index);
  }
  std::ranges::sort(candidates, {}, [this](uint8_t index) {
    const Source& source = sources_[index];
    return std::tuple(!has_whole_fragment(index), source.is_avoided(), !source.is_reading, !missing_[index],
                      source.load, index);
  });
  while (candidates.size() > kDataFragmentCount && sources_[candidates.back()].is_avoided()) candidates.pop_back();
  return candidates;
}

bool ChunkRebuilder::has_whole_fragment(size_t index) const {
  return sources_[index].blocks.find_missing({get_whole_fragment_run(chunk_)}).empty();
}

bool ChunkRebuilder::start_reads(const Plan& plan, TaskScope& reads) {
  bool has_pending_read = false;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const Source& source = sources_[index];
    BlockRuns missing_runs = source.blocks.find_missing(plan.runs[index]);
    if (missing_runs.empty()) continue;
    has_pending_read = true;
    if (!source.is_reading) reads.spawn(read_source(index, std::move(missing_runs)));
  }
  return has_pending_read;
}

Task<> ChunkRebuilder::read_source(size_t index, BlockRuns runs) {
  Source& source = sources_[index];
  source.is_reading = true;
  ++running_read_count_;
  Result<Buffer> data = co_await reads_.read_fragment(*source.copies.front(), chunk_, index, runs, traffic_class_);
  source.is_reading = false;
  --running_read_count_;
  needs_plan_ |= !data || source.is_slow;
  if (data) {
    ++completed_read_count_;
    on_read_(data->size());
    if (!source.is_slow) context_.clear_avoidance(*source.copies.front());
    source.blocks.add(std::move(runs), std::move(*data));
  } else {
    record_read_failure(index, data.error().code);
  }
  read_finished_.notify_all();
}

void ChunkRebuilder::record_read_failure(size_t index, ErrorCode code) {
  Source& source = sources_[index];
  const wire::DiskInfo& disk = *source.copies.front();
  source.copies.erase(source.copies.begin());
  source.blocks = {};
  if (code != ErrorCode::kCorrupt && code != ErrorCode::kNotFound) {
    context_.get_runtime().count_event("repair.source_unreachable");
    context_.avoid_disk(disk);
    source.has_unreachable_copy = true;
    result_.unreachable_disks.insert(DiskId{disk.id()});
    return;
  }
  if (code == ErrorCode::kCorrupt) {
    context_.get_runtime().count_event("repair.corrupt_fragment");
    context_.get_runtime().get_logger().warn("fragment_corrupt disk={} position={} fragment_index={}", disk.id(),
                                             chunk_.id.position, index);
  }
  if (layout_[index] != DiskId{disk.id()} || !writable_[index]) return;
  missing_.set(index);
  result_.corrupt[index] = code == ErrorCode::kCorrupt;
}

void ChunkRebuilder::hedge_running_reads() {
  needs_plan_ = true;
  for (Source& source : sources_) {
    if (!source.is_reading || source.is_slow) continue;
    context_.get_runtime().count_event("repair.read_hedged");
    context_.avoid_disk(*source.copies.front());
    source.is_slow = true;
  }
}

bool ChunkRebuilder::decode_fragments(const DecodePlan& plan) {
  Runtime& runtime = context_.get_runtime();
  StoredFragments inputs;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (plan.sources[index]) inputs[index] = sources_[index].blocks.gather(plan.source_runs[index]);
  }
  Result<StoredFragments> outputs = decode_checked_blocks(runtime, plan, inputs, has_failed_check_);
  if (!outputs) {
    Source& excluded = sources_[plan.choose_excluded_source(runtime.generate_random())];
    excluded.is_excluded = needs_plan_ = true;
    return false;
  }
  result_.fragments = std::move(*outputs);
  runtime.count_event("repair.fragment_decoded", plan.targets.count());
  if (chunk_.code == Code::kClay) {
    runtime.count_event(plan.sources.count() > kDataFragmentCount ? "repair.clay_repaired"
                                                                  : "repair.clay_decoded_from_8");
  }
  return true;
}

void ChunkRebuilder::collect_copies() {
  const auto surviving_count = std::ranges::count_if(
      sources_, [](const Source& source) { return !source.copies.empty() || source.has_unreachable_copy; });
  result_.is_unrecoverable = std::cmp_less(surviving_count, kDataFragmentCount);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!missing_[index] || !result_.fragments[index].empty()) continue;
    const Source& source = sources_[index];
    if (!has_whole_fragment(index)) {
      result_.unavailable[index] = !result_.is_unrecoverable || source.has_unreachable_copy;
    } else {
      context_.get_runtime().count_event("repair.fragment_copied");
      result_.fragments[index] = source.blocks.gather({get_whole_fragment_run(chunk_)});
    }
  }
}

}  // namespace strew
