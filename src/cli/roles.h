// Runs a role in this process until SIGTERM, SIGINT or a fatal error. SIGUSR1 logs the event counters.
// SIGHUP reloads a gateway.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/config.h"

namespace strew {

struct RoleOptions {
  std::string name;  // The host name if empty.
  std::string listen_address;
  std::string advertised_address;  // listen_address if empty.
  std::string emulation_file;
  std::string state_directory;  // For the data keys, and a gateway's ID. Empty for none.

  // Node.
  std::vector<std::string> disk_paths;
  bool force_format = false;
  // Records the CPU time of each iteration of the main thread. It is off because that costs a system call each. Turn it
  // on to find stalls in a benchmark (journal/measurements/node-benchmark.md).
  bool profiles_iterations = false;
  std::string rack;
  std::string runtime_directory;  // Empty for none.

  // Gateway.
  std::string nbd_listen_address = "127.0.0.1:10809";
  std::string nbd_advertised_address;  // nbd_listen_address if empty.
  bool requires_nbd_tls = false;
  bool allows_nbd_plaintext = false;    // Beyond loopback.
  std::string nvme_listen_address;      // Empty for no NVMe/TCP.
  std::string nvme_advertised_address;  // nvme_listen_address if empty.
  std::string vhost_directory;          // Empty for no vhost-user sockets.
  std::vector<uint32_t> benchmark_disks;
  // The arguments of kCheckReloadOption and kReloadStateOption.
  std::optional<uint32_t> checked_cluster_version;
  int reload_state_descriptor = -1;

  // Controller.
  std::string api_listen_address;
};

Result<> run_node(const Config& config, const RoleOptions& options);
Result<> run_gateway(const Config& config, const RoleOptions& options);
Result<> run_controller(const Config& config, const RoleOptions& options);

}  // namespace strew
