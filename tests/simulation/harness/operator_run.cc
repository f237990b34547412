#include "tests/simulation/harness/operator_run.h"

#include "tests/simulation/harness/command_sender.h"
#include "tests/simulation/harness/loss_workload.h"
#include "tests/simulation/harness/stripe_corruptor.h"

namespace strew {
namespace {

using Json = nlohmann::json;

constexpr size_t kCommandCount = 12;
constexpr Duration kQueryTimeout = 60s;
// Longer than an audit, a rewrite and a sweep of all disks, with the small settings.
constexpr Duration kMaintenanceDuration = 60s;

enum class CommandKind : uint8_t {
  kRollback,
  kForcedRollback,
  kFence,
  kLimit,
  kSnapshot,
  kSnapshotDeletion,
  kDeletion
};

ClusterSettings generate_operator_settings(SeededRandom& random, bool is_logging_enabled) {
  ClusterSettings settings;
  settings.machine_count = random.generate_between(12, 14);
  settings.volume_count = 2;
  settings.volume_bytes = kMiB;
  settings.gateway.read_timeout = 1s;  // Each read of a lost index page takes this long.
  settings.gateway.volume.journal.max_low_rate_data_bytes = JournalSettings().max_low_rate_data_bytes;
  settings.simulator.is_logging_enabled = is_logging_enabled;
  return settings;
}

struct VolumeModel {
  ExpectedVolume content;
  std::vector<ExpectedBlock> snapshot_blocks;  // Of its snapshot "golden".
  Json description;
};

class OperatorRun {
 public:
  OperatorRun(uint64_t seed, bool is_logging_enabled)
      : random_(seed), cluster_(seed, generate_operator_settings(random_, is_logging_enabled)) {}

  Simulator& get_simulator() { return cluster_.get_simulator(); }

  Result<> run() {
    RETURN_IF_ERROR(workload_.start());
    for (size_t index = 0; index < volumes_.size(); ++index) {
      volumes_[index].content.volume = cluster_.get_volumes()[index];
      RETURN_IF_ERROR(fill_new_volume(volumes_[index]));
    }
    for (size_t count = 1; count <= kCommandCount; ++count) {
      RETURN_IF_ERROR(run_command(volumes_[random_.generate_below(volumes_.size())]));
      sender_.resume_servers(count == kCommandCount ? 1 : 0.6);
      get_simulator().run_for(3s);
      for (VolumeModel& volume : volumes_) RETURN_IF_ERROR(check_volume(volume));
      while (!trash_.empty() && (count == kCommandCount || random_.generate_bool(0.3)))
        RETURN_IF_ERROR(restore_oldest_volume());
    }
    ASSIGN_OR_RETURN(std::vector<ExpectedVolume> exports, create_clones_and_lose_chunks());
    return accept_losses(exports);
  }

 private:
  Result<Json> query_api(const std::string& path) {
    Json reply;
    const auto send_query = [&]() -> Result<> {
      ASSIGN_OR_RETURN(reply, cluster_.call_api("GET", path));
      return {};
    };
    RETURN_IF_ERROR(cluster_.wait_until(send_query, kQueryTimeout));
    return reply;
  }

  Result<Json> describe_volume(const std::string& name) {
    ASSIGN_OR_RETURN(const Json volume, query_api("/v1/volumes/" + name));
    ASSIGN_OR_RETURN(Json snapshots, query_api("/v1/snapshots/" + name));
    for (Json& snapshot : snapshots) snapshot.erase("volume");  // A rename changes it.
    return Json{
        {"export_name", volume.at("export_name")}, {"limit", volume.at("iops_limit")}, {"snapshots", snapshots}};
  }

  Result<> update_description(VolumeModel& volume) {
    ASSIGN_OR_RETURN(volume.description, describe_volume(volume.content.volume.name));
    volume.content.volume.export_name = volume.description.at("export_name");
    return {};
  }

  Result<> check_volume(VolumeModel& volume) {
    ASSIGN_OR_RETURN(const Json description, describe_volume(volume.content.volume.name));
    if (description == volume.description) return workload_.check_content(volume.content);
    return make_error(ErrorCode::kCorrupt, "{} has become {} without a command", volume.description.dump(),
                      description.dump());
  }

  Result<> fill_new_volume(VolumeModel& volume) {
    volume.content.blocks.assign(cluster_.get_settings().volume_bytes / kBlockBytes, {});
    RETURN_IF_ERROR(update_description(volume));
    RETURN_IF_ERROR(workload_.write_randomly(volume.content, random_.generate_between(5, 60)));
    get_simulator().run_for(random_.generate_duration({0s, 5s}));
    RETURN_IF_ERROR(
        sender_.send_until_answered({"POST", "/v1/snapshots/" + volume.content.volume.name, {{"name", "golden"}}}));
    volume.snapshot_blocks = volume.content.blocks;
    RETURN_IF_ERROR(workload_.write_randomly(volume.content, 1));
    return update_description(volume);
  }

