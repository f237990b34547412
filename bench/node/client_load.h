// The gateways of a cluster as one node sees them: Poisson arrivals of unbatched appends and small reads, on one
// connection and one lane for each gateway. A latency counts from the time at which the request was due.
#pragma once

#include <deque>

#include "bench/node/source_load.h"

namespace strew::node_bench {

class ClientLoad {
 public:
  // By the second in which the request was due.
  using Latencies = std::vector<std::vector<Duration>>;
  struct Measurement {
    Latencies appends;
    Latencies reads;
  };

  ClientLoad(DriverContext& context, SourceLoad& sources, uint32_t connection_count);

  Task<> open_connections();
  Task<Measurement> send_requests(uint32_t second_count, double appends_per_second, double reads_per_second);

 private:
  struct Gateway {
    Gateway(const DriverContext& context, const RpcSettings& settings) : rpc(context.runtime, context.key, settings) {}

    RpcClient rpc;
    uint64_t next_sequence = 0;
  };

  Task<> append_slice(size_t gateway_index);

  DriverContext& context_;
  SourceLoad& sources_;
  std::deque<Gateway> gateways_;
  Buffer slice_content_ = generate_random_bytes(kBlockBytes, 1);
};

}  // namespace strew::node_bench
