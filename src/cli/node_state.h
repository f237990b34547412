// A node's --runtime-directory.
#pragma once

#include <memory>

#include "cli/files.h"
#include "node/disk/registration_cache.h"

namespace strew {

// Its entries are not synced, and are valid only until the machine reboots, and only in the file that was written. So
// neither a restored file system nor a restored copy of the directory revives one.
Result<std::shared_ptr<RegistrationCache>> open_registration_cache(const Path& runtime_directory);

}  // namespace strew
