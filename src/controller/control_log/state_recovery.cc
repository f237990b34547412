#include "controller/control_log/state_recovery.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "controller/control_log/history_check.h"
#include "controller/control_log/record_stream.h"
#include "controller/keys/token_table.h"
#include "controller/store/version_1_check.h"
#include "protocol/control_epoch.h"
#include "protocol/control_lineage.h"
#include "protocol/control_log.h"
#include "protocol/control_log_methods.h"
#include "runtime/task_scope.h"

namespace strew {
namespace {

// Every running node sends two heartbeats in this time.
constexpr Duration kDiscoveryPeriod = 1200ms;
static_assert(kDiscoveryPeriod > kLiveLeaderTimeout, "the term that has just ended is no live leader");
// It exceeds the time for which a node observes a copied or moved disk before it opens it.
constexpr Duration kDiskLoadTimeout = 10s;
constexpr Duration kStatusTimeout = 3s;
constexpr Duration kSegmentReadTimeout = 20s;

class StateRecovery {
 public:
  StateRecovery(Runtime& runtime, RpcClient& rpc, NodeDirectory& directory, LeaderStore& store, bool is_forced)
      : runtime_(runtime), rpc_(rpc), directory_(directory), store_(store), is_forced_(is_forced) {}

  Task<Result<>> run() {
    runtime_.count_event("control_recovery.discovery_started");
    co_await wait_for_node_reports();
    CO_RETURN_IF_ERROR(find_copies());
    // The first pass changes nothing, so that a refused recovery disturbs no leader.
    co_await open_copies(std::nullopt);
    CO_RETURN_IF_ERROR(check_copies());
    runtime_.count_event("control_recovery.holders_checked");

    // After a pause, another controller may lead on a current state. It replaces the writers of the first pass, on
    // which the fence is conditional, and removes the fence from a holder that it reaches too late.
    CO_RETURN_IF_ERROR(co_await store_.confirm_election());
    wire::ControlWriter writer;
    writer.set_term((get_control_epoch(get_max_term()) + 1) * kControlEpochStride);
    writer.set_id(runtime_.generate_random());
    writer.set_history_id(writer.id());
    writer.set_max_fenced_term(get_max_term());
    co_await open_copies(writer);
    CO_RETURN_IF_ERROR(check_copies());
    runtime_.count_event("control_recovery.holders_fenced");

    const wire::ControlPosition source = get_source_position();
    StateImage image;
    if (is_etcd_newest()) {
      image = store_.get_state().image;
      if (source.term() == 0) CO_RETURN_IF_ERROR(mark_version_1_volumes(image));
    } else {
      CO_ASSIGN_OR_RETURN(image, co_await read_newest_state());
    }
    runtime_.count_event("control_recovery.state_read");
    const wire::ControlHolders holders = read_holders(image);
    if (is_forced_ && !has_quorum(holders)) invalidate_tokens(image);
    CO_RETURN_IF_ERROR(preserve_active_version(image));
    // Without a quorum, the next leader could neither verify its state nor replace the holders.
    if (!has_quorum(holders)) image.set_value(make_state_key(kHoldersKey), std::nullopt);
    wire::ControlLineage lineage = read_lineage(image);
    add_recovery(lineage, writer, source);
    image.set_value(make_state_key(kLineageKey), encode_stored_value(lineage));
    CO_RETURN_IF_ERROR(co_await record_unconfirmed_addresses(image, holders));
    CO_RETURN_IF_ERROR(co_await store_.replace_state(image, source, writer.term()));
    runtime_.count_event("control_recovery.completed");
    runtime_.get_logger().warn("control_state_recovered epoch={} control_version={} key_count={} holder_count={}",
                               get_control_epoch(writer.term()), source.version(), image.get_values().size(),
                               copies_.size());
    co_return {};
  }

 private:
  Task<> wait_for_node_reports() {
    const TimePoint deadline = runtime_.now() + kDiskLoadTimeout;
    const auto has_loading_disk = [](const auto& entry) { return entry.second.has_loading_disk; };
    do {
      co_await sleep_for(kDiscoveryPeriod);
    } while (runtime_.now() < deadline && std::ranges::any_of(directory_.list_nodes(), has_loading_disk));
  }

  // The holders may lack a finalization that etcd has. Nodes and gateways may have acted on it.
  Result<> preserve_active_version(StateImage& image) const {
    stored::Cluster cluster = read_cluster(image);
    const stored::Cluster etcd_cluster = read_cluster(store_.get_state().image);
    if (etcd_cluster.id() == cluster.id() && etcd_cluster.active_version() > cluster.active_version()) {
      runtime_.count_event("control_recovery.active_version_preserved");
      cluster.set_active_version(etcd_cluster.active_version());
      image.set_value(make_state_key(kClusterIdKey), encode_stored_value(cluster));
    }
    return check_controller_version(runtime_, std::max(cluster.active_version(), kFirstClusterVersion));
  }

