#include "cli/local/local_layout.h"

#include <netinet/in.h>

#include <array>
#include <random>

#include "runtime/linux/file_descriptor.h"

namespace strew {
namespace {

constexpr uint32_t kReplicaCount = 3;

// Offsets from the base port. After the gateways' RPC ports come their NBD ports, and then the nodes.
// Gateways with several threads have their RPC ports after the nodes instead. Then come the NVMe/TCP ports, and the
// nodes that were added later.
constexpr uint32_t kControllerOffset = 0;
constexpr uint32_t kApiOffset = kReplicaCount;
constexpr uint32_t kEtcdClientOffset = 2 * kReplicaCount;
constexpr uint32_t kEtcdPeerOffset = 3 * kReplicaCount;
constexpr uint32_t kGatewayOffset = 4 * kReplicaCount;

// Above NBD's port 10809, and below the ephemeral ports, which start at 32768.
constexpr uint32_t kFirstAutomaticPort = 11000;
constexpr uint32_t kLastAutomaticPort = 19999;
constexpr int kMaxPortAttemptCount = 200;

void append_arguments(std::vector<std::string>& arguments, std::initializer_list<std::string> additions) {
  arguments.insert(arguments.end(), additions);
}

}  // namespace

std::string_view get_role_name(Role role) {
  constexpr std::array kNames{"etcd", "controller", "node", "gateway"};
  return kNames[std::to_underlying(role)];
}

uint32_t LocalLayout::get_port_count() const {
  const uint32_t thread_port_count = gateway_thread_count_ > 1 ? gateway_thread_count_ * settings_.gateway_count : 0;
  return kGatewayOffset + 3 * settings_.gateway_count + settings_.machine_count + thread_port_count;
}

std::string LocalLayout::get_address(uint32_t port_offset) const {
  return fmt::format("127.0.0.1:{}", settings_.base_port + port_offset);
}

std::string LocalLayout::get_unix_address(const std::string& process_name) const {
  return "unix:" + (directory_ / "run" / (process_name + ".sock")).native();
}

void LocalLayout::fill_addresses(Config& config) const {
  config.controller_addresses = config.api_addresses = config.etcd_endpoints = {};
  for (uint32_t index = 0; index < kReplicaCount; ++index) {
    config.controller_addresses.push_back(get_address(kControllerOffset + index));
    config.api_addresses.push_back(get_address(kApiOffset + index));
    config.etcd_endpoints.push_back(get_url(kEtcdClientOffset + index));
  }
}

ProcessPlan LocalLayout::plan_process(const Path& program, Role role, uint32_t index, uint32_t port_offset) const {
  const std::string name = fmt::format("{}{}", get_role_name(role), index);
  const std::string address = role == Role::kNode && settings_.node_transport == "unix"
                                  ? get_unix_address(name)
                                  : get_address(port_offset + index);
  return {.name = name,
          .role = role,
          .address = address,
          .arguments = {program, std::string(get_role_name(role)), "--config", get_config_path(), "--name", name,
                        "--listen", address, "--emulation-file", get_emulation_path(), "--state-directory",
                        directory_ / name},
          .log_path = directory_ / "logs" / (name + ".log"),
          .pid_path = directory_ / "run" / (name + ".pid")};
}

ProcessPlan LocalLayout::plan_etcd(uint32_t index) const {
  std::vector<std::string> members;
  members.reserve(kReplicaCount);
  for (uint32_t member = 0; member < kReplicaCount; ++member) {
    members.push_back(fmt::format("etcd{}={}", member, get_url(kEtcdPeerOffset + member)));
  }
  ProcessPlan plan = plan_process({}, Role::kEtcd, index, kEtcdClientOffset);
  plan.arguments = {"etcd",
                    "--name=" + plan.name,
                    "--data-dir=" + (directory_ / plan.name).native(),
                    "--listen-client-urls=" + get_url(kEtcdClientOffset + index),
                    "--advertise-client-urls=" + get_url(kEtcdClientOffset + index),
                    "--listen-peer-urls=" + get_url(kEtcdPeerOffset + index),
                    "--initial-advertise-peer-urls=" + get_url(kEtcdPeerOffset + index),
                    fmt::format("--initial-cluster={}", fmt::join(members, ",")),
                    "--initial-cluster-token=" + directory_.native(),
                    fmt::format("--quota-backend-bytes={}", 8 * kGiB),
                    "--snapshot-count=10000",  // The default keeps 100,000 transactions in memory.
                    "--pre-vote=true",
                    "--logger=zap"};
  if (!has_etcd_tls_) return plan;
  const std::string directory = get_etcd_certificate_directory();
  for (const char* prefix : {"--", "--peer-"}) {
    append_arguments(plan.arguments, {fmt::format("{}client-cert-auth=true", prefix),
                                      fmt::format("{}trusted-ca-file={}/ca-cert.pem", prefix, directory),
                                      fmt::format("{}cert-file={}/server-cert.pem", prefix, directory),
                                      fmt::format("{}key-file={}/server-key.pem", prefix, directory)});
  }
  return plan;
}

std::vector<ProcessPlan> LocalLayout::plan_processes(const Path& program) const {
  const uint32_t nbd_offset = kGatewayOffset + settings_.gateway_count;
  const uint32_t node_offset = nbd_offset + settings_.gateway_count;
  const uint32_t nvme_offset = get_port_count() - settings_.added_machine_count - settings_.gateway_count;
  std::vector<ProcessPlan> plans;
  plans.reserve(2 * kReplicaCount + settings_.machine_count + settings_.gateway_count);
  for (uint32_t index = 0; index < kReplicaCount; ++index) plans.push_back(plan_etcd(index));
  for (uint32_t index = 0; index < kReplicaCount; ++index) {
    ProcessPlan& plan = plans.emplace_back(plan_process(program, Role::kController, index, kControllerOffset));
    append_arguments(plan.arguments, {"--api-listen", get_address(kApiOffset + index)});
  }
  for (uint32_t index = 0; index < settings_.machine_count; ++index) {
    const uint32_t skipped_port_count = node_offset + index < nvme_offset ? 0 : settings_.gateway_count;
    ProcessPlan& plan = plans.emplace_back(plan_process(program, Role::kNode, index, node_offset + skipped_port_count));
    append_arguments(plan.arguments, {"--runtime-directory", directory_ / "run" / plan.name});
    if (settings_.rack_count != 0)
      append_arguments(plan.arguments, {"--rack", fmt::format("rack{}", index % settings_.rack_count)});
    for (uint32_t disk_index = 0; disk_index < settings_.disks_per_machine; ++disk_index) {
      plan.disk_paths.push_back(directory_ / plan.name / fmt::format("disk{}", disk_index));
      append_arguments(plan.arguments, {"--disk", plan.disk_paths.back()});
    }
  }
  for (uint32_t index = 0; index < settings_.gateway_count; ++index) {
    const uint32_t rpc_offset = gateway_thread_count_ > 1
                                    ? node_offset + settings_.machine_count + index * (gateway_thread_count_ - 1)
                                    : kGatewayOffset;
    ProcessPlan& plan = plans.emplace_back(plan_process(program, Role::kGateway, index, rpc_offset));
    append_arguments(plan.arguments,
                     {"--nbd-listen", settings_.nbd_transport == "unix" ? get_unix_address(plan.name)
                                                                        : get_address(nbd_offset + index)});
    append_arguments(plan.arguments, {"--nvme-listen", get_address(nvme_offset + index)});
    append_arguments(plan.arguments, {"--vhost-directory", get_vhost_directory(directory_, plan.name)});
    if (settings_.nbd_transport == "tls") append_arguments(plan.arguments, {"--nbd-tls"});
  }
  return plans;
}

Path get_vhost_directory(const Path& cluster_directory, const std::string& gateway_name) {
  return cluster_directory / "run" / gateway_name;
}

bool is_port_free(uint32_t port) {
  const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

// The start is random, because the ports of a cluster that is stopped or still starting appear free.
Result<uint32_t> find_free_ports(uint32_t port_count) {
  std::random_device random;
  std::uniform_int_distribution<uint32_t> distribution(kFirstAutomaticPort, kLastAutomaticPort - port_count + 1);
  for (int attempt = 0; attempt < kMaxPortAttemptCount; ++attempt) {
    const uint32_t base_port = distribution(random);
    uint32_t free_count = 0;
    while (free_count < port_count && is_port_free(base_port + free_count)) ++free_count;
    if (free_count == port_count) return base_port;
  }
  return make_error(ErrorCode::kBusy, "found no {} consecutive free ports from {} to {}; set --base-port", port_count,
                    kFirstAutomaticPort, kLastAutomaticPort);
}
}  // namespace strew
