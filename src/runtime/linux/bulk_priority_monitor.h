// Applies IdlePriorityPolicy to the bulk threads of this process while its main thread waits for cores. A thread with
// the idle priority is also bound to one core.
//
// It has a thread of its own, because any other may wait for a mutex that a starved bulk thread holds. It does nothing
// in a process that could not restore the normal priority, which takes CAP_SYS_NICE or an RLIMIT_NICE of 20.
#pragma once

#include <sys/types.h>

#include <future>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/linux/file_descriptor.h"
#include "runtime/linux/idle_priority_policy.h"

namespace strew {

// Thread-safe. The threads must outlive it.
class BulkPriorityMonitor {
 public:
  // Requires the main thread. Processes with consecutive values of process_index use different cores.
  explicit BulkPriorityMonitor(size_t process_index);
  BulkPriorityMonitor(const BulkPriorityMonitor&) = delete;
  BulkPriorityMonitor& operator=(const BulkPriorityMonitor&) = delete;
  // Restores the normal priorities.
  ~BulkPriorityMonitor() { stop_.set_value(); }

  // Requires that the calling thread runs under SCHED_BATCH.
  void add_current_thread();

 private:
  struct BulkThread {
    pid_t id = 0;
    FileDescriptor statistics;
    IdlePriorityPolicy policy;
    bool is_idle = false;
  };

  void run_until_stopped();
  // Returns whether any thread has the idle priority.
  bool update_priorities(TimePoint now);
  void set_idle_priority(size_t thread_index) const;
  void restore_inherited_priorities();

  size_t process_index_;
  FileDescriptor main_statistics_;
  ContentionDetector contention_;
  std::mutex mutex_;
  std::vector<BulkThread> threads_;
  std::promise<void> stop_;
  std::future<void> stopped_ = stop_.get_future();
  std::jthread thread_;
};

}  // namespace strew
