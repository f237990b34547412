// The part of JournalOwner that takes over the volumes of another journal.
//
// Invariant: a volume is loaded again after each new decision until its adoption starts, and never after that. So its
// memtable gets its payloads before, while a new decision can still replace those that have become unreadable.
#include "gateway/ownership/journal_owner.h"
#include "gateway/ownership/volume_moves.h"
#include "volume/loss/loss_reports.h"
#include "volume/loss/lost_records.h"
#include "volume/recovered_blocks.h"

namespace strew {
namespace {

// Every root of the volume has a copy of the ranges, and must fit in a slice. Those of a full journal take at most
// 320 KiB. If several journals exceed this together, the volume stays read-only until the decision.
constexpr size_t kMaxUndecidedRootBytes = 384 * kKiB;
constexpr Duration kWritablePollInterval = 100ms;
// A takeover that waits for disks does not block the others for longer.
constexpr Duration kTakeoverSlotTimeout = 30s;
constexpr Duration kLoadRetryDelay = 500ms;

// Only batches of format version 1 have such records.
bool is_undecided_index_record(const Record& record) { return record.is_undecided && record.type != RecordType::kData; }

bool has_too_many_ranges(const UndecidedBlocks& undecided) {
  wire::VolumeRoot root;
  undecided.store_in_root(root);
  return root.ByteSizeLong() > kMaxUndecidedRootBytes;
}

// Returns the permit for the payloads' memory, or kNotOwner if the volume closes first. Reads are served meanwhile.
Task<Result<Semaphore::Permit>> load_memtable(Volume& volume) {
  while (volume.get_phase() != Volume::Phase::kClosed) {
    const uint64_t size_bytes = volume.get_state().get_memtable().size() * kBlockBytes;
    Semaphore::Permit memory;
    if (size_bytes > 0) memory = co_await volume.get_context().adopted_bytes.acquire(size_bytes);
    if (co_await load_recovered_blocks(volume)) co_return memory;
    memory = {};
    co_await sleep_for(kLoadRetryDelay);
  }
  co_return make_error(ErrorCode::kNotOwner, "volume {} is no longer attached here", volume.get_id());
}

Task<> hold_until_flushed(Journal& journal, Semaphore::Permit /*memory*/) {
  co_await wait_until_adoptions_are_flushed(journal);
}

}  // namespace

struct JournalOwner::Takeover {
  Takeover(Executor& executor, JournalId journal_id) : journal(journal_id), adoptions(executor) {}

