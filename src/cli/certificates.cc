#include "cli/certificates.h"

#include <algorithm>
#include <set>

#include "cli/key_file.h"
#include "runtime/linux/address.h"

namespace strew {
namespace {

// Replaces the certificate and the key of credentials, if files names them.
Result<> read_certificate_files(const Config& config, const CertificateFiles& files, std::string_view section,
                                TlsCredentials& credentials) {
  if (files.certificate_file.empty() != files.private_key_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{0}.certificate_file and {0}.private_key_file must be set together",
                      section);
  }
  if (files.certificate_file.empty()) return {};
  ASSIGN_OR_RETURN(credentials.certificate_pem, read_text_file(config.directory / files.certificate_file));
  ASSIGN_OR_RETURN(credentials.private_key_pem, read_private_file(config.directory / files.private_key_file));
  return {};
}

}  // namespace

CertificateAuthority derive_etcd_authority(const Secret& cluster_key) { return {cluster_key, "Strew etcd CA"}; }

std::string join_authorities(const Config& config, AuthorityDerivation derive_authority) {
  std::string pem;
  for (const Secret& key : config.cluster_key.get_keys().list_keys())
    pem += derive_authority(key).get_certificate_pem();
  return pem;
}

bool is_api_encrypted(const Config& config) {
  if (config.cluster_key.encryption != Encryption::kRemote) return config.cluster_key.encryption == Encryption::kAlways;
  return !std::ranges::all_of(config.api_addresses, [](const std::string& text) {
    const Result<Address> address = parse_address(text);
    return address && address->is_loopback();
  });
}

Result<TlsCredentials> load_server_credentials(const Config& config, const Secret& issuer_key,
                                               const std::vector<std::string>& addresses) {
  // These also serve clients of a unix socket or a tunnel.
  std::set<std::string> hosts = {"localhost", "127.0.0.1", "::1"};
  for (const std::string& text : addresses) {
    ASSIGN_OR_RETURN(const Address address, parse_address(text));
    if (!address.is_unix() && !address.is_wildcard()) hosts.insert(address.host);
  }
  ASSIGN_OR_RETURN(TlsCredentials credentials,
                   derive_client_authority(issuer_key)
                       .issue_credentials({.common_name = "Strew server", .hosts = {hosts.begin(), hosts.end()}}));
  credentials.ca_pem = join_authorities(config, derive_client_authority);
  RETURN_IF_ERROR(read_certificate_files(config, config.server_files, "tls", credentials));
  return credentials;
}

Result<std::string> load_server_authorities(const Config& config) {
  if (!config.key_status && config.server_files.ca_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "without the cluster key, tls.ca_file must name the output of `strew ca-certificate`");
  }
  std::string derived_pem = config.key_status ? join_authorities(config, derive_client_authority) : "";
  if (config.server_files.ca_file.empty()) return derived_pem;
  ASSIGN_OR_RETURN(const std::string file_pem, read_text_file(config.directory / config.server_files.ca_file));
  return derived_pem + file_pem;
}

Result<std::vector<TlsCredentials>> load_etcd_client_credentials(const Config& config) {
  const KeySet keys = config.cluster_key.get_keys();
  std::vector<TlsCredentials> alternatives;
  for (const Secret& key : keys.list_keys()) {
    ASSIGN_OR_RETURN(TlsCredentials credentials, derive_etcd_authority(key).issue_credentials(
                                                     {.common_name = "Strew controller", .is_client = true}));
    if (!config.etcd_files.ca_file.empty()) {
      ASSIGN_OR_RETURN(credentials.ca_pem, read_text_file(config.directory / config.etcd_files.ca_file));
    }
    RETURN_IF_ERROR(read_certificate_files(config, config.etcd_files, "etcd", credentials));
    // With etcd.ca_file, the first alternative is the only one in use.
    alternatives.insert(key == keys.get_oldest() ? alternatives.begin() : alternatives.end(), std::move(credentials));
  }
  return alternatives;
}

}  // namespace strew
