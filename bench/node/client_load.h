// The gateways of a cluster as one node sees them: Poisson arrivals of appends, renewals and small reads, on one
// connection and one lane for each gateway. A latency counts from the time at which the request was due.
//
// One thread sends about 50,000 requests per second at most, so the gateways are divided among the latency threads.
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

  // The gateways of a shard are those whose index is congruent to its own.
  size_t count_shards() const { return std::max<size_t>(1, context_.runtime.get_latency_thread_count()); }
  Thread& get_shard_thread(size_t shard_index) const;
  Task<> open_shard_connections(size_t shard_index);
  Task<Measurement> send_shard_requests(size_t shard_index, uint32_t second_count, Rates rates);
  Task<> append_slice(size_t gateway_index, size_t batch_bytes);
  Task<> renew_lease(size_t gateway_index);

  DriverContext& context_;
  SourceLoad& sources_;
  std::deque<Gateway> gateways_;
  Buffer slice_content_;
};

}  // namespace strew::node_bench
