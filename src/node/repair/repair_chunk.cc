#include "node/repair/repair_chunk.h"

#include <algorithm>

namespace strew {
namespace {

// The controller's hint outweighs this much load, since one node's reads say little about a source in a large
// cluster.
constexpr uint64_t kAvoidedSourceLoad = 3;
// Abandoning one source of a Clay repair triples its bytes, so it waits this many times longer.
constexpr int kPartialReadHedgeFactor = 3;
// A read that is this many times later than its hedge delay is abandoned without budget.
constexpr int kStallFactor = 8;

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
    : Reconstruction(context.get_runtime(), inventory.chunk,
                     find_missing_fragments(scope.range.layout, inventory) & writable,
                     {get_whole_fragment_run(inventory.chunk)}),
      context_(context),
      reads_(reads),
      layout_(scope.range.layout),
      traffic_class_(scope.traffic_class),
      chunk_(inventory.chunk),
      writable_(writable),
      start_time_(context.get_runtime().now()),
      extra_decode_bytes_(kDataFragmentCount * get_stored_fragment_bytes(chunk_) -
                          std::min(estimate_read_bytes(chunk_, get_targets()),
                                   kDataFragmentCount * get_stored_fragment_bytes(chunk_))) {
  result_.outcome.present = ~find_missing_fragments(layout_, inventory);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    Source& source = sources_[index];
    for (const auto& [disk, fragments] : inventory.holders) {
      if (!fragments[index]) continue;
      source.copies.insert(disk == layout_[index] ? source.copies.begin() : source.copies.end(), &scope.disks.at(disk));
    }
    if (source.copies.empty()) {
      fail_source(index);
      continue;
    }
    // A draining disk is always busy. Decoding in its place would multiply the reads of work that is not urgent.
    const bool must_copy =
        traffic_class_ == wire::TRAFFIC_REBALANCE && source.copies.front()->state() == wire::DISK_DRAINING;
    source.is_avoided = !must_copy && context.try_avoid_disk(*source.copies.front(), extra_decode_bytes_);
    if (source.is_avoided) extra_decode_bytes_ = 0;
    source.load = context.get_load(*source.copies.front()) + (scope.avoided_sources[index] ? kAvoidedSourceLoad : 0);
  }
  // The chunks of a batch see the same loads. So ties go round-robin: each chunk starts after the last one's 8 sources.
  const size_t source_count = kFragmentCount - count_sources(State::kFailed);
  size_t rank = context.take_chunk_serial() * kDataFragmentCount;
  for (Source& source : sources_) {
    if (!source.copies.empty()) source.load = source.load * kFragmentCount + rank++ % source_count;
  }
}

Task<RebuiltChunk> ChunkRebuilder::run(bool is_scrub, std::function<void(size_t size_bytes)> on_read) {
  on_read_ = std::move(on_read);
  is_scrub_ = is_scrub;
  defers_verification_ = !is_scrub && chunk_.format != ChunkFormat::kVersion1;
  if (is_scrub) require_reads(FragmentSet().set());
  co_await obtain_targets();
  collect_fragments();
  co_return std::move(result_);
}

TimePoint ChunkRebuilder::get_next_late_time() {
  const TimePoint now = context_.get_runtime().now();
  const size_t done_count = count_sources(State::kDone);
  const size_t pending_count = count_sources(State::kPending);
  // Partial reads are abandoned only once 8 sources have answered, because fewer cannot replace the others.
  const bool is_partial_read = done_count + pending_count > kDataFragmentCount;
  if (hedge_time_ == kNoDeadline && done_count >= (is_partial_read ? kDataFragmentCount : pending_count)) {
    const int factor = is_partial_read ? kPartialReadHedgeFactor : 1;
    const Duration delay = factor * (2 * (now - start_time_) + context_.get_settings().hedge_delay);
    hedge_time_ = now + delay;
    stall_time_ = now + kStallFactor * delay;
  }
  return std::min(hedge_time_ > now ? hedge_time_ : kNoDeadline, now + kImpairmentPollInterval);
}

void ChunkRebuilder::mark_late_fetches() {
  const TimePoint now = context_.get_runtime().now();
  bool has_hedged = false;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (get_state(index) != State::kPending) continue;
    Source& source = sources_[index];
    const wire::DiskInfo& disk = *source.copies.front();
    const bool is_impaired = !source.is_avoided && context_.is_impaired(disk);
    if (now < hedge_time_ && !is_impaired) continue;
    source.was_late = true;
    context_.record_late_disk(disk, start_time_);
    const size_t extra_bytes = std::max(extra_decode_bytes_, get_stored_fragment_bytes(chunk_));
    if (!is_impaired && now < stall_time_ && !context_.try_spend_hedge_budget(extra_bytes)) continue;
    extra_decode_bytes_ = 0;
    has_hedged = true;
    context_.get_runtime().count_event("repair.read_hedged");
    mark_late(index);
  }
  if (!has_hedged) return;
  hedge_time_ = kNoDeadline;
  verify_deferred_sources();
}

