// Builds and repeats the requests that read and write one fragment.
#pragma once

#include <span>
#include <type_traits>

#include "chunk/codec/fragment_format.h"
#include "placement/range.h"
#include "protocol/node.pb.h"
#include "runtime/task.h"

namespace strew {

inline constexpr int kMaxChunksPerRead = 16;

wire::ReadFragmentRequest make_read_request(DiskId disk, const ChunkId& id, size_t fragment_index,
                                            std::span<const BlockRun> runs, wire::TrafficClass traffic_class);

// Addresses the disk that range.layout has for fragment_index, under range.version.
wire::WriteFragmentRequest make_write_request(const Range& range, const Chunk& chunk, size_t fragment_index,
                                              wire::TrafficClass traffic_class);

// Repeats the request while it returns kBusy. The delay doubles from first_backoff, and the last reply is returned when
// it would exceed max_backoff.
template <typename SendRequest>
std::invoke_result_t<SendRequest> retry_while_busy(Duration first_backoff, Duration max_backoff,
                                                   SendRequest send_request) {
  for (Duration backoff = first_backoff;; backoff *= 2) {
    auto reply = co_await send_request();
    if (!has_error(reply, ErrorCode::kBusy) || backoff > max_backoff) co_return reply;
    co_await sleep_for(backoff);
  }
}

}  // namespace strew
