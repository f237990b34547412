// The linearizable key-value store that holds the control state: etcd, or its model in the simulator.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/task.h"

namespace strew {

struct MetadataEntry {
  std::string key;
  std::string value;
  int64_t revision = 0;  // The revision of the last change to the key.
};

struct MetadataTransaction {
  // etcd's default limits are 128 operations in one list and 1.5 MiB.
  static constexpr size_t kMaxOperationCount = 128;
  static constexpr size_t kMaxBytes = kMiB;

  struct Precondition {
    std::string key;
    int64_t revision = 0;                // 0 requires that the key does not exist.
    std::optional<std::string> value{};  // If set, the key must have this value too.
  };
  struct Change {
    std::string key;                   // At most once per transaction.
    std::optional<std::string> value;  // No value deletes the key.
  };

  std::vector<Precondition> preconditions;
  std::vector<Change> changes;
};

struct ProbeResult {
  std::string address;
  Result<> result;
};

// Each call ends within a few seconds. After kUnavailable or kTimeout, a transaction may have committed or may still.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;
  // Returns all entries whose key starts with prefix, in key order, as of one revision.
  virtual Task<Result<std::vector<MetadataEntry>>> list(std::string prefix) = 0;
  // Returns the entries of those keys that exist, in the same order. Takes at most kMaxOperationCount keys.
  virtual Task<Result<std::vector<MetadataEntry>>> read(std::vector<std::string> keys) = 0;
  // Returns the new revision, or kConflict if a precondition does not hold.
  virtual Task<Result<int64_t>> commit(MetadataTransaction transaction) = 0;
  // The most changes that one transaction may have. At least kMaxOperationCount.
  virtual size_t get_max_change_count() const { return MetadataTransaction::kMaxOperationCount; }
  // Reads through each configured member separately. A store without members returns none.
  virtual Task<std::vector<ProbeResult>> probe_members() { co_return {}; }
};

}  // namespace strew
