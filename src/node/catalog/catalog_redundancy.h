// Spare information from which a damaged sector of the catalog is restored at an open (docs/formats/disk.md).
//
// Nothing records whether it exists or is current. A restored sector is used only if it has the region's nonce and the
// checksums of its position.
#pragma once

#include "node/disk/commit_region.h"

namespace strew {

// One XOR sector for each group of consecutive sectors of a checkpoint. They are stored after its end.
class CheckpointParity {
 public:
  // Called with all sectors of the checkpoint, in order.
  void add_sectors(Bytes sectors);
  // It is not synced. Writes nothing if the slot or the device lacks the space.
  Task<> write_to_slot(DiskIo& io, DiskExtent slot);

 private:
  BufferChain parity_sectors_;
  uint64_t sector_count_ = 0;
};

// Both replace the invalid sectors of a buffer that was read from position, and return how many.
Task<Result<size_t>> restore_from_parity(DiskIo& io, DiskExtent slot, uint64_t checkpoint_sector_count,
                                         RegionPosition position, Buffer sectors);
Task<Result<size_t>> restore_from_mirror(DiskIo& io, DiskExtent mirror, RegionPosition position, Buffer sectors);

}  // namespace strew
