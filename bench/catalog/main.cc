// Measures a node whose disks hold 16 million fragments each: its memory, start time and idle CPU use, and how long
// each kind of maintenance holds its main thread. The metadata is real, and the fragments have no data.
//
// Usage: strew_catalog_bench fill|measure DIRECTORY DISK_COUNT, in that order. A disk needs 2 GiB of memory on tmpfs.
#include <fmt/format.h>

#include <charconv>
#include <cstdio>
#include <ctime>
#include <fstream>
#include <future>

#include "bench/catalog/catalog_fill.h"
#include "bench/catalog/node_thread.h"
#include "cli/allocation/block_cache.h"
#include "cli/allocator.h"
#include "protocol/conversions.h"
#include "protocol/membership_methods.h"
#include "protocol/node_methods.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "runtime/linux/linux_runtime.h"

namespace strew {
namespace {

constexpr uint32_t kBulkThreadCount = 8;  // The default from 9 cores on.
constexpr uint32_t kRangesPerDisk = 4800;
constexpr uint32_t kSampledRangeCount = 600;
constexpr uint32_t kDroppedRangeCount = 60;
constexpr uint32_t kMissedDeleteCount = 500 * 3600;  // An hour of a disk that replaces 500 fragments per second.
constexpr uint32_t kDeletesPerRequest = 512;
constexpr uint32_t kChunksPerVolume = 16'000;
constexpr uint32_t kSweptVolumeCount = 240;
constexpr Duration kIdleTime = 25s;

double read_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

size_t read_resident_bytes() {
  size_t mapped_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> mapped_page_count >> resident_page_count;
  return resident_page_count * ::getpagesize();
}

// The layout names no disk of the node.
Range make_range(uint32_t index) {
  constexpr uint32_t kWidth = UINT32_MAX / kRangesPerDisk;
  Range range{index * kWidth, (index + 1) * kWidth - 1, 2};
  range.layout.fill(DiskId{UINT16_MAX});
  return range;
}

// Plays the controller and the gateways.
class CatalogBenchmark {
 public:
  CatalogBenchmark(Runtime& runtime, NodeSettings settings) : runtime_(runtime), settings_(std::move(settings)) {
    server_.add_handler(kNodeHeartbeat, std::bind_front(&CatalogBenchmark::handle_heartbeat, this));
    server_.add_handler(kGetSweepRecords, std::bind_front(&CatalogBenchmark::get_sweep_records, this));
  }

  Task<Result<>> run() {
    CO_RETURN_IF_ERROR(server_.listen(settings_.controller_addresses.front()));
    node_.emplace(settings_);
    CO_RETURN_IF_ERROR(co_await run_phase("start", &CatalogBenchmark::wait_for_registration));
    CO_RETURN_IF_ERROR(co_await run_phase("list", &CatalogBenchmark::list_ranges));
    CO_RETURN_IF_ERROR(co_await run_phase("measure", &CatalogBenchmark::measure_ranges));
    CO_RETURN_IF_ERROR(co_await run_phase("sweep", &CatalogBenchmark::wait_for_sweep));
    CO_RETURN_IF_ERROR(co_await run_phase("drop", &CatalogBenchmark::drop_ranges));
    CO_RETURN_IF_ERROR(co_await run_phase("missed_deletes", &CatalogBenchmark::delete_chunks));
    co_await sleep_for(kIdleTime);  // The last checkpoints finish, and freed memory is returned.
    const double start_cpu_seconds = read_cpu_seconds();
    co_await sleep_for(kIdleTime);
    fmt::print("disks={} resident_bytes_per_fragment={:.1f} idle_cpu_percent={:.2f}\n", settings_.disk_paths.size(),
               static_cast<double>(read_resident_bytes()) / kFragmentsPerDisk / settings_.disk_paths.size(),
               100 * (read_cpu_seconds() - start_cpu_seconds) / to_seconds(kIdleTime));
    co_return {};
  }

