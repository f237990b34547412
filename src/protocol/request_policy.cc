#include "protocol/request_policy.h"

#include "protocol/api_methods.h"
#include "protocol/journal_methods.h"
#include "protocol/membership_methods.h"
#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"

namespace strew {

// Each exception to Consistency::kConfirmed states why an outdated reply is harmless.
RequestPolicy get_request_policy(uint16_t method_number) {
  using enum Consistency;
  switch (method_number) {
    case kNodeHeartbeat.number:  // A reply that opens a disk is confirmed by its commit, or by the handler.
      return {.consistency = kCommitted};
    case kGatewayHeartbeat.number:  // Each action that a reply prompts needs a confirmed call.
    case kCheckCredentials.number:  // The gateway repeats the check in each new term.
      return {.consistency = kConfirmedIfRefused};
    case kGetClusterView.number:  // Nodes refuse a request that is based on an outdated map.
    case kGetMapPage.number:
    case kGetSweepRecords.number:  // A chunk that a record shows as dead stays dead.
    case kPublishSweepRecords.number:  // The gateway publishes again in each new term.
      return {.consistency = kCommitted};
    default:
      return {};
  }
}

}  // namespace strew
