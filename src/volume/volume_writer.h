// A client's writes to a volume.
#pragma once

#include <absl/container/inlined_vector.h>

#include "volume/volume.h"

namespace strew {

struct WriteRequest {
  // Requires a range within this request. A part of write_volume keeps its tag.
  WriteRequest slice(uint64_t slice_offset, uint64_t slice_bytes) const;

  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  Buffer data;                                // Empty to write zeros.
  std::optional<ClientWriteAttempt> attempt;  // If the frontend may repeat the write.
};

// A range of a request that is submitted in one record.
struct WritePart {
  enum class State : uint8_t {
    kUnstarted,  // If the write's task is destroyed now, the part never takes effect.
    kStarted,
    kWritten,  // This and kFailed are set only in a write of several parts.
    kFailed,
  };

  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  State state = State::kUnstarted;
};
using WriteParts = absl::InlinedVector<WritePart, 1>;

// The deadline is postponed by the time spent in queues that advance, so that long queues fail no write. kNotOwner
// means that nothing was submitted, so the request may be repeated at the new owner. After any other error, each block
// may or may not be written, but is ordered before all later writes. parts is empty at first, and shows the progress.
Task<Result<>> write_volume(Volume& volume, WriteRequest request, TimePoint deadline, WriteParts& parts);

// True if the disks have no space for clients' data. Only a trim, a deletion or GC ends that.
bool is_cluster_full(VolumeContext& context);
// Returns the cause for which a write of blocks would time out at present.
Result<> check_volume_writable(Volume& volume, BlockRange blocks, bool is_trim);

}  // namespace strew
