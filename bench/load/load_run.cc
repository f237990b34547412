#include "load/load_run.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include <cmath>
#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>
#include <thread>

#include "load/state_file.h"

namespace strew::load {
namespace {

using namespace std::chrono_literals;
using Workers = std::deque<Worker>;

constexpr size_t kConnectThreadCount = 16;

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

Result<> connect_volume(Volume& volume, const std::string& uris, const WorkerSettings& settings) {
  const Duration timeout = to_duration(settings.timeout_seconds);
  const TimePoint deadline = Clock::now() + timeout;
  std::istringstream stream(uris);
  for (std::string uri; std::getline(stream, uri, ',');) {
    auto connection = open_connection(uri, timeout);
    while (!connection && settings.should_reconnect && Clock::now() < deadline) {
      std::this_thread::sleep_for(100ms);
      connection = open_connection(uri, timeout);
    }
    if (!connection) return std::unexpected(connection.error());
    volume.endpoints.push_back({.uri = uri, .connection = std::move(*connection)});
  }
  if (volume.endpoints.empty()) return std::unexpected("a volume's URI is empty");
  return {};
}

Result<> connect_volumes(std::vector<Volume>& volumes, const RunSettings& settings) {
  std::atomic<size_t> next_index = 0;
  std::array<std::future<Result<>>, kConnectThreadCount> results;
  for (auto& result : results) {
    result = std::async(std::launch::async, [&]() -> Result<> {
      for (size_t index = next_index++; index < volumes.size(); index = next_index++) {
        if (auto done = connect_volume(volumes[index], settings.volumes[index], settings.worker); !done) return done;
      }
      return {};
    });
  }
  for (auto& result : results) {
    if (auto connected = result.get(); !connected) return connected;
  }
  return {};
}

Result<> initialize_histories(std::vector<Volume>& volumes, const RunSettings& settings) {
  if (std::filesystem::exists(settings.state_path)) {
    auto histories = load_state(settings.state_path);
    if (!histories) return std::unexpected(histories.error());
    if (settings.are_clones && histories->size() == 1) histories->resize(volumes.size(), histories->front());
    if (histories->size() != volumes.size()) {
      return std::unexpected(fmt::format("state file {} has {} volumes, but {} were given", settings.state_path,
                                         histories->size(), volumes.size()));
    }
    for (size_t index = 0; index < volumes.size(); ++index) volumes[index].history = std::move((*histories)[index]);
  }
  std::mt19937_64 random(settings.seed);
  for (Volume& volume : volumes) {
    const uint64_t size_bytes = volume.endpoints.front().connection->get_size_bytes();
    const uint64_t span_bytes = settings.span_bytes > 0 ? settings.span_bytes : size_bytes;
    if (!volume.history) volume.history.emplace(random(), span_bytes / kBlockBytes);
    const uint64_t block_count = volume.history->get_block_count();
    if (block_count == 0 || block_count > size_bytes / kBlockBytes) {
      return std::unexpected(fmt::format("cannot use {} blocks of {}, which has {} bytes", block_count,
                                         volume.endpoints.front().uri, size_bytes));
    }
  }
  return {};
}

// Sets each volume's rate, and splits the volumes into groups of about equal total rate.
std::vector<std::vector<Volume*>> distribute_volumes(std::vector<Volume>& volumes, const RunSettings& settings) {
  const auto get_weight = [&](size_t index) { return std::pow(index + 1, -settings.worker.workload.volume_skew); };
  const size_t active_count = std::min(volumes.size(), settings.active_volume_count);
  double total_weight = 0;
  for (size_t index = 0; index < active_count; ++index) total_weight += get_weight(index);
  std::vector<std::vector<Volume*>> groups(std::min<size_t>(settings.thread_count, active_count));
  std::vector<double> group_weights(groups.size());
  for (size_t index = 0; index < active_count; ++index) {
    volumes[index].rate = settings.worker.rate * get_weight(index) / total_weight;
    const auto lightest = std::ranges::min_element(group_weights);
    *lightest += get_weight(index);
    groups[lightest - group_weights.begin()].push_back(&volumes[index]);
  }
  return groups;
}

nlohmann::json sum_progress(const Workers& workers, TimePoint start_time) {
  const auto sum_counter = [&](std::atomic<uint64_t> Progress::* counter) {
    uint64_t total = 0;
    for (const Worker& worker : workers) total += worker.get_progress().*counter;
    return total;
  };
  return {{"elapsed_seconds", (Clock::now() - start_time) / 1ms / 1000.0},
          {"read_count", sum_counter(&Progress::read_count)},
          {"write_count", sum_counter(&Progress::write_count)},
          {"error_count", sum_counter(&Progress::error_count)},
          {"wrong_block_count", sum_counter(&Progress::wrong_block_count)}};
}

void print_progress(const Workers& workers, TimePoint start_time) {
  fmt::print("{}\n", sum_progress(workers, start_time).dump());
  std::fflush(stdout);
}

void run_workers(Workers& workers, RunControl& control, TimePoint start_time, double duration_seconds) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM, SIGUSR1, SIGUSR2}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);

  std::atomic<size_t> running_count = workers.size();
  std::vector<std::jthread> threads;
  for (Worker& worker : workers) {
    threads.emplace_back([&] {
      worker.run();
      --running_count;
    });
  }
  for (TimePoint progress_time = start_time; running_count > 0;) {
    const timespec timeout{.tv_nsec = 10ms / 1ns};
    const int signal = sigtimedwait(&signals, nullptr, &timeout);
    if (signal == SIGUSR1 || signal == SIGUSR2) control.is_marking = signal == SIGUSR1;
    const bool has_expired = duration_seconds > 0 && Clock::now() >= start_time + to_duration(duration_seconds);
    if (signal == SIGINT || signal == SIGTERM || has_expired) control.is_stopping = true;
    if (Clock::now() >= progress_time) {
      print_progress(workers, start_time);
      progress_time += 1s;
    }
  }
  print_progress(workers, start_time);
}

