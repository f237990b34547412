#include "volume/volume_writer.h"

#include <algorithm>

#include "base/deadline.h"
#include "base/scope_exit.h"
#include "chunk/codec/block_cipher.h"
#include "volume/loss/tentative_tags.h"
#include "volume/volume_reader.h"

namespace strew {
namespace {

constexpr Duration kWriteRetryDelay = 50ms;

enum class WriteKind : uint8_t {
  kData,
  kTrim,         // It stores no data.
  kPartialTrim,  // It stores the rest of one block.
};

// For one part of a write. The size is in the ID, in case that another owner divides the write differently.
std::vector<WriteTag> make_tags(const WriteRequest& request) {
  if (!request.attempt) return {};
  return {{request.attempt->tag.slot, request.attempt->tag.id + (request.size_bytes << 32)}};
}

Record make_zeros_record(const WriteRequest& request) {
  const Extent zeros{.blocks = get_touched_blocks(request.offset, request.size_bytes)};
  Record record = make_extent_record(RecordType::kMapping, {&zeros, 1});
  record.tags = make_tags(request);
  return record;
}

// A trim must work on a full cluster, so it needs no chunk space and may use twice the journal's limit. A partial trim
// frees nothing, so it gets only a part of the reserve of flushes.
Result<> check_admission(VolumeContext& context, WriteKind kind) {
  const bool is_trim = kind == WriteKind::kTrim;
  const bool can_use_reserve = kind == WriteKind::kPartialTrim && context.journal_budget.can_store_trimmed_block();
  const wire::TrafficClass traffic_class = can_use_reserve ? wire::TRAFFIC_FLUSH : wire::TRAFFIC_CLIENT;
  const Journal& journal = context.journal;
  if (journal.is_stalled()) {
    return make_error(ErrorCode::kTooFewHomes, "fewer than {} of {} machines accept writes", kWriteQuorum,
                      kFragmentCount);
  }
  const Result<> writable = is_trim ? Result<>() : context.services.chunks.check_writable(traffic_class);
  if (has_error(writable, ErrorCode::kNoSpace)) return writable;
  if (journal.get_length_bytes() < context.journal_budget.get_admission_limit() * (is_trim ? 2 : 1)) return {};
  // The budget may have fallen faster than flushes could follow.
  if (is_trim && journal.get_length_bytes() < 2 * journal.get_length_limit()) {
    return context.services.chunks.check_writable(wire::TRAFFIC_GC);
  }
  RETURN_IF_ERROR(writable);
  return make_error(ErrorCode::kNoSpace, "the journal is full, because flushes do not keep up");
}

double get_journal_fill(const VolumeContext& context) {
  return static_cast<double>(context.journal.get_length_bytes()) /
         static_cast<double>(context.journal_budget.get_admission_limit());
}

// Returns the back-pressure on a write of size_bytes. Trims have none.
Duration reserve_write(Volume& volume, uint64_t size_bytes) {
  const TimePoint now = volume.get_runtime().now();
  volume.set_last_write_time(now);
  if (size_bytes == 0) return {};
  VolumeContext& context = volume.get_context();
  const Duration delay =
      context.pacer.reserve_write(divide_rounding_up(size_bytes, kBlockBytes), get_journal_fill(context), now);
  if (delay > Duration()) volume.get_runtime().count_event("volume.write_paced");
  return delay;
}

// A few large writes reserve the longest delay, in which GC may clear its backlog several times over.
Task<> wait_for_pacer(VolumeContext& context, Duration delay) {
  const TimePoint end_time = context.services.runtime.now() + delay;
  while (context.pacer.has_excess_backlog()) {
    if (!co_await context.gc_caught_up.wait(end_time)) co_return;
    if (context.pacer.get_pressure(get_journal_fill(context)) <= 0) co_return;
  }
  co_await sleep_until(end_time);
}

Task<Result<>> wait_for_admission(Volume& volume, WriteKind kind, TimePoint deadline) {
  VolumeContext& context = volume.get_context();
  while (true) {
    const TimePoint now = volume.get_runtime().now();
    Result<> admission = check_admission(context, kind);
    if (now >= deadline) {
      CO_RETURN_IF_ERROR(admission);
      co_return make_error(ErrorCode::kTooFewHomes, "the write timed out before it was submitted");
    }
    if (admission || volume.get_phase() == Volume::Phase::kClosed) co_return {};
    volume.get_runtime().count_event("volume.write_delayed");
    co_await context.journal_truncated.wait(std::min(deadline, now + kWriteRetryDelay));
  }
}

// Submits the record before its first suspension.
Task<Result<>> commit_client_write(Volume& volume, Record record, RequestWindow::Permit permit, TimePoint deadline,
                                   WritePart& part) {
  part.state = WritePart::State::kStarted;
  ClosedLoopDetector& detector = volume.get_closed_loop_detector();
  const TimePoint submit_time = volume.get_runtime().now();
  detector.record_write(submit_time);
  record.is_deferrable = !detector.is_closed_loop(submit_time);
  CO_ASSIGN_OR_RETURN(const uint64_t sequence, volume.submit(std::move(record)));
  CO_RETURN_IF_ERROR(co_await volume.get_context().journal.wait_until_acknowledged(sequence, deadline));
  const TimePoint now = volume.get_runtime().now();
  detector.record_acknowledgement(sequence, now);
  // A backlog delays both the batch and its marker, whereas the window's target latency is that of one round trip.
  constexpr Duration kMaxLatencyWithoutBacklog = 20ms;
  permit.complete(submit_time + std::max(now - submit_time - kMaxLatencyWithoutBacklog, Duration::zero()) / 2, now);
  co_return {};
}

// Returns an empty permit only after the deadline. Waiting behind writes that succeed extends the deadline.
Task<RequestWindow::Permit> wait_for_window(Volume& volume, uint64_t size_bytes, TimePoint& deadline) {
  RequestWindow& window = volume.get_context().journal_budget.get_window();
  const TimePoint start_time = volume.get_runtime().now();
  RequestWindow::Permit permit =
      co_await window.acquire(std::to_underlying(volume.get_id()), size_bytes, deadline - start_time);
  if (permit) deadline = postpone_deadline(deadline, start_time, window.get_last_success_time());
  co_return permit;
}

Task<Result<>> write_to_journal(Volume& volume, Record record, TimePoint deadline, WritePart& part) {
  VolumeContext& context = volume.get_context();
  const WriteKind kind = record.type == RecordType::kData ? WriteKind::kData : WriteKind::kTrim;
  RequestWindow::Permit permit;
  if (kind == WriteKind::kData) {
    permit = context.journal_budget.get_window().try_acquire(record.payload.size());
    if (!permit) permit = co_await wait_for_window(volume, record.payload.size(), deadline);
  }
  if (volume.get_runtime().now() >= deadline || !check_admission(context, kind)) {
    CO_RETURN_IF_ERROR(co_await wait_for_admission(volume, kind, deadline));
  }
  co_return co_await commit_client_write(volume, std::move(record), std::move(permit), deadline, part);
}

Task<Result<>> write_to_chunk(Volume& volume, BlockRange blocks, WriteRequest request, TimePoint deadline,
                              WritePart& part) {
  const auto block_count = static_cast<int64_t>(blocks.get_count());
  add_queued_blocks(volume, block_count);
  const ScopeExit leave_queue([&] { add_queued_blocks(volume, -block_count); });
  while (true) {
    CO_RETURN_IF_ERROR(co_await wait_for_admission(volume, WriteKind::kData, deadline));
    const TimePoint start_time = volume.get_runtime().now();
    part.state = WritePart::State::kStarted;
    const Result<uint64_t> sequence =
        co_await write_in_chunk_group(volume, blocks, request.data, make_tags(request), deadline);
    if (sequence) {
      co_return co_await volume.get_context().journal.wait_until_acknowledged(
          *sequence, postpone_deadline(deadline, start_time, volume.get_runtime().now()));
    }
    part.state = WritePart::State::kUnstarted;
    if (volume.get_runtime().now() + kWriteRetryDelay >= deadline || has_error(sequence, ErrorCode::kSessionEnded)) {
      co_return std::unexpected(sequence.error());
    }
    co_await sleep_for(kWriteRetryDelay);
  }
}

// Builds on the block's latest submitted content, with no suspension between that lookup and its own submission.
Task<Result<>> write_partial_block(Volume& volume, WriteRequest request, TimePoint deadline, WritePart& part) {
  const uint64_t block = request.offset / kBlockBytes;
  while (volume.get_state().get_undecided().overlaps({block, block + 1}) &&
         volume.get_phase() != Volume::Phase::kClosed) {
    if (!co_await volume.get_progress().wait(deadline)) {
      co_return make_error(ErrorCode::kTooFewHomes, "block {} of volume {} is undecided", block, volume.get_id());
    }
  }
  const auto get_kind = [&] {
    if (!request.data.empty()) return WriteKind::kData;
    const BlockSource source = volume.get_state().find_latest(block);
    const Extent* extent = std::get_if<Extent>(&source);
    return extent != nullptr && extent->kind == Extent::Kind::kZeros ? WriteKind::kTrim : WriteKind::kPartialTrim;
  };
  RequestWindow::Permit permit;
  Extent fetched_extent;
  Buffer content;
  while (true) {
    if (!request.data.empty()) {
      permit = co_await wait_for_window(volume, kBlockBytes, deadline);
    }
    const WriteKind kind = get_kind();
    CO_RETURN_IF_ERROR(co_await wait_for_admission(volume, kind, deadline));
    if (kind != get_kind()) continue;
    const BlockSource source = volume.get_state().find_latest(block);
    if (const Buffer* data = std::get_if<Buffer>(&source)) {
      content = *data;
      break;
    }
    const Extent& extent = std::get<Extent>(source);
    if (extent.kind == Extent::Kind::kZeros && request.data.empty()) {
      // The block stays a hole. The record orders this write after a pending trim.
      co_return co_await commit_client_write(volume, make_zeros_record(request), {}, deadline, part);
    }
    if (extent == fetched_extent) break;
    permit = {};  // An unreadable block must not delay other writes.
    const Result<BufferChain> fetched = co_await read_extent(volume, extent);
    if (fetched) {
      fetched_extent = extent;
      content = flatten(*fetched);
      continue;
    }
    if (volume.get_phase() == Volume::Phase::kClosed)
      co_return make_error(ErrorCode::kSessionEnded, "the volume was closed");
    const BlockSource current = volume.get_state().find_latest(block);
    if (const Extent* unchanged = std::get_if<Extent>(&current); unchanged != nullptr && *unchanged == extent) {
      // A retryable error would pause the guest for a write that can never succeed.
      const Error error = classify_read_error(volume, extent, fetched.error());
      if (error.code != ErrorCode::kDataLoss) {
        co_await sleep_for(kWriteRetryDelay);
        continue;
      }
      // The size comes with the record of the loss, so no lost write was beyond it.
      const bool covers_last_block = request.offset % kBlockBytes == 0 &&
                                     request.offset + request.size_bytes == volume.get_loss().get_volume_bytes();
      if (!covers_last_block) co_return std::unexpected(error);
      fetched_extent = extent;
      content = Buffer::allocate_zeroed(kBlockBytes);
    }
  }
  const Buffer merged = Buffer::copy_from(content.span());
  uint8_t* target = merged.data() + request.offset % kBlockBytes;
  if (request.data.empty()) {
    std::fill_n(target, request.size_bytes, 0);
    volume.get_context().journal_budget.record_trimmed_block(is_cluster_full(volume.get_context()));
  }
  std::copy_n(request.data.data(), request.data.size(), target);
  Record record{.blocks = {block, block + 1}, .payload = merged, .tags = make_tags(request)};
  co_return co_await commit_client_write(volume, std::move(record), std::move(permit), deadline, part);
}

Task<Result<>> write_part(Volume& volume, WriteRequest request, TimePoint deadline, WritePart& part);

// For a repeat whose earlier attempt is undecided. No read has seen that attempt, so in the blocks that an acknowledged
// write has replaced since, it counts as having preceded that write. Returns the other blocks, or nothing if they are
// not adjacent, or if another undecided write may have followed it.
std::optional<BlockRange> find_repeatable_blocks(const VolumeState& state, const WriteRequest& request) {
  BlockSet undecided;
  uint32_t last_epoch = 0;
  for (const UndecidedBlocks::Entry& entry : state.get_undecided().get_entries()) {
    entry.blocks.visit_overlaps(get_touched_blocks(request.offset, request.size_bytes), [&](BlockRange blocks) {
      undecided.add(blocks);
      last_epoch = entry.source.epoch;
    });
  }
  const auto& intervals = undecided.get_intervals();
  if (intervals.empty()) return BlockRange();
  if (intervals.size() > 1 || request.size_bytes < kBlockBytes ||
      !state.has_submitted_write(make_last_write_id(make_tags(request).front(), last_epoch))) {
    return std::nullopt;
  }
  return BlockRange{intervals.begin()->first, intervals.begin()->second};
}

// True if an earlier attempt may have been applied although no tag has the ID of this one.
bool is_earlier_attempt_unknown(const VolumeState& state, const WriteRequest& request) {
  if (state.get_applied_writes().has_dropped_tag_since(request.attempt->tag_generation)) return true;
  const WriteTag tag = make_tags(request).front();
  return request.attempt->is_renumbered && (state.has_submitted_write(tag.id, WriteTag::kStableIdMask) ||
                                            state.has_submitted_write(make_tentative_id(tag), WriteTag::kStableIdMask));
}

// A repeat that must not be applied succeeds only if it would not change content.
Result<> check_repeat_is_redundant(const WriteRequest& request, const Result<BufferChain>& content) {
  RETURN_IF_ERROR(content);
  const auto is_zero = [](const Buffer& buffer) { return std::ranges::all_of(buffer, std::logical_not()); };
  if (request.data.empty() ? std::ranges::all_of(*content, is_zero)
                           : std::ranges::equal(flatten(*content), request.data)) {
    return {};
  }
  return make_error(ErrorCode::kIo,
                    "the write at offset {} is not repeated: it may have taken effect before another one",
                    request.offset);
}

// The earlier attempt may still be pending. A trim can have 1 GiB, so it is compared in pieces.
Task<Result<>> verify_unknown_attempt(Volume& volume, WriteRequest request, TimePoint deadline) {
  volume.get_runtime().count_event("volume.repeated_write_compared");
  Journal& journal = volume.get_context().journal;
  CO_RETURN_IF_ERROR(co_await journal.wait_until_acknowledged(journal.get_last_sequence(), deadline));
  const uint64_t end_offset = request.offset + request.size_bytes;
  for (; request.offset < end_offset; request.offset += request.size_bytes) {
    if (request.data.empty()) request.size_bytes = std::min<uint64_t>(end_offset - request.offset, kMiB);
    const Result<BufferChain> content = co_await read_volume(volume, request.offset, request.size_bytes, deadline);
    CO_RETURN_IF_ERROR(check_repeat_is_redundant(request, content));
    co_await yield_to_io();
  }
  co_return {};
}

Task<Result<>> submit_part(Volume& volume, WriteRequest request, TimePoint deadline, WritePart& part) {
  if (request.size_bytes < kBlockBytes) return write_partial_block(volume, std::move(request), deadline, part);
  const BlockRange blocks = get_touched_blocks(request.offset, request.size_bytes);
  if (request.data.empty()) {
    return write_to_journal(volume, make_zeros_record(request), deadline, part);
  }
  if (request.size_bytes >= volume.get_context().settings.direct_write_bytes) {
    return write_to_chunk(volume, blocks, std::move(request), deadline, part);
  }
  return write_to_journal(volume, {.blocks = blocks, .payload = std::move(request.data), .tags = make_tags(request)},
                          deadline, part);
}

Task<Result<>> repeat_undecided_write(Volume& volume, WriteRequest request, TimePoint deadline, WritePart& part) {
  const std::optional<BlockRange> blocks = find_repeatable_blocks(volume.get_state(), request);
  if (!blocks) {
    CO_RETURN_IF_ERROR(
        co_await volume.wait_until_readable(get_touched_blocks(request.offset, request.size_bytes), deadline));
    co_return co_await write_part(volume, std::move(request), deadline, part);
  }
  if (blocks->get_count() == 0) co_return {};
  if (is_earlier_attempt_unknown(volume.get_state(), request)) {
    co_return co_await verify_unknown_attempt(volume, std::move(request), deadline);
  }
  // Its record has the tag of the whole part.
  WriteRequest rest = request.slice(blocks->first * kBlockBytes, blocks->get_count() * kBlockBytes);
  rest.attempt->tag = request.attempt->tag;
  rest.attempt->tag.id += make_tags(request).front().id - make_tags(rest).front().id;
  co_return co_await submit_part(volume, std::move(rest), deadline, part);
}

// Requires a request within one block, or of whole blocks and at most one chunk of data.
Task<Result<>> write_part(Volume& volume, WriteRequest request, TimePoint deadline, WritePart& part) {
  const bool is_repeat = request.attempt && request.attempt->is_repeat;
  if (is_repeat && volume.get_state().has_submitted_write(make_tags(request).front().id)) {
    volume.get_runtime().count_event("volume.repeated_write_skipped");
    Journal& journal = volume.get_context().journal;
    return journal.wait_until_acknowledged(journal.get_last_sequence(), deadline);
  }
  if (is_repeat && volume.get_state().has_submitted_write(make_tentative_id(make_tags(request).front()))) {
    return repeat_undecided_write(volume, std::move(request), deadline, part);
  }
  if (is_repeat && is_earlier_attempt_unknown(volume.get_state(), request)) {
    return verify_unknown_attempt(volume, std::move(request), deadline);
  }
  return submit_part(volume, std::move(request), deadline, part);
}

// A frontend's ID has a checksum of the plaintext in it, so a keyed hash is added before it is stored. That keeps the
// meaning of WriteTag::kStableIdMask. Release 0.2.0 stored IDs as they are, and its guests repeat writes after an
// upgrade.
void mask_write_tag(Volume& volume, WriteRequest& request) {
  if (!request.attempt) return;
  const WriteTag unmasked = make_tags(request).front();
  const auto is_stored = [&](uint64_t id) {
    return volume.get_state().has_submitted_write(id, WriteTag::kStableIdMask);
  };
  if (request.attempt->is_repeat && (is_stored(unmasked.id) || is_stored(make_tentative_id(unmasked)))) return;
  const DataKey& key = *volume.get_context().services.view.get_data_keys().get_current_key().value();
  uint64_t& id = request.attempt->tag.id;
  id += BlockCipher(key, CipherDomain::kWriteTag).compute_keyed_hash(id & WriteTag::kStableIdMask);
}

uint64_t get_first_part_bytes(const VolumeSettings& settings, uint64_t offset, uint64_t size_bytes, bool has_data) {
  if (offset % kBlockBytes != 0 || size_bytes < kBlockBytes)
    return std::min(size_bytes, kBlockBytes - offset % kBlockBytes);
  const uint64_t whole_bytes = size_bytes / kBlockBytes * kBlockBytes;
  return has_data ? std::min(whole_bytes, settings.chunk_blocks * kBlockBytes) : whole_bytes;
}

// Submits nothing, and returns once both the journal and the chunks would accept a write.
Task<Result<>> probe_write(Volume& volume, TimePoint deadline) {
  while (true) {
    CO_RETURN_IF_ERROR(co_await wait_for_admission(volume, WriteKind::kData, deadline));
    CO_RETURN_IF_ERROR(co_await volume.wait_until_writable(deadline));
    VolumeContext& context = volume.get_context();
    if (context.journal.get_lanes().has_unexpired_lease() &&
        context.services.chunks.check_writable(wire::TRAFFIC_CLIENT))
      co_return {};
    co_await sleep_for(kWriteRetryDelay);
  }
}

Task<Result<>> write_tracked_part(Volume& volume, WriteRequest request, TimePoint deadline, WritePart& part) {
  Result<> result = co_await write_part(volume, std::move(request), deadline, part);
  part.state = result ? WritePart::State::kWritten : WritePart::State::kFailed;
  co_return result;
}

}  // namespace

WriteRequest WriteRequest::slice(uint64_t slice_offset, uint64_t slice_bytes) const {
  const uint64_t skipped_bytes = slice_offset - offset;
  WriteRequest sliced{slice_offset, slice_bytes, data.empty() ? Buffer() : data.slice(skipped_bytes, slice_bytes),
                      attempt};
  if (attempt) sliced.attempt->tag = attempt->tag.get_part_tag(skipped_bytes);
  return sliced;
}

bool is_cluster_full(VolumeContext& context) {
  return has_error(context.services.chunks.check_writable(wire::TRAFFIC_CLIENT), ErrorCode::kNoSpace);
}

Result<> check_volume_writable(Volume& volume, BlockRange blocks, bool is_trim) {
  VolumeContext& context = volume.get_context();
  RETURN_IF_ERROR(check_admission(context, is_trim ? WriteKind::kTrim : WriteKind::kData));
  if (volume.get_phase() != Volume::Phase::kServing || volume.get_state().get_undecided().overlaps(blocks)) {
    return make_error(ErrorCode::kTooFewHomes, "volume {} waits for machines or for a controller", volume.get_id());
  }
  Result<> writable = context.services.chunks.check_writable(wire::TRAFFIC_CLIENT);
  return is_trim && has_error(writable, ErrorCode::kNoSpace) ? Result<>() : writable;
}

Task<Result<>> write_volume(Volume& volume, WriteRequest request, TimePoint deadline, WriteParts& parts) {
  STREW_CHECK(parts.empty());
  if (volume.get_write_hold().is_active()) co_await volume.get_write_hold().wait_for_release();
  if (volume.get_phase() != Volume::Phase::kServing) CO_RETURN_IF_ERROR(co_await volume.wait_until_writable(deadline));
  if (request.size_bytes == 0) co_return co_await probe_write(volume, deadline);
  const auto tracker = volume.track_write();
  const Duration delay = reserve_write(volume, request.data.size());
  if (delay > Duration()) co_await wait_for_pacer(volume.get_context(), delay);
  const uint64_t end_offset = request.offset + request.size_bytes;
  for (uint64_t offset = request.offset; offset < end_offset; offset += parts.back().size_bytes) {
    parts.push_back({offset, get_first_part_bytes(volume.get_context().settings, offset, end_offset - offset,
                                                  !request.data.empty())});
  }
  if (parts.size() == 1) {
    mask_write_tag(volume, request);
    co_return co_await write_part(volume, std::move(request), deadline, parts.front());
  }
  std::vector<Task<Result<>>> writes;
  for (WritePart& part : parts) {
    WriteRequest sliced = request.slice(part.offset, part.size_bytes);
    mask_write_tag(volume, sliced);
    writes.push_back(write_tracked_part(volume, std::move(sliced), deadline, part));
  }
  const std::vector<Result<>> results = co_await await_all(std::move(writes));
  for (const Result<>& result : results) CO_RETURN_IF_ERROR(result);
  co_return {};
}

}  // namespace strew
