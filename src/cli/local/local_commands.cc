#include "cli/local/local_commands.h"

#include "cli/api_client.h"
#include "cli/membership_commands.h"
#include "cli/quantities.h"
#include "runtime/emulation/control_file.h"
#include "runtime/linux/address.h"

namespace strew {
namespace {

// Prints all processes if names is empty.
void print_processes(const LocalCluster& cluster, const std::vector<std::string>& names, OutputFormat format) {
  Json rows = Json::array();
  for (const ProcessPlan& plan : cluster.get_plans()) {
    if (!names.empty() && std::ranges::count(names, plan.name) == 0) continue;
    const std::optional<Process> process = Process::find(plan.pid_path);
    rows.push_back({{"name", plan.name},
                    {"role", get_role_name(plan.role)},
                    {"pid", process ? Json(process->get_pid()) : Json()},
                    {"address", plan.address},
                    {"log", plan.log_path}});
  }
  print_rows(format, rows, {"name", "role", "pid", "address", "log"});
}

Result<DiskFault> parse_fault(const std::string& name) {
  if (name == "fail") return DiskFault::kFail;
  if (name == "pause") return DiskFault::kPause;
  if (name == "slow") return DiskFault::kSlow;
  if (name == "resume" || name == "unreadable") return DiskFault::kNone;
  return make_error(ErrorCode::kInvalidArgument, "fault '{}' is not one of fail, pause, slow, unreadable, resume",
                    name);
}

// Returns the value for ControlFile::find_unreadable_block_end.
Result<uint32_t> parse_unreadable_block_end(const LocalOptions& options, const std::string& path) {
  if ((options.fault == "unreadable") == options.fault_offset.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the fault unreadable needs --offset, and no other fault takes it");
  }
  if (options.fault_offset.empty()) return 0;
  ASSIGN_OR_RETURN(const uint64_t offset, parse_size(options.fault_offset));
  std::error_code error;
  const uint64_t end_offset =
      std::min<uint64_t>(std::filesystem::file_size(path, error), uint64_t{UINT32_MAX} * kBlockBytes);
  if (offset < end_offset) return (offset / kBlockBytes) + 1;
  return make_error(ErrorCode::kInvalidArgument, "--offset {} is not below {} bytes", offset, end_offset);
}

// A path needs no controller.
Result<std::string> find_disk_path(const LocalCluster& cluster, const std::string& disk) {
  if (disk.contains('/')) {
    std::error_code error;
    Path path = std::filesystem::weakly_canonical(disk, error);
    for (const ProcessPlan& plan : cluster.get_plans()) {
      const bool is_in_directory =
          !plan.disk_paths.empty() && plan.disk_paths.front().parent_path() == path.parent_path();
      if (std::ranges::count(plan.disk_paths, path) > 0 || (is_in_directory && is_present(path))) return path;
    }
  } else {
    ASSIGN_OR_RETURN(const Json disks, ApiClient(cluster.get_config()).get("/v1/disks"));
    for (const Json& candidate : disks) {
      if (get_text(candidate, "id") == disk) return get_text(candidate, "path");
    }
  }
  return make_error(ErrorCode::kNotFound, "the cluster has no disk '{}'; see `strew disk list`", disk);
}

Result<uint64_t> choose_bandwidth(const std::optional<std::string>& text, uint64_t current_bandwidth) {
  return text ? parse_bandwidth(*text) : current_bandwidth;
}

Result<std::vector<uint16_t>> find_ports(const LocalCluster& cluster, const std::vector<std::string>& names) {
  std::vector<uint16_t> ports;
  for (const std::string& name : names) {
    const auto plan = std::ranges::find(cluster.get_plans(), name, &ProcessPlan::name);
    if (plan == cluster.get_plans().end() || plan->role == Role::kEtcd) {
      return make_error(ErrorCode::kNotFound, "the cluster has no node, gateway or controller named '{}'", name);
    }
    ASSIGN_OR_RETURN(const Address address, parse_address(plan->address));
    if (address.is_unix()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} cannot be partitioned or degraded with local.node_transport=unix", plan->name);
    }
    ports.push_back(address.port);
  }
  return ports;
}

}  // namespace

Result<> start_local_cluster(const LocalOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open_or_create(options.directory, options.overrides));
  RETURN_IF_ERROR(cluster.start_all(options.prewrite_disks));
  const LocalSettings& settings = cluster.get_config().local;
  print_object(format, {{"config", cluster.get_layout().get_config_path()},
                        {"machines", settings.machine_count},
                        {"disks_per_machine", settings.disks_per_machine},
                        {"disk_size_bytes", settings.disk_size_bytes},
                        {"gateways", settings.gateway_count},
                        {"base_port", settings.base_port}});
  return {};
}

Result<> stop_local_cluster(const LocalOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(options.directory));
  RETURN_IF_ERROR(cluster.stop_all());
  print_object(format, {{"config", cluster.get_layout().get_config_path()}, {"state", "stopped"}});
  return {};
}

Result<> list_local_processes(const LocalOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::open(options.directory));
  print_processes(cluster, {}, format);
  return {};
}

Result<> start_local_processes(const LocalOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(options.directory));
  RETURN_IF_ERROR(cluster.start_named(options.process_names));
  print_processes(cluster, options.process_names, format);
  return {};
}

