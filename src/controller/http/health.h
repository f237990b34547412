// The cluster's health, and the problems behind it in an operator's terms.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "controller/control_state.h"

namespace strew {

// From best to worst. kOk means that full redundancy is known, not merely that no fault is.
enum class Health : uint8_t { kOk, kDegraded, kReadOnly, kUnavailable };

std::string_view format_as(Health health);

struct HealthReport {
  Health health = Health::kOk;
  // Causes, then their consequences, then notices that leave health kOk. Within each group the worst is first.
  std::vector<std::string> problems;
  size_t fault_count = 0;  // The first this many problems are the reasons why health is not kOk.
  // How many more machines can fail before the worst chunk or journal batch has fewer than 8 fragments. A lower bound.
  size_t tolerated_failure_count = 0;
  bool has_free_space = true;
  bool is_full = false;      // It has no free space, and a purge of the trash would not make room for writes.
  bool is_writable = false;  // Health allows writes, and a gateway reports that it can write.
  // While one of these is false, the field that it names holds the worst case.
  bool is_health_known = true;
  bool is_tolerated_failure_count_known = false;
};

// With kIgnored, a silent gateway is only a notice once no volume is left in its journal.
enum class AbsentClients : uint8_t { kCounted, kIgnored };

HealthReport assess_health(const ControlState& state, AbsentClients absent_clients = AbsentClients::kCounted);

}  // namespace strew
