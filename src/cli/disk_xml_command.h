// `strew volume xml`, which prints a volume's disk element for libvirt 9.0 and later.
#pragma once

#include "cli/vhost_command.h"

namespace strew {

struct DiskXmlOptions {
  VhostOptions socket;  // Its volume_name and gateway_name also apply to NBD.
  std::string target_name = "vda";
  bool uses_vhost = false;
};

// With uses_vhost, it also creates the socket.
Result<> print_disk_xml(const Config& config, const DiskXmlOptions& options, OutputFormat format);

}  // namespace strew
