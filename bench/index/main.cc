// Measures a fragmented volume whose data would not fit on a test machine. Two real gateways in this process serve it
// on a real cluster, which stores the journal and the index. Data chunks have sizes and no payload.
//
// bench/large_volume.py starts it with its options as JSON.
#include <ctime>
#include <iostream>
#include <nlohmann/json.hpp>

#include "bench/index/gateway_thread.h"
#include "bench/index/synthetic_index.h"
#include "chunk/chunk_client.h"
#include "cli/allocation/block_cache.h"
#include "cli/allocator.h"
#include "cli/config.h"
#include "protocol/api_methods.h"
#include "protocol/conversions.h"
#include "protocol/journal_methods.h"
#include "protocol/volume_methods.h"
#include "runtime/linux/linux_runtime.h"
#include "volume/index/volume_root.h"

namespace strew {
namespace {

using nlohmann::json;
using GatewayContext = GatewayThread::Context;

constexpr size_t kQueueDepth = 32;
constexpr uint64_t kMemtableWriteCount = 30'000;
constexpr uint64_t kReadCount = 200'000;
// What GC keeps free at the utilization of the synthetic chunks.
constexpr double kSteadyFreeFraction = 0.03;

double read_process_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double get_event_count(const GatewayContext& context, const std::string& name) {
  const auto counts = context.runtime.get_event_counts();
  return counts.contains(name) ? static_cast<double>(counts.at(name)) : 0;
}

// Sends random requests of one block.
Task<Result<>> send_requests(GatewayContext& context, uint64_t request_count, bool is_write) {
  Session& session = *context.session;
  const auto run_queue_slot = [&]() -> Task<Result<>> {
    while (request_count > 0) {
      --request_count;
      const uint64_t offset = context.runtime.generate_random() % session.get_size_bytes() / kBlockBytes * kBlockBytes;
      if (is_write) {
        CO_RETURN_IF_ERROR(co_await session.write(offset, make_data_block()));
        continue;
      }
      CO_ASSIGN_OR_RETURN(const BufferChain data, co_await session.read(offset, kBlockBytes));
      if (data.front().data()[0] != kDataByte) co_return make_error(ErrorCode::kCorrupt, "offset {} is wrong", offset);
    }
    co_return {};
  };
  std::vector<Task<Result<>>> slots;
  std::generate_n(std::back_inserter(slots), kQueueDepth, [&] { return run_queue_slot(); });
  for (const Result<>& result : co_await await_all(std::move(slots))) CO_RETURN_IF_ERROR(result);
  co_return {};
}

Task<Result<>> fill_memtable(GatewayContext& context) { return send_requests(context, kMemtableWriteCount, true); }

Task<Result<>> connect_client(GatewayContext& context) {
  CO_ASSIGN_OR_RETURN(context.session, co_await context.gateway.get_session_provider().open_session("volume"));
  co_return co_await send_requests(context, 1, false);
}

Task<Result<>> disconnect_client(GatewayContext& context) {
  context.session.reset();
  co_return {};
}

// Reads until the gateway owns the volume.
Task<Result<>> take_ownership(GatewayContext& context) {
  CO_RETURN_IF_ERROR(co_await connect_client(context));
  for (bool is_owner = false; !is_owner;) {
    is_owner = (co_await context.gateway.find_volume_size("volume", false)).has_value();
    CO_RETURN_IF_ERROR(co_await send_requests(context, 1, false));
  }
  co_return {};
}

Task<Result<>> wait_until_idle(GatewayContext& /*context*/) {
  for (double start_seconds = 0; read_process_cpu_seconds() - start_seconds > 0.1; co_await sleep_for(1s)) {
    start_seconds = read_process_cpu_seconds();
  }
  co_return {};
}

Task<Result<>> wait_for_compaction(GatewayContext& context) {
  while (get_event_count(context, "snapshot.compacted") == 0) co_await sleep_for(100ms);
  co_return {};
}

class IndexBenchmark {
 public:
  IndexBenchmark(LinuxRuntime& runtime, const json& options) : runtime_(runtime), options_(options) {
    VolumeSettings& settings = config_.gateway.volume;
    settings.index_segment_extents /= shape_.extent_blocks;
    // With extents of one block, only the memory budget would start a merge of so large an index.
    if (shape_.extent_blocks > 1) settings.min_merged_extents = UINT64_MAX;
  }

