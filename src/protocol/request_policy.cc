#include "protocol/request_policy.h"

#include "protocol/api_methods.h"
#include "protocol/journal_methods.h"
#include "protocol/key_methods.h"
#include "protocol/membership_methods.h"
#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"

namespace strew {

// Each exception to Consistency::kConfirmed states why an outdated reply is harmless.
RequestPolicy get_request_policy(uint16_t method_number) {
  using enum Consistency;
  using enum RequestClass;
  switch (method_number) {
    case kOpenJournal.number:
    case kUpdateLanes.number:
    case kListJournalVolumes.number:
    case kDecideJournal.number:
      return {.request_class = kOwnership};
    case kMoveVolumes.number:
    case kReportLoss.number:
      return {.request_class = kOwnership, .is_called_per_volume = true};
    case kReportClients.number:
      return {.request_class = kClientRecord};
    case kApi.number:
      return {.request_class = kOperator};
    case kLocateVolume.number:
    case kLocateSnapshots.number:
      return {.request_class = kLookup, .is_called_per_volume = true};
    case kReportDamage.number:
      return {.request_class = kDamageReport};
    case kSyncSnapshots.number:
      return {.request_class = kMaintenance, .is_called_per_volume = true};

    case kNodeHeartbeat.number:  // A reply that opens a disk is confirmed by its commit, or by the handler.
      return {.request_class = kNodeLiveness, .consistency = kCommitted};
    case kGatewayHeartbeat.number:  // Each action that a reply prompts needs a confirmed call.
      return {.request_class = kGatewayLiveness, .consistency = kConfirmedIfRefused};
    case kCheckCredentials.number:  // The gateway repeats the check in each new term.
      return {.request_class = kPoll, .consistency = kConfirmedIfRefused};
    case kSyncDataKeys.number:    // A committed key stays valid, and the digest shows later ones.
    case kGetClusterView.number:  // Nodes refuse a request that is based on an outdated map.
      return {.request_class = kPoll, .consistency = kCommitted};
    case kGetMapPage.number:  // As for kGetClusterView.
      return {.request_class = kMapPage, .consistency = kCommitted};
    case kGetSweepRecords.number:      // A chunk that a record shows as dead stays dead.
    case kPublishSweepRecords.number:  // The gateway publishes again in each new term.
      return {.request_class = kMaintenance, .consistency = kCommitted};
    default:
      return {};
  }
}

}  // namespace strew
