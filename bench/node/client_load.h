// The gateways of a cluster as one node sees them: Poisson arrivals of appends, renewals and small reads, on one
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
    Latencies renewals;
    Latencies reads;
  };

  struct Rates {
    double appends_per_second;
    double renewals_per_second;
    double reads_per_second;
  };

  ClientLoad(DriverContext& context, SourceLoad& sources, uint32_t connection_count);

  Task<> open_connections();
  Task<Measurement> send_requests(uint32_t second_count, Rates rates);

 private:
  struct Gateway {
    Gateway(const DriverContext& context, const RpcSettings& settings) : rpc(context.runtime, context.key, settings) {}

    RpcClient rpc;
    uint64_t next_sequence = 0;
  };

  Task<> append_slice(size_t gateway_index);
  Task<> renew_lease(size_t gateway_index);

  DriverContext& context_;
  SourceLoad& sources_;
  std::deque<Gateway> gateways_;
  Buffer slice_content_;
  std::mt19937_64 random_{context_.runtime.generate_random()};
  std::discrete_distribution<size_t> batch_size_indexes_;
};

}  // namespace strew::node_bench
