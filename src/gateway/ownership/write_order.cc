#include "gateway/ownership/write_order.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>

#include "base/deadline.h"

namespace strew {

WriteOrder::WriteOrder(uint64_t random_value) : next_token_(random_value / 2 + 2), first_token_of_writer_(next_token_) {
  history_.set_latest_token(next_token_ - 1);
  history_.set_previous_writer_token(next_token_ - 1);
  history_.set_min_generation(next_token_);
  history_.set_max_generation(next_token_ - 1);
}

void WriteOrder::restore_history(const wire::WriterHistory& history) {
  STREW_CHECK(history_.latest_writer() == 0 && positions_.empty());
  history_ = history;
}

uint64_t WriteOrder::add_exclusive_writer() {
  history_.set_max_generation(history_.max_generation() + 1);
  return history_.max_generation();
}

std::optional<uint64_t> WriteOrder::take_position(const PositionRequest& request, TimePoint now) {
  // An empty write only asks whether the volume is writable, as the service that resumes guests does.
  if (const uint64_t generation = request.writer_generation; generation != 0 && request.blocks.get_count() > 0) {
    if (generation < history_.min_generation() || generation > history_.max_generation()) return std::nullopt;
    history_.set_min_generation(generation);
  }
  for (auto entry = positions_.begin(); entry != positions_.end() && entry->second.state == State::kReserved &&
                                        now - entry->second.renewal_time >= kMaxIdleTime;) {
    entry = erase_position(entry);
  }
  const uint64_t token = next_token_++;
  if (history_.latest_writer() != request.session) {
    history_.set_latest_writer(request.session);
    history_.set_previous_writer_token(history_.latest_token());
    first_token_of_writer_ = token;
  }
  history_.set_latest_token(token);
  if (request.blocks == kAllBlocks) ++unknown_range_count_;
  // A sender's own writes are concurrent, so a sole writer scans nothing.
  const uint64_t end_token = request.sender != nullptr ? first_token_of_writer_ : token;
  positions_.emplace_hint(positions_.end(), token, Position{request, end_token, now, now});
  return token;
}

WriteOrder::Positions::iterator WriteOrder::find_reserved(uint64_t token) {
  const auto entry = positions_.find(token);
  return entry != positions_.end() && entry->second.state == State::kReserved ? entry : positions_.end();
}

void WriteOrder::forget_unknown_range() {
  STREW_CHECK(unknown_range_count_ > 0);
  if (--unknown_range_count_ == 0) overtaking_writes_ = {};
}

WriteOrder::Positions::iterator WriteOrder::erase_position(Positions::iterator entry) {
  STREW_CHECK(entry->second.state == State::kReserved);
  if (entry->second.request.blocks == kAllBlocks) forget_unknown_range();
  return positions_.erase(entry);
}

bool WriteOrder::renew_position(uint64_t token, TimePoint now) {
  const auto entry = find_reserved(token);
  if (entry == positions_.end()) return false;
  entry->second.renewal_time = now;
  return true;
}

bool WriteOrder::return_position(uint64_t token) {
  const auto entry = find_reserved(token);
  if (entry == positions_.end()) return false;
  erase_position(entry);
  return true;
}

void WriteOrder::revoke_positions(Filter should_revoke) {
  for (auto entry = positions_.begin(); entry != positions_.end();) {
    const bool is_revoked = entry->second.state == State::kReserved && should_revoke(entry->second.request);
    entry = is_revoked ? erase_position(entry) : std::next(entry);
  }
}

bool WriteOrder::try_overtake(uint64_t token, TimePoint now, absl::FunctionRef<bool(const Position&)> is_blocking) {
  const Position& position = positions_.at(token);
  const BlockRange blocks = position.request.blocks;
  absl::InlinedVector<uint64_t, 4> revoked_tokens;
  bool has_unknown_range = false;
  for (const auto& [older_token, older] : positions_) {
    if (older_token >= position.end_token) break;
    if (!older.request.blocks.overlaps(blocks) || !is_blocking(older)) continue;
    if (!older.has_lapsed(now)) return false;
    if (older.request.blocks == kAllBlocks) {
      has_unknown_range = true;
    } else {
      revoked_tokens.push_back(older_token);
    }
  }
  for (const uint64_t older_token : revoked_tokens) STREW_CHECK(return_position(older_token));
  if (has_unknown_range) record_overtaking_write(token, blocks);
  return true;
}

void WriteOrder::record_overtaking_write(uint64_t token, BlockRange blocks) {
  overtaking_writes_.push_back({token, blocks});
  if (overtaking_writes_.size() <= kMaxOvertakingWriteCount) return;
  // The newer half of the records stays. The positions that need the others are revoked.
  const auto middle = overtaking_writes_.begin() + kMaxOvertakingWriteCount / 2;
  const uint64_t end_token =
      std::ranges::max_element(overtaking_writes_.begin(), middle, {}, &OvertakingWrite::token)->token;
  overtaking_writes_.erase(overtaking_writes_.begin(), middle);
  for (auto entry = positions_.begin(); entry != positions_.end() && entry->first < end_token;) {
    const bool is_revoked = entry->second.state == State::kReserved && entry->second.request.blocks == kAllBlocks;
    entry = is_revoked ? erase_position(entry) : std::next(entry);
  }
}

// A concurrent write counts too, because its client may close before this one arrives.
bool WriteOrder::try_take_turn(uint64_t token, TimePoint now) {
  STREW_CHECK(positions_.at(token).state == State::kReserved);
  return try_overtake(token, now, [](const Position& older) { return older.state != State::kStarted; });
}

Result<> WriteOrder::record_arrival(uint64_t token, BlockRange blocks, TimePoint now) {
  const auto entry = find_reserved(token);
  if (entry == positions_.end()) return make_error(ErrorCode::kConflict, "token {} is not reserved", token);
  Position& position = entry->second;
  const BlockRange bounds = position.request.blocks;
  if (blocks.first < bounds.first || blocks.end > bounds.end) {
    erase_position(entry);
    return make_error(ErrorCode::kInvalidArgument, "the write of token {} exceeds the token's range", token);
  }
  if (bounds == kAllBlocks) {
    const auto is_conflict = [&](const OvertakingWrite& write) {
      return write.token > token && write.blocks.overlaps(blocks);
    };
    if (std::ranges::any_of(overtaking_writes_, is_conflict)) {
      erase_position(entry);
      return make_error(ErrorCode::kConflict, "an overlapping write has overtaken token {}", token);
    }
    forget_unknown_range();
  }
  position.request.blocks = blocks;
  position.renewal_time = now;
  position.state = State::kWaiting;
  return {};
}

bool WriteOrder::is_awaited(const Position& position, const Position& older) {
  const uint64_t generation = older.request.writer_generation;
  if (generation != 0 && generation < position.request.writer_generation) return true;
  return older.request.sender == nullptr || older.request.sender->may_have_closed();
}

WriteOrder::Decision WriteOrder::try_start(uint64_t token, TimePoint now) {
  STREW_CHECK(positions_.at(token).state == State::kWaiting);
  const bool can_start = try_overtake(token, now, std::bind_front(is_awaited, positions_.at(token)));
  Position& position = positions_.at(token);
  if (can_start) {
    position.state = State::kStarted;
    return Decision::kStart;
  }
  if (!position.request.may_arrive_out_of_turn || now - position.renewal_time < kUnrenewedLease) return Decision::kWait;
  const auto has_started = [&](uint64_t older_token) { return positions_.at(older_token).state == State::kStarted; };
  return std::ranges::all_of(list_awaited_tokens(token), has_started) ? Decision::kWait : Decision::kRefuse;
}

void WriteOrder::end_write(uint64_t token) {
  STREW_CHECK(has_arrived(token));
  positions_.erase(token);
}

TimePoint WriteOrder::update_deadline(uint64_t token, TimePoint deadline, bool is_writable, TimePoint now) {
  Position& position = positions_.at(token);
  const TimePoint previous_time = std::exchange(position.deadline_update_time, now);
  if (is_writable) position.deadline_extension += now - previous_time;
  return postpone_deadline(deadline, now, now + position.deadline_extension);
}

bool WriteOrder::has_arrived(uint64_t token) const {
  const auto entry = positions_.find(token);
  return entry != positions_.end() && entry->second.state != State::kReserved;
}

bool WriteOrder::has_position(Filter filter) const {
  return std::ranges::any_of(positions_, [&](const auto& entry) { return filter(entry.second.request); });
}

bool WriteOrder::has_local_write(TimePoint now) const {
  return std::ranges::any_of(
      positions_, [&](const auto& entry) { return entry.second.request.is_local && !entry.second.has_lapsed(now); });
}

std::vector<uint64_t> WriteOrder::list_awaited_tokens(uint64_t token) const {
  const Position& position = positions_.at(token);
  std::vector<uint64_t> tokens;
  for (const auto& [older_token, older] : positions_) {
    if (older_token >= position.end_token) break;
    if (older.request.blocks.overlaps(position.request.blocks) && is_awaited(position, older))
      tokens.push_back(older_token);
  }
  return tokens;
}

}  // namespace strew
