#include "volume/loss/undecided_resolver.h"

#include "volume/index/checkpoint.h"
#include "volume/loss/loss_reports.h"
#include "volume/loss/lost_records.h"

namespace strew {
namespace {

constexpr Duration kPollInterval = 500ms;

Task<Result<std::shared_ptr<JournalRecovery>>> start_recovery(ClusterServices services, JournalId journal,
                                                              JournalId caller) {
  // These bounds narrow nothing, so the request only reads the record.
  wire::DecideJournalRequest request;
  request.set_journal(std::to_underlying(journal));
  request.set_caller_journal(std::to_underlying(caller));
  request.set_end_sequence(UINT64_MAX);
  request.set_undecided_count(UINT64_MAX);
  CO_ASSIGN_OR_RETURN(const wire::JournalRecord record, co_await services.controller.call(kDecideJournal, request));
  if (record.lanes().empty()) co_return make_error(ErrorCode::kNotFound, "journal {} was deleted", journal);
  co_return std::make_shared<JournalRecovery>(services, record, caller);
}

// Waits until the volume is serving and no pending record changes one of its undecided blocks.
Task<Result<>> wait_for_pending_overwrites(Volume& volume) {
  Journal& journal = volume.get_context().journal;
  while (true) {
    CO_RETURN_IF_ERROR(co_await volume.wait_until_writable(kNoDeadline));
    const BlockSet pending = volume.get_state().get_pending_memtable_changes();
    const auto is_undecided = [&](const auto& interval) {
      return volume.get_state().get_undecided().overlaps({interval.first, interval.second});
    };
    if (std::ranges::none_of(pending.get_intervals(), is_undecided)) co_return {};
    CO_RETURN_IF_ERROR(co_await journal.wait_until_acknowledged(journal.get_last_sequence()));
  }
}

Result<std::vector<Record>> list_kept_writes(Volume& volume, JournalId journal, std::span<const Record> records) {
  const UndecidedBlocks::Entry* entry = volume.get_state().get_undecided().find_entry(journal);
  return extract_last_writes(records, entry != nullptr ? entry->blocks : BlockSet());
}

// Appends the kept writes to the volume's own journal. The other blocks of the entry keep their earlier content.
Task<Result<>> apply_decision(Volume& volume, UndecidedSource source, RecoveredJournal& decided) {
  std::vector<Record> records = decided.volumes[volume.get_id()].records;
  std::erase_if(records, [&](const Record& record) {
    return record.epoch != source.epoch || record.sequence < source.first_sequence;
  });
  CO_ASSIGN_OR_RETURN(std::vector<Record> writes, list_kept_writes(volume, source.journal, records));
  if (decided.has_unknown_losses || std::ranges::count(writes, RecordType::kMapping, &Record::type) > 0) {
    volume.get_loss().set_unreported_lost_writes(true);
    CO_RETURN_IF_ERROR(co_await report_lost_writes(volume));
  }
  CO_RETURN_IF_ERROR(co_await wait_for_pending_overwrites(volume));
  CO_ASSIGN_OR_RETURN(writes, list_kept_writes(volume, source.journal, records));
  const auto tracker = volume.track_write();
  for (Record& write : writes) CO_RETURN_IF_ERROR(volume.submit(std::move(write)));
  Journal& journal = volume.get_context().journal;
  CO_RETURN_IF_ERROR(co_await journal.wait_until_acknowledged(journal.get_last_sequence()));
  VolumeState& state = volume.get_state();
  state.get_undecided().remove_entry(source.journal);
  // A replay needs the overwrites of these blocks until a root without the entry is stored.
  state.set_index_sequence(std::min(state.get_index_sequence(), journal.get_first_unacknowledged()));
  volume.get_progress().notify_all();
  volume.get_runtime().count_event("volume.undecided_blocks_resolved");
  co_return co_await carry_index_forward(volume);
}

}  // namespace

Task<> UndecidedResolver::read_journal(JournalReader& reader, ClusterServices services, JournalId journal,
                                       JournalId caller) {
  while (!reader.journal.decision.is_decided) {
    if (reader.recovery == nullptr) {
      reader.recovery = (co_await start_recovery(services, journal, caller)).value_or(nullptr);
    } else if (Result<RecoveredJournal> recovered = co_await reader.recovery->recover()) {
      reader.journal = std::move(*recovered);
    } else {
      reader.recovery = nullptr;
    }
    if (reader.recovery == nullptr) co_await sleep_for(kPollInterval);
  }
  reader.recovery = nullptr;
  reader.decided.set();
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
  reader->task.spawn(read_journal(*reader, context.services, journal, context.journal.get_id()));
  readers_[journal] = reader;
  return reader;
}

Task<Result<>> UndecidedResolver::resolve_volume(std::shared_ptr<Volume> volume) {
  const std::vector<UndecidedBlocks::Entry>& entries = volume->get_state().get_undecided().get_entries();
  std::shared_ptr<JournalReader> reader;
  while (!entries.empty()) {
    CO_RETURN_IF_ERROR(co_await volume->wait_until_writable(kNoDeadline));
    CO_RETURN_IF_ERROR(co_await report_undecided_blocks(*volume));
    if (entries.empty()) break;
    const UndecidedSource source = entries.back().source;
    reader = open_reader(volume->get_context(), source.journal);
    co_await reader->decided.wait(volume->get_runtime().now() + kPollInterval);
    if (reader->decided.is_set()) CO_RETURN_IF_ERROR(co_await apply_decision(*volume, source, reader->journal));
  }
  co_return co_await report_undecided_blocks(*volume);
}

}  // namespace strew
