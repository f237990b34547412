// Reads all that the metadata store holds, as of one revision, and decides whether it is a whole control state.
#pragma once

#include "controller/store/change_history.h"
#include "controller/store/state_image.h"

namespace strew {

inline constexpr std::string_view kStateKeyPrefix = "strew/state/";
// These two are relative to kStateKeyPrefix.
inline constexpr std::string_view kClusterIdKey = "cluster";
inline constexpr std::string_view kHoldersKey = "holders";

struct StoredState {
  StateImage image;
  ChangeHistory history;
};

// Returns kCorrupt for a value of an unknown format version.
Task<Result<StoredState>> read_stored_state(MetadataStore& metadata);
// Returns kDataLoss unless image is the state that the leader key describes.
Result<> check_state_integrity(const stored::Leader& leader, const StateImage& image);

wire::ControlPosition get_control_position(const stored::Leader& leader);
void set_control_position(stored::Leader& leader, const wire::ControlPosition& position);
std::string make_state_key(std::string_view relative_key);
// Both return an empty result if the key is absent or unreadable.
wire::ControlHolders read_holders(const StateImage& image);
std::string read_cluster_id(const StateImage& image);

}  // namespace strew
