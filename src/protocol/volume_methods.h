// The RPC methods of volume_service.proto, which states their contracts.
#pragma once

#include "protocol/records.pb.h"
#include "protocol/volume_service.pb.h"
#include "rpc/message.h"

namespace strew {

inline constexpr Method<wire::PublishSweepRecordsRequest, wire::Empty> kPublishSweepRecords{202};
inline constexpr Method<wire::ListJournalVolumesRequest, wire::ListJournalVolumesResponse> kListJournalVolumes{208};
inline constexpr Method<wire::LocateVolumeRequest, wire::LocateVolumeResponse> kLocateVolume{209};
inline constexpr Method<wire::MoveVolumesRequest, wire::MoveVolumesResponse> kMoveVolumes{210};
inline constexpr Method<wire::SyncSnapshotsRequest, wire::SyncSnapshotsResponse> kSyncSnapshots{220};
inline constexpr Method<wire::ReportLossRequest, wire::VolumeRecord> kReportLoss{225};
inline constexpr Method<wire::CheckCredentialsRequest, wire::CheckCredentialsResponse> kCheckCredentials{230};
inline constexpr Method<wire::ReportClientsRequest, wire::Empty> kReportClients{260};
inline constexpr Method<wire::LocateSnapshotsRequest, wire::LocateSnapshotsResponse> kLocateSnapshots{350};

}  // namespace strew
