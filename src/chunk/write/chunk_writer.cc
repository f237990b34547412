#include "chunk/write/chunk_writer.h"

#include <ranges>

#include "base/deadline.h"
#include "base/scope_exit.h"
#include "runtime/thread.h"

namespace strew {
namespace {

// Encoding this many blocks takes about as long as waking a bulk thread and being woken by it.
constexpr size_t kMaxInlineEncodedBlocks = 32;

// Parity that was computed from changed bytes could never rebuild that data fragment. Its node would refuse it, but
// possibly after the other 11 have formed a quorum.
Result<StoredFragments> encode_and_verify(const Chunk& chunk, const BufferChain& data, const DataKey& key) {
  StoredFragments fragments = get_codec(chunk.code).encode_chunk(chunk, data, key);
  for (size_t index = 0; index < kDataFragmentCount; ++index) {
    if (!verify_stored_fragment(chunk, index, fragments[index].span())) {
      return make_error(ErrorCode::kTooFewHomes, "data fragment {} changed in memory while it was encoded", index);
    }
  }
  return fragments;
}

}  // namespace

Task<Result<Chunk>> ChunkWriter::write_chunk(BufferChain data, wire::TrafficClass traffic_class,
                                             ChunkStore::IdAllocator allocate_id, TimePoint deadline) {
  const size_t block_count = get_total_size(data) / kBlockBytes;
  STREW_CHECK(block_count >= 1 && block_count <= kMaxChunkBlocks);
  Chunk chunk{.block_count = static_cast<uint16_t>(block_count)};
  chunk.code = choose_code(context_.settings.code, chunk);
  if (chunk.code == Code::kClay) context_.runtime.count_event("chunk.clay_encoded");
  const auto transfer =
      context_.balancer.track_transfer(traffic_class == wire::TRAFFIC_CLIENT ? block_count * kBlockBytes : 0);
  for (size_t attempt_count = 1;; ++attempt_count) {
    const TimePoint start_time = context_.runtime.now();
    Semaphore::Permit slot = co_await get_encoding_slots(traffic_class).acquire();
    CO_ASSIGN_OR_RETURN(WriteTarget target, chooser_.choose_target(traffic_class, get_stored_fragment_bytes(chunk)));
    CO_ASSIGN_OR_RETURN(const DataKey* key, context_.view.get_data_keys().get_current_key());
    chunk.id = allocate_id();
    chunk.id.position = target.position;
    Runtime& runtime = context_.runtime;
    Result<StoredFragments> fragments = co_await encode_fragments(chunk, data, *key, target);
    if (!fragments) {
      runtime.count_event("chunk.encode_check_failed");
      runtime.get_logger().error("encode_check_failed volume={} error={:?}", chunk.id.volume,
                                 fragments.error().message);
      if (attempt_count >= context_.settings.max_write_attempts) co_return std::unexpected(fragments.error());
      continue;
    }
    auto attempt =
        std::make_unique<WriteAttempt>(context_, chunk, std::move(target), traffic_class, std::move(*fragments));
    slot = {};
    deadline = postpone_deadline(deadline, start_time, runtime.now());
    const Result<> result = co_await run_attempt(std::move(attempt), traffic_class, deadline);
    // GC checks after its write whether that has reached the reserve.
    if (traffic_class == wire::TRAFFIC_GC) chooser_.expire_predictions();
    if (result) co_return chunk;
    context_.runtime.count_event("chunk.write_attempt_failed");
    if (attempt_count >= context_.settings.max_write_attempts || runtime.now() >= deadline) {
      co_return std::unexpected(result.error());
    }
  }
}

// Background chunks are encoded one at a time, which leaves the other bulk threads to clients.
Semaphore& ChunkWriter::get_encoding_slots(wire::TrafficClass traffic_class) {
  if (traffic_class != wire::TRAFFIC_CLIENT) return background_encoding_slots_;
  if (!client_encoding_slots_)
    client_encoding_slots_.emplace(std::max<size_t>(context_.runtime.get_bulk_thread_count(), 1));
  return *client_encoding_slots_;
}

Task<Result<StoredFragments>> ChunkWriter::encode_fragments(const Chunk& chunk, const BufferChain& data,
                                                            const DataKey& key, const WriteTarget& target) {
  // The choice of a target for a concurrent chunk must see this one's bytes.
  const auto add_pending_bytes = [&, layout = target.range.layout, usable = target.usable](int64_t size_bytes) {
    for (size_t index = 0; index < kFragmentCount; ++index) {
      if (usable[index]) context_.monitor.add_pending_bytes(layout[index], size_bytes);
    }
  };
  const auto fragment_bytes = static_cast<int64_t>(get_stored_fragment_bytes(chunk));
  add_pending_bytes(fragment_bytes);
  const ScopeExit release_bytes([&] { add_pending_bytes(-fragment_bytes); });
  Runtime& runtime = context_.runtime;
  Thread& thread =
      chunk.block_count > kMaxInlineEncodedBlocks ? runtime.choose_bulk_thread() : runtime.get_main_thread();
  co_return co_await thread.run(
      [chunk, data, key]() -> Task<Result<StoredFragments>> { co_return encode_and_verify(chunk, data, key); });
}

Task<Result<>> ChunkWriter::run_attempt(std::unique_ptr<WriteAttempt> attempt, wire::TrafficClass traffic_class,
                                        TimePoint& deadline) {
  const ScopeExit delete_abandoned([&] {
    if (attempt != nullptr) context_.deleter.delete_chunk(attempt->get_chunk().id);
  });
  CO_RETURN_IF_ERROR(co_await attempt->wait_for_quorum(deadline));
  // Waiting paces background writers to the slower disks, which would otherwise fall behind without bound.
  if (traffic_class != wire::TRAFFIC_CLIENT) co_await attempt->wait_for_stragglers();
  tasks_.spawn(finish_attempt(std::move(attempt)));
  limit_stragglers();
  co_return {};
}

// Reports come only after the quorum, so that the reconcile that they cause finds the chunk.
Task<> ChunkWriter::finish_attempt(std::unique_ptr<WriteAttempt> attempt) {
  const auto entry = finishing_.insert(finishing_.end(), attempt.get());
  const ScopeExit remove_entry([&] { finishing_.erase(entry); });
  const ChunkId id = attempt->get_chunk().id;
  const TimePoint quorum_time = context_.runtime.now();
  FragmentSet reported;
  while (!context_.deleter.was_deleted(id)) {
    if (const FragmentSet unreported = attempt->get_missing() & ~reported; unreported.any()) {
      context_.runtime.count_event("chunk.fragment_not_written", unreported.count());
      context_.reporter.report_missing(id, unreported, context_.runtime.now() - quorum_time);
      reported |= unreported;
    }
    if (attempt->get_pending_bytes() == 0) {
      if (attempt->has_shared_machine() || attempt->may_have_missed_restart_check())
        context_.reporter.request_check(id);
      break;
    }
    co_await attempt->wait_for_change();
  }
}

void ChunkWriter::limit_stragglers() {
  uint64_t newer_bytes = 0;
  for (WriteAttempt* attempt : std::views::reverse(finishing_)) {
    const uint64_t pending_bytes = attempt->get_pending_bytes();
    // A small fragment counts as more, which also bounds the length of the list.
    newer_bytes += std::max(pending_bytes, 128 * kKiB);
    if (newer_bytes <= context_.settings.max_straggler_bytes || pending_bytes == 0) continue;
    context_.runtime.count_event("chunk.straggler_abandoned");
    attempt->abandon_pending();
  }
}

bool ChunkWriter::is_writing(const ChunkId& id) const {
  return std::ranges::any_of(finishing_, [&](const WriteAttempt* attempt) { return attempt->get_chunk().id == id; });
}

uint64_t ChunkWriter::get_first_writing_serial(VolumeId volume) const {
  uint64_t serial = UINT64_MAX;
  for (const WriteAttempt* attempt : finishing_) {
    if (attempt->get_chunk().id.volume == volume) serial = std::min(serial, attempt->get_chunk().id.get_serial());
  }
  return serial;
}

bool ChunkWriter::has_stalled_writes() const { return std::ranges::any_of(finishing_, &WriteAttempt::is_stalled); }

}  // namespace strew
