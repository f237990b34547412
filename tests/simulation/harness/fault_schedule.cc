#include "tests/simulation/harness/fault_schedule.h"

#include "tests/simulation/harness/metadata_loss.h"

namespace strew {
namespace {

using Role = ClusterMember::Role;

// Long enough for a disk's generation to advance and be recorded, and for the nodes to store the control version.
constexpr Duration kMinSnapshotAge = 10s;
constexpr Duration kMetadataRecoveryTimeout = 600s;
constexpr Duration kMaxTriggerWait = 4s;
constexpr Duration kFailureReportDelay = 10s;

}  // namespace

FaultSchedule::FaultSchedule(SimulatedCluster& cluster, const std::set<std::string>& excluded_kinds, uint32_t density)
    : cluster_(cluster), simulator_(cluster.get_simulator()), random_(simulator_.get_random()), density_(density) {
  static constexpr std::array kKinds = std::to_array<FaultKind>({
      {"fault.crash", &FaultSchedule::crash_process},
      {"fault.power_loss", &FaultSchedule::cut_power},
      {"fault.crash_several", &FaultSchedule::crash_several},
      {"fault.undecided_takeovers", &FaultSchedule::cause_undecided_takeovers},
      {"fault.crash_all", &FaultSchedule::crash_all},
      {"fault.restart_repeatedly", &FaultSchedule::restart_repeatedly},
      {"fault.pause", &FaultSchedule::pause_process},
      {"fault.clock_jump", &FaultSchedule::jump_clock},
      {"fault.isolation", &FaultSchedule::isolate_host},
      {"fault.one_way_partition", &FaultSchedule::partition_one_way},
      {"fault.partial_partition", &FaultSchedule::partition_partially},
      {"fault.network_split", &FaultSchedule::split_network},
      {"fault.delay", &FaultSchedule::delay_packets},
      {"fault.slow_link", &FaultSchedule::limit_bandwidth},
      {"fault.packet_loss", &FaultSchedule::lose_packets},
      {"fault.large_packet_loss", &FaultSchedule::drop_large_packets},
      {"fault.starved_processor", &FaultSchedule::starve_processor},
      {"fault.slow_clients", &FaultSchedule::stall_clients},
      {"fault.permanent_partition", &FaultSchedule::partition_permanently},
      {"fault.connection_reset", &FaultSchedule::reset_connections},
      {"fault.metadata_errors", &FaultSchedule::inject_metadata_errors},
      {"fault.metadata_rollback", &FaultSchedule::roll_back_metadata},
      {"fault.metadata_loss", &FaultSchedule::lose_metadata},
      {"fault.slow_disk", &FaultSchedule::slow_disk},
      {"fault.late_device", &FaultSchedule::restart_with_late_device},
      {"fault.renamed_node", &FaultSchedule::rename_node},
      {"fault.hung_disk", &FaultSchedule::hang_disk},
      {"fault.full_disk", &FaultSchedule::fill_disk},
      {"fault.transient_eio", &FaultSchedule::fail_disk_temporarily},
      {"fault.dead_disk", &FaultSchedule::fail_disk_permanently},
      {"fault.bit_rot", &FaultSchedule::flip_bits},
      {"fault.unreadable_sectors", &FaultSchedule::make_sectors_unreadable},
      {"fault.full_file_system", &FaultSchedule::exhaust_backing_space},
      {"fault.erased_disk", &FaultSchedule::erase_disk},
      {"fault.disk_rollback", &FaultSchedule::roll_back_disk},
      {"fault.moved_disk", &FaultSchedule::move_disks},
      // Listed three times, because it stands for seven kinds of change.
      {"fault.membership_change", &FaultSchedule::change_membership},
      {"fault.membership_change", &FaultSchedule::change_membership},
      {"fault.membership_change", &FaultSchedule::change_membership},
  });
  // A small subset repeats each of its kinds often, which finds more than an even mix does.
  const double probability = random_.generate_bool(0.5) ? 0.25 : 0.8;
  for (const FaultKind& kind : kKinds) {
    const bool is_chosen = random_.generate_bool(probability) && !excluded_kinds.contains(std::string(kind.name));
    if (is_chosen || kind.inject == &FaultSchedule::crash_process) kinds_.push_back(kind);
  }
  rolls_back_four_disks_ = random_.generate_bool(0.3) && !excluded_kinds.contains("fault.four_disk_rollback");
}

void FaultSchedule::run_phase(size_t fault_count) {
  phase_start_time_ = simulator_.get_time();
  take_snapshots();
  if (random_.generate_bool(0.3)) operator_.change_limits();
  simulator_.run_for(kMinSnapshotAge);
  if (rolls_back_four_disks_) roll_back_four_disks();
  if (std::exchange(alternates_outages_, false)) alternate_outages();
  for (size_t injected_count = 0; injected_count < fault_count * density_ && cluster_.check_no_violation();) {
    ClusterMember& member = wait_for_target();
    const FaultKind& kind = random_.choose_element(kinds_);
    if (!(this->*kind.inject)(member)) continue;
    cluster_.get_admin().get_logger().info("{} target={}", kind.name, member.process.name);
    cluster_.get_admin().count_event(kind.name);
    if (kind.inject != &FaultSchedule::change_membership) ++injected_count;
    if (random_.generate_bool(0.03)) operator_.change_limits();
  }
  const bool have_faults_ended = simulator_.run_until([this] { return active_count_ == 0; });
  STREW_CHECK(have_faults_ended);
  if (has_moved_disks_ && operator_.has_forced_removal()) replace_removed_disks();
  replace_unreadable_disks();
}

Result<> FaultSchedule::finish_membership_changes() {
  return operator_.finish_changes(std::exchange(has_moved_disks_, false) ? kFailureReportDelay : Duration::zero());
}

// A disk that was removed by force during a move is refused on its new machine, which then lists no disk at that path.
// Only the first disks of data_loss_nodes_ move. Any other disk must recover unaided.
void FaultSchedule::replace_removed_disks() {
  simulator_.run_for(kFailureReportDelay);
  const Result<nlohmann::json> disks = operator_.call_until_answered("GET", "/v1/disks");
  if (!disks) return cluster_.report_violation(disks.error().message);
  for (ClusterMember* node : data_loss_nodes_) {
    const auto is_registered = [&](const nlohmann::json& disk) {
      return get_process_name(disk) == node->process.name && disk.at("path") == SimulatedCluster::get_disk_path(0) &&
             disk.at("state") != "failed";
    };
    if (std::ranges::any_of(*disks, is_registered)) continue;
    cluster_.get_admin().count_event("schedule.removed_disk_replaced");
    cluster_.replace_disk(*node, 0);
    cluster_.start(*node);
  }
}

// Bit rot in a disk's metadata fails the whole disk when it is next opened. An operator would replace it.
void FaultSchedule::replace_unreadable_disks() {
  if (corrupt_disks_.empty()) return;
  for (ClusterMember* node : data_loss_nodes_) {
    cluster_.crash(*node);
    cluster_.start(*node);
  }
  simulator_.run_for(kFailureReportDelay);
  const Result<nlohmann::json> disks = cluster_.call_api("GET", "/v1/disks");
  for (const auto& [node_index, disk_index] : std::exchange(corrupt_disks_, {})) {
    ClusterMember& node = *data_loss_nodes_.at(node_index);
    const auto is_working = [&](const nlohmann::json& disk) {
      return get_process_name(disk) == node.process.name &&
             disk.at("path") == SimulatedCluster::get_disk_path(disk_index) && disk.at("state") == "up";
    };
    if (disks && std::ranges::any_of(*disks, is_working)) continue;
    cluster_.get_admin().count_event("schedule.corrupt_disk_replaced");
    cluster_.replace_disk(node, disk_index);
    cluster_.start(node);
  }
}

void FaultSchedule::take_snapshots() {
  const size_t machine_count = cluster_.get_settings().machine_count;
  const size_t first_index = random_.generate_below(machine_count);
  const size_t second_index = (first_index + random_.generate_between(1, machine_count - 1)) % machine_count;
  data_loss_nodes_ = {&cluster_.get_node(first_index), &cluster_.get_node(second_index)};
  disk_snapshots_.clear();
  for (const ClusterMember* node : data_loss_nodes_) {
    for (size_t index = 0; index < cluster_.get_settings().disks_per_machine; ++index) {
      const SimulatedDisk& disk = SimulatedCluster::get_disk(*node, index);
      disk_snapshots_[&disk] = disk.take_snapshot();
    }
  }
  metadata_snapshot_ = cluster_.get_metadata().take_snapshot();
}

// Half of the faults come right after a process counts an event. Each event name is equally likely, however rare it
// is, so faults land inside recovery, GC and repair.
ClusterMember& FaultSchedule::wait_for_target() {
  ClusterMember& member = choose_member();
  const auto counts = member.process.get_event_counts();
  if (counts.empty() || random_.generate_bool(0.5)) {
    simulator_.run_for(random_.generate_duration({0s, random_.generate_bool(0.3) ? 10ms : 4000ms}) / density_);
    return member;
  }
  const std::string_view name =
      std::next(counts.begin(), static_cast<ptrdiff_t>(random_.generate_below(counts.size())))->first;
  const auto get_state = [&] {
    return std::pair(member.process.count_event_names(), member.process.get_event_count(name));
  };
  const auto initial_state = get_state();
  if (simulator_.run_until([&] { return get_state() != initial_state; }, kMaxTriggerWait / density_)) {
    cluster_.get_admin().count_event("schedule.triggered_by_event");
    simulator_.run_for(random_.generate_duration({0s, 1ms}));
  }
  return random_.generate_bool(0.7) ? member : choose_member();
}

ClusterMember& FaultSchedule::choose_member() {
  const ClusterSettings& settings = cluster_.get_settings();
  const uint64_t draw = random_.generate_below(10);
  if (draw < 4) return cluster_.get_node(random_.generate_below(settings.machine_count));
  if (draw < 8) return cluster_.get_member(Role::kGateway, random_.generate_below(settings.gateway_count));
  return cluster_.get_member(Role::kController, random_.generate_below(settings.controller_count));
}

// The three ranges lie below the timeouts, around the lease, and around the grace periods.
Duration FaultSchedule::generate_duration() {
  static constexpr std::array<DurationRange, 3> kRanges{{{1ms, 500ms}, {1s, 8s}, {8s, 20s}}};
  return random_.generate_duration(random_.choose_element(kRanges));
}

void FaultSchedule::schedule_end(Duration duration, std::function<void()> undo) {
  ++active_count_;
  cluster_.get_admin().get_logger().info("fault_scheduled end_time={:.3f}",
                                         to_seconds(simulator_.get_time() + duration));
  simulator_.schedule(duration, [this, undo = std::move(undo)] {
    undo();
    --active_count_;
  });
}

void FaultSchedule::schedule_restart(ClusterMember& member, Duration duration) {
  schedule_end(duration, [this, &member] {
    reserved_members_.erase(&member);
    cluster_.start(member);
  });
}

bool FaultSchedule::stop_temporarily(ClusterMember& member, bool is_power_loss, Duration duration) {
  if (!reserve_member(member)) return false;
  cluster_.crash(member, is_power_loss);
  schedule_restart(member, duration);
  return true;
}

bool FaultSchedule::crash_process(ClusterMember& member) {
  return stop_temporarily(member, false, generate_duration());
}

// The last batches miss 2 nodes, and others are down during their takeover. The second takeover then meets the
// overwrites, flushes and resolutions of the undecided blocks.
bool FaultSchedule::cause_undecided_takeovers(ClusterMember& /*member*/) {
  const size_t machine_count = cluster_.get_settings().machine_count;
  if (machine_count <= kFragmentCount || !reserved_members_.empty()) return false;
  for (size_t round = 0; round < 2; ++round) {
    size_t node_index = random_.generate_below(machine_count);
    const auto stop_nodes = [&](size_t count, DurationRange durations) {
      for (; count > 0; --count) {
        stop_temporarily(cluster_.get_node(node_index++ % machine_count), false, random_.generate_duration(durations));
      }
    };
    stop_nodes(2, {500ms, 600ms});
    simulator_.run_for(500ms);
    for (ClusterMember& gateway : cluster_.list_members(Role::kGateway)) stop_temporarily(gateway, false, 100ms);
    stop_nodes(machine_count - kWriteQuorum, {7s, 12s});
    simulator_.run_for(random_.generate_duration({7s, 13s}));
  }
  return true;
}

bool FaultSchedule::cut_power(ClusterMember& member) { return stop_temporarily(member, true, generate_duration()); }

bool FaultSchedule::crash_several(ClusterMember& member) {
  const Duration duration = generate_duration();
  for (uint64_t count = random_.generate_between(2, 5); count > 0; --count) {
    ClusterMember& node = cluster_.get_node(random_.generate_below(cluster_.get_settings().machine_count));
    stop_temporarily(node, random_.generate_bool(0.5), duration + random_.generate_duration({0s, 3s}));
  }
  stop_temporarily(member, false, generate_duration());
  return true;
}

bool FaultSchedule::crash_all(ClusterMember& /*member*/) {
  const bool is_power_loss = random_.generate_bool(0.5);
  for (ClusterMember& member : cluster_.get_members()) {
    stop_temporarily(member, is_power_loss, random_.generate_duration({1ms, 5s}));
  }
  return true;
}

// The later crashes interrupt the recovery from the first.
bool FaultSchedule::restart_repeatedly(ClusterMember& member) {
  if (!reserve_member(member)) return false;
  Duration delay{};
  for (uint64_t count = random_.generate_between(2, 4); count > 0; --count) {
    schedule_end(delay, [this, &member] {
      cluster_.crash(member, random_.generate_bool(0.5));
      cluster_.start(member);
    });
    delay += random_.generate_duration({100us, random_.generate_bool(0.5) ? 20ms : 5000ms});
  }
  schedule_restart(member, delay);
  return true;
}

bool FaultSchedule::pause_process(ClusterMember& member) {
  if (!reserve_member(member)) return false;
  member.process.pause();
  schedule_end(generate_duration(), [this, &member] {
    reserved_members_.erase(&member);
    member.process.resume();
  });
  return true;
}

bool FaultSchedule::jump_clock(ClusterMember& member) {
  member.process.jump_clock_forward(generate_duration() * random_.generate_between(1, 20));
  return true;
}

void FaultSchedule::block_links(const ClusterMember& member, bool blocks_outgoing, bool blocks_incoming,
                                const std::function<bool(const ClusterMember&)>& is_affected, Duration duration) {
  std::vector<std::pair<const SimulatedHost*, const SimulatedHost*>> links;
  for (const ClusterMember& peer : cluster_.get_members()) {
    if (&peer == &member || !is_affected(peer)) continue;
    if (blocks_outgoing) links.emplace_back(&member.process, &peer.process);
    if (blocks_incoming) links.emplace_back(&peer.process, &member.process);
  }
  for (const auto& [source, destination] : links) simulator_.get_network().block_link(*source, *destination);
  schedule_end(duration, [this, links] {
    for (const auto& [source, destination] : links) simulator_.get_network().unblock_link(*source, *destination);
  });
}

bool FaultSchedule::isolate_host(ClusterMember& member) {
  block_links(member, true, true, [](const ClusterMember& /*peer*/) { return true; }, generate_duration());
  return true;
}

bool FaultSchedule::partition_one_way(ClusterMember& member) {
  const bool is_outgoing = random_.generate_bool(0.5);
  block_links(
      member, is_outgoing, !is_outgoing, [](const ClusterMember& /*peer*/) { return true; }, generate_duration());
  return true;
}

bool FaultSchedule::partition_partially(ClusterMember& member) {
  const Role role = choose_member().role;
  const double probability = random_.generate_bool(0.5) ? 1 : 0.35;
  const auto is_affected = [&](const ClusterMember& peer) {
    return peer.role == role && random_.generate_bool(probability);
  };
  block_links(member, true, true, is_affected, generate_duration());
  return true;
}

bool FaultSchedule::split_network(ClusterMember& member) {
  std::vector<const ClusterMember*> minority{&member};
  for (const ClusterMember& peer : cluster_.get_members()) {
    if (&peer != &member && random_.generate_bool(0.3)) minority.push_back(&peer);
  }
  const Duration duration = generate_duration();
  const auto is_in_majority = [&](const ClusterMember& peer) { return std::ranges::count(minority, &peer) == 0; };
  for (const ClusterMember* minority_member : minority)
    block_links(*minority_member, true, true, is_in_majority, duration);
  return true;
}

bool FaultSchedule::delay_packets(ClusterMember& member) {
  const auto set_delays = [this, &member](Duration max_delay) {
    for (const ClusterMember& peer : cluster_.get_members()) {
      simulator_.get_network().set_link_delay(member.process, peer.process, random_.generate_duration({0s, max_delay}));
      simulator_.get_network().set_link_delay(peer.process, member.process, random_.generate_duration({0s, max_delay}));
    }
  };
  set_delays(random_.generate_bool(0.5) ? 50ms : 3000ms);
  schedule_end(generate_duration(), [set_delays] { set_delays(0s); });
  return true;
}

bool FaultSchedule::reset_connections(ClusterMember& member) {
  simulator_.get_network().reset_connections(member.process);
  return true;
}

bool FaultSchedule::inject_metadata_errors(ClusterMember& member) {
  SimulatedMetadataStore& metadata = cluster_.get_metadata();
  if (member.role == Role::kController) {
    metadata.set_reachable(member.process, false);
    schedule_end(generate_duration(), [&metadata, &member] { metadata.set_reachable(member.process, true); });
    return true;
  }
  static constexpr std::array<MetadataFaults, 3> kFaults{{
      {.is_unavailable = true},
      {.lost_request_probability = 0.05, .lost_response_probability = 0.1, .delayed_commit_probability = 0.1},
      {.extra_latency = 300ms},
  }};
  metadata.set_faults(random_.choose_element(kFaults));
  schedule_end(generate_duration(), [&metadata] { metadata.set_faults({}); });
  return true;
}

// The controllers restart on an old state and have to refuse it. The operator then restores the current state.
bool FaultSchedule::roll_back_metadata(ClusterMember& /*member*/) {
  if (active_count_ > 0) return false;
  const auto restart_controllers = [this](const SimulatedMetadataStore::Snapshot& state) {
    for (ClusterMember& controller : cluster_.list_members(Role::kController)) cluster_.crash(controller);
    // Commits that are in flight belong to the replaced state.
    simulator_.run_for(SimulatedMetadataStore::kMaxCommitDelay);
    SimulatedMetadataStore::Snapshot replaced_state = cluster_.get_metadata().take_snapshot();
    cluster_.get_metadata().restore_snapshot(state);
    cluster_.start_all();
    return replaced_state;
  };
  const SimulatedMetadataStore::Snapshot current_state = restart_controllers(metadata_snapshot_);
  simulator_.run_for(generate_duration());
  restart_controllers(current_state);
  return true;
}

// Other faults continue, so they interrupt the recovery. Half of the time the controllers keep running.
bool FaultSchedule::lose_metadata(ClusterMember& member) {
  if (std::exchange(is_recovering_metadata_, true)) return false;
  damage_metadata(cluster_, metadata_snapshot_);
  if (random_.generate_bool(0.25)) {
    crash_all(member);
  } else if (random_.generate_bool(1.0 / 3)) {
    for (ClusterMember& controller : cluster_.list_members(Role::kController)) stop_temporarily(controller, false, 1s);
  }
  ++active_count_;
  cluster_.get_admin().spawn([this]() -> Task<> {
    co_await sleep_for(generate_duration());
    const Result<> result = co_await run_recover_command(cluster_, kMetadataRecoveryTimeout);
    if (!result) cluster_.report_violation(result.error().message);
    is_recovering_metadata_ = false;
    --active_count_;
  });
  return true;
}

bool FaultSchedule::set_disk_faults(ClusterMember& member, DiskFaults faults, bool needs_restart) {
  if (member.role != Role::kNode || !reserve_member(member)) return false;
  SimulatedDisk& disk = SimulatedCluster::get_disk(member, choose_disk_index());
  disk.set_faults(faults);
  schedule_end(generate_duration(), [this, &member, &disk, needs_restart] {
    disk.set_faults({});
    if (!needs_restart) return schedule_restart(member, 0s);
    schedule_end(random_.generate_bool(0.5) ? Duration::zero() : random_.generate_duration({5s, 10s}), [this, &member] {
      cluster_.crash(member);
      schedule_restart(member, 0s);
    });
  });
  return true;
}

bool FaultSchedule::restart_with_late_device(ClusterMember& member) {
  if (!set_disk_faults(member, {.is_missing = true}, false)) return false;
  cluster_.crash(member, true);
  cluster_.start(member);
  return true;
}

bool FaultSchedule::rename_node(ClusterMember& member) {
  if (member.role != Role::kNode || !crash_process(member)) return false;
  ++member.rename_count;
  return true;
}

bool FaultSchedule::hang_disk(ClusterMember& member) { return set_disk_faults(member, {.is_hung = true}, false); }

// A rollback could restore the filler data, so data_loss_nodes_ are left out.
bool FaultSchedule::fill_disk(ClusterMember& member) {
  if (member.role != Role::kNode || std::ranges::count(data_loss_nodes_, &member) != 0) return false;
  const Duration duration = generate_duration() / 2;
  if (!filler_.start_filling(member, duration)) return false;
  schedule_end(2 * duration, [] {});
  return true;
}

// The node may open the disk again by itself, but gives up after some failures. So the operator restarts it in the end.
bool FaultSchedule::fail_disk_temporarily(ClusterMember& member) {
  static constexpr std::array<DiskFaults, 3> kFaults{
      {{.read_error_probability = 0.3}, {.write_error_probability = 0.1}, {.is_missing = true}}};
  return set_disk_faults(member, random_.choose_element(kFaults), true);
}

bool FaultSchedule::fail_disk_permanently(ClusterMember& /*member*/) {
  ClusterMember& node = choose_data_loss_node();
  if (!reserve_member(node)) return false;
  const size_t disk_index = choose_disk_index();
  SimulatedDisk& disk = SimulatedCluster::get_disk(node, disk_index);
  cluster_.get_admin().get_logger().info("disk_destroyed node={} disk_index={}", node.process.name, disk_index);
  if (random_.generate_bool(0.3)) {
    disk.truncate(kBlockBytes * random_.generate_below(disk.get_size_bytes() / kBlockBytes));
  } else {
    disk.set_faults({.read_error_probability = 1, .write_error_probability = 1});
  }
  schedule_end(generate_duration(), [this, &node, disk_index] {
    cluster_.replace_disk(node, disk_index);
    schedule_restart(node, 0s);
  });
  return true;
}

bool FaultSchedule::flip_bits(ClusterMember& /*member*/) { return damage_blocks(&SimulatedDisk::flip_random_bit, 50); }

bool FaultSchedule::make_sectors_unreadable(ClusterMember& /*member*/) {
  return damage_blocks(&SimulatedDisk::make_random_block_unreadable, 20);
}

bool FaultSchedule::damage_blocks(void (SimulatedDisk::*damage_block)(), uint64_t max_count) {
  const ClusterMember& node = choose_data_loss_node();
  cluster_.get_admin().get_logger().info("blocks_damaged node={}", node.process.name);
  const size_t disk_index = choose_disk_index();
  // The disk may yet move to the other machine.
  corrupt_disks_.insert({{0, disk_index}, {1, disk_index}});
  SimulatedDisk& disk = SimulatedCluster::get_disk(node, disk_index);
  for (uint64_t count = random_.generate_between(1, max_count); count > 0; --count) (disk.*damage_block)();
  return true;
}

bool FaultSchedule::erase_disk(ClusterMember& /*member*/) {
  ClusterMember& node = choose_data_loss_node();
  if (!stop_temporarily(node, true, generate_duration())) return false;
  cluster_.replace_disk(node, choose_disk_index());
  return true;
}

bool FaultSchedule::move_disks(ClusterMember& /*member*/) {
  const auto [first, second] = data_loss_nodes_;
  if (reserved_members_.contains(first) || reserved_members_.contains(second)) return false;
  stop_temporarily(*first, true, generate_duration());
  stop_temporarily(*second, true, generate_duration());
  cluster_.swap_disks(*first, *second);
  has_moved_disks_ = true;
  return true;
}

}  // namespace strew
