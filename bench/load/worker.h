// One thread of the load generator: an event loop that owns some volumes with their connections and histories.
#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <optional>

#include "load/connection.h"
#include "load/statistics.h"
#include "load/volume_history.h"
#include "load/workload.h"

namespace strew::load {

struct WorkerSettings {
  WorkloadSettings workload;
  double rate = 0;        // Requests per second over all volumes. 0 selects a closed loop.
  uint32_t depth = 0;     // Requests in flight per volume: exactly so many in a closed loop, at most in an open one.
  double pass_count = 0;  // A volume is done after requests for this multiple of its size. 0 is unlimited.
  bool should_reconnect = false;
  double timeout_seconds = 60;  // For connecting, and for the requests that are outstanding at the end.
};

// Shared by all threads.
struct RunControl {
  std::atomic<bool> is_stopping = false;
  std::atomic<bool> is_marking = false;
};

struct Progress {
  std::atomic<uint64_t> read_count = 0;
  std::atomic<uint64_t> write_count = 0;
  std::atomic<uint64_t> error_count = 0;  // Failed requests and lost connections.
  std::atomic<uint64_t> wrong_block_count = 0;
};

struct Volume;

struct Endpoint {
  std::string uri;
  std::unique_ptr<Connection> connection;  // Null while disconnected.
  std::future<Result<std::unique_ptr<Connection>>> reconnection;
  Volume* volume = nullptr;
  bool is_blocked = false;  // By a full send buffer.
};

struct Volume {
  std::vector<Endpoint> endpoints;  // Requests rotate over those that are connected.
  std::optional<VolumeHistory> history;
  double rate = 0;

  std::deque<Request> backlog;  // Scheduled and not yet sent.
  uint32_t in_flight_count = 0;
  uint64_t issued_block_count = 0;
  size_t endpoint_index = 0;
  bool is_ready = false;  // In the worker's list of volumes to serve.
};

class Worker {
 public:
  // The volumes are connected, have a history, and outlive the worker.
  Worker(const WorkerSettings& settings, std::vector<Volume*> volumes, const RunControl& control, TimePoint start_time,
         uint64_t seed);
  ~Worker();

  // Returns when all volumes are done, or when a stop was requested and all requests have ended or timed out.
  void run();

  const Progress& get_progress() const { return progress_; }
  const Statistics& get_statistics() const { return statistics_; }

 private:
  bool accepts_requests(const Volume& volume) const;
  bool has_work() const;
  void mark_ready(Volume& volume);
  void schedule_request(Volume& volume, TimePoint scheduled_time);
  void schedule_arrivals();
  void serve_volume(Volume& volume);
  void send_commands(Endpoint& endpoint);
  void issue_request(Endpoint& endpoint, const Request& request);
  void poll_connections(TimePoint deadline);
  void complete_command(Volume& volume, const Connection::Command& command, std::string_view error,
                        const std::byte* data);
  void verify_block(Volume& volume, uint64_t block_index, LogicalTime start_time, const std::byte* block);
  void record_request(const Request& request, std::string_view error);
  void watch_connection(Endpoint& endpoint, int operation);
  void close_connection(Endpoint& endpoint, std::string_view error);
  void handle_connection_loss(Endpoint& endpoint, std::string_view cause);
  void reconnect_endpoints();

  const WorkerSettings& settings_;
  std::vector<Volume*> volumes_;
  const RunControl& control_;
  bool is_polling_ = false;
  bool has_refused_write_ = false;
  uint64_t recent_request_count_ = 0;
  int epoll_descriptor_;
  RequestGenerator generator_;
  std::optional<ArrivalSchedule> schedule_;
  std::vector<Volume*> ready_volumes_;
  Statistics statistics_;
  alignas(64) Progress progress_;
};

}  // namespace strew::load
