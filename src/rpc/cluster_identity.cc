#include "rpc/cluster_identity.h"

#include <absl/strings/escaping.h>

namespace strew {

std::string ClusterIdentity::get_id() const {
  const std::scoped_lock lock(mutex_);
  return id_;
}

void ClusterIdentity::set_id(const std::string& id) {
  STREW_CHECK(id.size() <= kMaxClusterIdBytes);
  const std::scoped_lock lock(mutex_);
  is_assigned_ = true;
  if (std::exchange(id_, id) != id) ++generation_;
}

void ClusterIdentity::adopt_id(const std::string& id) {
  if (is_assigned_ || id.empty()) return;
  const std::scoped_lock lock(mutex_);
  if (is_assigned_) return;
  if (on_adoption_) on_adoption_(id);
  id_ = id;
  ++generation_;
  is_assigned_ = true;
}

void ConnectionClusters::refresh_own_id() {
  if (identity_ == nullptr || identity_->get_generation() == generation_) return;
  generation_ = identity_->get_generation();
  own_id_ = identity_->get_id();
  is_own_id_unsent_ = true;
}

const std::string* ConnectionClusters::take_unsent_id() {
  refresh_own_id();
  return std::exchange(is_own_id_unsent_, false) ? &own_id_ : nullptr;
}

Result<> ConnectionClusters::check_same_cluster(bool is_caller) {
  refresh_own_id();
  if (own_id_ == peer_id_ || own_id_.empty() || peer_id_.empty()) return {};
  return make_error(ErrorCode::kUnavailable, "the caller belongs to cluster {}, but the called process to cluster {}",
                    absl::BytesToHexString(is_caller ? own_id_ : peer_id_),
                    absl::BytesToHexString(is_caller ? peer_id_ : own_id_));
}

}  // namespace strew
