// Files and block devices, opened with O_DIRECT. A durable write has RWF_DSYNC, and a sync is an fdatasync.
//
// Invariants:
// - The loop's thread makes no call that can block on a disk. Files on tmpfs have no disk and are accessed inline.
// - A device has a bounded number of operations in the kernel, cancelled ones included, and adds as many kernel workers
//   to the ring's limit. A hung device therefore cannot take the workers of another.
// - The lock belongs to the open file description, so it lasts until the last write of a killed process has finished.
#pragma once

#include "runtime/linux/io_ring.h"
#include "runtime/linux/mailbox.h"
#include "runtime/runtime.h"

namespace strew {

// Returns kBusy if another process holds the device, and kIo for every other failure.
// With uses_helper, a block device gets a DeviceHelper.
Task<Result<std::unique_ptr<Device>>> open_linux_device(std::shared_ptr<Mailbox> mailbox, std::string path,
                                                        bool uses_helper);

}  // namespace strew
