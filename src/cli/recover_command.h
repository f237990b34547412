// strew recover.
#pragma once

#include "cli/config.h"
#include "cli/output.h"

namespace strew {

// Has the leader refill etcd from the nodes, unless its state is current, and waits until volumes can be opened.
Result<> recover_cluster(const Config& config, bool force, OutputFormat format);

}  // namespace strew
