// Records what clients send and receive, and checks it block by block.
//
// Each written sector's content is derived from its volume, address and request ID, so a read identifies the write
// that it saw, and any other content is a violation.
#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "placement/ids.h"
#include "tests/simulation/harness/linearizability.h"

namespace strew {

struct ClientRequest {
  enum class Kind : uint8_t { kRead, kWrite, kWriteZeros };

  Kind kind = Kind::kRead;
  VolumeId volume{};
  uint64_t offset = 0;  // The offset and the size are multiples of kTestSectorBytes.
  uint64_t size_bytes = 0;
  uint32_t id = 0;  // The ID and the start are set by History::record_start.
  uint64_t start = 0;
};

Buffer generate_write_data(const ClientRequest& request);

class History {
 public:
  void record_start(ClientRequest& request);
  void record_write_end(const ClientRequest& request, bool is_acknowledged);
  // Fails if a sector holds bytes that no write sent to it.
  Result<> record_read_end(const ClientRequest& request, Bytes data);

  // Requires that every write has ended.
  Result<> check_linearizability() const;

 private:
  void add_operations(const ClientRequest& request, BlockOperation operation, const std::vector<uint32_t>& values);

  uint32_t next_request_id_ = 1;
  uint64_t next_position_ = 1;
  std::map<std::pair<VolumeId, uint64_t>, std::vector<BlockOperation>> blocks_;
};

}  // namespace strew
