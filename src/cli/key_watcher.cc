#include "cli/key_watcher.h"

#include "cli/key_file.h"

namespace strew {
namespace {

constexpr Duration kKeyFilePollInterval = 1s;

// Returns whether the keys have changed.
Result<bool> reload_keys(const Path& path, KeyRing& ring, DataKeyStore* store) {
  ASSIGN_OR_RETURN(const KeySet keys, read_key_file(path));
  const KeySet current_keys = ring.get_keys();
  if (keys == current_keys) return false;
  if (keys.gateway_key_id != current_keys.gateway_key_id ||
      (!keys.contains(current_keys.active) && !current_keys.contains(keys.active))) {
    return make_error(ErrorCode::kConflict, "{} does not follow from this process's key: it needs a restart",
                      path.native());
  }
  for (const Secret& key : keys.list_keys()) {
    if (store != nullptr) RETURN_IF_ERROR(store->add_wrapping_key(WrappingKey::derive_from(key)));
  }
  ring.set_keys(keys);
  return true;
}

}  // namespace

// The file is read on another thread, because the root file system may hang.
Task<> watch_key_file(LinuxRuntime& runtime, const Config& config, std::shared_ptr<DataKeyStore> store,
                      std::function<Result<>()> reload_certificates) {
  std::string logged_failure;
  bool are_certificates_outdated = false;
  while (true) {
    co_await sleep_for(kKeyFilePollInterval);
    Result<bool> is_changed = co_await run_on_thread(
        runtime.get_mailbox(), [path = config.directory / config.key_file, ring = config.key_ring, store] {
          return reload_keys(path, *ring, store.get());
        });
    if (is_changed.value_or(false)) {
      runtime.get_logger().info("key_file_reloaded active_key={:08x}",
                                compute_key_id(config.key_ring->get_keys().active));
      are_certificates_outdated = reload_certificates != nullptr;
    }
    if (are_certificates_outdated) {
      const Result<> reloaded = reload_certificates();
      are_certificates_outdated = !reloaded;
      if (!reloaded) is_changed = std::unexpected(reloaded.error());
    }
    const std::string failure = is_changed ? "" : is_changed.error().message;
    if (std::exchange(logged_failure, failure) != failure && !failure.empty()) {
      runtime.get_logger().warn("key_file_not_reloaded cause={:?}", failure);
    }
  }
}

}  // namespace strew
