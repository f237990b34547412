// What a frontend, such as the NBD server, needs from the rest of the gateway.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "journal/write_tag.h"
#include "protocol/gateway_reload.pb.h"
#include "runtime/sync.h"
#include "volume/allocation_extent.h"

namespace strew {

class CloseDetector;
class Socket;

// A request's share of an admission budget.
struct AdmissionPermit : ListHook {
  Semaphore::Permit permit;
};

struct WriteContent {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  Buffer data;  // Empty to write zeros.
};

// What is known of a write before its content.
struct WriteBounds {
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
  uint64_t data_bytes = 0;  // What the volume's limits charge.
};
inline constexpr WriteBounds kAnyRangeWithoutData{0, uint64_t{1} << 52};

class WriteSource {
 public:
  virtual ~WriteSource() = default;

  // Asks the client for the content, which is within the write's bounds.
  virtual Task<Result<WriteContent>> receive_write() = 0;
  // When the client last delivered content, of this write or of one that it sends first.
  virtual TimePoint get_progress_time() const = 0;
};

// One client connection's access to one volume. Requests may run concurrently, have any alignment, and are non-empty
// and within the volume, which may have grown since the session began.
// Destroying a request's task drops the request, unless it already has its position in the
// journal. A successful write is durable. A write alone may be empty: it succeeds once the volume accepts writes.
//
// Errors: kTooFewHomes and kNoSpace come after the write timeout and are retryable. After kSessionEnded the connection
// must close without a reply. All others are I/O errors.
class Session {
 public:
  virtual ~Session() = default;

  // A frontend awaits this before the first request, with the client's socket, which outlives the session. The session
  // uses it to detect abandoned writes. Unless the client has closed it or has asked to disconnect when the session is
  // destroyed, the client is expected to reconnect. After an error the client must be refused.
  virtual Task<Result<>> attach_client(const Socket& /*socket*/) { co_return {}; }
  // Precedes attach_client. Once an exclusive session that became so later has written, a write ends this one.
  virtual Task<Result<>> make_exclusive() { co_return {}; }
  // For a reload: what the successor needs to open the same content.
  virtual wire::KeptSession save_session() const { return {}; }
  // As attach_client, for a client that was attached to the saved session.
  virtual Task<Result<>> attach_kept_client(const Socket& socket, wire::KeptSession /*saved*/) {
    return attach_client(socket);
  }
  // The detector outlives the session's requests.
  virtual void set_close_detector(CloseDetector& /*detector*/) {}
  virtual void record_disconnect_request() {}
  // For a frontend that would repeat a refused write, which could then take effect twice.
  virtual void remove_write_timeout() {}
  // Lets the owner end the session after a revocation that this gateway misses. See ForwardRequest.
  virtual void set_credential(uint64_t /*credential_id*/, uint64_t /*revocation_count*/) {}

  virtual uint64_t get_size_bytes() const = 0;
  virtual Task<Result<BufferChain>> read(uint64_t offset, uint64_t size_bytes) = 0;
  virtual Task<Result<>> write(uint64_t offset, Buffer data) = 0;
  // Makes the range read as zeros, and frees its whole blocks.
  virtual Task<Result<>> write_zeros(uint64_t offset, uint64_t size_bytes) = 0;
  // As write or, if data is empty, write_zeros. A repeat leaves out the parts that an earlier attempt has submitted.
  virtual Task<Result<>> write_once(uint64_t offset, uint64_t size_bytes, Buffer data, ClientWriteAttempt /*attempt*/) {
    return data.empty() ? write_zeros(offset, size_bytes) : write(offset, std::move(data));
  }
  // Takes the write's position in the volume's order, and only then calls source, at most once. So a client that
  // delivers the content has sent no later write with an earlier position. Returns kConflict, and changes nothing, if
  // the position is lost after that call. Returns the errors of source too.
  virtual Task<Result<>> write_deferred(WriteBounds /*bounds*/, WriteSource& source) {
    CO_ASSIGN_OR_RETURN(WriteContent content, co_await source.receive_write());
    if (content.data.empty()) co_return co_await write_zeros(content.offset, content.size_bytes);
    co_return co_await write(content.offset, std::move(content.data));
  }
  // Tells that the request in these slots will not be repeated.
  virtual void release_write_slots(uint64_t /*first_slot*/) {}
  // A tag generation that the volume has reached.
  virtual uint32_t get_tag_generation() const { return 0; }
  // Describes a non-empty prefix of the range. The caller needs only its first max_extent_count extents.
  virtual Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t offset, uint64_t size_bytes,
                                                                     uint32_t max_extent_count) = 0;
  // Once it is set, the connection must close and drop its requests, buffered ones too.
  virtual Event& get_end_event() = 0;
  // True while the volume's rate limits are delaying requests.
  virtual bool is_throttled() const { return false; }
  virtual bool has_limits() const { return false; }
  // Waits for the rate limits in advance, so that the next read or write of size_bytes does not.
  virtual Task<> reserve_limits(uint64_t /*size_bytes*/) { co_return; }
  // Empties permit as soon as the rate limits delay a request of this session. Either may be destroyed first.
  virtual void release_when_throttled(AdmissionPermit& /*permit*/) {}

  virtual bool is_read_only() const { return false; }
  // The names of the snapshots that get_dirty_extents can compare with.
  virtual std::vector<std::string> list_dirty_bitmaps() const { return {}; }
  // As get_allocation. An extent without is_allocated has the same content in the snapshot bitmap_name.
  virtual Task<Result<std::vector<AllocationExtent>>> get_dirty_extents(std::string bitmap_name, uint64_t /*offset*/,
                                                                        uint64_t /*size_bytes*/,
                                                                        uint32_t /*max_extent_count*/) {
    co_return make_error(ErrorCode::kNotFound, "the export has no dirty bitmap {}", bitmap_name);
  }
};

class SessionProvider {
 public:
  virtual ~SessionProvider() = default;

  // Returns kNotFound for an unknown export.
  virtual Task<Result<std::unique_ptr<Session>>> open_session(std::string export_name) = 0;
};

}  // namespace strew
