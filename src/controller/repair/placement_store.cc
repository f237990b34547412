#include "controller/repair/placement_store.h"

#include <algorithm>

#include "protocol/conversions.h"

namespace strew {
namespace {

constexpr std::string_view kHeaderKey = "placement/header";
constexpr std::string_view kLogPrefix = "placement/log/";
constexpr std::string_view kPagePrefix = "placement/page/";
// While a leader loads, each yield only refuses the requests of thousands of gateways again.
constexpr size_t kCountedRangesPerYield = 65'536;
constexpr uint32_t kBuiltRangesPerYield = 1024;

// Generations alternate between two sets of keys, so an interrupted checkpoint leaves nothing that grows.
std::string make_page_key(uint64_t generation, uint32_t page_index) {
  return make_numbered_key(fmt::format("{}{}/", kPagePrefix, generation % 2), page_index);
}

Result<> apply_batch(PlacementMap& map, const stored::RangeBatch& batch) {
  for (const wire::Range& message : batch.ranges()) {
    const Result<Range> range = from_wire(message);
    if (!range) return make_error(ErrorCode::kCorrupt, "stored placement map: {}", range.error().message);
    map.apply(*range);
  }
  return {};
}

Task<Result<>> apply_batches(PlacementMap& map, const StateImage& image, std::string prefix) {
  CO_ASSIGN_OR_RETURN(const auto batches, co_await decode_records<stored::RangeBatch>(image, std::move(prefix)));
  for (const stored::RangeBatch& batch : batches) {
    CO_RETURN_IF_ERROR(apply_batch(map, batch));
    co_await yield_to_io();
  }
  co_return {};
}

}  // namespace

Task<Result<PlacementMap>> decode_placement_map(const StateImage& image) {
  PlacementMap map;
  CO_ASSIGN_OR_RETURN(const auto headers, co_await decode_records<stored::MapHeader>(image, std::string(kHeaderKey)));
  if (headers.empty()) co_return map;
  const stored::MapHeader& header = headers.front();
  for (uint32_t index = 0; index < header.page_count(); ++index) {
    CO_RETURN_IF_ERROR(co_await apply_batches(map, image, make_page_key(header.generation(), index)));
  }
  CO_RETURN_IF_ERROR(co_await apply_batches(map, image, std::string(kLogPrefix)));
  if (map.is_complete()) co_return map;
  co_return make_error(ErrorCode::kCorrupt, "the {} pages of placement map generation {} do not cover the ring",
                       header.page_count(), header.generation());
}

// The pages before the first header may be of an interrupted map, whose versions the next one uses again.
bool update_placement_map(PlacementMap& map, std::string_view key, std::string_view value) {
  if (!map.is_complete()) return key != make_state_key(kHeaderKey);
  if (!key.starts_with(make_state_key(kPagePrefix)) && !key.starts_with(make_state_key(kLogPrefix))) return true;
  stored::RangeBatch batch;
  return decode_stored_value(key, value, batch) && apply_batch(map, batch);
}

PlacementStore::PlacementStore(Runtime& runtime, LeaderStore& store, const PlacementSettings& settings)
    : runtime_(runtime), store_(store), settings_(settings) {}

Task<Result<>> PlacementStore::load(PlacementMap map) {
  CO_ASSIGN_OR_RETURN(const auto headers, co_await store_.load<stored::MapHeader>(std::string(kHeaderKey)));
  if (headers.empty()) co_return {};
  map_ = std::move(map);
  CO_ASSIGN_OR_RETURN(const auto log, co_await store_.load<stored::RangeBatch>(std::string(kLogPrefix)));
  for (const stored::RangeBatch& entry : log) {
    if (!entry.ranges().empty()) log_versions_.push_back(entry.ranges(0).version());
    log_range_count_ += entry.ranges_size();
  }
  co_await visit_ranges(map_, [&](const Range& range) { count_references(range, 1); }, kCountedRangesPerYield);
  header_ = headers.front();
  co_return {};
}

Task<Result<>> PlacementStore::create_map(const Ring& ring) {
  const TimePoint start_time = runtime_.now();
  InitialMapBuilder builder(ring, choose_range_count(ring, settings_.ranges_per_disk));
  while (builder.run_preparation_step()) co_await yield_to_io();
  CO_RETURN_IF_ERROR(co_await write_checkpoint(&builder));
  runtime_.get_logger().info("placement_map_created range_count={} disk_count={} seconds={:.2f}",
                             map_.get_range_count(), ring.get_disks().size(), to_seconds(runtime_.now() - start_time));
  co_return {};
}

Task<> PlacementStore::build_page(InitialMapBuilder& builder) {
  for (uint32_t count = 0; count < settings_.ranges_per_page && !builder.is_finished(); ++count) {
    if (count % kBuiltRangesPerYield == 0) co_await yield_to_io();
    const Range range = builder.build_next_range();
    map_.apply(range);
    count_references(range, 1);
  }
}

Task<Result<>> PlacementStore::run_checkpoints() {
  for (;;) {
    const uint64_t limit = std::max(settings_.min_log_range_count,
                                    std::min<uint64_t>(map_.get_range_count() / 4, settings_.max_log_range_count));
    while (log_range_count_ < limit) co_await log_grown_.wait();
    CO_RETURN_IF_ERROR(co_await write_checkpoint());
    runtime_.count_event("placement.checkpoint_written");
  }
}

// The map may change between pages. Those changes are in log entries that this checkpoint does not erase.
Task<Result<>> PlacementStore::write_checkpoint(InitialMapBuilder* builder) {
  const std::vector<uint64_t> covered_versions = std::exchange(log_versions_, {});
  log_range_count_ = 0;
  stored::MapHeader header;
  header.set_generation(header_.generation() + 1);
  for (uint64_t position = 0; position < kRingPositionCount;) {
    if (builder != nullptr) co_await build_page(*builder);
    stored::RangeBatch page;
    for (const Range& range : map_.list_ranges(static_cast<RingPosition>(position), settings_.ranges_per_page)) {
      *page.add_ranges() = to_wire(range);
      position = uint64_t{range.last} + 1;
    }
    // The previous page was being committed meanwhile. One page at a time keeps other changes from waiting long.
    CO_RETURN_IF_ERROR(co_await store_.sync());
    flush();
    store_.stage_put(make_page_key(header.generation(), header.page_count()), page);
    header.set_page_count(header.page_count() + 1);
  }
  CO_RETURN_IF_ERROR(co_await store_.sync());
  store_.stage_put(kHeaderKey, header);
  const stored::MapHeader previous = std::exchange(header_, header);

  std::vector<std::string> obsolete_keys;
  obsolete_keys.reserve(previous.page_count() + covered_versions.size());
  for (uint32_t index = 0; index < previous.page_count(); ++index) {
    obsolete_keys.push_back(make_page_key(previous.generation(), index));
  }
  for (const uint64_t version : covered_versions) obsolete_keys.push_back(make_numbered_key(kLogPrefix, version));
  for (size_t index = 0; index < obsolete_keys.size(); ++index) {
    store_.stage_erase(obsolete_keys[index]);
    if (index % (ChangeGroup::kMaxChangeCount / 2) == 0) CO_RETURN_IF_ERROR(co_await store_.sync());
  }
  co_return co_await store_.sync();
}

bool PlacementStore::is_disk_referenced(DiskId disk) const {
  return std::to_underlying(disk) < reference_counts_.size() && reference_counts_[std::to_underlying(disk)] > 0;
}

void PlacementStore::update_range(Range& range) {
  const Range previous = *map_.find_range(range.first);
  STREW_CHECK(previous.first == range.first && range.last <= previous.last);
  // The remainder of a split keeps a version of its own until the last piece replaces it.
  if (previous.last == range.last) count_references(previous, -1);
  count_references(range, 1);
  range.version = map_.get_version() + 1;
  map_.apply(range);
  *unstaged_.add_ranges() = to_wire(range);
  if (static_cast<uint32_t>(unstaged_.ranges_size()) >= settings_.ranges_per_page) flush();
}

void PlacementStore::flush() {
  if (unstaged_.ranges().empty()) return;
  log_versions_.push_back(unstaged_.ranges(0).version());
  log_range_count_ += unstaged_.ranges_size();
  store_.stage_put(make_numbered_key(kLogPrefix, log_versions_.back()), unstaged_);
  unstaged_.Clear();
  log_grown_.notify_all();
}

void PlacementStore::count_references(const Range& range, int64_t increment) {
  const auto count_reference = [&](DiskId disk) {
    const size_t index = std::to_underlying(disk);
    if (index >= reference_counts_.size()) reference_counts_.resize(index + 1);
    reference_counts_[index] += increment;
  };
  for (const DiskId disk : range.layout) count_reference(disk);
  for (const FormerHome& home : range.former_homes) count_reference(home.disk);
}

}  // namespace strew
