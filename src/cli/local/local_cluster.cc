#include "cli/local/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <thread>

#include "cli/access_commands.h"
#include "cli/api_client.h"
#include "cli/key_file.h"
#include "runtime/linux/address.h"

namespace strew {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kListenTimeout = 60s;
constexpr Duration kWritableTimeout = 180s;
// How long a cluster that can take writes is given to also reach full redundancy.
constexpr Duration kHealthTimeout = 3s;
constexpr Duration kStatusTimeout = 2s;
constexpr Duration kStopTimeout = 8s;
constexpr size_t kQuotedLogLineCount = 5;
constexpr uint32_t kMaxPort = 65535;

Result<FileDescriptor> lock_directory(const Path& directory) {
  FileDescriptor lock(::open(directory.c_str(), O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open() || ::flock(lock.get(), LOCK_EX) != 0) {
    return make_system_error(ErrorCode::kIo, "lock", directory.native());
  }
  return lock;
}

Result<Config> load_local_config(const Path& directory) {
  ASSIGN_OR_RETURN(Config config, load_config(directory / kConfigFileName));
  if (config.local.base_port != 0) return config;
  return make_error(ErrorCode::kInvalidArgument, "{} does not hold a local cluster: local.base_port is not set",
                    directory.native());
}

Result<> assign_ports(const Path& directory, Config& config) {
  const uint32_t port_count = LocalLayout(directory, config).get_port_count();
  if (config.local.base_port == 0) {
    ASSIGN_OR_RETURN(config.local.base_port, find_free_ports(port_count));
  }
  const uint32_t last_port = config.local.base_port + port_count - 1;
  for (uint32_t port = config.local.base_port; port <= last_port; ++port) {
    if (port > kMaxPort || !is_port_free(port)) {
      return make_error(ErrorCode::kBusy, "the cluster needs ports {} to {}, but port {} is not available",
                        config.local.base_port, last_port, port);
    }
  }
  LocalLayout(directory, config).fill_addresses(config);
  return {};
}

Result<> create_config(const Path& directory, const LocalCluster::Overrides& overrides) {
  Config config;
  for (const auto& [name, text] : overrides) RETURN_IF_ERROR(apply_setting(config, name, text));
  config.controller.initial_machine_count = config.local.machine_count;
  RETURN_IF_ERROR(assign_ports(directory, config));
  RETURN_IF_ERROR(create_key_file(directory / config.key_file));
  if (const LocalLayout layout(directory, config); layout.has_etcd_tls()) {
    config.directory = directory;
    RETURN_IF_ERROR(load_cluster_keys(config));
    RETURN_IF_ERROR(create_etcd_certificate(config, layout.get_etcd_certificate_directory()));
  }
  return write_text_file(directory / kConfigFileName, format_config(config));
}

Result<> update_config(const Path& directory, Config& config, const LocalCluster::Overrides& overrides) {
  const std::string original_text = format_config(config);
  for (const auto& [name, text] : overrides) {
    const std::string previous_text = format_config(config);
    RETURN_IF_ERROR(apply_setting(config, name, text));
    if (name.starts_with("local.") && format_config(config) != previous_text) {
      return make_error(ErrorCode::kConflict, "{} of the existing cluster in {} cannot change to {}", name,
                        directory.native(), text);
    }
  }
  if (format_config(config) == original_text) return {};
  return write_text_file(directory / kConfigFileName, format_config(config));
}

// Does nothing if the file exists. The file gets its name only when it is complete.
Result<> create_disk_file(const Path& path, uint64_t size_bytes, bool prewrite) {
  if (is_present(path)) return {};
  RETURN_IF_ERROR(create_directory_tree(path.parent_path()));
  const std::string temporary_path = path.native() + ".new";
  const FileDescriptor file(
      ::open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, S_IRUSR | S_IWUSR));
  bool is_valid = file.is_open() && ::ftruncate(file.get(), static_cast<off_t>(size_bytes)) == 0;
  if (prewrite) {
    const std::vector<char> zeros(4 * kMiB);
    for (uint64_t offset = 0; is_valid && offset < size_bytes;) {
      const ssize_t written = ::write(file.get(), zeros.data(), std::min<uint64_t>(zeros.size(), size_bytes - offset));
      is_valid = written > 0;
      offset += written;
    }
    is_valid = is_valid && ::fsync(file.get()) == 0;
  }
  if (is_valid && ::rename(temporary_path.c_str(), path.c_str()) == 0) return {};
  return make_system_error(ErrorCode::kIo, "create disk file", path.native());
}

bool is_listening(const std::string& address) {
  const Result<Address> parsed = parse_address(address);
  if (!parsed) return false;
  const auto targets = resolve_address(*parsed, NameLookup::kDisabled);
  const FileDescriptor socket(::socket(parsed->is_unix() ? AF_UNIX : AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return targets && ::connect(socket.get(), targets->front().get(), targets->front().size) == 0;
}

std::string read_last_lines(const Path& path) {
  std::ifstream stream(path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(stream, line);) {
    lines.push_back(std::move(line));
    if (lines.size() > kQuotedLogLineCount) lines.pop_front();
  }
  return fmt::format("  {}", fmt::join(lines, "\n  "));
}

// Returns the cluster's health once it can take writes on all gateways, and otherwise the reason why it cannot.
Result<std::string> query_writable_health(ApiClient& api, uint32_t gateway_count) {
  ASSIGN_OR_RETURN(const Json status, api.get("/v1/status"));
  // A full cluster has started, and only its user can free space.
  if (get_field(status, "is_writable") != true && get_field(status, "is_full") != true) {
    return make_error(ErrorCode::kUnavailable, "health is {}: {}", get_text(status, "health"),
                      get_text(status, "problems"));
  }
  ASSIGN_OR_RETURN(const Json gateways, api.get("/v1/gateways"));
  const auto up_count = std::count_if(gateways.begin(), gateways.end(),
                                      [](const Json& item) { return get_field(item, "is_up") == true; });
  if (up_count < gateway_count) {
    return make_error(ErrorCode::kUnavailable, "{} of {} gateways are up", up_count, gateway_count);
  }
  return get_text(status, "health");
}

// Returns whether all processes have exited. SIGCONT lets a stopped process handle the signal.
bool signal_and_wait(const std::vector<Process>& processes, int signal_number) {
  for (const Process& process : processes) {
    process.send_signal(signal_number);
    process.send_signal(SIGCONT);
  }
  const auto deadline = Clock::now() + kStopTimeout;
  return std::ranges::all_of(processes,
                             [&](const Process& process) { return process.wait_for_exit(deadline - Clock::now()); });
}

Path get_program_path() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self/exe", error);
}

}  // namespace

LocalCluster::LocalCluster(Path directory, Config config, FileDescriptor lock)
    : directory_(std::move(directory)),
      config_(std::move(config)),
      layout_(directory_, config_),
      plans_(layout_.plan_processes(get_program_path())),
      lock_(std::move(lock)) {}

Result<LocalCluster> LocalCluster::open(const Path& directory) {
  ASSIGN_OR_RETURN(Config config, load_local_config(directory));
  ASSIGN_OR_RETURN(Path canonical_directory, create_directory_tree(directory));
  return LocalCluster(std::move(canonical_directory), std::move(config), {});
}

Result<LocalCluster> LocalCluster::open_or_create(const Path& directory, const Overrides& overrides) {
  ASSIGN_OR_RETURN(Path canonical_directory, create_directory_tree(directory));
  ASSIGN_OR_RETURN(FileDescriptor lock, lock_directory(canonical_directory));
  if (!is_present(directory / kConfigFileName)) RETURN_IF_ERROR(create_config(canonical_directory, overrides));
  ASSIGN_OR_RETURN(Config config, load_local_config(canonical_directory));
  RETURN_IF_ERROR(update_config(canonical_directory, config, overrides));
  return LocalCluster(std::move(canonical_directory), std::move(config), std::move(lock));
}

Result<> LocalCluster::acquire_lock() {
  if (lock_.is_open()) return {};
  ASSIGN_OR_RETURN(lock_, lock_directory(directory_));
  return {};
}

Result<> LocalCluster::start_all(bool prewrite_disks) {
  RETURN_IF_ERROR(acquire_lock());
  const auto start_and_wait = [&]() -> Result<> {
    for (const ProcessPlan& plan : plans_) RETURN_IF_ERROR(start_process(plan, prewrite_disks));
    RETURN_IF_ERROR(wait_until_listening());
    return wait_until_writable();
  };
  Result<> result = start_and_wait();
  // After a timeout the processes keep running, because the cluster may still serve reads or be repaired.
  if (!result && result.error().code != ErrorCode::kTimeout) {
    std::vector<Process> processes;
    for (StartedProcess& started : std::exchange(started_, {})) processes.push_back(std::move(started.process));
    signal_and_wait(processes, SIGKILL);
  }
  return result;
}

Result<> LocalCluster::start_named(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    if (std::ranges::find(plans_, name, &ProcessPlan::name) == plans_.end()) {
      return make_error(ErrorCode::kNotFound, "the cluster in {} has no process named '{}'", directory_.native(), name);
    }
  }
  RETURN_IF_ERROR(acquire_lock());
  for (const ProcessPlan& plan : plans_) {
    if (std::ranges::count(names, plan.name) > 0) RETURN_IF_ERROR(start_process(plan, false));
  }
  return wait_until_listening();
}

