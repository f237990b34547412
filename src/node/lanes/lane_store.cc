#include "node/lanes/lane_store.h"

#include <algorithm>

#include "journal/batch_format.h"
#include "protocol/truncation.h"
#include "runtime/thread.h"

namespace strew {
namespace {

// Marks every lane as damaged until the controller tells which lanes can have existed.
constexpr LaneId kAllLanes{UINT64_MAX};
constexpr size_t kMaxLaneCount = 2 * kMaxLiveLanes;
constexpr uint64_t kMaxPageBytes = 2 * kMiB;
// A page ends after this time, so that it arrives within the recoverer's timeout however slow the disk is.
constexpr Duration kMaxPageTime = 2s;
// The reads of a page bypass the disk's scheduler, so appends wait for a whole step. Steps grow while they are short.
constexpr uint64_t kFirstStepBytes = 32 * kKiB;
constexpr uint64_t kStepGrowthFactor = 4;
constexpr Duration kMaxGrowingStepTime = 50ms;
constexpr Duration kReclaimDelay = 100ms;
constexpr Duration kHangPollInterval = 250ms;
constexpr Duration kMinScrubInterval = 5s;
constexpr Duration kScrubTimePerSector = 50ms;

// A step that takes hardly longer than the page's shortest is bound by the device's latency, not by its bandwidth.
uint64_t get_step_growth_factor(Duration step_time, Duration min_step_time) {
  if (step_time < kMaxGrowingStepTime) return kStepGrowthFactor;
  return step_time < min_step_time * 3 / 2 ? 2 : 1;
}

std::unexpected<Error> make_retired_error(LaneId id) {
  return make_error(ErrorCode::kFenced, "lane {} is retired", id);
}

LaneFloor make_lane_floor(const wire::NodeHeartbeatResponse& reply, const wire::NodeHeartbeatResponse::Disk& entry) {
  LaneFloor floor{.next_lane = LaneId{reply.next_lane()}};
  for (const uint64_t lane : entry.live_lanes()) floor.live_lanes.push_back(LaneId{lane});
  std::ranges::sort(floor.live_lanes);
  return floor;
}

void append_lane_floor(Catalog& catalog, const LaneFloor& floor) {
  for (const CatalogRecord& record : split_lane_floor(floor)) catalog.append(record);
}

}  // namespace

LaneStore::LaneStore(DiskIo& io, Catalog& catalog, const DiskSettings& settings)
    : io_(io),
      catalog_(catalog),
      settings_(settings),
      log_(io, catalog, settings, std::bind_front(&LaneStore::index_slice, this), [this] { signal_garbage(); }),
      scope_(io.get_runtime()) {}

Task<Result<>> LaneStore::open(std::string path, Bytes disk_uuid) {
  {
    const MutexLock lock(mutex_);
    open_id_ = io_.generate_nonce();
    floor_ = catalog_.get_state().lane_floor;
    damage_end_lane_ = catalog_.get_state().lane_damage.end_lane;
    for (const auto& [id, record] : catalog_.get_state().lanes) {
      lanes_[id] = {.record = record, .first_uncorrupted_sequence = record.is_incomplete ? UINT64_MAX : 0};
    }
  }
  CO_RETURN_IF_ERROR(co_await log_.open([&] { record_damaged_segment(path); }));
  check_last_slice(path, disk_uuid);
  signal_garbage();
  scope_.spawn(reclaim_space());
  scope_.spawn(scrub_segments());
  co_return {};
}

// A truncation or a retirement is durable before the slice's segment is deleted, so only a rollback removes all three.
void LaneStore::check_last_slice(const std::string& path, Bytes disk_uuid) {
  if (settings_.registration_cache == nullptr) return;
  Result<std::shared_ptr<LastSlice>> mapped = settings_.registration_cache->map_last_slice(disk_uuid);
  if (!mapped) {
    return io_.get_runtime().get_logger().warn("last_slice_unavailable path={} cause={:?}", path,
                                               mapped.error().message);
  }
  const SliceKey key{LaneId{(*mapped)->lane.load()}, (*mapped)->sequence};
  const bool is_missing =
      key.lane != LaneId{} && !has_slice(key.lane, key.sequence) && !is_truncated(key.lane, key.sequence);
  const MutexLock lock(mutex_);
  last_slice_ = std::move(*mapped);
  if (!is_missing) return;
  io_.get_runtime().count_event("lanes.last_slice_missing");
  io_.get_runtime().get_logger().warn("lane_log_rolled_back path={} lane={} sequence={}", path, key.lane, key.sequence);
  record_damage(kAllLanes);
}

void LaneStore::record_damaged_segment(const std::string& path) {
  io_.get_runtime().count_event("lanes.damaged_segment");
  io_.get_runtime().get_logger().warn("lane_segment_damaged path={}", path);
  const MutexLock lock(mutex_);
  record_damage(kAllLanes);
}

void LaneStore::record_damage(LaneId end_lane) {
  catalog_.append(LaneDamageRecord{end_lane});
  damage_end_lane_ = catalog_.get_state().lane_damage.end_lane;
}

void LaneStore::apply_heartbeat_reply(const wire::NodeHeartbeatResponse& reply,
                                      const wire::NodeHeartbeatResponse::Disk& entry) {
  const LaneFloor floor = make_lane_floor(reply, entry);
  const MutexLock lock(mutex_);
  if (damage_end_lane_ == kAllLanes) record_damage(floor.next_lane);
  raise_floor(floor);
  if (first_lane_since_open_) return;
  first_lane_since_open_ = floor.next_lane;
  fence_closed_lanes(entry);
}

void LaneStore::fence_closed_lanes(const wire::NodeHeartbeatResponse::Disk& entry) {
  for (const uint64_t id : entry.closed_lanes()) {
    if (Lane* lane = find_or_create_lane(LaneId{id})) lane->record.is_fenced = true;
  }
}

void LaneStore::save_fences(wire::NodeHeartbeatResponse& registration) const {
  const MutexLock lock(mutex_);
  wire::NodeHeartbeatResponse::Disk& entry = *registration.mutable_disks(0);
  registration.set_next_lane(std::to_underlying(floor_.next_lane));
  for (const LaneId id : floor_.live_lanes) entry.add_live_lanes(std::to_underlying(id));
  for (const auto& [id, lane] : lanes_) {
    if (lane.record.is_fenced) entry.add_closed_lanes(std::to_underlying(id));
  }
}

// Unlike a heartbeat reply, it does not tell which lanes exist.
void LaneStore::restore_fences(const wire::NodeHeartbeatResponse& registration) {
  const MutexLock lock(mutex_);
  raise_floor(make_lane_floor(registration, registration.disks(0)));
  fence_closed_lanes(registration.disks(0));
}

void LaneStore::raise_floor(const LaneFloor& floor) {
  floor_.merge(floor);
  // Each new lane in the cluster raises the floor. It needs a write only where it replaces the state of a lane.
  size_t retired_count = 0;
  for (auto entry = lanes_.begin(); entry != lanes_.end();) {
    if (!floor_.is_retired(entry->first)) {
      ++entry;
      continue;
    }
    for (const auto& [sequence, location] : entry->second.slices) release_slice(location);
    entry = lanes_.erase(entry);
    ++retired_count;
  }
  if (retired_count == 0) return;
  io_.get_runtime().count_event("lanes.retired", retired_count);
  append_lane_floor(catalog_, floor_);
}

LaneStore::Lane* LaneStore::find_lane(LaneId id) {
  const auto found = lanes_.find(id);
  return found == lanes_.end() ? nullptr : &found->second;
}

// Returns null for a retired lane.
LaneStore::Lane* LaneStore::find_or_create_lane(LaneId id) {
  if (Lane* lane = find_lane(id)) return lane;
  if (floor_.is_retired(id)) return nullptr;
  Lane& lane = lanes_[id] = {.record = {.lane = id}};
  if (first_lane_since_open_ && id >= *first_lane_since_open_) lane.first_sequence_since_open = 0;
  return &lane;
}

Result<LaneStore::Lane*> LaneStore::admit_to_lane(const wire::LaneTarget& target, uint64_t truncation,
                                                  bool ignores_fence) {
  const LaneId id{target.lane()};
  if (lanes_.size() >= kMaxLaneCount && !lanes_.contains(id)) {
    return make_error(ErrorCode::kBusy, "the disk has {} lanes, which is the limit", lanes_.size());
  }
  Lane* lane = find_or_create_lane(id);
  if (lane == nullptr || (lane->record.is_fenced && !ignores_fence)) {
    io_.get_runtime().count_event("lanes.request_fenced");
    return lane == nullptr ? make_retired_error(id) : make_error(ErrorCode::kFenced, "lane {} is fenced", id);
  }
  if (truncation > lane->record.truncation) {
    lane->record.truncation = truncation;
    release_slices_below(*lane, truncation);
  }
  return lane;
}

Task<Result<>> LaneStore::append(const wire::AppendSliceRequest& request, Buffer slice) {
  if (slice.empty() || slice.size() > kMaxSliceBytes) {
    co_return make_error(ErrorCode::kInvalidArgument, "the slice has {} bytes, which is not between 1 and {}",
                         slice.size(), kMaxSliceBytes);
  }
  // The log's own checksums would make a damaged slice look intact until a takeover needs it.
  if (request.has_slice_index() && !has_valid_slice_checksum(request.slice_index(), slice.span())) {
    io_.get_runtime().count_event("lanes.damaged_slice_refused");
    co_return make_error(ErrorCode::kCorrupt, "slice {} of batch {} of journal {} fails its checksum",
                         request.slice_index(), request.sequence(), request.target().journal());
  }
  CO_RETURN_IF_ERROR(verify_truncation(request.target().journal(), request));
  CO_ASSIGN_OR_RETURN(const uint64_t ticket, enqueue_slice(request, std::move(slice)));
  CO_RETURN_IF_ERROR(co_await log_.flush(ticket));
  const SliceKey key{LaneId{request.target().lane()}, request.sequence()};
  switch (get_slice_state(key)) {
    case SliceState::kDurable:
      co_return {};
    case SliceState::kTruncated:
      io_.get_runtime().count_event("lanes.append_below_truncation");
      co_return co_await io_.get_runtime().get_main_thread().run([this, key] { return sync_truncation(key.lane); });
    case SliceState::kRetired:
      co_return make_retired_error(key.lane);
    case SliceState::kMissing:
      co_return make_error(ErrorCode::kNoSpace, "the disk has no free space for a slice");
  }
}

// Returns the log's ticket, which is 0 if the slice need not be written.
Result<uint64_t> LaneStore::enqueue_slice(const wire::AppendSliceRequest& request, Buffer slice) {
  const MutexLock lock(mutex_);
  ASSIGN_OR_RETURN(Lane * lane, admit_to_lane(request.target(), request.truncation(), request.is_spare()));
  if (request.sequence() < lane->record.truncation || lane->slices.contains(request.sequence())) return 0;
  std::vector<QueuedSlice>& queued = lane->queued_slices;
  std::erase_if(queued, [&](const QueuedSlice& entry) { return log_.is_finished(entry.ticket); });
  // A resent slice waits for its first copy. Otherwise resends would lengthen the queue that has caused them.
  if (const auto first = std::ranges::find(queued, request.sequence(), &QueuedSlice::sequence); first != queued.end()) {
    io_.get_runtime().count_event("lanes.resent_slice_joined");
    return first->ticket;
  }
  queued.push_back({request.sequence(), log_.enqueue({lane->record.lane, request.sequence()}, std::move(slice))});
  return queued.back().ticket;
}

// Precondition: the lane has admitted a request.
LaneStore::SliceState LaneStore::get_slice_state(SliceKey key) const {
  const MutexLock lock(mutex_);
  const auto entry = lanes_.find(key.lane);
  if (entry == lanes_.end()) return SliceState::kRetired;
  if (key.sequence < entry->second.record.truncation) return SliceState::kTruncated;
  return entry->second.slices.contains(key.sequence) ? SliceState::kDurable : SliceState::kMissing;
}

// A lane that was retired meanwhile has its floor in the catalog instead.
Task<Result<>> LaneStore::sync_truncation(LaneId id) {
  const MutexLock lock(mutex_);
  if (const Lane* lane = find_lane(id)) record_lane(*lane);
  return catalog_.sync();
}

Result<wire::RenewLeaseResponse> LaneStore::renew_lease(const wire::RenewLeaseRequest& request) {
  RETURN_IF_ERROR(verify_truncation(request.target().journal(), request));
  const MutexLock lock(mutex_);
  ASSIGN_OR_RETURN(Lane * lane, admit_to_lane(request.target(), request.truncation()));
  if (io_.get_scheduler().is_hung()) return make_error(ErrorCode::kBusy, "the device is hung");
  lane->journal = JournalId{request.target().journal()};
  lane->renewal_time = io_.get_runtime().now();
  if (request.open_id() == open_id_ && !lane->first_sequence_since_open) {
    lane->first_sequence_since_open = request.unsent_sequence();
  }
  wire::RenewLeaseResponse response;
  response.set_open_id(open_id_);
  response.set_clock_ns(lane->renewal_time.time_since_epoch().count());
  response.set_is_damaged(lane->record.is_incomplete || lane->record.lane < damage_end_lane_);
  return response;
}

Task<Result<Message<wire::RecoverLaneResponse>>> LaneStore::recover(const wire::RecoverLaneRequest& request) {
  const bool is_first_request = fence_lane(LaneId{request.target().lane()});
  if (io_.get_scheduler().is_hung()) co_return make_error(ErrorCode::kBusy, "the device is hung");
  // A very slow device also seems hung during a large read, so a repeated request must be able to finish.
  if (!is_first_request) co_return co_await read_page(request);
  struct PageRead {
    Result<Message<wire::RecoverLaneResponse>> page;
    Event has_ended;
  };
  const auto read = std::make_shared<PageRead>();
  scope_.spawn([this, read, request]() -> Task<> {
    read->page = co_await read_page(request);
    read->has_ended.set();
  });
  // A takeover waits for a page that is neither delivered nor refused, and this read may be the first to meet a hang.
  while (!io_.get_scheduler().is_hung() && !read->has_ended.is_set()) {
    co_await read->has_ended.wait(io_.get_runtime().now() + kHangPollInterval);
  }
  if (!read->has_ended.is_set()) co_return make_error(ErrorCode::kBusy, "the device is hung");
  co_return std::move(read->page);
}

Task<Result<Message<wire::RecoverLaneResponse>>> LaneStore::read_page(const wire::RecoverLaneRequest& request) {
  const LaneId id{request.target().lane()};
  CO_RETURN_IF_ERROR(co_await log_.flush());

  Runtime& runtime = io_.get_runtime();
  const TimePoint end_time = runtime.now() + kMaxPageTime;
  Message<wire::RecoverLaneResponse> response;
  SliceKey next_key{id, request.first_sequence()};
  size_t remaining_count = request.is_single_slice() ? 1 : settings_.max_listing_count;
  uint64_t page_bytes = 0;
  uint64_t step_bytes = kFirstStepBytes;
  Duration min_step_time = Duration::max();
  do {
    // The pages of all lanes take turns. Between two steps, a compaction may move the slices.
    const Semaphore::Permit lock = co_await segment_mutex_.acquire();
    const TimePoint start_time = runtime.now();
    SliceList step =
        list_slices(next_key, remaining_count, std::min(step_bytes, kMaxPageBytes - page_bytes), response.body);
    if (step.empty()) break;
    next_key.sequence = step.back().first.sequence + 1;
    remaining_count -= step.size();
    CO_ASSIGN_OR_RETURN(const auto slices, co_await read_slices(std::move(step), wire::TRAFFIC_CLIENT));
    for (const auto& [key, content] : slices) {
      response.body.add_sequences(key.sequence);
      response.body.add_slice_sizes(content.size());
      response.payload.push_back(content);
      page_bytes += content.size();
    }
    const Duration step_time = runtime.now() - start_time;
    min_step_time = std::min(min_step_time, step_time);
    step_bytes = std::min(get_step_growth_factor(step_time, min_step_time) * step_bytes, kMaxPageBytes);
  } while (response.body.has_more() && remaining_count > 0 && page_bytes < kMaxPageBytes && runtime.now() < end_time);
  report_completeness(id, response.body);
  CO_RETURN_IF_ERROR(co_await catalog_.sync());
  co_return response;
}

bool LaneStore::fence_lane(LaneId id) {
  const MutexLock lock(mutex_);
  if (Lane* lane = find_or_create_lane(id)) {
    const bool was_fenced = std::exchange(lane->record.is_fenced, true);
    record_lane(*lane);
    return !was_fenced;
  }
  if (!catalog_.get_state().lane_floor.is_retired(id)) append_lane_floor(catalog_, floor_);  // It serves as the fence.
  return false;
}

LaneStore::SliceList LaneStore::list_slices(SliceKey first_key, size_t max_count, uint64_t max_read_bytes,
                                            wire::RecoverLaneResponse& response) {
  const MutexLock lock(mutex_);
  SliceList slices;
  response.set_has_more(false);
  const Lane* lane = find_lane(first_key.lane);
  if (lane == nullptr) return slices;
  STREW_CHECK(lane->record.is_fenced);
  response.set_truncation(lane->record.truncation);
  if (lane->first_sequence_since_open) response.set_first_sequence_since_open(*lane->first_sequence_since_open);
  uint64_t read_bytes = 0;
  auto slice = lane->slices.lower_bound(first_key.sequence);
  for (; slice != lane->slices.end() && read_bytes < max_read_bytes && slices.size() < max_count; ++slice) {
    slices.emplace_back(SliceKey{first_key.lane, slice->first}, slice->second);
    read_bytes += round_up(slice->second.size_bytes, kSectorBytes);
  }
  response.set_has_more(slice != lane->slices.end());
  return slices;
}

void LaneStore::report_completeness(LaneId id, wire::RecoverLaneResponse& response) {
  const MutexLock lock(mutex_);
  const Lane* lane = find_lane(id);
  if (lane == nullptr || id < damage_end_lane_) return;
  response.set_is_complete(!lane->record.is_incomplete);
  response.set_first_uncorrupted_sequence(lane->first_uncorrupted_sequence);
}

// Returns the intact slices.
Task<Result<std::vector<std::pair<SliceKey, Buffer>>>> LaneStore::read_slices(SliceList slices,
                                                                              wire::TrafficClass traffic_class) {
  std::vector<SliceLocation> locations;
  locations.reserve(slices.size());
  for (const auto& [key, location] : slices) locations.push_back(location);
  CO_ASSIGN_OR_RETURN(std::vector<Result<Buffer>> contents, co_await log_.read(std::move(locations), traffic_class));
  std::vector<std::pair<SliceKey, Buffer>> intact_slices;
  for (size_t index = 0; index < slices.size(); ++index) {
    if (contents[index]) {
      intact_slices.emplace_back(slices[index].first, std::move(*contents[index]));
    } else {
      drop_corrupt_slice(slices[index].first);
    }
  }
  co_return intact_slices;
}

// The slice leaves the index and makes its lane incomplete.
void LaneStore::drop_corrupt_slice(SliceKey key) {
  const MutexLock lock(mutex_);
  Lane* lane = find_lane(key.lane);
  if (lane == nullptr || !lane->slices.contains(key.sequence)) return;
  io_.get_runtime().count_event("lanes.corrupt_slice");
  release_slice(lane->slices.extract(key.sequence).mapped());
  open_id_ = io_.generate_nonce();  // The owner then rewrites its batches.
  ++corrupt_slice_count_;           // For the controller, because the owner may be unable to reach this node.
  lane->record.is_incomplete = true;
  lane->first_uncorrupted_sequence = std::max(lane->first_uncorrupted_sequence, key.sequence + 1);
  record_lane(*lane);
}

bool LaneStore::has_slice(LaneId lane, uint64_t sequence) const {
  const MutexLock lock(mutex_);
  return lanes_.contains(lane) && lanes_.at(lane).slices.contains(sequence);
}

bool LaneStore::is_truncated(LaneId lane, uint64_t sequence) const {
  const MutexLock lock(mutex_);
  return lanes_.contains(lane) ? sequence < lanes_.at(lane).record.truncation : floor_.is_retired(lane);
}

std::vector<JournalId> LaneStore::list_journals_renewed_since(TimePoint time) const {
  const MutexLock lock(mutex_);
  std::vector<JournalId> journals;
  for (const auto& [id, lane] : lanes_) {
    if (lane.renewal_time >= time) journals.push_back(lane.journal);
  }
  return journals;
}

void LaneStore::index_slice(SliceKey key, SliceLocation location) {
  const MutexLock lock(mutex_);
  Lane* lane = find_or_create_lane(key.lane);
  if (lane == nullptr || key.sequence < lane->record.truncation) return;
  SegmentUsage& usage = usages_[location.segment_nonce];
  if (usage.live_bytes == 0) usage.creation_time = io_.get_runtime().now();
  usage.live_bytes += sizeof(SliceHeader) + location.size_bytes;
  const auto [slice, is_new] = lane->slices.try_emplace(key.sequence, location);
  if (!is_new) {
    release_slice(std::exchange(slice->second, location));
  } else if (last_slice_ != nullptr) {
    last_slice_->store_key(std::to_underlying(key.lane), key.sequence);
  }
}

void LaneStore::release_slice(const SliceLocation& location) {
  const auto segment = usages_.find(location.segment_nonce);
  segment->second.live_bytes -= sizeof(SliceHeader) + location.size_bytes;
  if (segment->second.live_bytes == 0) usages_.erase(segment);
  signal_garbage();
}

void LaneStore::signal_garbage() {
  if (is_garbage_signaled_ || is_garbage_signaled_.exchange(true)) return;
  io_.get_runtime().get_main_thread().dispatch([this] { has_garbage_.set(); });
}

bool LaneStore::is_segment_used(uint64_t nonce) const {
  const MutexLock lock(mutex_);
  return usages_.contains(nonce);
}

std::vector<uint64_t> LaneStore::list_used_segments() const {
  const MutexLock lock(mutex_);
  std::vector<uint64_t> nonces;
  nonces.reserve(usages_.size());
  for (const auto& [nonce, usage] : usages_) nonces.push_back(nonce);
  return nonces;
}

void LaneStore::release_slices_below(Lane& lane, uint64_t sequence) {
  const auto end = lane.slices.lower_bound(sequence);
  for (auto slice = lane.slices.begin(); slice != end; ++slice) release_slice(slice->second);
  lane.slices.erase(lane.slices.begin(), end);
}

void LaneStore::record_lane(const Lane& lane) {
  assert_main_thread();
  const auto recorded = catalog_.get_state().lanes.find(lane.record.lane);
  if (recorded == catalog_.get_state().lanes.end() || recorded->second != lane.record) catalog_.append(lane.record);
}

// Ends when the disk fails.
Task<Result<>> LaneStore::reclaim_space() {
  while (true) {
    const bool is_empty = list_used_segments().empty();
    co_await has_garbage_.wait(is_empty ? kNoDeadline : io_.get_runtime().now() + settings_.max_segment_age);
    co_await sleep_for(kReclaimDelay);
    has_garbage_.reset();
    is_garbage_signaled_ = false;
    for (bool has_made_progress = true; has_made_progress;) {
      const Semaphore::Permit lock = co_await segment_mutex_.acquire();
      delete_empty_segments();
      const std::optional<uint64_t> nonce = choose_segment_to_compact();
      if (nonce) CO_RETURN_IF_ERROR(co_await compact_segment(*nonce));
      has_made_progress = nonce && !is_segment_used(*nonce);
    }
  }
}

// Reads back the segments that have outlived a pass, which on a busy journal are few. Ends when the disk fails.
Task<Result<>> LaneStore::scrub_segments() {
  while (true) {
    const std::vector<uint64_t> nonces = list_used_segments();
    co_await sleep_for(kMinScrubInterval);
    for (const uint64_t nonce : nonces) CO_RETURN_IF_ERROR(co_await scrub_segment(nonce));
  }
}

// An open drops a whole commit for any damage in it, so even intact slices must leave a damaged segment.
Task<Result<>> LaneStore::scrub_segment(uint64_t nonce) {
  if (!is_segment_used(nonce)) co_return {};
  const Result<uint64_t> sector_count = co_await log_.verify_segment(nonce);
  CO_RETURN_IF_ERROR(io_.get_status());
  if (sector_count) {
    co_await sleep_for(kScrubTimePerSector * static_cast<int64_t>(*sector_count));
    co_return {};
  }
  const Semaphore::Permit lock = co_await segment_mutex_.acquire();
  // A segment that was deleted during the read looks damaged once it is reused.
  if (!is_segment_used(nonce)) co_return {};
  io_.get_runtime().count_event("lanes.damage_scrubbed");
  while (!catalog_.get_state().segments.at(nonce).is_sealed) {
    CO_RETURN_IF_ERROR(io_.get_status());
    log_.request_seal();
    co_await sleep_for(kReclaimDelay);
  }
  co_return co_await compact_segment(nonce);
}

// With the lock and after the flush, no slice of a retired lane is on its way to a segment.
Task<Result<>> LaneStore::vacate_plaintext_segments() {
  PlaintextMap& plaintext = catalog_.get_plaintext_map();
  if (plaintext.has_plaintext_lanes()) {
    const Semaphore::Permit lock = co_await segment_mutex_.acquire();
    CO_RETURN_IF_ERROR(co_await log_.flush());
    plaintext.end_plaintext_lanes();
  }
  log_.replace_plaintext_standby();
  for (const uint64_t nonce : list_used_segments()) {
    const auto holds_plaintext = [&] {
      if (!is_segment_used(nonce)) return false;
      const SegmentRecord& segment = catalog_.get_state().segments.at(nonce);
      return segment.is_sealed && plaintext.overlaps(segment.extents);
    };
    if (!holds_plaintext()) continue;
    const Semaphore::Permit lock = co_await segment_mutex_.acquire();
    if (holds_plaintext()) CO_RETURN_IF_ERROR(co_await compact_segment(nonce));
  }
  co_return {};
}

void LaneStore::delete_empty_segments() {
  const MutexLock lock(mutex_);
  std::vector<uint64_t> nonces;
  for (const auto& [nonce, segment] : catalog_.get_state().segments) {
    if (segment.is_sealed && !usages_.contains(nonce)) nonces.push_back(nonce);
  }
  if (nonces.empty()) return;
  for (const auto& [id, lane] : lanes_) record_lane(lane);
  for (const uint64_t nonce : nonces) catalog_.append(SegmentRecord{.nonce = nonce});
}

// Returns the segment with the most garbage among the sparse ones, once they hold more than 1% of the disk. A young
// segment must be far sparser, unless the disk is nearly full, because truncation usually frees it without a copy.
std::optional<uint64_t> LaneStore::choose_segment_to_compact() const {
  constexpr uint64_t kMinGarbageBytes = 4 * kSectorBytes;
  const uint64_t allowed_bytes = catalog_.get_capacity_bytes() / 100;
  const bool is_nearly_full = catalog_.get_free_bytes() < 2 * allowed_bytes;
  const TimePoint old_time = io_.get_runtime().now() - 2 * settings_.max_segment_age;
  const MutexLock lock(mutex_);
  uint64_t total_garbage_bytes = 0;
  std::pair<uint64_t, uint64_t> best;  // Garbage bytes and nonce.
  for (const auto& [nonce, usage] : usages_) {
    const SegmentRecord& segment = catalog_.get_state().segments.at(nonce);
    const uint64_t size_bytes = count_sectors(segment.extents) * kSectorBytes;
    const uint64_t min_size_to_live_ratio = is_nearly_full || usage.creation_time <= old_time ? 2 : 16;
    if (!segment.is_sealed || usage.live_bytes * min_size_to_live_ratio > size_bytes) continue;
    total_garbage_bytes += size_bytes - usage.live_bytes;
    best = std::max(best, {size_bytes - usage.live_bytes, nonce});
  }
  if (total_garbage_bytes <= std::min(allowed_bytes, kGiB) || best.first < kMinGarbageBytes) return std::nullopt;
  return best.second;
}

LaneStore::SliceList LaneStore::list_live_slices(uint64_t nonce) const {
  const MutexLock lock(mutex_);
  SliceList live_slices;
  for (const auto& [id, lane] : lanes_) {
    for (const auto& [sequence, location] : lane.slices) {
      if (location.segment_nonce == nonce) live_slices.emplace_back(SliceKey{id, sequence}, location);
    }
  }
  return live_slices;
}

Task<Result<>> LaneStore::compact_segment(uint64_t nonce) {
  io_.get_runtime().count_event("lanes.segment_compacted");
  CO_ASSIGN_OR_RETURN(auto slices, co_await read_slices(list_live_slices(nonce), wire::TRAFFIC_FLUSH));
  for (auto& [key, content] : slices) log_.enqueue(key, std::move(content));
  co_return co_await log_.flush();
}

}  // namespace strew
