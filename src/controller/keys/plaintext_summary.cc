#include "controller/keys/plaintext_summary.h"

namespace strew {

uint64_t count_plaintext_bytes(const ControlState& state) {
  uint64_t size_bytes = 0;
  for (const auto& [id, disk] : state.registry.get_disks()) {
    if (!disk.record.is_removed()) size_bytes += disk.get_plaintext_bytes();
  }
  return size_bytes;
}

std::string describe_plaintext(const ControlState& state) {
  const uint64_t size_bytes = count_plaintext_bytes(state);
  if (size_bytes == 0) return "";
  return fmt::format(
      "up to {} MiB are plaintext from before the upgrade, and are being encrypted; that of failed disks stays until "
      "`strew disk remove`, and that of snapshots with clones until `strew volume flatten` of the clones",
      divide_rounding_up(size_bytes, kMiB));
}

}  // namespace strew
