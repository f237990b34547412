#include "volume/volume_reader.h"

#include <algorithm>

#include "chunk/read/bisecting_read.h"
#include "volume/recovered_blocks.h"

namespace strew {
namespace {

constexpr size_t kMaxConcurrentExtents = 64;
// Bounds the time for which a read holds the thread, and with the next constant its requests.
constexpr size_t kMaxExtentsPerAttempt = 256;
constexpr size_t kMaxConcurrentAttempts = 4;
constexpr size_t kMaxAllocationSources = 16384;
constexpr uint64_t kMinLargeReadBytes = 128 * kKiB;
constexpr Duration kRetryDelay = 100ms;
// Above the timeouts of a direct read and of the reconstructions that replace it.
constexpr Duration kMaxUnqueuedAttemptTime = 22s;

using Sources = absl::InlinedVector<BlockSource, 2>;

Sources find_sources(Volume& volume, BlockRange blocks) {
  Sources sources;
  volume.get_state().visit_sources(blocks, [&](BlockSource source) {
    sources.push_back(std::move(source));
    return true;
  });
  return sources;
}

Task<Result<BufferChain>> read_sources(Volume& volume, Sources sources, TimePoint deadline);

// Repeats the lookup after a failure, because the adoption may have loaded the block.
Task<Result<BufferChain>> read_recovered_source(Volume& volume, RecoveredBlock block, TimePoint deadline) {
  const BlockRange blocks{block.address, block.address + 1};
  while (true) {
    Result<Buffer> data = co_await await_with_deadline(read_recovered_block(volume, block), deadline);
    if (data) co_return BufferChain{std::move(*data)};
    CO_RETURN_IF_ERROR(co_await volume.wait_until_readable(blocks, deadline));
    if (!volume.get_state().has_recovered_blocks()) {
      co_return co_await read_sources(volume, find_sources(volume, blocks), deadline);
    }
    if (volume.get_runtime().now() >= deadline)
      co_return make_error(ErrorCode::kUnavailable, "{}", data.error().message);
    co_await sleep_for(kRetryDelay);
  }
}

// Repeats the lookup after a failure, because GC or a write may have deleted the chunk.
Task<Result<BufferChain>> read_source(Volume& volume, BlockSource source, TimePoint deadline) {
  if (Buffer* data = std::get_if<Buffer>(&source)) co_return BufferChain{std::move(*data)};
  if (const auto* block = std::get_if<RecoveredBlock>(&source))
    co_return co_await read_recovered_source(volume, *block, deadline);
  const Extent& extent = std::get<Extent>(source);
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    const TimePoint start_time = volume.get_runtime().now();
    Result<BufferChain> data = co_await read_extent(volume, extent);
    if (data) co_return data;
    // Only queues that advance keep one attempt for that long, and overload must not leave a read without retries.
    if (is_first_attempt && volume.get_runtime().now() - start_time > kMaxUnqueuedAttemptTime) {
      volume.get_runtime().count_event("volume.read_timeout_restarted");
      deadline = std::max(deadline, volume.get_runtime().now() + kMaxUnqueuedAttemptTime);
    }
    CO_RETURN_IF_ERROR(co_await volume.wait_until_readable(extent.blocks, deadline));
    Sources current = find_sources(volume, extent.blocks);
    if (!std::holds_alternative<Extent>(current.front()) || std::get<Extent>(current.front()) != extent) {
      volume.get_runtime().count_event("volume.read_lookup_repeated");
      co_return co_await read_sources(volume, std::move(current), deadline);
    }
    const Error error = classify_read_error(volume, extent, std::move(data.error()));
    if (error.code == ErrorCode::kDataLoss || volume.get_runtime().now() >= deadline) co_return std::unexpected(error);
    co_await sleep_for(kRetryDelay);
  }
}

const Extent* get_stored_extent(const BlockSource& source) {
  const Extent* extent = std::get_if<Extent>(&source);
  return extent != nullptr && extent->kind == Extent::Kind::kStored ? extent : nullptr;
}

std::vector<Extent> list_stored_extents(std::span<const BlockSource> sources) {
  std::vector<Extent> extents;
  extents.reserve(sources.size());
  for (const BlockSource& source : sources) {
    if (const Extent* extent = get_stored_extent(source)) extents.push_back(*extent);
  }
  return extents;
}

// One failed part fails the read, so after it no further part waits for its own timeouts.
Task<> read_part(Volume& volume, BlockSource source, Result<BufferChain>& data, TimePoint deadline, Result<>& status) {
  if (!status) co_return;
  data = co_await read_source(volume, std::move(source), deadline);
  if (!data && status) status = std::unexpected(data.error());
}

// The stored extents get one attempt together. Those that it fails to read are retried one by one.
Task<Result<>> append_sources(Volume& volume, std::span<BlockSource> sources, BufferChain& data, TimePoint deadline) {
  std::vector<Result<BufferChain>> parts(sources.size());
  Result<> status;
  TaskScope reads(volume.get_runtime());
  const auto start_part = [&](size_t index) {
    reads.spawn(read_part(volume, std::move(sources[index]), parts[index], deadline, status));
  };
  const std::vector<Extent> extents = list_stored_extents(sources);
  std::vector<size_t> stored_indexes;
  stored_indexes.reserve(extents.size());
  for (size_t index = 0; index < sources.size(); ++index) {
    if (get_stored_extent(sources[index]) != nullptr) {
      stored_indexes.push_back(index);
      continue;
    }
    if (reads.get_task_count() >= kMaxConcurrentExtents) co_await reads.join(kMaxConcurrentExtents - 1);
    start_part(index);
  }
  std::vector<BufferChain> stored = co_await volume.get_context().block_cache.read_extents(volume.get_id(), extents);
  for (size_t rank = 0; rank < stored.size(); ++rank) {
    if (!stored[rank].empty()) {
      parts[stored_indexes[rank]] = std::move(stored[rank]);
      continue;
    }
    co_await reads.join(kMaxConcurrentExtents - 1);
    start_part(stored_indexes[rank]);
  }
  co_await reads.join();
  CO_RETURN_IF_ERROR(status);
  for (Result<BufferChain>& part : parts) std::ranges::move(*part, std::back_inserter(data));
  co_return {};
}

Task<Result<BufferChain>> read_concurrently(Volume& volume, Sources sources, TimePoint deadline) {
  BufferChain data;
  data.reserve(sources.size());
  if (sources.size() <= kMaxExtentsPerAttempt) {
    CO_RETURN_IF_ERROR(co_await append_sources(volume, sources, data, deadline));
    co_return data;
  }
  std::vector<BufferChain> parts(divide_rounding_up(sources.size(), kMaxExtentsPerAttempt));
  Result<> status;
  Condition attempt_ended;
  TaskScope attempts(volume.get_runtime());
  std::span<BlockSource> remaining(sources);
  for (auto part = parts.begin(); status && (part != parts.end() || attempts.get_task_count() > 0);) {
    if (part == parts.end() || attempts.get_task_count() == kMaxConcurrentAttempts) {
      co_await attempt_ended.wait();
      continue;
    }
    const std::span<BlockSource> next = remaining.first(std::min(remaining.size(), kMaxExtentsPerAttempt));
    remaining = remaining.subspan(next.size());
    attempts.spawn([&, next, output = part++]() -> Task<> {
      Result<> appended = co_await append_sources(volume, next, *output, deadline);
      if (status) status = std::move(appended);
      attempt_ended.notify_all();
    });
    co_await yield_to_io();
  }
  CO_RETURN_IF_ERROR(status);
  for (BufferChain& part : parts) std::ranges::move(part, std::back_inserter(data));
  co_return data;
}

Task<Result<BufferChain>> read_sources(Volume& volume, Sources sources, TimePoint deadline) {
  const Extent* extent = get_stored_extent(sources.front());
  if (sources.size() > 1 ||
      (extent != nullptr && volume.get_context().block_cache.is_cacheable(volume.get_id(), *extent))) {
    return read_concurrently(volume, std::move(sources), deadline);
  }
  return read_source(volume, std::move(sources.front()), deadline);
}

void continue_read_ahead(Volume& volume, BlockRange read_blocks, const Sources& sources) {
  VolumeContext& context = volume.get_context();
  const Extent* extent = get_stored_extent(sources.front());
  const bool is_retained = extent != nullptr && context.block_cache.should_retain(volume.get_id(), extent->chunk.id);
  const uint64_t window_bytes =
      is_retained ? context.settings.clone_read_ahead_bytes : context.settings.read_ahead_bytes;
  const BlockRange blocks = volume.get_read_stream().record_read(read_blocks, window_bytes / kBlockBytes);
  if (blocks.first >= blocks.end) return;
  context.block_cache.start_read_ahead(volume.get_id(), list_stored_extents(find_sources(volume, blocks)));
}

Task<Result<BufferChain>> read_unstored_extent(Volume& volume, Extent extent) {
  if (extent.kind == Extent::Kind::kLost) {
    co_return make_error(ErrorCode::kDataLoss, "block {} of volume {} is lost", extent.blocks.first, volume.get_id());
  }
  if (extent.kind == Extent::Kind::kUnknown) {
    CO_RETURN_IF_ERROR(co_await volume.get_state().get_index().load_pages(extent.blocks.first, 1));
    co_return make_error(ErrorCode::kNotFound, "the index page of block {} was evicted", extent.blocks.first);
  }
  const Buffer& zeros = volume.get_context().zeros;
  BufferChain data;
  for (uint64_t remaining = extent.blocks.get_count() * kBlockBytes; remaining > 0; remaining -= data.back().size()) {
    data.push_back(zeros.slice(0, std::min<uint64_t>(remaining, zeros.size())));
  }
  co_return data;
}

// Stops at the first page that is not loaded.
std::vector<AllocationExtent> find_allocation(Volume& volume, uint64_t offset, uint64_t size_bytes,
                                              uint32_t max_extent_count) {
  std::vector<AllocationExtent> extents;
  const uint64_t end_offset = offset + size_bytes;
  size_t source_count = 0;
  volume.get_state().visit_sources(get_touched_blocks(offset, size_bytes), [&](const BlockSource& source) {
    const Extent* extent = std::get_if<Extent>(&source);
    if (extent != nullptr && extent->kind == Extent::Kind::kUnknown) return false;
    const uint64_t end_block = extent != nullptr ? extent->blocks.end : offset / kBlockBytes + 1;
    const bool is_allocated = extent == nullptr || extent->kind != Extent::Kind::kZeros;
    if (extents.empty() || extents.back().is_allocated != is_allocated) {
      if (!extents.empty() && extents.size() == max_extent_count) return false;
      extents.push_back({0, is_allocated});
    }
    const uint64_t next_offset = std::min(end_block * kBlockBytes, end_offset);
    extents.back().size_bytes += next_offset - offset;
    offset = next_offset;
    return ++source_count < kMaxAllocationSources;
  });
  volume.get_runtime().count_event("volume.allocation_sources_visited", source_count);
  return extents;
}

// A fenced journal ends no session, because the volume continues at its next owner.
Error translate_barrier_error(Error error) {
  if (error.code == ErrorCode::kSessionEnded) error.code = ErrorCode::kNotOwner;
  return error;
}

}  // namespace

