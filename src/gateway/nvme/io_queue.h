// The commands of one I/O queue, on its session (journal/design/nvme-tcp.md).
//
// A host that gives up on a connection repeats its commands on another one at once, and the originals may arrive later.
//
// Invariants:
// - A write or discard gets its position in the owner's order before its R2T is sent. Its data then proves that the
//   host had not yet repeated it. If it loses that position, it fails with a path error, and is not retried here.
// - The connection always reads on, because the data of earlier commands follows later commands. So commands wait here
//   for memory, in the order of their arrival, and R2T is sent only for reserved memory.
// - A command is answered before the host's timeout of 30 s, unless its data is outstanding.
#pragma once

#include <deque>

#include "gateway/frontend/large_write_batcher.h"
#include "gateway/frontend/request_admission.h"
#include "gateway/nvme/host_controller.h"
#include "gateway/nvme/pdu_stream.h"

namespace strew::nvme {

class IoQueue {
 public:
  // max_request_bytes bounds the payloads in both directions, unsent replies included.
  IoQueue(Runtime& runtime, PduStream& stream, HostController& controller, std::unique_ptr<Session> session,
          frontend::RequestAdmission& admission, frontend::RequestMemory::Account& memory, uint64_t max_request_bytes);

  // Once it is set, the connection must close.
  Event& get_end_event() { return session_->get_end_event(); }
  // After an error of either, the connection must close.
  Result<> start_command(const Command& command);
  Task<Result<>> receive_data(TransferHeader header);

 private:
  // Data that an R2T has requested.
  struct RequestedData : ListHook {
    TransferHeader request;
    uint32_t received_bytes = 0;
    Buffer data;
    bool is_corrupt = false;
    Event has_arrived;
  };

  // One command. It is on active_slots_ or free_slots_.
  struct Slot final : ListHook, WriteSource {
    explicit Slot(IoQueue& owner) : queue(owner), task(owner.runtime_) {}

    Task<Result<WriteContent>> receive_write() override;
    TimePoint get_progress_time() const override { return queue.data_time_; }

    IoQueue& queue;
    Command command;
    TimePoint arrival_time;
    std::optional<TimePoint> start_time;  // Set once its memory is reserved.
    uint32_t range_index = 0;             // Of a discard.
    bool is_awaiting_data = false;
    bool is_charged = false;            // To the volume's limits, before its memory is reserved.
    Status refusal = Status::kSuccess;  // Set if receive_write fails.
    std::unique_ptr<frontend::AdmissionQueue::Grant> grant;
    TaskScope task;
  };

  Task<> run_command(Slot& slot);
  void release_slot(Slot& slot);
  bool is_backlogged() const;
  bool try_reserve_memory(const Command& command);
  Task<> reserve_memory(Command command);
  Task<> acquire_grant(Slot& slot, frontend::AdmissionQueue& queue);
  Task<Status> check_range(uint64_t first_sector, uint64_t sector_count);
  Task<Reply> execute_command(Slot& slot);
  Task<Result<>> execute_discard(Slot& slot);
  Task<Result<Buffer>> request_data(Slot& slot, uint32_t offset, uint32_t size_bytes);
  Task<Result<WriteContent>> receive_payload(Slot& slot);
  Task<Result<WriteContent>> receive_range(Slot& slot);
  Status report_failure(const Command& command, const Error& error);
  Status get_path_status() const;
  Task<> expire_commands();

  Runtime& runtime_;
  PduStream& stream_;
  HostController& controller_;
  std::unique_ptr<Session> session_;
  frontend::RequestAdmission& admission_;
  frontend::RequestMemory::Account& memory_;
  uint64_t max_request_bytes_;
  uint64_t size_bytes_ = 0;  // The volume has at least this size.
  frontend::LargeWriteBatcher large_writes_;
  IntrusiveList<RequestedData> requested_data_;  // Oldest first.
  std::optional<frontend::RequestMemory::Transfer> oldest_transfer_;
  uint16_t next_tag_ = 0;
  TimePoint data_time_ = TimePoint::min();  // When requested data last arrived.
  Semaphore reservation_lock_{1};
  Semaphore admission_lock_{1};
  size_t started_count_ = 0;
  Condition command_ended_;
  TimePoint next_log_time_ = TimePoint::min();
  IntrusiveList<Slot> active_slots_;  // Oldest first.
  IntrusiveList<Slot> free_slots_;
  std::deque<Slot> slots_;
  TaskScope expiry_;
};

}  // namespace strew::nvme
