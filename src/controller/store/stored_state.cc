#include "controller/store/stored_state.h"

#include "controller/store/stored_value.h"

namespace strew {
namespace {

constexpr size_t kEntriesPerYield = 1024;

template <typename Record>
Record read_record(const StateImage& image, std::string_view relative_key) {
  Record record;
  const std::string* value = image.find_value(make_state_key(relative_key));
  if (value != nullptr && !decode_stored_value(relative_key, *value, record)) record.Clear();
  return record;
}

}  // namespace

Task<Result<StoredState>> read_stored_state(MetadataStore& metadata) {
  CO_ASSIGN_OR_RETURN(std::vector<MetadataEntry> entries, co_await metadata.list("strew/"));
  StoredState state;
  size_t entry_count = 0;
  for (MetadataEntry& entry : entries) {
    if (entry.key.starts_with(kStateKeyPrefix)) {
      CO_RETURN_IF_ERROR(check_stored_format(entry.key, entry.value));
      state.image.set_value(entry.key, std::move(entry.value));
    } else if (entry.key == kLeaderKey) {
      CO_RETURN_IF_ERROR(decode_stored_value(entry.key, entry.value, state.source.record));
      state.source.revision = entry.revision;
    } else if (stored::HistoryEntry history_entry;
               entry.key.starts_with(kHistoryKeyPrefix) && decode_stored_value(entry.key, entry.value, history_entry)) {
      state.history.add_entry(std::move(history_entry));
    }
    if (++entry_count % kEntriesPerYield == 0) co_await yield_to_io();
  }
  co_return state;
}

// Format version 1 has no digest.
Result<> check_state_integrity(const stored::Leader& leader, const StateImage& image) {
  if (leader.is_recovering()) return make_error(ErrorCode::kDataLoss, "a recovery was interrupted");
  if (leader.control_version() == 0 && !image.get_values().empty()) {
    return make_error(ErrorCode::kDataLoss, "it has {} keys, but no control version", image.get_values().size());
  }
  if (leader.state_term() == 0 || leader.state_digest() == image.get_digest()) return {};
  return make_error(ErrorCode::kDataLoss, "a key is missing or altered: the digest is {:016x}, but {:016x} was stored",
                    image.get_digest(), leader.state_digest());
}

wire::ControlPosition get_control_position(const stored::Leader& leader) {
  wire::ControlPosition position;
  position.set_term(leader.state_term());
  position.set_version(leader.control_version());
  position.set_digest(leader.state_digest());
  return position;
}

void set_control_position(stored::Leader& leader, const wire::ControlPosition& position) {
  leader.set_state_term(position.term());
  leader.set_control_version(position.version());
  leader.set_state_digest(position.digest());
}

std::string make_state_key(std::string_view relative_key) { return std::string(kStateKeyPrefix).append(relative_key); }

wire::ControlHolders read_holders(const StateImage& image) {
  return read_record<wire::ControlHolders>(image, kHoldersKey);
}

wire::ControlLineage read_lineage(const StateImage& image) {
  return read_record<wire::ControlLineage>(image, kLineageKey);
}

stored::Cluster read_cluster(const StateImage& image) { return read_record<stored::Cluster>(image, kClusterIdKey); }

uint64_t read_key_retirement_id(const StateImage& image) {
  return read_record<stored::DataKeys>(image, kDataKeysKey).retirement_id();
}

}  // namespace strew
