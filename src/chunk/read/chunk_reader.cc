#include "chunk/read/chunk_reader.h"

namespace strew {
namespace {

constexpr Duration kRefreshTimeout = 1s;
constexpr size_t kMaxRangeVersionsPerRead = 3;

}  // namespace

Task<Result<BufferChain>> ChunkReader::read_fragment(const FragmentRun& run, wire::TrafficClass traffic_class,
                                                     BatchedRun batched) {
  const Chunk& chunk = run.chunk;
  HedgePolicy& policy = get_policy(
      batched.batch != nullptr ? batched.batch->get_policy_block_count() : run.blocks.block_count, traffic_class);
  if (!context_.view.is_loaded()) (void)co_await refresh_range(chunk.id.position, 0);
  for (size_t version_count = 1;; ++version_count) {
    const std::optional<Range> range = context_.view.get_map().find_range(chunk.id.position);
    if (!range) co_return make_error(ErrorCode::kUnavailable, "the placement map is not loaded yet");
    FragmentRead read(context_, policy, run, *range, traffic_class, std::exchange(batched, {}));
    co_await read.obtain_targets();
    Result<Buffer> stored = read.take_result();
    if (stored) {
      // While a move is in progress the range has a reconcile anyway.
      if (read.has_absent_fragment() && range->former_homes.empty()) report_absence(chunk.id);
      BufferChain blocks;
      CO_RETURN_IF_ERROR(append_plaintext(chunk, run.fragment_index, run.blocks.first_block, *stored,
                                          context_.view.get_data_keys(), blocks));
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
