// One NVMe controller: a host's association with a subsystem through this gateway. It executes the commands of the
// admin queue, and its I/O queues end with it.
#pragma once

#include "gateway/nvme/admin_pages.h"
#include "runtime/task_scope.h"

namespace strew::nvme {

class HostController {
 public:
  // A keep_alive_timeout of 0 is none.
  HostController(Runtime& runtime, std::unique_ptr<Subsystem> subsystem, uint16_t id, bool is_optimized,
                 Duration keep_alive_timeout);

  Subsystem& get_subsystem() const { return *subsystem_; }
  uint16_t get_id() const { return id_; }
  bool is_enabled() const { return (configuration_ & kEnableBit) != 0; }
  void record_command() { has_recent_command_ = true; }
  // That of the admin queue's authenticator. It is empty unless the host has authenticated.
  std::optional<uint32_t> get_key_id() const { return key_id_; }
  void set_key_id(uint32_t key_id) { key_id_ = key_id; }

  // Property Get, Property Set, or an admin command. An event request returns when there is an event.
  Task<Reply> execute_command(Command command);
  // Returns when the keep-alive timer has expired.
  Task<> run_timers();

  // Returns false unless the controller is enabled and queue_id is free. must_close is set when the queue must end.
  bool add_io_queue(uint16_t queue_id, Event& must_close);
  void remove_io_queue(uint16_t queue_id) { io_queues_.at(queue_id - 1) = nullptr; }
  // Ends the I/O queues.
  void disable_controller();

  // Sends the host to its other paths until this gateway can read the volume. Linux would otherwise repeat a failed
  // command on the same path, also if only this gateway is cut off.
  void suspend_path();
  bool is_path_suspended() const { return path_probe_.get_task_count() > 0; }

 private:
  ControllerDescription describe_state();
  Reply get_property(const Command& command) const;
  Reply set_property(const Command& command);
  Reply access_feature(const Command& command, bool is_change);
  Reply read_log_page(const Command& command);
  Task<Reply> identify(Command command);
  Task<Reply> wait_for_event();
  Task<> probe_path();
  Task<> probe_size();

  Runtime& runtime_;
  std::unique_ptr<Subsystem> subsystem_;
  uint16_t id_;
  bool is_optimized_;
  Duration keep_alive_timeout_;
  bool has_recent_command_ = false;
  std::optional<uint32_t> key_id_;
  uint32_t configuration_ = 0;
  uint32_t event_configuration_ = 0;
  bool has_event_request_ = false;
  uint64_t announced_size_bytes_;
  uint64_t path_change_count_ = 0;
  uint64_t announced_path_change_count_ = 0;
  Condition event_check_due_;
  std::array<Event*, kMaxIoQueueCount> io_queues_{};
  TaskScope path_probe_;
  TaskScope size_probe_;
};

}  // namespace strew::nvme