  Result<> run() {
    RETURN_IF_ERROR(runtime_.run_until_complete(install_index()));
    GatewayThread first(make_gateway_settings("first"), ledger_);
    GatewayThread second(make_gateway_settings("second"), ledger_);
    std::this_thread::sleep_for(1s);  // The gateways open their journals.
    RETURN_IF_ERROR(run_phase("attach", first, [&] { return first.run(connect_client); }));
    RETURN_IF_ERROR(first.run(fill_memtable));
    RETURN_IF_ERROR(run_phase("snapshot", first, [&] { return call_api("POST", "", R"({"name": "old"})"); }));
    RETURN_IF_ERROR(first.run(fill_memtable));
    RETURN_IF_ERROR(first.run(disconnect_client));
    RETURN_IF_ERROR(run_phase("handoff", second, [&] { return second.run(take_ownership); }));
    RETURN_IF_ERROR(run_phase("former owner", first, [] { return Result<>(); }));
    RETURN_IF_ERROR(second.run(disconnect_client));
    RETURN_IF_ERROR(run_phase("rollback", second, [&] { return call_api("POST", "/old/rollback", "{}"); }));
    RETURN_IF_ERROR(run_phase("attach again", second, [&] { return second.run(connect_client); }));
    if (shape_.extent_blocks > 1) return {};
    RETURN_IF_ERROR(call_api("DELETE", "/old", ""));
    RETURN_IF_ERROR(run_phase("first scans", second, [&] { return second.run(wait_until_idle); }));
    ledger_.limit_capacity(kSteadyFreeFraction);
    for (const char* name : {"warm-up", "writes"}) {
      RETURN_IF_ERROR(
          run_phase(name, second, [&] { return second.run(std::bind_front(&IndexBenchmark::measure_writes, this)); }));
    }
    RETURN_IF_ERROR(
        run_phase("reads", second, [&] { return second.run(std::bind_front(&IndexBenchmark::measure_reads, this)); }));
    RETURN_IF_ERROR(call_api("POST", "", R"({"name": "new"})"));
    ledger_.limit_capacity(kSteadyFreeFraction);
    return run_phase("compaction", second, [&] { return second.run(wait_for_compaction); });
  }

 private:
  GatewaySettings make_gateway_settings(const std::string& name) const {
    GatewaySettings settings = config_.gateway;
    settings.name = name;
    settings.listen_address = settings.advertised_address = "unix:" + (config_.directory / name).string();
    settings.cluster_key = config_.cluster_key;
    settings.controller_addresses = config_.controller_addresses;
    return settings;
  }

  // Stores the root as a gateway does that releases the volume.
  Task<Result<>> install_index() {
    ClusterView view(runtime_, rpc_, controller_);
    CO_RETURN_IF_ERROR(co_await view.refresh());
    ChunkClient chunks(runtime_, rpc_, controller_, view);
    CO_ASSIGN_OR_RETURN(const wire::VolumeRoot root,
                        co_await write_synthetic_index(shape_, config_.gateway.volume, chunks, ledger_));
    co_await sleep_for(1s);  // The last two fragments of each chunk complete in the background.
    fmt::print("  {} extents in the base, {} runs, a root of {} bytes\n", root.base().extent_count(), root.runs_size(),
               root.ByteSizeLong());
    wire::OpenJournalRequest open;
    open.set_gateway_name("first");
    open.set_address(make_gateway_settings("first").advertised_address);
    open.set_request_id(1);
    *open.mutable_cluster_versions() = to_wire(runtime_.get_version_gate().get_supported_versions());
    CO_ASSIGN_OR_RETURN(const wire::JournalRecord journal, co_await controller_.call(kOpenJournal, open));
    wire::MoveVolumesRequest request;
    request.set_caller_journal(journal.id());
    wire::MoveVolumesRequest::Move& move = *request.add_moves();
    move.set_volume(std::to_underlying(shape_.id));
    move.set_to_journal(journal.id());
    CO_RETURN_IF_ERROR(co_await controller_.call(kMoveVolumes, request));
    move.set_from_journal(journal.id());
    move.set_from_epoch(kSyntheticEpoch);
    move.clear_to_journal();
    move.set_root(std::string(to_string_view(encode_root(root).span())));
    CO_RETURN_IF_ERROR(co_await controller_.call(kMoveVolumes, request));
    co_return {};
  }

