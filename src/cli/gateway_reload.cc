#include "cli/gateway_reload.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <systemd/sd-daemon.h>

#include "cli/files.h"
#include "protocol/controller_client.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

// The exit status is not available, because a gateway ignores SIGCHLD.
constexpr std::string_view kCheckSuccessLine = "ready for a reload";
constexpr Duration kReloadCheckTimeout = 20s;
constexpr Duration kControllerCheckTimeout = 6s;  // Covers a change of leader.
constexpr Duration kControllerCheckInterval = 100ms;
// Each flush takes only what was written during the previous one.
constexpr int kFlushRoundCount = 3;
constexpr int kMaxReloadAttemptCount = 5;
constexpr Duration kReloadRetryDelay = 2s;
// Protobuf parses at most 2 GiB. Only clients that have stopped in the middle of large transfers hold so much.
constexpr size_t kMaxKeptStreamBytes = kGiB;

Result<std::vector<std::string>> read_own_arguments() {
  ASSIGN_OR_RETURN(const std::string text, read_text_file("/proc/self/cmdline"));
  std::vector<std::string> arguments = absl::StrSplit(text.substr(0, text.size() - 1), '\0');
  if (arguments.back().starts_with(kReloadStateOption)) arguments.pop_back();
  return arguments;
}

std::vector<char*> make_argument_pointers(std::vector<std::string>& arguments) {
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
  return pointers;
}

// Blocks until the program has exited.
Result<> run_reload_check(const std::string& path, std::vector<std::string> arguments) {
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error(ErrorCode::kIo, "create", "a pipe");
  const FileDescriptor read_end(pipe_ends[0]);
  FileDescriptor write_end(pipe_ends[1]);
  (void)std::signal(SIGCHLD, SIG_IGN);
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO}) {
    ::posix_spawn_file_actions_adddup2(&actions, write_end.get(), output);
  }
  pid_t pid = 0;
  const int error_number =
      ::posix_spawn(&pid, path.c_str(), &actions, nullptr, make_argument_pointers(arguments).data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_system_error(ErrorCode::kIo, "start", path, error_number);
  write_end = {};

  std::string output;
  for (std::array<char, 4096> piece{};;) {
    pollfd entry{.fd = read_end.get(), .events = POLLIN};
    if (::poll(&entry, 1, kReloadCheckTimeout / 1ms) == 0 || output.size() > kMiB) {
      ::kill(pid, SIGKILL);
      return make_error(ErrorCode::kTimeout, "{} did not finish its check within {} s", path, kReloadCheckTimeout / 1s);
    }
    const ssize_t size_bytes = ::read(read_end.get(), piece.data(), piece.size());
    if (size_bytes <= 0) break;
    output.append(piece.data(), size_bytes);
  }
  if (output.contains(kCheckSuccessLine)) return {};
  absl::StripTrailingAsciiWhitespace(&output);
  return make_error(ErrorCode::kConflict, "{} cannot take over: {}", path, output);
}

// The successor needs a duplicate of each client's descriptors, which are at most as many as are open.
Result<> check_free_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  std::error_code error;
  const size_t open_count = std::distance(std::filesystem::directory_iterator("/proc/self/fd", error), {});
  if (!error && 2 * open_count < limit.rlim_cur) return {};
  return make_error(ErrorCode::kBusy, "more than half of the limit of {} file descriptors is in use", limit.rlim_cur);
}

bool is_termination_pending() {
  sigset_t signals{};
  ::sigpending(&signals);
  return ::sigismember(&signals, SIGTERM) == 1 || ::sigismember(&signals, SIGINT) == 1;
}

Task<Result<>> drain_threads(GatewayThreads& threads, bool closes_stalled_clients) {
  for (int round = 0; round < kFlushRoundCount; ++round) {
    CO_RETURN_IF_ERROR(
        co_await threads.run_on_all([](size_t, LinuxRuntime&, Gateway& gateway) { return gateway.flush_volumes(); }));
    if (is_termination_pending()) co_return make_error(ErrorCode::kClosed, "the gateway is stopping");
  }
  (void)co_await threads.run_on_all([&](size_t index, LinuxRuntime& runtime, Gateway& gateway) -> Task<Result<>> {
    // Other gateways, and the other threads, still have to reach the volumes.
    runtime.get_listeners().pause_listeners(threads.get_settings(index).listen_address);
    co_await gateway.get_admission().pause.wait_for_negotiations();
    co_return {};
  });
  const Result<> drained = co_await threads.run_on_all(
      [=](size_t, LinuxRuntime&, Gateway& gateway) { return gateway.drain_requests(closes_stalled_clients); });
  if (drained) co_return {};
  (void)co_await threads.run_on_all([](size_t, LinuxRuntime& runtime, Gateway& gateway) -> Task<Result<>> {
    gateway.cancel_reload();
    runtime.get_listeners().resume_listeners();
    co_return {};
  });
  co_return drained;
}

Task<Result<>> prepare_reload(LinuxRuntime& runtime, GatewayThreads& threads, std::string executable_path,
                              std::vector<std::string> arguments) {
  CO_RETURN_IF_ERROR(check_free_descriptors());
  arguments.push_back(fmt::format("{}={}", kCheckReloadOption, runtime.get_version_gate().get_active_version()));
  CO_RETURN_IF_ERROR(
      co_await run_on_thread(runtime.get_mailbox(), [=] { return run_reload_check(executable_path, arguments); }));
  for (int attempt_count = 1;; ++attempt_count) {
    const Result<> drained = co_await drain_threads(threads, /*closes_stalled_clients=*/attempt_count > 2);
    if (drained || attempt_count == kMaxReloadAttemptCount || is_termination_pending()) co_return drained;
    runtime.get_logger().warn("gateway_reload_postponed cause={:?}", drained.error().message);
    co_await sleep_for(kReloadRetryDelay);
  }
}

