// Leader election by compare-and-swap of one key.
//
// The leader rewrites the key at least every kRenewalInterval. A controller that sees it unchanged for kLeaderTimeout
// replaces it. Timing affects only availability: every write is conditional on the key's revision and value. The
// revision alone does not suffice, because an erased or restored etcd repeats it.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "controller/control_state.pb.h"
#include "rpc/cluster_identity.h"
#include "runtime/metadata_store.h"
#include "runtime/runtime.h"

namespace strew {

inline constexpr std::string_view kLeaderKey = "strew/leader";
inline constexpr Duration kRenewalInterval = 400ms;
inline constexpr Duration kLeaderTimeout = 2s;

// The leader key as last read or written.
struct Leadership {
  stored::Leader record;
  int64_t revision = 0;  // 0 if the key does not exist.
  TimePoint renewed_at;  // When the write was sent.
  std::string value{};   // The record as it is stored.
};

Task<Result<Leadership>> read_leadership(MetadataStore& metadata);
// For a controller that has nothing of the state, in whole seconds.
Duration estimate_load_time(const stored::Leader& record);
MetadataTransaction make_leader_transaction(const Leadership& expected, const std::string& value);

// Returns kCorrupt, which stops the controller, unless it supports active_version.
Result<> check_controller_version(Runtime& runtime, ClusterVersion active_version);

class Election {
 public:
  // A campaign copies the leader key's cluster ID to identity, unless that is null.
  Election(Runtime& runtime, MetadataStore& metadata, std::string name, ClusterIdentity* identity = nullptr);

  // Returns when this controller has begun a new term, or with kCorrupt if the leader key is unreadable.
  // While has_state returns false, it waits longer by the time that it would take to load the state, up to twice
  // kLeaderTimeout, so that a standby which can serve at once wins.
  Task<Result<Leadership>> campaign(std::function<bool()> has_state = [] { return true; });
  // Returns why the metadata store failed a request in the last few seconds, or an empty string.
  std::string get_recent_failure() const;

 private:
  bool is_own_record(const stored::Leader& record) const;
  Task<Result<Leadership>> claim(Leadership current);
  void log_failure(const Error& error);

  Runtime& runtime_;
  MetadataStore& metadata_;
  std::string name_;
  ClusterIdentity* identity_;
  uint64_t process_id_ = 0;
  bool has_led_ = false;
  std::string failure_;
  TimePoint failed_at_{};
  TimePoint next_log_time_ = TimePoint::min();
};

}  // namespace strew
