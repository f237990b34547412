// One simulation in which the seed chooses the cluster, the workload and the faults.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "base/result.h"

namespace strew {

struct RandomRunSettings {
  bool is_logging_enabled = false;
  std::set<std::string> excluded_fault_kinds;
  // Multiplies the number of faults, and divides the time between them.
  uint32_t fault_density = 1;
};

struct RunReport {
  Result<> result;
  uint64_t trace_hash = 0;
  double simulated_seconds = 0;
  std::map<std::string, uint64_t> event_counts;
};

class Simulator;
RunReport make_run_report(Result<> result, Simulator& simulator);

// A run that passes has completed at least 1,000 requests and 5 faults.
RunReport run_random_simulation(uint64_t seed, const RandomRunSettings& settings = {});

}  // namespace strew
