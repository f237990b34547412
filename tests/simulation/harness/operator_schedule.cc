#include "tests/simulation/harness/operator_schedule.h"

namespace strew {
namespace {

using Json = nlohmann::json;

constexpr Duration kTimeout = 300s;
constexpr size_t kMaxNodesWithAddedDisks = 3;

}  // namespace

bool OperatorSchedule::change_membership() {
  const Result<Json> disks = cluster_.call_api("GET", "/v1/disks");
  if (!disks || disks->empty()) return false;
  has_changes_ = true;
  const Json& disk = disks->at(random_.generate_below(disks->size()));
  const std::string disk_path = fmt::format("/v1/disks/{}", disk.at("id").get<uint32_t>());
  const std::string machine_path = "/v1/machines/" + disk.at("machine").get<std::string>();
  const auto send = [&](std::string_view event, const char* method, const std::string& path, const Json& body) {
    const bool is_accepted = cluster_.call_api(method, path, body).has_value();
    cluster_.get_admin().get_logger().info("{} path={} is_accepted={}", event, path, is_accepted);
    if (is_accepted) cluster_.get_admin().count_event(event);
    return is_accepted;
  };
  const auto failed_disk = std::ranges::find(*disks, "failed", [](const Json& entry) { return entry.at("state"); });
  switch (random_.generate_below(8)) {
    case 0:
      return add_disk().has_value();
    case 1:
      return send("operator.reweight", "PATCH", disk_path,
                  {{"weight_bytes", disk.at("capacity_bytes").get<uint64_t>() / random_.generate_between(1, 4)}});
    case 2:
      return send("operator.maintenance", "PATCH", machine_path, {{"is_in_maintenance", true}, {"force", true}});
    case 3:
      return send("operator.machine_failed", "PATCH", machine_path, {{"is_failed", true}});
    case 4:
      return send("operator.rebalance", "POST", "/v1/rebalance", Json::object());
    case 5:
      // Only a disk that was erased or replaced is removed by force.
      if (failed_disk == disks->end() || failed_disk->at("failure") != "it was erased or replaced") return false;
      has_forced_removal_ = true;
      return send("operator.dead_disk_removed", "DELETE",
                  fmt::format("/v1/disks/{}", failed_disk->at("id").get<uint32_t>()), {{"force", true}});
    default:
      return send("operator.drain", "PATCH", disk_path, {{"is_draining", true}});
  }
}

void OperatorSchedule::change_limits() {
  const TestVolume& volume = cluster_.get_volumes()[random_.generate_below(cluster_.get_volumes().size())];
  const Json limits = {{"iops_limit", random_.generate_below(4) * 10},
                       {"bandwidth_limit_bytes", random_.generate_below(3) * kMiB}};
  if (cluster_.call_api("PATCH", "/v1/volumes/" + volume.name, limits)) {
    cluster_.get_admin().count_event("operator.limits_changed");
  }
}

Result<> OperatorSchedule::add_disk() {
  const size_t node_index = random_.generate_below(kMaxNodesWithAddedDisks);
  ClusterMember& node = cluster_.get_node(node_index);
  const size_t disk_index = cluster_.get_settings().disks_per_machine + added_disk_counts_[node_index]++;
  cluster_.insert_disk(node, disk_index);
  const std::string path = SimulatedCluster::get_disk_path(disk_index);
  RETURN_IF_ERROR(cluster_.call_api("POST", "/v1/devices", {{"machine", node.process.name}, {"path", path}}));
  cluster_.get_admin().count_event("operator.disk_added");
  return {};
}

Result<Json> OperatorSchedule::call_until_answered(const std::string& method, const std::string& path,
                                                   const Json& body) {
  Json reply;
  RETURN_IF_ERROR(cluster_.wait_until(
      [&]() -> Result<> {
        ASSIGN_OR_RETURN(reply, cluster_.call_api(method, path, body));
        return {};
      },
      kTimeout));
  return reply;
}

Result<> OperatorSchedule::finish_changes(Duration location_delay) {
  has_forced_removal_ = false;
  if (!std::exchange(has_changes_, false)) return {};
  // The listing is repeated too, because a machine may be renamed after it.
  const auto end_maintenance = [this]() -> Result<> {
    ASSIGN_OR_RETURN(const Json machines, cluster_.call_api("GET", "/v1/machines"));
    for (const Json& machine : machines) {
      if (machine.at("is_in_maintenance") == false) continue;
      RETURN_IF_ERROR(cluster_.call_api("PATCH", "/v1/machines/" + machine.at("name").get<std::string>(),
                                        {{"is_in_maintenance", false}}));
    }
    return {};
  };
  RETURN_IF_ERROR(cluster_.wait_until(end_maintenance, kTimeout));
  // A failed disk may return, and one that is still marked as draining would not take data.
  ASSIGN_OR_RETURN(const Json disks, call_until_answered("GET", "/v1/disks"));
  std::vector<std::string> drained_paths;
  for (const Json& disk : disks) {
    if (disk.at("is_draining") == false) continue;
    const std::string path = fmt::format("/v1/disks/{}", disk.at("id").get<uint32_t>());
    if (drained_paths.empty() && random_.generate_bool(0.7)) {
      drained_paths.push_back(path);
    } else {
      RETURN_IF_ERROR(call_until_answered("PATCH", path, {{"is_draining", false}}));
    }
  }
  if (!drained_paths.empty() && location_delay > 0s) cluster_.get_simulator().run_for(location_delay);
  for (const std::string& path : drained_paths) RETURN_IF_ERROR(finish_drain(path));
  return {};
}

// The drained disk is removed and exchanged for an empty one, so data that it was still needed for would be missed.
Result<> OperatorSchedule::finish_drain(const std::string& disk_path) {
  Json disk;
  RETURN_IF_ERROR(cluster_.wait_until(
      [&]() -> Result<> {
        ASSIGN_OR_RETURN(disk, cluster_.call_api("GET", disk_path));
        ASSIGN_OR_RETURN(const Json repair, cluster_.call_api("GET", "/v1/repair"));
        const bool is_blocked = repair.at("ranges_short_of_machines") > 0;
        if (disk.at("state") == "drained" || disk.at("state") == "failed" || is_blocked) return {};
        return make_error(ErrorCode::kTimeout, "the drain does not end: {} {}", disk.dump(), repair.dump());
      },
      kTimeout));
  const size_t disk_index = std::stoul(disk.at("path").get<std::string>().substr(std::string_view("/disk").size()));
  if (disk.at("state") != "drained") {
    RETURN_IF_ERROR(call_until_answered("PATCH", disk_path, {{"is_draining", false}}));
    return {};
  }
  RETURN_IF_ERROR(call_until_answered("DELETE", disk_path));
  cluster_.get_admin().count_event("operator.drained_disk_removed");
  cluster_.get_simulator().run_for(random_.generate_duration({0s, 2s}));
  ClusterMember& node = cluster_.find_member(get_process_name(disk));
  cluster_.replace_disk(node, disk_index);
  cluster_.start(node);
  return {};
}

}  // namespace strew
