#include "protocol/control_lineage.h"

#include <algorithm>
#include <ranges>

#include "protocol/control_epoch.h"
#include "protocol/control_log.h"

namespace strew {
namespace {

// Every record of the control log repeats the lineage.
constexpr int kMaxRecoveryCount = 16;

}  // namespace

ControlHistory get_writer_history(const wire::ControlWriter& writer) {
  return {get_control_epoch(writer.term()), writer.history_id()};
}

ControlHistory get_term_history(uint64_t term, const wire::ControlLineage& lineage) {
  const uint64_t epoch = get_control_epoch(term);
  const auto recovery = std::ranges::find(lineage.recoveries(), epoch, &wire::ControlLineage::Recovery::epoch);
  return {epoch, recovery == lineage.recoveries().end() ? 0 : recovery->history_id()};
}

void add_recovery(wire::ControlLineage& lineage, const wire::ControlWriter& writer,
                  const wire::ControlPosition& source) {
  if (lineage.recoveries_size() >= kMaxRecoveryCount) lineage.mutable_recoveries()->DeleteSubrange(0, 1);
  wire::ControlLineage::Recovery& recovery = *lineage.add_recoveries();
  recovery.set_epoch(get_control_epoch(writer.term()));
  recovery.set_history_id(writer.history_id());
  *recovery.mutable_source() = source;
}

bool is_ancestor(const wire::ControlLogStatus& candidate, const wire::ControlLogStatus& descendant) {
  const ControlHistory history = get_term_history(candidate.position().term(), candidate.lineage());
  wire::ControlPosition position = descendant.position();
  for (const wire::ControlLineage::Recovery& recovery : descendant.lineage().recoveries() | std::views::reverse) {
    if (recovery.epoch() > history.epoch && recovery.epoch() == get_control_epoch(position.term())) {
      position = recovery.source();
    }
  }
  if (get_control_epoch(position.term()) > history.epoch) return true;
  return history.matches(get_term_history(position.term(), descendant.lineage())) &&
         !is_before(position, candidate.position());
}

}  // namespace strew
