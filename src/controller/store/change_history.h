// The keys that the latest versions of the control state changed, so that a holder that is behind needs only those.
// etcd keeps the newest entries in a ring of keys, for the standbys and the next leader.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "controller/control_state.pb.h"
#include "runtime/metadata_store.h"

namespace strew {

inline constexpr std::string_view kHistoryKeyPrefix = "strew/history/";

// etcd and the leader keep this many versions. A standby that is further behind loads the whole state again.
inline constexpr uint64_t kHistoryEntryCount = 4096;

std::string make_history_key(uint64_t version);
MetadataTransaction::Change make_history_change(const stored::HistoryEntry& entry);

class ChangeHistory {
 public:
  void add_entry(stored::HistoryEntry entry);
  // Returns nothing unless the entries lead from the position first to the position last.
  std::optional<std::set<std::string>> list_changed_keys(const wire::ControlPosition& first,
                                                         const wire::ControlPosition& last) const;

 private:
  std::map<uint64_t, stored::HistoryEntry> entries_;  // By version.
};

}  // namespace strew
