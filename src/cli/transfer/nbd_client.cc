#include "cli/transfer/nbd_client.h"

#include <libnbd.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <deque>
#include <map>

namespace strew {
namespace {

constexpr uint32_t kDirtyFlag = 1;
// A client that only awaits replies sends nothing, so only keepalive probes find a machine that has lost power.
constexpr int kKeepaliveIntervalSeconds = 5;
constexpr int kPeerTimeoutMs = 60'000;
// For a gateway that is paused, while its kernel answers the probes. A request may wait long for an I/O limit.
constexpr Duration kSilenceTimeout = 10min;

// The sizes and flags of a block status reply, by context.
using StatusReply = std::map<std::string, std::deque<std::pair<uint32_t, uint32_t>>>;

std::unexpected<Error> make_nbd_error() {
  const char* message = nbd_get_error();
  return make_error(ErrorCode::kUnavailable, "{}", message != nullptr ? message : "the NBD connection failed");
}

// A unix socket refuses the options of TCP, and needs none.
void enable_keepalive(int socket) {
  const auto set_option = [&](int level, int option, int value) {
    setsockopt(socket, level, option, &value, sizeof(value));
  };
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kPeerTimeoutMs);
}

// Waits for the next progress of the connection. After a timeout, libnbd can no longer use the buffer of any command.
Result<> poll_connection(nbd_handle* handle) {
  const int event_count = nbd_poll(handle, kSilenceTimeout / 1ms);
  if (event_count < 0) return make_nbd_error();
  if (event_count > 0) return {};
  shutdown(nbd_aio_get_fd(handle), SHUT_RDWR);
  while (nbd_aio_in_flight(handle) > 0 && nbd_poll(handle, 0) > 0) continue;
  return make_error(ErrorCode::kTimeout, "the gateway has not answered for {} s", to_seconds(kSilenceTimeout));
}

// NOLINTNEXTLINE(readability-non-const-parameter): libnbd defines the signature.
int collect_status(void* reply, const char* context, uint64_t /*offset*/, uint32_t* entries, size_t entry_count, int*) {
  auto& descriptors = (*static_cast<StatusReply*>(reply))[context];
  for (size_t index = 0; index + 1 < entry_count; index += 2)
    descriptors.emplace_back(entries[index], entries[index + 1]);
  return 0;
}

}  // namespace

// Without a disconnect request, the volume would keep a client that may return.
void NbdClient::Closer::operator()(nbd_handle* handle) const {
  if (nbd_aio_in_flight(handle) == 0 && nbd_aio_disconnect(handle, 0) == 0) {
    while (nbd_aio_is_closed(handle) == 0 && nbd_aio_is_dead(handle) == 0 && poll_connection(handle)) continue;
  }
  nbd_close(handle);
}

Result<NbdClient> NbdClient::connect(const std::string& uri, const std::string& base_name) {
  NbdClient client;
  client.handle_.reset(nbd_create());
  nbd_handle* handle = client.handle_.get();
  if (!base_name.empty()) client.dirty_context_ = "qemu:dirty-bitmap:" + base_name;
  const char* dirty_context = client.dirty_context_.c_str();
  if (handle == nullptr || nbd_set_uri_allow_local_file(handle, true) < 0 ||
      nbd_add_meta_context(handle, LIBNBD_CONTEXT_BASE_ALLOCATION) < 0 ||
      (!base_name.empty() && nbd_add_meta_context(handle, dirty_context) < 0) ||
      nbd_aio_connect_uri(handle, uri.c_str()) < 0) {
    return make_nbd_error();
  }
  // Each address of a host name gets another socket.
  for (enable_keepalive(nbd_aio_get_fd(handle)); nbd_aio_is_connecting(handle) == 1;
       enable_keepalive(nbd_aio_get_fd(handle))) {
    RETURN_IF_ERROR(poll_connection(handle));
  }
  if (nbd_aio_is_ready(handle) != 1) return make_nbd_error();
  if (!base_name.empty() && nbd_can_meta_context(handle, dirty_context) != 1)
    return make_error(ErrorCode::kInvalidArgument, "{} is not an older snapshot of the same volume", base_name);
  return client;
}

uint64_t NbdClient::get_size_bytes() const { return nbd_get_size(handle_.get()); }

