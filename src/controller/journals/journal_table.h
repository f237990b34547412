// The journals, their lanes and their recoverers, and the gateways that own them. The rules of each request are in
// protocol/journal_service.proto.
//
// Invariants:
// - A journal goes from OPEN to RECOVERING to DECIDED to deleted, and never back. A gateway name has at most one OPEN.
// - A recoverer is OPEN when it is assigned, and is replaced only once it is DECIDED or deleted, when its lease has
//   expired. It thus leaves OPEN later than every journal that it recovers, so chains of recoverers have no cycle.
// - A lane is allocated in the transaction that records it, so an allocated lane that no journal lists is retired.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "controller/journals/absence_tracker.h"
#include "controller/journals/client_table.h"
#include "controller/journals/lane_allocator.h"
#include "controller/membership/failure_detector.h"
#include "controller/volumes/volume_catalog.h"

namespace strew {

class JournalTable {
 public:
  struct Journal {
    wire::JournalRecord record;
    // The rest is from this term only. Times are the failure detector's observed time.
    std::optional<wire::GatewayHeartbeatRequest> report;  // The last one, without usages and clients.
    ClientTable clients;
    Duration heartbeat_at{};
    Duration arrival_at{};                // Of a heartbeat, even one that the leader has refused for its load.
    std::optional<Duration> writable_at;  // It last reported that it can write, or that a client write has succeeded.
    std::optional<Duration> located_at;   // A lookup of a volume has last returned its gateway.
    Duration assigned_at{};               // Its recoverer.
    uint64_t takeover_count = 0;          // Of other gateways' journals by this one.
    // The disks' change count and the revision at which no lane exceeded the rack limit.
    std::pair<uint64_t, uint64_t> rack_check;

    JournalId get_id() const { return JournalId{record.id()}; }
    bool is_open() const { return record.state() == wire::JOURNAL_OPEN; }
  };

  JournalTable(Runtime& runtime, const ControllerSettings& settings, LeaderStore& store, const DiskTable& disks,
               const FailureDetector& detector, VolumeCatalog& catalog);

  Task<Result<>> load();
  // Starts takeovers, replaces recoverers and deletes finished journals.
  void tick();
  // Starts the takeover of an open journal, although it may still hold its lease. Returns kBusy without a recoverer.
  Result<> start_takeover(JournalId id);

  Result<wire::JournalRecord> open_journal(const wire::OpenJournalRequest& request);
  Result<wire::JournalRecord> update_lanes(const wire::UpdateLanesRequest& request);
  Result<wire::JournalRecord> decide_journal(const wire::DecideJournalRequest& request);
  void record_heartbeat_arrival(JournalId id);
  Result<wire::GatewayHeartbeatResponse> apply_gateway_heartbeat(wire::GatewayHeartbeatRequest request);
  Result<wire::MoveVolumesResponse> move_volumes(const wire::MoveVolumesRequest& request);
  Result<wire::LocateVolumeResponse> locate_volume(const wire::LocateVolumeRequest& request);
  // Records the node's lease renewals, and adds the lanes to a response that has its machine and disks.
  void apply_node_heartbeat(const wire::NodeHeartbeatRequest& request, wire::NodeHeartbeatResponse& response);
  // No process contacts the journal's gateway until its next heartbeat.
  void withdraw_address(JournalId id);
  void clear_possible_losses();
  // Gives up the batches that need an operator, so that their addresses get their earlier content.
  void allow_old_data();
  // The journal is not deleted while the volume's UndecidedReport lists it.
  void add_dependent_volume(JournalId journal, VolumeId volume) { dependent_volumes_[journal].insert(volume); }
  // Forgets a gateway that is not up, and its further threads. It registers again at its next heartbeat or start.
  Result<> remove_gateway(const std::string& name);
  Result<> set_gateway_maintenance(const std::string& name, bool is_in_maintenance);
  // Stores an existing record of an earlier release as migrated. One without an address is erased instead.
  void migrate_gateway(const std::string& name);

