// The keys that encrypt stored data, as the data path sees them. docs/security.md describes their life cycle.
//
// Invariants:
// - A key is current only after it is durable in etcd and on the holders of the control state.
// - A ring never loses a key, and an ID never names another secret.
// - A missing key is kUnavailable. No caller may treat that as corruption, or as the absence of data.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/result.h"
#include "runtime/tls/credentials.h"

namespace strew {

// A fingerprint of the secret. It is never 0, so a format may use 0 for plaintext.
enum class DataKeyId : uint32_t {};

struct DataKey {
  explicit DataKey(const Secret& key_secret);

  Secret secret;  // Uniformly random. Each use derives its own subkey.
  DataKeyId id;
};

// Any thread may read it, without a lock. The returned pointers stay valid for the ring's life.
class DataKeyRing {
 public:
  // A cluster has one key, and gains one only if a forced recovery loses every copy of the others.
  static constexpr size_t kMaxKeyCount = 16;

  // Returns the key for new data, or kUnavailable.
  Result<const DataKey*> get_current_key() const;
  // Returns kUnavailable if the key is missing. It may arrive later.
  Result<const DataKey*> get_key(DataKeyId id) const;

  // These are for one thread only. add_key ignores a key that the ring has.
  Result<> add_key(const DataKey& key);
  Result<> set_current_key(const DataKey& key);

 private:
  std::array<std::optional<DataKey>, kMaxKeyCount> keys_;
  std::atomic<size_t> key_count_ = 0;
  std::atomic<const DataKey*> current_key_ = nullptr;
};

}  // namespace strew