Task<Result<BufferChain>> read_extent(Volume& volume, Extent extent) {
  if (extent.kind != Extent::Kind::kStored) return read_unstored_extent(volume, extent);
  return read_with_bisection(volume.get_context().services.chunks, extent.chunk, extent.chunk_offset,
                             extent.blocks.get_count(), wire::TRAFFIC_CLIENT);
}

Error classify_read_error(Volume& volume, const Extent& extent, Error error) {
  if (extent.kind == Extent::Kind::kLost && volume.has_unread_runs()) {
    return {ErrorCode::kUnavailable, fmt::format("the index run for block {} of volume {} cannot be read",
                                                 extent.blocks.first, volume.get_id())};
  }
  if (extent.kind != Extent::Kind::kStored) {
    // The index takes kDataLoss for an accepted loss, so its own error for a lost page cannot have that code yet.
    const BlockSet* lost_blocks = volume.get_loss().get_reported_blocks(LossRangeKind::kLost);
    if (is_chunk_loss(error) && lost_blocks != nullptr && lost_blocks->overlaps(extent.blocks)) {
      error.code = ErrorCode::kDataLoss;
    }
    return error;
  }
  if (is_chunk_loss(error) && volume.get_loss().is_reported(extent.chunk.id)) error.code = ErrorCode::kDataLoss;
  return volume.get_loss().handle_read_error(extent.chunk.id, std::move(error));
}