  JournalId journal;
  std::shared_ptr<JournalRecovery> recovery;               // Null once all adoptions have started.
  std::map<uint32_t, wire::VolumeRecord> waiting_volumes;  // Those whose adoption has not started, by ID.
  Event loaded;                                            // The end is recorded, and no volume is waiting.
  std::unique_ptr<TakeoverListings::Listing> listing;      // Null once the volumes have been added.
  Event has_decision;
  TaskScope adoptions;
};

Task<> JournalOwner::take_over_journal(wire::JournalRecord record) {
  spdlog::logger& logger = services_.runtime.get_logger();
  auto listing = std::make_unique<TakeoverListings::Listing>(takeover_listings_);
  Semaphore::Permit permit = co_await takeover_slots_.acquire();
  logger.info("takeover_started journal={} gateway={}", record.id(), record.gateway_name());
  Takeover takeover(services_.runtime, JournalId{record.id()});
  takeover.recovery =
      std::make_shared<JournalRecovery>(services_, record, get_journal_id(), engine_.get_recovery_memory());
  TaskScope loader(services_.runtime);
  loader.spawn([&]() -> Task<> {
    const TimePoint min_release_time = services_.runtime.now() + kTakeoverSlotTimeout;
    co_await takeover.has_decision.wait(min_release_time);
    while (!takeover.has_decision.is_set() && takeover.recovery->is_reading())
      co_await sleep_for(kWritablePollInterval);
    permit = {};
  });
  undecided_resolver_.share_recovery(takeover.journal, takeover.recovery);
  const TimePoint listing_time = services_.runtime.now();
  std::vector<wire::VolumeRecord> volumes = co_await list_volumes(record.id());
  listing->set_volumes(volumes, listing_time);
  takeover.listing = std::move(listing);
  for (wire::VolumeRecord& volume : volumes) takeover.waiting_volumes[volume.id()].Swap(&volume);
  loader.spawn(load_each_decision(takeover));
  co_await takeover.loaded.wait();
  loader.cancel_all();
  permit = {};
  takeover.recovery = nullptr;
  co_await takeover.adoptions.join();
  services_.runtime.count_event("gateway.takeover_finished");
  logger.info("takeover_finished journal={}", record.id());
}

Task<> JournalOwner::load_each_decision(Takeover& takeover) {
  spdlog::logger& logger = services_.runtime.get_logger();
  TaskScope loads(services_.runtime);
  while (true) {
    Result<RecoveredJournal> journal = co_await takeover.recovery->recover();
    takeover.has_decision.set();
    // The reply to the next heartbeat lists the journals that this one was recovering.
    meter_.get_change_event().set();
    if (!journal) {
      logger.warn("takeover_ended journal={} cause=\"{}\"", takeover.journal, journal.error().message);
      // Only a journal that is no longer open loses its role as recoverer.
      engine_.get_journal().get_lanes().fence();
      co_return;
    }
    const bool is_decided = journal->decision.is_decided;
    logger.info("journal_recovered journal={} decided={} volumes={}", takeover.journal, is_decided,
                takeover.waiting_volumes.size());
    loads.cancel_all();
    for (const auto& [id, volume] : std::map(takeover.waiting_volumes))
      loads.spawn(recover_volume(takeover, volume, *journal));
    takeover.listing = nullptr;
    if (takeover.waiting_volumes.empty()) takeover.loaded.set();
    if (!is_decided) continue;
    TaskScope completion(services_.runtime);
    completion.spawn([&]() -> Task<> {
      co_await loads.join();
      takeover.loaded.set();  // A volume that is still waiting was deleted during its load, or has an undecodable root.
    });
    co_await journal->scanner->wait_for_scan_after(journal->scan_number);
  }
}

// journal is not used after the first suspension.
Task<Result<>> JournalOwner::recover_volume(Takeover& takeover, wire::VolumeRecord record, RecoveredJournal& journal) {
  const std::shared_ptr<OwnedVolume> owned = add_volume(record, record.epoch() + 1);
  Volume& volume = owned->get_volume();
  catalog_changed_.set();  // The volume may have been deleted since it was listed.
  RecoveredVolume recovered = std::move(journal.volumes[volume.get_id()]);
  std::erase_if(recovered.records, [&](const Record& entry) { return entry.epoch != record.epoch(); });
  if (journal.is_all_undecided() || std::ranges::any_of(recovered.records, is_undecided_index_record)) co_return {};
  const UndecidedSource source{takeover.journal, record.epoch(), journal.decision.end_sequence, volume.get_id()};
  CO_ASSIGN_OR_RETURN(const BlockSet tentative_blocks, find_tentative_blocks(recovered.records));
  if (!recovered.is_decided) volume.set_tentative_blocks(tentative_blocks);
  volume.get_loss().set_unreported_lost_writes(journal.has_unknown_losses);
  volume.set_former_journal(journal.scanner);
  const bool has_records = !recovered.records.empty();
  CO_RETURN_IF_ERROR(co_await load_root(owned, record.root(), std::move(recovered.records), source));
  volume.set_phase(Volume::Phase::kRecovered);
  const VolumeState& state = volume.get_state();
  const bool needs_decision = !recovered.is_decided && (has_too_many_ranges(state.get_undecided()) ||
                                                        !is_resolvable(state, takeover.journal, tentative_blocks));
  // The adoption repeats this report, but may have to wait. The tentative blocks are unreadable for that long.
  const UndecidedBlocks::Entry tentative{source, needs_decision || !is_writable() ? tentative_blocks : BlockSet()};
  (void)co_await report_undecided_blocks(volume, Adoption::kPending, tentative);
  *takeover.waiting_volumes.at(record.id()).mutable_loss() = volume.get_loss().get_recorded();
  if (needs_decision) co_return {};
  // Without a write quorum, only a new load can make the blocks readable after a decision.
  while (!recovered.is_decided && !is_writable()) co_await sleep_for(kWritablePollInterval);
  CO_ASSIGN_OR_RETURN(Semaphore::Permit memory, co_await load_memtable(volume));
  takeover.waiting_volumes.erase(record.id());
  takeover.adoptions.spawn(adopt_recovered_volume(owned, record, has_records, std::move(memory)));
  if (takeover.waiting_volumes.empty()) takeover.loaded.set();
  co_return {};
}

Task<> JournalOwner::adopt_recovered_volume(std::shared_ptr<OwnedVolume> owned, wire::VolumeRecord record,
                                            bool has_records, Semaphore::Permit memory) {
  const Semaphore::Permit permit = co_await move_slots_.acquire();
  const Result<wire::VolumeRecord> adopted =
      co_await adopt_volume(owned->get_volume(), record, has_records, adoption_scheduler_, move_batcher_);
  if (adopted) {
    owned->apply_fence(adopted->fence_count());  // It may have been fenced since it was listed.
    owned->apply_record(*adopted);
    owned->get_volume().apply_loss_record(*adopted);
    start_serving(*owned);
    tasks_.spawn(hold_until_flushed(engine_.get_journal(), std::move(memory)));
    catalog_changed_.set();
  } else if (!engine_.get_journal().get_lanes().get_fenced_event().is_set()) {
    remove_volume(*owned);
  }
}

}  // namespace strew
