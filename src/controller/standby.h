// Keeps a controller that does not lead ready to: it follows the control state in the metadata store, with the two
// large parts decoded. A new leader then reads only the latest changes.
//
// Invariants:
// - take_state() returns what reading the whole store would. The copy is used only if the history leads from it to the
//   leader key's position, its digest is that position's, and nobody but controllers has written to the store.
// - Nothing is written, so a standby that is slow or stuck costs only time.
#pragma once

#include <map>
#include <optional>

#include "controller/store/stored_state.h"
#include "placement/placement_map.h"
#include "runtime/sync.h"

namespace strew {

struct DecodedState {
  StoredState stored;
  // Both are empty unless the state is intact.
  PlacementMap map;
  std::map<std::string, stored::Volume> volumes;  // By key.
};

class Standby {
 public:
  Standby(Runtime& runtime, MetadataStore& metadata) : runtime_(runtime), metadata_(metadata) {}

  // Follows the leader until it is cancelled, or its state is taken. restarted_name is that of a controller whose
  // process has just started, and otherwise empty.
  Task<> run(std::string restarted_name);
  bool has_state() const { return state_.has_value(); }
  // Requires that this controller has just written leadership.
  Task<Result<DecodedState>> take_state(Leadership leadership);
  // Whether take_state() has returned the copy, which does not show a corruption of the store without a write.
  bool is_copy_used() const { return is_copy_used_; }

 private:
  Task<Result<DecodedState>> load_state();
  // Discards the state unless it can be advanced. An error leaves it usable for another attempt.
  Task<Result<>> advance_state(const Leadership& leader);
  Task<Result<bool>> apply_changes(const Leadership& leader);
  bool apply_change(const std::string& key, std::optional<std::string> value);
  Task<Result<std::map<std::string, MetadataEntry>>> read_keys(std::vector<std::string> keys);

  Runtime& runtime_;
  MetadataStore& metadata_;
  std::optional<DecodedState> state_;
  bool is_taken_ = false;
  bool is_copy_used_ = false;
  Semaphore mutex_{1};
};

}  // namespace strew
