#include "cli/verify_command.h"

#include <future>

#include "chunk/read/verifier.h"
#include "cli/api_client.h"
#include "cli/quantities.h"
#include "runtime/linux/linux_runtime.h"

namespace strew {
namespace {

constexpr Duration kProgressPollInterval = 200ms;

struct Shard {
  std::atomic<uint64_t> listed_chunk_count = 0;
  std::atomic<uint64_t> verified_chunk_count = 0;
  std::atomic<uint64_t> read_bytes = 0;
  std::future<Result<VerifyReport>> report;
  std::jthread thread;
};

Result<std::vector<VolumeId>> list_volume_ids(const Config& config, const std::string& path) {
  ASSIGN_OR_RETURN(const Json volumes, ApiClient(config).get(path));
  std::vector<VolumeId> ids;
  for (const Json& volume : volumes) {
    const Json& id = get_field(volume, "id");
    if (!id.is_number_unsigned()) return make_error(ErrorCode::kCorrupt, "the API listed a volume without an ID");
    ids.push_back(VolumeId{id.get<uint32_t>()});
  }
  return ids;
}

Result<VerifyReport> verify_shard(const Config& config, std::vector<VolumeId> volumes, VerifierSettings settings) {
  ASSIGN_OR_RETURN(const auto runtime, LinuxRuntime::create("verify"));
  runtime->get_logger().set_level(spdlog::level::err);
  RpcClient rpc(*runtime, config.cluster_key, add_missing_identity({}));
  ControllerClient controller(rpc, config.controller_addresses);
  return runtime->run_until_complete(
      verify_volumes(*runtime, rpc, controller, std::move(volumes), std::move(settings)));
}

std::string describe_progress(const std::vector<Shard>& shards) {
  uint64_t listed_chunk_count = 0;
  uint64_t verified_chunk_count = 0;
  uint64_t read_bytes = 0;
  for (const Shard& shard : shards) {
    listed_chunk_count += shard.listed_chunk_count;
    verified_chunk_count += shard.verified_chunk_count;
    read_bytes += shard.read_bytes;
  }
  return fmt::format("Verified {} of {} chunks listed so far, read {}", verified_chunk_count, listed_chunk_count,
                     format_size(read_bytes));
}

}  // namespace

Result<> verify_cluster(const Config& config, uint32_t thread_count, OutputFormat format) {
  ASSIGN_OR_RETURN(std::vector<VolumeId> volumes, list_volume_ids(config, "/v1/volumes"));
  // They can be restored, or their clones read their chunks.
  ASSIGN_OR_RETURN(const std::vector<VolumeId> deleted_volumes, list_volume_ids(config, "/v1/deleted-volumes"));
  const size_t volume_count = volumes.size();
  std::ranges::copy(deleted_volumes, std::back_inserter(volumes));
  std::vector<Shard> shards(thread_count);
  for (uint32_t index = 0; index < thread_count; ++index) {
    VerifierSettings settings{.shard_index = index, .shard_count = thread_count, .reports_damage = true};
    settings.report_progress = [&shard = shards[index]](const VerifyReport& report) {
      shard.listed_chunk_count = report.listed_chunk_count;
      shard.verified_chunk_count = report.verified_chunk_count;
      shard.read_bytes = report.read_bytes;
    };
    std::packaged_task task([&config, volumes, settings] { return verify_shard(config, volumes, settings); });
    shards[index].report = task.get_future();
    shards[index].thread = start_thread(std::move(task));
  }
  VerifyReport total;
  ProgressPrinter progress;
  for (Shard& shard : shards) {
    while (shard.report.wait_for(kProgressPollInterval) != std::future_status::ready) {
      progress.report(describe_progress(shards));
    }
    ASSIGN_OR_RETURN(const VerifyReport report, shard.report.get());
    total.merge(report);
  }
  print_object(format, {{"volumes", volume_count},
                        {"deleted_volumes", deleted_volumes.size()},
                        {"verified_chunks", total.verified_chunk_count},
                        {"damaged_chunks", total.damaged_chunk_count},
                        {"dropped_chunks", total.dropped_chunk_count},
                        {"read_bytes", total.read_bytes},
                        {"problem_count", total.problem_count},
                        {"problems", total.problems}});
  if (total.problem_count > 0)
    return make_error(ErrorCode::kCorrupt, "verification found {} problems", total.problem_count);
  return {};
}

}  // namespace strew
