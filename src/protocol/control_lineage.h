// Tells whether one control state has led to another. A position cannot, because the recovery of a copied cluster
// starts a later epoch too, while the original continues in its own.
#pragma once

#include <cstdint>

#include "protocol/control_log.pb.h"

namespace strew {

// An epoch with the random ID of the recovery that started it. The ID is 0 if it is unknown, and then matches any.
struct ControlHistory {
  uint64_t epoch = 0;
  uint64_t id = 0;

  bool matches(const ControlHistory& other) const {
    return epoch == other.epoch && (id == other.id || id == 0 || other.id == 0);
  }
};

ControlHistory get_writer_history(const wire::ControlWriter& writer);
// lineage is that of a state of the term's epoch, or of a later one.
ControlHistory get_term_history(uint64_t term, const wire::ControlLineage& lineage);
// Records the recovery by writer from the state at source, and forgets the oldest ones.
void add_recovery(wire::ControlLineage& lineage, const wire::ControlWriter& writer,
                  const wire::ControlPosition& source);
// Returns whether the state of candidate is that of descendant or has led to it. It is also true if the lineage of
// descendant lacks a recovery that could tell.
bool is_ancestor(const wire::ControlLogStatus& candidate, const wire::ControlLogStatus& descendant);

}  // namespace strew
