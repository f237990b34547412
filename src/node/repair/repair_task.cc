#include "node/repair/repair_task.h"

#include <algorithm>
#include <ranges>

#include "chunk/fragment_requests.h"
#include "node/scrub/range_scrub.h"
#include "protocol/conversions.h"
#include "protocol/loss_limits.h"

namespace strew {
namespace {

// Bounds the number of small chunks in progress.
constexpr size_t kMinChunkCostBytes = 256 * kKiB;

FragmentSet find_stored_fragments(const ChunkInventory& inventory) {
  FragmentSet stored;
  for (const auto& [disk, fragments] : inventory.holders) stored |= fragments;
  return stored;
}

Message<wire::WriteFragmentRequest> take_write_request(const RepairScope& scope, const Chunk& chunk, size_t index,
                                                       RebuiltChunk& rebuilt) {
  // Only a repair class replaces a fragment that exists.
  const wire::TrafficClass traffic_class =
      rebuilt.corrupt[index]
          ? std::clamp(scope.traffic_class.load(), wire::TRAFFIC_REPAIR_3_LOST, wire::TRAFFIC_REPAIR_1_LOST)
          : scope.traffic_class.load();
  Message<wire::WriteFragmentRequest> request{make_write_request(scope.range, chunk, index, traffic_class),
                                              {std::move(rebuilt.fragments[index])}};
  request.is_payload_ciphertext = chunk.is_encrypted();
  request.body.set_replaces_corrupt_fragment(rebuilt.corrupt[index]);
  return request;
}

}  // namespace

RepairTask::RepairTask(RepairContext& context, const wire::ReconcileRequest& request, Range range, uint64_t sequence)
    : context_(context),
      scope_(new RepairScope{std::move(range),
                             {},
                             request.avoided_source_mask(),
                             request.traffic_class(),
                             request.optional_member_mask()}),
      account_{.priority = to_priority(request.traffic_class()), .sequence = sequence},
      is_scrub_(request.scrub()) {
  for (const wire::DiskInfo& disk : request.disks()) scope_->disks[DiskId{disk.id()}] = disk;
  for (const wire::ChunkId& id : request.scrub_chunks()) scrub_chunks_.insert(from_wire(id));
  if (request.has_list_unrecoverable_after()) list_unrecoverable_after_ = from_wire(request.list_unrecoverable_after());
}

void RepairTask::set_traffic_class(wire::TrafficClass traffic_class) {
  scope_->traffic_class = traffic_class;
  account_.priority = to_priority(traffic_class);
  context_.get_budget().wake_next_request();
}

Task<Result<wire::ReconcileResponse>> RepairTask::run() {
  const Result<> result = co_await repair_range();
  if (result) co_return make_response();
  context_.get_runtime().count_event("repair.range_superseded");
  co_return std::unexpected(result.error());
}

Task<Result<RangeInventory>> RepairTask::list_range(bool includes_all_disks) {
  return context_.get_runtime().choose_bulk_thread().run([&context = context_, scope = scope_, includes_all_disks] {
    return fence_and_list(context, scope->range, scope->disks, scope->optional_members, includes_all_disks);
  });
}

// Failed and slow disks are queried only when the others do not suffice, because an unresponsive one costs a timeout.
Task<Result<>> RepairTask::repair_range() {
  CO_ASSIGN_OR_RETURN(RangeInventory inventory, co_await list_range(false));
  if (!has_fence_quorum(range_, inventory.fenced_disks)) {
    CO_ASSIGN_OR_RETURN(inventory, co_await list_range(true));
  }
  CO_ASSIGN_OR_RETURN(const bool has_finished, co_await repair_from_unimpaired_sources(inventory));
  if (!has_finished) {
    context_.get_runtime().count_event("repair.sources_impaired");
    ledger_.exclude_members(FragmentSet().set());
    unrecoverable_chunks_.clear();
    co_return {};
  }
  if (is_scrub_ && !unwritable_.all()) {
    CO_RETURN_IF_ERROR(co_await repair_damaged_chunks(inventory));
  } else if (is_scrub_ && scope_->traffic_class == wire::TRAFFIC_SCRUB) {
    CO_RETURN_IF_ERROR(co_await verify_listed_members(inventory));
  }
  if (unrecoverable_chunks_.empty()) co_return {};

  // A chunk that was being written or deleted during the listing looks unrecoverable.
  context_.get_runtime().count_event("repair.range_relisted");
  is_relisting_ = true;
  co_await sleep_for(context_.get_settings().relist_delay);
  CO_ASSIGN_OR_RETURN(inventory, co_await list_range(true));
  std::erase_if(inventory.chunks, [this](const auto& entry) { return !unrecoverable_chunks_.contains(entry.first); });
  unrecoverable_chunks_.clear();
  co_return co_await repair_chunks(inventory);
}

size_t RepairTask::count_unimpaired_sources(const std::set<DiskId>& disks) const {
  const auto is_usable = [&](DiskId id) {
    const auto disk = scope_->disks.find(id);
    return disks.contains(id) && disk != scope_->disks.end() && !context_.is_impaired(disk->second);
  };
  FragmentSet sources;
  for (size_t index = 0; index < kFragmentCount; ++index) sources[index] = is_usable(range_.layout[index]);
  for (const FormerHome& home : range_.former_homes) sources.reset(home.fragment_index);
  for (const FormerHome& home : range_.former_homes) {
    if (is_usable(home.disk)) sources.set(home.fragment_index);
  }
  return sources.count();
}

// A listing leaves out the members that are impaired or late at that moment. A task without spare sources would
// therefore run at the pace of a disk that becomes slow afterwards, although the next task could read the others.
Task<Result<bool>> RepairTask::repair_from_unimpaired_sources(const RangeInventory& inventory) {
  const auto has_sources = [&] { return count_unimpaired_sources(inventory.fenced_disks) >= kDataFragmentCount; };
  const bool had_sources = has_sources();
  Result<> result;
  Event finished;
  TaskScope work(context_.get_runtime());
  work.spawn([&]() -> Task<> {
    result = co_await repair_chunks(inventory);
    finished.set();
  });
  while (!co_await finished.wait(context_.get_runtime().now() + kImpairmentPollInterval)) {
    if (had_sources && !has_sources() && count_unimpaired_sources(list_homes(range_)) >= kDataFragmentCount) {
      co_return false;
    }
  }
  CO_RETURN_IF_ERROR(result);
  co_return true;
}

Task<Result<>> RepairTask::repair_damaged_chunks(const RangeInventory& inventory) {
  ScrubFindings findings = co_await scrub_range(context_, range_, scope_->disks, inventory);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (findings.unreachable_disks.contains(range_.layout[index])) ledger_.exclude_members(FragmentSet().set(index));
  }
  unreachable_disks_.merge(findings.unreachable_disks);
  RangeInventory damaged{.fenced_disks = inventory.fenced_disks};
  for (const auto& entry : inventory.chunks) {
    if (findings.damaged_chunks.contains(entry.first)) damaged.chunks.insert(entry);
  }
  for (const ChunkId& id : findings.damaged_chunks | std::views::keys) scrub_chunks_.insert(id);
  co_return co_await repair_chunks(damaged);
}

