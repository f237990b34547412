// The ordering and quorum rules of the control log. tests/model/control_log.pml checks them.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>
#include <string>

#include "base/units.h"
#include "protocol/control_log.pb.h"

namespace strew {

inline constexpr size_t kHolderCount = 12;
// One more than the machines that may be lost together with etcd.
inline constexpr size_t kHolderWriteQuorum = 5;
inline constexpr size_t kHolderReadQuorum = kHolderCount - kHolderWriteQuorum + 1;
// The most for which two read quorums intersect. The write quorum grows with the holders, so that any 7 may be down.
inline constexpr size_t kMaxHolderCount = 2 * kHolderReadQuorum - 1;
inline constexpr size_t kMaxControlRecordBytes = 3 * kMiB;
// An idle leader learns this soon that a holder has restarted, failed or been fenced.
inline constexpr Duration kSessionCheckInterval = 500ms;
// A holder accepts no writer of another history until this long after its leader's last append or session check.
inline constexpr Duration kLiveLeaderTimeout = 2 * kSessionCheckInterval + 100ms;

bool is_before(const wire::ControlPosition& first, const wire::ControlPosition& second);
bool is_same_position(const wire::ControlPosition& first, const wire::ControlPosition& second);

// Returns the smallest number of holders, at least kHolderWriteQuorum, that intersects every read quorum.
size_t get_holder_write_quorum(size_t holder_count);
// Returns the current and the previous holders.
std::set<std::string> list_holder_disks(const wire::ControlHolders& holders);
// Returns the highest value that a write quorum has reached. Precondition: there are holders.
uint64_t get_write_quorum_value(const wire::ControlHolders& holders,
                                absl::FunctionRef<uint64_t(const std::string& disk)> get_value);
// Returns whether the included disks intersect every write quorum and every other read quorum.
bool is_read_quorum(const wire::ControlHolders& holders, absl::FunctionRef<bool(const std::string& disk)> is_included);

}  // namespace strew
