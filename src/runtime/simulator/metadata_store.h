// A model of etcd that any simulated process may call directly.
//
// Invariants:
// - Each call takes effect atomically at one instant after it starts, so the store is linearizable.
// - A commit whose caller timed out or was cancelled may still take effect.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/metadata_store.h"
#include "runtime/simulator/event_queue.h"

namespace strew {

struct MetadataFaults {
  bool is_unavailable = false;
  double lost_request_probability = 0;    // The call times out without effect.
  double lost_response_probability = 0;   // The commit takes effect and the call times out.
  double delayed_commit_probability = 0;  // The commit is evaluated after the call has timed out.
  Duration extra_latency{};
};

class SimulatedMetadataStore : public MetadataStore {
 public:
  struct Snapshot {
    std::map<std::string, MetadataEntry> entries;
    int64_t revision = 1;
  };

  static constexpr Duration kCallTimeout = 2s;
  static constexpr Duration kMaxCommitDelay = 10s;

  explicit SimulatedMetadataStore(EventQueue& events, DurationRange latency = {200us, 2ms})
      : events_(events), latency_(latency) {}

  Task<Result<std::vector<MetadataEntry>>> list(std::string prefix) override;
  Task<Result<std::vector<MetadataEntry>>> read(std::vector<std::string> keys) override;
  Task<Result<int64_t>> commit(MetadataTransaction transaction) override;
  size_t get_max_change_count() const override { return max_change_count_; }

  // The default is lower than etcd's, so that small clusters also divide their changes among transactions.
  void set_max_change_count(size_t count) { max_change_count_ = count; }
  void set_faults(const MetadataFaults& faults) { faults_ = faults; }
  // Partitions one process from the store, or ends that partition.
  void set_reachable(const Executor& process, bool is_reachable);
  Snapshot take_snapshot() const { return *state_; }
  void restore_snapshot(Snapshot snapshot) { *state_ = std::move(snapshot); }

 private:
  Task<Result<>> send_request();
  Duration generate_latency() { return events_.get_random().generate_duration(latency_) + faults_.extra_latency; }

  EventQueue& events_;
  DurationRange latency_;
  size_t max_change_count_ = MetadataTransaction::kMaxOperationCount;
  MetadataFaults faults_;
  std::set<const Executor*> partitioned_processes_;
  std::shared_ptr<Snapshot> state_ = std::make_shared<Snapshot>();  // Shared with the commits in flight.
};

}  // namespace strew