  // Copies of the disks are opened by other processes than those of the state. So if the state's own processes have
  // stored the fence on a read quorum, no original continues beside this recovery.
  bool has_fenced_original(const wire::ControlHolders& holders, std::span<const stored::Machine> machines) {
    const auto& nodes = directory_.list_nodes();
    std::set<std::string_view> original_addresses;
    for (const stored::Machine& machine : machines) {
      const auto node = nodes.find(machine.address());
      if (node != nodes.end() && node->second.start_id == machine.start_id()) original_addresses.insert(node->first);
    }
    return is_read_quorum(holders, [&](const std::string& disk) {
      return std::ranges::any_of(copies_, [&](const HolderCopy& copy) {
        return copy.disk == disk && original_addresses.contains(copy.address);
      });
    });
  }

  // It is one key, so that a forced recovery from etcd stays one transaction. An earlier leader would not restore them.
  Task<Result<>> record_unconfirmed_addresses(StateImage& image, const wire::ControlHolders& holders) {
    if (read_cluster(image).active_version() < kSecondClusterVersion) co_return {};
    CO_ASSIGN_OR_RETURN(const auto machines, co_await decode_records<stored::Machine>(image, kMachinePrefix));
    if (has_fenced_original(holders, machines)) co_return {};
    CO_ASSIGN_OR_RETURN(const auto journals, co_await decode_records<wire::JournalRecord>(image, kJournalPrefix));
    const auto& nodes = directory_.list_nodes();
    stored::UnconfirmedAddresses unconfirmed;
    for (const stored::Machine& machine : machines) {
      if (!nodes.contains(machine.address())) unconfirmed.add_machines(machine.id());
    }
    for (const wire::JournalRecord& journal : journals) {
      if (!directory_.has_gateway_reported(journal.id())) unconfirmed.add_journals(journal.id());
    }
    image.set_value(make_state_key(kUnconfirmedAddressesKey), encode_stored_value(unconfirmed));
    co_return {};
  }

  // Chooses the cluster that most nodes belong to.
  Result<> find_copies() {
    std::map<std::string, size_t> node_counts;
    for (const auto& [address, node] : directory_.list_nodes()) {
      if (!node.cluster_id.empty()) ++node_counts[node.cluster_id];
    }
    if (node_counts.empty()) return make_error(ErrorCode::kConflict, "no node with data has reported: start the nodes");
    cluster_id_ = std::ranges::max_element(node_counts, {}, [](const auto& entry) { return entry.second; })->first;
    const std::string stored_id = read_cluster(store_.get_state().image).id();
    if (!stored_id.empty() && stored_id != cluster_id_ && !store_.get_holders().disks().empty()) {
      return make_error(ErrorCode::kConflict, "etcd holds cluster {}, but the nodes belong to {}: use an empty etcd",
                        absl::BytesToHexString(stored_id), absl::BytesToHexString(cluster_id_));
    }
    for (const auto& [address, node] : directory_.list_nodes()) {
      if (node.cluster_id != cluster_id_) continue;
      for (const std::string& disk : node.control_log_disks) copies_.push_back({address, disk});
    }
    return {};
  }

  // Keeps the copies that have a whole state and accept the writer, the newest first.
  Task<> open_copies(std::optional<wire::ControlWriter> writer) {
    TaskScope scope(runtime_);
    for (HolderCopy& copy : copies_) {
      scope.spawn([&]() -> Task<> {
        wire::OpenControlLogRequest request;
        request.set_disk(copy.disk);
        if (writer) {
          *request.mutable_writer() = *writer;
          *request.mutable_expected_writer() = copy.status.writer();
          request.mutable_max_position()->set_term(writer->term());
        }
        const auto reply = co_await rpc_.call(kOpenControlLog, copy.address, request, {.timeout = kStatusTimeout});
        copy.status = reply ? reply->body : wire::ControlLogStatus();
      });
    }
    co_await scope.join();
    std::erase_if(copies_, [&](const HolderCopy& copy) {
      return !copy.status.has_position() || (writer && copy.status.session() == 0);
    });
    std::ranges::stable_sort(copies_, [](const HolderCopy& first, const HolderCopy& second) {
      return is_before(second.status.position(), first.status.position());
    });
  }