Task<> ChunkRebuilder::fetch_fragment(size_t index, BlockRuns runs) {
  Source& source = sources_[index];
  while (!source.copies.empty()) {
    Result<Buffer> data = co_await reads_.read_fragment(*source.copies.front(), chunk_, index, runs, traffic_class_);
    const Result<> result = data ? verify_or_defer(index, runs, *data) : std::unexpected(data.error());
    if (result) {
      on_read_(data->size());
      if (!source.is_avoided && !source.was_late) context_.clear_avoidance(*source.copies.front());
      co_return finish_fetch(index, std::move(runs), std::move(*data));
    }
    record_read_failure(index, result.error().code);
    verify_deferred_sources();
  }
  fail_source(index);
}

// The decode copies the parity digests from the first blocks of its sources, and no check of its result covers them.
Result<> ChunkRebuilder::verify_or_defer(size_t index, const BlockRuns& runs, const Buffer& blocks) {
  const size_t stride = get_stored_block_bytes(chunk_);
  if (!defers_verification_ || get_targets()[index] || blocks.size() != count_blocks(runs) * stride) {
    return verify_stored_blocks(chunk_, index, runs, blocks.span());
  }
  const BlockRun first_block{runs.front().first_block, 1};
  RETURN_IF_ERROR(verify_stored_blocks(chunk_, index, {&first_block, 1}, blocks.span().first(stride)));
  STREW_CHECK(sources_[index].deferred_blocks.empty());
  sources_[index].deferred_runs = runs;
  sources_[index].deferred_blocks = blocks;
  return {};
}

bool ChunkRebuilder::verify_deferred_sources() {
  defers_verification_ = false;
  bool has_corrupt_source = false;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    Source& source = sources_[index];
    const Buffer blocks = std::exchange(source.deferred_blocks, {});
    if (blocks.empty() || verify_stored_blocks(chunk_, index, source.deferred_runs, blocks.span())) continue;
    has_corrupt_source = true;
    discard_blocks(index);
    record_read_failure(index, ErrorCode::kCorrupt);
    if (source.copies.empty()) fail_source(index);
  }
  return has_corrupt_source;
}

void ChunkRebuilder::record_read_failure(size_t index, ErrorCode code) {
  Source& source = sources_[index];
  const wire::DiskInfo& disk = *source.copies.front();
  source.copies.erase(source.copies.begin());
  if (code != ErrorCode::kCorrupt && code != ErrorCode::kNotFound) {
    context_.get_runtime().count_event("repair.source_unreachable");
    context_.record_unreachable_disk(disk, start_time_);
    source.has_unreachable_copy = true;
    result_.unreachable_disks.insert(DiskId{disk.id()});
    if (is_scrub_ && layout_[index] == DiskId{disk.id()}) result_.outcome.present.reset(index);
    return;
  }
  if (code == ErrorCode::kCorrupt) {
    context_.get_runtime().count_event("repair.corrupt_fragment");
    context_.get_runtime().get_logger().warn("fragment_corrupt disk={} position={} fragment_index={}", disk.id(),
                                             chunk_.id.position, index);
  }
  if (layout_[index] != DiskId{disk.id()}) {
    source.has_corrupt_former_copy |= code == ErrorCode::kCorrupt && !disk.is_removed();
    return;
  }
  result_.outcome.present.reset(index);
  if (writable_[index]) add_target(index);
  result_.corrupt[index] = code == ErrorCode::kCorrupt;
}

void ChunkRebuilder::collect_fragments() {
  Runtime& runtime = context_.get_runtime();
  const DecodePlan* plan = find_decode_plan();
  if (plan != nullptr && chunk_.code == Code::kClay) {
    runtime.count_event(plan->sources.count() == kFragmentCount - 1 ? "repair.clay_repaired"
                                                                    : "repair.clay_decoded_from_fewer");
  }
  const auto surviving_count = std::ranges::count_if(
      sources_, [](const Source& source) { return !source.copies.empty() || source.has_unreachable_copy; });
  result_.is_unrecoverable = std::cmp_less(surviving_count, kDataFragmentCount);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!get_targets()[index]) continue;
    STREW_CHECK(sources_[index].deferred_blocks.empty());
    result_.fragments[index] = take_target(index);
    if (result_.fragments[index].empty()) {
      // A commit of the move would delete the valid blocks of a corrupt copy, which nothing can replace.
      result_.outcome.unobtainable[index] =
          result_.is_unrecoverable && !sources_[index].has_unreachable_copy && !sources_[index].has_corrupt_former_copy;
    } else {
      runtime.count_event(plan != nullptr && plan->targets[index] ? "repair.fragment_decoded"
                                                                  : "repair.fragment_copied");
    }
  }
}

}  // namespace strew
