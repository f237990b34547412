// One sync covers a commit of the catalog's log and the data of its new fragments, so a power loss may keep the commit
// without the data. That can be true only of the last commit, whose fragments are verified when the disk opens.
#pragma once

#include "node/catalog/fragment_index.h"
#include "node/disk/disk_io.h"

namespace strew {

// Returns the current records among last_commit's whose data fails its checksums, with is_incomplete set.
Task<Result<std::vector<FragmentRecord>>> find_incomplete_fragments(DiskIo& io, const FragmentIndex& index,
                                                                    Buffer last_commit);

}  // namespace strew
