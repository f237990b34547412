// One run of the load generator: connects, starts the workers, prints progress, and saves the state and the report.
#pragma once

#include "load/worker.h"

namespace strew::load {

struct RunSettings {
  std::vector<std::string> volumes;  // Each is a comma-separated list of URIs of the same volume.
  WorkerSettings worker;
  uint32_t thread_count = 2;
  size_t active_volume_count = SIZE_MAX;
  double duration_seconds = 0;  // 0 is unlimited.
  uint64_t span_bytes = 0;      // The prefix of each volume that is used. 0 is the whole volume.
  uint64_t seed = 0;
  bool are_clones = false;  // The state file has one volume, whose content every volume starts with.
  std::string state_path;
  std::string report_path;
};

enum class ExitCode { kSuccess = 0, kWrongRead = 1, kSetupError = 2, kRequestErrors = 3 };

// Must be called on the only thread. SIGINT and SIGTERM end the run; SIGUSR1 starts and SIGUSR2 ends a marked interval.
Result<ExitCode> run_load(const RunSettings& settings);

}  // namespace strew::load
