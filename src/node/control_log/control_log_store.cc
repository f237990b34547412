#include "node/control_log/control_log_store.h"

#include "protocol/control_lineage.h"

namespace strew {
namespace {

bool is_same_writer(const wire::ControlWriter& first, const wire::ControlWriter& second) {
  return first.term() == second.term() && first.id() == second.id();
}

}  // namespace

Task<Result<>> ControlLogStore::open() {
  for (size_t index = 0; index < segments_.get_segment_count(); ++index) {
    const Result<wire::ReadControlLogResponse> page = co_await read_records(index);
    if (!page) co_return io_.get_status();
    for (const wire::ControlRecord& record : page->records()) apply_record(record, index);
  }
  co_await segments_.reserve_space(reserved_bytes_);
  co_return co_await delete_obsolete_segments();
}

Task<Result<wire::ControlLogStatus>> ControlLogStore::handle_request(const wire::OpenControlLogRequest& request) {
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit lock, co_await acquire_lock());
  const bool is_writer_expected =
      !request.has_expected_writer() || is_same_writer(request.expected_writer(), status_.writer());
  const bool removes_fence = request.has_abandoned_writer() &&
                             is_same_writer(request.abandoned_writer(), status_.writer()) &&
                             !is_before(request.max_position(), status_.position());
  const bool is_accepted = request.has_writer() && is_writer_expected &&
                           (removes_fence || accepts_writer(request.writer(), request.max_position()));
  if (is_accepted) {
    CO_RETURN_IF_ERROR(check_history(request.writer()));
    leader_deadline_ = {};
    if (removes_fence) io_.get_runtime().count_event("control_log.recovery_fence_removed");
    session_ = io_.generate_nonce();
    // A disk without a state counts in no read quorum, so it need not remember the writer.
    if (status_.has_position() && request.writer().term() != status_.writer().term()) {
      wire::ControlRecord record;
      *record.mutable_writer() = request.writer();
      record.set_reserved_bytes(reserved_bytes_);
      CO_RETURN_IF_ERROR(co_await write_record(record));
    }
  }
  wire::ControlLogStatus status = status_;
  if (is_accepted) status.set_session(session_);
  status.set_size_bytes(segments_.get_size_bytes());
  status.set_has_live_leader(has_live_leader());
  co_return status;
}

Task<Result<wire::AppendControlLogResponse>> ControlLogStore::handle_request(
    const wire::AppendControlLogRequest& request) {
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit lock, co_await acquire_lock());
  CO_RETURN_IF_ERROR(check_session(request.session()));
  leader_deadline_ = io_.get_runtime().now() + kLiveLeaderTimeout;
  if (request.has_record()) CO_RETURN_IF_ERROR(co_await write_record(request.record()));
  wire::AppendControlLogResponse response;
  response.set_size_bytes(segments_.get_size_bytes());
  co_return response;
}

Task<Result<wire::ReadControlLogResponse>> ControlLogStore::handle_request(const wire::ReadControlLogRequest& request) {
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit lock, co_await acquire_lock());
  CO_RETURN_IF_ERROR(check_session(request.session()));
  if (request.segment_index() >= end_state_index_) {
    co_return make_error(ErrorCode::kInvalidArgument, "segment_index {} is not below {}", request.segment_index(),
                         end_state_index_);
  }
  CO_ASSIGN_OR_RETURN(wire::ReadControlLogResponse page, co_await read_records(request.segment_index()));
  page.set_has_more(request.segment_index() + 1 < end_state_index_);
  co_return page;
}

Task<Result<wire::Empty>> ControlLogStore::handle_request(const wire::DropControlLogRequest& request) {
  CO_ASSIGN_OR_RETURN(const Semaphore::Permit lock, co_await acquire_lock());
  if (!accepts_writer(request.writer(), request.max_position())) {
    co_return make_error(ErrorCode::kFenced, "the control log has version {} and a writer of term {}",
                         status_.position().version(), status_.writer().term());
  }
  CO_RETURN_IF_ERROR(check_history(request.writer()));
  io_.get_runtime().count_event("control_log.dropped");
  CO_RETURN_IF_ERROR(co_await delete_log());
  co_return wire::Empty();
}

Task<Result<>> ControlLogStore::erase_plaintext(uint64_t max_sector_count,
                                                std::function<Task<Result<>>(DiskExtent)> erase_extent) {
  // It does not queue, because a waiter makes the log refuse requests.
  while (mutex_.get_available() > 0) {
    const Semaphore::Permit lock = co_await mutex_.acquire();
    std::optional<DiskExtent> extent = segments_.find_unwritten_plaintext();
    if (!extent) break;
    extent->sector_count = std::min(extent->sector_count, max_sector_count);
    CO_RETURN_IF_ERROR(co_await erase_extent(*extent));
  }
  co_return {};
}

