#include "gateway/ownership/adoption_scheduler.h"

#include <algorithm>

#include "volume/flush.h"

namespace strew {
namespace {

constexpr Duration kPollInterval = 100ms;
// The mean time between two gateways of a disk that exceed their shares. It is the age of the view's used_bytes.
constexpr Duration kMeanAdmissionInterval = 1s;

// Returns the bytes that are free on each disk of some write quorum of the active lane.
uint64_t get_quorum_free_bytes(VolumeContext& context) {
  std::vector<uint64_t> free_sizes;
  for (const Lane::Member& member : context.journal.get_lanes().get_active()->members) {
    const wire::DiskInfo* disk = context.services.view.find_disk(DiskId{member.target.disk()});
    // The journal itself waits for a disk that is not up.
    const bool is_known = disk != nullptr && disk->state() == wire::DISK_UP;
    free_sizes.push_back(is_known ? disk->capacity_bytes() - std::min(disk->capacity_bytes(), disk->used_bytes())
                                  : UINT64_MAX);
  }
  std::ranges::sort(free_sizes, std::greater());
  return free_sizes[kWriteQuorum - 1];
}

uint64_t get_max_unrecorded_bytes(VolumeContext& context) {
  return std::min(context.journal_budget.get_length_limit(), context.journal.get_length_limit()) / 4;
}

}  // namespace

void AdoptionScheduler::finish_adoption(const Volume& volume) {
  if (const auto entry = unrecorded_sizes_.extract(volume.get_id())) unrecorded_bytes_ -= entry.mapped();
  adoption_finished_.notify_all();
}

bool AdoptionScheduler::try_admit(VolumeContext& context, uint64_t size_bytes) {
  const uint64_t free_bytes = get_quorum_free_bytes(context);
  const auto journal_count = static_cast<uint64_t>(std::max(context.services.view.get_journals_per_disk(), 1.0));
  if (may_exceed_share_ || (admitted_bytes_ + size_bytes) / kDataFragmentCount <= free_bytes / journal_count) {
    return true;
  }
  if (pending_bytes_ / kDataFragmentCount > free_bytes) return false;
  // The delay is uniform, because the longest of many memoryless delays has no bound.
  if (remaining_poll_count_ == 0) {
    remaining_poll_count_ =
        1 + context.services.runtime.generate_random() % (2 * journal_count * (kMeanAdmissionInterval / kPollInterval));
  }
  may_exceed_share_ = --remaining_poll_count_ == 0;
  return may_exceed_share_;
}

Task<Result<>> AdoptionScheduler::carry_memtable(Volume& volume) {
  const uint64_t size_bytes = volume.get_state().get_memtable().size() * kBlockBytes;
  pending_bytes_ += size_bytes;
  const ScopeExit finish([&] {
    pending_bytes_ -= size_bytes;
    if (pending_bytes_ > 0) return;
    admitted_bytes_ = 0;
    may_exceed_share_ = false;
  });
  if (size_bytes > 0) {
    volume.set_memtable_deferred(true);
    const ScopeExit end_deferral([&] { volume.set_memtable_deferred(false); });
    const Semaphore::Permit permit = co_await lock_.acquire();
    while (unrecorded_bytes_ > 0 && unrecorded_bytes_ + size_bytes > get_max_unrecorded_bytes(volume.get_context())) {
      co_await adoption_finished_.wait();
    }
    while (volume.get_phase() != Volume::Phase::kClosed && !try_admit(volume.get_context(), size_bytes)) {
      volume.get_runtime().count_event("volume.adoption_delayed");
      co_await sleep_for(kPollInterval);
    }
    admitted_bytes_ += size_bytes;
    unrecorded_bytes_ += size_bytes;
    unrecorded_sizes_[volume.get_id()] += size_bytes;
  }
  CO_RETURN_IF_ERROR(co_await carry_memtable_forward(volume, kNoSequence));
  STREW_CHECK(volume.get_state().get_memtable_sequence() != kRecoveredSequence);
  VolumeContext& context = volume.get_context();
  context.journal_budget.record_adoption(context.journal.get_last_sequence(), size_bytes);
  co_return {};
}

}  // namespace strew
