#include "cli/access_commands.h"

#include "cli/api_client.h"
#include "cli/certificates.h"
#include "cli/key_file.h"
#include "protocol/volume_credential.h"
#include "protocol/volume_name.h"
#include "runtime/linux/address.h"

namespace strew {
namespace {

// QEMU and libnbd look for these names.
constexpr char kKeyFileName[] = "keys.psk";
constexpr char kCaFileName[] = "ca-cert.pem";

// role is "client" or "server".
Result<> write_certificate_files(const Path& directory, const std::string& role, const TlsCredentials& credentials) {
  RETURN_IF_ERROR(write_text_file(directory / kCaFileName, credentials.ca_pem));
  RETURN_IF_ERROR(write_text_file(directory / (role + "-cert.pem"), credentials.certificate_pem));
  return write_text_file(directory / (role + "-key.pem"), credentials.private_key_pem);
}

Result<std::string> read_username(const Path& key_path, const Json& volume) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(key_path));
  const auto credential = VolumeCredential::parse_username(text.substr(0, text.find(':')));
  if (credential && get_field(volume, "id") == credential->volume) return credential->get_username();
  return make_error(ErrorCode::kInvalidArgument, "{} does not hold credentials of volume {}", key_path.native(),
                    get_text(volume, "name"));
}

}  // namespace

Result<Json> choose_gateway(const Json& gateways, const Json& volume, const std::string& requested_name) {
  std::vector<Json> candidates;
  for (const Json& gateway : gateways) {
    const std::string name = get_text(gateway, "name");
    if (name == requested_name) return gateway;
    if (!requested_name.empty() || get_field(gateway, "is_up") != true) continue;
    if (name == get_text(volume, "gateway")) return gateway;
    candidates.push_back(gateway);
  }
  if (!requested_name.empty()) return make_error(ErrorCode::kNotFound, "there is no gateway '{}'", requested_name);
  if (candidates.empty()) return make_error(ErrorCode::kUnavailable, "no gateway is up");
  const Json& id = get_field(volume, "id");
  return candidates[id.is_number_unsigned() ? id.get<uint64_t>() % candidates.size() : 0];
}

Result<VolumeCredential> obtain_credential(const Config& config, ApiClient& api, const std::string& export_name,
                                           bool should_issue) {
  RETURN_IF_ERROR(Result<>(config.key_status));
  ASSIGN_OR_RETURN(const Json reply,
                   api.call_for_volume("POST", "credentials", export_name, {{"only_if_none", !should_issue}}));
  const Json& usernames = get_field(reply, "usernames");
  const auto credential = VolumeCredential::parse_username(
      usernames.empty() || !usernames.back().is_string() ? "" : usernames.back().get<std::string>());
  if (!credential) return make_error(ErrorCode::kUnavailable, "the controller's reply has no valid username");
  return *credential;
}

std::string format_key_line(const Config& config, const VolumeCredential& credential) {
  return fmt::format("{}:{}\n", credential.get_username(), encode_secret(credential.derive_key(config.cluster_key)));
}

Result<NbdEndpoint> parse_nbd_endpoint(std::string_view nbd_address) {
  const bool has_tls = nbd_address.starts_with(kTlsAddressPrefix) && !parse_address(nbd_address);
  ASSIGN_OR_RETURN(Address address, parse_address(nbd_address.substr(has_tls ? kTlsAddressPrefix.size() : 0)));
  return NbdEndpoint{std::move(address), has_tls};
}

Result<std::string> format_nbd_uri(std::string_view nbd_address, std::string_view export_name,
                                   std::string_view username, const Path& key_path) {
  ASSIGN_OR_RETURN(const NbdEndpoint endpoint, parse_nbd_endpoint(nbd_address));
  const auto& [address, has_tls] = endpoint;
  if (has_tls) nbd_address.remove_prefix(kTlsAddressPrefix.size());
  if (!has_tls && !username.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the gateway at {} runs without --nbd-tls, and takes no credentials",
                      nbd_address);
  }
  std::vector<std::string> parameters;
  if (address.is_unix()) parameters.push_back("socket=" + escape_url_component(address.unix_path, "/"));
  if (!username.empty()) parameters.push_back("tls-psk-file=" + escape_url_component(key_path.native(), "/"));
  return fmt::format("nbd{}{}://{}{}{}/{}{}{}", has_tls ? "s" : "", address.is_unix() ? "+unix" : "", username,
                     username.empty() ? "" : "@", address.is_unix() ? "" : nbd_address,
                     escape_url_component(export_name, "@"), parameters.empty() ? "" : "?", fmt::join(parameters, "&"));
}

