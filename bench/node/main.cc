// Plays the controller, the peers and the gateways of one node. bench/single_node.py starts it with its options as
// JSON. It measures twice: clients alone, then clients and repair. A measurement prints three lines of JSON: an empty
// one at its start, the totals at its end, and the latencies.
#include <iostream>
#include <nlohmann/json.hpp>

#include "bench/node/client_load.h"
#include "bench/node/target_load.h"
#include "cli/allocation/block_cache.h"
#include "cli/allocator.h"
#include "cli/key_file.h"
#include "protocol/membership_methods.h"
#include "protocol/node_methods.h"
#include "runtime/emulation/control_file.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/process_setup.h"

namespace strew::node_bench {
namespace {

using nlohmann::json;

// The threads that time the clients' requests poll, so that their own wake-ups add no latency.
constexpr Duration kBusyPollTime = 500us;

void print_line(const json& value) { std::cout << value << '\n' << std::flush; }

double get_quantile_ms(std::vector<Duration> latencies, double quantile) {
  if (latencies.empty()) return 0;
  std::ranges::sort(latencies);
  return 1000 *
         to_seconds(latencies[static_cast<size_t>(std::ceil(quantile * static_cast<double>(latencies.size()))) - 1]);
}

json summarize_latencies(const ClientLoad::Latencies& seconds) {
  std::vector<Duration> all;
  double max_p99_ms = 0;
  for (const std::vector<Duration>& second : seconds) {
    all.insert(all.end(), second.begin(), second.end());
    max_p99_ms = std::max(max_p99_ms, get_quantile_ms(second, 0.99));
  }
  return {{"count", all.size()},
          {"p50_ms", get_quantile_ms(all, 0.5)},
          {"p99_ms", get_quantile_ms(all, 0.99)},
          {"worst_second_p99_ms", max_p99_ms},
          {"max_ms", get_quantile_ms(all, 1)}};
}

class NodeDriver {
 public:
  NodeDriver(Runtime& runtime, const json& options)
      : options_(options),
        context_{
            runtime,
            {get_value_or_abort(read_key_file(options.at("key_file").get<std::string>())).active, Encryption::kNever},
            options.at("node_address"),
            options.at("code") == "clay" ? Code::kClay : Code::kReedSolomon} {}

  Task<> run_measurements() {
    controller_.add_handler(kNodeHeartbeat, std::bind_front(&NodeDriver::handle_heartbeat, this));
    get_value_or_abort(controller_.listen(options_.at("controller_address")));
    co_await targets_.encode_chunks();
    co_await wait_for_registration();
    co_await sources_.write_fragments();
    const auto control = get_value_or_abort(ControlFile::open(options_.at("emulation_file")));
    control->get_disk_bandwidth() = options_.at("disk_bandwidth").get<uint64_t>();
    control->get_link_bandwidth() = options_.at("link_bandwidth").get<uint64_t>();
    co_await clients_.open_connections();
    co_await measure_phase(options_.at("baseline_seconds"));

    TaskScope repair(context_.runtime);
    repair.spawn(sources_.run_repair_reads());
    repair.spawn(targets_.run_repairs());
    while (!targets_.has_rebuilt_each_range()) co_await send_client_requests(1);
    co_await measure_phase(options_.at("seconds"));
    context_.inbound.is_stopping = context_.outbound.is_stopping = true;
    co_await repair.join();
  }

 private:
  Task<Result<Message<wire::NodeHeartbeatResponse>>> handle_heartbeat(Message<wire::NodeHeartbeatRequest> request) {
    Message<wire::NodeHeartbeatResponse> response;
    response.body.set_cluster_id("node benchmark");
    response.body.set_machine(kNodeMachine);
    response.body.set_next_lane(1);
    for (const wire::NodeHeartbeatRequest::Disk& disk : request.body.disks()) {
      if (disk.uuid().empty()) continue;
      wire::NodeHeartbeatResponse::Disk& entry = *response.body.add_disks();
      entry.set_uuid(disk.uuid());
      entry.set_id(disk_ids_.try_emplace(disk.uuid(), disk_ids_.size() + 1).first->second);
    }
    co_return response;
  }

  // Only a registered disk renews a lease.
  Task<> wait_for_registration() {
    const TimePoint deadline = context_.runtime.now() + kCallTimeout;
    for (uint32_t disk_id = 1; disk_id <= kDiskCount;) {
      wire::RenewLeaseRequest request;
      request.mutable_target()->set_disk(disk_id);
      request.mutable_target()->set_lane(disk_id);
      const auto reply = co_await rpc_.call(kRenewLease, context_.node_address, request);
      if (reply || context_.runtime.now() > deadline) {
        get_value_or_abort(reply);
        ++disk_id;
      } else {
        co_await sleep_for(50ms);
      }
    }
  }

  Task<ClientLoad::Measurement> send_client_requests(uint32_t second_count) {
    return clients_.send_requests(second_count,
                                  {options_.at("append_rate"), options_.at("renewal_rate"), options_.at("read_rate")});
  }

  Task<> measure_phase(uint32_t second_count) {
    co_await send_client_requests(options_.at("warmup_seconds"));
    print_line(json::object());
    const TimePoint start_time = context_.runtime.now();
    const uint64_t inbound_start = context_.inbound.total_bytes;
    const uint64_t outbound_start = context_.outbound.total_bytes;
    const ClientLoad::Measurement latencies = co_await send_client_requests(second_count);
    print_line({{"seconds", to_seconds(context_.runtime.now() - start_time)},
                {"inbound_bytes", context_.inbound.total_bytes - inbound_start},
                {"outbound_bytes", context_.outbound.total_bytes - outbound_start}});
    print_line({{"appends", summarize_latencies(latencies.appends)},
                {"renewals", summarize_latencies(latencies.renewals)},
                {"reads", summarize_latencies(latencies.reads)}});
  }

  const json& options_;
  DriverContext context_;  // The node's setting decides whether connections are encrypted.
  SourceLoad sources_{context_, options_.at("fragments_per_disk")};
  TargetLoad targets_{context_, options_.at("chunks_per_range"), options_.at("first_helper_port")};
  ClientLoad clients_{context_, sources_, options_.at("connections")};
  std::map<std::string, uint32_t> disk_ids_;  // By UUID.
  RpcClient rpc_{context_.runtime, context_.key};
  RpcServer controller_{context_.runtime, context_.key};
  WorkerThreads threads_{context_.runtime, options_.at("driver_threads"), options_.at("client_threads")};
};

}  // namespace
}  // namespace strew::node_bench

int main(int argument_count, char** arguments) try {
  using namespace strew;
  if (argument_count != 2) throw std::invalid_argument("expected one argument; run `make bench-node` instead");
  const auto options = nlohmann::json::parse(arguments[1]);
  raise_resource_limits();
  delay_page_release();
  is_block_cache_enabled = true;
  const auto runtime = node_bench::get_value_or_abort(LinuxRuntime::create("driver"));
  runtime->set_busy_poll_time(node_bench::kBusyPollTime);
  node_bench::NodeDriver driver(*runtime, options);
  runtime->run_until_complete(driver.run_measurements());
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}
