#include "tests/simulation/harness/recovery_checks.h"

#include <fmt/ranges.h>

#include <bit>

#include "chunk/codec/fragment_format.h"
#include "chunk/read/verifier.h"
#include "protocol/conversions.h"
#include "protocol/gateway_methods.h"
#include "protocol/node_methods.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

constexpr Duration kRecoveryCheckTimeout = 300s;

Result<std::vector<VolumeId>> list_volume_ids(SimulatedCluster& cluster) {
  std::vector<VolumeId> ids;
  for (const char* path : {"/v1/volumes", "/v1/deleted-volumes"}) {
    ASSIGN_OR_RETURN(const nlohmann::json volumes, cluster.call_api("GET", path));
    for (const nlohmann::json& volume : volumes) {
      if (volume.value("is_restorable", true) == false && volume.at("clone_count") == 0)
        return make_error(ErrorCode::kNoSpace, "a purged volume without clones has a record: {}", volume.dump());
      ids.push_back(VolumeId{volume.at("id").get<uint32_t>()});
    }
  }
  return ids;
}

// A loop that retries indefinitely need not show in the health.
Result<> check_no_retries(SimulatedCluster& cluster) {
  constexpr Duration kObservationPeriod = 2s;
  const auto initial_counts = cluster.get_simulator().get_event_counts();
  cluster.get_simulator().run_for(kObservationPeriod);
  for (const auto& [name, count] : cluster.get_simulator().get_event_counts()) {
    if (!name.ends_with("_retried") && !name.ends_with("_failed")) continue;
    if (const auto initial = initial_counts.find(name); initial != initial_counts.end() && initial->second == count)
      continue;
    return make_error(ErrorCode::kTimeout, "the idle cluster still counts {}", name);
  }
  return {};
}

Result<> check_rebalanced(SimulatedCluster& cluster) {
  ASSIGN_OR_RETURN(const nlohmann::json repair, cluster.call_api("GET", "/v1/repair"));
  if (repair.at("rebalance_state") == "idle") return {};
  return make_error(ErrorCode::kTimeout, "the rebalance does not end: {}", repair.dump());
}

}  // namespace

Task<Result<>> list_referenced_chunks(SimulatedCluster& cluster, VolumeId volume, std::set<ChunkId>& chunks) {
  wire::LocateVolumeRequest locate_request;
  locate_request.set_volume(std::to_underlying(volume));
  CO_ASSIGN_OR_RETURN(const auto location, co_await cluster.get_admin_controller().call(kLocateVolume, locate_request));
  if (location.serving_address().empty() && location.volume().root().empty()) co_return {};
  wire::ListChunksRequest request;
  request.set_volume(std::to_underlying(volume));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto page,
                        co_await cluster.get_admin_rpc().call(kListChunks, location.serving_address(), request));
    for (const wire::Chunk& chunk : page.body.chunks()) {
      chunks.insert(from_wire(chunk.id()));
      request.set_first_serial(from_wire(chunk.id()).get_serial() + 1);
    }
    if (!page.body.has_more()) co_return {};
  }
}

Task<Result<>> list_fragments(SimulatedCluster& cluster, const nlohmann::json& disk, FragmentHolders& holders) {
  wire::FenceRangeRequest request;
  request.set_disk(disk.at("id"));
  request.set_list_only(true);
  request.mutable_range()->set_last(UINT32_MAX);
  // A listing needs a well-formed layout, and a version that no fence supersedes.
  request.mutable_range()->set_version(UINT64_MAX);
  for (uint32_t index = 0; index < kFragmentCount; ++index) request.mutable_range()->add_layout(index + 1);
  const std::string address = disk.at("address");
  uint64_t fragment_bytes = 0;
  for (bool has_more = true; has_more;) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await cluster.get_admin_rpc().call(kFenceRange, address, request));
    STREW_CHECK(!page.body.has_newer_range());
    for (const auto& entry : page.body.entries()) {
      const size_t count = std::popcount(entry.fragment_mask());
      const uint64_t block_count = divide_rounding_up(entry.chunk().block_count(), kDataFragmentCount);
      for (size_t index = 0; index < kFragmentCount; ++index) {
        if ((entry.fragment_mask() >> index & 1) != 0)
          holders[from_wire(entry.chunk().id())].emplace(index, request.disk());
      }
      fragment_bytes += count * round_up(block_count * kStoredBlockBytes, kBlockBytes);
      *request.mutable_list_after() = entry.chunk().id();
    }
    has_more = page.body.has_more();
  }
  // The rest is for metadata, allocation granularity and the open journals.
  const uint64_t max_used_bytes = fragment_bytes + (cluster.get_settings().disk_bytes / 4);
  if (disk.at("used_bytes").get<uint64_t>() <= max_used_bytes) co_return {};
  co_return make_error(ErrorCode::kNoSpace, "leaked space: fragment_bytes={} on {}", fragment_bytes, disk.dump());
}

