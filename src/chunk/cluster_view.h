// A process's copy of the disk table and the placement map. It keeps its content while no controller answers.
#pragma once

#include <map>

#include "chunk/shared_map.h"
#include "chunk/view_feed.h"
#include "protocol/data_key_client.h"
#include "runtime/sync.h"

namespace strew {

class ClusterView {
 public:
  // Without a map, the view has its own.
  ClusterView(Runtime& runtime, RpcClient& rpc, ControllerClient& controller,
              std::shared_ptr<DataKeyStore> data_key_store = nullptr, std::shared_ptr<SharedMap> map = nullptr);

  // Polls the controller until it is cancelled.
  Task<> run();
  // Waits until the map covers the whole ring, and the data keys are there. Without them no journal is opened.
  Task<> wait_until_loaded();
  bool is_loaded() const { return is_loaded_.is_set(); }
  // Fetches every change that was committed before the call. Concurrent calls share their requests.
  Task<Result<>> refresh();
  // A poll that the caller sends within another request. The caller passes its reply, if there is one.
  ViewFeed::Poll begin_poll(wire::GetClusterViewRequest& request);
  void finish_poll(const ViewFeed::Poll& poll, const wire::GetClusterViewResponse& reply);
  // The view has every change that was committed before this time.
  TimePoint get_refresh_time() const { return refresh_time_; }

  // The pointer stays valid for the view's life, and shows later changes.
  const wire::DiskInfo* find_disk(DiskId id) const;
  const std::map<DiskId, wire::DiskInfo>& get_disks() const { return disks_; }
  const SharedMap& get_map() const { return *map_; }
  // The mean number of journals that append to a disk.
  double get_journals_per_disk() const { return journals_per_disk_; }
  // Any thread may read the ring.
  DataKeyRing& get_data_keys() { return data_keys_.get_ring(); }

  // Adopts a range that a node returned with a refusal, if it is newer than the map.
  void apply_range(const Range& range);

 private:
  Task<Result<>> fetch_changes();
  Task<Result<>> fetch_relayed_pages(const wire::GetClusterViewResponse& reply);
  Result<> apply_reply(const wire::GetClusterViewResponse& reply);
  // Exchanges the version up to which the map is fetched with the other threads.
  void share_range_version();
  Result<> apply_changes(const std::string& encoded_changes);

  Runtime& runtime_;
  RpcClient& rpc_;
  ControllerClient& controller_;
  std::map<DiskId, wire::DiskInfo> disks_;
  std::shared_ptr<SharedMap> map_;
  const bool loads_map_ = map_->claim_first_load();
  DataKeyClient data_keys_;
  double journals_per_disk_ = 0;
  size_t up_disk_count_ = 0;
  // Its position is not the map's version, which apply_range can raise past changes that are still to be fetched.
  ViewFeed feed_{rpc_, controller_};
  Event is_loaded_;

  Semaphore fetch_lock_{1};
  uint64_t started_fetch_count_ = 0;
  uint64_t last_finished_fetch_ = 0;
  Result<> last_fetch_result_;
  TimePoint refresh_time_ = TimePoint::min();
};

}  // namespace strew