 private:
  // Runs function for all disks at once.
  Task<Result<>> run_phase(std::string_view name, Task<Result<>> (CatalogBenchmark::*function)(uint32_t disk)) {
    const TimePoint start_time = runtime_.now();
    const double start_cpu_seconds = read_cpu_seconds();
    std::vector<Task<Result<>>> tasks;
    for (uint32_t disk = 1; disk <= settings_.disk_paths.size(); ++disk) tasks.push_back((this->*function)(disk));
    for (const Result<>& result : co_await await_all(std::move(tasks))) CO_RETURN_IF_ERROR(result);
    const double seconds = to_seconds(runtime_.now() - start_time);
    fmt::print("{:<14} seconds={:.2f} cpu_seconds={:.2f} resident_mib={} iterations: {}\n", name, seconds,
               read_cpu_seconds() - start_cpu_seconds, read_resident_bytes() / kMiB, node_->take_iteration_summary());
    (void)std::fflush(stdout);
    co_return {};
  }

  template <typename Request, typename Response>
  Task<Result<Message<Response>>> call_disk(Method<Request, Response> method, uint32_t disk, Request request) {
    request.set_disk(disk);
    co_return co_await client_.call(method, settings_.listen_address, request,
                                    {.timeout = 600s, .channel = Channel::kBackground});
  }

  Task<Result<>> wait_for_registration(uint32_t disk) {
    for (const TimePoint deadline = runtime_.now() + 300s;; co_await sleep_for(20ms)) {
      const auto reply = co_await call_disk(kDropFragments, disk, {});
      if (reply) co_return {};
      if (runtime_.now() > deadline) co_return std::unexpected(reply.error());
    }
  }

  Task<Result<>> list_ranges(uint32_t disk) {
    for (uint32_t index = 0; index < kSampledRangeCount; ++index) {
      wire::FenceRangeRequest request;
      *request.mutable_range() = to_wire(make_range(index));
      while (true) {
        CO_ASSIGN_OR_RETURN(const auto page, co_await call_disk(kFenceRange, disk, request));
        if (!page.body.has_more()) break;
        *request.mutable_list_after() = page.body.entries().rbegin()->chunk().id();
      }
    }
    co_return {};
  }

  // As the check of a restarted disk does.
  Task<Result<>> measure_ranges(uint32_t disk) {
    wire::MeasureRangesRequest request;
    for (uint32_t index = 0; index < kRangesPerDisk; ++index) {
      request.add_intervals(make_range(index).first);
      request.add_intervals(make_range(index).last);
    }
    CO_RETURN_IF_ERROR(co_await call_disk(kMeasureRanges, disk, request));
    co_return {};
  }

  // A scan has ended when the last range has lost a fragment. The time includes the wait for the node's next pull.
  Task<Result<>> wait_for_sweep(uint32_t disk) {
    wire::MeasureRangesRequest request;
    request.add_intervals(make_range(kRangesPerDisk - 1).first);
    request.add_intervals(UINT32_MAX);
    CO_ASSIGN_OR_RETURN(const auto initial, co_await call_disk(kMeasureRanges, disk, request));
    for (published_volume_count_ = kSweptVolumeCount;; co_await sleep_for(100ms)) {
      CO_ASSIGN_OR_RETURN(const auto current, co_await call_disk(kMeasureRanges, disk, request));
      if (current.body.usages(0).stored_bytes() < initial.body.usages(0).stored_bytes()) co_return {};
    }
  }

  Task<Result<>> drop_ranges(uint32_t disk) {
    wire::DropFragmentsRequest request;
    for (uint32_t index = 0; index < kDroppedRangeCount; ++index) *request.add_ranges() = to_wire(make_range(index));
    CO_RETURN_IF_ERROR(co_await call_disk(kDropFragments, disk, request));
    co_return {};
  }

  // It causes several checkpoints.
  Task<Result<>> delete_chunks(uint32_t disk) {
    wire::DeleteChunksRequest request;
    for (uint32_t index = 1; index <= kMissedDeleteCount; ++index) {
      *request.add_chunks() = to_wire(make_filled_chunk_id(index));
      if (index % kDeletesPerRequest != 0 && index != kMissedDeleteCount) continue;
      CO_RETURN_IF_ERROR(co_await call_disk(kDeleteChunks, disk, std::exchange(request, {})));
    }
    co_return {};
  }

