#include "tests/unit/controller/repair/repair_cluster.h"

#include <nlohmann/json.hpp>

#include <set>

#include "base/scope_exit.h"
#include "controller/repair/placement_store.h"
#include "controller/repair/repair_assessment.h"
#include "placement/ring.h"
#include "protocol/conversions.h"
#include "protocol/node_methods.h"

namespace strew {
namespace {

std::string make_address(uint32_t machine) { return fmt::format("node{}:1", machine); }

}  // namespace

struct RepairCluster::Leader {
  Leader(Runtime& runtime, MetadataStore& metadata, Leadership leadership, const PlacementSettings& settings)
      : client(runtime, {}),
        store(runtime, metadata, std::move(leadership)),
        service(runtime, store, table, client, settings) {}

  RpcClient client;
  LeaderStore store;
  DiskTable table;
  PlacementService service;
};

struct RepairCluster::Node {
  struct Job {
    wire::ReconcileResponse response;
    Event finished;
    bool is_cancelled = false;
  };

  Node(Runtime& process, uint32_t machine_id) : runtime(process), machine(machine_id), server(runtime, {}) {}

  Runtime& runtime;
  uint32_t machine;
  Semaphore link{1};
  std::map<uint64_t, Job> jobs;  // By task ID.
  TaskScope tasks{runtime};
  RpcServer server;
};

RepairCluster::RepairCluster(uint32_t machine_count, uint32_t disks_per_machine, PlacementSettings settings)
    : settings_(settings) {
  for (uint32_t machine = 1; machine <= machine_count; ++machine) add_node(machine);
  for (uint32_t index = 0; index < machine_count * disks_per_machine; ++index) {
    disks_[DiskId{index + 1}].entry = {
        .id = DiskId{index + 1}, .machine = MachineId{index / disks_per_machine + 1}, .capacity_bytes = 4 * kGiB};
  }
  restart_leader();
  STREW_CHECK(run_until_redundant());
  fetch_map();
}

RepairCluster::~RepairCluster() { leader_process_.crash(); }

void RepairCluster::add_node(uint32_t machine) {
  Node& node =
      *nodes_.emplace_back(std::make_unique<Node>(simulator_.add_process(fmt::format("node{}", machine)), machine));
  node.server.add_handler(kReconcile, [this, &node](auto request) -> Task<Result<Message<wire::ReconcileResponse>>> {
    co_return Message<wire::ReconcileResponse>{co_await poll_task(node, std::move(request.body))};
  });
  node.server.add_handler(kMeasureRanges, [this](auto request) -> Task<Result<Message<wire::MeasureRangesResponse>>> {
    if (is_measurement_stalled_) co_await sleep_for(2 * settings_.measure_timeout);
    CO_ASSIGN_OR_RETURN(auto response, measure(request.body));
    co_return Message<wire::MeasureRangesResponse>{std::move(response)};
  });
  node.server.add_handler(kDropFragments, [this](auto request) -> Task<Result<Message<wire::Empty>>> {
    drop_fragments(request.body);
    co_return {};
  });
  STREW_CHECK(node.server.listen(make_address(machine)).has_value());
}

void RepairCluster::restart_leader() {
  leader_process_.crash();
  leader_process_.spawn(run_leader());
  STREW_CHECK(simulator_.run_until([&] { return leader_ != nullptr; }, 60s));
}

Task<> RepairCluster::run_leader() {
  Election election(leader_process_, metadata_, "controller");
  Leader leader(leader_process_, metadata_, *co_await election.campaign(), settings_);
  const ScopeExit clear_leader([this] { leader_ = nullptr; });
  for (uint32_t machine = 1; machine <= nodes_.size(); ++machine) {
    leader.table.set_machine({.id = MachineId{machine}, .address = make_address(machine)});
  }
  for (const auto& [id, disk] : disks_) leader.table.set_disk(disk.entry);
  leader.table.set_silence_trusted(is_silence_trusted_);
  leader.table.set_ready_for_initial_map(true);
  TaskScope scope(leader_process_);
  scope.spawn(leader.store.run());
  STREW_CHECK((co_await leader.store.open()).has_value());
  PlacementMap map = (co_await decode_placement_map(leader.store.get_state().image)).value();
  STREW_CHECK((co_await leader.service.load(std::move(map))).has_value());
  leader.store.start_commits();
  leader_ = &leader;
  co_await leader.service.run();
}

PlacementService& RepairCluster::get_service() { return leader_->service; }

void RepairCluster::set_silence_trusted(bool is_trusted) {
  is_silence_trusted_ = is_trusted;
  leader_->table.set_silence_trusted(is_trusted);
}

void RepairCluster::update_disk(uint32_t id, const std::function<void(DiskEntry&)>& change) {
  change(get_disk(id).entry);
  leader_->table.set_disk(get_disk(id).entry);
}

uint32_t RepairCluster::add_disk(uint32_t machine) {
  const auto id = static_cast<uint32_t>(disks_.size() + 1);
  disks_[DiskId{id}].entry = {.id = DiskId{id}, .machine = MachineId{machine}, .capacity_bytes = 4 * kGiB};
  leader_->table.set_disk(get_disk(id).entry);
  return id;
}

void RepairCluster::add_machine(uint32_t disk_count) {
  const auto machine = static_cast<uint32_t>(nodes_.size() + 1);
  add_node(machine);
  leader_->table.set_machine({.id = MachineId{machine}, .address = make_address(machine)});
  for (uint32_t count = 0; count < disk_count; ++count) add_disk(machine);
}

nlohmann::json RepairCluster::describe_machine_sets() {
  return leader_process_.run(get_service().describe_machine_sets()).value();
}

void RepairCluster::fail_disk(uint32_t id) {
  update_disk(id, [](DiskEntry& disk) { disk.state = wire::DISK_FAILED; });
}

void RepairCluster::set_machine_silent(uint32_t machine, bool is_silent) {
  for (const auto& [id, model] : disks_) {
    if (model.entry.machine != MachineId{machine}) continue;
    update_disk(std::to_underlying(id), [&](DiskEntry& disk) {
      disk.state = is_silent ? wire::DISK_SUSPECT : wire::DISK_UP;
      disk.is_silent = is_silent;
    });
  }
}

const PlacementMap& RepairCluster::fetch_map() {
  if (!leader_->service.has_map()) return map_;
  const std::vector<Range> ranges = leader_->service.stage_map().list_ranges_since(map_.get_version(), SIZE_MAX);
  STREW_CHECK(leader_process_.run(leader_->store.sync()).has_value());
  for (const Range& range : ranges) map_.apply(range);
  return map_;
}

void RepairCluster::write_garbage(RingPosition position, FragmentSet fragments) {
  const Layout layout = map_.find_range(position)->layout;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (fragments[index]) disks_.at(layout[index]).fragments[position].set(index);
  }
}

