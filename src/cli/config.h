// strew.toml: the settings that all processes of a cluster share. docs/configuration.md describes each.
//
// What differs between processes (name, addresses, disks) is on their command lines, so one file serves every machine.
#pragma once

#include <string>
#include <vector>

#include "cli/files.h"
#include "controller/settings.h"
#include "gateway/settings.h"
#include "node/node.h"

namespace strew {

inline constexpr std::string_view kConfigFileName = "strew.toml";

// The shape of a cluster that `strew local` runs.
struct LocalSettings {
  uint32_t machine_count = 16;
  uint32_t added_machine_count = 0;  // Of machine_count, those added since the cluster was created.
  uint32_t disks_per_machine = 2;
  uint64_t disk_size_bytes = kGiB;
  uint32_t gateway_count = 2;
  uint32_t rack_count = 0;  // Node N is in rack N modulo this. 0 for no labels.
  uint32_t base_port = 0;   // 0 if the cluster is not local.
  std::string nbd_transport = "unix";
  // "unix" saves about 15% of the processor time of small requests (journal/design/client-path.md). It is off because a
  // real cluster uses TCP, and `local partition` needs ports. Turn it on to measure one machine's throughput.
  std::string node_transport = "tcp";
};

// PEM files that replace certificates of the authorities derived from the cluster key. Each may be empty.
struct CertificateFiles {
  std::string ca_file;
  std::string certificate_file;
  std::string private_key_file;
};

struct Config {
  std::string key_file = "cluster.key";  // Relative to the directory of the config file.
  std::vector<std::string> controller_addresses;
  std::vector<std::string> api_addresses;
  std::vector<std::string> etcd_endpoints;
  std::string log_level = "info";
  ControllerSettings controller;
  GatewaySettings gateway;
  uint64_t gateway_memory_bytes = 0;  // 0 leaves each budget at its default.
  // Further threads serve further volumes on further cores, but each has a journal and memory of its own. Raise it when
  // a gateway's core is saturated (journal/design/client-path.md).
  uint32_t gateway_thread_count = 1;
  uint32_t gateway_copy_thread_count = 2;
  uint32_t gateway_extra_poll_count = 4;
  // Polling lowers the latency of a lone request and raises peak throughput, but takes processor time from guests, so
  // it is off. Turn it on where cores are spare (journal/design/client-path.md).
  uint32_t busy_poll_us = 0;
  NodeSettings node;
  CertificateFiles server_files;  // For NBD and the HTTP API.
  CertificateFiles etcd_files;
  LocalSettings local;

  Path directory;  // Of the config file. Relative paths start there.
  ClusterKey cluster_key;
  std::shared_ptr<KeyRing> key_ring;  // That of cluster_key, from key_file. The copies of a config share it.
  Result<> key_status;                // Why there is no cluster key: a token or a gateway key is used instead.
  std::string api_token;
};

// source_name is for error messages.
Result<Config> parse_config(std::string_view text, std::string_view source_name);
// Reads the config file and its key file. With an api_token, a failure of the latter only sets key_status, as a
// gateway key does.
Result<Config> load_config(const Path& path, const std::string& api_token = "");
Result<> load_cluster_keys(Config& config);
// Settings that have their default value appear as comments.
std::string format_config(Config config);

// Sets one setting, such as "gateway.write_timeout", from text as typed on a command line. A list is comma-separated.
Result<> apply_setting(Config& config, std::string_view name, const std::string& text);

}  // namespace strew
