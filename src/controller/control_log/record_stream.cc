#include "controller/control_log/record_stream.h"

#include "protocol/control_log.h"

namespace strew {
namespace {

constexpr size_t kMaxChangedBytes = kMiB;
constexpr size_t kCheckpointPageBytes = 64 * kKiB;
constexpr size_t kChangeFramingBytes = 12;
static_assert(kMaxChangedBytes + MetadataTransaction::kMaxBytes < kMaxControlRecordBytes);

// Returns the size of the change.
size_t add_change(wire::ControlRecord& record, const std::string& key, const std::string* value) {
  wire::ControlRecord::Change& change = *record.add_changes();
  change.set_key(key);
  if (value != nullptr) change.set_value(*value);
  return kChangeFramingBytes + key.size() + change.value().size();
}

}  // namespace

RecordStream::RecordStream(const wire::ControlLogStatus& status)
    : position_(status.position()), has_checkpoint_(status.has_position() && !status.has_partial_changes()) {
  if (!has_checkpoint_) start_checkpoint();
}

void RecordStream::start_checkpoint() { next_checkpoint_key_ = ""; }

std::optional<wire::ControlRecord> RecordStream::make_record(const StoredState& state,
                                                             const wire::ControlPosition& position) {
  if (is_idle() && is_same_position(position_, position)) return std::nullopt;
  if (auto keys = state.history.list_changed_keys(position_, position)) {
    pending_keys_.merge(*keys);
  } else {
    pending_keys_.clear();
    has_checkpoint_ = false;
    start_checkpoint();
  }
  position_ = position;

  wire::ControlRecord record;
  size_t size_bytes = 0;
  while (!pending_keys_.empty() && size_bytes < kMaxChangedBytes) {
    const std::string key = std::move(pending_keys_.extract(pending_keys_.begin()).value());
    size_bytes += add_change(record, key, state.image.find_value(key));
  }
  if (next_checkpoint_key_) {
    record.set_starts_checkpoint(next_checkpoint_key_->empty());
    const size_t max_bytes = std::min(2 * size_bytes + kCheckpointPageBytes, kMaxChangedBytes);
    const auto& values = state.image.get_values();
    auto entry = values.lower_bound(*next_checkpoint_key_);
    for (; entry != values.end() && size_bytes < max_bytes; ++entry) {
      size_bytes += add_change(record, entry->first, &entry->second);
    }
    if (entry != values.end()) {
      next_checkpoint_key_ = entry->first;
    } else if (pending_keys_.empty()) {
      next_checkpoint_key_.reset();
      record.set_ends_checkpoint(true);
      has_checkpoint_ = true;
    }
  }
  if (has_checkpoint_ && pending_keys_.empty()) {
    *record.mutable_position() = position;
    *record.mutable_holders() = read_holders(state.image);
    *record.mutable_lineage() = read_lineage(state.image);
  }
  return record;
}

void RecordReplay::apply_record(wire::ControlRecord record) {
  if (!partial_records_.emplace_back(std::move(record)).has_position()) return;
  for (wire::ControlRecord& partial_record : std::exchange(partial_records_, {})) {
    for (wire::ControlRecord::Change& change : *partial_record.mutable_changes()) {
      image_.set_value(change.key(),
                       change.has_value() ? std::optional(std::move(*change.mutable_value())) : std::nullopt);
    }
  }
}

Result<StateImage> RecordReplay::take_image(const wire::ControlPosition& position) {
  if (image_.get_digest() == position.digest()) return std::move(image_);
  return make_error(ErrorCode::kCorrupt, "the copy of control version {} has digest {:016x}, but {:016x} was stored",
                    position.version(), image_.get_digest(), position.digest());
}

}  // namespace strew
