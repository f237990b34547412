#include "cli/gateway_state.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <random>

#include "rpc/cluster_identity.h"

namespace strew {
namespace {

// Creates the ID at the first start.
Result<uint64_t> load_gateway_id(const Path& path) {
  if (!is_present(path)) {
    std::random_device random;
    RETURN_IF_ERROR(
        write_text_file(path, fmt::format("{:016x}\n", std::uniform_int_distribution<uint64_t>(1)(random))));
  }
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  if (uint64_t id = 0; absl::SimpleHexAtoi(text, &id) && id != 0) return id;
  return make_error(ErrorCode::kInvalidArgument, "{} has no hexadecimal ID: delete it to get a new one", path.string());
}

// The file is written when the first leader answers. A full file system does not stop the gateway.
Result<std::shared_ptr<ClusterIdentity>> load_cluster_identity(const Path& path) {
  auto identity = std::make_shared<ClusterIdentity>([path](const std::string& id) {
    if (const Result<> written = write_text_file(path, absl::BytesToHexString(id) + "\n"); !written) {
      fmt::print(stderr, "cluster_id_not_stored cause={:?}\n", written.error().message);
    }
  });
  if (!is_present(path)) return identity;
  ASSIGN_OR_RETURN(std::string text, read_text_file(path));
  absl::StripAsciiWhitespace(&text);
  if (text.empty() || text.size() % 2 != 0 || text.size() > 2 * kMaxClusterIdBytes ||
      !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} has no hexadecimal cluster ID: delete it to join the cluster of the first leader that answers",
        path.string());
  }
  identity->set_id(absl::HexStringToBytes(text));
  return identity;
}

// The file gets another name once its clients are reported. A second report would list those that have since closed.
Result<StoredClients> load_stored_clients(const Path& directory) {
  const Path unreported_path = directory / "unreported-clients";
  const Path reported_path = directory / "reported-clients";
  const bool needs_report = is_present(unreported_path);
  if (!needs_report && !is_present(reported_path)) return StoredClients();
  ASSIGN_OR_RETURN(const std::string text, read_text_file(needs_report ? unreported_path : reported_path));
  StoredClients stored{.clients = StoredClients::parse_clients(text)};
  if (!needs_report) return stored;
  stored.record_delivery = [=] {
    std::error_code error;
    std::filesystem::rename(unreported_path, reported_path, error);
    if (error) fmt::print(stderr, "stored_clients_not_renamed cause={:?}\n", error.message());
  };
  return stored;
}

}  // namespace

Result<> open_gateway_state(const Path& state_directory, GatewaySettings& settings) {
  ASSIGN_OR_RETURN(const Path directory, create_directory_tree(state_directory));
  ASSIGN_OR_RETURN(settings.id, load_gateway_id(directory / "gateway-id"));
  ASSIGN_OR_RETURN(settings.cluster_identity, load_cluster_identity(directory / "cluster-id"));
  ASSIGN_OR_RETURN(settings.stored_clients, load_stored_clients(directory));
  return {};
}

}  // namespace strew
