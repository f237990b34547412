// The ID of the cluster that a process belongs to. Volumes, disks and journals are numbered from 1 in each cluster, and
// clusters may share a key, so each end of a connection names its cluster before its next message.
//
// Invariants:
// - If both ends have an ID and the IDs differ, no handler runs and no response is delivered, unless the method is
//   Method::is_cross_cluster.
// - A peer never changes the ID of a process that has one.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <string>

#include "base/result.h"

namespace strew {

inline constexpr size_t kMaxClusterIdBytes = 64;

// Thread-safe. The ID is empty while the process belongs to no cluster.
class ClusterIdentity {
 public:
  // on_adoption gets an ID that adopt_id has accepted, before any thread can read it.
  explicit ClusterIdentity(std::function<void(const std::string&)> on_adoption = {})
      : on_adoption_(std::move(on_adoption)) {}

  std::string get_id() const;
  // Advances with each change of the ID.
  uint64_t get_generation() const { return generation_; }
  // For an ID from the process's own storage. Also an empty one disables adopt_id.
  void set_id(const std::string& id);
  // For the ID of a leader that has served this process. Only the first one counts.
  void adopt_id(const std::string& id);

 private:
  const std::function<void(const std::string&)> on_adoption_;
  mutable std::mutex mutex_;
  std::string id_;
  std::atomic<bool> is_assigned_ = false;
  std::atomic<uint64_t> generation_ = 0;
};

// The IDs of both ends of one connection. It belongs to the connection's thread.
class ConnectionClusters {
 public:
  // identity is null for an end that names no cluster.
  explicit ConnectionClusters(const ClusterIdentity* identity) : identity_(identity) {}

  // Returns the own ID if the peer does not have it yet, and otherwise null.
  const std::string* take_unsent_id();
  const std::string& get_peer_id() const { return peer_id_; }
  void set_peer_id(std::string_view id) { peer_id_ = id; }
  // Returns kUnavailable, as for any address at which the expected process does not answer, if the IDs differ.
  Result<> check_same_cluster(bool is_caller);
  // Returns true at its first call, so that a connection logs one refusal.
  bool claim_refusal_log() { return !std::exchange(is_refusal_logged_, true); }

 private:
  void refresh_own_id();

  const ClusterIdentity* identity_;
  uint64_t generation_ = 0;
  std::string own_id_;
  std::string peer_id_;
  bool is_own_id_unsent_ = false;
  bool is_refusal_logged_ = false;
};

}  // namespace strew
