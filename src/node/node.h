// The storage role: the disks of one machine and the RPC service in front of them.
#pragma once

#include <memory>
#include <string>

#include "node/node_settings.h"
#include "runtime/runtime.h"

namespace strew {

class DiskSet;

// Owns everything in its process. Destroying it stops the node.
class Node {
 public:
  Node(Runtime& runtime, NodeSettings settings);
  ~Node();

  // Returns only on a fatal error. A failed disk is not one.
  Task<Result<>> run();
  const DiskSet& get_disks() const;
  // Returns what repair, the link and the disks are doing at this instant, as fields of a log line.
  std::string describe_activity();

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace strew