Task<Result<BufferChain>> read_volume(Volume& volume, uint64_t offset, uint64_t size_bytes, TimePoint deadline) {
  const BlockRange blocks = get_touched_blocks(offset, size_bytes);
  if (!volume.is_readable(blocks)) CO_RETURN_IF_ERROR(co_await volume.wait_until_readable(blocks, deadline));
  Sources sources = find_sources(volume, blocks);
  continue_read_ahead(volume, blocks, sources);
  ReadBarrier& barrier = volume.get_context().journal.get_read_barrier();
  Result<Result<BufferChain>> confirmed = co_await barrier.run_read(read_sources(volume, std::move(sources), deadline),
                                                                    deadline, size_bytes >= kMinLargeReadBytes);
  if (!confirmed) co_return std::unexpected(translate_barrier_error(confirmed.error()));
  CO_ASSIGN_OR_RETURN(BufferChain data, std::move(*confirmed));
  const uint64_t head_bytes = offset % kBlockBytes;
  const uint64_t tail_bytes = blocks.end * kBlockBytes - (offset + size_bytes);
  if (head_bytes > 0) data.front() = data.front().slice(head_bytes, data.front().size() - head_bytes);
  if (tail_bytes > 0) data.back() = data.back().slice(0, data.back().size() - tail_bytes);
  co_return data;
}

Task<Result<std::vector<AllocationExtent>>> get_volume_allocation(Volume& volume, uint64_t offset, uint64_t size_bytes,
                                                                  uint32_t max_extent_count, TimePoint deadline) {
  const BlockRange blocks = get_touched_blocks(offset, size_bytes);
  std::vector<AllocationExtent> extents;
  while (true) {
    CO_RETURN_IF_ERROR(co_await volume.wait_until_readable(blocks, deadline));
    extents = find_allocation(volume, offset, size_bytes, max_extent_count);
    if (!extents.empty()) break;
    const Result<> loaded =
        co_await volume.get_state().get_index().load_pages(blocks.first, max_extent_count == 1 ? 1 : kScanPageCount);
    if (loaded) continue;
    if (volume.get_runtime().now() >= deadline) co_return std::unexpected(loaded.error());
    co_await sleep_for(kRetryDelay);
  }
  const Result<> confirmed = co_await volume.get_context().journal.get_read_barrier().confirm_ownership(deadline);
  if (!confirmed) co_return std::unexpected(translate_barrier_error(confirmed.error()));
  co_return extents;
}

}  // namespace strew
