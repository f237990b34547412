// The order of the writes that reach a volume from different sessions (journal/design/write-order.md). No I/O.
//
// A write can be delayed without limit in a socket or in the network, while its client writes newer data through
// another connection. So a write first takes a position, named by a token, and only then proves that its client is
// still connected. The position is reserved until the content arrives, waits for the older ones, starts, and ends.
//
// Invariants:
// - A write starts only when each overlapping write with a lower token has ended or can never start. Only a write whose
//   client is certainly connected is not waited for: it is concurrent, unless its session is superseded.
// - A reserved position is lost only if its holder has made no progress for its lease, and another write overlaps it.
// - A large payload is sent only in its turn, when all overlapping writes with lower tokens have started. So a write
//   that holds credit waits for none that needs credit.
// - Time counts toward a write's timeout only while the volume refuses writes.
// - Once an exclusive session has taken a position, none with a lower generation takes one.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "journal/block_set.h"
#include "journal/format.pb.h"

namespace strew {

inline constexpr Duration kMinLease = 500ms;
// For a forwarder of release 0.3.0, which neither renews its positions nor waits for their turn.
inline constexpr Duration kUnrenewedLease = 2s;

struct SessionCredential {
  uint64_t id = 0;
  uint64_t revocation_count = 0;  // Of the volume, when the credential was valid.
};

// A client of this gateway that sends a write's content unasked.
class WriteSender {
 public:
  virtual ~WriteSender() = default;

  virtual bool may_have_closed() const = 0;
};

struct PositionRequest {
  uint64_t session = 0;
  std::optional<SessionCredential> credential;
  uint64_t writer_generation = 0;  // 0 unless the session is exclusive.
  BlockRange blocks;               // kAllBlocks if only the content will tell.
  Duration lease = kMinLease;
  bool has_large_payload = false;  // It needs credit on its way to this gateway.
  bool may_arrive_out_of_turn = false;
  bool is_local = false;
  const WriteSender* sender = nullptr;  // It outlives the position. Without one, the write is always waited for.
};

class WriteOrder {
 public:
  using Filter = absl::FunctionRef<bool(const PositionRequest&)>;
  enum class Decision : uint8_t { kStart, kWait, kRefuse };

  // A reserved position that has not been renewed for this long is dropped even if no write overlaps it.
  static constexpr Duration kMaxIdleTime = 30s;
  static constexpr size_t kMaxOvertakingWriteCount = 1 << 20;

  // The tokens and generations start from random_value, so that those of an unrelated attachment are unknown.
  explicit WriteOrder(uint64_t random_value);

  const wire::WriterHistory& get_history() const { return history_; }
  // Continues the history of the previous attachment. Requires that no position has been taken.
  void restore_history(const wire::WriterHistory& history);
  // Returns the token of the latest write of any other session. It changes in a takeover, even without a write.
  uint64_t get_foreign_token(uint64_t session) const {
    return session == history_.latest_writer() ? history_.previous_writer_token() : history_.latest_token();
  }
  // Returns a generation above those of all exclusive sessions so far.
  uint64_t add_exclusive_writer();
  uint64_t get_next_token() const { return next_token_; }
  // Differs after each write and in each attachment. It is 0 while a position exists.
  uint64_t get_content_version() const { return positions_.empty() ? next_token_ : 0; }

  // Returns the token, or nothing for an exclusive session that may have been superseded.
  std::optional<uint64_t> take_position(const PositionRequest& request, TimePoint now);
  // Both return false, and change nothing, unless the position is reserved.
  bool renew_position(uint64_t token, TimePoint now);
  bool return_position(uint64_t token);
  // Only reserved ones are revoked.
  void revoke_positions(Filter should_revoke);
  // Requires a reserved position. Returns true once its payload may be sent.
  bool try_take_turn(uint64_t token, TimePoint now);
  // Narrows a reserved position to the content's blocks. Returns kConflict if it is lost. After success, the position
  // exists until end_write.
  Result<> record_arrival(uint64_t token, BlockRange blocks, TimePoint now);
  // Requires a write that has arrived and has not started. kRefuse is for one that holds credit out of its turn.
  Decision try_start(uint64_t token, TimePoint now);
  void end_write(uint64_t token);
  // Returns deadline, which is the same in each call, plus the time that the write has waited while the volume accepted
  // writes. is_writable stands for the time since the previous call.
  TimePoint update_deadline(uint64_t token, TimePoint deadline, bool is_writable, TimePoint now);

  // It is valid until the next change.
  const PositionRequest& get_request(uint64_t token) const { return positions_.at(token).request; }
  bool has_arrived(uint64_t token) const;
  bool has_position(Filter filter) const;
  bool has_position_before(uint64_t token) const { return !positions_.empty() && positions_.begin()->first < token; }
  // True if a local write has arrived, or its client is making progress.
  bool has_local_write(TimePoint now) const;
  // The positions that try_start waits for or would revoke, in ascending order.
  std::vector<uint64_t> list_awaited_tokens(uint64_t token) const;

 private:
  enum class State : uint8_t { kReserved, kWaiting, kStarted };

  struct Position {
    bool has_lapsed(TimePoint now) const { return state == State::kReserved && now - renewal_time >= request.lease; }

    PositionRequest request;
    uint64_t end_token = 0;  // It is concurrent with the positions from this one on.
    TimePoint renewal_time;  // The last one is the arrival.
    TimePoint deadline_update_time;
    Duration deadline_extension{};
    State state = State::kReserved;
  };
  using Positions = absl::btree_map<uint64_t, Position>;

  // A write that did not wait for a lapsed position of unknown range.
  struct OvertakingWrite {
    uint64_t token = 0;
    BlockRange blocks;
  };

  static bool is_awaited(const Position& position, const Position& older);
  // Returns false if is_blocking holds for an overlapping older position that has not lapsed. Otherwise the lapsed ones
  // for which it holds can no longer change the write's blocks.
  bool try_overtake(uint64_t token, TimePoint now, absl::FunctionRef<bool(const Position&)> is_blocking);
  Positions::iterator find_reserved(uint64_t token);
  Positions::iterator erase_position(Positions::iterator entry);
  void record_overtaking_write(uint64_t token, BlockRange blocks);
  void forget_unknown_range();

  uint64_t next_token_;
  uint64_t first_token_of_writer_;  // The tokens from this one on are those of the latest writer.
  wire::WriterHistory history_;
  Positions positions_;
  size_t unknown_range_count_ = 0;  // Of the reserved positions.
  std::vector<OvertakingWrite> overtaking_writes_;
};

}  // namespace strew