void RepairCluster::write_chunk(RingPosition position, FragmentSet skipped) {
  const Layout layout = map_.find_range(position)->layout;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    if (!is_reachable(disks_.at(layout[index]).entry)) skipped.set(index);
  }
  write_garbage(position, ~skipped);
  chunks_.push_back(position);
  if (skipped.none()) return;
  wire::ReportDamageRequest request;
  request.add_reports()->set_position(position);
  request.mutable_reports(0)->set_fragment_mask(skipped.to_ulong());
  leader_->service.report_damage(request.reports());
  STREW_CHECK(leader_process_.run(leader_->store.sync()).has_value());
}

void RepairCluster::write_chunks(size_t count) {
  fetch_map();
  for (; count > 0; --count) write_chunk(static_cast<RingPosition>(hash_pair(chunks_.size(), 1)));
}

bool RepairCluster::run_until_redundant(Duration timeout) {
  return simulator_.run_until([&] { return leader_->service.get_summary().is_fully_redundant; }, timeout);
}

size_t RepairCluster::count_degraded_chunks() {
  fetch_map();
  return std::ranges::count_if(chunks_, [&](RingPosition position) {
    std::set<MachineId> machines;
    const Layout layout = map_.find_range(position)->layout;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      const ModelDisk& disk = disks_.at(layout[index]);
      const auto found = disk.fragments.find(position);
      if (is_reachable(disk.entry) && found != disk.fragments.end() && found->second[index]) {
        machines.insert(disk.entry.machine);
      }
    }
    return machines.size() < kFragmentCount;
  });
}

uint64_t RepairCluster::count_written_fragments() const {
  uint64_t count = 0;
  for (const auto& [id, disk] : disks_) count += disk.written_count;
  return count;
}

double RepairCluster::compute_read_imbalance() const {
  std::vector<double> counts(nodes_.size());
  double total_count = 0;
  for (const auto& [id, disk] : disks_) {
    counts[std::to_underlying(disk.entry.machine) - 1] += disk.read_count;
    total_count += disk.read_count;
  }
  return std::ranges::max(counts) * counts.size() / total_count;
}

size_t RepairCluster::count_keys(std::string_view prefix) const {
  const std::string full_prefix = std::string(kStateKeyPrefix).append(prefix);
  return std::ranges::count_if(metadata_.take_snapshot().entries,
                               [&](const auto& entry) { return entry.first.starts_with(full_prefix); });
}

std::map<RingPosition, FragmentSet> RepairCluster::list_fragments(const Range& range,
                                                                  wire::ReconcileResponse& response) {
  std::vector<DiskId> homes(range.layout.begin(), range.layout.end());
  for (const FormerHome& home : range.former_homes) homes.push_back(home.disk);
  std::map<RingPosition, FragmentSet> chunks;
  for (const DiskId id : homes) {
    const ModelDisk& disk = disks_.at(id);
    if (!is_reachable(disk.entry)) {
      response.add_unreachable_disks(std::to_underlying(id));
      continue;
    }
    for (auto next = disk.fragments.lower_bound(range.first); next != disk.fragments.upper_bound(range.last); ++next) {
      chunks[next->first] |= next->second;
    }
  }
  return chunks;
}

