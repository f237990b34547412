#include "cli/gateway_state.h"

#include <absl/strings/numbers.h>

#include <random>
#include <thread>

#include "runtime/linux/process_setup.h"

namespace strew {
namespace {

constexpr Duration kStoreRetryDelay = 1s;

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

[[noreturn]] void store_changes(UnreportedClients& clients, const Path& path) {
  const auto store_text = [&](const std::string& text) {
    const Result<> written = write_text_file(path, text);
    if (written) return true;
    fmt::print(stderr, "unreported_clients_not_stored cause={:?}\n", written.error().message);
    std::this_thread::sleep_for(kStoreRetryDelay);
    return false;
  };
  while (true) clients.store_next_change(store_text);
}

}  // namespace

Result<> open_gateway_state(const Path& state_directory, GatewaySettings& settings) {
  ASSIGN_OR_RETURN(const Path directory, create_directory_tree(state_directory));
  ASSIGN_OR_RETURN(settings.id, load_gateway_id(directory / "gateway-id"));
  const Path path = directory / "unreported-clients";
  ASSIGN_OR_RETURN(const std::string text, is_present(path) ? read_text_file(path) : std::string());
  settings.unreported_clients = std::make_shared<UnreportedClients>(text);
  start_background_thread([clients = settings.unreported_clients, path] { store_changes(*clients, path); });
  return {};
}

}  // namespace strew
