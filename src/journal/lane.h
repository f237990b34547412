// One lane of an open journal: 12 disks, and what the journal's owner knows about their health.
#pragma once

#include <array>
#include <optional>
#include <tuple>

#include "chunk/cluster_view.h"
#include "protocol/node.pb.h"
#include "protocol/records.pb.h"

namespace strew {

// The healthy machines, whether the lane is undamaged and within the rack limit, and the disks that are not slow. It
// compares greater for a better lane.
using LaneQuality = std::tuple<size_t, bool, size_t>;
inline constexpr LaneQuality kBestLaneQuality(kFragmentCount, true, kFragmentCount);

// A reading of a member's clock.
struct MemberTime {
  explicit MemberTime(const wire::RenewLeaseResponse& reply) : open_id(reply.open_id()), clock_ns(reply.clock_ns()) {}

  uint64_t open_id;
  uint64_t clock_ns;
};

struct Lane {
  struct Member {
    // Requires the same view in every call.
    const wire::DiskInfo* find_disk(const ClusterView& view) const {
      if (cached_disk == nullptr) cached_disk = view.find_disk(DiskId{target.disk()});
      return cached_disk;
    }
    // Whether the owner's lease had not expired by this member's clock at that time.
    bool is_within_lease(MemberTime time) const;

    wire::LaneTarget target;
    mutable const wire::DiskInfo* cached_disk = nullptr;
    TimePoint unhealthy_until;
    uint64_t outstanding_bytes = 0;
    uint32_t outstanding_renewal_count = 0;
    // The outcome of the latest renewal that has ended, and when that one was sent.
    bool is_reachable = false;
    TimePoint probe_time = TimePoint::min();
    // When it was last the cause of a hedged confirmation.
    TimePoint hedge_time = TimePoint::min();
    std::optional<MemberTime> latest_time;  // From the latest reply to a probe.
    std::optional<MemberTime> lease_start;  // Was read before a probe was sent that gave a lease.
    uint64_t open_id = 0;
    bool is_damaged = false;             // As in RenewLeaseResponse.
    uint64_t start_id = 0;               // As last seen in the view.
    uint64_t reopened_end_sequence = 0;  // The disk has been opened again since the batches below this were sent.
  };

  // A batch that is sent without this can be neither acknowledged nor, perhaps, discarded by a takeover.
  bool has_write_quorum() const;
  bool has_damaged_member() const;
  // Counts the distinct machines of the members that are up and have not failed a request recently.
  size_t count_healthy(const ClusterView& view, TimePoint now) const;
  size_t count_fast(const ClusterView& view) const;
  // Counts the members that must not be depended on: failed, draining, damaged or rolled back, or sharing a machine.
  size_t count_failed(const ClusterView& view) const;
  // Counts the members that neither this process nor the controller reaches.
  size_t count_unavailable(const ClusterView& view) const;

  LaneId id{};
  std::array<Member, kFragmentCount> members;
  uint64_t end_sequence = 0;       // Above every batch that was sent on the lane.
  uint64_t probed_truncation = 0;  // All members have been told of it.
  bool is_probe_skipped = false;   // In the current interval.
  bool exceeds_rack_limit = false;
};

// Requires a lane with 12 members.
wire::LaneTarget make_lane_target(uint64_t journal, const wire::Lane& lane, size_t index);

}  // namespace strew