nlohmann::json build_report(const Workers& workers, TimePoint start_time, uint64_t seed) {
  nlohmann::json report = sum_progress(workers, start_time);
  Statistics statistics(start_time);
  for (const Worker& worker : workers) statistics.merge(worker.get_statistics());
  report.update(statistics.summarize());
  report["seed"] = seed;
  report["cpu_seconds"] = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
  return report;
}

Result<> save_results(const std::vector<Volume>& volumes, const nlohmann::json& report, const RunSettings& settings) {
  if (!settings.state_path.empty()) {
    std::vector<const VolumeHistory*> histories(volumes.size());
    std::ranges::transform(volumes, histories.begin(), [](const Volume& volume) { return &*volume.history; });
    if (auto saved = save_state(settings.state_path, histories); !saved) return saved;
  }
  if (settings.report_path.empty()) {
    fmt::print("{}\n", report.at("total").dump());
  } else if (!(std::ofstream(settings.report_path) << report << std::endl)) {
    return std::unexpected(fmt::format("cannot write report file {}", settings.report_path));
  }
  return {};
}

}  // namespace

Result<ExitCode> run_load(const RunSettings& settings) {
  raise_descriptor_limit();
  std::vector<Volume> volumes(settings.volumes.size());
  if (auto connected = connect_volumes(volumes, settings); !connected) return std::unexpected(connected.error());
  if (auto loaded = initialize_histories(volumes, settings); !loaded) return std::unexpected(loaded.error());

  RunControl control;
  Workers workers;
  const TimePoint start_time = Clock::now();
  for (auto& group : distribute_volumes(volumes, settings)) {
    workers.emplace_back(settings.worker, std::move(group), control, start_time, settings.seed + workers.size() + 1);
  }
  run_workers(workers, control, start_time, settings.duration_seconds);

  const nlohmann::json report = build_report(workers, start_time, settings.seed);
  if (auto saved = save_results(volumes, report, settings); !saved) return std::unexpected(saved.error());
  if (report.at("wrong_block_count") != 0) return ExitCode::kWrongRead;
  return report.at("error_count") != 0 ? ExitCode::kRequestErrors : ExitCode::kSuccess;
}

}  // namespace strew::load
