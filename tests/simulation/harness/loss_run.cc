#include "tests/simulation/harness/loss_run.h"

#include "chunk/codec/fragment_format.h"
#include "tests/simulation/harness/loss_workload.h"
#include "tests/simulation/harness/recovery_checks.h"
#include "tests/simulation/harness/stripe_corruptor.h"

namespace strew {
namespace {

constexpr size_t kRoundCount = 2;
constexpr size_t kMinDestroyedCount = kParityFragmentCount + 1;
constexpr Duration kRecoveryTimeout = 300s;
// Longer than a sweep of all disks, with the small settings.
constexpr Duration kSweepDuration = 25s;

ClusterSettings generate_cluster_settings(SeededRandom& random, bool is_logging_enabled) {
  ClusterSettings settings;
  settings.machine_count = random.generate_between(12, 16);
  settings.controller_count = 1;
  settings.gateway_count = random.generate_between(1, 2);
  settings.volume_count = 2;
  settings.volume_bytes = kMiB;
  settings.gateway.read_timeout = 1s;  // Each read of a lost index page takes this long.
  settings.gateway.chunk_client.code = random.generate_bool(0.75) ? Code::kClay : Code::kReedSolomon;
  if (settings.machine_count % 2 == 0) {
    settings.gateway.volume.journal.max_low_rate_data_bytes = JournalSettings().max_low_rate_data_bytes;
  }
  settings.controller.placement.scrub_period = 40s;  // Finds the corruption that no read meets.
  settings.simulator.is_logging_enabled = is_logging_enabled;
  return settings;
}

uint64_t count_unreadable_bytes(const ExpectedVolume& expected) {
  return std::ranges::count_if(expected.blocks, &ExpectedBlock::was_unreadable) * kBlockBytes;
}

class LossRun {
 public:
  LossRun(uint64_t seed, bool is_logging_enabled)
      : random_(seed), cluster_(seed, generate_cluster_settings(random_, is_logging_enabled)) {}

  Simulator& get_simulator() { return cluster_.get_simulator(); }

  Result<> run() {
    RETURN_IF_ERROR(workload_.start());
    for (const TestVolume& volume : cluster_.get_volumes()) {
      volumes_.push_back({volume, std::vector<ExpectedBlock>(cluster_.get_settings().volume_bytes / kBlockBytes)});
    }
    for (size_t round = 0; round < kRoundCount; ++round) {
      RETURN_IF_ERROR(write_volumes());
      RETURN_IF_ERROR(inject_losses());
      for (ExpectedVolume& volume : volumes_) RETURN_IF_ERROR(check_containment(volume));
      for (ExpectedVolume& snapshot : std::exchange(snapshots_, {})) RETURN_IF_ERROR(check_snapshot(snapshot));
      RETURN_IF_ERROR(recover_cluster());
    }
    return cluster_.wait_until([this] { return check_no_leaked_space(cluster_); }, kRecoveryTimeout, 5s);
  }

 private:
  void count_event(std::string_view name) { cluster_.get_admin().count_event(name); }

  Result<> write_volumes() {
    for (ExpectedVolume& volume : volumes_) {
      RETURN_IF_ERROR(workload_.write_randomly(volume, random_.generate_between(5, 60)));
      if (random_.generate_bool(0.6)) continue;
      RETURN_IF_ERROR(cluster_.call_api("POST", "/v1/snapshots/" + volume.volume.name, {{"name", "snapshot"}}));
      snapshots_.push_back(volume);
    }
    for (ExpectedVolume& volume : volumes_)
      RETURN_IF_ERROR(workload_.write_randomly(volume, random_.generate_below(20)));
    get_simulator().run_for(random_.generate_below(random_.generate_bool(0.7) ? 300 : 8000) * 1ms);
    return {};
  }

  FragmentSet choose_indexes(size_t max_count) {
    const size_t count =
        random_.generate_bool(0.6) ? kMinDestroyedCount : random_.generate_between(kMinDestroyedCount, max_count);
    FragmentSet indexes;
    while (indexes.count() < count) indexes.set(random_.generate_below(kFragmentCount));
    return indexes;
  }

