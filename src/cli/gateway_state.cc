#include "cli/gateway_state.h"

#include <absl/strings/numbers.h>

#include <random>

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
  ASSIGN_OR_RETURN(settings.stored_clients, load_stored_clients(directory));
  return {};
}

}  // namespace strew