// The damage is reported, so that it counts against the redundancy until another task can repair it.
Task<Result<>> RepairTask::verify_listed_members(const RangeInventory& inventory) {
  const ScrubFindings findings = co_await scrub_range(context_, range_, scope_->disks, inventory);
  // A fragment that was deleted during the scrub seems damaged.
  RangeInventory current;
  if (!findings.damaged_chunks.empty()) {
    CO_ASSIGN_OR_RETURN(current, co_await list_range(true));
  }
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const DiskId disk = range_.layout[index];
    verified_[index] = inventory.fenced_disks.contains(disk) && !findings.unreachable_disks.contains(disk);
    for (const auto& [id, fragments] : findings.damaged_chunks) {
      if (!fragments[index]) continue;
      if (!current.fenced_disks.contains(disk)) verified_.reset(index);
      const auto chunk = current.chunks.find(id);
      if (chunk != current.chunks.end() && std::ranges::count(chunk->second.holders | std::views::keys, disk) != 0)
        corrupt_.set(index);
    }
  }
  co_return {};
}

Task<Result<>> RepairTask::repair_chunks(const RangeInventory& inventory) {
  for (const DiskId home : list_homes(range_)) {
    if (!inventory.fenced_disks.contains(home)) unreachable_disks_.insert(home);
  }
  // A removed disk never returns, so no listing is missing and no writer can reach a quorum with it.
  const bool are_others_removed = std::ranges::all_of(unreachable_disks_, [&](DiskId home) {
    const auto disk = scope_->disks.find(home);
    return disk != scope_->disks.end() && disk->second.is_removed();
  });
  if (!are_others_removed && !has_fence_quorum(range_, inventory.fenced_disks)) {
    context_.get_runtime().count_event("repair.too_few_fenced");
    unwritable_.set();
    ledger_.add_listing({}, {});
    co_return {};
  }
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!inventory.fenced_disks.contains(range_.layout[index])) unwritable_.set(index);
  }
  const auto ids = inventory.chunks | std::views::keys;
  ledger_.add_listing(~unwritable_, {ids.begin(), ids.end()});

  TaskScope batches(context_.get_runtime());
  for (auto next = inventory.chunks.begin(); next != inventory.chunks.end() && !is_superseded_;) {
    const size_t max_batch_bytes = context_.get_max_batch_bytes();
    std::vector<ChunkJob> jobs;
    size_t batch_bytes = 0;
    for (; next != inventory.chunks.end(); ++next) {
      const auto& [id, entry] = *next;
      const FragmentSet missing = find_missing_fragments(range_.layout, entry);
      if ((missing & ~unwritable_).none() && !needs_scrub(id)) {
        if (find_stored_fragments(entry).count() < kDataFragmentCount) unrecoverable_chunks_.insert(id);
        ledger_.finish_chunk(id, {.present = ~missing});
        continue;
      }
      missing_ |= missing & ~unwritable_;
      const size_t cost_bytes =
          std::max(estimate_read_bytes(entry.chunk, needs_scrub(id) ? FragmentSet() : missing), kMinChunkCostBytes);
      if (!jobs.empty() && batch_bytes + cost_bytes > max_batch_bytes) break;
      batch_bytes += cost_bytes;
      jobs.push_back({entry, needs_scrub(id)});
    }
    if (jobs.empty()) break;
    batches.spawn(repair_batch(std::move(jobs), co_await context_.get_budget().reserve(account_, batch_bytes)));
  }
  co_await batches.join();
  if (is_superseded_) {
    co_return make_error(ErrorCode::kConflict, "a disk has seen a range version above {}", range_.version);
  }
  STREW_CHECK(ledger_.is_finished());
  co_return {};
}

