#include "cli/local/process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <csignal>

namespace strew {
namespace {

// Field 22 of /proc/PID/stat, counted from the end of the command name, which is field 2 and may contain spaces.
constexpr size_t kStartTimeIndex = 20;
constexpr Duration kKillTimeout = 10s;

// Returns a text that no other process has, not even after a reboot.
Result<std::string> get_identity(pid_t pid) {
  ASSIGN_OR_RETURN(const std::string boot_id, read_text_file("/proc/sys/kernel/random/boot_id"));
  ASSIGN_OR_RETURN(const std::string status, read_text_file(fmt::format("/proc/{}/stat", pid)));
  const std::vector<std::string> fields = absl::StrSplit(status.substr(status.rfind(')') + 1), ' ');
  if (fields.size() <= kStartTimeIndex) return make_error(ErrorCode::kIo, "/proc/{}/stat has too few fields", pid);
  return fmt::format("{} {} {}", pid, fields[kStartTimeIndex], boot_id);
}

bool has_pending_kill(pid_t pid) {
  constexpr std::string_view kLabel = "\nShdPnd:";
  const std::string status = read_text_file(fmt::format("/proc/{}/status", pid)).value_or("");
  const size_t index = status.find(kLabel);
  if (index == std::string::npos) return false;
  return (std::strtoull(&status[index + kLabel.size()], nullptr, 16) >> (SIGKILL - 1) & 1) != 0;
}

// etcd reads its settings from ETCD_ variables too, and refuses one that repeats an argument.
std::vector<char*> get_child_environment() {
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    if (!text.starts_with("ETCD_") || text.starts_with("ETCD_UNSUPPORTED_ARCH=")) variables.push_back(*variable);
  }
  variables.push_back(nullptr);
  return variables;
}

Result<pid_t> spawn_detached(std::vector<std::string> arguments, const Path& log_path) {
  const FileDescriptor log(::open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, DEFFILEMODE));
  if (!log.is_open()) return make_system_error(ErrorCode::kIo, "open", log_path.native());
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, log.get(), STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, log.get(), STDERR_FILENO);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  std::vector<char*> pointers(arguments.size() + 1);
  for (size_t index = 0; index < arguments.size(); ++index) pointers[index] = arguments[index].data();
  pid_t pid = 0;
  const int error_number =
      ::posix_spawnp(&pid, pointers.front(), &actions, &attributes, pointers.data(), get_child_environment().data());
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_system_error(ErrorCode::kIo, "start", arguments.front(), error_number);
  return pid;
}

}  // namespace

Process::Process(pid_t pid) : pid_(pid), handle_(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))) {}

Result<Process> Process::start(const std::vector<std::string>& arguments, const Path& log_path, const Path& pid_path) {
  ASSIGN_OR_RETURN(const pid_t pid, spawn_detached(arguments, log_path));
  Process process(pid);
  const auto record = [&]() -> Result<> {
    if (!process.handle_.is_open()) return make_system_error(ErrorCode::kIo, "open a pidfd for", arguments.front());
    ASSIGN_OR_RETURN(const std::string identity, get_identity(pid));
    return write_text_file(pid_path, identity, Durability::kVolatile);
  };
  if (const Result<> recorded = record(); !recorded) {
    ::kill(pid, SIGKILL);  // The child has not been reaped, so its PID cannot have been reused.
    return std::unexpected(recorded.error());
  }
  return process;
}

std::optional<Process> Process::find(const Path& pid_path) {
  const std::string identity = read_text_file(pid_path).value_or("");
  pid_t pid = 0;
  if (!absl::SimpleAtoi(identity.substr(0, identity.find(' ')), &pid)) return std::nullopt;
  Process process(pid);
  if (!process.handle_.is_open() || get_identity(pid).value_or("") != identity) return std::nullopt;
  if (process.wait_for_exit(has_pending_kill(pid) ? kKillTimeout : 0s)) return std::nullopt;
  return process;
}

void Process::send_signal(int signal_number) const {
  ::syscall(SYS_pidfd_send_signal, handle_.get(), signal_number, nullptr, 0);
}

bool Process::wait_for_exit(Duration timeout) const {
  pollfd request{.fd = handle_.get(), .events = POLLIN};
  return ::poll(&request, 1, static_cast<int>(std::max(timeout / 1ms, 0L))) > 0;
}

}  // namespace strew
