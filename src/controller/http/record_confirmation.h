// Makes a change of a volume's name, size, limits or credentials effective at the gateways before its command succeeds.
//
// A gateway answers from its own copy of a record only while the nodes confirm its journal, and never once it has
// requested the volume's release. Every later owner reads the record from the catalog. So only the present owner has to
// confirm a change, or the recoverer once the owner's journal is fenced.
//
// Invariant: a name is not given to a volume while a gateway may still resolve it to another one.
#pragma once

#include "controller/http/command.h"

namespace strew::api {

// Succeeds when no gateway can answer from an earlier record of the volume. Until then it returns kBusy, and the HTTP
// server repeats the command. Returns kNotFound if the volume is deleted. See ForwardRequest for awaits_revoked_writes.
Task<Result<>> confirm_record(ControlState& state, VolumeId id, bool awaits_revoked_writes = false);
// Sends the limits and the size to the gateways that forward to the owner. One that misses them learns them from its
// next reply, or from the poll of its idle routes.
Task<> announce_limits(ControlState& state, VolumeId id);

// False while the rename or deletion of the name's previous volume is unconfirmed.
bool is_name_free(const ControlState& state, const std::string& name);
// Returns kBusy if that confirmation fails. It does not suspend after it has found the name free.
Task<Result<>> wait_for_free_name(ControlState& state, std::string name);
// As command.apply, for a change that gives the name to a volume once it is free.
Task<Result<>> apply_with_name(ControlState& state, Command& command, std::string name,
                               absl::FunctionRef<Result<>()> change);

}  // namespace strew::api