  void allow_loss(absl::FunctionRef<bool(VolumeId, uint32_t tag)> is_affected) {
    for (std::vector<ExpectedVolume>* list : {&volumes_, &snapshots_}) {
      for (ExpectedVolume& expected : *list) {
        for (ExpectedBlock& block : expected.blocks) block.may_be_lost |= is_affected(expected.volume.id, block.tag);
      }
    }
  }

  void allow_loss_of_blocks(Bytes data) {
    std::set<uint32_t> tags;
    for (size_t offset = 0; offset < data.size(); offset += kBlockBytes)
      tags.insert(get_block_tag(data.subspan(offset)));
    tags.erase(0);
    allow_loss([&](VolumeId /*volume*/, uint32_t tag) { return tags.contains(tag); });
  }

  void corrupt_batches(double probability) {
    for (const auto& [key, batch] : corruptor_.get_batches()) {
      if (!batch.slices.is_decodable() || !random_.generate_bool(probability) ||
          !corrupted_batches_.insert(key).second) {
        continue;
      }
      // One slice remains even of a batch that has only 10, unless it shares a sector with another corrupted slice.
      // A low-rate batch, which is sent only to 12 healthy disks, is destroyed by the loss of 10.
      const size_t max_count = batch.slices.get_header().is_low_rate ? kFragmentCount - 1 : kWriteQuorum - 1;
      if (corruptor_.corrupt_batch(key, choose_indexes(max_count))) count_event("fault.batch_destroyed");
      for (const Record& record : corruptor_.decrypt_records(key)) allow_loss_of_blocks(record.payload.span());
    }
  }

  void corrupt_chunks(double data_probability, double index_probability) {
    for (const auto& [id, fragments] : corruptor_.get_chunks()) {
      const bool is_index = get_block_tag(corruptor_.decrypt_fragment(id, 0).span()) == 0;
      if (!random_.generate_bool(is_index ? index_probability : data_probability)) continue;
      const FragmentSet indexes = choose_indexes(kFragmentCount);
      if (!corruptor_.corrupt_chunk(id, indexes)) continue;
      count_event(is_index ? "fault.index_chunk_destroyed" : "fault.data_chunk_destroyed");
      if (is_index) allow_loss([&](VolumeId volume, uint32_t /*tag*/) { return volume == id.volume; });
      for (size_t index = 0; index < kDataFragmentCount; ++index) {
        if (indexes[index]) allow_loss_of_blocks(corruptor_.decrypt_fragment(id, index).span());
      }
    }
  }

  Result<> erase_machines() {
    count_event("fault.machines_destroyed");
    std::set<size_t> indexes;
    while (indexes.size() < kMinDestroyedCount)
      indexes.insert(random_.generate_below(cluster_.get_settings().machine_count));
    for (const size_t index : indexes) cluster_.replace_disk(cluster_.get_node(index), 0);
    allow_loss([](VolumeId /*volume*/, uint32_t /*tag*/) { return true; });
    cluster_.start_all();
    get_simulator().run_for(20s);
    ASSIGN_OR_RETURN(const nlohmann::json disks, cluster_.call_api("GET", "/v1/disks"));
    for (const nlohmann::json& disk : disks) {
      if (disk.at("state") != "failed") continue;
      RETURN_IF_ERROR(cluster_.call_api("DELETE", "/v1/disks/" + disk.at("id").dump(), {{"force", true}}));
    }
    return {};
  }

  void restart_gateways() {
    for (ClusterMember& gateway : cluster_.list_members(ClusterMember::Role::kGateway)) cluster_.crash(gateway);
    cluster_.start_all();
    get_simulator().run_for(8s);
  }