  bool is_etcd_newest() const {
    return is_forced_ && store_.is_state_intact() && read_cluster(store_.get_state().image).id() == cluster_id_ &&
           (copies_.empty() || is_before(copies_.front().status.position(), store_.get_position()));
  }

  wire::ControlLogStatus get_source_status() const {
    if (!is_etcd_newest()) return copies_.front().status;
    wire::ControlLogStatus status;
    *status.mutable_position() = store_.get_position();
    *status.mutable_holders() = store_.get_holders();
    *status.mutable_lineage() = read_lineage(store_.get_state().image);
    return status;
  }

  wire::ControlPosition get_source_position() const {
    return is_etcd_newest() ? store_.get_position() : copies_.front().status.position();
  }

  bool has_copy(const std::string& disk) const { return std::ranges::count(copies_, disk, &HolderCopy::disk) != 0; }

  bool has_quorum(const wire::ControlHolders& holders) const {
    return is_read_quorum(holders, std::bind_front(&StateRecovery::has_copy, this));
  }

  Result<> check_copies() {
    if (copies_.empty() && !is_etcd_newest()) {
      return make_error(ErrorCode::kConflict, "no running node has a copy of the control state: start the nodes");
    }
    for (const HolderCopy& copy : copies_) {
      if (!copy.status.has_live_leader()) continue;
      return make_error(ErrorCode::kConflict, "the node at {} follows a live leader of term {}: stop the other etcd",
                        copy.address, copy.status.writer().term());
    }
    RETURN_IF_ERROR(check_single_history(get_source_status(), copies_));
    if (!is_forced_ && !has_quorum(copies_.front().status.holders())) {
      const std::set<std::string> disks = list_holder_disks(copies_.front().status.holders());
      return make_error(ErrorCode::kConflict,
                        "only {} of the {} holders of control version {} are running and intact, so a later version "
                        "may exist: start the other nodes, or use --force if they will not return",
                        std::ranges::count_if(disks, std::bind_front(&StateRecovery::has_copy, this)), disks.size(),
                        get_source_position().version());
    }
    for (const HolderCopy& copy : copies_)
      RETURN_IF_ERROR(check_node_version(copy.address, copy.status.node_version()));
    for (const auto& [address, node] : directory_.list_nodes()) {
      if (node.cluster_id == cluster_id_) RETURN_IF_ERROR(check_node_version(node.machine_name, node.control_version));
    }
    return {};
  }

  // A state that lacks a change on which a node has acted would reuse IDs, and have live data swept.
  Result<> check_node_version(const std::string& node_name, uint64_t node_version) const {
    if (node_version <= get_source_position().version()) return {};
    return make_error(ErrorCode::kConflict,
                      "node {} has seen control version {}, but the newest copy has {}: start the other nodes",
                      node_name, node_version, get_source_position().version());
  }

  uint64_t get_max_term() const {
    uint64_t term = store_.get_term();
    for (const HolderCopy& copy : copies_) term = std::max(term, copy.status.writer().term());
    return term;
  }

  Task<Result<StateImage>> read_newest_state() {
    Result<StateImage> image;
    for (const HolderCopy& copy : copies_) {
      if (!is_same_position(copy.status.position(), copies_.front().status.position())) break;
      image = co_await read_copy(copy);
      if (image) break;
      runtime_.get_logger().warn("control_log_unreadable address={} cause={:?}", copy.address, image.error().message);
    }
    co_return image;
  }

  Task<Result<StateImage>> read_copy(const HolderCopy& copy) {
    wire::ReadControlLogRequest request;
    request.set_disk(copy.disk);
    request.set_session(copy.status.session());
    RecordReplay replay;
    for (bool has_more = true; has_more; request.set_segment_index(request.segment_index() + 1)) {
      CO_ASSIGN_OR_RETURN(auto page,
                          co_await rpc_.call(kReadControlLog, copy.address, request, {.timeout = kSegmentReadTimeout}));
      for (wire::ControlRecord& record : *page.body.mutable_records()) replay.apply_record(std::move(record));
      has_more = page.body.has_more();
    }
    co_return replay.take_image(copy.status.position());
  }

  Runtime& runtime_;
  RpcClient& rpc_;
  NodeDirectory& directory_;
  LeaderStore& store_;
  bool is_forced_;
  std::string cluster_id_;
  std::vector<HolderCopy> copies_;
};

}  // namespace

Task<Result<>> recover_control_state(Runtime& runtime, RpcClient& rpc, NodeDirectory& directory, LeaderStore& store,
                                     bool is_forced) {
  StateRecovery recovery(runtime, rpc, directory, store, is_forced);
  co_return co_await recovery.run();
}

}  // namespace strew
