#include "tests/simulation/harness/snapshot_workload.h"

#include <algorithm>
#include <cstring>
#include <set>

#include "base/scope_exit.h"
#include "protocol/api_methods.h"

namespace strew {
namespace {

constexpr uint64_t kVolumeBlocks = 256;
constexpr uint64_t kVolumeBytes = kVolumeBlocks * kBlockBytes;
constexpr size_t kMaxVolumeCount = 4;
constexpr size_t kMaxSnapshotCount = 4;
constexpr uint64_t kMaxRequestsPerSession = 80;
constexpr DurationRange kOperationInterval{0ms, 1500ms};
constexpr DurationRange kConnectInterval{10ms, 600ms};
constexpr DurationRange kThinkTime{0ms, 40ms};
constexpr DurationRange kRandomWritePeriod{1s, 5s};
constexpr DurationRange kCompactionPeriod{500ms, 3s};
constexpr size_t kKeptBlockCount = 12;
constexpr Duration kExportInterval = 5s;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kCheckTimeout = 600s;

Task<> wait_until(std::function<bool()> predicate) {
  while (!predicate()) co_await sleep_for(kPollInterval);
}

// Returns nothing if a block holds bytes that no write sent to it.
std::optional<std::vector<uint32_t>> decode_content(Bytes data) {
  std::vector<uint32_t> content(kVolumeBlocks);
  if (data.size() != kVolumeBytes) return std::nullopt;
  for (uint64_t block = 0; block < kVolumeBlocks; ++block) {
    const Bytes actual = data.subspan(block * kBlockBytes, kBlockBytes);
    std::memcpy(&content[block], actual.data(), sizeof(uint32_t));
    const Buffer expected =
        generate_write_data({.offset = block * kBlockBytes, .size_bytes = kBlockBytes, .id = content[block]});
    if (!std::ranges::equal(actual, expected.span())) return std::nullopt;
  }
  return content;
}

}  // namespace

SnapshotWorkload::SnapshotWorkload(SimulatedCluster& cluster)
    : cluster_(cluster), random_(cluster.get_simulator().get_random()), operator_task_(cluster.get_admin()) {
  cluster.add_gateway_client(std::bind_front(&SnapshotWorkload::run_gateway_clients, this));
}

void SnapshotWorkload::resume() {
  is_enabled_ = true;
  operator_task_.spawn(run_operator());
}

Result<> SnapshotWorkload::suspend_and_check() {
  is_enabled_ = false;
  const auto check_finished = [this]() -> Result<> {
    if (operator_task_.get_task_count() == 0) return {};
    return make_error(ErrorCode::kTimeout, "the snapshot workload makes no progress; last call: {}", current_call_);
  };
  return cluster_.wait_until(check_finished, kCheckTimeout, 100ms);
}

void SnapshotWorkload::apply_write(const ClientRequest& write, Content& content) {
  std::ranges::fill(std::span(content).subspan(write.offset / kBlockBytes, write.size_bytes / kBlockBytes), write.id);
}

bool SnapshotWorkload::is_possible_content(const Snapshot& snapshot, const Content& content) {
  Content before = snapshot.content;
  for (const ClientRequest& write : snapshot.concurrent_writes) {
    Content after = before;
    apply_write(write, after);
    size_t block = 0;
    while (block < kVolumeBlocks && (content[block] == before[block] || content[block] == after[block])) ++block;
    if (block == kVolumeBlocks) return true;
    before = std::move(after);
  }
  return content == before;
}

bool SnapshotWorkload::has_work(const Volume& volume) const {
  const bool has_writes =
      volume.has_random_writes ? is_enabled_ : volume.pending_write || !volume.planned_writes.empty();
  return !volume.is_paused && (has_writes || volume.needs_scan);
}

void SnapshotWorkload::plan_writes(Volume& volume, absl::FunctionRef<bool(uint64_t block)> is_included) {
  BlockSet blocks;
  for (uint64_t block = 0; block < kVolumeBlocks; ++block) {
    if (is_included(block)) blocks.add({block, block + 1});
  }
  volume.planned_writes.clear();
  for (const auto& [first, end] : blocks.get_intervals()) volume.planned_writes.push_back({first, end});
}

ClientRequest SnapshotWorkload::generate_write(Volume& volume) {
  BlockRange blocks;
  if (volume.planned_writes.empty()) {
    const uint64_t block_count = random_.generate_between(1, random_.generate_bool(0.04) ? kVolumeBlocks / 2 : 3);
    blocks.first = random_.generate_between(0, kVolumeBlocks - block_count);
    blocks.end = blocks.first + block_count;
  } else {
    blocks = volume.planned_writes.front();
    volume.planned_writes.pop_front();
  }
  const bool is_zeros = random_.generate_bool(0.1);
  return {.kind = is_zeros ? ClientRequest::Kind::kWriteZeros : ClientRequest::Kind::kWrite,
          .offset = blocks.first * kBlockBytes,
          .size_bytes = blocks.get_count() * kBlockBytes,
          .id = is_zeros ? 0 : ++last_id_};
}

bool SnapshotWorkload::has_clones(const Volume& volume) const {
  const auto is_descendant = [&](const std::shared_ptr<Volume>& other) {
    const Volume* ancestor = other->parent.get();
    while (ancestor != nullptr && ancestor != &volume) ancestor = ancestor->parent.get();
    return ancestor != nullptr;
  };
  return std::ranges::any_of(volumes_, is_descendant) || std::ranges::any_of(trash_, is_descendant);
}

Task<> SnapshotWorkload::run_gateway_clients(SimulatedProcess& process, SessionProvider& sessions) {
  TaskScope clients(process);
  TaskScope export_clients(process);
  while (true) {
    co_await sleep_for(random_.generate_duration(kConnectInterval));
    if (sequence_volume_ != nullptr && !sequence_volume_->has_client && has_work(*sequence_volume_)) {
      clients.spawn(use_volume(sessions, sequence_volume_));
    }
    if (volumes_.empty()) continue;
    const std::shared_ptr<Volume> volume = random_.choose_element(volumes_);
    if (!volume->has_client && has_work(*volume)) clients.spawn(use_volume(sessions, volume));
    if (!is_enabled_ || volume->snapshots.size() < 2 || export_clients.get_task_count() != 0) continue;
    export_clients.spawn([&, volume]() -> Task<> {
      (void)co_await check_exports(sessions, volume->get_export_name(),
                                   {volume->snapshots.front(), volume->snapshots.back()});
      co_await sleep_for(kExportInterval);
    });
  }
}

Task<Result<>> SnapshotWorkload::check_exports(SessionProvider& sessions, std::string volume_name,
                                               std::array<std::shared_ptr<Snapshot>, 2> snapshots) {
  std::unique_ptr<Session> session;
  std::vector<Content> contents;
  for (const std::shared_ptr<Snapshot>& snapshot : snapshots) {
    CO_ASSIGN_OR_RETURN(session, co_await sessions.open_session(volume_name + '@' + snapshot->name));
    CO_ASSIGN_OR_RETURN(const BufferChain data, co_await session->read(0, kVolumeBytes));
    const std::optional<Content> content = decode_content(flatten(data).span());
    if (!content || !is_possible_content(*snapshot, *content)) {
      cluster_.report_violation(fmt::format("the export of {} has wrong content", snapshot->name));
      co_return {};
    }
    contents.push_back(*content);
  }
  CO_ASSIGN_OR_RETURN(const auto extents,
                      co_await session->get_dirty_extents(snapshots[0]->name, 0, kVolumeBytes, kVolumeBlocks));
  uint64_t block = 0;
  for (const AllocationExtent& extent : extents) {
    for (const uint64_t end_block = block + extent.size_bytes / kBlockBytes; block < end_block; ++block) {
      const bool has_changed = contents[0][block] != contents[1][block];
      if (extent.is_allocated) {
        cluster_.get_admin().count_event(has_changed ? "client.changed_block_dirty" : "client.unchanged_block_dirty");
      } else if (has_changed) {
        cluster_.report_violation(
            fmt::format("block {} of {} differs from {}, but is clean", block, snapshots[1]->name, snapshots[0]->name));
      }
    }
  }
  co_return {};
}

Task<> SnapshotWorkload::use_volume(SessionProvider& sessions, std::shared_ptr<Volume> volume) {
  volume->has_client = true;
  const ScopeExit release_volume([&] { volume->has_client = false; });
  const auto session = co_await sessions.open_session(volume->get_export_name());
  if (!session) co_return;
  for (uint64_t count = random_.generate_between(1, kMaxRequestsPerSession); count > 0 && has_work(*volume); --count) {
    const bool should_scan = !volume->pending_write && (volume->needs_scan || random_.generate_bool(0.005));
    if (!co_await (should_scan ? scan_volume(**session, *volume) : send_write(**session, *volume))) co_return;
    if (random_.generate_bool(0.5)) co_await sleep_for(random_.generate_duration(kThinkTime));
  }
}

Task<Result<>> SnapshotWorkload::send_write(Session& session, Volume& volume) {
  if (!volume.pending_write) {
    volume.pending_write = generate_write(volume);
    if (volume.open_snapshot != nullptr) volume.open_snapshot->concurrent_writes.push_back(*volume.pending_write);
  }
  const ClientRequest write = *volume.pending_write;
  CO_RETURN_IF_ERROR(co_await (write.kind == ClientRequest::Kind::kWrite
                                   ? session.write(write.offset, generate_write_data(write))
                                   : session.write_zeros(write.offset, write.size_bytes)));
  apply_write(write, volume.content);
  volume.pending_write.reset();
  co_return {};
}

Task<Result<>> SnapshotWorkload::scan_volume(Session& session, Volume& volume) {
  CO_ASSIGN_OR_RETURN(const BufferChain data, co_await session.read(0, kVolumeBytes));
  const std::optional<Content> content = decode_content(flatten(data).span());
  const std::shared_ptr<Snapshot> source = std::exchange(volume.unread_source, nullptr);
  volume.needs_scan = false;
  if (!content || (source != nullptr ? !is_possible_content(*source, *content) : *content != volume.content)) {
    cluster_.report_violation(fmt::format("volume {} has wrong content; snapshot={}", volume.name,
                                          source != nullptr ? source->name : "none"));
  } else if (source != nullptr) {
    cluster_.get_admin().count_event("client.snapshot_checked");
    if (*content != source->content) cluster_.get_admin().count_event("client.snapshot_has_concurrent_write");
    volume.content = source->content = *content;
    source->concurrent_writes.clear();
  }
  co_return {};
}

// Repeats the request until it succeeds, so that its outcome is always known.
Task<nlohmann::json> SnapshotWorkload::call_api(std::string method, std::string path, nlohmann::json body) {
  wire::ApiRequest request;
  request.set_method(method);
  request.set_path(path);
  request.set_json(body.dump());
  request.set_request_id(random_.generate());
  while (true) {
    const Result<wire::ApiResponse> reply = co_await cluster_.get_admin_controller().call(kApi, request);
    current_call_ = fmt::format("{} {} {}: {}", method, path, request.json(), reply ? "ok" : reply.error().message);
    cluster_.get_admin().get_logger().info("snapshot_call {}", current_call_);
    if (reply) co_return nlohmann::json::parse(reply->json());
    if ((method == "DELETE" || path.ends_with("/restore") || method == "GET") && has_error(reply, ErrorCode::kNotFound))
      co_return nlohmann::json();
    co_await sleep_for(4 * kPollInterval);
  }
}

Task<std::shared_ptr<SnapshotWorkload::Volume>> SnapshotWorkload::create_volume(std::string name) {
  co_await call_api("POST", "/v1/volumes", {{"name", name}, {"size_bytes", kVolumeBytes}});
  co_return std::make_shared<Volume>(name, Content(kVolumeBlocks));
}

Task<> SnapshotWorkload::delete_snapshot(Volume& volume, std::shared_ptr<Snapshot> snapshot) {
  co_await call_api("DELETE", fmt::format("/v1/snapshots/{}/{}", volume.name, snapshot->name));
  std::erase(volume.snapshots, snapshot);
}

Task<> SnapshotWorkload::create_snapshot(Volume& volume) {
  co_await wait_until([&] { return volume.unread_source == nullptr; });
  const auto snapshot = std::make_shared<Snapshot>(fmt::format("snapshot{}", ++last_id_), volume.content);
  if (volume.pending_write) snapshot->concurrent_writes.push_back(*volume.pending_write);
  volume.open_snapshot = snapshot;
  co_await call_api("POST", "/v1/snapshots/" + volume.name, {{"name", snapshot->name}});
  volume.snapshots.push_back(std::exchange(volume.open_snapshot, nullptr));
}

Task<std::shared_ptr<SnapshotWorkload::Volume>> SnapshotWorkload::create_clone(std::shared_ptr<Volume> volume,
                                                                               std::shared_ptr<Snapshot> snapshot) {
  const auto clone = std::make_shared<Volume>(Volume{
      .name = fmt::format("clone{}", ++last_id_), .parent = volume, .unread_source = snapshot, .needs_scan = true});
  co_await call_api("POST", fmt::format("/v1/snapshots/{}/{}/clones", volume->name, snapshot->name),
                    {{"name", clone->name}});
  if (volume->parent != nullptr) cluster_.get_admin().count_event("client.clone_cloned");
  volumes_.push_back(clone);
  co_return clone;
}

// Half of the time no new write starts, so that the second clone can share the snapshot of the first.
Task<> SnapshotWorkload::clone_present_content(std::shared_ptr<Volume> volume) {
  co_await wait_until([&] { return volume->unread_source == nullptr; });
  volume->is_paused = random_.generate_bool(0.5);
  std::vector<std::shared_ptr<Volume>> clones;
  while (clones.size() < 2) {
    const auto state = std::make_shared<Snapshot>(fmt::format("clone{}", ++last_id_), volume->content);
    if (volume->pending_write) state->concurrent_writes.push_back(*volume->pending_write);
    volume->open_snapshot = state;
    co_await call_api("POST", "/v1/volumes/" + volume->name + "/clones", {{"name", state->name}});
    volume->open_snapshot = nullptr;
    clones.push_back(std::make_shared<Volume>(
        Volume{.name = state->name, .parent = volume, .unread_source = state, .needs_scan = true}));
    volumes_.push_back(clones.back());
  }
  volume->is_paused = false;
  for (const std::shared_ptr<Volume>& clone : clones) {
    co_await wait_until([&] { return !clone->needs_scan; });
    if (volumes_.size() > kMaxVolumeCount) co_await delete_volume(clone, /*is_permanent=*/true);
  }
}

// A write that has failed is not repeated, and must not take effect after the rollback.
Task<> SnapshotWorkload::roll_back_volume(Volume& volume, std::shared_ptr<Snapshot> snapshot) {
  volume.is_paused = true;
  co_await wait_until([&] { return !volume.has_client; });
  co_await call_api("POST", fmt::format("/v1/snapshots/{}/{}/rollback", volume.name, snapshot->name));
  volume.pending_write.reset();
  volume.unread_source = snapshot;
  volume.needs_scan = true;
  volume.is_paused = false;
}

Task<> SnapshotWorkload::flatten_volume(Volume& volume) {
  while (volume.parent != nullptr) {
    const nlohmann::json reply = co_await call_api("POST", "/v1/volumes/" + volume.name + "/flatten");
    if (reply.at("is_complete") == true) volume.parent = nullptr;
  }
}

Task<> SnapshotWorkload::delete_volume(std::shared_ptr<Volume> volume, bool is_permanent) {
  volume->is_paused = true;
  co_await wait_until([&] { return !volume->has_client; });
  co_await call_api("DELETE", "/v1/volumes/" + volume->name, {{"force", true}, {"permanent", is_permanent}});
  std::erase(volumes_, volume);
  if (!is_permanent) trash_.push_back(volume);
}

Task<> SnapshotWorkload::restore_oldest_volume() {
  const std::shared_ptr<Volume> volume = trash_.front();
  co_await call_api("POST", fmt::format("/v1/trash/{}/restore", volume->name));
  const nlohmann::json restored = co_await call_api("GET", "/v1/volumes/" + volume->name);
  trash_.pop_front();
  if (restored.is_null()) {
    if (cluster_.get_simulator().get_event_count("trash.purged_for_space") == 0)
      cluster_.report_violation(fmt::format("volume {} has left the trash without a cause", volume->name));
    co_return;
  }
  volume->restored_export_name = restored.at("export_name");
  volume->needs_scan = true;
  volume->is_paused = false;
  volumes_.push_back(volume);
}

Task<> SnapshotWorkload::check_snapshot(std::shared_ptr<Volume> volume, std::shared_ptr<Snapshot> snapshot) {
  const std::shared_ptr<Volume> clone = co_await create_clone(volume, snapshot);
  co_await wait_until([&] { return !clone->needs_scan; });
  co_await delete_volume(clone, /*is_permanent=*/true);
}

Task<> SnapshotWorkload::run_random_operation() {
  if (!trash_.empty() && random_.generate_bool(0.2)) {
    if (volumes_.size() < kMaxVolumeCount && random_.generate_bool(0.7)) co_return co_await restore_oldest_volume();
    co_await call_api("DELETE", "/v1/trash/" + trash_.front()->name);
    co_return trash_.pop_front();
  }
  const std::shared_ptr<Volume> volume =
      random_.generate_bool(0.5) ? volumes_.front() : random_.choose_element(volumes_);
  if (random_.generate_bool(0.07)) co_return co_await clone_present_content(volume);
  if (volume->snapshots.empty() || (volume->snapshots.size() < kMaxSnapshotCount && random_.generate_bool(0.4))) {
    co_return co_await create_snapshot(*volume);
  }
  const std::shared_ptr<Snapshot> snapshot = random_.choose_element(volume->snapshots);
  if (volume->unread_source == nullptr && random_.generate_bool(0.2)) {
    // Repeats the addresses that were written since the snapshot.
    plan_writes(*volume, [&](uint64_t block) { return volume->content[block] != snapshot->content[block]; });
  }
  const uint64_t choice = random_.generate_below(10);
  if (choice < 2) {
    if (volumes_.size() >= kMaxVolumeCount) co_return;
    const std::shared_ptr<Volume> clone = co_await create_clone(volume, snapshot);
    if (random_.generate_bool(0.25)) co_await flatten_volume(*clone);
  } else if (choice < 4) {
    co_await roll_back_volume(*volume, snapshot);
  } else if (choice < 5) {
    co_await check_snapshot(volume, snapshot);
  } else if (choice < 7 && volume != volumes_.front()) {
    const bool should_flatten = choice == 5 && volume->parent != nullptr && !has_clones(*volume);
    co_await (should_flatten ? flatten_volume(*volume) : delete_volume(volume, random_.generate_bool(0.4)));
  } else {
    co_await delete_snapshot(*volume, snapshot);
  }
}

// Leaves a few blocks in many chunks of a snapshot, so that a compaction packs them together. After a rollback to that
// snapshot and its deletion, it repeats the addresses of the newer of those blocks, and reads the older ones.
Task<> SnapshotWorkload::run_rollback_sequence(Volume& volume) {
  const auto is_idle = [&] { return !has_work(volume); };
  volume.has_random_writes = true;
  co_await sleep_for(random_.generate_duration(kRandomWritePeriod));
  volume.has_random_writes = false;
  co_await wait_until(is_idle);
  co_await create_snapshot(volume);

  const Content old_content = volume.content;
  std::set<uint64_t> kept_blocks{static_cast<uint64_t>(std::ranges::max_element(old_content) - old_content.begin())};
  while (kept_blocks.size() < kKeptBlockCount) kept_blocks.insert(random_.generate_below(kVolumeBlocks));
  plan_writes(volume, [&](uint64_t block) { return !kept_blocks.contains(block); });
  co_await wait_until(is_idle);
  co_await create_snapshot(volume);
  co_await delete_snapshot(volume, volume.snapshots.front());
  co_await sleep_for(random_.generate_duration(kCompactionPeriod));
  co_await roll_back_volume(volume, volume.snapshots.front());
  co_await delete_snapshot(volume, volume.snapshots.front());

  std::vector<uint32_t> kept_ids;
  kept_ids.reserve(kept_blocks.size());
  for (const uint64_t block : kept_blocks) kept_ids.push_back(old_content[block]);
  const uint32_t last_kept_id = random_.choose_element(kept_ids);
  plan_writes(volume, [&](uint64_t block) { return kept_blocks.contains(block) && old_content[block] > last_kept_id; });
  co_await wait_until(is_idle);
  // The index changes only when the idle volume is flushed.
  co_await sleep_for(cluster_.get_settings().gateway.volume.idle_timeout + 1s);
  volume.needs_scan = true;
  co_await wait_until(is_idle);
  cluster_.get_admin().count_event("client.rollback_sequence_checked");
}

Task<> SnapshotWorkload::check_all_content() {
  while (!trash_.empty()) co_await restore_oldest_volume();
  for (const std::shared_ptr<Volume>& volume : volumes_) volume->needs_scan = true;
  for (const std::shared_ptr<Volume>& volume : std::vector(volumes_)) {
    for (const std::shared_ptr<Snapshot>& snapshot : volume->snapshots) co_await check_snapshot(volume, snapshot);
    co_await wait_until([&] { return !volume->needs_scan && !volume->has_client; });
  }
}

Task<> SnapshotWorkload::run_operator() {
  if (volumes_.empty()) {
    volumes_.push_back(co_await create_volume("image"));
    sequence_volume_ = co_await create_volume("sequence");
  }
  TaskScope sequences(cluster_.get_admin());
  sequences.spawn([this]() -> Task<> {
    do {
      co_await run_rollback_sequence(*sequence_volume_);
    } while (is_enabled_);
  });
  while (is_enabled_) {
    co_await run_random_operation();
    co_await sleep_for(random_.generate_duration(kOperationInterval));
  }
  co_await check_all_content();
  co_await sequences.join();
}

}  // namespace strew