  Result<> inject_losses() {
    have_gateways_survived_ = !random_.generate_bool(0.8);
    if (!have_gateways_survived_) {
      for (ClusterMember& gateway : cluster_.list_members(ClusterMember::Role::kGateway)) cluster_.crash(gateway);
      get_simulator().run_for(50ms);  // The nodes complete their writes.
    }
    for (const auto& [id, fragments] : corruptor_.get_chunks()) chunks_before_loss_.insert(id);
    const auto choose_probability = [this] { return std::array{0.0, 0.05, 0.3, 1.0}[random_.generate_below(4)]; };
    if (random_.generate_bool(0.15)) {
      RETURN_IF_ERROR(erase_machines());
    } else {
      corrupt_batches(choose_probability());
      const double index_probability = random_.generate_bool(0.5) ? choose_probability() : 0;
      corrupt_chunks(choose_probability(), index_probability);
    }
    cluster_.start_all();
    get_simulator().run_for(8s);
    return {};
  }

  // Returns null if the volume is not listed.
  Result<nlohmann::json> find_loss(const TestVolume& volume) {
    ASSIGN_OR_RETURN(const nlohmann::json losses, cluster_.call_api("GET", "/v1/losses"));
    const auto found = std::ranges::find_if(losses, [&](const auto& loss) { return loss.at("volume") == volume.name; });
    return found != losses.end() ? *found : nlohmann::json();
  }

  Result<> check_listing(const ExpectedVolume& expected) {
    ASSIGN_OR_RETURN(nlohmann::json loss, find_loss(expected.volume));
    std::vector<bool> is_listed(expected.blocks.size());
    for (const nlohmann::json& range : loss["ranges"]) {
      std::fill_n(is_listed.begin() + range.at("offset").get<ptrdiff_t>() / static_cast<ptrdiff_t>(kBlockBytes),
                  range.at("size_bytes").get<uint64_t>() / kBlockBytes, true);
    }
    if (loss["lost_bytes"] == count_unreadable_bytes(expected) &&
        std::ranges::equal(expected.blocks, is_listed, {}, &ExpectedBlock::was_unreadable,
                           [](bool flag) { return flag; })) {
      count_event("check.loss_listed");
      return {};
    }
    inexact_listing_ = std::move(is_listed);
    return make_error(ErrorCode::kConflict, "{} has {} unreadable bytes, but the API lists {}", expected.volume.name,
                      count_unreadable_bytes(expected), loss.dump());
  }

  Result<std::set<ChunkId>> list_chunks_from_before_loss(VolumeId volume) {
    ASSIGN_OR_RETURN(const nlohmann::json disks, cluster_.call_api("GET", "/v1/disks"));
    FragmentHolders holders;
    for (const nlohmann::json& disk : disks)
      RETURN_IF_ERROR(cluster_.get_admin().run(list_fragments(cluster_, disk, holders)));
    std::set<ChunkId> chunks;
    for (const auto& [id, fragments] : holders) {
      if (id.volume == volume && chunks_before_loss_.contains(id)) chunks.insert(id);
    }
    return chunks;
  }

  Result<> check_retention(ExpectedVolume& expected) {
    get_simulator().run_for(kSweepDuration);  // Garbage that was published before the loss may still be deleted.
    ASSIGN_OR_RETURN(const std::set<ChunkId> earlier_chunks, list_chunks_from_before_loss(expected.volume.id));
    // A volume that has lost an index run is read-only.
    if (get_simulator().get_event_count("checkpoint.load_retried") == 0) {
      RETURN_IF_ERROR(workload_.write_randomly(expected, random_.generate_below(30)));
    }
    get_simulator().run_for(2 * kSweepDuration);
    ASSIGN_OR_RETURN(const std::set<ChunkId> chunks, list_chunks_from_before_loss(expected.volume.id));
    if (std::ranges::includes(chunks, earlier_chunks)) return {};
    return make_error(ErrorCode::kDataLoss, "a chunk of {} was deleted before its loss was accepted",
                      expected.volume.name);
  }