Task<wire::ReconcileResponse> RepairCluster::poll_task(Node& node, wire::ReconcileRequest request) {
  const auto [entry, is_new] = node.jobs.try_emplace(request.task_id());
  Node::Job& job = entry->second;
  job.is_cancelled |= request.is_cancelled();
  if (job.is_cancelled) co_return wire::ReconcileResponse();
  if (is_new) {
    node.tasks.spawn([this, &node, &job, request]() -> Task<> {
      co_await reconcile(node, request, job.response);
      job.finished.set();
    });
  }
  const Duration max_delay(request.max_reply_delay_ns());
  co_await job.finished.wait(max_delay > Duration::zero() ? node.runtime.now() + max_delay : kNoDeadline);
  job.response.set_is_running(!job.finished.is_set());
  co_return job.response;
}

Task<> RepairCluster::reconcile(Node& node, wire::ReconcileRequest request, wire::ReconcileResponse& response) {
  const Range range = *from_wire(request.range());
  FragmentSet complete;
  for (size_t index = 0; index < kFragmentCount; ++index) {
    const ModelDisk& disk = disks_.at(range.layout[index]);
    complete[index] = is_reachable(disk.entry) && !disk.is_cut_off;
  }
  const std::map<RingPosition, FragmentSet> chunks = list_fragments(range, response);
  task_starts_.push_back({simulator_.get_time(), request.traffic_class(), node.machine, range, chunks.size()});
  for (const auto& [position, available] : chunks) {
    if (available.count() < kDataFragmentCount) {
      response.add_unrecoverable_chunks()->set_position(position);
      continue;
    }
    const Semaphore::Permit permit = co_await node.link.acquire();
    if (node.jobs.at(request.task_id()).is_cancelled) co_return;
    const uint64_t previous_bytes = response.written_bytes();
    for (size_t index = 0; index < kFragmentCount; ++index) {
      ModelDisk& disk = disks_.at(range.layout[index]);
      if (!is_reachable(disk.entry)) complete.reset(index);
      if (!complete[index] || (disk.fragments.contains(position) && disk.fragments[position][index])) continue;
      if (disk.is_full) {
        response.add_full_disks(std::to_underlying(disk.entry.id));
        complete.reset(index);
        continue;
      }
      disk.fragments[position].set(index);
      ++disk.written_count;
      response.set_written_bytes(response.written_bytes() + kFragmentBytes);
    }
    if (response.written_bytes() == previous_bytes) continue;
    const FragmentSet sources = available & ~FragmentSet(request.avoided_source_mask());
    for (size_t index = 0; index < kFragmentCount; ++index)
      disks_.at(range.layout[index]).read_count += sources[index] ? 1 : 0;
    co_await sleep_for(chunk_repair_time_ * (delayed_machines_.contains(node.machine) ? 3 : 1));
  }
  response.set_complete_mask(complete.to_ulong());
}

Result<wire::MeasureRangesResponse> RepairCluster::measure(const wire::MeasureRangesRequest& request) {
  const ModelDisk& disk = get_disk(request.disk());
  if (!is_reachable(disk.entry)) return make_error(ErrorCode::kIo, "disk {} is unreachable", request.disk());
  wire::MeasureRangesResponse response;
  for (int index = 0; index < request.intervals_size(); index += 2) {
    wire::MeasureRangesResponse::Usage& usage = *response.add_usages();
    usage.set_interval_index(index / 2);
    const auto end = disk.fragments.upper_bound(request.intervals(index + 1));
    for (auto next = disk.fragments.lower_bound(request.intervals(index)); next != end; ++next) {
      usage.set_stored_bytes(usage.stored_bytes() + kFragmentBytes);
      if (!request.include_chunks()) continue;
      usage.add_chunk_positions(next->first);
      usage.add_chunk_stored_bytes(kFragmentBytes);
    }
  }
  return response;
}

void RepairCluster::drop_fragments(const wire::DropFragmentsRequest& request) {
  ModelDisk& disk = get_disk(request.disk());
  for (const wire::Range& range : request.ranges()) {
    STREW_CHECK(range.former_homes().empty());
    FragmentSet assigned;
    for (int index = 0; index < range.layout_size(); ++index) assigned[index] = range.layout(index) == request.disk();
    auto next = disk.fragments.lower_bound(range.first());
    while (next != disk.fragments.end() && next->first <= range.last()) {
      next = (next->second &= assigned).none() ? disk.fragments.erase(next) : std::next(next);
    }
  }
}

}  // namespace strew
