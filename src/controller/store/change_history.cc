#include "controller/store/change_history.h"

#include "controller/store/stored_value.h"
#include "protocol/control_log.h"

namespace strew {

std::string make_history_key(uint64_t version) {
  return fmt::format("{}{:03x}", kHistoryKeyPrefix, version % kHistoryEntryCount);
}

MetadataTransaction::Change make_history_change(const stored::HistoryEntry& entry) {
  return {make_history_key(entry.position().version()), encode_stored_value(entry)};
}

void ChangeHistory::add_entry(stored::HistoryEntry entry) {
  const uint64_t version = entry.position().version();
  entries_[version] = std::move(entry);
  if (entries_.size() > kHistoryEntryCount) entries_.erase(entries_.begin());
}

std::optional<std::set<std::string>> ChangeHistory::list_changed_keys(const wire::ControlPosition& first,
                                                                      const wire::ControlPosition& last) const {
  std::set<std::string> keys;
  for (const wire::ControlPosition* position = &last; !is_same_position(*position, first);) {
    const auto found = entries_.find(position->version());
    if (found == entries_.end()) return std::nullopt;
    const stored::HistoryEntry& entry = found->second;
    if (!is_same_position(entry.position(), *position) || !is_before(entry.previous_position(), *position)) {
      return std::nullopt;
    }
    keys.insert(entry.keys().begin(), entry.keys().end());
    position = &entry.previous_position();
  }
  return keys;
}

}  // namespace strew