Task<RepairTask::JobResult> RepairTask::run_job(RepairContext& context, HelperReads& reads, RepairScope& scope,
                                                const ChunkJob& job, FragmentSet writable, FragmentSet local_members) {
  const Chunk& chunk = job.inventory.chunk;
  const FragmentSet missing = find_missing_fragments(scope.range.layout, job.inventory);
  const uint64_t write_bytes = get_stored_fragment_bytes(chunk) * missing.count();
  const uint64_t total_bytes = estimate_read_bytes(chunk, missing) + write_bytes;
  JobResult result;
  const auto count_read = [&](size_t read_bytes) {
    result.partial_bytes += write_bytes * read_bytes / total_bytes;
    scope.partial_bytes += write_bytes * read_bytes / total_bytes;
  };
  result.rebuilt =
      co_await ChunkRebuilder(context, reads, scope, job.inventory, writable).run(job.is_scrub, count_read);
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (result.rebuilt.fragments[index].empty()) continue;
    result.writes[index] = co_await context.start_write(scope.disks.at(scope.range.layout[index]), local_members[index],
                                                        take_write_request(scope, chunk, index, result.rebuilt));
  }
  co_return result;
}

Task<> RepairTask::repair_batch(std::vector<ChunkJob> jobs, RepairBudget::Reservation /*reservation*/) {
  const auto run_jobs = [&context = context_, scope = scope_, jobs, writable = ~unwritable_,
                         local_members = context_.find_local_members(range_.layout)]() -> Task<std::vector<JobResult>> {
    HelperReads reads(context, co_await get_executor());
    std::vector<Task<JobResult>> runs;
    runs.reserve(jobs.size());
    for (const ChunkJob& job : jobs) runs.push_back(run_job(context, reads, *scope, job, writable, local_members));
    co_return co_await await_all(std::move(runs));
  };
  std::vector<JobResult> results = co_await context_.get_runtime().choose_bulk_thread().run(run_jobs);

  TaskScope writes(context_.get_runtime());
  for (size_t index = 0; index < jobs.size(); ++index) {
    writes.spawn(store_chunk(jobs[index].inventory.chunk, std::move(results[index])));
  }
  co_await writes.join();
}

