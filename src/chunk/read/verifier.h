// Checks volumes against what the disks hold. It is right while clients, GC and repair run.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "placement/ids.h"
#include "protocol/controller_client.h"

namespace strew {

struct VerifyReport {
  static constexpr size_t kMaxListedProblems = 100;

  void add_problem(std::string problem);
  // Adds the report of another shard.
  void merge(const VerifyReport& other);

  uint64_t listed_chunk_count = 0;    // Grows as volumes are listed.
  uint64_t verified_chunk_count = 0;  // Those with 12 valid, consistent fragments on 12 machines.
  uint64_t dropped_chunk_count = 0;   // Those that their volume dropped before they were verified.
  uint64_t damaged_chunk_count = 0;
  uint64_t read_bytes = 0;
  uint64_t problem_count = 0;         // Verification succeeded if this is 0.
  std::vector<std::string> problems;  // The first kMaxListedProblems.
};

struct VerifierSettings {
  // Only the chunks whose position is shard_index modulo shard_count are verified. A caller with several threads gives
  // each of them all the volumes and one shard, or some of the volumes and the default.
  uint32_t shard_index = 0;
  uint32_t shard_count = 1;
  size_t concurrent_chunk_count = 8;
  size_t concurrent_volume_count = 16;
  // How long to wait for a controller, and for a gateway that serves a volume.
  Duration locate_timeout = 30s;
  Duration read_timeout = 30s;
  // A chunk that fails is checked again this often, against a fresh map and chunk list.
  uint32_t recheck_count = 2;
  Duration recheck_delay = 1s;
  // Whether the damaged fragments are reported to the controller, which repairs them.
  bool reports_damage = false;
  // Called with the report so far, after each chunk.
  std::function<void(const VerifyReport&)> report_progress;
};

// A volume that is deleted meanwhile is skipped. One whose chunks cannot be listed is a problem.
Task<VerifyReport> verify_volumes(Runtime& runtime, RpcClient& rpc, ControllerClient& controller,
                                  std::vector<VolumeId> volumes, VerifierSettings settings = {});

}  // namespace strew
