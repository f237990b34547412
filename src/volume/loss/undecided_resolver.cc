#include "volume/loss/undecided_resolver.h"

#include "protocol/journal_methods.h"
#include "volume/index/checkpoint.h"
#include "volume/loss/loss_reports.h"
#include "volume/loss/lost_records.h"
#include "volume/loss/tentative_tags.h"
#include "volume/recovered_blocks.h"

namespace strew {
namespace {

constexpr Duration kPollInterval = 500ms;

// Returns null if the journal was deleted.
Task<Result<std::shared_ptr<JournalRecovery>>> start_recovery(ClusterServices services, JournalId journal,
                                                              JournalId caller,
                                                              std::shared_ptr<RecoveryMemory> memory) {
  // These bounds narrow nothing, so the request only reads the record.
  wire::DecideJournalRequest request;
  request.set_journal(std::to_underlying(journal));
  request.set_caller_journal(std::to_underlying(caller));
  request.set_end_sequence(UINT64_MAX);
  request.set_undecided_count(UINT64_MAX);
  CO_ASSIGN_OR_RETURN(const wire::JournalRecord record, co_await services.controller.call(kDecideJournal, request));
  if (record.lanes().empty()) co_return nullptr;
  co_return std::make_shared<JournalRecovery>(services, record, caller, std::move(memory));
}

// Waits until the volume is serving and no pending record changes one of its undecided blocks.
Task<Result<>> wait_for_pending_overwrites(Volume& volume) {
  Journal& journal = volume.get_context().journal;
  while (true) {
    CO_RETURN_IF_ERROR(co_await volume.wait_until_writable(kNoDeadline));
    const BlockSet pending = volume.get_state().get_pending_changes(VolumeLayer::kMemtable);
    const auto is_undecided = [&](const auto& interval) {
      return volume.get_state().get_undecided().overlaps({interval.first, interval.second});
    };
    if (std::ranges::none_of(pending.get_intervals(), is_undecided)) co_return {};
    CO_RETURN_IF_ERROR(co_await journal.wait_until_acknowledged(journal.get_last_sequence()));
  }
}

// Older releases let a clone inherit entries, and did not store whose they are. Such an entry has no record of the
// clone.
bool may_be_inherited(const RecoveredJournal& decided, VolumeId volume, const UndecidedBlocks::Entry& entry) {
  if (entry.source.volume != VolumeId{}) return false;
  bool has_foreign_write = false;
  for (const auto& [id, recovered] : decided.volumes) {
    for (const Record& record : recovered.records) {
      if (record.epoch != entry.source.epoch) continue;
      if (id == volume) return false;
      has_foreign_write |= id < volume && record.type == RecordType::kData &&
                           record.sequence >= entry.source.first_sequence && entry.blocks.overlaps(record.blocks);
    }
  }
  return has_foreign_write;
}

void resolve_tentative_tags(Volume& volume, JournalId former_journal, const RecoveredJournal& decided) {
  AppliedWrites& applied = volume.get_bookkeeping().get_applied_writes();
  const UndecidedBlocks::Entry* entry = volume.get_state().get_undecided().find_entry(former_journal);
  if (entry == nullptr) return;
  if (const auto recovered = decided.volumes.find(volume.get_id()); recovered != decided.volumes.end()) {
    for (const Record& record : recovered->second.records) {
      if (record.is_lost || record.sequence < entry->source.first_sequence) continue;
      for (const WriteTag& tag : record.tags) {
        // The client may have reused its slot.
        if (applied.contains_id(make_tentative_id(tag))) applied.add_tag({.slot = tag.id, .id = tag.id});
      }
    }
  }
  applied.remove_request(get_first_tentative_slot(entry->source.epoch));
}

// Appends the kept writes to the volume's own journal. The other blocks of the entry keep their earlier content.
Task<Result<>> apply_decision(Volume& volume, JournalId former_journal, const RecoveredJournal& decided,
                              std::span<const Record> kept_records) {
  const VolumeState& state = volume.get_state();
  const auto list_writes = [&]() -> Result<std::vector<Record>> {
    const UndecidedBlocks::Entry* entry = state.get_undecided().find_entry(former_journal);
    if (entry == nullptr) return {};
    return extract_last_writes(kept_records, entry->blocks);
  };
  CO_ASSIGN_OR_RETURN(std::vector<Record> writes, list_writes());
  CO_RETURN_IF_ERROR(co_await report_decided_losses(volume, decided, writes));
  CO_RETURN_IF_ERROR(co_await wait_for_pending_overwrites(volume));
  CO_ASSIGN_OR_RETURN(writes, list_writes());
  resolve_tentative_tags(volume, former_journal, decided);
  const auto tracker = volume.track_write();
  // No pending record changes an undecided block, so no write is left out.
  CO_RETURN_IF_ERROR(
      volume.submit_rewrite(VolumeLayer::kMemtable, [&](const BlockSet& /*pending*/) { return std::move(writes); }));
  Journal& journal = volume.get_context().journal;
  CO_RETURN_IF_ERROR(co_await journal.wait_until_acknowledged(journal.get_last_sequence()));
  volume.remove_undecided_entry(former_journal);
  volume.get_runtime().count_event("volume.undecided_blocks_resolved");
  co_return {};
}

}  // namespace

bool is_resolvable(const VolumeState& state, JournalId journal, const BlockSet& tentative_blocks) {
  const UndecidedBlocks::Entry* entry = state.get_undecided().find_entry(journal);
  if (entry == nullptr) return true;
  const UndecidedBlocks older(state.get_root());
  bool has_conflict = false;
  for (const auto& [first, end] : tentative_blocks.get_intervals()) {
    entry->blocks.visit_overlaps({first, end}, [&](BlockRange part) { has_conflict |= older.overlaps(part); });
  }
  return !has_conflict;
}

std::vector<Record> list_kept_records(const RecoveredJournal& decided, VolumeId volume,
                                      const UndecidedBlocks::Entry& entry) {
  if (entry.source.ancestor != VolumeId{}) volume = entry.source.ancestor;
  std::vector<Record> records;
  if (decided.is_deleted || may_be_inherited(decided, volume, entry)) {
    records.push_back({.blocks = kAllBlocks, .is_lost = true});
  } else if (const auto recovered = decided.volumes.find(volume); recovered != decided.volumes.end()) {
    std::ranges::copy_if(recovered->second.records, std::back_inserter(records), [&](const Record& record) {
      return record.epoch == entry.source.epoch && record.sequence >= entry.source.first_sequence &&
             entry.blocks.overlaps(record.blocks);
    });
  }
  return records;
}

Task<Result<std::vector<Record>>> read_kept_records(std::shared_ptr<const RecoveredJournal> decided, VolumeId volume,
                                                    UndecidedBlocks::Entry entry) {
  std::vector<Record> records = list_kept_records(*decided, volume, entry);
  std::vector<Record*> unread_records;
  std::vector<RecordLocation> locations;
  for (Record& record : records) {
    if (!std::exchange(record.is_unread, false)) continue;
    unread_records.push_back(&record);
    locations.push_back(record.get_location());
  }
  if (locations.empty()) co_return records;
  const auto copy_payload = [&](size_t index, const Record& record) {
    unread_records[index]->payload = Buffer::copy_from(record.payload.span());
  };
  CO_RETURN_IF_ERROR(co_await decided->scanner->read_records(locations, copy_payload));
  co_return records;
}

Task<Result<>> report_decided_losses(Volume& volume, const RecoveredJournal& decided, std::span<const Record> writes) {
  if (!decided.has_unknown_losses && std::ranges::count(writes, RecordType::kMapping, &Record::type) == 0) co_return {};
  volume.get_loss().set_unreported_lost_writes(true);
  co_return co_await report_lost_writes(volume);
}

Task<> UndecidedResolver::read_journal(JournalReader& reader, ClusterServices services, JournalId journal,
                                       JournalId caller, std::shared_ptr<RecoveryMemory> memory) {
  const auto publish_decision = [&](RecoveredJournal decided) {
    reader.journal = std::make_shared<const RecoveredJournal>(std::move(decided));
    reader.decided.set();
  };
  while (true) {
    if (reader.recovery == nullptr) {
      const auto started = co_await start_recovery(services, journal, caller, memory);
      reader.recovery = started.value_or(nullptr);
      if (started && *started == nullptr)
        co_return publish_decision({.decision = {.is_decided = true}, .is_deleted = true});
    } else if (Result<RecoveredJournal> recovered = co_await reader.recovery->recover()) {
      if (!recovered->decision.is_decided) continue;
      publish_decision(std::move(*recovered));
      co_await reader.journal->scanner->wait_for_scan_after(reader.journal->scan_number);
    } else {
      reader.recovery = nullptr;
    }
    if (reader.recovery == nullptr) co_await sleep_for(kPollInterval);
  }
}

void UndecidedResolver::share_recovery(JournalId journal, const std::shared_ptr<JournalRecovery>& recovery) {
  std::erase_if(recoveries_, [](const auto& entry) { return entry.second.expired(); });
  recoveries_[journal] = recovery;
}

std::shared_ptr<UndecidedResolver::JournalReader> UndecidedResolver::open_reader(VolumeContext& context,
                                                                                 JournalId journal) {
  std::erase_if(readers_, [](const auto& entry) { return entry.second.expired(); });
  if (const auto found = readers_.find(journal); found != readers_.end()) return found->second.lock();
  const auto reader = std::make_shared<JournalReader>(context.services.runtime);
  if (const auto shared = recoveries_.extract(journal)) reader->recovery = shared.mapped().lock();
  reader->task.spawn(
      read_journal(*reader, context.services, journal, context.journal.get_id(), context.recovery_memory));
  readers_[journal] = reader;
  return reader;
}

Task<Result<>> UndecidedResolver::resolve_volume(std::shared_ptr<Volume> volume) {
  const VolumeState& state = volume->get_state();
  const std::vector<UndecidedBlocks::Entry>& entries = state.get_undecided().get_entries();
  std::shared_ptr<JournalReader> reader;
  while (!entries.empty() || !state.get_root().undecided().empty()) {
    CO_RETURN_IF_ERROR(co_await volume->wait_until_writable(kNoDeadline));
    if (std::cmp_not_equal(entries.size(), state.get_root().undecided_size())) {
      const auto tracker = volume->track_write();
      CO_RETURN_IF_ERROR(co_await carry_index_forward(*volume));
    }
    CO_RETURN_IF_ERROR(co_await report_undecided_blocks(*volume, Adoption::kRecorded));
    if (entries.empty()) continue;
    const JournalId journal = entries.back().source.journal;
    reader = open_reader(volume->get_context(), journal);
    co_await reader->decided.wait(volume->get_runtime().now() + kPollInterval);
    const UndecidedBlocks::Entry* entry = state.get_undecided().find_entry(journal);
    if (!reader->decided.is_set() || entry == nullptr) continue;
    const std::shared_ptr<const RecoveredJournal> decided = reader->journal;
    VolumeContext& context = volume->get_context();
    Semaphore::Permit memory = co_await context.adopted_bytes.acquire(entry->blocks.count_blocks() * kBlockBytes);
    entry = state.get_undecided().find_entry(journal);
    if (entry == nullptr) continue;
    const Result<std::vector<Record>> records = co_await read_kept_records(decided, volume->get_id(), *entry);
    if (records) {
      CO_RETURN_IF_ERROR(co_await apply_decision(*volume, journal, *decided, *records));
      co_await wait_until_adoptions_are_flushed(context.journal);
    } else {
      memory = {};
      co_await sleep_for(kPollInterval);
    }
  }
  co_return co_await report_undecided_blocks(*volume, Adoption::kRecorded);
}

}  // namespace strew
