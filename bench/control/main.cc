// Fills the volume catalog, or plays some of the nodes or gateways of a large cluster. The benchmarks start it
// with its options as JSON. While it plays, it prints its event counts as a line of JSON every 50 ms.
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>

#include "bench/control/gateway_stand_in.h"
#include "bench/control/node_stand_in.h"
#include "cli/certificates.h"
#include "cli/config.h"
#include "controller/volumes/volume_catalog.h"
#include "runtime/linux/etcd_store.h"
#include "runtime/linux/process_setup.h"

namespace strew::control_bench {
namespace {

using nlohmann::json;

sigset_t block_fault_signals() { return block_signals({SIGUSR1, SIGUSR2}); }

Task<> print_event_counts(Runtime& runtime) {
  for (;; co_await sleep_for(50ms)) {
    json counts = json::object();
    for (const auto& [name, count] : runtime.get_event_counts()) counts[std::string(name)] = count;
    std::cout << counts << '\n' << std::flush;
  }
}

// The volumes are attached to the journal IDs that the gateways will get at their first start.
stored::Volume make_volume(uint32_t id, const json& options) {
  const std::string root(to_string_view(node_bench::generate_random_bytes(options.at("root_bytes"), id).span()));
  stored::Volume volume;
  wire::VolumeRecord& record = *volume.mutable_record();
  record.set_id(id);
  record.set_name(fmt::format("volume{}", id));
  record.set_export_name(fmt::format("volume{0}~{0}-00000000", id));
  record.set_size_bytes(320 * kGiB);
  record.set_journal(1 + id % options.at("gateways").get<uint32_t>());
  record.set_epoch(1);
  record.set_root(root);
  record.set_snapshot_revision(1);
  while (volume.snapshots_size() < options.at("snapshots")) {
    stored::Snapshot& snapshot = *volume.add_snapshots();
    snapshot.set_name(fmt::format("snapshot{}", volume.snapshots_size()));
    snapshot.set_size_bytes(record.size_bytes());
    snapshot.set_root(root);
  }
  return volume;
}

Task<Result<>> fill_catalog(LinuxRuntime& runtime, const Config& config, const json& options) {
  CO_ASSIGN_OR_RETURN(const auto credentials, load_etcd_client_credentials(config));
  EtcdStore metadata(runtime, {.endpoints = config.etcd_endpoints, .tls_credentials = credentials});
  Election election(runtime, metadata, "benchmark");
  CO_ASSIGN_OR_RETURN(Leadership leadership, co_await election.campaign());
  LeaderStore store(runtime, metadata, std::move(leadership));
  TaskScope scope(runtime);
  scope.spawn(store.run());
  CO_RETURN_IF_ERROR(co_await store.open());
  store.start_commits();
  stored::VolumeCounter counter;
  counter.set_last_volume(options.at("volumes"));
  store.stage_put("counter/volume", counter);
  for (uint32_t id = 1; id <= counter.last_volume(); ++id) {
    store.stage_put(make_numbered_key(kVolumeKeyPrefix, id), make_volume(id, options));
    if (id % 1024 == 0) CO_RETURN_IF_ERROR(co_await store.sync());
  }
  co_return co_await store.sync();
}

// SIGUSR1 fails a disk. SIGUSR2 cuts the power of all nodes, and the next signal restores it.
Task<> play_nodes(LinuxRuntime& runtime, const Fleet& fleet, const json& options) {
  std::deque<NodeStandIn> nodes;
  for (const uint32_t index : options.at("indexes")) {
    nodes.emplace_back(fleet, index, options.at("first_node_port").get<uint32_t>() + index);
  }
  for (;; (void)co_await runtime.wait_for_signal(block_fault_signals())) {
    TaskScope starts(runtime);
    for (NodeStandIn& node : nodes) starts.spawn(node.run());
    while (co_await runtime.wait_for_signal(block_fault_signals()) == SIGUSR1) nodes.front().fail_next_disk();
  }
}

// SIGUSR1 makes the gateways send ten times as many requests, until the next one.
Task<> play_gateways(LinuxRuntime& runtime, const Fleet& fleet, const json& options) {
  SharedGatewayState shared{.node_rpc = {fleet.runtime, fleet.key}};
  std::deque<GatewayStandIn> gateways;
  TaskScope starts(fleet.runtime);
  const WorkerThreads handshake_threads(fleet.runtime, 2);
  for (const uint32_t index : options.at("indexes")) starts.spawn(gateways.emplace_back(fleet, shared, index).run());
  while (true) {
    (void)co_await runtime.wait_for_signal(block_fault_signals());
    shared.rate_factor = shared.rate_factor == 1 ? 10 : 1;
  }
}

Task<> run_role(LinuxRuntime& runtime, const json& options) {
  const Config config = get_value_or_abort(load_config(options.at("config").get<std::string>()));
  if (options.at("role") == "catalog") co_return get_value_or_abort(co_await fill_catalog(runtime, config, options));
  const Fleet fleet{runtime,          config.cluster_key,     config.controller_addresses, options.at("machines"),
                    config.directory, options.at("node_host")};
  TaskScope printer(runtime);
  printer.spawn(print_event_counts(runtime));
  co_await (options.at("role") == "nodes" ? play_nodes : play_gateways)(runtime, fleet, options);
}

}  // namespace
}  // namespace strew::control_bench

int main(int argument_count, char** arguments) try {
  using namespace strew;
  if (argument_count != 2) throw std::invalid_argument("expected one argument; run `make bench-control-plane` instead");
  const auto options = nlohmann::json::parse(arguments[1]);
  raise_resource_limits();
  control_bench::block_fault_signals();
  const auto runtime = control_bench::get_value_or_abort(LinuxRuntime::create("driver"));
  runtime->run_until_complete(control_bench::run_role(*runtime, options));
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}
