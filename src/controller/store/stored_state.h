// Reads all that the metadata store holds, as of one revision, and decides whether it is a whole control state.
#pragma once

#include "controller/store/change_history.h"
#include "controller/store/election.h"
#include "controller/store/state_image.h"
#include "controller/store/stored_value.h"

namespace strew {

inline constexpr std::string_view kStateKeyPrefix = "strew/state/";
// These are relative to kStateKeyPrefix.
inline constexpr std::string_view kClusterIdKey = "cluster";
inline constexpr std::string_view kVolumeCounterKey = "counter/volume";
inline constexpr std::string_view kHoldersKey = "holders";
inline constexpr std::string_view kLineageKey = "lineage";
inline constexpr std::string_view kUnconfirmedAddressesKey = "unconfirmed-addresses";
inline constexpr char kDataKeysKey[] = "data-keys";
inline constexpr char kMachinePrefix[] = "machine/";
inline constexpr char kJournalPrefix[] = "journal/";

struct StoredState {
  StateImage image;
  ChangeHistory history;
  Leadership source;  // The leader key of the revision that was read. A leader does not update it.
};

// Returns kCorrupt for a value of an unknown format version.
Task<Result<StoredState>> read_stored_state(MetadataStore& metadata);
// Returns kDataLoss unless image is the state that the leader key describes.
Result<> check_state_integrity(const stored::Leader& leader, const StateImage& image);

wire::ControlPosition get_control_position(const stored::Leader& leader);
void set_control_position(stored::Leader& leader, const wire::ControlPosition& position);
std::string make_state_key(std::string_view relative_key);
// These return an empty result if the key is absent or unreadable.
wire::ControlHolders read_holders(const StateImage& image);
wire::ControlLineage read_lineage(const StateImage& image);
stored::Cluster read_cluster(const StateImage& image);
uint64_t read_key_retirement_id(const StateImage& image);

// Returns the values under the relative prefix, in key order. None of them may change meanwhile.
template <typename Record>
Task<Result<std::vector<Record>>> decode_records(const StateImage& image, std::string prefix) {
  constexpr size_t kRecordsPerYield = 4096;
  prefix = make_state_key(prefix);
  std::vector<Record> records;
  const auto& values = image.get_values();
  for (auto entry = values.lower_bound(prefix); entry != values.end() && entry->first.starts_with(prefix); ++entry) {
    CO_RETURN_IF_ERROR(decode_stored_value(entry->first, entry->second, records.emplace_back()));
    if (records.size() % kRecordsPerYield == 0) co_await yield_to_io();
  }
  co_return records;
}

}  // namespace strew
