// The names that a volume and its undo snapshot have during `snapshot receive`. They prove nothing: the volume's record
// says whether it is receiving.
#pragma once

#include "protocol/volume_name.h"

namespace strew {

inline constexpr char kStagingSuffix[] = ".receiving";      // Of a volume that receives an increment.
inline constexpr char kScratchSuffix[] = ".receiving.new";  // Of a volume that a full stream has created.
inline constexpr char kUndoSnapshotName[] = "before-receive";

inline Result<> validate_receiving_name(const std::string& name) {
  constexpr size_t kMaxReceivingNameBytes = kMaxVolumeNameBytes - std::string_view(kScratchSuffix).size();
  RETURN_IF_ERROR(validate_name("volume", name));
  if (name.size() <= kMaxReceivingNameBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "the name of a volume that receives has at most {} characters",
                    kMaxReceivingNameBytes);
}

}  // namespace strew