  OperatorCommand make_command(CommandKind kind, const std::string& name) const {
    switch (kind) {
      case CommandKind::kRollback:
      case CommandKind::kForcedRollback:
        return {
            "POST", "/v1/snapshots/" + name + "/golden/rollback", {{"force", kind == CommandKind::kForcedRollback}}};
      case CommandKind::kFence:
        return {"POST", "/v1/volumes/" + name + "/fence"};
      case CommandKind::kLimit:
        return {"PATCH", "/v1/volumes/" + name, {{"iops_limit", iops_limit_}}};
      case CommandKind::kSnapshot:
        return {"POST", "/v1/snapshots/" + name, {{"name", "extra"}}};
      case CommandKind::kSnapshotDeletion:
        return {"DELETE", "/v1/snapshots/" + name + "/extra"};
      case CommandKind::kDeletion:
        return {"DELETE", "/v1/volumes/" + name, {{"force", true}}};
    }
    std::unreachable();
  }

  Result<> swap_names() {
    std::string& first = volumes_[0].content.volume.name;
    std::string& second = volumes_[1].content.volume.name;
    const std::string spare = "spare";
    for (const auto& [from, to] : {std::pair(first, spare), std::pair(second, first), std::pair(spare, second)}) {
      RETURN_IF_ERROR(sender_.send_until_answered({"POST", "/v1/volumes/" + from + "/rename", {{"name", to}}}));
    }
    first.swap(second);
    cluster_.get_admin().count_event("operator.names_swapped");
    return {};
  }

  // Runs a random command until the operator knows its outcome. A client then writes to the volume.
  Result<> run_command(VolumeModel& volume) {
    const auto kind = static_cast<CommandKind>(random_.generate_below(std::to_underlying(CommandKind::kDeletion) + 1));
    const std::string& name = volume.content.volume.name;
    ++iops_limit_;
    Result<> swapped;
    const auto race = [&] { return swapped = random_.generate_bool(0.3) ? swap_names() : Result<>(); };
    if (!sender_.send_with_pauses(make_command(kind, name), race)) {
      RETURN_IF_ERROR(swapped);
      const Result<> repeated = sender_.send_until_answered(make_command(kind, name));
      const bool is_deletion = kind == CommandKind::kDeletion || kind == CommandKind::kSnapshotDeletion;
      if (!has_error(repeated, is_deletion ? ErrorCode::kNotFound : ErrorCode::kAlreadyExists))
        RETURN_IF_ERROR(repeated);
    }
    if (kind == CommandKind::kDeletion) {
      ASSIGN_OR_RETURN(const Json entries, query_api("/v1/trash"));
      if (entries.size() != trash_.size() + 1)
        return make_error(ErrorCode::kCorrupt, "the trash has {}", entries.dump());
      trash_.emplace_back(entries.back().at("entry"), volume);
      const Json body = {{"name", name}, {"size_bytes", cluster_.get_settings().volume_bytes}};
      RETURN_IF_ERROR(sender_.send_until_answered({"POST", "/v1/volumes", body}));
      return fill_new_volume(volume);
    }
    if (kind == CommandKind::kRollback || kind == CommandKind::kForcedRollback)
      volume.content.blocks = volume.snapshot_blocks;
    RETURN_IF_ERROR(update_description(volume));
    return workload_.write_randomly(volume.content, random_.generate_between(1, 4));
  }

  // Its name has been reused. It checks the volume and its snapshot, and then deletes them for good.
  Result<> restore_oldest_volume() {
    auto [entry, volume] = std::move(trash_.front());
    trash_.pop_front();
    TestVolume& names = volume.content.volume;
    names.name = fmt::format("restored{}", ++restored_count_);
    const OperatorCommand restoration{"POST", "/v1/trash/" + entry + "/restore", {{"name", names.name}}};
    if (!sender_.send_with_pauses(restoration, [] { return Result<>(); })) {
      const Result<> repeated = sender_.send_until_answered(restoration);
      if (!has_error(repeated, ErrorCode::kNotFound)) RETURN_IF_ERROR(repeated);
    }
    const Json previous = volume.description;
    RETURN_IF_ERROR(update_description(volume));
    if (previous.at("export_name") == names.export_name || previous.at("limit") != volume.description.at("limit") ||
        previous.at("snapshots").size() != volume.description.at("snapshots").size()) {
      return make_error(ErrorCode::kCorrupt, "{} was restored as {}", previous.dump(), volume.description.dump());
    }
    RETURN_IF_ERROR(workload_.check_content(volume.content));
    ExpectedVolume snapshot{{.name = names.name + "@golden", .export_name = names.export_name + "@golden"},
                            volume.snapshot_blocks};
    RETURN_IF_ERROR(workload_.check_content(snapshot));
    const Result<> deleted =
        sender_.send_until_answered({"DELETE", "/v1/volumes/" + names.name, {{"force", true}, {"permanent", true}}});
    return has_error(deleted, ErrorCode::kNotFound) ? Result<>() : deleted;
  }

