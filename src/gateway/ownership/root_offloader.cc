#include "gateway/ownership/root_offloader.h"

#include "volume/index/checkpoint.h"

namespace strew {
namespace {

// An offload rewrites the volume's record in the control state, so a round is bounded.
constexpr size_t kMaxIdleRootsPerRound = 16;
constexpr size_t kMaxRootsPerRound = 256;
constexpr uint64_t kMaxRootBytesPerRound = 256 * kKiB;
constexpr Duration kMinRoundInterval = 500ms;
constexpr Duration kIntervalPerVolume = 20us;  // A round visits every volume.
// Above this fraction of the journal's limit, the roots of volumes that are not idle are offloaded too.
constexpr uint64_t kRootShareDivisor = 16;

bool can_offload_root(const Volume& volume) {
  const VolumeState& state = volume.get_state();
  return volume.get_phase() == Volume::Phase::kServing && state.get_index_sequence() != kNoSequence &&
         state.is_root_self_contained() &&
         state.get_root_bytes() <= volume.get_context().settings.max_released_root_bytes;
}

bool has_offloaded_root(const wire::VolumeRecord& record, const Volume& volume) {
  return record.offloaded_root_epoch() == volume.get_epoch() &&
         record.offloaded_root_sequence() == volume.get_state().get_root_sequence();
}

}  // namespace

Task<> RootOffloader::run() {
  while (true) {
    co_await sleep_for(std::max<Duration>(
        {kMinRoundInterval, services_.controller.get_poll_interval(), kIntervalPerVolume * volumes_.size()}));
    if (!services_.runtime.get_version_gate().is_version_active(kSecondClusterVersion)) continue;
    std::vector<std::shared_ptr<Volume>> candidates;
    uint64_t retained_bytes = 0;
    co_await visit_volumes(volumes_, [&](const std::shared_ptr<Volume>& volume) {
      retained_bytes += estimate_retained_root_bytes(*volume);
      if (can_offload_root(*volume)) candidates.push_back(volume);
    });
    if (candidates.empty()) continue;
    const uint64_t length_limit = candidates.front()->get_context().journal_budget.get_length_limit();
    const bool is_urgent = retained_bytes > length_limit / kRootShareDivisor;
    TaskScope offloads(services_.runtime);
    size_t root_count = 0;
    uint64_t root_bytes = 0;
    for (const std::shared_ptr<Volume>& volume : candidates) {
      if (!can_offload_root(*volume) || (!is_urgent && !volume->is_write_idle(services_.runtime.now()))) continue;
      offloads.spawn(offload_root(volume));
      root_bytes += volume->get_state().get_root_bytes();
      if (++root_count == (is_urgent ? kMaxRootsPerRound : kMaxIdleRootsPerRound) ||
          root_bytes >= kMaxRootBytesPerRound)
        break;
    }
    candidates.clear();
    co_await offloads.join();
  }
}

Task<> RootOffloader::offload_root(std::shared_ptr<Volume> volume) {
  const VolumeState& state = volume->get_state();
  wire::MoveVolumesRequest::Move move;
  move.set_volume(std::to_underlying(volume->get_id()));
  move.set_from_journal(std::to_underlying(volume->get_context().journal.get_id()));
  move.set_to_journal(move.from_journal());
  move.set_from_epoch(volume->get_epoch());
  move.set_root(std::string(to_string_view(encode_root(state.get_root()).span())));
  move.set_root_sequence(state.get_root_sequence().value());
  const Result<wire::VolumeRecord> record = co_await batcher_.request_move(std::move(move));
  // The index or the root may have changed meanwhile.
  if (!record || !has_offloaded_root(*record, *volume) || !state.is_root_self_contained()) co_return;
  volume->get_bookkeeping().set_index_sequence(kNoSequence);
  services_.runtime.count_event("checkpoint.root_offloaded");
}

// A listing that is older than the offload only causes a needless carry-forward.
void RootOffloader::check_record(const wire::VolumeRecord& record) {
  const auto entry = volumes_.find(VolumeId{record.id()});
  if (entry == volumes_.end()) return;
  const VolumeState& state = entry->second->get_state();
  // The journal may have dropped the last root record, also if it keeps later changes.
  if (record.epoch() != entry->second->get_epoch() || !state.get_root_sequence() ||
      *state.get_root_sequence() >= state.get_index_sequence()) {
    return;
  }
  if (has_offloaded_root(record, *entry->second)) return;
  services_.runtime.count_event("checkpoint.offloaded_root_missing");
  tasks_.spawn([volume = entry->second]() -> Task<> { (void)co_await carry_index_within_window(*volume); });
}

}  // namespace strew
