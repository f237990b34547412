#include "gateway/frontend/connection_slots.h"

#include <algorithm>

#include "protocol/volume_name.h"

namespace strew::frontend {

ConnectionSlots::Slot::Slot(ConnectionSlots& slots, SessionProvider& sessions, Event& evicted)
    : slots_(slots), sessions_(sessions), evicted_(evicted), sequence_(slots.next_sequence_++) {
  slots_.groups_[volume_name_][sequence_] = this;
}

Task<Result<std::unique_ptr<Session>>> ConnectionSlots::Slot::open_session(std::string export_name) {
  Result<std::unique_ptr<Session>> session = co_await sessions_.open_session(export_name);
  if (session) join_group(export_name);
  co_return session;
}

void ConnectionSlots::Slot::join_group(const std::string& export_name) {
  if (evicted_.is_set()) return;
  leave_group();
  volume_name_ = strip_export_suffix(strip_snapshot_name(export_name));
  slots_.groups_[volume_name_][sequence_] = this;
}

void ConnectionSlots::Slot::leave_group() {
  auto& group = slots_.groups_[volume_name_];
  group.erase(sequence_);
  if (group.empty()) slots_.groups_.erase(volume_name_);
}

std::optional<std::string> ConnectionSlots::evict_connection() {
  const auto largest = std::ranges::max_element(groups_, {}, [](const auto& entry) { return entry.second.size(); });
  if (largest == groups_.end() || largest->second.size() <= kProtectedCount) return std::nullopt;
  // The oldest negotiation is the likeliest to be stalled, and a volume's oldest connection to be its guest's.
  Slot& slot = *(largest->first.empty() ? largest->second.begin()->second : largest->second.rbegin()->second);
  slot.leave_group();
  slot.evicted_.set();
  return slot.volume_name_;
}

}  // namespace strew::frontend
