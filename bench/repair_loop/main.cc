// Measures the passes over the bytes of a Clay repair without RPCs, schedulers or clients: read, authenticate, send
// over loopback TCP, receive, verify, decode, check and write. That is the lower bound of a rebuild's processor cost.
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <future>

#include "bench/repair_loop/repair_loop.h"

namespace strew {
namespace {

struct Options {
  std::string data_directory = "/dev/shm";
  size_t thread_count = 4;
  size_t file_mib = 192;
  double seconds = 4;
  Protection protection = Protection::kGmac;
  bool is_direct = false;
};

struct Connection {
  FileDescriptor input;
  FileDescriptor output;
};

Result<Connection> connect_over_loopback() {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  const FileDescriptor listener(::socket(AF_INET, SOCK_STREAM, 0));
  FileDescriptor output(::socket(AF_INET, SOCK_STREAM, 0));
  const int enabled = 1;
  ::setsockopt(output.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  constexpr std::string_view kCongestionControl = "reno";  // It does not pace, like the one that a node chooses.
  ::setsockopt(output.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(), kCongestionControl.size());
  if (::bind(listener.get(), generic_address, size) != 0 || ::listen(listener.get(), 1) != 0 ||
      ::getsockname(listener.get(), generic_address, &size) != 0 ||
      ::connect(output.get(), generic_address, size) != 0 || ::fcntl(output.get(), F_SETFL, O_NONBLOCK) != 0) {
    return make_system_error(ErrorCode::kUnavailable, "connect over", "loopback");
  }
  return Connection{FileDescriptor(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK)), std::move(output)};
}

// Returns the bytes that all loops have decoded from.
Result<uint64_t> run_loops(std::deque<RepairLoop>& loops, double seconds) {
  const auto end_time =
      std::chrono::steady_clock::now() + std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  std::vector<std::future<Result<uint64_t>>> results;
  results.reserve(loops.size());
  for (RepairLoop& loop : loops) {
    results.push_back(std::async(std::launch::async, &RepairLoop::run_until, &loop, end_time));
  }
  uint64_t total_bytes = 0;
  for (auto& result : results) {
    ASSIGN_OR_RETURN(const uint64_t size_bytes, result.get());
    total_bytes += size_bytes;
  }
  return total_bytes;
}

Result<> run_benchmark(const Options& options) {
  const RepairStream stream = RepairStream::create();
  std::vector<Connection> connections(options.thread_count);
  for (Connection& connection : connections) {
    ASSIGN_OR_RETURN(connection, connect_over_loopback());
  }
  std::deque<RepairLoop> loops;
  for (size_t index = 0; index < connections.size(); ++index) {
    loops.emplace_back(stream, options.protection, std::move(connections[index].input),
                       std::move(connections[(index + 1) % connections.size()].output));
    RETURN_IF_ERROR(loops.back().create_file(options.data_directory, options.file_mib * kMiB, options.is_direct));
  }
  RETURN_IF_ERROR(run_loops(loops, options.seconds / 4));  // The warm-up.
  const std::clock_t start_clock = std::clock();
  ASSIGN_OR_RETURN(const uint64_t total_bytes, run_loops(loops, options.seconds));
  const double cpu_seconds = static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC;
  const double gigabytes = static_cast<double>(total_bytes) / 1e9;
  fmt::print("{} threads: {:.2f} GB/s, {:.2f} CPU s/GB\n", loops.size(), gigabytes / options.seconds,
             cpu_seconds / gigabytes);
  return {};
}

}  // namespace
}  // namespace strew

int main(int argument_count, char** arguments) {
  strew::Options options;
  CLI::App app("Measures the lower bound of a Clay repair's processor cost, per GB read from helpers.");
  app.option_defaults()->always_capture_default();
  app.add_option("--data-directory", options.data_directory)->check(CLI::ExistingDirectory);
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 256));
  app.add_option("--file-mib", options.file_mib, "for each thread")->check(CLI::Range(4, 65536));
  app.add_option("--seconds", options.seconds)->check(CLI::Range(0.1, 3600.0));
  const std::map<std::string, strew::Protection> protections{{"encryption", strew::Protection::kEncryption},
                                                             {"gmac", strew::Protection::kGmac},
                                                             {"target-mac", strew::Protection::kTargetMac}};
  app.add_option("--protection", options.protection)->transform(CLI::CheckedTransformer(protections));
  app.add_flag("--direct", options.is_direct, "opens the files with O_DIRECT");
  CLI11_PARSE(app, argument_count, arguments);
  const strew::Result<> result = strew::run_benchmark(options);
  if (!result) fmt::print(stderr, "{}\n", result.error().message);
  return result ? 0 : 1;
}
