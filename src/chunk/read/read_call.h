// What all read requests of a gateway to one disk have in common: the channel, the disk's request window, and the
// retries while its node has no memory.
#pragma once

#include "chunk/chunk_context.h"
#include "chunk/read/hedge_policy.h"

namespace strew {

// Larger client reads use the bulk connection, so that small ones do not queue behind them.
inline constexpr uint32_t kMaxForegroundBlocks = 16;

struct ReadProgress {
  // Waiting behind reads that succeed is no reason for a reconstruction.
  TimePoint get_progress_time() const {
    return awaited_window == nullptr ? start_time : std::max(start_time, awaited_window->get_last_success_time());
  }

  TimePoint start_time;  // Restarts when the request leaves the window.
  const RequestWindow* awaited_window = nullptr;
};

inline CallOptions make_client_read_options(const ChunkContext& context, const HedgePolicy& policy, VolumeId volume,
                                            uint32_t block_count) {
  const ChunkClientSettings& settings = context.settings;
  return {.timeout = std::max(settings.client_read_timeout, 2 * policy.get_stall_delay(settings.min_stall_delay)),
          .channel = block_count <= kMaxForegroundBlocks ? Channel::kForeground : Channel::kBulk,
          .flow = std::to_underlying(volume),
          .response_bytes = block_count * kBlockBytes};
}

// Returns the result of send_request(address), a task that makes one call with these options.
template <typename Function>
std::invoke_result_t<Function, const std::string&> run_read_call(ChunkContext& context, DiskId disk,
                                                                 const CallOptions& options, uint64_t size_bytes,
                                                                 ReadProgress& progress, Function send_request) {
  constexpr Duration kMinBusyBackoff = 8ms;
  constexpr Duration kMaxBusyBackoff = 512ms;
  RequestWindow::Permit permit;
  if (options.channel == Channel::kForeground) {
    RequestWindow& window = context.monitor.get_read_window(disk);
    permit = window.try_acquire(size_bytes);
    if (!permit) {
      progress.awaited_window = &window;
      permit = co_await window.acquire(options.flow, size_bytes, options.timeout);
      progress = {context.runtime.now()};
    }
    if (!permit) {
      co_return make_error(ErrorCode::kTimeout, "no read succeeded within {} s", to_seconds(options.timeout));
    }
  }
  const TimePoint send_time = context.runtime.now();
  for (Duration backoff = kMinBusyBackoff;; backoff *= 2) {
    const wire::DiskInfo* info = context.view.find_disk(disk);
    if (info == nullptr) co_return make_error(ErrorCode::kUnavailable, "the controller no longer lists it");
    auto reply = co_await send_request(info->address());
    if (reply) permit.complete(send_time, context.runtime.now());
    if (!has_error(reply, ErrorCode::kBusy) || backoff > kMaxBusyBackoff) co_return reply;
    // The node has no memory even to queue the request. Reconstruction would send 8 more, and prolong the overload.
    context.runtime.count_event("chunk.busy_read_retried");
    co_await sleep_for(backoff + Duration(context.runtime.generate_random() % backoff.count()));
  }
}

}  // namespace strew
