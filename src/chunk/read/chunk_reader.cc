#include "chunk/read/chunk_reader.h"

namespace strew {
namespace {

constexpr Duration kRefreshTimeout = 1s;
constexpr size_t kMaxRangeVersionsPerRead = 3;

}  // namespace

Task<Result<BufferChain>> ChunkReader::read_fragment(FragmentSelection target, wire::TrafficClass traffic_class,
                                                     BatchedRun batched) {
  const Chunk& chunk = target.chunk;
  HedgePolicy& policy = get_policy(
      batched.batch != nullptr ? batched.batch->get_policy_block_count() : get_covering_run(target.runs).block_count,
      traffic_class);
  if (!context_.view.is_loaded()) (void)co_await refresh_range(chunk.id.position, 0);
  for (size_t version_count = 1;; ++version_count) {
    const std::optional<Range> range = context_.view.get_map().find_range(chunk.id.position);
    if (!range) co_return make_error(ErrorCode::kUnavailable, "the placement map is not loaded yet");
    FragmentRead read(context_, policy, target, *range, traffic_class, std::exchange(batched, {}));
    co_await read.obtain_targets();
    Result<Buffer> stored = read.take_result();
    if (stored) {
      // While a move is in progress the range has a reconcile anyway.
      if (read.has_absent_fragment() && range->former_homes.empty()) report_absence(chunk.id);
      if (stored->empty()) co_return std::move(read.get_batched_blocks());
      BufferChain blocks;
      for (size_t offset = 0; const BlockRun& run : target.runs) {
        const size_t size_bytes = run.block_count * get_stored_block_bytes(chunk);
        CO_RETURN_IF_ERROR(append_plaintext(chunk, target.fragment_index, run.first_block,
                                            stored->slice(std::exchange(offset, offset + size_bytes), size_bytes),
                                            context_.view.get_data_keys(), blocks));
      }
      co_return blocks;
    }
    if (context_.deleter.was_deleted(chunk.id)) co_return std::unexpected(std::move(stored.error()));
    const Result<bool> has_newer_range = co_await refresh_range(chunk.id.position, range->version);
    if (version_count == kMaxRangeVersionsPerRead || !has_newer_range.value_or(false)) {
      context_.runtime.count_event("chunk.read_failed");
      // An absent fragment may have moved, unless the layout is known to be current.
      if (read.has_absent_fragment() && has_newer_range.value_or(true)) stored.error().code = ErrorCode::kUnavailable;
      if (has_error(stored, ErrorCode::kUnavailable) && read.may_succeed_in_parts()) {
        stored.error().code = ErrorCode::kIo;  // See read_with_bisection.
      }
      co_return std::unexpected(std::move(stored.error()));
    }
    context_.runtime.count_event("chunk.read_with_newer_range");
  }
}

Task<Result<BufferChain>> ChunkReader::read_runs_for_gc(Chunk chunk, std::span<const BlockRun> runs) {
  const uint32_t fragment_blocks = chunk.get_fragment_blocks();
  std::array<BlockMask, kDataFragmentCount> masks;
  for (uint32_t end_block = 0; const BlockRun& run : runs) {
    if (run.first_block < end_block || uint64_t{run.first_block} + run.block_count > chunk.block_count) {
      co_return make_error(ErrorCode::kInvalidArgument, "the run of {} blocks from {} is not within blocks {} to {}",
                           run.block_count, run.first_block, end_block, chunk.block_count);
    }
    end_block = run.first_block + run.block_count;
    for (uint32_t block = run.first_block; block < end_block; ++block) {
      masks[block / fragment_blocks].set(block % fragment_blocks);
    }
  }
  std::vector<Task<Result<BufferChain>>> reads;
  for (uint32_t index = 0; index < kDataFragmentCount; ++index) {
    if (masks[index].any())
      reads.push_back(read_fragment({chunk, index, to_block_runs(masks[index])}, wire::TRAFFIC_GC, {}));
  }
  BufferChain blocks;
  for (Result<BufferChain>& part : co_await await_all(std::move(reads))) {
    CO_RETURN_IF_ERROR(part);
    std::ranges::move(*part, std::back_inserter(blocks));
  }
  co_return blocks;
}

Task<Result<bool>> ChunkReader::refresh_range(RingPosition position, uint64_t known_version) {
  const auto has_changed = [&] {
    const std::optional<Range> range = context_.view.get_map().find_range(position);
    return range && range->version != known_version;
  };
  if (has_changed()) co_return true;
  const Result<> refreshed =
      co_await await_with_deadline(context_.view.refresh(), context_.runtime.now() + kRefreshTimeout);
  if (!has_changed()) CO_RETURN_IF_ERROR(refreshed);
  co_return has_changed();
}

// An absent fragment may only mean that the map is stale, so this asks for a check and claims no damage.
void ChunkReader::report_absence(const ChunkId& id) {
  if (context_.deleter.was_deleted(id) || writer_.is_writing(id)) return;
  context_.runtime.count_event("chunk.fragment_absent");
  context_.reporter.request_check(id);
}

HedgePolicy& ChunkReader::get_policy(uint32_t block_count, wire::TrafficClass traffic_class) {
  const size_t size_class = block_count <= 4 ? 0 : (block_count <= 32 ? 1 : 2);
  return (traffic_class == wire::TRAFFIC_CLIENT ? client_policies_ : background_policies_)[size_class];
}

}  // namespace strew
