// What the loads of the node benchmark share. Any failed request or wrong byte ends the program.
#pragma once

#include <random>

#include "chunk/codec/chunk_codec.h"
#include "protocol/common.pb.h"
#include "rpc/client.h"
#include "runtime/thread.h"

namespace strew::node_bench {

// The node's disks have the IDs from 1 to this.
inline constexpr uint32_t kDiskCount = 12;
inline constexpr uint32_t kNodeMachine = 1;
inline constexpr uint16_t kChunkBlockCount = 4 * kMiB / kBlockBytes;
inline constexpr wire::TrafficClass kRepairClass = wire::TRAFFIC_REPAIR_1_LOST;
inline constexpr Duration kCallTimeout = 60s;

inline std::string get_loopback_address(size_t port) { return fmt::format("127.0.0.1:{}", port); }

template <typename T>
T get_value_or_abort(Result<T> result, std::source_location location = std::source_location::current()) {
  if (!result) abort_on_violation(result.error().message, location);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

inline Buffer generate_random_bytes(size_t size, uint64_t seed) {
  const Buffer words = Buffer::allocate(round_up(size, sizeof(uint64_t)));
  std::generate_n(reinterpret_cast<uint64_t*>(words.data()), words.size() / sizeof(uint64_t), std::mt19937_64(seed));
  return words.slice(0, size);
}

// The repair reads of one direction.
struct RepairFlow {
  // A machine in a rebuild sends as much as it receives, so neither direction may take the other's processor time.
  Task<> wait_for_flow(const RepairFlow& opposite) const {
    constexpr uint64_t kMaxLeadBytes = 128 * kMiB;
    while (total_bytes > opposite.total_bytes + kMaxLeadBytes && !is_stopping) co_await sleep_for(5ms);
  }

  std::atomic<uint64_t> total_bytes = 0;
  std::atomic<bool> is_stopping = false;
};

struct DriverContext {
  // Runs function(index) for each index below count, on the bulk threads.
  template <std::invocable<uint32_t> Function>
  Task<> run_in_parallel(uint32_t count, Function function) const {
    TaskScope scope(runtime);
    for (uint32_t index = 0; index < count; ++index) {
      scope.spawn(runtime.get_thread(1 + index % runtime.get_bulk_thread_count()).run([=] { return function(index); }));
    }
    co_await scope.join();
  }

  Runtime& runtime;
  ClusterKey key;
  std::string node_address;
  Code code;
  // The peers share one link scheduler. It then measures a busy link, as each real peer's would.
  RpcSettings peer_settings = add_missing_link(runtime, {});
  RepairFlow inbound{};  // To the node.
  RepairFlow outbound{};
};

}  // namespace strew::node_bench
