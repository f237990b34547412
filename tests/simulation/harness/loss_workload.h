// A client that never writes a block concurrently, so that each block has exactly one expected content.
#pragma once

#include "tests/simulation/harness/cluster.h"

namespace strew {

struct ExpectedBlock {
  uint32_t tag = 0;  // Unique for each written block. 0 is zeros.
  bool may_be_lost = false;
  bool was_unreadable = false;  // At the last check.
};

struct ExpectedVolume {
  TestVolume volume;
  std::vector<ExpectedBlock> blocks;
};

// Returns the tag of data that starts with a block of this workload, or else 0.
uint32_t get_block_tag(Bytes data);

class LossWorkload {
 public:
  LossWorkload(SimulatedCluster& cluster, SeededRandom& random) : cluster_(cluster), random_(random) {}

  // Brings up the cluster.
  Result<> start();
  // Sends groups of concurrent small writes, large writes and trims. All must succeed.
  Result<> write_randomly(ExpectedVolume& expected, size_t group_count);
  // Reads each block, which must have its content, or else fail and be allowed to. Updates was_unreadable.
  Result<> check_content(ExpectedVolume& expected);

 private:
  SimulatedProcess& choose_gateway();
  Result<std::unique_ptr<Session>> open_session(SimulatedProcess& gateway, const TestVolume& volume);
  Task<Result<>> write_blocks(Session& session, ExpectedVolume& expected, BlockRange blocks);

  SimulatedCluster& cluster_;
  SeededRandom& random_;
  std::map<std::string, SessionProvider*> providers_;
  uint32_t last_tag_ = 0;
};

}  // namespace strew
