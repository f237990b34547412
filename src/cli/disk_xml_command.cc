#include "cli/disk_xml_command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>

#include "cli/access_commands.h"
#include "cli/api_client.h"

namespace strew {
namespace {

std::string escape_xml_attribute(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"}, {"<", "&lt;"}, {"'", "&apos;"}});
}

// It has no <reconnect>, which libvirt 9.0 refuses for NBD.
Result<std::string> format_nbd_elements(const Config& config, const VhostOptions& options) {
  ApiClient api(config);
  ASSIGN_OR_RETURN(const Json volume, api.call_for_volume("GET", "volumes", options.volume_name));
  ASSIGN_OR_RETURN(const Json gateways, api.get("/v1/gateways"));
  ASSIGN_OR_RETURN(const Json gateway, choose_gateway(gateways, volume, options.gateway_name));
  ASSIGN_OR_RETURN(const NbdEndpoint endpoint, parse_nbd_endpoint(get_text(gateway, "nbd_address")));
  const Address& address = endpoint.address;
  const std::string host = address.is_unix()
                               ? fmt::format("transport='unix' socket='{}'", escape_xml_attribute(address.unix_path))
                               : fmt::format("name='{}' port='{}'", escape_xml_attribute(address.host), address.port);
  // A certificate cannot name a unix socket.
  const char* tls = !endpoint.has_tls ? "" : address.is_unix() ? " tls='yes' tlsHostname='localhost'" : " tls='yes'";
  // A controller of release 0.3.0 has only the second.
  const char* name_field = volume.contains("guest_export_name") ? "guest_export_name" : "export_name";
  return fmt::format(
      "<disk type='network' device='disk'>\n"
      "  <driver name='qemu' type='raw' cache='none' discard='unmap' detect_zeroes='unmap' error_policy='stop' "
      "rerror_policy='stop'/>\n"
      "  <source protocol='nbd' name='{}'{}>\n"
      "    <host {}/>\n"
      "  </source>\n"
      "  <blockio physical_block_size='4096'/>\n",
      escape_xml_attribute(get_text(volume, name_field)), tls, host);
}

Result<std::string> format_vhost_elements(const Config& config, const VhostOptions& options) {
  ASSIGN_OR_RETURN(const Json socket, create_volume_socket(config, options));
  return fmt::format(
      "<disk type='vhostuser' device='disk' snapshot='no'>\n"
      "  <driver name='qemu' type='raw'/>\n"
      "  <source type='unix' path='{}'>\n"
      "    <reconnect enabled='yes' timeout='1'/>\n"
      "  </source>\n",
      escape_xml_attribute(get_text(socket, "path")));
}

}  // namespace

Result<> print_disk_xml(const Config& config, const DiskXmlOptions& options, OutputFormat format) {
  const std::string& target = options.target_name;
  if (target.size() < 3 || !target.starts_with("vd") || !std::ranges::all_of(target, absl::ascii_islower)) {
    return make_error(ErrorCode::kInvalidArgument, "--target {:?} is not the name of a virtio disk, such as vdb",
                      target);
  }
  ASSIGN_OR_RETURN(std::string xml,
                   (options.uses_vhost ? format_vhost_elements : format_nbd_elements)(config, options.socket));
  xml += fmt::format("  <target dev='{}' bus='virtio'/>\n</disk>\n", target);
  fmt::print("{}", format == OutputFormat::kJson ? serialize_json({{"xml", xml}}) + "\n" : xml);
  return {};
}

}  // namespace strew