Result<> add_local_machine(const LocalOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(options.directory));
  ASSIGN_OR_RETURN(const std::string name, cluster.add_machine());
  const Config& config = cluster.get_config();
  RETURN_IF_ERROR(wait_for_machine_disks(config, name, config.local.disks_per_machine));
  print_processes(cluster, {name}, format);
  return {};
}

Result<> add_local_disk(const LocalOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(LocalCluster cluster, LocalCluster::open(options.directory));
  Config config = cluster.get_config();
  if (!options.disk_size.empty()) RETURN_IF_ERROR(apply_setting(config, "local.disk_size", options.disk_size));
  ASSIGN_OR_RETURN(const Path path, cluster.create_disk(options.node_name, config.local.disk_size_bytes));
  return add_disk(config, {.machine_name = options.node_name, .path = path}, format);
}

Result<> set_local_throttle(const LocalOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::open(options.directory));
  ASSIGN_OR_RETURN(const auto control, ControlFile::open(cluster.get_layout().get_emulation_path()));
  ASSIGN_OR_RETURN(const uint64_t disk_bandwidth,
                   choose_bandwidth(options.disk_bandwidth, control->get_disk_bandwidth()));
  ASSIGN_OR_RETURN(const uint64_t link_bandwidth,
                   choose_bandwidth(options.link_bandwidth, control->get_link_bandwidth()));
  control->get_disk_bandwidth() = disk_bandwidth;
  control->get_link_bandwidth() = link_bandwidth;
  const auto describe = [&](uint64_t bandwidth) {
    if (format == OutputFormat::kJson) return Json(bandwidth);
    return Json(bandwidth == 0 ? "unlimited" : format_size(bandwidth) + "/s");
  };
  print_object(format, {{"disk_bandwidth", describe(disk_bandwidth)}, {"link_bandwidth", describe(link_bandwidth)}});
  return {};
}

Result<> set_local_fault(const LocalOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const DiskFault fault, parse_fault(options.fault));
  ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::open(options.directory));
  ASSIGN_OR_RETURN(const std::string path, find_disk_path(cluster, options.disk));
  ASSIGN_OR_RETURN(const auto control, ControlFile::open(cluster.get_layout().get_emulation_path()));
  ASSIGN_OR_RETURN(std::atomic<DiskFault>* const slot, control->find_disk_fault(path));
  ASSIGN_OR_RETURN(std::atomic<uint32_t>* const block_end, control->find_unreadable_block_end(path));
  ASSIGN_OR_RETURN(DiskDegradation* const degradation, control->find_disk_degradation(path));
  const bool has_degree = options.disk_bandwidth || !options.disk_delay.empty();
  if (has_degree && fault != DiskFault::kSlow) {
    return make_error(ErrorCode::kInvalidArgument, "only the fault slow takes --delay and --bandwidth");
  }
  ASSIGN_OR_RETURN(const uint64_t bandwidth, choose_bandwidth(options.disk_bandwidth, 0));
  ASSIGN_OR_RETURN(const Duration delay, options.disk_delay.empty() ? Duration() : parse_duration(options.disk_delay));
  ASSIGN_OR_RETURN(*block_end, parse_unreadable_block_end(options, path));
  degradation->bandwidth = bandwidth;
  degradation->delay_us = delay / 1us;
  *slot = has_degree ? DiskFault::kNone : fault;
  print_object(format, {{"path", path}, {"fault", options.fault}});
  return {};
}

Result<> degrade_local_node(const LocalOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::open(options.directory));
  ASSIGN_OR_RETURN(const std::vector<uint16_t> ports, find_ports(cluster, {options.node_name}));
  if (std::ranges::find(cluster.get_plans(), options.node_name, &ProcessPlan::name)->role != Role::kNode) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a node", options.node_name);
  }
  ASSIGN_OR_RETURN(const uint64_t link_bandwidth, choose_bandwidth(options.link_bandwidth, 0));
  ASSIGN_OR_RETURN(const uint64_t max_packet_bytes, parse_size(options.max_packet_size));
  ASSIGN_OR_RETURN(const auto control, ControlFile::open(cluster.get_layout().get_emulation_path()));
  MachineDegradation& degradation = control->get_machine_degradation(ports.front());
  degradation.link_bandwidth = link_bandwidth;
  degradation.max_packet_bytes = std::min<uint64_t>(max_packet_bytes, UINT32_MAX);
  degradation.loss_percent = options.loss_percent;
  degradation.stolen_processor_percent = 100 - options.processor_percent;
  print_object(format, {{"node", options.node_name},
                        {"link_bandwidth", link_bandwidth},
                        {"max_packet_bytes", max_packet_bytes},
                        {"loss_percent", options.loss_percent},
                        {"processor_percent", options.processor_percent}});
  return {};
}

Result<> set_local_partition(const LocalOptions& options, OutputFormat format) {
  ASSIGN_OR_RETURN(const LocalCluster cluster, LocalCluster::open(options.directory));
  ASSIGN_OR_RETURN(const std::vector<uint16_t> source_ports, find_ports(cluster, options.source_names));
  ASSIGN_OR_RETURN(const std::vector<uint16_t> destination_ports, find_ports(cluster, options.destination_names));
  ASSIGN_OR_RETURN(const auto control, ControlFile::open(cluster.get_layout().get_emulation_path()));
  control->set_partition(source_ports, destination_ports, options.is_one_way);
  print_object(format,
               {{"from", options.source_names}, {"to", options.destination_names}, {"one_way", options.is_one_way}});
  return {};
}

}  // namespace strew
