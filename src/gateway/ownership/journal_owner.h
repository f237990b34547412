// The life of one journal in a gateway: its volumes, its heartbeats, and the takeovers that it is given.
//
// Invariant: an epoch of a volume is loaded from the controller's root at most once. A late reply therefore cannot
// bring back a volume that has been released since.
#pragma once

#include <map>
#include <set>

#include "gateway/io_meter.h"
#include "gateway/ownership/adoption_scheduler.h"
#include "gateway/ownership/move_batcher.h"
#include "gateway/ownership/owned_volume.h"
#include "gateway/ownership/root_offloader.h"
#include "gateway/ownership/takeover_listings.h"
#include "gateway/settings.h"
#include "journal/recovery/journal_recovery.h"
#include "volume/loss/undecided_resolver.h"
#include "volume/snapshot/volume_flattener.h"
#include "volume/volume_engine.h"
#include "volume/volume_usage.h"

namespace strew {

class JournalOwner {
 public:
  JournalOwner(ClusterServices services, IoMeter& meter, TakeoverListings& listings, const GatewaySettings& settings,
               const wire::JournalRecord& record);

  // Returns when the journal is fenced.
  Task<> run();

  JournalId get_journal_id() { return engine_.get_journal().get_id(); }
  MoveBatcher& get_move_batcher() { return move_batcher_; }
  bool is_writable();
  // A new journal counts as writable until its probes time out, so this also requires their answers.
  bool can_take_volumes();
  bool has_recent_heartbeat() const;
  // When a leader last answered a heartbeat, or opened the journal.
  TimePoint get_last_contact_time() const { return std::max(open_time_, last_heartbeat_time_); }
  // Returns null unless the volume is served here.
  std::shared_ptr<OwnedVolume> find_volume(VolumeId id) const;
  std::shared_ptr<OwnedVolume> find_volume(const std::string& name) const;

  // Starts to serve the volume if the record shows it newly attached to this journal.
  void install_volume(const wire::VolumeRecord& record);
  // Also applies to each later load of the volume, because an attach or a takeover may hold an earlier record.
  void apply_fence(VolumeId id, uint32_t fence_count, uint32_t deletion_fence_count);
  // Compares the volumes with the catalog soon. Called after an attach whose outcome may be unknown.
  void check_catalog() { catalog_changed_.set(); }
  // Starts to release the volume, unless it is in local use or no controller is reachable.
  void offer_handoff(const std::shared_ptr<OwnedVolume>& owned);
  bool is_handoff_pending(VolumeId id) const { return handoffs_.contains(id); }
  // For a volume that may be handed off. Returns false while so many are that their writes would delay the handoffs.
  bool admit_write_before_handoff(VolumeId id);
  // Called before a capture.
  void watch_snapshots(const OwnedVolume& owned) { watch_snapshots(owned, 0); }
  const wire::SyncSnapshotsResponse* find_snapshot_listing(VolumeId id) {
    return engine_.get_snapshot_maintainer().find_listing(id);
  }
  // Requires that find_volume has the volume.
  Task<Result<wire::FlattenVolumeResponse>> flatten_volume(VolumeId id) {
    return flattener_.flatten_volume(engine_.get_volumes().at(id));
  }
  std::shared_ptr<Volume> make_unattached_volume(VolumeId id) { return engine_.make_unattached_volume(id); }
  // As of the latest heartbeat.
  // Starts to release every volume. is_empty tells when that is done.
  void release_all();
  bool has_pending_handoffs() const { return !handoffs_.empty(); }
  // Flushes what the memtables have now, so that a release has less to do.
  Task<Result<>> flush_volumes();
  bool is_empty() const { return volumes_.empty(); }

 private:
  std::shared_ptr<OwnedVolume> add_volume(const wire::VolumeRecord& record, uint32_t epoch);
  void watch_snapshots(const OwnedVolume& owned, uint64_t revision);
  void remove_volume(const OwnedVolume& owned);
  Task<Result<>> load_root(std::shared_ptr<OwnedVolume> owned, std::string root, std::vector<Record> records,
                           UndecidedSource source = {});
  void start_serving(const OwnedVolume& owned);
  Task<> load_attached_volume(wire::VolumeRecord record);
  Task<> attach_detached_volume(uint32_t id);
  Task<> hand_off_volume(std::shared_ptr<OwnedVolume> owned);

  // These are in journal_takeover.cc.
  struct Takeover;
  Task<> take_over_journal(wire::JournalRecord record);
  Task<> load_each_decision(Takeover& takeover);
  Task<Result<>> recover_volume(Takeover& takeover, wire::VolumeRecord record, RecoveredJournal& journal);
  Task<> adopt_recovered_volume(std::shared_ptr<OwnedVolume> owned, wire::VolumeRecord record, bool has_records,
                                Semaphore::Permit memory);

  Task<std::vector<wire::VolumeRecord>> list_volumes(uint64_t journal);

  Task<> send_heartbeats();
  wire::GatewayHeartbeatRequest make_heartbeat();
  void apply_heartbeat(const wire::GatewayHeartbeatResponse& response);
  Task<> follow_catalog();

  ClusterServices services_;
  IoMeter& meter_;
  TakeoverListings& takeover_listings_;
  const GatewaySettings& settings_;
  VolumeEngine engine_;
  std::map<VolumeId, std::shared_ptr<OwnedVolume>> volumes_;
  std::map<VolumeId, uint32_t> used_epochs_;
  std::map<VolumeId, std::pair<uint32_t, uint32_t>> fence_counts_;  // The latest arguments of apply_fence.
  std::set<uint64_t> started_takeovers_;
  Semaphore takeover_slots_{48};  // Each takeover reads one page per disk without a slot of RecoveryMemory.
  std::set<VolumeId> handoffs_;
  std::map<VolumeId, TimePoint> admitted_writers_;  // When admit_write_before_handoff last admitted each.
  Semaphore move_slots_{64};
  AdoptionScheduler adoption_scheduler_;
  MoveBatcher move_batcher_{services_.runtime, services_.controller, get_journal_id()};
  RootOffloader root_offloader_{services_, engine_.get_volumes(), move_batcher_};
  UndecidedResolver undecided_resolver_;
  VolumeFlattener flattener_{services_.runtime, engine_.get_snapshot_maintainer()};
  bool is_stopping_ = false;

  uint64_t term_ = 0;
  uint64_t catalog_cursor_ = 0;
  TimePoint open_time_ = services_.runtime.now();
  TimePoint last_heartbeat_time_;
  struct VolumeReport {
    std::optional<VolumeUsage> usage;
    std::optional<uint32_t> client_flag;
    TimePoint time;
  };
  TimePoint next_rate_time_ = TimePoint::min();
  std::map<VolumeId, VolumeReport> volume_reports_;
  VolumeId last_usage_volume_{};
  Event catalog_changed_;
  TaskScope tasks_;
};

}  // namespace strew
