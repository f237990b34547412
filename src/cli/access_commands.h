// The commands that give clients what they need to connect: URIs, credentials and certificates.
//
// Invariant: keys go only into files that their owner alone can read, and never to the output.
#pragma once

#include "cli/api_client.h"
#include "cli/config.h"
#include "cli/output.h"
#include "protocol/volume_credential.h"
#include "runtime/linux/address.h"

namespace strew {

struct AccessOptions {
  std::string volume_name;
  std::optional<std::string> snapshot_name;
  std::string gateway_name;
  std::string directory;  // Of the credentials.
  bool should_issue = false;
  std::optional<std::string> username;
};

// With a snapshot_name, prints the URI of that snapshot.
Result<> print_volume_uri(const Config& config, const AccessOptions& options, OutputFormat format);
// Writes the volume's newest credentials, and issues them if it has none. Without a directory, it lists the usernames.
Result<> write_volume_credentials(const Config& config, const AccessOptions& options, OutputFormat format);
Result<> revoke_volume_credentials(const Config& config, const AccessOptions& options, OutputFormat format);

Result<> print_ca_certificate(const Config& config, OutputFormat format);
Result<> write_etcd_certificate(const Config& config, const std::string& output_directory, OutputFormat format);

// Prefers the gateway that serves the volume, and otherwise spreads volumes over the gateways that are up.
Result<Json> choose_gateway(const Json& gateways, const Json& volume, const std::string& requested_name);
// Returns the volume's newest credential, and issues one if it has none or if should_issue.
Result<VolumeCredential> obtain_credential(const Config& config, ApiClient& api, const std::string& export_name,
                                           bool should_issue);
// Returns the content of a PSK file.
std::string format_key_line(const Config& config, const VolumeCredential& credential);

struct NbdEndpoint {
  Address address;
  bool has_tls = false;
};
// nbd_address is "host:port" or "unix:PATH", after "tls:" if the gateway requires TLS.
Result<NbdEndpoint> parse_nbd_endpoint(std::string_view nbd_address);
// username and key_path may be empty.
Result<std::string> format_nbd_uri(std::string_view nbd_address, std::string_view export_name,
                                   std::string_view username = "", const Path& key_path = {});
// As write_etcd_certificate, and returns what that prints.
Result<Json> create_etcd_certificate(const Config& config, const std::string& output_directory);

}  // namespace strew
