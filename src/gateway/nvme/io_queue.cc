#include "gateway/nvme/io_queue.h"

#include <algorithm>

#include "base/scope_exit.h"

namespace strew::nvme {
namespace {

constexpr Duration kExpiryInterval = 1s;
// Above the gateway's default timeouts, whose errors name the cause.
constexpr Duration kCommandTimeout = 27s;
// A command that started later would use up I/O limits, and then expire.
constexpr Duration kStartTimeout = 10s;
constexpr Duration kMaxThrottledBacklog = 1s;
// A write takes its permit before its position, and gives it up if the host takes this long to send the data.
constexpr Duration kMaxPermitWait = 50ms;
constexpr Duration kFailureLogInterval = 1s;
// A host that ignores kMaxDiscardBytes still has 32-bit request sizes.
constexpr uint64_t kMaxRangeSectorCount = 4 * kGiB / kSectorBytes;

uint64_t get_first_sector(const Command& command) { return command.dword10 | uint64_t{command.dword11} << 32; }
uint32_t get_sector_count(const Command& command) { return (command.dword12 & UINT16_MAX) + 1; }
uint32_t get_range_count(const Command& command) { return (command.dword10 & UINT8_MAX) + 1; }
bool is_read(const Command& command) { return IoOpcode{command.opcode} == IoOpcode::kRead; }

// Returns the status of a command that needs no I/O.
std::optional<Status> find_immediate_status(const Command& command) {
  const IoOpcode opcode{command.opcode};
  const bool is_transfer = opcode == IoOpcode::kRead || opcode == IoOpcode::kWrite;
  if (!is_transfer && opcode != IoOpcode::kFlush && opcode != IoOpcode::kManageDataset) return Status::kInvalidOpcode;
  if ((command.flags & 3) != 0) return Status::kInvalidField;  // A fused operation.
  // Every acknowledged write is durable.
  if (opcode == IoOpcode::kFlush && (command.namespace_id == kNamespaceId || command.namespace_id == UINT32_MAX))
    return Status::kSuccess;
  if (command.namespace_id != kNamespaceId) return Status::kInvalidNamespace;
  if (command.descriptor_type != DescriptorType::kTransport) return Status::kInvalidDescriptorType;
  if (is_transfer) {
    if (command.data_bytes != get_sector_count(command) * kSectorBytes) return Status::kInvalidDataLength;
    return command.data_bytes > kMaxTransferBytes ? std::optional(Status::kInvalidField) : std::nullopt;
  }
  // Linux always sends a whole page of ranges.
  if (command.data_bytes < get_range_count(command) * sizeof(DatasetRange) || command.data_bytes > kPageBytes) {
    return Status::kInvalidDataLength;
  }
  return (command.dword11 & kDeallocateBit) == 0 ? std::optional(Status::kSuccess) : std::nullopt;
}

bool is_all_zeros(const Buffer& data) {
  return data.data()[0] == 0 && std::memcmp(data.data(), data.data() + 1, data.size() - 1) == 0;
}

}  // namespace

IoQueue::IoQueue(Runtime& runtime, PduStream& stream, HostController& controller, std::unique_ptr<Session> session,
                 frontend::RequestAdmission& admission, frontend::RequestMemory::Account& memory,
                 uint64_t max_request_bytes)
    : runtime_(runtime),
      stream_(stream),
      controller_(controller),
      session_(std::move(session)),
      admission_(admission),
      memory_(memory),
      max_request_bytes_(max_request_bytes),
      size_bytes_(session_->get_size_bytes()),
      expiry_(runtime) {
  expiry_.spawn(expire_commands());
}

Result<> IoQueue::start_command(const Command& command) {
  if (const std::optional<Status> status = find_immediate_status(command); status || controller_.is_path_suspended()) {
    stream_.send_reply(command.id, {status.value_or(Status::kPathInaccessible)});
    return {};
  }
  if (free_slots_.empty()) {
    if (slots_.size() == kMaxQueueEntryCount) {
      return stream_.terminate_connection(FatalError::kSequenceError,
                                          fmt::format("more than {} commands are outstanding", kMaxQueueEntryCount));
    }
    free_slots_.push_back(slots_.emplace_back(*this));
  }
  Slot& slot = free_slots_.back();
  slot.unlink();
  active_slots_.push_back(slot);
  slot.command = command;
  slot.arrival_time = runtime_.now();
  slot.refusal = Status::kSuccess;
  slot.task.spawn(run_command(slot));
  return {};
}

Task<> IoQueue::run_command(Slot& slot) {
  const ScopeExit release([&] { release_slot(slot); });
  {
    const Semaphore::Permit lock = co_await reservation_lock_.acquire();
    slot.is_charged = admission_.should_reserve_limits(*session_, slot.command.data_bytes);
    if (slot.is_charged) co_await session_->reserve_limits(slot.command.data_bytes);
    if (!try_reserve_memory(slot.command)) co_await reserve_memory(slot.command);
    slot.start_time = runtime_.now();
    ++started_count_;
  }
  Reply reply = co_await execute_command(slot);
  if (reply.status == Status::kSuccess && slot.grant != nullptr) slot.grant->record_success();
  // After the session's end any error may stem from that end. The host repeats the command when the connection closes.
  if (reply.status == Status::kSuccess || !get_end_event().is_set())
    stream_.send_reply(slot.command.id, std::move(reply));
}

void IoQueue::release_slot(Slot& slot) {
  if (std::exchange(slot.start_time, std::nullopt)) {
    --started_count_;
    memory_.finish_request(slot.command.data_bytes, stream_.get_writer().get_unsent_bytes());
    command_ended_.notify_all();
  }
  slot.grant = nullptr;
  slot.is_charged = false;
  slot.unlink();
  free_slots_.push_back(slot);
}

bool IoQueue::is_backlogged() const {
  return started_count_ > 0 && session_->is_throttled() &&
         runtime_.now() - *active_slots_.front().start_time > kMaxThrottledBacklog;
}

bool IoQueue::try_reserve_memory(const Command& command) {
  const uint64_t used_bytes = memory_.get_request_bytes() + stream_.get_writer().get_unsent_bytes();
  return (used_bytes == 0 || used_bytes + command.data_bytes <= max_request_bytes_) && !is_backlogged() &&
         memory_.try_reserve(command.data_bytes, !is_read(command));
}

Task<> IoQueue::reserve_memory(Command command) {
  runtime_.count_event("nvme.back_pressure");
  StreamWriter& writer = stream_.get_writer();
  while (!try_reserve_memory(command)) {
    if (writer.get_unsent_bytes() > 0) {
      co_await writer.drain(writer.get_unsent_bytes() - 1);
    } else if (started_count_ > 0) {
      co_await command_ended_.wait();
    } else {
      co_return co_await memory_.wait_and_reserve(command.data_bytes, !is_read(command));
    }
  }
}

// A rate limit bounds the load already, and the requests that it delays must not hold permits.
Task<> IoQueue::acquire_grant(Slot& slot, frontend::AdmissionQueue& queue) {
  if (session_->is_throttled()) co_return;
  const Semaphore::Permit lock = co_await admission_lock_.acquire();
  slot.grant =
      queue.make_grant(co_await queue.acquire_permit(memory_, started_count_ == 1, slot.command.data_bytes), *session_);
}

// The host may have learned of a resize on another path.
Task<Status> IoQueue::check_range(uint64_t first_sector, uint64_t sector_count) {
  Subsystem& subsystem = controller_.get_subsystem();
  const auto is_in_range = [&] {
    size_bytes_ = std::max(size_bytes_, subsystem.get_size_bytes());
    return first_sector <= size_bytes_ / kSectorBytes && sector_count <= size_bytes_ / kSectorBytes - first_sector;
  };
  if (is_in_range()) co_return Status::kSuccess;
  if (!co_await subsystem.refresh_size()) co_return Status::kPathError;
  co_return is_in_range() ? Status::kSuccess : Status::kOutOfRange;
}

Task<Reply> IoQueue::execute_command(Slot& slot) {
  const Command& command = slot.command;
  Result<> result;
  if (IoOpcode{command.opcode} == IoOpcode::kManageDataset) {
    result = co_await execute_discard(slot);
  } else {
    const uint64_t first_sector = get_first_sector(command);
    const uint64_t offset = first_sector * kSectorBytes;
    if (first_sector > size_bytes_ / kSectorBytes || offset + command.data_bytes > size_bytes_) {
      const Status status = co_await check_range(first_sector, get_sector_count(command));
      if (status != Status::kSuccess) co_return {status};
    }
    if (is_read(command)) {
      co_await acquire_grant(slot, admission_.reads);
      Result<BufferChain> data = co_await session_->read(offset, command.data_bytes);
      if (!data) co_return {report_failure(command, data.error())};
      STREW_CHECK(get_total_size(*data) == command.data_bytes);
      co_return {.data = std::move(*data)};
    }
    co_await acquire_grant(slot, admission_.writes);
    result = co_await session_->write_deferred({offset, command.data_bytes, command.data_bytes}, slot);
  }
  if (result || slot.refusal != Status::kSuccess) co_return {slot.refusal};
  co_return {report_failure(command, result.error())};
}

// The address of a range is in its data, so each takes a position for the whole volume, and has an R2T of its own.
Task<Result<>> IoQueue::execute_discard(Slot& slot) {
  co_await acquire_grant(slot, admission_.writes);  // Later writes hold permits while they wait for those positions.
  for (slot.range_index = 0; slot.range_index < get_range_count(slot.command); ++slot.range_index) {
    CO_RETURN_IF_ERROR(co_await session_->write_deferred(kAnyRangeWithoutData, slot));
  }
  co_return {};
}

Task<Result<WriteContent>> IoQueue::Slot::receive_write() {
  return IoOpcode{command.opcode} == IoOpcode::kWrite ? queue.receive_payload(*this) : queue.receive_range(*this);
}

Task<Result<Buffer>> IoQueue::request_data(Slot& slot, uint32_t offset, uint32_t size_bytes) {
  RequestedData requested;
  requested.request = {.command_id = slot.command.id, .tag = next_tag_++, .offset = offset, .size_bytes = size_bytes};
  if (requested_data_.empty()) {
    oldest_transfer_.emplace(memory_);
    large_writes_.set_incoming_bytes(size_bytes);
  }
  requested_data_.push_back(requested);
  stream_.send_ready_to_transfer(requested.request);
  slot.is_awaiting_data = true;
  if (!co_await requested.has_arrived.wait(runtime_.now() + kMaxPermitWait)) slot.grant = nullptr;
  co_await requested.has_arrived.wait();
  slot.is_awaiting_data = false;
  if (!requested.is_corrupt) co_return std::move(requested.data);
  slot.refusal = Status::kTransientTransportError;
  co_return make_error(ErrorCode::kInvalidArgument, "a data digest is wrong");
}

Task<Result<WriteContent>> IoQueue::receive_payload(Slot& slot) {
  CO_ASSIGN_OR_RETURN(Buffer data, co_await request_data(slot, 0, slot.command.data_bytes));
  // Without Write Zeroes, a host zeroes a range by writing it.
  if (data.size() >= kBlockBytes && is_all_zeros(data)) data = {};
  if (data.size() >= frontend::LargeWriteBatcher::kMinWriteBytes) co_await large_writes_.wait_for_batch(data.size());
  co_return WriteContent{get_first_sector(slot.command) * kSectorBytes, slot.command.data_bytes, std::move(data)};
}

Task<Result<WriteContent>> IoQueue::receive_range(Slot& slot) {
  const uint32_t offset = slot.range_index * sizeof(DatasetRange);
  const bool is_last = slot.range_index + 1 == get_range_count(slot.command);
  CO_ASSIGN_OR_RETURN(
      const Buffer data,
      co_await request_data(slot, offset, is_last ? slot.command.data_bytes - offset : sizeof(DatasetRange)));
  const auto range = load_structure<DatasetRange>(data.span());
  slot.refusal = Status::kInvalidField;
  if (range.sector_count <= kMaxRangeSectorCount)
    slot.refusal = co_await check_range(range.first_sector, range.sector_count);
  if (slot.refusal != Status::kSuccess) co_return make_error(ErrorCode::kInvalidArgument, "the range is invalid");
  co_return WriteContent{range.first_sector * kSectorBytes, uint64_t{range.sector_count} * kSectorBytes};
}

// Only the end of the connection cancels a command while its data is outstanding.
Task<Result<>> IoQueue::receive_data(TransferHeader header) {
  const auto requested = std::ranges::find_if(
      requested_data_, [&](const RequestedData& entry) { return entry.request.tag == header.tag; });
  if (requested == requested_data_.end()) co_return stream_.check_transfer(header, {}, 0);
  CO_RETURN_IF_ERROR(stream_.check_transfer(header, requested->request, requested->received_bytes));
  Result<> result;
  if (header.size_bytes == requested->request.size_bytes) {
    Result<Buffer> data = co_await stream_.receive_data(header.size_bytes);
    if (data) requested->data = std::move(*data);
    if (!data) result = std::unexpected(std::move(data.error()));
  } else {
    if (requested->data.empty()) requested->data = Buffer::allocate_aligned(requested->request.size_bytes);
    result = co_await stream_.receive_data_into(requested->data.slice(requested->received_bytes, header.size_bytes));
  }
  if (!result && result.error().code != ErrorCode::kCorrupt) co_return result;
  requested->is_corrupt |= !result;
  data_time_ = runtime_.now();
  constexpr uint32_t kSliceBytes = frontend::RequestMemory::kSliceBytes;
  const uint32_t previous_slice_count = requested->received_bytes / kSliceBytes;
  requested->received_bytes += header.size_bytes;
  const bool is_complete = requested->received_bytes == requested->request.size_bytes;
  if (requested == requested_data_.begin() &&
      (is_complete || requested->received_bytes / kSliceBytes > previous_slice_count)) {
    oldest_transfer_.emplace(memory_);
  }
  if (!is_complete) co_return {};
  requested->has_arrived.set();
  requested->unlink();
  if (requested_data_.empty()) oldest_transfer_.reset();
  large_writes_.set_incoming_bytes(requested_data_.empty() ? 0 : requested_data_.front().request.size_bytes.value());
  co_return {};
}

Status IoQueue::get_path_status() const {
  return controller_.is_path_suspended() ? Status::kPathInaccessible : Status::kPathError;
}

Status IoQueue::report_failure(const Command& command, const Error& error) {
  if (error.code == ErrorCode::kSessionEnded) get_end_event().set();
  if (get_end_event().is_set()) return Status::kPathError;
  if (error.code == ErrorCode::kConflict) {
    runtime_.count_event("nvme.write_position_lost");
    return Status::kPathError;
  }
  if (const TimePoint now = runtime_.now(); now >= next_log_time_) {
    next_log_time_ = now + kFailureLogInterval;
    runtime_.get_logger().warn("nvme_command_failed export={:?} opcode={} size_bytes={} error={:?}",
                               controller_.get_subsystem().get_identity().export_name, command.opcode,
                               command.data_bytes.value(), error.message);
  }
  if (error.code == ErrorCode::kDataLoss || error.code == ErrorCode::kCorrupt || error.code == ErrorCode::kIo) {
    runtime_.count_event("nvme.media_error");
    return is_read(command) ? Status::kUnrecoveredReadError : Status::kWriteFault;
  }
  runtime_.count_event("nvme.path_error");
  if (error.code != ErrorCode::kNoSpace) controller_.suspend_path();
  return get_path_status();
}

// A cancelled write is like one of a closed connection: its repetition gets a later position.
Task<> IoQueue::expire_commands() {
  while (true) {
    co_await sleep_for(kExpiryInterval);
    const TimePoint now = runtime_.now();
    for (auto entry = active_slots_.begin(); entry != active_slots_.end();) {
      Slot& slot = *entry++;
      if (slot.is_awaiting_data ||
          now - slot.arrival_time < (slot.start_time || slot.is_charged ? kCommandTimeout : kStartTimeout))
        continue;
      if (slot.start_time && !session_->is_throttled()) controller_.suspend_path();
      runtime_.count_event("nvme.command_expired");
      slot.task.cancel_all();
      stream_.send_reply(slot.command.id, {get_path_status()});
    }
  }
}

}  // namespace strew::nvme
