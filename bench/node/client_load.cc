#include "bench/node/client_load.h"

#include "protocol/node_methods.h"

namespace strew::node_bench {
namespace {

constexpr size_t kSliceHeaderBytes = 64;
constexpr uint64_t kSlicesPerTruncation = 32;
constexpr size_t kMaxConcurrentHandshakes = 16;

}  // namespace

ClientLoad::ClientLoad(DriverContext& context, SourceLoad& sources, uint32_t connection_count)
    : context_(context), sources_(sources) {
  const RpcSettings settings = add_missing_link(context.runtime, {});
  while (gateways_.size() < connection_count) gateways_.emplace_back(context, settings);
}

Task<> ClientLoad::open_connections() {
  TaskScope scope(context_.runtime);
  for (size_t index = 0; index < gateways_.size(); ++index) {
    co_await scope.join(kMaxConcurrentHandshakes - 1);
    scope.spawn(append_slice(index));
  }
  co_await scope.join();
}

// The slice is that of one write of 4 to 16 KiB.
Task<> ClientLoad::append_slice(size_t gateway_index) {
  Gateway& gateway = gateways_[gateway_index];
  wire::AppendSliceRequest request;
  request.mutable_target()->set_disk(1 + gateway_index % kDiskCount);
  request.mutable_target()->set_lane(1 + gateway_index);
  request.mutable_target()->set_journal(1 + gateway_index);
  request.set_sequence(gateway.next_sequence++);
  request.set_truncation((std::max<uint64_t>(request.sequence() / kSlicesPerTruncation, 1) - 1) * kSlicesPerTruncation);
  const size_t write_bytes = (1 + context_.runtime.generate_random() % 4) * kBlockBytes;
  const Buffer slice = slice_content_.slice(0, kSliceHeaderBytes + write_bytes / kDataFragmentCount);
  get_value_or_abort(co_await gateway.rpc.call(kAppendSlice, context_.node_address, request,
                                               {.timeout = kCallTimeout, .payload = {slice}}));
}

Task<ClientLoad::Measurement> ClientLoad::send_requests(uint32_t second_count, double appends_per_second,
                                                        double reads_per_second) {
  Runtime& runtime = context_.runtime;
  std::mt19937_64 random(runtime.generate_random());
  std::exponential_distribution gap_seconds(appends_per_second + reads_per_second);
  std::bernoulli_distribution is_read(reads_per_second / (appends_per_second + reads_per_second));
  Measurement measurement{Latencies(second_count), Latencies(second_count)};
  const TimePoint start_time = runtime.now();
  const auto time_request = [&](Task<> request, Latencies& latencies, Duration offset) -> Task<> {
    co_await request;
    latencies[offset / 1s].push_back(runtime.now() - start_time - offset);
  };
  TaskScope requests(runtime);
  for (Duration offset{}; offset < second_count * 1s;
       offset += std::chrono::round<Duration>(gap_seconds(random) * 1s)) {
    if (const Duration delay = start_time + offset - runtime.now(); delay > 0s) co_await sleep_for(delay);
    const size_t gateway_index = random() % gateways_.size();
    requests.spawn(is_read(random)
                       ? time_request(sources_.read_as_client(gateways_[gateway_index].rpc), measurement.reads, offset)
                       : time_request(append_slice(gateway_index), measurement.appends, offset));
  }
  co_await requests.join();
  co_return measurement;
}

}  // namespace strew::node_bench