  // path follows that of the volume's snapshots.
  Result<> call_api(const std::string& method, const std::string& path, const std::string& body) {
    wire::ApiRequest request;
    request.set_method(method);
    request.set_path("/v1/snapshots/volume" + path);
    request.set_json(body);
    request.set_request_id(runtime_.generate_random());
    // This thread's loop stands still between calls, so a kept connection would not notice that it was closed.
    RpcClient rpc(runtime_, config_.cluster_key);
    ControllerClient controller(rpc, config_.controller_addresses);
    RETURN_IF_ERROR(runtime_.run_until_complete(controller.call(kApi, request, 60s)));
    return {};
  }

  // The iterations are those since the gateway's previous phase.
  static Result<> run_phase(std::string_view name, GatewayThread& gateway, const std::function<Result<>()>& function) {
    const auto start_time = std::chrono::steady_clock::now();
    RETURN_IF_ERROR(function());
    const double seconds = to_seconds(std::chrono::steady_clock::now() - start_time);
    return gateway.run([&](GatewayContext& context) -> Task<Result<>> {
      std::cout << fmt::format("  {:<13}{:6.2f} s, iterations: {}\n", name, seconds, context.profile.take_summary())
                << std::flush;
      co_return {};
    });
  }

  // It ends with a merge, so the second call covers whole cycles of the index.
  Task<Result<>> measure_writes(GatewayContext& context) {
    const auto sample_counters = [&] {
      return std::array{
          to_seconds(context.runtime.now().time_since_epoch()), read_process_cpu_seconds(),
          get_event_count(context, "flush.blocks_written") + get_event_count(context, "gc.blocks_written"),
          get_event_count(context, "checkpoint.blocks_written"),
          static_cast<double>(ledger_.background_index_read_blocks)};
    };
    const std::array start = sample_counters();
    double write_count = 0;
    for (bool has_merged = false; !has_merged || write_count < options_.at("min_writes").get<double>();) {
      const double merge_count = get_event_count(context, "checkpoint.merged");
      CO_RETURN_IF_ERROR(co_await fill_memtable(context));
      write_count += kMemtableWriteCount;
      has_merged = get_event_count(context, "checkpoint.merged") > merge_count;
    }
    std::array increases = sample_counters();
    std::ranges::transform(increases, start, increases.begin(), std::minus());
    const auto [seconds, cpu_seconds, data_blocks, index_blocks, index_read_blocks] = increases;
    fmt::print(
        "  {} writes: {:.0f} IOPS, {:.1f} us of CPU each, amplification {:.2f}; index bytes per chunk byte: {:.1f}% "
        "written, {:.1f}% read\n",
        write_count, write_count / seconds, 1e6 * cpu_seconds / write_count, data_blocks / write_count,
        100 * index_blocks / data_blocks, 100 * index_read_blocks / data_blocks);
    co_return {};
  }

  Task<Result<>> measure_reads(GatewayContext& context) {
    const uint64_t start_count = ledger_.client_read_count;
    CO_RETURN_IF_ERROR(co_await send_requests(context, kReadCount, false));
    fmt::print("  {:.3f} chunk reads per random read\n",
               static_cast<double>(ledger_.client_read_count - start_count) / kReadCount);
    co_return {};
  }

  LinuxRuntime& runtime_;
  const json& options_;
  Config config_ = load_config(options_.at("config").get<std::string>()).value();
  VolumeShape shape_{options_.at("volume_id"), options_.at("block_count"), options_.at("extent_blocks")};
  DataChunkLedger ledger_;
  RpcClient rpc_{runtime_, config_.cluster_key};
  ControllerClient controller_{rpc_, config_.controller_addresses};
};

}  // namespace
}  // namespace strew

int main(int argument_count, char** arguments) try {
  using namespace strew;
  if (argument_count != 2) throw std::invalid_argument("expected one argument; run `make bench-index` instead");
  const auto options = nlohmann::json::parse(arguments[1]);
  delay_page_release();
  is_block_cache_enabled = true;
  reserve_huge_page_heap(1536 * kMiB);  // As for two gateways.
  const auto runtime = LinuxRuntime::create("index_bench").value();
  const Result<> result = IndexBenchmark(*runtime, options).run();
  if (!result) throw std::runtime_error(result.error().message);
} catch (const std::exception& error) {
  std::cerr << "error: " << error.what() << '\n';
  return 1;
}