Result<std::string> LocalCluster::add_machine() {
  RETURN_IF_ERROR(acquire_lock());
  ASSIGN_OR_RETURN(config_, load_local_config(directory_));
  if (config_.gateway_thread_count > 1) {
    return make_error(ErrorCode::kConflict, "the next node's port belongs to a gateway, because gateway.threads is {}",
                      config_.gateway_thread_count);
  }
  const uint32_t port = config_.local.base_port + LocalLayout(directory_, config_).get_port_count();
  if (port > kMaxPort || !is_port_free(port)) {
    return make_error(ErrorCode::kBusy, "the new node needs port {}, which is not available", port);
  }
  std::string name = fmt::format("{}{}", get_role_name(Role::kNode), config_.local.machine_count);
  RETURN_IF_ERROR(apply_setting(config_, "local.machines", std::to_string(config_.local.machine_count + 1)));
  ++config_.local.added_machine_count;
  RETURN_IF_ERROR(write_text_file(directory_ / kConfigFileName, format_config(config_)));
  layout_ = LocalLayout(directory_, config_);
  plans_ = layout_.plan_processes(get_program_path());
  RETURN_IF_ERROR(start_named({name}));
  return name;
}

Result<Path> LocalCluster::create_disk(const std::string& node_name, uint64_t size_bytes) {
  const auto plan = std::ranges::find(plans_, node_name, &ProcessPlan::name);
  if (plan == plans_.end() || plan->role != Role::kNode) {
    return make_error(ErrorCode::kNotFound, "the cluster in {} has no node named '{}'", directory_.native(), node_name);
  }
  RETURN_IF_ERROR(acquire_lock());
  for (size_t index = plan->disk_paths.size();; ++index) {
    Path path = directory_ / node_name / fmt::format("disk{}", index);
    if (is_present(path)) continue;
    RETURN_IF_ERROR(create_disk_file(path, size_bytes, false));
    return path;
  }
}

