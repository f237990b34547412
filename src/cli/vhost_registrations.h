// The copy of a gateway's vhost-user registrations in its state directory, from which the sockets return after a
// reboot.
#pragma once

#include "cli/files.h"
#include "gateway/vhost/socket_directory.h"

namespace strew {

// Restores them only into an empty vhost_directory. Otherwise that has outlived the last gateway, and is newer.
Result<> restore_vhost_registrations(const Path& state_directory, const Path& vhost_directory);
// Blocks until they are durable.
Result<> store_vhost_registrations(const Path& state_directory, const vhost::Registrations& registrations);

}  // namespace strew