  const std::map<JournalId, Journal>& get_journals() const { return journals_; }
  const std::map<std::string, stored::Gateway>& get_gateways() const { return gateways_; }
  const std::map<JournalId, stored::PossibleLoss>& get_possible_losses() const { return possible_losses_; }
  const Journal* find_journal(JournalId id) const;
  // The journal if it is open, or else its recoverer. Null if there is none.
  const Journal* find_serving_journal(JournalId id) const;
  // The journals whose gateways are up and have a report of the volume's clients, in the order of their IDs.
  std::vector<const Journal*> list_reporters(VolumeId volume) const;
  // The journals of the gateway with that name and of its further threads, open or not.
  std::vector<const Journal*> list_thread_journals(const std::string& name) const;
  // Returns kFenced unless the journal is open.
  Result<Journal*> get_open_journal(uint64_t id);
  bool is_gateway_up(const Journal& journal) const;
  // As !is_gateway_up(), but the leader's own refusals and delays do not count against the gateway.
  bool is_gateway_silent(const Journal& journal) const;
  bool has_lost_lease(const Journal& journal) const;
  // Whether 10 machines of one of its lanes report its gateway's renewals.
  bool reaches_write_quorum(const Journal& journal) const;
  // Whether a lane of any journal, open or not, has the disk.
  bool uses_disk(DiskId disk) const { return lanes_.has_live_lane(disk); }
  bool exceeds_rack_limit(const wire::Lane& lane) const { return lanes_.exceeds_rack_limit(lane); }

 private:
  using RenewalTimes = absl::flat_hash_map<JournalId, Duration>;

  // Sorts from the best recoverer to the worst.
  struct RecovererRank {
    bool is_unwritable = false;
    size_t recovery_count = 0;
    uint64_t takeover_count = 0;
    JournalId journal{};

    auto operator<=>(const RecovererRank&) const = default;
  };

  // A gateway is given a recovery, or a node's report of a renewal counts, for this long after its heartbeat.
  static constexpr Duration kRecentPeriod = 1500ms;

  bool add_lane(wire::JournalRecord& record, const LaneRequirements& requirements);
  Duration get_silence(const Journal& journal) const { return detector_.get_observed_time() - journal.heartbeat_at; }
  Duration get_time_since_arrival(const Journal& journal) const;
  void update_absences();
  bool is_takeover_due(const Journal& journal) const;
  bool has_waiting_client(const Journal& journal) const;
  bool can_recover(const Journal& journal) const;
  size_t count_recoveries_in_progress(const Journal& recoverer) const;
  bool reports_renewal(MachineId machine, JournalId journal) const;
  RecovererRank rank_recoverer(const Journal& journal) const;
  std::set<RecovererRank> rank_recoverers() const;
  void assign_recoverer(Journal& journal, const Journal& recoverer, ChangeGroup group = {});
  void index_closed_journal(const Journal& journal);
  std::vector<JournalId> list_recovered_journals(JournalId recoverer) const;
  bool has_dependent_volume(JournalId id) const;
  void delete_if_finished(JournalId id);
  void swap_addresses(wire::JournalRecord& record);
  void save_journal(Journal& journal, ChangeGroup group);
  std::set<JournalId> list_gateway_journals(std::initializer_list<std::string> names) const;
  std::string find_former_name(const wire::OpenJournalRequest& request) const;
  void save_gateway(const std::string& name, uint64_t id, const std::string& address, const std::string& nbd_address,
                    const std::string& nvme_address);

  Runtime& runtime_;
  const ControllerSettings& settings_;
  LeaderStore& store_;
  const DiskTable& disks_;
  const FailureDetector& detector_;
  VolumeCatalog& catalog_;
  LaneAllocator lanes_;
  AbsenceTracker absences_;
  absl::flat_hash_map<MachineId, RenewalTimes> renewals_;  // When each machine last reported a renewal of each lease.
  stored::JournalCounters counters_;
  std::map<JournalId, Journal> journals_;
  absl::flat_hash_map<JournalId, Journal*> journals_by_id_;  // A search of journals_ misses the cache a dozen times.
  ReporterIndex reporters_;
  std::set<JournalId> closed_journals_;                        // Those that are not open.
  absl::flat_hash_set<uint64_t> closed_lanes_;                 // Their lanes.
  std::map<JournalId, std::set<VolumeId>> dependent_volumes_;  // Some may have ceased to be.
  std::set<std::pair<JournalId, JournalId>> journals_by_recoverer_;
  std::map<std::string, stored::Gateway> gateways_;
  std::set<std::pair<std::string, JournalId>> journals_by_gateway_;
  std::map<uint64_t, std::set<std::string>> names_by_gateway_id_;  // Some may have been removed or given another ID.
  std::map<JournalId, stored::PossibleLoss> possible_losses_;
};

}  // namespace strew
