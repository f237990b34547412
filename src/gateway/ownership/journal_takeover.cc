// The part of JournalOwner that takes over the volumes of another journal.
//
// Invariant: a volume is loaded again after each new decision until its adoption starts, and never after that.
#include "gateway/ownership/journal_owner.h"
#include "gateway/ownership/volume_moves.h"
#include "volume/loss/loss_reports.h"
#include "volume/loss/lost_records.h"

namespace strew {
namespace {

// Every root of the volume has a copy of the ranges, and must fit in a slice. Those of a full journal take at most
// 320 KiB. If several journals exceed this together, the volume stays read-only until the decision.
constexpr size_t kMaxUndecidedRootBytes = 384 * kKiB;
constexpr Duration kWritablePollInterval = 100ms;
// A takeover that waits for disks does not block the others for longer, if its memory fits in kMaxTakeoverBytes.
constexpr Duration kTakeoverSlotTimeout = 30s;
constexpr uint64_t kMaxTakeoverBytes = 512 * kMiB;

// Only batches of format version 1 have such records.
bool is_undecided_index_record(const Record& record) { return record.is_undecided && record.type != RecordType::kData; }

bool has_too_many_ranges(const UndecidedBlocks& undecided) {
  wire::VolumeRoot root;
  undecided.store_in_root(root);
  return root.ByteSizeLong() > kMaxUndecidedRootBytes;
}

}  // namespace

struct JournalOwner::Takeover {
  Takeover(Executor& executor, JournalId journal_id) : journal(journal_id), adoptions(executor), slots(executor) {}

  // The decoded records, and the slices for as long as a recovery has them.
  uint64_t estimate_memory_bytes() const {
    if (recovery == nullptr) return length_bytes;
    return recovery->estimate_length_bytes() * (kDataFragmentCount + kFragmentCount) / kDataFragmentCount;
  }