Result<> print_volume_uri(const Config& config, const AccessOptions& options, OutputFormat format) {
  ApiClient api(config);
  ASSIGN_OR_RETURN(const Json volume, api.call_for_volume("GET", "volumes", options.volume_name));
  Json exported = volume;
  if (options.snapshot_name) {
    RETURN_IF_ERROR(validate_name("snapshot", *options.snapshot_name));
    ASSIGN_OR_RETURN(exported,
                     api.get(fmt::format("/v1/snapshots/{}/{}", options.volume_name, *options.snapshot_name)));
  }
  ASSIGN_OR_RETURN(const Json gateways, api.get("/v1/gateways"));
  ASSIGN_OR_RETURN(const Json gateway, choose_gateway(gateways, volume, options.gateway_name));
  std::string username;
  Path key_path;
  if (!options.directory.empty()) {
    std::error_code ignored_error;
    key_path = std::filesystem::absolute(Path(options.directory) / kKeyFileName, ignored_error);
    ASSIGN_OR_RETURN(username, read_username(key_path, volume));
  }
  ASSIGN_OR_RETURN(const std::string uri, format_nbd_uri(get_text(gateway, "nbd_address"),
                                                         get_text(exported, "export_name"), username, key_path));
  if (format == OutputFormat::kJson) {
    print_object(format, {{"uri", uri}, {"gateway", get_text(gateway, "name")}});
  } else {
    fmt::print("{}\n", uri);
  }
  return {};
}

Result<> write_volume_credentials(const Config& config, const AccessOptions& options, OutputFormat format) {
  ApiClient api(config);
  ASSIGN_OR_RETURN(Json reply, api.call_for_volume("GET", "credentials", options.volume_name));
  if (options.directory.empty()) return print_reply(reply, format);
  RETURN_IF_ERROR(Result<>(config.key_status));
  ASSIGN_OR_RETURN(const Path directory, create_directory_tree(options.directory));
  ASSIGN_OR_RETURN(const VolumeCredential credential,
                   obtain_credential(config, api, get_text(reply, "export_name"), options.should_issue));
  const std::string username = credential.get_username();
  ASSIGN_OR_RETURN(TlsCredentials certificate,
                   derive_client_authority(credential.choose_cluster_key(config.cluster_key.get_keys()))
                       .issue_credentials({.common_name = username, .is_client = true}));
  ASSIGN_OR_RETURN(certificate.ca_pem, load_server_authorities(config));
  RETURN_IF_ERROR(write_certificate_files(directory, "client", certificate));
  RETURN_IF_ERROR(write_text_file(directory / kKeyFileName, format_key_line(config, credential)));
  print_object(format,
               {{"username", username}, {"export_name", get_text(reply, "export_name")}, {"directory", directory}});
  return {};
}

Result<> revoke_volume_credentials(const Config& config, const AccessOptions& options, OutputFormat format) {
  ApiClient api(config);
  const Json body = options.username ? Json{{"username", *options.username}} : Json::object();
  return print_reply(api.call_for_volume("DELETE", "credentials", options.volume_name, body), format);
}

Result<> print_ca_certificate(const Config& config, OutputFormat format) {
  ASSIGN_OR_RETURN(const std::string pem, load_server_authorities(config));
  fmt::print("{}", format == OutputFormat::kJson ? serialize_json({{"certificate", pem}}) + "\n" : pem);
  return {};
}

Result<Json> create_etcd_certificate(const Config& config, const std::string& output_directory) {
  // A member is also a client: of its peers, and of itself for the JSON gateway.
  CertificateRequest request{.common_name = "Strew etcd", .hosts = {"localhost", "127.0.0.1"}, .is_client = true};
  for (const std::string& url : config.etcd_endpoints) {
    ASSIGN_OR_RETURN(const Address address, parse_http_endpoint(url));
    request.hosts.push_back(address.host);
  }
  ASSIGN_OR_RETURN(TlsCredentials credentials,
                   derive_etcd_authority(config.cluster_key.get_keys().active).issue_credentials(request));
  credentials.ca_pem = join_authorities(config, derive_etcd_authority);
  ASSIGN_OR_RETURN(const Path directory, create_directory_tree(output_directory));
  RETURN_IF_ERROR(write_certificate_files(directory, "server", credentials));
  return Json{{"directory", directory}, {"hosts", request.hosts}};
}

Result<> write_etcd_certificate(const Config& config, const std::string& output_directory, OutputFormat format) {
  ASSIGN_OR_RETURN(const Json description, create_etcd_certificate(config, output_directory));
  print_object(format, description);
  return {};
}

}  // namespace strew
