// The handlers of the node methods that address one disk. node.proto states their contracts.
//
// Fragment reads, deletes and measurements need only an open disk. All else waits for its registration, which tells
// the disk of a rollback and of its machine. For writes and lease renewals, a cached registration suffices.
//
// Fragment reads, scrubs, appends and renewals run on the thread of their connection. All else runs on the main thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "chunk/damage_reporter.h"
#include "chunk/fragment_requests.h"
#include "node/disk_set.h"
#include "node/local_fragment_service.h"
#include "rpc/server.h"

namespace strew {

class DiskService : public LocalFragmentService {
 public:
  DiskService(Runtime& runtime, DiskSet& disks, DamageReporter& damage_reporter)
      : runtime_(runtime), disks_(disks), damage_reporter_(damage_reporter) {}

  void add_handlers(RpcServer& server);

  bool has_disk(uint32_t disk_id) const override { return disks_.find_open_disk(DiskId{disk_id}).has_value(); }
  Task<Result<Message<wire::Empty>>> read_fragment(Message<wire::ReadFragmentRequest> request);
  Task<Result<PendingWrite>> start_write(Message<wire::WriteFragmentRequest> request) override;

 private:
  Task<Result<Message<wire::WriteFragmentResponse>>> write_fragment(Message<wire::WriteFragmentRequest> request);
  Task<Result<Message<wire::ReadBlocksResponse>>> read_blocks(Message<wire::ReadBlocksRequest> request);
  Task<Result<Message<wire::ScrubFragmentsResponse>>> scrub_fragments(Message<wire::ScrubFragmentsRequest> request);
  Task<Result<Message<wire::DeleteChunksResponse>>> delete_chunks(Message<wire::DeleteChunksRequest> request);
  Task<Result<Message<wire::FenceRangeResponse>>> fence_range(Message<wire::FenceRangeRequest> request);
  Task<Result<Message<wire::Empty>>> drop_fragments(Message<wire::DropFragmentsRequest> request);
  Task<Result<Message<wire::MeasureRangesResponse>>> measure_ranges(Message<wire::MeasureRangesRequest> request);
  Task<Result<Message<wire::AppendSliceResponse>>> append_slice(Message<wire::AppendSliceRequest> request);
  Task<Result<Message<wire::RenewLeaseResponse>>> renew_lease(Message<wire::RenewLeaseRequest> request);
  Task<Result<Message<wire::RecoverLaneResponse>>> recover_lane(Message<wire::RecoverLaneRequest> request);
  Task<Result<Disk*>> find_readable_disk(DiskId id);
  Task<Result<StoredBlocks>> read_runs(Disk& disk, const Message<wire::ReadFragmentRequest>& request,
                                       const wire::ChunkId& chunk);
  Task<> read_client_run(Disk& disk, const FragmentRun& run, const bool* is_cancelled, Result<StoredBlocks>& stored);
  Task<> report_unreadable_fragment(ChunkId id, uint32_t fragment_index);
  Task<Result<Disk*>> find_lane_member(const wire::LaneTarget& target);
  Result<Disk*> check_lane_member(const wire::LaneTarget& target) const;

  Runtime& runtime_;
  DiskSet& disks_;
  DamageReporter& damage_reporter_;
  // By thread index. A Disk is never destroyed, so a thread asks the main thread for it only once.
  std::array<absl::flat_hash_map<DiskId, Disk*>, kMaxThreadCount> known_disks_;
};

}  // namespace strew
