#include "tests/simulation/harness/status_monitor.h"

#include <fmt/ranges.h>

#include "node/disk_set.h"
#include "protocol/volume_methods.h"
#include "tests/simulation/harness/machine_matching.h"
#include "tests/simulation/harness/recovery_checks.h"

namespace strew {
namespace {

// Delays are counted in replies, so that the time without a leader does not count.
constexpr Duration kStatusPollInterval = 250ms;
// An incomplete write is promised to show after about 1 s, and a silent machine after 2 s.
constexpr size_t kMaxFalseReplyCount = 6;
constexpr uint64_t kDetectionReplyCount = 8;
// Stated here again, so that a change to the product's constants fails the check.
constexpr size_t kReadableCount = 8;
constexpr size_t kFullCount = 12;
constexpr size_t kRackLimit = 2;

}  // namespace

StatusMonitor::StatusMonitor(SimulatedCluster& cluster) : cluster_(cluster), scope_(cluster.get_admin()) {
  scope_.spawn(run());
}

Task<> StatusMonitor::run() {
  while (cluster_.check_no_violation()) {
    co_await sleep_for(kStatusPollInterval);
    const Result<nlohmann::json> status = co_await cluster_.send_api_request("GET", "/v1/status");
    if (!status || !status->contains("tolerated_failure_count")) continue;
    ++reply_count_;
    observe_machines();
    const Claim claim = get_claim(*status);
    // Both examine the disks before their first suspension.
    TaskScope checks(cluster_.get_admin());
    checks.spawn(check_batches(claim, *status));
    checks.spawn(check_chunks(claim, *status));
    co_await checks.join();
    co_await check_unreadable_data(*status);
  }
}

void StatusMonitor::add_detected_corruption(const ChunkId& chunk, FragmentSet indexes) {
  observe_machines();
  for (const auto& [index, machine] : machines_) {
    for (Disk* disk : machine.disks) {
      disk->get_fragments().get_index().visit_from({chunk}, [&](const FragmentEntry& entry) {
        if (entry.chunk_id == chunk && indexes[entry.fragment_index]) {
          corrupt_copies_.emplace(chunk, disk->find_superblock()->disk_id, entry.first_sector_low);
        }
        return entry.chunk_id == chunk;
      });
    }
  }
}

void StatusMonitor::observe_machines() {
  for (const ClusterMember& member : cluster_.list_members(ClusterMember::Role::kNode)) {
    std::vector<Disk*> disks;
    if (member.node != nullptr) {
      for (const auto& disk : member.node->get_disks().get_disks()) {
        if (disk->check_registered()) disks.push_back(disk.get());
      }
    }
    MachineState& machine = machines_[member.process.index];
    if (disks.size() != machine.disks.size()) machine.changed_reply_index = reply_count_;
    machine.disks = std::move(disks);
  }
}

StatusMonitor::Claim StatusMonitor::get_claim(const nlohmann::json& status) const {
  const size_t tolerated_count =
      status.at("health") == "ok" ? kFullCount - kReadableCount : status.at("tolerated_failure_count").get<size_t>();
  const size_t rack_count = cluster_.get_settings().rack_count;
  size_t changed_count = 0;
  std::map<size_t, size_t> machine_counts_by_rack;
  size_t rack_slot_count = 0;
  for (const auto& [index, machine] : machines_) {
    if (reply_count_ - machine.changed_reply_index < kDetectionReplyCount) ++changed_count;
    if (rack_count != 0 && !machine.disks.empty() && ++machine_counts_by_rack[index % rack_count] <= kRackLimit) {
      ++rack_slot_count;
    }
  }
  if (tolerated_count <= changed_count) return {};
  return {.machine_count = kReadableCount + tolerated_count - changed_count,
          .has_rack_limit = rack_slot_count >= kFullCount && changed_count == 0 && status.at("problems").empty()};
}

StatusMonitor::ChunkHolders StatusMonitor::list_chunk_holders(const std::function<bool(DiskId)>& is_included) const {
  ChunkHolders holders;
  for (const auto& [index, machine] : machines_) {
    for (Disk* disk : machine.disks) {
      const DiskId id = disk->find_superblock()->disk_id;
      const bool is_counted = is_included(id);
      disk->get_fragments().get_index().visit_from({}, [&](const FragmentEntry& entry) {
        MachinesByFragment& fragments = holders[entry.chunk_id];
        if (is_counted && !corrupt_copies_.contains({entry.chunk_id, id, entry.first_sector_low})) {
          fragments[entry.fragment_index].insert(index);
        }
        return true;
      });
    }
  }
  return holders;
}

bool StatusMonitor::is_claim_true(const Claim& claim, const MachinesByFragment& holders) const {
  const size_t rack_count = claim.has_rack_limit ? cluster_.get_settings().rack_count : 0;
  for (size_t rack = 0; rack < rack_count; ++rack) {
    const auto is_only_in_rack = [&](const auto& fragment) {
      return std::ranges::all_of(fragment.second, [&](size_t machine) { return machine % rack_count == rack; });
    };
    if (holders.size() - std::ranges::count_if(holders, is_only_in_rack) < kFullCount - kRackLimit) return false;
  }
  return count_matched_machines(holders) >= claim.machine_count;
}

// A batch may be on several lanes, so each machine with any slice of it counts.
Task<> StatusMonitor::check_batches(Claim claim, const nlohmann::json& status) {
  auto previous_counts = std::exchange(false_counts_by_batch_, {});
  std::map<std::pair<JournalId, VolumeId>, std::string> overdue_batches;
  std::erase_if(cluster_.get_durability_monitor().get_committed_batches(), [&](const auto& entry) {
    const auto& [batch, volumes] = entry;
    const auto& targets = cluster_.get_durability_monitor().get_slice_targets(batch);
    MachinesByFragment holders;
    for (const auto& [index, machine] : machines_) {
      for (Disk* disk : machine.disks) {
        for (const auto& [target, lane] : targets) {
          if (target != disk->find_superblock()->disk_id) continue;
          if (disk->get_lanes().is_truncated(lane, batch.second)) return true;
          if (disk->get_lanes().has_slice(lane, batch.second)) holders[index] = {index};
        }
      }
    }
    if (is_claim_true(claim, holders)) return false;
    false_counts_by_batch_[batch] = previous_counts[batch] + 1;
    if (false_counts_by_batch_[batch] <= kMaxFalseReplyCount) return false;
    for (const VolumeId volume : volumes) {
      overdue_batches[{batch.first, volume}] =
          fmt::format("journal={} sequence={} is on machines {}", batch.first, batch.second, std::views::keys(holders));
    }
    return volumes.empty();
  });
  // A gateway may die between the release of a volume and the truncation of its batches.
  for (const auto& [owner, description] : overdue_batches) {
    wire::LocateVolumeRequest request;
    request.set_volume(std::to_underlying(owner.second));
    const auto location = co_await cluster_.get_admin_controller().call(kLocateVolume, request);
    if (!location && !has_error(location, ErrorCode::kNotFound)) continue;
    if (location && JournalId{location->volume().journal()} == owner.first) {
      cluster_.report_violation(fmt::format("{}, but status is {}", description, status.dump()));
    }
    for (const auto& [batch, false_count] : false_counts_by_batch_) {
      if (batch.first == owner.first)
        cluster_.get_durability_monitor().get_committed_batches().at(batch).erase(owner.second);
    }
  }
}

Task<> StatusMonitor::check_chunks(Claim claim, const nlohmann::json& status) {
  auto previous_counts = std::exchange(false_counts_by_chunk_, {});
  if (claim.machine_count == 0) co_return;
  ChunkHolders holders = list_chunk_holders([](DiskId /*disk*/) { return true; });
  std::set<ChunkId>& chunks = cluster_.get_durability_monitor().get_committed_chunks();
  std::map<VolumeId, std::vector<ChunkId>> overdue_chunks;
  for (const ChunkId& chunk : chunks) {
    if (is_claim_true(claim, holders[chunk])) continue;
    false_counts_by_chunk_[chunk] = previous_counts[chunk] + 1;
    if (false_counts_by_chunk_[chunk] > kMaxFalseReplyCount) {
      overdue_chunks[chunk.volume].push_back(chunk);
    }
  }
  // A committed chunk that is referenced now has been so since its commit.
  for (const auto& [volume, overdue] : overdue_chunks) {
    std::set<ChunkId> referenced;
    const auto has_fragment = [&](const ChunkId& chunk) { return !holders.at(chunk).empty(); };
    if (std::ranges::any_of(overdue, has_fragment)) {
      const Result<> listed = co_await list_referenced_chunks(cluster_, volume, referenced);
      if (!listed && !has_error(listed, ErrorCode::kNotFound)) continue;
    }
    for (const ChunkId& chunk : overdue) {
      chunks.erase(chunk);
      if (!referenced.contains(chunk)) continue;
      cluster_.report_violation(
          fmt::format("volume={} serial={} position={} has (fragment: machines) {}, but status is {}", volume,
                      chunk.get_serial(), chunk.position, holders.at(chunk), status.dump()));
    }
  }
}

// A partition may hide a disk from the controller, so only the disks that it lists as working count.
Task<> StatusMonitor::check_unreadable_data(const nlohmann::json& status) {
  if (!status.at("problems").dump().contains("some data cannot be read")) {
    false_unreadable_count_ = 0;
    was_data_unreadable_ = false;
    co_return;
  }
  if (was_data_unreadable_) co_return;
  const Result<nlohmann::json> disks = co_await cluster_.send_api_request("GET", "/v1/disks");
  if (!disks) co_return;
  std::set<DiskId> working_disks;
  for (const nlohmann::json& disk : *disks) {
    if (disk.at("state") == "up") working_disks.insert(DiskId{disk.at("id").get<uint32_t>()});
  }
  observe_machines();
  const ChunkHolders holders = list_chunk_holders([&](DiskId disk) { return working_disks.contains(disk); });
  was_data_unreadable_ =
      working_disks.size() < kReadableCount ||
      std::ranges::any_of(holders, [](const auto& chunk) { return chunk.second.size() < kReadableCount; });
  if (!was_data_unreadable_ && ++false_unreadable_count_ > kMaxFalseReplyCount) {
    cluster_.report_violation(fmt::format("every chunk is readable, but status is {}", status.dump()));
  }
}

}  // namespace strew