Task<> RepairTask::store_chunk(Chunk chunk, JobResult result) {
  RebuiltChunk& rebuilt = result.rebuilt;
  if (!rebuilt.is_unrecoverable) corrupt_ |= rebuilt.corrupt;
  has_corrupt_unrecoverable_chunk_ |= rebuilt.is_unrecoverable && rebuilt.corrupt.any();
  unreachable_disks_.merge(rebuilt.unreachable_disks);
  if (rebuilt.is_unrecoverable) unrecoverable_chunks_.insert(chunk.id);
  ChunkOutcome& outcome = rebuilt.outcome;
  STREW_CHECK(outcome.acknowledged.none() && (rebuilt.is_unrecoverable || outcome.unobtainable.none()));
  TaskScope writes(context_.get_runtime());
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (result.writes[index] == nullptr || unwritable_[index]) continue;
    writes.spawn([&, index]() -> Task<> {
      const bool is_durable = co_await finish_write(chunk, index, std::move(result.writes[index]));
      outcome.acknowledged[index] = is_durable;
    });
  }
  co_await writes.join();
  scope_->partial_bytes -= result.partial_bytes;
  ledger_.finish_chunk(chunk.id, outcome);
}

void RepairTask::describe_completed_part(wire::ReconcileResponse& response) const {
  const std::optional<RepairLedger::CompletedPart> part = ledger_.find_completed_part();
  if (!part || !unrecoverable_chunks_.empty() || is_relisting_ || is_superseded_) return;
  response.set_completed_end(part->end);
  response.set_complete_mask(part->members.to_ulong());
}

Task<bool> RepairTask::finish_write(Chunk chunk, size_t index, PendingWrite write) {
  const DiskId disk = range_.layout[index];
  const auto reply = co_await write();
  Runtime& runtime = context_.get_runtime();
  if (reply && reply->body.has_newer_range()) {
    is_superseded_ = true;
    co_return false;
  }
  if (reply) {
    written_bytes_ += get_stored_fragment_bytes(chunk);
    runtime.count_event("repair.written_bytes", get_stored_fragment_bytes(chunk));
    co_return true;
  }
  if (has_error(reply, ErrorCode::kConflict)) {
    runtime.count_event("repair.chunk_deleted");
    co_return true;
  }
  runtime.count_event("repair.write_failed");
  unwritable_.set(index);
  (has_error(reply, ErrorCode::kNoSpace) ? full_disks_ : unreachable_disks_).insert(disk);
  co_return false;
}

wire::ReconcileResponse RepairTask::make_response() const {
  wire::ReconcileResponse response;
  const FragmentSet complete = ledger_.get_complete_members();
  STREW_CHECK((complete & unwritable_).none());
  response.set_complete_mask(complete.to_ulong());
  for (const DiskId disk : unreachable_disks_) response.add_unreachable_disks(std::to_underlying(disk));
  for (const DiskId disk : full_disks_) response.add_full_disks(std::to_underlying(disk));
  for (const ChunkId& id : unrecoverable_chunks_) {
    if (list_unrecoverable_after_ && id <= *list_unrecoverable_after_) continue;
    if (response.unrecoverable_chunks_size() == kMaxListedUnrecoverableChunks) {
      response.set_has_more_unrecoverable_chunks(true);
      break;
    }
    *response.add_unrecoverable_chunks() = to_wire(id);
  }
  // The controller knows that the target of a move lacks fragments.
  FragmentSet missing = missing_;
  for (const FormerHome& home : range_.former_homes) missing.reset(home.fragment_index);
  const FragmentSet unfinished = ~complete;
  response.set_damaged_mask(((missing | corrupt_) & unfinished).to_ulong());
  response.set_has_corrupt_fragment((corrupt_ & unfinished).any() || has_corrupt_unrecoverable_chunk_);
  response.set_verified_mask(verified_.to_ulong());
  response.set_written_bytes(written_bytes_);
  return response;
}

}  // namespace strew
