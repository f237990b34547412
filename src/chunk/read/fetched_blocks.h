// The blocks that have been read from one fragment. A decode that is planned again, because a source failed or
// is slow, may need other blocks of the remaining sources, and reads only those that it lacks.
#pragma once

#include "chunk/codec/fragment_format.h"

namespace strew {

class FetchedBlocks {
 public:
  // stored holds the blocks of runs, in order. Requires that none of them has been added before.
  void add(BlockRuns runs, Buffer stored) { replies_.push_back({std::move(runs), std::move(stored)}); }

  bool empty() const { return replies_.empty(); }
  BlockRuns find_missing(const BlockRuns& runs) const;
  // Returns the stored blocks of runs, which are ascending and not missing. Copies unless they were added together.
  Buffer gather(const BlockRuns& runs) const;

 private:
  struct Reply {
    BlockRuns runs;
    Buffer stored;
  };

  absl::InlinedVector<Reply, 1> replies_;
};

}  // namespace strew