Result<uint64_t> NbdClient::list_runs(uint64_t offset, std::vector<Run>& runs) {
  StatusReply reply;
  const uint64_t count = std::min(get_size_bytes() - offset, kMaxTrimmedExtentBytes);
  const uint64_t end_offset = offset + count;
  const nbd_extent_callback collector{.callback = collect_status, .user_data = &reply};
  RETURN_IF_ERROR(wait_for_commands({nbd_aio_block_status(handle_.get(), count, offset, collector, {}, 0)}));
  auto& allocations = reply[LIBNBD_CONTEXT_BASE_ALLOCATION];
  auto& changes = reply[dirty_context_];
  const bool has_base = !dirty_context_.empty();
  if (!has_base) changes.emplace_back(count, 0);
  if (allocations.empty() || changes.empty()) return make_error(ErrorCode::kCorrupt, "the block status has no extent");
  // Each context may cover another part of the request.
  while (!allocations.empty() && !changes.empty() && offset < end_offset) {
    const auto size_bytes = std::min<uint64_t>({allocations.front().first, changes.front().first, end_offset - offset});
    const bool is_allocated = (allocations.front().second & LIBNBD_STATE_ZERO) == 0;
    if (has_base ? (changes.front().second & kDirtyFlag) != 0 : is_allocated)
      runs.push_back({offset, size_bytes, is_allocated});
    offset += size_bytes;
    for (auto* descriptors : {&allocations, &changes}) {
      descriptors->front().first -= size_bytes;
      if (descriptors->front().first == 0) descriptors->pop_front();
    }
  }
  return offset;
}

Result<> NbdClient::read_extents(const ExtentSink& sink) {
  ExtentBatch batch;
  uint64_t data_bytes = 0;
  const auto pass_batch = [&]() -> Result<> {
    RETURN_IF_ERROR(read(batch));
    data_bytes = 0;
    return sink(std::exchange(batch, {}));
  };
  for (uint64_t offset = 0; offset < get_size_bytes();) {
    std::vector<Run> runs;
    ASSIGN_OR_RETURN(offset, list_runs(offset, runs));
    for (const Run& run : runs) {
      const uint64_t max_bytes = run.is_allocated ? kMaxDataExtentBytes : kMaxTrimmedExtentBytes;
      for (uint64_t start = 0; start < run.size_bytes; start += max_bytes) {
        const uint64_t size_bytes = std::min(max_bytes, run.size_bytes - start);
        batch.push_back({run.offset + start, size_bytes, std::string(run.is_allocated ? size_bytes : 0, '\0')});
        data_bytes += batch.back().data.size();
        if (batch.size() == kMaxBatchExtentCount || data_bytes >= kBatchDataBytes) RETURN_IF_ERROR(pass_batch());
      }
    }
  }
  return batch.empty() ? Result<>() : pass_batch();
}

// All commands have ended on return, so their buffers may be freed.
Result<> NbdClient::wait_for_commands(const std::vector<int64_t>& cookies) {
  Result<> result;
  if (!cookies.empty() && cookies.back() < 0) result = make_nbd_error();
  while (nbd_aio_in_flight(handle_.get()) > 0) RETURN_IF_ERROR(poll_connection(handle_.get()));
  for (const int64_t cookie : cookies) {
    if (result && nbd_aio_command_completed(handle_.get(), cookie) != 1) result = make_nbd_error();
  }
  return result;
}

Result<> NbdClient::read(ExtentBatch& batch) {
  std::vector<int64_t> cookies;
  for (ContentExtent& extent : batch) {
    if (extent.data.empty()) continue;
    cookies.push_back(nbd_aio_pread(handle_.get(), extent.data.data(), extent.data.size(), extent.offset, {}, 0));
    if (cookies.back() < 0) break;
  }
  return wait_for_commands(cookies);
}

Result<> NbdClient::write(const ExtentBatch& batch) {
  std::vector<int64_t> cookies;
  for (const ContentExtent& extent : batch) {
    cookies.push_back(extent.data.empty()
                          ? nbd_aio_zero(handle_.get(), extent.size_bytes, extent.offset, {}, 0)
                          : nbd_aio_pwrite(handle_.get(), extent.data.data(), extent.size_bytes, extent.offset, {}, 0));
    if (cookies.back() < 0) break;
  }
  return wait_for_commands(cookies);
}

}  // namespace strew
