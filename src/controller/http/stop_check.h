// Whether a machine or a rack can be stopped now without a refused write.
#pragma once

#include "controller/control_state.h"

namespace strew::api {

// False if each of its disks is failed or drained.
bool is_machine_needed(const ControlState& state, const DiskRegistry::Machine& machine);

// Returns nothing if the machines can be stopped together. One machine leaves every range and lane with 11 of 12 disks,
// so that one more may fail. Several, which must be of one rack, leave 10.
Task<std::vector<std::string>> list_stop_objections(const ControlState& state, std::set<MachineId> machines);

}  // namespace strew::api
