// Background processes that outlive the command that started them.
//
// Invariant: a signal reaches only the process that was started. A PID file records the PID with the boot ID and start
// time, and a handle is a pidfd that was opened before they were compared.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "cli/files.h"
#include "runtime/linux/file_descriptor.h"

namespace strew {

class Process {
 public:
  // Starts arguments[0], searched in PATH, in a session of its own with its output appended to log_path.
  static Result<Process> start(const std::vector<std::string>& arguments, const Path& log_path, const Path& pid_path);
  // Returns nothing if the recorded process has exited, whether or not it was reaped. Waits for one that was killed.
  static std::optional<Process> find(const Path& pid_path);

  pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number) const;
  // Returns whether all threads of the process have exited.
  bool wait_for_exit(Duration timeout) const;

 private:
  explicit Process(pid_t pid);

  pid_t pid_;
  FileDescriptor handle_;
};

}  // namespace strew
