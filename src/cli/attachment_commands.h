// The commands that admit NVMe hosts to a volume.
#pragma once

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

struct AttachmentOptions {
  std::string volume_name;
  std::string host_nqn;
  std::vector<std::string> gateway_names;
  std::optional<std::string> unauthenticated_address;
  bool replaces_secret = false;
  bool detaches_all = false;
};

// Prints the host's secrets. The table format adds the commands that connect the host.
Result<> attach_nvme_host(const Config& config, const AttachmentOptions& options, OutputFormat format);
Result<> detach_nvme_host(const Config& config, const AttachmentOptions& options, OutputFormat format);
Result<> list_nvme_hosts(const Config& config, const AttachmentOptions& options, OutputFormat format);

}  // namespace strew
