// Named tokens with their roles, and the audit list.
#pragma once

#include "controller/http/command.h"

namespace strew::api {

// Returns kUnauthenticated for an unknown token, and kPermissionDenied if its role does not allow the request.
// It also sets sender.tenant, which then limits the request even if the token is revoked meanwhile.
Result<> authorize_request(const ControlState& state, wire::ApiRequest& request);

Json describe_tokens(const ControlState& state);
Task<Result<Json>> handle_token_creation(ControlState& state, Command& command);
Task<Result<Json>> handle_token_revocation(ControlState& state, Command& command);

// Called before the change, which may rename or delete the volume, or revoke the token.
stored::AuditEntry make_audit_entry(const ControlState& state, const Command& command);
Result<Json> describe_audit_entries(const ControlState& state, const wire::ApiRequest& request);

}  // namespace strew::api
