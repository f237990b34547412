// A process's wrapping keys and its wrapped copies of the data keys. docs/formats/keys.md describes the file.
//
// A wrapping key derives from a cluster key, and does not reveal it. The file keeps each one that the process has
// had, so the data keys stay reachable after cluster.key is overwritten.
//
// Invariants:
// - A wrapping key is in the file before it wraps anything.
// - Nothing is ever removed from the file.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "protocol/data_key.h"
#include "protocol/key_service.pb.h"
#include "rpc/key_ring.h"

namespace strew {

struct WrappingKey {
  static WrappingKey derive_from(const Secret& cluster_key);
  explicit WrappingKey(const Secret& key_secret);

  wire::WrappedDataKey wrap_key(const DataKey& key, const std::string& cluster_id) const;
  Result<DataKey> unwrap_key(const wire::WrappedDataKey& wrapped) const;

  Secret secret;
  uint32_t id;
};

struct DataKeyCopy {
  DataKey key;
  std::string cluster_id;
};

// Thread-safe.
class DataKeyStore {
 public:
  // Replaces the file's content, atomically and durably.
  using FileWriter = std::function<Result<>(const std::string& text)>;

  // Without a file_writer the store is in memory only.
  explicit DataKeyStore(FileWriter file_writer = {}) : file_writer_(std::move(file_writer)) {}

  // Precedes all other calls. Returns kCorrupt for a damaged file.
  Result<> load_file(std::string_view text);
  // These three change nothing if the file cannot be written.
  Result<> add_wrapping_key(const WrappingKey& key);
  Result<> add_copy(const wire::WrappedDataKey& wrapped);
  Result<> add_revocation(GatewayKeyId id);

  // Both return kNotFound without the wrapping key.
  Result<WrappingKey> get_wrapping_key(uint32_t id) const;
  Result<DataKey> unwrap_key(const wire::WrappedDataKey& wrapped) const;
  // Oldest first. A directory that is used again has those of earlier clusters too.
  std::vector<DataKeyCopy> list_copies() const;
  std::set<GatewayKeyId> list_revocations() const;

 private:
  Result<> load_line(std::string_view line);
  Result<> append_line(std::string_view kind, std::string_view value);

  const FileWriter file_writer_;
  mutable std::recursive_mutex mutex_;
  std::string text_;
  std::vector<WrappingKey> wrapping_keys_;
  std::vector<DataKeyCopy> copies_;
  std::set<GatewayKeyId> revoked_ids_;
};

}  // namespace strew
