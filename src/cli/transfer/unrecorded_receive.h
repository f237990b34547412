// Undoes a receive that 0.3.0 has left unfinished. That release kept no record of a receive in the catalog.
#pragma once

#include "cli/transfer/remote_volume.h"

namespace strew {

// Returns whether volume_name had one. It needs no route of cluster version 2, and changes no volume that has only the
// name of such a leftover.
Result<bool> undo_unrecorded_receive(RemoteVolume::Site& site, const std::string& volume_name);

}  // namespace strew
