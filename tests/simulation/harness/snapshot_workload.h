// Takes, exports, clones, rolls back to and deletes snapshots of volumes that are being written, flattens the clones,
// deletes, restores and purges the volumes in any order, and checks their content.
//
// These volumes are apart from those of Workload. Each has one request at a time, from any gateway, and a failed write
// is repeated until it is acknowledged. So a volume has one sequence of states, and a snapshot must equal a state
// between its request and its reply, with any part of the write that was in progress then.
//
// Random writes rarely end all references of one index layer to a chunk. So some writes repeat an earlier set of
// addresses, and one volume keeps running the sequence: compact, roll back, delete, overwrite.
#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>

#include "journal/block_set.h"
#include "tests/simulation/harness/cluster.h"
#include "tests/simulation/harness/history.h"

namespace strew {

// It outlives the cluster's processes, which run its clients.
class SnapshotWorkload {
 public:
  // Called before the cluster is brought up.
  explicit SnapshotWorkload(SimulatedCluster& cluster);

  void resume();
  // Stops all changes, and reads every volume and a new clone of every snapshot.
  Result<> suspend_and_check();

 private:
  using Content = std::vector<uint32_t>;  // The ID of the write that each block holds. 0 is zeros.

  struct Snapshot {
    std::string name;
    Content content;
    std::vector<ClientRequest> concurrent_writes;  // Cleared by the first read, which fixes the content.
  };
  struct Volume {
    std::string name;
    Content content;
    std::shared_ptr<Volume> parent;
    std::string restored_export_name;         // The name does not open a volume that has been in the trash.
    std::shared_ptr<Snapshot> unread_source;  // After a clone or a rollback, until the content has been compared.
    std::shared_ptr<Snapshot> open_snapshot;  // Between its request and its reply.
    std::vector<std::shared_ptr<Snapshot>> snapshots;
    std::optional<ClientRequest> pending_write;
    std::deque<BlockRange> planned_writes;  // They precede random ones.
    bool has_random_writes = true;
    bool needs_scan = false;
    bool is_paused = false;
    bool has_client = false;

    const std::string& get_export_name() const { return restored_export_name.empty() ? name : restored_export_name; }
  };

  static void apply_write(const ClientRequest& write, Content& content);
  static bool is_possible_content(const Snapshot& snapshot, const Content& content);
  static void plan_writes(Volume& volume, absl::FunctionRef<bool(uint64_t block)> is_included);
  ClientRequest generate_write(Volume& volume);
  bool has_work(const Volume& volume) const;
  // Also those in the trash, and those of a purged clone.
  bool has_clones(const Volume& volume) const;

  Task<> run_gateway_clients(SimulatedProcess& process, SessionProvider& sessions);
  Task<> use_volume(SessionProvider& sessions, std::shared_ptr<Volume> volume);
  Task<Result<>> send_write(Session& session, Volume& volume);
  Task<Result<>> scan_volume(Session& session, Volume& volume);
  // Checks the content of both exports, and that each block in which they differ is dirty.
  Task<Result<>> check_exports(SessionProvider& sessions, std::string volume_name,
                               std::array<std::shared_ptr<Snapshot>, 2> snapshots);

  Task<> run_operator();
  Task<> run_random_operation();
  Task<> run_rollback_sequence(Volume& volume);
  Task<std::shared_ptr<Volume>> create_volume(std::string name);
  Task<> delete_snapshot(Volume& volume, std::shared_ptr<Snapshot> snapshot);
  Task<nlohmann::json> call_api(std::string method, std::string path, nlohmann::json body = nlohmann::json::object());
  Task<> create_snapshot(Volume& volume);
  Task<std::shared_ptr<Volume>> create_clone(std::shared_ptr<Volume> volume, std::shared_ptr<Snapshot> snapshot);
  Task<> clone_present_content(std::shared_ptr<Volume> volume);
  Task<> roll_back_volume(Volume& volume, std::shared_ptr<Snapshot> snapshot);
  Task<> flatten_volume(Volume& volume);
  Task<> delete_volume(std::shared_ptr<Volume> volume, bool is_permanent);
  Task<> restore_oldest_volume();
  Task<> check_snapshot(std::shared_ptr<Volume> volume, std::shared_ptr<Snapshot> snapshot);
  Task<> check_all_content();

  SimulatedCluster& cluster_;
  SeededRandom& random_;
  std::vector<std::shared_ptr<Volume>> volumes_;  // Those of the random operations.
  std::deque<std::shared_ptr<Volume>> trash_;
  std::shared_ptr<Volume> sequence_volume_;
  uint32_t last_id_ = 0;  // For writes and names.
  bool is_enabled_ = false;
  std::string current_call_;
  TaskScope operator_task_;
};

}  // namespace strew
