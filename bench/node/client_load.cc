#include "bench/node/client_load.h"

#include "protocol/node_methods.h"

namespace strew::node_bench {
namespace {

constexpr size_t kSliceHeaderBytes = 64;
constexpr uint64_t kSlicesPerTruncation = 32;
constexpr size_t kMaxConcurrentHandshakes = 16;
// The client data in the batches of the cloud load at 190 IOPS per gateway, and the frequency of each size. A batch
// without data is a marker, or the index change of a write that went straight into a chunk.
constexpr std::array<size_t, 9> kBatchKib{0, 4, 8, 12, 16, 32, 64, 128, 256};
constexpr std::array<double, 9> kBatchWeights{55, 45, 18, 7, 8, 6, 7, 5, 2.6};

// A batch of one block is copied into every slice.
constexpr size_t get_slice_bytes(size_t batch_bytes) {
  return kSliceHeaderBytes + (batch_bytes == kBlockBytes ? batch_bytes : batch_bytes / kDataFragmentCount);
}

template <typename Request>
Request make_lane_request(size_t gateway_index) {
  Request request;
  request.mutable_target()->set_disk(1 + gateway_index % kDiskCount);
  request.mutable_target()->set_lane(1 + gateway_index);
  request.mutable_target()->set_journal(1 + gateway_index);
  return request;
}

}  // namespace

ClientLoad::ClientLoad(DriverContext& context, SourceLoad& sources, uint32_t connection_count)
    : context_(context),
      sources_(sources),
      slice_content_(generate_random_bytes(get_slice_bytes(kBatchKib.back() * kKiB), 1)) {
  const RpcSettings settings = add_missing_link(context.runtime, {});
  while (gateways_.size() < connection_count) gateways_.emplace_back(context, settings);
}

Thread& ClientLoad::get_shard_thread(size_t shard_index) const {
  Runtime& runtime = context_.runtime;
  return runtime.get_thread(runtime.get_latency_thread_count() == 0 ? 0 : kFirstLatencyThreadIndex + shard_index);
}

Task<> ClientLoad::open_connections() {
  for (size_t index = 0; index < count_shards(); ++index) {
    co_await get_shard_thread(index).run([=, this] { return open_shard_connections(index); });
  }
}

Task<> ClientLoad::open_shard_connections(size_t shard_index) {
  TaskScope scope(co_await get_executor());
  for (size_t index = shard_index; index < gateways_.size(); index += count_shards()) {
    co_await scope.join(kMaxConcurrentHandshakes - 1);
    scope.spawn(append_slice(index, 0));
  }
  co_await scope.join();
}

Task<> ClientLoad::append_slice(size_t gateway_index, size_t batch_bytes) {
  Gateway& gateway = gateways_[gateway_index];
  auto request = make_lane_request<wire::AppendSliceRequest>(gateway_index);
  request.set_sequence(gateway.next_sequence++);
  request.set_truncation((std::max<uint64_t>(request.sequence() / kSlicesPerTruncation, 1) - 1) * kSlicesPerTruncation);
  const Buffer slice = slice_content_.slice(0, get_slice_bytes(batch_bytes));
  get_value_or_abort(co_await gateway.rpc.call(kAppendSlice, context_.node_address, request,
                                               {.timeout = kCallTimeout, .payload = {slice}}));
}

Task<> ClientLoad::renew_lease(size_t gateway_index) {
  get_value_or_abort(co_await gateways_[gateway_index].rpc.call(
      kRenewLease, context_.node_address, make_lane_request<wire::RenewLeaseRequest>(gateway_index),
      {.timeout = kCallTimeout}));
}

Task<ClientLoad::Measurement> ClientLoad::send_requests(uint32_t second_count, Rates rates) {
  std::vector<Task<Measurement>> shards;
  for (size_t index = 0; index < std::min(count_shards(), gateways_.size()); ++index) {
    shards.push_back(
        get_shard_thread(index).run([=, this] { return send_shard_requests(index, second_count, rates); }));
  }
  Measurement total{Latencies(second_count), Latencies(second_count), Latencies(second_count)};
  for (const Measurement& shard : co_await await_all(std::move(shards))) {
    for (const auto kind : {&Measurement::appends, &Measurement::renewals, &Measurement::reads}) {
      for (size_t second = 0; second < second_count; ++second) {
        std::ranges::copy((shard.*kind)[second], std::back_inserter((total.*kind)[second]));
      }
    }
  }
  co_return total;
}

Task<ClientLoad::Measurement> ClientLoad::send_shard_requests(size_t shard_index, uint32_t second_count, Rates rates) {
  Runtime& runtime = context_.runtime;
  std::mt19937_64 random(runtime.generate_random());
  const size_t gateway_count = divide_rounding_up(gateways_.size() - shard_index, count_shards());
  const double share = static_cast<double>(gateway_count) / static_cast<double>(gateways_.size());
  std::exponential_distribution gap_seconds(
      share * (rates.appends_per_second + rates.renewals_per_second + rates.reads_per_second));
  std::discrete_distribution<size_t> batch_size_indexes(kBatchWeights.begin(), kBatchWeights.end());
  enum Kind : uint8_t { kAppend, kRenewal, kRead };
  std::discrete_distribution<int> kinds{rates.appends_per_second, rates.renewals_per_second, rates.reads_per_second};
  Measurement measurement{Latencies(second_count), Latencies(second_count), Latencies(second_count)};
  const TimePoint start_time = runtime.now();
  const auto time_request = [&](Task<> request, Latencies& latencies, Duration offset) -> Task<> {
    co_await request;
    latencies[offset / 1s].push_back(runtime.now() - start_time - offset);
  };
  TaskScope requests(co_await get_executor());
  for (Duration offset{}; offset < second_count * 1s;
       offset += std::chrono::round<Duration>(gap_seconds(random) * 1s)) {
    if (const Duration delay = start_time + offset - runtime.now(); delay > 0s) co_await sleep_for(delay);
    const size_t gateway_index = shard_index + random() % gateway_count * count_shards();
    switch (static_cast<Kind>(kinds(random))) {
      case kAppend:
        requests.spawn(time_request(append_slice(gateway_index, kBatchKib[batch_size_indexes(random)] * kKiB),
                                    measurement.appends, offset));
        break;
      case kRenewal:
        requests.spawn(time_request(renew_lease(gateway_index), measurement.renewals, offset));
        break;
      case kRead:
        requests.spawn(time_request(sources_.read_as_client(gateways_[gateway_index].rpc), measurement.reads, offset));
        break;
    }
  }
  co_await requests.join();
  co_return measurement;
}

}  // namespace strew::node_bench