  Task<Result<Message<wire::NodeHeartbeatResponse>>> handle_heartbeat(Message<wire::NodeHeartbeatRequest> request) {
    Message<wire::NodeHeartbeatResponse> response;
    response.body.set_cluster_id(settings_.name);
    response.body.set_machine(1);
    for (int index = 0; index < request.body.disks_size(); ++index) {
      if (request.body.disks(index).uuid().empty()) continue;
      wire::NodeHeartbeatResponse::Disk& disk = *response.body.add_disks();
      disk.set_uuid(request.body.disks(index).uuid());
      disk.set_id(index + 1);
    }
    co_return response;
  }

  // Each page has one volume, of whose chunks those on the node are garbage.
  Task<Result<Message<wire::GetSweepRecordsResponse>>> get_sweep_records(
      Message<wire::GetSweepRecordsRequest> request) const {
    Message<wire::GetSweepRecordsResponse> response;
    response.body.set_cursor(std::min<uint64_t>(request.body.cursor() + 1, published_volume_count_));
    response.body.set_has_more(response.body.cursor() < published_volume_count_);
    if (response.body.cursor() == request.body.cursor()) co_return response;
    wire::SweepRecord& record = *response.body.add_records();
    record.set_volume(response.body.cursor());
    record.set_watermark(UINT64_MAX);
    // The odd sequences of epoch 1.
    record.set_live_serial_deltas("\x81\x80\x80\x80\x10" + std::string(kChunksPerVolume, 2));
    co_return response;
  }

  Runtime& runtime_;
  NodeSettings settings_;
  uint32_t published_volume_count_ = 0;
  RpcServer server_{runtime_, settings_.cluster_key};
  RpcClient client_{runtime_, settings_.cluster_key};
  std::optional<NodeThread> node_;
};

Result<> run_benchmark(std::span<char*> arguments) {
  const std::string_view count_text = arguments.size() == 4 ? arguments[3] : "";
  const std::string_view action = arguments.size() == 4 ? arguments[1] : "";
  uint8_t disk_count = 0;
  if (std::from_chars(count_text.begin(), count_text.end(), disk_count).ptr != count_text.end() || disk_count == 0 ||
      (action != "fill" && action != "measure")) {
    return make_error(ErrorCode::kInvalidArgument, "usage: strew_catalog_bench fill|measure DIRECTORY DISK_COUNT");
  }
  NodeSettings settings{.name = "catalog_bench",
                        .listen_address = fmt::format("unix:{}/node", arguments[2]),
                        .controller_addresses = {fmt::format("unix:{}/controller", arguments[2])},
                        .bulk_thread_count = kBulkThreadCount};
  std::vector<std::future<Result<>>> fills;
  for (uint32_t index = 0; index < disk_count; ++index) {
    const std::string path = settings.disk_paths.emplace_back(fmt::format("{}/disk{}", arguments[2], index));
    if (action != "fill") continue;
    fills.push_back(std::async(std::launch::async, [path]() -> Result<> {
      ASSIGN_OR_RETURN(const std::unique_ptr<LinuxRuntime> runtime, LinuxRuntime::create("fill"));
      return runtime->run_until_complete(fill_catalog(*runtime, path));
    }));
  }
  for (std::future<Result<>>& fill : fills) RETURN_IF_ERROR(fill.get());
  if (action == "fill") return {};
  delay_page_release();
  is_block_cache_enabled = true;
  ASSIGN_OR_RETURN(const std::unique_ptr<LinuxRuntime> runtime, LinuxRuntime::create("catalog_bench"));
  CatalogBenchmark benchmark(*runtime, std::move(settings));
  return runtime->run_until_complete(benchmark.run());
}

}  // namespace
}  // namespace strew

int main(int argument_count, char** arguments) {
  const strew::Result<> result = strew::run_benchmark({arguments, static_cast<size_t>(argument_count)});
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
