// `strew volume socket`, which runs on the gateway's machine.
#pragma once

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

struct VhostOptions {
  std::string volume_name;
  std::string directory;            // The gateway's --vhost-directory.
  std::string gateway_name;         // Of a local cluster.
  std::optional<std::string> user;  // A name or an ID.
  bool should_remove = false;
};

// Registers the volume's export, waits until the gateway listens, and returns its path and export_name. It removes the
// sockets of the volume's earlier exports.
Result<Json> create_volume_socket(const Config& config, const VhostOptions& options);
// Removes the socket, or creates it and prints its path.
Result<> configure_volume_socket(const Config& config, const VhostOptions& options, OutputFormat format);

}  // namespace strew
