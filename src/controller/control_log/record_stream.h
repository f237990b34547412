// Produces the records that bring one holder's copy to the leader's committed state. It does no I/O.
//
// A record carries the current values of the keys that changed, so any number of versions cost one append. A checkpoint
// is sent a page at a time within the same records, so commits do not wait for it.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "controller/store/stored_state.h"

namespace strew {

class RecordStream {
 public:
  explicit RecordStream(const wire::ControlLogStatus& status);

  // Returns the next record, or nothing if the holder has the state. Each must be stored before the next is made.
  std::optional<wire::ControlRecord> make_record(const StoredState& state, const wire::ControlPosition& position);
  // Starts a checkpoint, after which the holder deletes its earlier records. Precondition: is_idle().
  void start_checkpoint();
  // True if neither a checkpoint nor a set of changes is partly sent.
  bool is_idle() const { return pending_keys_.empty() && !next_checkpoint_key_; }

 private:
  wire::ControlPosition position_;  // The holder has this state once it has pending_keys_ and a whole checkpoint.
  std::set<std::string> pending_keys_;
  bool has_checkpoint_;
  std::optional<std::string> next_checkpoint_key_;  // Empty before the first page.
};

// The inverse of RecordStream: applies a holder's records, in order.
class RecordReplay {
 public:
  void apply_record(wire::ControlRecord record);
  // Returns kCorrupt unless the records gave the state at position.
  Result<StateImage> take_image(const wire::ControlPosition& position);

 private:
  StateImage image_;
  std::vector<wire::ControlRecord> partial_records_;
};

}  // namespace strew
