#include "controller/control_log/history_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <vector>

#include "protocol/control_lineage.h"
#include "protocol/control_log.h"

namespace strew {
namespace {

constexpr size_t kMaxListedAddressCount = kMaxHolderCount;

using CopyList = std::vector<const HolderCopy*>;

CopyList select_copies(std::span<const HolderCopy> copies, absl::FunctionRef<bool(const HolderCopy&)> is_selected) {
  CopyList selected;
  for (const HolderCopy& copy : copies) {
    if (is_selected(copy)) selected.push_back(&copy);
  }
  return selected;
}

bool has_disk(const CopyList& copies, const std::string& disk) {
  return std::ranges::count(copies, disk, &HolderCopy::disk) != 0;
}

ControlHistory get_state_history(const wire::ControlLogStatus& status) {
  return get_term_history(status.position().term(), status.lineage());
}

std::string describe_history(const wire::ControlLogStatus& newest, std::span<const HolderCopy> copies) {
  const ControlHistory history = get_state_history(newest);
  std::set<std::string_view> addresses;
  for (const HolderCopy& copy : copies) {
    if (get_state_history(copy.status).matches(history) && addresses.size() < kMaxListedAddressCount) {
      addresses.insert(copy.address);
    }
  }
  return fmt::format("epoch {} with ID {:016x} up to control version {}, {}", history.epoch, history.id,
                     newest.position().version(),
                     addresses.empty() ? "in etcd" : fmt::format("at {}", fmt::join(addresses, " ")));
}

// Returns the newest copy of another history that has been in use, or null.
const HolderCopy* find_conflicting_copy(const wire::ControlLogStatus& source, std::span<const HolderCopy> copies) {
  const CopyList divergent = select_copies(copies, [&](const auto& copy) { return !is_ancestor(copy.status, source); });
  const auto count_divergent = [&](const std::string& disk) { return has_disk(divergent, disk) ? 1 : 0; };
  for (const HolderCopy* copy : divergent) {
    if (get_write_quorum_value(copy->status.holders(), count_divergent) != 0) return copy;
  }
  const ControlHistory history = get_state_history(source);
  const CopyList unaware = select_copies(copies, [&](const HolderCopy& copy) {
    const ControlHistory writer_history = get_writer_history(copy.status.writer());
    return writer_history.epoch <= history.epoch && !writer_history.matches(history);
  });
  return is_read_quorum(source.holders(), std::bind_front(has_disk, unaware)) ? unaware.front() : nullptr;
}

}  // namespace

Result<> check_single_history(const wire::ControlLogStatus& source, std::span<const HolderCopy> copies) {
  const HolderCopy* conflicting = find_conflicting_copy(source, copies);
  if (conflicting == nullptr) return {};
  return make_error(ErrorCode::kConflict,
                    "the control state has two histories: {}; and {}. One was recovered on copies of the disks, or by "
                    "force: detach the disks of the history that you do not want, and restart their nodes",
                    describe_history(conflicting->status, copies), describe_history(source, copies));
}

}  // namespace strew
