#include "controller/volumes/detached_volume_queue.h"

namespace strew {
namespace {

constexpr size_t kMaxOfferCount = 16;

}  // namespace

void DetachedVolumeQueue::schedule_offer(VolumeId id, Offer offer) {
  remove_volume(id);
  offers_[id] = offer;
  ids_by_due_time_.emplace(offer.due_time, id);
}

void DetachedVolumeQueue::remove_volume(VolumeId id) {
  if (const auto offer = offers_.extract(id)) ids_by_due_time_.erase({offer.mapped().due_time, id});
}

std::vector<VolumeId> DetachedVolumeQueue::take_due_volumes(TimePoint now) {
  std::vector<VolumeId> ids;
  while (!ids_by_due_time_.empty() && ids_by_due_time_.begin()->first < now && ids.size() < kMaxOfferCount) {
    schedule_offer(ids.emplace_back(ids_by_due_time_.begin()->second), {now + offer_delay_, true});
  }
  return ids;
}

void DetachedVolumeQueue::skip_delay(VolumeId id, TimePoint now) {
  const auto offer = offers_.find(id);
  if (offer != offers_.end() && !offer->second.is_repeated) schedule_offer(id, {now, false});
}

}  // namespace strew