// Requests must not accumulate behind a hung device.
Task<Result<Semaphore::Permit>> ControlLogStore::acquire_lock() {
  if (mutex_.has_waiters()) co_return make_error(ErrorCode::kBusy, "the control log has requests waiting");
  Semaphore::Permit permit = co_await mutex_.acquire();
  CO_RETURN_IF_ERROR(Result<>(io_.get_status()));
  co_return permit;
}

Result<> ControlLogStore::check_session(uint64_t session) const {
  if (session != 0 && session == session_) return {};
  return make_error(ErrorCode::kFenced, "session {:x} of the control log has ended", session);
}

Result<> ControlLogStore::check_history(const wire::ControlWriter& writer) const {
  if (!has_live_leader() || get_writer_history(writer).matches(get_writer_history(status_.writer()))) return {};
  io_.get_runtime().count_event("control_log.foreign_writer_refused");
  return make_error(ErrorCode::kConflict,
                    "the disk follows the live leader of term {}, and term {} is of another history",
                    status_.writer().term(), writer.term());
}

bool ControlLogStore::accepts_writer(const wire::ControlWriter& writer,
                                     const wire::ControlPosition& max_position) const {
  const wire::ControlWriter& current = status_.writer();
  return (writer.term() > current.term() || is_same_writer(writer, current)) &&
         !is_before(max_position, status_.position());
}

// Deletes the log if the segment is unreadable.
Task<Result<wire::ReadControlLogResponse>> ControlLogStore::read_records(size_t segment_index) {
  wire::ReadControlLogResponse page;
  const Result<> result = co_await segments_.read_segment(segment_index, [&](const Commit& commit) -> Result<> {
    if (page.add_records()->ParseFromArray(commit.payload.data(), static_cast<int>(commit.payload.size()))) return {};
    return make_error(ErrorCode::kCorrupt, "the commit at sector {} is not a ControlRecord", commit.first_sector);
  });
  if (result) co_return page;
  CO_RETURN_IF_ERROR(Result<>(io_.get_status()));
  io_.get_runtime().count_event("control_log.damaged");
  io_.get_runtime().get_logger().warn("control_log_damaged cause={:?}", result.error().message);
  CO_RETURN_IF_ERROR(co_await delete_log());
  co_return std::unexpected(result.error());
}

Task<Result<>> ControlLogStore::write_record(const wire::ControlRecord& record) {
  const std::string payload = record.SerializeAsString();
  if (payload.size() > kMaxControlRecordBytes) {
    co_return make_error(ErrorCode::kInvalidArgument, "the control record has {} bytes; the limit is {}",
                         payload.size(), kMaxControlRecordBytes);
  }
  CO_RETURN_IF_ERROR(co_await segments_.append_payload(to_bytes(payload), record.starts_checkpoint()));
  apply_record(record, segments_.get_segment_count() - 1);
  co_await segments_.reserve_space(reserved_bytes_);
  co_return co_await delete_obsolete_segments();
}

// A position counts only after a whole checkpoint, because a crash can interrupt the deletion of a log.
void ControlLogStore::apply_record(const wire::ControlRecord& record, size_t segment_index) {
  *status_.mutable_writer() = record.writer();
  reserved_bytes_ = record.reserved_bytes();
  if (record.starts_checkpoint()) {
    checkpoint_index_ = segment_index;
    checkpoint_retirement_id_ = record.key_retirement_id();
  }
  if (!record.changes().empty()) status_.set_has_partial_changes(true);
  if (!record.has_position()) return;
  if (record.ends_checkpoint() && checkpoint_index_) {
    first_state_index_ = *checkpoint_index_;
    status_.set_key_retirement_id(checkpoint_retirement_id_);
  } else if (!status_.has_position()) {
    return;
  }
  end_state_index_ = segment_index + 1;
  *status_.mutable_position() = record.position();
  *status_.mutable_holders() = record.holders();
  *status_.mutable_lineage() = record.lineage();
  status_.set_has_partial_changes(false);
}

// Deletes the abandoned changes before the latest checkpoint, and everything before the last complete one.
Task<Result<>> ControlLogStore::delete_obsolete_segments() {
  if (!checkpoint_index_) co_return {};
  const size_t checkpoint_index = *checkpoint_index_;
  CO_RETURN_IF_ERROR(co_await segments_.delete_segments(end_state_index_, checkpoint_index));
  CO_RETURN_IF_ERROR(co_await segments_.delete_segments(0, first_state_index_));
  checkpoint_index_ = std::min(checkpoint_index, end_state_index_) - first_state_index_;
  end_state_index_ -= std::exchange(first_state_index_, 0);
  co_return {};
}

Task<Result<>> ControlLogStore::delete_log() {
  status_.Clear();
  session_ = reserved_bytes_ = first_state_index_ = end_state_index_ = 0;
  checkpoint_index_.reset();
  co_await segments_.reserve_space(0);
  co_return co_await segments_.delete_segments(0, segments_.get_segment_count());
}

}  // namespace strew
