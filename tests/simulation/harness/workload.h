// Clients that send concurrent, overlapping requests to every volume through every gateway, and record the outcomes.
//
// A client lives in its gateway's process, so it pauses and crashes with it, as the NBD server does.
#pragma once

#include <map>
#include <set>

#include "tests/simulation/harness/cluster.h"
#include "tests/simulation/harness/history.h"
#include "tests/simulation/harness/remote_client.h"

namespace strew {

struct WorkloadSettings {
  size_t queue_depth = 4;  // Per session.
  DurationRange think_time{0ms, 400ms};
  double read_probability = 0.4;
  double write_zeros_probability = 0.1;  // Among the writes.
  double large_request_probability = 0.03;
  double hot_block_probability = 0.4;
  DurationRange session_duration{2s, 30s};
  // Of closing a session with requests in flight.
  double disconnect_probability = 0.3;
  // Each session also reads a hot block this often, so that reads go on while all of its writes are blocked.
  DurationRange poll_interval{50ms, 500ms};
  // Of a session whose writes wait in a queue, and whose client closes the connection unnoticed.
  double abandon_probability = 0;
  bool has_fences = false;  // An operator fences a volume from time to time.
};

struct WorkloadCounts {
  uint64_t get_request_count() const { return read_count + write_count; }

  uint64_t read_count = 0;  // These three count successes.
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
  std::map<ErrorCode, uint64_t> read_errors;
  std::map<ErrorCode, uint64_t> write_errors;
};

class Workload {
 public:
  Workload(SimulatedCluster& cluster, WorkloadSettings settings) : cluster_(cluster), settings_(settings) {}
  Workload(const Workload&) = delete;
  Workload& operator=(const Workload&) = delete;
  // Crashes the cluster's processes, because they run the clients.
  ~Workload();

  // Brings up the cluster and starts the clients.
  Result<> start();
  // Stops sending, and waits for the responses.
  Result<> suspend();
  void resume() { is_enabled_.set(); }
  // Waits until each volume has acknowledged a new write and answered a new read.
  Result<> wait_for_progress(Duration timeout);
  // Reads every byte of every volume into the history.
  Result<> read_all_volumes(Duration timeout);

  // Creates a volume larger than the cluster, which the first gateway fills until delete_filler_volume.
  Result<> create_filler_volume();
  Result<> delete_filler_volume();

  const History& get_history() const { return history_; }
  const WorkloadCounts& get_counts() const { return counts_; }
  void set_settings(const WorkloadSettings& settings) { settings_ = settings; }
  void reset_counts() { counts_ = {}; }

 private:
  struct Connection {
    SimulatedProcess& process;
    Session& session;
    VolumeId volume;
    RemoteClient& client;
  };

  Task<> run_gateway_clients(SimulatedProcess& process, SessionProvider& sessions);
  Task<> run_volume_client(SimulatedProcess& process, SessionProvider& sessions, TestVolume volume);
  Task<> use_session(Connection connection);
  Task<> fence_volumes();
  Task<> send_requests(Connection connection, TimePoint end_time);
  Task<> poll_hot_blocks(Connection connection, TimePoint end_time);
  Task<> fill_cluster(SessionProvider& sessions);
  ClientRequest generate_request(VolumeId volume);
  Task<Result<>> read_sequentially(Connection connection);
  Task<Result<>> write_concurrently(Connection connection);
  Task<Result<>> execute_read(Connection connection, ClientRequest request);
  Task<Result<>> execute_write(Connection connection, ClientRequest request);
  void record_error(Runtime& runtime, const ClientRequest& request, const Error& error);

  SimulatedCluster& cluster_;
  WorkloadSettings settings_;
  History history_;
  WorkloadCounts counts_;
  Event is_enabled_;
  size_t outstanding_count_ = 0;
  std::set<VolumeId> volumes_to_scan_;
  std::string filler_export_name_;  // Empty while there is no filler volume.
  uint64_t filler_offset_ = 0;
  std::set<std::pair<VolumeId, ClientRequest::Kind>> successes_;
  std::map<VolumeId, std::string> export_names_;
  IntrusiveList<RemoteClient> clients_;
  TaskScope operator_tasks_{cluster_.get_admin()};
};

}  // namespace strew
