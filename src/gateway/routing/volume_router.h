// Finds where each volume that has a client here is served, attaches it if it is detached, and opens and ends sessions.
#pragma once

#include <map>
#include <memory>

#include "gateway/ownership/client_flags.h"
#include "gateway/ownership/journal_owner.h"
#include "gateway/routing/client_registry.h"
#include "gateway/routing/expected_writes.h"
#include "gateway/routing/snapshot_exports.h"
#include "gateway/routing/volume_locator.h"
#include "gateway/session.h"

namespace strew {

// Ends a session. It is on its route's list.
struct SessionEnd : ListHook {
  Event event;
  uint32_t fence_count = 0;  // As of the start of the session.
};

// Shared by the sessions of one volume. A route to another gateway outlives them, for a reconnect without a controller.
struct Route {
  wire::VolumeRecord record;
  std::shared_ptr<OwnedVolume> local;  // May be closed.
  std::string remote_address;          // The last known one.
  std::string unreachable_address;     // The owner that did not answer the last query.
  TimePoint locate_time;               // When the last lookup ended.
  bool needs_lookup = true;
  bool has_owner_failed = false;  // The last known owner has refused the last query, or has not answered it.
  Semaphore lookup_lock{1};
  bool has_limits = false;           // As last known. It is not used while local is set.
  bool waits_without_limit = false;  // As last known.
  uint64_t limits_revision = 0;      // The latest settings_revision that update_route_limits has applied.
  uint32_t tag_generation = 0;       // As of the last reply of a remote owner.
  uint64_t size_bytes = 0;           // The largest that the owner or a controller has reported since that fence.
  uint32_t size_fence_count = 0;     // A volume shrinks only with a fence, when a receive is undone.
  // Bounds the requests that hold a start time, so that gateways share the rate and new limits soon apply to the queue.
  Semaphore reservation_slots{16};
  TimePoint reservation_failure_time;
  IntrusiveList<SessionEnd> sessions;
  TimePoint last_use_time;
  TimePoint last_reply_time;    // Of a forwarded read or write that succeeded.
  TimePoint read_timeout_time;  // When the owner last failed a read that had used up its timeout.
};

// Exactly one is set.
struct Destination {
  std::shared_ptr<OwnedVolume> local;
  std::string remote_address;
};

class VolumeRouter final : public SessionProvider {
 public:
  // owner is null between two journals.
  VolumeRouter(ClusterServices services, const GatewaySettings& settings, const std::unique_ptr<JournalOwner>& owner,
               IoMeter& meter, TakeoverListings& listings);

  Task<Result<std::unique_ptr<Session>>> open_session(std::string export_name) override;

  // Returns kNotFound if the volume was deleted, and kUnavailable at the deadline.
  Task<Result<Destination>> find_destination(Route& route, TimePoint deadline);

  // The record may be outdated, because the volume may have another owner by now.
  VolumeLocation locate_owned_volume(const wire::LocateVolumeRequest& request) const;
  // As locate_owned_volume, but the record has every change whose command succeeded before the call.
  Task<VolumeLocation> locate_confirmed_volume(wire::LocateVolumeRequest request);
  // Asks the leader, if necessary through a node.
  Task<Result<wire::LocateVolumeResponse>> locate_volume(wire::LocateVolumeRequest request);
  // As locate_confirmed_volume. Also asks the other threads of the process, and the last known owner.
  Task<VolumeLocation> locate_without_controller(wire::LocateVolumeRequest request);
  void set_thread_lookup(VolumeLookup lookup) { locate_in_threads_ = std::move(lookup); }

  // Returns the largest size that this gateway has learned since the fence of fence_count, or 0.
  uint64_t get_known_size_bytes(VolumeId id, uint32_t fence_count) const;
  // Returns the export's current size, from a controller or else from the volume's owner.
  Task<std::optional<uint64_t>> fetch_volume_size(std::string export_name);

  // Applies the size and the limits to the volume's route, if it has one. Only a reply of the owner removes them.
  void update_route_limits(const wire::VolumeRecord& record);

  // Called when the journal is fenced, before its owner is destroyed.
  void end_local_sessions();
  void end_fenced_sessions(VolumeId volume, uint32_t fence_count);
  // Ends the sessions of volumes that are not served here if this process has been paused. Their clients may have moved
  // on, and requests that are still buffered must not replace newer data.
  void check_for_pause(TimePoint now);

  bool can_own_volumes() const { return owner_ != nullptr && owner_->can_take_volumes(); }
  // When a leader was last known to answer. Between two journals, that is not tracked.
  TimePoint get_last_contact_time() const {
    return owner_ != nullptr ? owner_->get_last_contact_time() : services_.runtime.now();
  }
  // Set when the gateway stops. The requests in progress then no longer wait for their I/O limits.
  Event& get_stop_event() { return is_stopping_; }
  ClientRegistry& get_clients() { return clients_; }
  ExpectedWrites& get_expected_writes() { return expected_writes_; }
  // Runs a task that may outlive its session.
  void spawn_task(Task<> task) { tasks_.spawn(std::move(task)); }
  ClientFlags& get_client_flags() { return client_flags_; }
  ClusterServices& get_services() { return services_; }
  const GatewaySettings& get_settings() const { return settings_; }

 private:
  void update_owned_record(const wire::VolumeRecord& record);
  Task<Result<>> look_up_owner(Route& route);
  // The volumes that have a session here, no local owner, and no recent request.
  std::vector<VolumeId> list_idle_routes() const;
  Task<> refresh_idle_routes();
  void invalidate_idle_limits();
  void expire_routes(TimePoint now);
  // owned is null for a volume that is not attached here.
  void end_sessions(bool (*should_end)(const OwnedVolume* owned));

  ClusterServices services_;
  const GatewaySettings& settings_;
  const std::unique_ptr<JournalOwner>& owner_;
  IoMeter& meter_;
  ClientRegistry clients_;
  ClientFlags client_flags_{services_.runtime, std::bind_front(&VolumeRouter::locate_volume, this)};
  ExpectedWrites expected_writes_;
  VolumeLocator locator_;
  SnapshotExports snapshots_{services_, settings_, owner_};
  std::map<VolumeId, std::shared_ptr<Route>> routes_;
  VolumeLookup locate_in_threads_;
  TimePoint last_running_time_;
  Event is_stopping_;
  TaskScope tasks_;
};

}  // namespace strew
