// A real PlacementService on the simulator, with nodes that model only which fragments each disk holds.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "controller/repair/placement_service.h"
#include "placement/placement_map.h"
#include "protocol/node.pb.h"
#include "rpc/server.h"
#include "runtime/simulator/metadata_store.h"
#include "runtime/simulator/simulator.h"

namespace strew {

class RepairCluster {
 public:
  static constexpr uint32_t kFragmentBytes = 128 * 4100;

  struct ModelDisk {
    DiskEntry entry;
    std::map<RingPosition, FragmentSet> fragments;  // A chunk is known by its position.
    uint64_t written_count = 0;
    uint64_t read_count = 0;  // If nodes follow avoided_source_mask.
    bool is_full = false;
    bool is_cut_off = false;  // The controller reaches it, and no task does.
  };
  struct TaskStart {
    Duration time;
    wire::TrafficClass traffic_class;
    uint32_t machine;
    Range range;
    size_t chunk_count;
  };

  // Disk IDs run from 1, machine by machine. Returns once the first map exists.
  RepairCluster(uint32_t machine_count, uint32_t disks_per_machine, PlacementSettings settings = {});
  ~RepairCluster();

  // Discards the leader's memory, as a crash does, and begins a new term.
  void restart_leader();
  void set_silence_trusted(bool is_trusted);
  void update_disk(uint32_t id, const std::function<void(DiskEntry&)>& change);
  // Returns the ID of a new, empty disk on an existing machine.
  uint32_t add_disk(uint32_t machine);
  void add_machine(uint32_t disk_count);
  void fail_disk(uint32_t id);
  void set_machine_silent(uint32_t machine, bool is_silent);
  void set_chunk_repair_time(Duration time) { chunk_repair_time_ = time; }
  // Triples the time for each chunk that the machine rebuilds, and does not mark it slow.
  void delay_machine(uint32_t machine) { delayed_machines_.insert(machine); }
  // A measurement that arrives meanwhile is answered after its timeout.
  void set_measurement_stalled(bool is_stalled) { is_measurement_stalled_ = is_stalled; }

  // Stores the chunk on the reachable disks of its range except for skipped, and reports what is missing.
  void write_chunk(RingPosition position, FragmentSet skipped = {});
  void write_chunks(size_t count);
  // Stores a chunk that no writer acknowledged or reported.
  void write_garbage(RingPosition position, FragmentSet fragments);

  [[nodiscard]] bool run_until_redundant(Duration timeout = 120s);
  // The chunks that lack a fragment on a reachable disk of their layout, or do not span 12 machines.
  size_t count_degraded_chunks();
  uint64_t count_written_fragments() const;
  // The reads of the busiest machine over the mean.
  double compute_read_imbalance() const;
  size_t count_keys(std::string_view prefix) const;

  // Follows the leader's map as a gateway does.
  const PlacementMap& fetch_map();
  nlohmann::json describe_machine_sets();
  Simulator& get_simulator() { return simulator_; }
  SimulatedMetadataStore& get_metadata() { return metadata_; }
  PlacementService& get_service();
  ModelDisk& get_disk(uint32_t id) { return disks_.at(DiskId{id}); }
  const std::vector<TaskStart>& get_task_starts() const { return task_starts_; }

 private:
  struct Leader;
  struct Node;

  void add_node(uint32_t machine);
  Task<> run_leader();
  Task<wire::ReconcileResponse> poll_task(Node& node, wire::ReconcileRequest request);
  Task<> reconcile(Node& node, wire::ReconcileRequest request, wire::ReconcileResponse& response);
  Result<wire::MeasureRangesResponse> measure(const wire::MeasureRangesRequest& request);
  void drop_fragments(const wire::DropFragmentsRequest& request);
  std::map<RingPosition, FragmentSet> list_fragments(const Range& range, wire::ReconcileResponse& response);

  Simulator simulator_;
  SimulatedMetadataStore metadata_{simulator_};
  SimulatedProcess& leader_process_ = simulator_.add_process("controller");
  PlacementSettings settings_;
  std::map<DiskId, ModelDisk> disks_;
  std::vector<RingPosition> chunks_;
  std::vector<TaskStart> task_starts_;
  PlacementMap map_;
  bool is_silence_trusted_ = true;
  Duration chunk_repair_time_ = 33'587us;  // For a link of 125 MB/s to receive 8 fragments.
  std::set<uint32_t> delayed_machines_;
  bool is_measurement_stalled_ = false;
  Leader* leader_ = nullptr;
  std::vector<std::unique_ptr<Node>> nodes_;
};

}  // namespace strew
