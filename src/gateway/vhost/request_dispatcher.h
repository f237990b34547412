// Runs the requests of one device's queues on one session.
//
// Invariants:
// - The queues are served round robin, within the memory and admission limits that NBD connections have.
// - Once the session has ended no request fails. It stays pending, and the next dispatcher starts it again.
#pragma once

#include <map>

#include "gateway/frontend/request_admission.h"
#include "gateway/vhost/block_request.h"
#include "runtime/linux/file_descriptor.h"

namespace strew::vhost {

struct DeviceQueue {
  void send_interrupt() const;

  uint32_t size = 0;
  RingAddresses addresses;
  bool is_enabled = false;
  bool is_stopping = false;
  uint16_t initial_available_index = 0;
  uint16_t initial_used_event = 0;
  // QEMU's copy of the position. The queue starts at its used index instead, which is also right after a crash.
  uint16_t base_index = 0;
  std::optional<Virtqueue> ring;  // While the queue is started. It is reset only without pending requests.
  std::shared_ptr<FileDescriptor> kick_event;
  FileDescriptor interrupt_event;
};

// What outlives a session.
struct DeviceState {
  std::string volume_name;
  std::string serial_number;
  Capacity capacity;
  GuestMemory memory;
  std::map<uint32_t, DeviceQueue> queues;  // None is ever erased.
  bool requires_log = false;
  // No request starts, because the guest may have migrated and completed them elsewhere.
  bool is_suspended = false;
  bool requires_enabling = false;  // Otherwise a queue's is_enabled is ignored.
  Event has_work;                  // Set after every change that may let a request start.
  Condition request_completed;
};

class RequestDispatcher {
 public:
  RequestDispatcher(Runtime& runtime, DeviceState& device, Session& session, frontend::RequestAdmission& admission);

 private:
  Task<> dispatch_requests();
  std::optional<uint16_t> take_request(DeviceQueue& queue) const;
  Task<> start_request(Virtqueue& ring, uint16_t head, bool is_repeat);
  Task<> execute_request(Virtqueue* ring, uint16_t head, BlockRequest request,
                         std::unique_ptr<frontend::AdmissionQueue::Grant> grant);
  void complete_request(Virtqueue& ring, uint16_t head, uint32_t written_bytes);
  void log_failure(const Error& error);
  Task<> send_interrupts();

  Runtime& runtime_;
  DeviceState& device_;
  Session& session_;
  frontend::RequestAdmission& admission_;
  frontend::RequestMemory::Account memory_;
  TimePoint next_log_time_ = TimePoint::min();
  TaskScope requests_;
  TaskScope loops_;
};

}  // namespace strew::vhost
