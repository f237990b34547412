#include "tests/simulation/harness/history.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "runtime/simulator/event_queue.h"

namespace strew {
namespace {

// The first four bytes of a sector are the request ID. For ID 0 the sector is all zeros.
void fill_sector(VolumeId volume, uint64_t offset, uint32_t request_id, MutableBytes sector) {
  std::array<uint64_t, kTestSectorBytes / sizeof(uint64_t)> words{};
  if (request_id != 0) {
    const uint64_t address = SeededRandom((uint64_t{std::to_underlying(volume)} << 48U) ^ offset).generate();
    // An arithmetic progression, which the compiler vectorizes. Its first term and its difference are random.
    SeededRandom random(address ^ request_id);
    uint64_t value = random.generate();
    const uint64_t difference = random.generate();
    for (uint64_t& word : words) word = value += difference;
    std::memcpy(words.data(), &request_id, sizeof(request_id));
  }
  std::memcpy(sector.data(), words.data(), kTestSectorBytes);
}

}  // namespace

Buffer generate_write_data(const ClientRequest& request) {
  Buffer data = Buffer::allocate(request.size_bytes);
  for (uint64_t offset = 0; offset < request.size_bytes; offset += kTestSectorBytes) {
    fill_sector(request.volume, request.offset + offset, request.id, data.span().subspan(offset));
  }
  return data;
}

void History::record_start(ClientRequest& request) {
  request.id = next_request_id_++;
  request.start = next_position_++;
}

void History::record_write_end(const ClientRequest& request, bool is_acknowledged) {
  const uint32_t value = request.kind == ClientRequest::Kind::kWrite ? request.id : 0;
  const auto kind = is_acknowledged ? BlockOperation::Kind::kAcknowledgedWrite : BlockOperation::Kind::kFailedWrite;
  add_operations(request, {.kind = kind}, std::vector(request.size_bytes / kTestSectorBytes, value));
}

Result<> History::record_read_end(const ClientRequest& request, Bytes data) {
  if (data.size() != request.size_bytes) {
    return make_error(ErrorCode::kCorrupt, "request={} read {} bytes, expected {}", request.id, data.size(),
                      request.size_bytes);
  }
  std::vector<uint32_t> values;
  std::array<uint8_t, kTestSectorBytes> expected{};
  for (uint64_t offset = 0; offset < data.size(); offset += kTestSectorBytes) {
    std::memcpy(&values.emplace_back(), &data[offset], sizeof(uint32_t));
    fill_sector(request.volume, request.offset + offset, values.back(), expected);
    if (std::memcmp(expected.data(), &data[offset], kTestSectorBytes) != 0) {
      return make_error(ErrorCode::kCorrupt, "request={} read bytes never written to volume={} offset={}", request.id,
                        request.volume, request.offset + offset);
    }
  }
  add_operations(request, {.kind = BlockOperation::Kind::kRead}, values);
  return {};
}

void History::add_operations(const ClientRequest& request, BlockOperation operation,
                             const std::vector<uint32_t>& values) {
  operation.start = request.start;
  operation.end = next_position_++;
  operation.sector_mask = 0;
  operation.request_id = request.id;
  BlockOperation* part = nullptr;
  for (size_t index = 0; index < values.size(); ++index) {
    const uint64_t sector = (request.offset / kTestSectorBytes) + index;
    if (index == 0 || sector % kSectorsPerBlock == 0) {
      part = &blocks_[{request.volume, sector / kSectorsPerBlock}].emplace_back(operation);
    }
    part->sector_mask |= 1U << (sector % kSectorsPerBlock);
    part->values[sector % kSectorsPerBlock] = values[index];
  }
}

Result<> History::check_linearizability() const {
  for (const auto& [block, operations] : blocks_) {
    if (const Result<> result = check_block_history(operations); !result) {
      return make_error(result.error().code, "P3 violated: volume={} block={}: {}", block.first, block.second,
                        result.error().message);
    }
  }
  return {};
}

}  // namespace strew
