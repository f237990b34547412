// Replaces an owner that is alive but cannot write, as when it is cut off from some storage machines. It keeps its
// lease, so no timeout starts a takeover, and it cannot flush, so it cannot hand a volume off.
#pragma once

#include "controller/journals/journal_table.h"

namespace strew {

class OwnerMonitor {
 public:
  OwnerMonitor(Runtime& runtime, JournalTable& journals, const VolumeCatalog& catalog)
      : runtime_(runtime), journals_(journals), catalog_(catalog) {}

  // Starts the takeover of each unwritable owner or recoverer, and each silent recoverer, of a volume that has a client
  // on a gateway that can write.
  void tick();
  // True if the journal's gateway has been unable to write for some seconds, during which another one was able to.
  bool is_replaceable(JournalId id) const;
  // If the journal is closed and its recoverer is silent or replaceable, starts the takeover of that recoverer.
  void replace_stuck_recoverer(JournalId id);

 private:
  struct Writability {
    bool is_writable = false;
    TimePoint change_time;
  };

  bool has_stable_writability(JournalId id, bool is_writable) const;

  Runtime& runtime_;
  JournalTable& journals_;
  const VolumeCatalog& catalog_;
  // Of the gateways that are up, or silent and unable to write.
  absl::flat_hash_map<JournalId, Writability> writabilities_;
  int64_t skipped_tick_count_ = 0;
};

}  // namespace strew
