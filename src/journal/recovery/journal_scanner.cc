#include "journal/recovery/journal_scanner.h"

#include "base/scope_exit.h"
#include "journal/lane.h"
#include "journal/recovery/spare_slices.h"
#include "protocol/node_methods.h"

namespace strew {
namespace {

constexpr Duration kPageTimeout = 20s;
constexpr Duration kSliceTimeout = 5s;
constexpr Duration kPageRetryDelay = 200ms;
constexpr Duration kRestartPollInterval = 500ms;
constexpr size_t kMaxConcurrentRecords = 16;
constexpr uint64_t kDecodedBytesPerYield = kMiB;

bool has_payload(const DecodedBatch& batch, RecordLocation location) {
  return batch != nullptr && location.index < batch->size() && !(*batch)[location.index].is_lost;
}

// Returns null if the batch's key is missing.
DecodedBatch decode_batch(const BatchSlices& slices, ClusterView& view) {
  Result<std::vector<Record>> records = slices.decode_records(view.get_data_keys());
  return records ? std::make_shared<const std::vector<Record>>(std::move(*records)) : nullptr;
}

}  // namespace

JournalScanner::JournalScanner(ClusterServices services, wire::JournalRecord record,
                               std::shared_ptr<RecoveryMemory> memory)
    : services_(services),
      record_(std::move(record)),
      journal_(JournalId{record_.id()}),
      memory_(std::move(memory)),
      readers_(services.runtime),
      scheduler_(services.runtime) {
  evidence_.recorded_truncation = record_.truncation();
  evidence_.lanes.resize(record_.lanes_size());
  start_readers();
  scheduler_.spawn(schedule_scans());
}

JournalScanner::~JournalScanner() { memory_->cache.erase_journal(journal_); }

Task<> JournalScanner::wait_for_scan_after(uint64_t scan_number) {
  while (scan_number_ <= scan_number) co_await changed_.wait();
}

void JournalScanner::mark_decided() {
  is_decided_ = true;
  changed_.notify_all();
}

void JournalScanner::start_readers() {
  readers_.cancel_all();
  for (size_t lane_index = 0; lane_index < evidence_.lanes.size(); ++lane_index) {
    for (size_t index = 0; index < kFragmentCount; ++index) {
      readers_.spawn(follow_member(lane_index, index));
    }
  }
}

// The first page of each member needs no slot, so that small journals never wait for large ones.
Task<> JournalScanner::schedule_scans() {
  while (true) {
    while (!needs_scan_ && !needs_slot_) {
      if (!is_reading() && holds_too_many_slices()) release_incomplete_batches();
      co_await changed_.wait();
    }
    const Semaphore::Permit slot = co_await memory_->scan_slots.acquire();
    if (needs_scan_) start_scan();
    needs_slot_ = false;
    has_slot_ = true;
    changed_.notify_all();
    while (!is_decided_ && !delivering_members_.empty()) co_await changed_.wait();
    has_slot_ = false;
    if (delivering_members_.empty() && holds_too_many_slices()) release_incomplete_batches();
  }
}

void JournalScanner::start_scan() {
  services_.runtime.count_event("recovery.scan_repeated");
  ++scan_number_;
  needs_scan_ = is_decided_ = has_released_incomplete_batches_ = false;
  std::erase_if(evidence_.batches, [&](const auto& entry) {
    const BatchSlices& batch = entry.second;
    return batch.is_released() &&
           (has_read_failed_ || std::ranges::any_of(batch.get_record_headers(), &Record::is_lost));
  });
  has_read_failed_ = false;
  STREW_CHECK(commit_watermark_ == evidence_.get_commit_watermark());
  start_readers();
}

Task<Result<Message<wire::RecoverLaneResponse>>> JournalScanner::request_slices(const wire::RecoverLaneRequest& request,
                                                                                Duration timeout) {
  const wire::DiskInfo* disk = services_.view.find_disk(DiskId{request.target().disk()});
  if (disk == nullptr) co_return make_error(ErrorCode::kUnavailable, "disk {} is unknown", request.target().disk());
  co_return co_await services_.rpc.call(kRecoverLane, disk->address(), request,
                                        {.timeout = timeout, .channel = Channel::kBulk});
}

Task<> JournalScanner::follow_member(size_t lane_index, size_t index) {
  const DiskId disk_id{record_.lanes(static_cast<int>(lane_index)).members(static_cast<int>(index)).disk()};
  const auto get_start_id = [&] {
    const wire::DiskInfo* disk = services_.view.find_disk(disk_id);
    return disk == nullptr ? 0 : disk->start_id();
  };
  while (true) {
    const uint64_t start_id = get_start_id();
    evidence_.lanes[lane_index][index].is_final = false;
    co_await read_member(lane_index, index);
    while (!is_decided_ && get_start_id() == start_id) co_await sleep_for(kRestartPollInterval);
    if (is_decided_) co_return;
    services_.runtime.count_event("recovery.restarted_member_read");
  }
}

Task<> JournalScanner::read_member(size_t lane_index, size_t index) {
  MemberEvidence& member = evidence_.lanes[lane_index][index];
  wire::RecoverLaneRequest request;
  *request.mutable_target() = make_lane_target(record_.id(), record_.lanes(static_cast<int>(lane_index)), index);
  request.set_first_sequence(record_.truncation());
  bool is_complete = true;
  uint64_t first_uncorrupted_sequence = 0;
  delivering_members_.emplace(lane_index, index);
  while (true) {
    const Result<Message<wire::RecoverLaneResponse>> page = co_await request_slices(request, kPageTimeout);
    const wire::DiskInfo* disk = services_.view.find_disk(DiskId{request.target().disk()});
    if (delivering_members_.erase({lane_index, index}) > 0 || page) changed_.notify_all();
    if (page && has_released_incomplete_batches_) {
      needs_scan_ = true;
      co_return;
    }
    const Result<> added = page ? add_page(member, index, *page) : Result<>();
    if (has_error(added, ErrorCode::kInvalidArgument)) {
      // The disk is no evidence from here on, because a decision without these slices would discard their writes.
      services_.runtime.count_event("recovery.newer_format");
      services_.runtime.get_logger().error("journal_format_unsupported cause=\"{}\"", added.error().message);
      member.is_final = false;
      co_return;
    }
    if (!page || !added) {
      // A failed disk may return with its content.
      const bool is_destroyed = disk != nullptr && disk->is_removed();
      if (std::exchange(member.is_final, is_destroyed) != is_destroyed) changed_.notify_all();
      co_await sleep_for(kPageRetryDelay);
      continue;
    }
    is_complete = is_complete && page->body.is_complete();
    member.is_rolled_back |= page->body.is_rolled_back();
    // The disk may have restarted between two pages.
    first_uncorrupted_sequence =
        std::max(first_uncorrupted_sequence,
                 page->body.has_first_uncorrupted_sequence() ? page->body.first_uncorrupted_sequence() : UINT64_MAX);
    member.first_sequence_since_open =
        std::max(member.first_sequence_since_open,
                 page->body.has_first_sequence_since_open() ? page->body.first_sequence_since_open() : UINT64_MAX);
    member.is_fenced = true;
    member.machine = disk->machine();
    member.is_final = !page->body.has_more();
    member.is_complete = member.is_final && is_complete;
    if (member.is_final) member.first_uncorrupted_sequence = first_uncorrupted_sequence;
    if (!member.is_final) delivering_members_.emplace(lane_index, index);
    co_await release_complete_batches();
    if (member.is_final) co_return;
    if (!page->body.sequences().empty()) request.set_first_sequence(*page->body.sequences().rbegin() + 1);
    while (!has_slot_ && !is_decided_) {
      if (!std::exchange(needs_slot_, true)) changed_.notify_all();
      co_await changed_.wait();
    }
  }
}

Result<> JournalScanner::add_page(MemberEvidence& member, size_t index,
                                  const Message<wire::RecoverLaneResponse>& page) {
  const Buffer payload = flatten(page.payload);
  uint64_t total_bytes = 0;
  for (const uint32_t size : page.body.slice_sizes()) total_bytes += size;
  if (page.body.sequences_size() != page.body.slice_sizes_size() || total_bytes != payload.size()) {
    return make_error(ErrorCode::kCorrupt, "a page of journal {} is malformed", journal_);
  }
  member.truncation = std::max(member.truncation, page.body.truncation());
  size_t offset = 0;
  for (int position = 0; position < page.body.sequences_size(); ++position) {
    const uint64_t key = page.body.sequences(position);
    const bool is_spare = key >= SpareSlice::kKeyFlag;
    const auto [sequence, slice_index] = is_spare ? SpareSlice::decode_key(key) : SpareSlice{key, index};
    const Buffer slice = payload.slice(offset, page.body.slice_sizes(position));
    offset += slice.size();
    if (is_spare) {
      member.spare_indexes[sequence].set(slice_index);
    } else {
      member.sequences.insert(sequence);
    }
    BatchSlices& batch = evidence_.batches[sequence];
    if (batch.is_released() || batch.has_all_data()) continue;
    const bool is_new = !batch.get_indexes()[slice_index];
    // The copy lets the page be freed.
    Result<> added = batch.add_slice(journal_, sequence, slice_index, Buffer::copy_from(slice.span()));
    if (added) {
      held_batches_[sequence].slice_bytes += is_new ? slice.size() : 0;
      commit_watermark_ = std::max(commit_watermark_, batch.get_header().commit);
      continue;
    }
    if (batch.get_indexes().none()) evidence_.batches.erase(sequence);
    if (added.error().code != ErrorCode::kCorrupt) return added;
    services_.runtime.count_event("recovery.corrupt_slice");
    services_.runtime.get_logger().warn("corrupt_slice cause=\"{}\"", added.error().message);
  }
  return {};
}

bool JournalScanner::release_batch_if_complete(uint64_t sequence) {
  const auto held = held_batches_.find(sequence);
  if (held == held_batches_.end() || sequence >= commit_watermark_) return false;
  BatchSlices& slices = evidence_.batches.at(sequence);
  if (!slices.is_decodable() || slices.get_indexes() == held->second.failed_indexes) return false;
  DecodedBatch batch = decode_batch(slices, services_.view);
  std::vector<Record> records = batch != nullptr ? *batch : slices.decode_stored_records();
  if (std::ranges::any_of(records, &Record::is_lost)) {
    held->second.failed_indexes = slices.get_indexes();  // The writer stored wrong parity.
    return true;
  }
  slices.release_slices(std::move(records));
  held_batches_.erase(held);
  if (batch != nullptr) memory_->cache.insert_batch(journal_, sequence, std::move(batch));
  return true;
}

Task<> JournalScanner::release_complete_batches() {
  uint64_t decoded_bytes = 0;
  for (auto held = held_batches_.begin(); held != held_batches_.end();) {
    const auto [sequence, batch] = *held++;
    if (!release_batch_if_complete(sequence)) continue;
    decoded_bytes += batch.slice_bytes;
    if (decoded_bytes < kDecodedBytesPerYield) continue;
    decoded_bytes = 0;
    co_await yield_to_io();
    held = held_batches_.upper_bound(sequence);
  }
}

bool JournalScanner::holds_too_many_slices() const {
  uint64_t size_bytes = 0;
  for (const auto& [sequence, batch] : held_batches_) {
    const bool is_incomplete = batch.failed_indexes.any() || !evidence_.batches.at(sequence).is_decodable();
    if (sequence < commit_watermark_ && is_incomplete) size_bytes += batch.slice_bytes;
  }
  return size_bytes > memory_->max_idle_slice_bytes;
}

void JournalScanner::release_incomplete_batches() {
  services_.runtime.count_event("recovery.incomplete_batches_released");
  has_released_incomplete_batches_ = true;
  std::erase_if(held_batches_, [&](const auto& held) {
    BatchSlices& slices = evidence_.batches.at(held.first);
    if (held.first < commit_watermark_) slices.release_slices(slices.decode_stored_records());
    return slices.is_released();
  });
}

std::vector<Record> JournalScanner::list_records(uint64_t sequence) {
  release_batch_if_complete(sequence);
  std::vector<Record> records = evidence_.batches.at(sequence).decode_stored_records();
  for (uint32_t index = 0; index < records.size(); ++index) {
    Record& record = records[index];
    record.batch_index = index;
    if (record.type != RecordType::kData) continue;
    record.is_unread = !record.is_lost;
    record.payload = {};
  }
  return records;
}

// Asks every member that has a slice, since the first to answer suffice, and this is rare.
Task<DecodedBatch> JournalScanner::fetch_batch(RecordLocation location) {
  const Semaphore::Permit slot = co_await memory_->fetch_slots.acquire();
  services_.runtime.count_event("recovery.batch_fetched");
  BatchSlices slices;
  Condition slice_ended;
  const auto fetch_slice = [&](size_t lane_index, size_t member_index, uint64_t key, size_t index) -> Task<> {
    wire::RecoverLaneRequest request;
    *request.mutable_target() =
        make_lane_target(record_.id(), record_.lanes(static_cast<int>(lane_index)), member_index);
    request.set_first_sequence(key);
    request.set_is_single_slice(true);
    const auto reply = co_await request_slices(request, kSliceTimeout);
    if (reply && reply->body.sequences_size() == 1 && reply->body.sequences(0) == key) {
      (void)slices.add_slice(journal_, location.sequence, index, flatten(reply->payload));
    }
    slice_ended.notify_all();
  };
  TaskScope fetches(services_.runtime);
  for (size_t lane_index = 0; lane_index < evidence_.lanes.size(); ++lane_index) {
    for (size_t member_index = 0; member_index < kFragmentCount; ++member_index) {
      const MemberEvidence& member = evidence_.lanes[lane_index][member_index];
      if (member.sequences.contains(location.sequence)) {
        fetches.spawn(fetch_slice(lane_index, member_index, location.sequence, member_index));
      }
      const auto spares = member.spare_indexes.find(location.sequence);
      for (size_t index = 0; spares != member.spare_indexes.end() && index < kFragmentCount; ++index) {
        if (!spares->second[index]) continue;
        fetches.spawn(fetch_slice(lane_index, member_index, SpareSlice{location.sequence, index}.encode_key(), index));
      }
    }
  }
  while (true) {
    const bool is_last = fetches.get_task_count() == 0;
    if (slices.get_indexes().any() && (is_last || slices.is_decodable())) {
      DecodedBatch batch = decode_batch(slices, services_.view);
      if (is_last || has_payload(batch, location)) co_return batch;
    }
    if (is_last) co_return nullptr;
    co_await slice_ended.wait();
  }
}

Task<Result<Record>> JournalScanner::read_record(RecordLocation location) {
  const uint64_t sequence = location.sequence;
  while (fetched_sequences_.contains(sequence)) co_await fetch_ended_.wait();
  DecodedBatch batch = memory_->cache.find_batch(journal_, sequence);
  if (has_payload(batch, location)) co_return (*batch)[location.index];
  if (held_batches_.contains(sequence)) batch = decode_batch(evidence_.batches.at(sequence), services_.view);
  const uint64_t scan_number = scan_number_;
  if (!has_payload(batch, location)) {
    fetched_sequences_.insert(sequence);
    const ScopeExit end_fetch([&] {
      fetched_sequences_.erase(sequence);
      fetch_ended_.notify_all();
    });
    batch = co_await fetch_batch(location);
  }
  if (has_payload(batch, location)) {
    memory_->cache.insert_batch(journal_, sequence, batch);
    co_return (*batch)[location.index];
  }
  const auto known = evidence_.batches.find(sequence);
  if (scan_number == scan_number_ && known != evidence_.batches.end() &&
      !known->second.decode_stored_records().at(location.index).is_lost) {
    needs_scan_ = has_read_failed_ = true;
    changed_.notify_all();
  }
  co_return make_error(ErrorCode::kUnavailable, "too few disks deliver batch {} of journal {}", sequence, journal_);
}

Task<Result<>> JournalScanner::read_records(std::span<const RecordLocation> locations,
                                            absl::FunctionRef<void(size_t, const Record&)> visit) {
  Result<> result;
  uint64_t visited_bytes = 0;
  TaskScope reads(services_.runtime);
  for (size_t index = 0; result && index < locations.size(); ++index) {
    reads.spawn([&, index]() -> Task<> {
      const Result<Record> record = co_await read_record(locations[index]);
      if (!record) {
        result = std::unexpected(record.error());
        co_return;
      }
      visited_bytes += record->payload.size();
      visit(index, *record);
    });
    co_await reads.join(kMaxConcurrentRecords - 1);
    if (visited_bytes < kDecodedBytesPerYield) continue;
    visited_bytes = 0;
    co_await yield_to_io();
  }
  co_await reads.join();
  co_return result;
}

}  // namespace strew
