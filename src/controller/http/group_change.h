// Makes a request's changes to several volumes atomic, although their records may exceed one transaction.
//
// A GroupIntent is staged before the changes and erased after them, without a suspension. So a term that finds one
// follows a term that has committed only a prefix of those changes, and nothing since.
#pragma once

#include "controller/http/command.h"

namespace strew::api {

// Calls apply, which calls Command::apply or Command::apply_deletion with a change that cannot fail.
Result<> apply_to_group(ControlState& state, Command& command, stored::GroupIntent::Operation operation,
                        absl::FunctionRef<Result<>()> apply);

// Undoes an interrupted creation, whose other roots are lost, and completes an interrupted deletion or rollback.
// Precondition: the catalog, the command log and the audit log are loaded, and no request has been served.
Task<Result<>> resolve_group_intent(ControlState& state);

}  // namespace strew::api