  Result<> check_containment(ExpectedVolume& expected) {
    const uint64_t earlier_bytes = count_unreadable_bytes(expected);
    RETURN_IF_ERROR(workload_.check_content(expected));
    if (count_unreadable_bytes(expected) == earlier_bytes) return {};
    // A cache may have hidden a part of the loss from the first reads.
    const auto check_reads_and_listing = [&]() -> Result<> {
      if (check_listing(expected)) return {};
      inexact_listing_.clear();
      RETURN_IF_ERROR(workload_.check_content(expected));
      return check_listing(expected);
    };
    if (Result<> listed = cluster_.wait_until(check_reads_and_listing, 60s, 10s); !listed) {
      // A gateway that has survived the loss may serve lost blocks from a cached index directory. Its restart shows
      // what the disks have, and each block that it had listed must then be unreadable.
      const auto is_listed_if_unreadable = [](const ExpectedBlock& block, bool flag) {
        return flag || !block.was_unreadable;
      };
      const auto is_unreadable_if_listed = [](const ExpectedBlock& block, bool flag) {
        return !flag || block.was_unreadable;
      };
      if (!std::ranges::equal(expected.blocks, inexact_listing_, is_listed_if_unreadable) ||
          !std::exchange(have_gateways_survived_, false)) {
        return listed;
      }
      count_event("check.cached_loss_served");
      restart_gateways();
      RETURN_IF_ERROR(workload_.check_content(expected));
      if (!std::ranges::equal(expected.blocks, inexact_listing_, is_unreadable_if_listed)) return listed;
      RETURN_IF_ERROR(cluster_.wait_until(check_reads_and_listing, 60s, 10s));
    }
    return random_.generate_bool(0.5) ? check_retention(expected) : Result<>();
  }

  Result<> check_snapshot(ExpectedVolume& snapshot) {
    const std::string path = fmt::format("/v1/snapshots/{}/snapshot", snapshot.volume.name);
    ASSIGN_OR_RETURN(const nlohmann::json clone, cluster_.call_api("POST", path + "/clones", {{"name", "clone"}}));
    snapshot.volume = {VolumeId{clone.at("id").get<uint32_t>()}, "clone", clone.at("export_name")};
    RETURN_IF_ERROR(check_containment(snapshot));
    RETURN_IF_ERROR(cluster_.call_api("DELETE", "/v1/volumes/clone", {{"force", true}, {"permanent", true}}));
    RETURN_IF_ERROR(cluster_.call_api("DELETE", path));
    return {};
  }

  Result<> recover_cluster() {
    // After this restart no cache hides a loss, so that every block that is readable must stay so.
    restart_gateways();
    for (ExpectedVolume& volume : volumes_) {
      RETURN_IF_ERROR(workload_.check_content(volume));
      for (ExpectedBlock& block : volume.blocks) block.may_be_lost = block.was_unreadable;
    }
    RETURN_IF_ERROR(cluster_.wait_until(
        [this]() -> Result<> {
          RETURN_IF_ERROR(cluster_.call_api("DELETE", "/v1/losses"));
          get_simulator().run_for(5s);
          return verify_chunks(cluster_);
        },
        kRecoveryTimeout));
    RETURN_IF_ERROR(cluster_.call_api("DELETE", "/v1/losses"));
    RETURN_IF_ERROR(wait_for_health(cluster_, "ok"));
    for (ExpectedVolume& volume : volumes_) RETURN_IF_ERROR(workload_.check_content(volume));
    return {};
  }

  SeededRandom random_;
  SimulatedCluster cluster_;
  StripeCorruptor corruptor_{cluster_};
  LossWorkload workload_{cluster_, random_};
  std::vector<ExpectedVolume> volumes_;
  std::vector<ExpectedVolume> snapshots_;
  std::set<ChunkId> chunks_before_loss_;
  std::set<StripeCorruptor::BatchKey> corrupted_batches_;
  bool have_gateways_survived_ = false;
  std::vector<bool> inexact_listing_;  // By block, of the last listing that disagreed with the reads.
};

}  // namespace

RunReport run_loss_simulation(uint64_t seed, const RandomRunSettings& settings) {
  LossRun run(seed, settings.is_logging_enabled);
  return make_run_report(run.run(), run.get_simulator());
}

}  // namespace strew
