#include "chunk/read/chunk_reader.h"

namespace strew {
namespace {

constexpr Duration kRefreshTimeout = 1s;
constexpr size_t kMaxRangeVersionsPerRead = 3;

}  // namespace

Task<Result<BufferChain>> ChunkReader::read_chunk(Chunk chunk, uint32_t first_block, uint32_t block_count,
                                                  wire::TrafficClass traffic_class) {
  if (block_count == 0 || first_block >= chunk.block_count || block_count > chunk.block_count - first_block) {
    co_return make_error(ErrorCode::kInvalidArgument, "first_block {} and block_count {} are outside a chunk of {}",
                         first_block, block_count, chunk.block_count);
  }
  const uint32_t fragment_blocks = chunk.get_fragment_blocks();
  const uint32_t end_block = first_block + block_count;
  const auto read_from = [&](uint32_t block) {
    const uint32_t offset = block % fragment_blocks;
    const BlockRun run{offset, std::min(fragment_blocks - offset, end_block - block)};
    return read_fragment(chunk, block / fragment_blocks, run, traffic_class);
  };

  BufferChain blocks;
  const auto append_from = [&](uint32_t block, const Buffer& stored) {
    return append_plaintext(chunk, block / fragment_blocks, block % fragment_blocks, stored,
                            context_.view.get_data_keys(), blocks);
  };
  if (first_block % fragment_blocks + block_count <= fragment_blocks) {
    CO_ASSIGN_OR_RETURN(const Buffer stored, co_await read_from(first_block));
    CO_RETURN_IF_ERROR(append_from(first_block, stored));
    co_return blocks;
  }
  std::vector<Task<Result<Buffer>>> reads;
  for (uint32_t block = first_block; block < end_block; block = round_up(block + 1, fragment_blocks)) {
    reads.push_back(read_from(block));
  }
  for (uint32_t block = first_block; Result<Buffer> & stored : co_await await_all(std::move(reads))) {
    if (!stored) co_return std::unexpected(std::move(stored.error()));
    CO_RETURN_IF_ERROR(append_from(block, *stored));
    block = round_up(block + 1, fragment_blocks);
  }
  co_return blocks;
}

Task<Result<Buffer>> ChunkReader::read_fragment(const Chunk& chunk, size_t index, BlockRun run,
                                                wire::TrafficClass traffic_class) {
  HedgePolicy& policy = get_policy(run.block_count, traffic_class);
  policy.record_request();
  if (!context_.view.is_loaded()) (void)co_await refresh_range(chunk.id.position, 0);
  for (size_t version_count = 1;; ++version_count) {
    const std::optional<Range> range = context_.view.get_map().find_range(chunk.id.position);
    if (!range) co_return make_error(ErrorCode::kUnavailable, "the placement map is not loaded yet");
    FragmentRead read(context_, policy, chunk, *range, index, run, traffic_class);
    co_await read.obtain_targets();
    Result<Buffer> stored = read.take_result();
    if (stored) {
      // While a move is in progress the range has a reconcile anyway.
      if (read.has_absent_fragment() && range->former_homes.empty()) report_absence(chunk.id);
      co_return stored;
    }
    if (context_.deleter.was_deleted(chunk.id)) co_return stored;
    const Result<bool> has_newer_range = co_await refresh_range(chunk.id.position, range->version);
    if (version_count == kMaxRangeVersionsPerRead || !has_newer_range.value_or(false)) {
      context_.runtime.count_event("chunk.read_failed");
      // An absent fragment may have moved, unless the layout is known to be current.
      if (read.has_absent_fragment() && has_newer_range.value_or(true)) stored.error().code = ErrorCode::kUnavailable;
      if (has_error(stored, ErrorCode::kUnavailable) && read.may_succeed_in_parts()) {
        stored.error().code = ErrorCode::kIo;  // See read_with_bisection.
      }
      co_return stored;
    }
    context_.runtime.count_event("chunk.read_with_newer_range");
  }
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