  JournalId journal;
  std::shared_ptr<JournalRecovery> recovery;               // Null once the journal is decided.
  std::map<uint32_t, wire::VolumeRecord> waiting_volumes;  // Those whose adoption has not started, by ID.
  Event loaded;                                            // The end is recorded, and no volume is waiting.
  std::unique_ptr<TakeoverListings::Listing> listing;      // Null once the volumes have been added.
  bool has_decision = false;
  uint64_t length_bytes = 0;    // As of the latest decision.
  uint64_t reserved_bytes = 0;  // Its part of takeover_bytes_.
  TaskScope adoptions;
  TaskScope slots;
};

Task<> JournalOwner::take_over_journal(wire::JournalRecord record) {
  spdlog::logger& logger = services_.runtime.get_logger();
  auto listing = std::make_unique<TakeoverListings::Listing>(takeover_listings_);
  Semaphore::Permit permit = co_await takeover_slots_.acquire();
  logger.info("takeover_started journal={} gateway={}", record.id(), record.gateway_name());
  Takeover takeover(services_.runtime, JournalId{record.id()});
  takeover.recovery = std::make_shared<JournalRecovery>(services_, record, get_journal_id());
  takeover.slots.spawn(hold_takeover_slot(takeover, std::move(permit), services_.runtime.now() + kTakeoverSlotTimeout));
  undecided_resolver_.share_recovery(takeover.journal, takeover.recovery);
  const TimePoint listing_time = services_.runtime.now();
  std::vector<wire::VolumeRecord> volumes = co_await list_volumes(record.id());
  listing->set_volumes(volumes, listing_time);
  takeover.listing = std::move(listing);
  for (wire::VolumeRecord& volume : volumes) takeover.waiting_volumes[volume.id()].Swap(&volume);
  TaskScope loader(services_.runtime);
  loader.spawn(load_each_decision(takeover));
  co_await takeover.loaded.wait();
  loader.cancel_all();
  co_await takeover.adoptions.join();
  services_.runtime.count_event("gateway.takeover_finished");
  logger.info("takeover_finished journal={}", record.id());
  // The adopted memtables stay in memory until they are flushed.
  Journal& journal = engine_.get_journal();
  const uint64_t last_sequence = journal.get_last_sequence();
  while (journal.get_length_bytes() > journal.get_length_limit() &&
         journal.get_lanes().get_truncation() <= last_sequence) {
    co_await sleep_for(kWritablePollInterval);
  }
  takeover_bytes_ -= takeover.reserved_bytes;
}

// Returns whether all reservations fit. An existing reservation follows the estimate even if they do not.
bool JournalOwner::reserve_takeover_memory(Takeover& takeover) {
  const uint64_t size_bytes = takeover.estimate_memory_bytes();
  const uint64_t total_bytes = takeover_bytes_ - takeover.reserved_bytes + size_bytes;
  if (total_bytes > kMaxTakeoverBytes && takeover.reserved_bytes == 0) return false;
  takeover.reserved_bytes = size_bytes;
  takeover_bytes_ = total_bytes;
  return total_bytes <= kMaxTakeoverBytes;
}

// Exchanges the slot for a reservation once the journal's size is known. A takeover that then waits for disks, space or
// a write quorum blocks no other unless their memory requires that.
Task<> JournalOwner::hold_takeover_slot(Takeover& takeover, Semaphore::Permit permit, TimePoint min_release_time) {
  while (!takeover.has_decision && (services_.runtime.now() < min_release_time || takeover.recovery->is_reading())) {
    co_await sleep_for(kWritablePollInterval);
  }
  while (true) {
    if (reserve_takeover_memory(takeover)) permit = {};
    co_await sleep_for(kWritablePollInterval);
  }
}

Task<Result<RecoveredJournal>> JournalOwner::read_next_decision(Takeover& takeover) {
  JournalRecovery& recovery = *takeover.recovery;
  TaskScope admission(services_.runtime);
  if (!takeover.has_decision) {
    admission.spawn([&]() -> Task<> {
      co_await recovery.get_second_page_event().wait();
      Semaphore::Permit permit = co_await large_takeover_slots_.acquire();
      takeover.slots.spawn(hold_takeover_slot(takeover, std::move(permit), services_.runtime.now()));
      recovery.allow_all_pages();
    });
  }
  Result<RecoveredJournal> journal = co_await recovery.recover();
  recovery.allow_all_pages();
  takeover.has_decision = true;
  takeover.length_bytes = recovery.estimate_length_bytes();
  // The reply to the next heartbeat lists the journals that this one was recovering.
  meter_.get_change_event().set();
  co_return journal;
}

Task<> JournalOwner::load_each_decision(Takeover& takeover) {
  spdlog::logger& logger = services_.runtime.get_logger();
  TaskScope loads(services_.runtime);
  for (bool is_decided = false; !is_decided;) {
    Result<RecoveredJournal> journal = co_await read_next_decision(takeover);
    if (!journal) {
      logger.warn("takeover_ended journal={} cause=\"{}\"", takeover.journal, journal.error().message);
      // Only a journal that is no longer open loses its role as recoverer.
      engine_.get_journal().get_lanes().fence();
      co_return;
    }
    is_decided = journal->decision.is_decided;
    logger.info("journal_recovered journal={} decided={} volumes={}", takeover.journal, is_decided,
                takeover.waiting_volumes.size());
    loads.cancel_all();
    for (const auto& [id, volume] : std::map(takeover.waiting_volumes))
      loads.spawn(recover_volume(takeover, volume, *journal));
    takeover.listing = nullptr;
    if (takeover.waiting_volumes.empty()) takeover.loaded.set();
  }
  takeover.recovery = nullptr;
  co_await loads.join();
  takeover.loaded.set();  // A volume that is still waiting was deleted during its load, or has an undecodable root.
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
  takeover.waiting_volumes.erase(record.id());
  takeover.adoptions.spawn(adopt_recovered_volume(owned, record, has_records));
  if (takeover.waiting_volumes.empty()) takeover.loaded.set();
  co_return {};
}

Task<> JournalOwner::adopt_recovered_volume(std::shared_ptr<OwnedVolume> owned, wire::VolumeRecord record,
                                            bool has_records) {
  const Semaphore::Permit permit = co_await move_slots_.acquire();
  const Result<wire::VolumeRecord> adopted =
      co_await adopt_volume(owned->get_volume(), record, has_records, adoption_scheduler_, move_batcher_);
  if (adopted) {
    owned->apply_fence(adopted->fence_count());  // It may have been fenced since it was listed.
    owned->apply_record(*adopted);
    owned->get_volume().apply_loss_record(*adopted);
    start_serving(*owned);
    catalog_changed_.set();
  } else if (!engine_.get_journal().get_lanes().get_fenced_event().is_set()) {
    remove_volume(*owned);
  }
}

}  // namespace strew
