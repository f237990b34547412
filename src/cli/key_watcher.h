// Applies the changes of the key file to a running role.
#pragma once

#include <functional>

#include "cli/config.h"
#include "protocol/data_key_store.h"
#include "runtime/linux/linux_runtime.h"

namespace strew {

// Never returns. It ignores a file that has no key in common with the process, which would cut it off. store may be
// null. reload_certificates is called after each change, until it succeeds.
Task<> watch_key_file(LinuxRuntime& runtime, const Config& config, std::shared_ptr<DataKeyStore> store,
                      std::function<Result<>()> reload_certificates = {});

}  // namespace strew