void close_connections_over_limit(wire::KeptThread& thread, size_t max_bytes) {
  auto& connections = *thread.mutable_nbd_connections();
  std::sort(connections.pointer_begin(), connections.pointer_end(),
            [](const auto* left, const auto* right) { return left->ByteSizeLong() < right->ByteSizeLong(); });
  while (!connections.empty() && thread.ByteSizeLong() > max_bytes) {
    auto& descriptors = *thread.mutable_descriptors();
    descriptors.erase(std::remove(descriptors.begin(), descriptors.end(), connections.rbegin()->socket()),
                      descriptors.end());
    connections.RemoveLast();
  }
}

// Returns only after an error.
Result<> execute_successor(LinuxRuntime& runtime, const wire::ReloadState& state, std::vector<std::string> arguments) {
  const FileDescriptor state_file(::memfd_create("gateway-reload", 0));
  if (!state_file.is_open() || !state.SerializeToFileDescriptor(state_file.get())) {
    return make_system_error(ErrorCode::kIo, "store", "the state of the connections");
  }
  for (const wire::KeptThread& thread : state.threads()) {
    for (const int descriptor : thread.descriptors()) ::fcntl(descriptor, F_SETFD, 0);
  }
  arguments.push_back(fmt::format("{}={}", kReloadStateOption, state_file.get()));
  // If the installed program has vanished since its check, this one continues the connections.
  for (const char* path : {state.executable_path().c_str(), "/proc/self/exe"}) {
    runtime.get_logger().info("gateway_reloading executable={:?}", path);
    runtime.get_logger().flush();
    ::execv(path, make_argument_pointers(arguments).data());
  }
  return make_system_error(ErrorCode::kIo, "start", state.executable_path());
}

}  // namespace

Result<wire::ReloadState> load_reload_state(int descriptor) {
  wire::ReloadState state;
  if (descriptor < 0) {
    // Unlike /proc/self/exe, this is the path before symbolic links are followed.
    std::error_code error;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    state.set_executable_path(std::filesystem::absolute(reinterpret_cast<const char*>(::getauxval(AT_EXECFN)), error));
    return state;
  }
  const FileDescriptor file(descriptor);
  if (::lseek(descriptor, 0, SEEK_SET) != 0 || !state.ParseFromFileDescriptor(descriptor)) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} is not the state of a gateway", kReloadStateOption,
                      descriptor);
  }
  for (const wire::KeptThread& thread : state.threads()) {
    for (const int inherited : thread.descriptors()) ::fcntl(inherited, F_SETFD, FD_CLOEXEC);
  }
  return state;
}

Task<Result<>> check_reload(LinuxRuntime& runtime, const GatewaySettings& settings, ClusterVersion active_version) {
  if (active_version != 0) {
    CO_RETURN_IF_ERROR(
        check_version_fits("this program", runtime.get_version_gate().get_supported_versions(), active_version));
  }
  RpcClient rpc(runtime, settings.cluster_key, {.identity = settings.cluster_identity});
  ControllerClient controller(rpc, settings.controller_addresses);
  wire::LocateVolumeRequest request;
  request.set_volume(UINT32_MAX);
  for (const TimePoint deadline = runtime.now() + kControllerCheckTimeout;;) {
    const auto reply = co_await controller.call(kLocateVolume, request);
    if (reply || reply.error().code == ErrorCode::kNotFound) break;
    if (runtime.now() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "no controller answers: {}", reply.error().message);
    }
    co_await sleep_for(kControllerCheckInterval);
  }
  fmt::print("{}\n", kCheckSuccessLine);
  co_return {};
}

Task<> reload_gateway(LinuxRuntime& runtime, GatewayThreads& threads, std::string executable_path) {
  ::sd_notify(0, "RELOADING=1\nSTATUS=");
  runtime.get_logger().info("gateway_reload_requested executable={:?}", executable_path);
  const Result<std::vector<std::string>> arguments = read_own_arguments();
  const Result<> prepared = arguments ? co_await prepare_reload(runtime, threads, executable_path, *arguments)
                                      : std::unexpected(arguments.error());
  if (!prepared) {
    runtime.count_event("gateway.reload_refused");
    runtime.get_logger().error("gateway_reload_refused cause={:?}", prepared.error().message);
    ::sd_notify(0, fmt::format("READY=1\nSTATUS=The last reload was refused: {:?}", prepared.error().message).c_str());
    co_return;
  }

  wire::ReloadState state;
  state.set_executable_path(executable_path);
  state.set_cluster_id(threads.get_settings(0).cluster_identity->get_id());
  for (size_t index = 0; index < threads.get_count(); ++index) state.add_threads();
  (void)co_await threads.run_on_all([&](size_t index, LinuxRuntime& own_runtime, Gateway& gateway) -> Task<Result<>> {
    wire::KeptThread& thread = *state.mutable_threads(static_cast<int>(index));
    co_await gateway.save_state(thread);
    for (const auto& [address, descriptor] : own_runtime.get_listeners().list_paused_descriptors()) {
      (*thread.mutable_listeners())[address] = frontend::keep_descriptor(thread, descriptor);
    }
    close_connections_over_limit(thread, kMaxKeptStreamBytes / threads.get_count());
    co_return {};
  });
  // The connections cannot continue in this program. To the clients and the service manager, this is a crash.
  runtime.get_logger().error("gateway_reload_failed cause={:?}",
                             execute_successor(runtime, state, *arguments).error().message);
  runtime.get_logger().flush();
  ::_exit(EXIT_FAILURE);
}

}  // namespace strew
