#include "controller/store/version_1_check.h"

#include "controller/store/leader_store.h"

namespace strew {

Result<> check_version_1_state(const StateImage& image) {
  const std::string volume_prefix = make_state_key("volume/");
  int64_t volume_count = 0;
  for (const auto& [key, value] : image.get_values()) {
    if (!key.starts_with(volume_prefix)) continue;
    ++volume_count;
    stored::Volume volume;
    RETURN_IF_ERROR(decode_stored_value(key, value, volume));
    const uint64_t journal = volume.record().journal();
    if (journal == 0) continue;
    for (const std::string& needed_key : {make_numbered_key("journal/", journal), std::string("counter/journal")}) {
      if (image.find_value(make_state_key(needed_key)) != nullptr) continue;
      return make_error(ErrorCode::kDataLoss, "volume {} needs the missing key {}: put it back first",
                        volume.record().name(), make_state_key(needed_key));
    }
  }

  stored::VolumeCounter counter;
  const std::string counter_key = make_state_key("counter/volume");
  if (const auto* value = image.find_value(counter_key))
    RETURN_IF_ERROR(decode_stored_value(counter_key, *value, counter));
  const int64_t absent_count = counter.last_volume() - volume_count;
  if (absent_count <= counter.deletion_request_ids_size()) return {};
  return make_error(
      ErrorCode::kDataLoss,
      "the state of release 0.1.0 lacks {} volumes, and records only its last {} deletions: put the missing keys "
      "back, or add --force if the remaining {} volumes are all that should exist",
      absent_count, counter.deletion_request_ids_size(), volume_count);
}

}  // namespace strew
