#include "protocol/key_methods.h"

#include "protocol/gateway_methods.h"
#include "protocol/journal_methods.h"
#include "protocol/membership_methods.h"
#include "protocol/node_methods.h"
#include "protocol/nvme_methods.h"
#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

bool may_gateway_call(uint16_t method_number) {
  switch (method_number) {
    // At nodes.
    case kWriteFragment.number:
    case kReadFragment.number:
    case kReadBlocks.number:
    case kDeleteChunks.number:
    case kAppendSlice.number:
    case kRenewLease.number:
    case kRecoverLane.number:
    case kGetPeerKey.number:
    // At the leader, and some of them through a node.
    case kProbeController.number:
    case kSyncDataKeys.number:
    case kGetClusterView.number:
    case kGetMapPage.number:
    case kOpenJournal.number:
    case kUpdateLanes.number:
    case kGatewayHeartbeat.number:
    case kDecideJournal.number:
    case kListJournalVolumes.number:
    case kLocateVolume.number:
    case kLocateSnapshots.number:
    case kMoveVolumes.number:
    case kSyncSnapshots.number:
    case kPublishSweepRecords.number:
    case kReportDamage.number:
    case kReportLoss.number:
    case kReportClients.number:
    // At gateways.
    case kForward.number:
      return true;
    default:
      return false;
  }
}

// So that a gateway cannot pose as a node or a controller.
bool may_gateway_serve(uint16_t method_number) {
  switch (method_number) {
    case kForward.number:
    case kListChunks.number:
    case kListLossRanges.number:
    case kLocateVolume.number:
    case kLocateSnapshots.number:
    case kCaptureSnapshot.number:
    case kHoldWrites.number:
    case kFlattenVolume.number:
    case kCheckCredentials.number:
    case kListOutdatedHosts.number:
      return true;
    default:
      return false;
  }
}

}  // namespace

wire::KeyReport make_key_report(const ClusterKey& key) {
  const KeySet keys = key.get_keys();
  wire::KeyReport report;
  for (const Secret& secret : keys.list_keys()) report.add_key_ids(compute_key_id(secret));
  report.set_gateway_key_id(std::to_underlying(keys.gateway_key_id));
  return report;
}

GatewayKeyPolicy get_gateway_key_policy() { return {may_gateway_call, may_gateway_serve}; }

}  // namespace strew