Result<> check_no_leaked_space(SimulatedCluster& cluster) {
  std::set<ChunkId> referenced_chunks;
  ASSIGN_OR_RETURN(const std::vector<VolumeId> volumes, list_volume_ids(cluster));
  for (const VolumeId volume : volumes) {
    RETURN_IF_ERROR(cluster.get_admin().run(list_referenced_chunks(cluster, volume, referenced_chunks)));
  }
  ASSIGN_OR_RETURN(const nlohmann::json disks, cluster.call_api("GET", "/v1/disks"));
  FragmentHolders holders;
  for (const nlohmann::json& disk : disks) {
    if (disk.at("state") == "failed") continue;
    RETURN_IF_ERROR(cluster.get_admin().run(list_fragments(cluster, disk, holders)));
  }
  for (const auto& [chunk, fragments] : holders) {
    const size_t expected_count = referenced_chunks.contains(chunk) ? kFragmentCount : 0;
    if (fragments.size() <= expected_count) continue;
    return make_error(
        ErrorCode::kNoSpace,
        "leaked space: chunk volume={} epoch={} sequence={} position={} has (index, disk) {}, expected {} fragments",
        chunk.volume, chunk.epoch, chunk.sequence, chunk.position, fragments, expected_count);
  }
  return {};
}

Result<> verify_chunks(SimulatedCluster& cluster) {
  ASSIGN_OR_RETURN(const std::vector<VolumeId> volumes, list_volume_ids(cluster));
  const VerifyReport report = cluster.get_admin().run(verify_volumes(
      cluster.get_admin(), cluster.get_admin_rpc(), cluster.get_admin_controller(), volumes, {.recheck_count = 0}));
  if (report.problem_count == 0) return {};
  return make_error(ErrorCode::kCorrupt, "the verifier found {} problems: {}", report.problem_count,
                    report.problems.front());
}

Result<> wait_for_health(SimulatedCluster& cluster, std::string_view expected_health) {
  const auto check_health = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const nlohmann::json status, cluster.call_api("GET", "/v1/status"));
    if (status.at("health").get<std::string>() == expected_health) return {};
    return make_error(ErrorCode::kUnavailable, "health is not {}: {}", expected_health, status.dump());
  };
  return cluster.wait_until(check_health, kRecoveryCheckTimeout);
}

Result<> check_recovery(SimulatedCluster& cluster, Workload& workload) {
  cluster.get_admin().get_logger().info("recovery_check_started");
  RETURN_IF_ERROR(workload.wait_for_progress(kRecoveryCheckTimeout));
  RETURN_IF_ERROR(workload.suspend());
  RETURN_IF_ERROR(workload.read_all_volumes(kRecoveryCheckTimeout));
  RETURN_IF_ERROR(workload.get_history().check_linearizability());
  RETURN_IF_ERROR(wait_for_health(cluster, "ok"));
  RETURN_IF_ERROR(cluster.wait_until([&] { return check_rebalanced(cluster); }, kRecoveryCheckTimeout));
  RETURN_IF_ERROR(cluster.wait_until([&] { return check_no_leaked_space(cluster); }, kRecoveryCheckTimeout, 2s));
  RETURN_IF_ERROR(cluster.wait_until([&] { return verify_chunks(cluster); }, kRecoveryCheckTimeout, 10s));
  return cluster.wait_until([&] { return check_no_retries(cluster); }, kRecoveryCheckTimeout);
}

}  // namespace strew