// Gateways stop first so that they can finish their requests, and controllers before nodes so that they see no failure.
// etcd is killed: all that it acknowledged is durable, and on SIGTERM it waits for a transfer of leadership.
Result<> LocalCluster::stop_all() {
  RETURN_IF_ERROR(acquire_lock());
  Result<> result;
  for (const Role role : {Role::kGateway, Role::kController, Role::kNode, Role::kEtcd}) {
    std::vector<Process> processes;
    for (const ProcessPlan& plan : plans_) {
      if (plan.role != role) continue;
      if (std::optional<Process> process = Process::find(plan.pid_path)) processes.push_back(std::move(*process));
    }
    progress_.report(fmt::format("Stopping {} {} processes", processes.size(), get_role_name(role)));
    if ((role == Role::kEtcd || !signal_and_wait(processes, SIGTERM)) && !signal_and_wait(processes, SIGKILL)) {
      result = make_error(ErrorCode::kTimeout, "a {} process has not exited after SIGKILL", get_role_name(role));
    }
  }
  return result;
}

Result<> LocalCluster::start_process(const ProcessPlan& plan, bool prewrite_disks) {
  if (Process::find(plan.pid_path)) return {};
  progress_.report("Starting " + plan.name);
  for (const Path& path : plan.disk_paths) {
    RETURN_IF_ERROR(create_disk_file(path, config_.local.disk_size_bytes, prewrite_disks));
  }
  RETURN_IF_ERROR(create_directory_tree(plan.log_path.parent_path()));
  RETURN_IF_ERROR(create_directory_tree(plan.pid_path.parent_path()));
  ASSIGN_OR_RETURN(Process process, Process::start(plan.arguments, plan.log_path, plan.pid_path));
  started_.push_back({&plan, std::move(process)});
  return {};
}

Result<> LocalCluster::check_started_processes() const {
  for (const auto& [plan, process] : started_) {
    if (!process.wait_for_exit(0s)) continue;
    return make_error(ErrorCode::kUnavailable, "{} has exited. The end of {} is:\n{}", plan->name,
                      plan->log_path.native(), read_last_lines(plan->log_path));
  }
  return {};
}

Result<> LocalCluster::wait_until_listening() {
  const auto deadline = Clock::now() + kListenTimeout;
  for (const auto& [plan, process] : started_) {
    while (!is_listening(plan->address)) {
      RETURN_IF_ERROR(check_started_processes());
      if (Clock::now() > deadline) {
        return make_error(ErrorCode::kTimeout, "{} does not listen on {}; see {}", plan->name, plan->address,
                          plan->log_path.native());
      }
      progress_.report("Waiting for " + plan->name);
      std::this_thread::sleep_for(kPollInterval);
    }
  }
  return check_started_processes();
}

Result<> LocalCluster::wait_until_writable() {
  ApiClient api(config_, kStatusTimeout);
  auto deadline = Clock::now() + kWritableTimeout;
  while (true) {
    const Result<std::string> health =
        query_writable_health(api, config_.local.gateway_count * config_.gateway_thread_count);
    RETURN_IF_ERROR(check_started_processes());
    if (health) {
      deadline = std::min(deadline, Clock::now() + kHealthTimeout);
      if (*health == "ok" || Clock::now() > deadline) return {};
    } else if (Clock::now() > deadline + kHealthTimeout) {
      return make_error(ErrorCode::kTimeout, "the cluster is running but cannot take writes: {}",
                        health.error().message);
    } else {
      progress_.report("Waiting until the cluster can take writes: " + health.error().message);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace strew
