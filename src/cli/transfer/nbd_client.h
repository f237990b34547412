// A blocking connection to the export of a volume or snapshot.
#pragma once

#include <memory>

#include "cli/transfer/content_extent.h"

struct nbd_handle;

namespace strew {

class NbdClient {
 public:
  // With a base_name, the export is a snapshot, and read_extents passes what differs from that older one.
  static Result<NbdClient> connect(const std::string& uri, const std::string& base_name = "");

  uint64_t get_size_bytes() const;
  // Passes the allocated extents to sink. With a base, it passes the changed ones, including those that were trimmed.
  Result<> read_extents(const ExtentSink& sink);
  // Fills the data of each extent, which must already have its size.
  Result<> read(ExtentBatch& batch);
  // The writes are durable on return.
  Result<> write(const ExtentBatch& batch);

 private:
  struct Closer {
    void operator()(nbd_handle* handle) const;
  };
  struct Run {
    uint64_t offset = 0;
    uint64_t size_bytes = 0;
    bool is_allocated = false;
  };

  // Appends the runs to copy from offset on, and returns the offset at which the reply ends.
  Result<uint64_t> list_runs(uint64_t offset, std::vector<Run>& runs);
  Result<> wait_for_commands(const std::vector<int64_t>& cookies);

  std::unique_ptr<nbd_handle, Closer> handle_;
  std::string dirty_context_;
};

}  // namespace strew