  void corrupt_chunks(const std::set<ChunkId>& ids) {
    const double data_probability = std::array{0.0, 0.3, 1.0}[random_.generate_below(3)];
    const double index_probability = std::array{0.0, 0.3, 1.0}[random_.generate_below(3)];
    for (const ChunkId& id : ids) {
      const bool is_index = get_block_tag(corruptor_.decrypt_fragment(id, 0).span()) == 0;
      if (!random_.generate_bool(is_index ? index_probability : data_probability)) continue;
      const size_t count =
          is_index ? kFragmentCount : random_.generate_between(kParityFragmentCount + 1, kDataFragmentCount);
      FragmentSet indexes;
      while (indexes.count() < count) indexes.set(random_.generate_below(kFragmentCount));
      corruptor_.corrupt_chunk(id, indexes);
    }
  }

  // Returns the volumes, their snapshots and their clones. Only chunks from before the clones are lost.
  Result<std::vector<ExpectedVolume>> create_clones_and_lose_chunks() {
    const auto chunk_ids = std::views::keys(corruptor_.get_chunks());
    const std::set<ChunkId> earlier_chunks(chunk_ids.begin(), chunk_ids.end());
    std::vector<ExpectedVolume> exports;
    for (VolumeModel& volume : volumes_) {
      const TestVolume& names = volume.content.volume;
      RETURN_IF_ERROR(workload_.write_randomly(volume.content, random_.generate_below(60)));
      exports.push_back(volume.content);
      exports.push_back(
          {{.name = names.name + "@golden", .export_name = names.export_name + "@golden"}, volume.snapshot_blocks});
      if (random_.generate_bool(0.3)) continue;
      VolumeModel clone{{{.name = names.name + "-clone"}, volume.snapshot_blocks}};
      RETURN_IF_ERROR(sender_.send_until_answered(
          {"POST", "/v1/snapshots/" + names.name + "/golden/clones", {{"name", clone.content.volume.name}}}));
      RETURN_IF_ERROR(update_description(clone));
      RETURN_IF_ERROR(workload_.write_randomly(clone.content, random_.generate_below(40)));
      exports.push_back(clone.content);
    }
    get_simulator().run_for(random_.generate_duration({0s, 30s}));
    corrupt_chunks(earlier_chunks);
    return exports;
  }

  // After the restart no cache hides a loss.
  Result<> restart_gateways_and_check(std::vector<ExpectedVolume>& exports) {
    for (ClusterMember& gateway : cluster_.list_members(ClusterMember::Role::kGateway)) cluster_.crash(gateway);
    cluster_.start_all();
    get_simulator().run_for(10s);
    for (ExpectedVolume& expected : exports) RETURN_IF_ERROR(workload_.check_content(expected));
    return {};
  }

  Result<> accept_losses(std::vector<ExpectedVolume>& exports) {
    auto blocks = exports | std::views::transform(&ExpectedVolume::blocks) | std::views::join;
    for (ExpectedBlock& block : blocks) block.may_be_lost = true;
    RETURN_IF_ERROR(restart_gateways_and_check(exports));
    for (ExpectedBlock& block : blocks) block.may_be_lost = block.was_unreadable;
    get_simulator().run_for(kMaintenanceDuration);

    ClusterMember& node = cluster_.get_node(random_.generate_below(cluster_.get_settings().machine_count));
    if (random_.generate_bool(0.4)) {
      node.process.pause();
    } else if (random_.generate_bool(0.5)) {
      cluster_.crash(node);
    }
    get_simulator().run_for(random_.generate_duration({0s, 5s}));
    const std::string path =
        random_.generate_bool(0.7) ? "/v1/losses" : "/v1/losses/" + volumes_[0].content.volume.name;
    if (!sender_.send_with_pauses({"DELETE", path}, [] { return Result<>(); })) {
      RETURN_IF_ERROR(sender_.send_until_answered({"DELETE", path}));
    }
    for (const VolumeModel& volume : volumes_) {
      if (volume.description.at("snapshots").size() == 1) continue;
      RETURN_IF_ERROR(
          sender_.send_until_answered(make_command(CommandKind::kSnapshotDeletion, volume.content.volume.name)));
    }
    sender_.resume_servers(1);
    get_simulator().run_for(kMaintenanceDuration);
    node.process.resume();
    cluster_.start_all();
    get_simulator().run_for(kMaintenanceDuration);
    return restart_gateways_and_check(exports);
  }

  SeededRandom random_;
  SimulatedCluster cluster_;
  StripeCorruptor corruptor_{cluster_};
  LossWorkload workload_{cluster_, random_};
  CommandSender sender_{cluster_, random_};
  std::array<VolumeModel, 2> volumes_;
  std::deque<std::pair<std::string, VolumeModel>> trash_;  // With their entries.
  size_t restored_count_ = 0;
  uint64_t iops_limit_ = 100'000;
};

}  // namespace

RunReport run_operator_simulation(uint64_t seed, const RandomRunSettings& settings) {
  OperatorRun run(seed, settings.is_logging_enabled);
  return make_run_report(run.run(), run.get_simulator());
}

}  // namespace strew
