// The request and the replies of POST /v1/recovery.
#pragma once

#include "controller/control_state.h"
#include "controller/http/api_json.h"

namespace strew::api {

struct RecoveryOptions {
  bool is_forced = false;
  bool should_reload = false;  // A leader reads etcd only once, so it may not know that a key has gone.
};

bool is_recovery_request(const wire::ApiRequest& request);
Result<RecoveryOptions> parse_recovery_request(const wire::ApiRequest& request);
Json describe_running_recovery();
// Returns kUnavailable for a cluster that is still being created, which is what an empty etcd looks like.
Result<Json> describe_completed_recovery(const ControlState& state);

}  // namespace strew::api
