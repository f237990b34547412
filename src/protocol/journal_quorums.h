// How many members of a lane confirm a read, and how many a takeover fences. The two sets always intersect.
//
// A removed disk may only be cut off, together with the owner, so it is not fenced. A lane that lacks the fence quorum
// is given up only when all its other members are removed, by which the operator declares the fault bound exceeded.
// Should all those removals be wrong, the lease remains: the takeover denies it and lets it expire, and without it a
// read needs kLeaseQuorum members. The owner and each member time it on their own clocks, and one of them suffices.
#pragma once

#include "erasure/geometry.h"
#include "protocol/records.pb.h"

namespace strew {

// A lease starts when a renewal is sent that kLeaseQuorum members of one lane accept.
inline constexpr Duration kLeaseDuration = 3s;
inline constexpr size_t kLeaseQuorum = 8;
// A node reports each renewal for this long, and the leader replaces no silent owner whose renewals are reported.
inline constexpr Duration kRenewalReportPeriod = 1s;
// A lane with this many fenced members gives no lease.
inline constexpr size_t kLeaseFenceQuorum = kFragmentCount + 1 - kLeaseQuorum;

// For a new journal. It is the least that lets a takeover proceed with 4 unresponsive members.
inline constexpr uint32_t kConfirmationQuorum = 5;
// For a journal of batch formats 1 to 3, whose record has no quorum.
inline constexpr uint32_t kLegacyConfirmationQuorum = 8;

inline size_t get_confirmation_quorum(const wire::JournalRecord& record) {
  return record.confirmation_quorum() == 0 ? kLegacyConfirmationQuorum : record.confirmation_quorum();
}

// A lane with this many fenced members can neither confirm a read nor give a batch its write quorum.
inline size_t get_fence_quorum(const wire::JournalRecord& record) {
  return kFragmentCount + 1 - get_confirmation_quorum(record);
}

static_assert(kConfirmationQuorum <= kLeaseQuorum && kLegacyConfirmationQuorum <= kLeaseQuorum &&
              kLeaseQuorum <= kWriteQuorum);

}  // namespace strew
