#include "controller/standby.h"

#include "controller/repair/placement_store.h"
#include "controller/volumes/volume_catalog.h"

namespace strew {
namespace {

constexpr Duration kFollowInterval = 250ms;
// After a power loss the gateways return within this multiple of the time to load the state, or within the maximum.
constexpr int kRestartPeriodFactor = 6;
constexpr Duration kMaxRestartPeriod = 60s;

// Each write of a controller adds one to both numbers.
uint64_t count_foreign_writes(const Leadership& leader) { return leader.revision - leader.record.write_count(); }

}  // namespace

Task<> Standby::run(std::string restarted_name) {
  uint64_t damaged_term = 0;  // Only a new leader reports the damage, so the state is not read again in this term.
  std::optional<uint64_t> previous_term;
  const bool has_restarted = !restarted_name.empty();
  TimePoint load_time = runtime_.now();
  for (int64_t previous_revision = 0;; co_await sleep_for(kFollowInterval)) {
    const Result<Leadership> leader = co_await read_leadership(metadata_);
    const Semaphore::Permit lock = co_await mutex_.acquire();
    if (is_taken_) co_return;
    if (!leader) continue;
    const bool is_renewed = previous_revision != 0 && previous_revision != leader->revision;
    previous_revision = leader->revision;
    const uint64_t term = leader->record.term();
    // A leader that has loaded the state during the election may make its first commit between two polls.
    const bool has_missed_start = has_restarted && std::exchange(previous_term, term).value_or(term) != term;
    // After a power loss the former leader wins the election, but first waits some seconds for a standby.
    const bool is_former_leader =
        std::exchange(restarted_name, "") == leader->record.name() && estimate_load_time(leader->record) > 0s;
    if (state_) {
      (void)co_await advance_state(*leader);
    } else if (!is_former_leader && (leader->record.state_term() != term || has_missed_start)) {
      // The leader is starting, maybe after a power loss. It needs all of etcd's time until the gateways are back.
      const Duration load_duration = estimate_load_time(leader->record);
      const Duration restart_period = std::min(kRestartPeriodFactor * load_duration, kMaxRestartPeriod);
      load_time = runtime_.now() + std::max(load_duration, has_restarted ? restart_period : 0s);
    } else if (is_former_leader || (is_renewed && runtime_.now() >= load_time && term != damaged_term)) {
      Result<DecodedState> state = co_await load_state();
      if (!state && state.error().code != ErrorCode::kCorrupt) continue;
      if (!state || !check_state_integrity(state->stored.source.record, state->stored.image)) {
        damaged_term = term;
        continue;
      }
      state_ = std::move(*state);
      runtime_.count_event("controller.standby_state_loaded");
      runtime_.get_logger().info("standby_ready control_version={}", state_->stored.source.record.control_version());
    }
  }
}

Task<Result<DecodedState>> Standby::take_state(Leadership leadership) {
  is_taken_ = true;
  const Semaphore::Permit lock = co_await mutex_.acquire();
  if (state_) CO_RETURN_IF_ERROR(co_await advance_state(leadership));
  if (state_ && check_state_integrity(leadership.record, state_->stored.image)) {
    runtime_.count_event("controller.standby_state_used");
    is_copy_used_ = true;
    co_return *std::exchange(state_, std::nullopt);
  }
  state_.reset();
  co_return co_await load_state();
}

Task<Result<DecodedState>> Standby::load_state() {
  const TimePoint start_time = runtime_.now();
  DecodedState state;
  CO_ASSIGN_OR_RETURN(state.stored, co_await read_stored_state(metadata_));
  const StateImage& image = state.stored.image;
  if (!check_state_integrity(state.stored.source.record, image)) co_return state;
  CO_ASSIGN_OR_RETURN(state.map, co_await decode_placement_map(image));
  CO_ASSIGN_OR_RETURN(auto volumes, co_await decode_records<stored::Volume>(image, std::string(kVolumeKeyPrefix)));
  for (stored::Volume& volume : volumes) {
    std::string key = make_state_key(make_numbered_key(kVolumeKeyPrefix, volume.record().id()));
    state.volumes.emplace_hint(state.volumes.end(), std::move(key), std::move(volume));
  }
  runtime_.get_logger().info("control_state_loaded size_bytes={} range_count={} volume_count={} seconds={:.2f}",
                             image.get_size_bytes(), state.map.get_range_count(), state.volumes.size(),
                             to_seconds(runtime_.now() - start_time));
  co_return state;
}

Task<Result<>> Standby::advance_state(const Leadership& leader) {
  CO_ASSIGN_OR_RETURN(const bool is_advanced, co_await apply_changes(leader));
  if (is_advanced) {
    state_->stored.source = leader;
  } else {
    runtime_.count_event("controller.standby_state_discarded");
    state_.reset();
  }
  co_return {};
}

Task<Result<bool>> Standby::apply_changes(const Leadership& leader) {
  StoredState& stored = state_->stored;
  const wire::ControlPosition first = get_control_position(stored.source.record);
  const wire::ControlPosition last = get_control_position(leader.record);
  if (count_foreign_writes(leader) != count_foreign_writes(stored.source) || leader.record.is_recovering() ||
      last.version() < first.version() || last.version() > first.version() + kHistoryEntryCount) {
    co_return false;
  }
  std::vector<std::string> history_keys;
  for (uint64_t version = first.version(); version < last.version();)
    history_keys.push_back(make_history_key(++version));
  CO_ASSIGN_OR_RETURN(const auto history_entries, co_await read_keys(std::move(history_keys)));
  for (const auto& [key, entry] : history_entries) {
    stored::HistoryEntry history_entry;
    if (!decode_stored_value(key, entry.value, history_entry)) co_return false;
    stored.history.add_entry(std::move(history_entry));
  }
  const std::optional<std::set<std::string>> keys = stored.history.list_changed_keys(first, last);
  if (!keys) co_return false;
  CO_ASSIGN_OR_RETURN(auto entries, co_await read_keys({keys->begin(), keys->end()}));
  for (const std::string& key : *keys) {
    const auto entry = entries.find(key);
    // A key that has changed again is read with that later version.
    if (entry != entries.end() && entry->second.revision > leader.revision) continue;
    if (!apply_change(key, entry == entries.end() ? std::nullopt : std::optional(std::move(entry->second.value)))) {
      co_return false;
    }
  }
  co_return true;
}

bool Standby::apply_change(const std::string& key, std::optional<std::string> value) {
  if (value && (!check_stored_format(key, *value) || !update_placement_map(state_->map, key, *value))) return false;
  if (key.starts_with(make_state_key(kVolumeKeyPrefix))) {
    state_->volumes.erase(key);
    if (value && !decode_stored_value(key, *value, state_->volumes[key])) return false;
  }
  state_->stored.image.set_value(key, std::move(value));
  return true;
}

Task<Result<std::map<std::string, MetadataEntry>>> Standby::read_keys(std::vector<std::string> keys) {
  std::map<std::string, MetadataEntry> entries;
  for (auto first = keys.begin(); first != keys.end();) {
    const auto end = std::ranges::next(first, MetadataTransaction::kMaxOperationCount, keys.end());
    CO_ASSIGN_OR_RETURN(auto batch, co_await metadata_.read({std::exchange(first, end), end}));
    for (MetadataEntry& entry : batch) std::swap(entries[entry.key], entry);
  }
  co_return entries;
}

}  // namespace strew
