// Keeps the two copies of a disk's superblock.
//
// Invariant: get() returns a value that both copies have held, so the loss of one copy never undoes an update that was
// acted on.
#pragma once

#include <functional>

#include "node/disk/disk_io.h"
#include "node/disk/superblock.h"

namespace strew {

// Writes nothing. Returns kConflict unless the device has the disk with the UUID.
Task<Result<Superblock>> read_superblock(Device& device, const std::string& uuid);

class SuperblockStore {
 public:
  explicit SuperblockStore(DiskIo& io) : io_(io) {}

  // Writes nothing. Returns false if the device has no valid superblock.
  Task<Result<bool>> load();
  // Writes nothing. Returns kConflict if the device no longer has the disk that was loaded.
  Task<Result<>> reload();
  // For a device without a valid superblock. Returns kConflict unless it is blank or force_format is set.
  Task<Result<>> format(bool force_format);
  // The first write to a loaded disk. On success both copies have kDiskFormatVersion, so an older release refuses the
  // disk before it holds any newer record.
  Task<Result<>> repair_copies();
  Task<Result<>> update(std::function<void(Superblock&)> modify);
  // Reads one copy, alternately. Repairs it if the other is intact, and otherwise returns kCorrupt.
  Task<Result<>> verify();

  const Superblock& get() const { return superblock_; }

 private:
  Task<Result<Buffer>> read_copy(size_t copy_index);
  Task<Result<>> write_copies(Superblock superblock);

  DiskIo& io_;
  Superblock superblock_;
  bool are_copies_equal_ = false;
  size_t next_copy_index_ = 0;
  Semaphore mutex_{1};
};

}  // namespace strew
