// The cluster's raw space, as status reports it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "controller/control_state.h"

namespace strew {

struct SpaceSummary {
  uint64_t capacity_bytes = 0;  // Of the disks that are neither failed nor draining.
  uint64_t used_bytes = 0;      // On all disks that have not failed.
  // What client writes can still fill. Empty while too few machines take writes, whatever space they have.
  std::optional<uint64_t> free_bytes;
};

// Notices about a loss of a rack for which the cluster is not prepared.
std::vector<std::string> list_rack_notices(const ControlState& state);

SpaceSummary summarize_space(const ControlState& state);

// Whether the purges that a waiting write starts are expected to make room for it on every disk.
bool can_trash_make_room(const ControlState& state);

// The operator's remedies for a lack of space. An ordinary deletion is none, because it only fills the trash.
std::string describe_space_remedies(const ControlState& state);

}  // namespace strew
