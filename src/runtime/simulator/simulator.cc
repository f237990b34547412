#include "runtime/simulator/simulator.h"

#include <spdlog/sinks/base_sink.h>

#include <algorithm>
#include <cstdlib>

namespace strew {
namespace {

constexpr DurationRange kClockOriginRange{1s, 1000h};

class SimulatedTimeSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulatedTimeSink(const EventQueue& events) : events_(events) {}

 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print(stderr, "{:11.6f} {:<12} {:<7} {}\n", to_seconds(events_.get_time()), message.logger_name,
               spdlog::level::to_string_view(message.level), message.payload);
  }
  void flush_() override {}

 private:
  const EventQueue& events_;
};

Duration scale_duration(Duration duration, double factor) {
  return Duration(static_cast<int64_t>(static_cast<double>(duration.count()) * factor));
}

}  // namespace

SimulatedProcess::SimulatedProcess(Simulator& simulator, std::string process_name, size_t process_index)
    : SimulatedLoop(simulator, 0),
      SimulatedHost{std::move(process_name), process_index},
      simulator_(simulator),
      logger_(name, std::make_shared<SimulatedTimeSink>(simulator)) {
  logger_.set_level(simulator.settings_.is_logging_enabled ? spdlog::level::debug : spdlog::level::off);
  restart_clock();
}

void SimulatedProcess::visit_loops(auto visit) {
  visit(*this);
  for (const auto& loop : worker_loops_) visit(*loop);
}

Executor& SimulatedProcess::start_worker_loop(size_t thread_index) {
  return *worker_loops_.emplace_back(std::make_unique<SimulatedWorkerLoop>(simulator_, thread_index, *this));
}

void SimulatedProcess::charge_event_costs() {
  for (auto& [name, event] : event_costs_) {
    const uint64_t count = get_event_count(name);
    const auto new_count = static_cast<int64_t>(count - std::exchange(event.charged_count, count));
    if (new_count > 0) busy_end_time_ = std::max(busy_end_time_, simulator_.get_time()) + new_count * event.cost;
  }
}

TimePoint SimulatedProcess::now() {
  charge_event_costs();
  const Duration time = std::max(simulator_.get_time(), busy_end_time_);
  return clock_origin_ + time + scale_duration(time, clock_rate_error_);
}

uint64_t SimulatedProcess::generate_random() { return simulator_.get_random().generate(); }

void SimulatedProcess::fill_secure_random(MutableBytes destination) { simulator_.get_random().fill(destination); }

Result<std::unique_ptr<Listener>> SimulatedProcess::listen(const std::string& address) {
  set_power(true);
  return simulator_.network_.listen(*this, address);
}

Task<Result<std::unique_ptr<Socket>>> SimulatedProcess::connect(std::string address) {
  return simulator_.network_.connect(*this, std::move(address));
}

Task<Result<std::unique_ptr<Device>>> SimulatedProcess::open_device(std::string path) {
  const auto disk = disks_.find(path);
  if (disk == disks_.end()) co_return make_error(ErrorCode::kIo, "cannot open {}: no such file", path);
  co_return disk->second->open();
}

SimulatedDisk& SimulatedProcess::add_disk(const std::string& path, uint64_t size_bytes) {
  SimulatedDisk& disk = *simulator_.disks_.emplace_back(
      std::make_unique<SimulatedDisk>(simulator_, size_bytes, simulator_.settings_.disk_latency));
  attach_disk(path, disk);
  return disk;
}

void SimulatedProcess::crash() {
  tasks_.cancel_all();
  visit_loops([](auto& loop) { loop.take_posted_functions(); });
  for (const auto& [path, disk] : disks_) disk->tear_pending_writes();
  resume();
}

void SimulatedProcess::cut_power() {
  set_power(false);
  simulator_.network_.drop_connections(*this);
  crash();
  restart_clock();
}

void SimulatedProcess::suspend() {
  pause();
  suspension_time_ = now();
}

void SimulatedProcess::resume() {
  is_paused_ = false;
  if (const std::optional<TimePoint> time = std::exchange(suspension_time_, {})) jump_clock_forward(*time - now());
}

void SimulatedProcess::jump_clock_forward(Duration duration) {
  clock_origin_ += duration;
  visit_loops([](auto& loop) { loop.record_clock_change(); });
}

void SimulatedProcess::set_power(bool is_on) {
  if (std::exchange(has_power, is_on) != is_on && is_on) simulator_.network_.retransmit_all();
}

void SimulatedProcess::restart_clock() {
  SeededRandom& random = simulator_.get_random();
  const double fraction = (static_cast<double>(random.generate_between(0, 2000)) / 1000) - 1;
  clock_rate_error_ = fraction * simulator_.settings_.max_clock_rate_error;
  clock_origin_ = TimePoint(random.generate_duration(kClockOriginRange));
  visit_loops([](auto& loop) { loop.record_clock_change(); });
}

Duration SimulatedProcess::to_true_time(TimePoint time) const {
  const Duration elapsed = std::max(time, clock_origin_) - clock_origin_;
  return elapsed - scale_duration(elapsed, clock_rate_error_ / (1 + clock_rate_error_));
}

Duration SimulatedProcess::get_wake_time() {
  Duration earliest = Duration::max();
  if (is_paused_) return earliest;
  const auto convert = std::bind_front(&SimulatedProcess::to_true_time, this);
  visit_loops([&](auto& loop) { earliest = std::min(earliest, loop.get_loop_wake_time(convert)); });
  if (busy_end_time_ > simulator_.get_time()) earliest = std::max(earliest, busy_end_time_);
  if (processor_percent_ == 100 || earliest == Duration::max()) return earliest;
  const Duration time = std::max(earliest, simulator_.get_time());
  return time % 100ms < processor_percent_ * 1ms ? earliest : time - time % 100ms + 100ms;
}

void SimulatedProcess::run_iteration() {
  simulator_.record_trace(index);
  const auto convert = std::bind_front(&SimulatedProcess::to_true_time, this);
  visit_loops([&](auto& loop) {
    if (loop.get_loop_wake_time(convert) <= simulator_.get_time()) loop.run_loop_iteration();
  });
  charge_event_costs();
}

Simulator::Simulator(uint64_t seed, SimulatorSettings settings)
    : EventQueue(seed), settings_(settings), network_(*this, settings.network) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the simulator is single-threaded.
  if (std::getenv("STREW_SIMULATOR_LOG") != nullptr) settings_.is_logging_enabled = true;
}

Simulator::~Simulator() {
  for (const auto& process : processes_) {
    process->tasks_.cancel_all();
    process->visit_loops([](auto& loop) { loop.take_posted_functions(); });
  }
}

void Simulator::run_for(Duration duration) {
  const Duration end_time = get_time() + duration;
  while (run_step(end_time)) {
  }
}

bool Simulator::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const Duration end_time = get_time() + timeout;
  while (!predicate()) {
    if (!run_step(end_time)) return predicate();
  }
  return true;
}

// Runs the earliest events or process iteration. Returns false if there is none up to end_time.
bool Simulator::run_step(Duration end_time) {
  SimulatedProcess* next_process = nullptr;
  Duration next_time = get_next_event_time();
  for (const auto& process : processes_) {
    const Duration wake_time = process->get_wake_time();
    if (wake_time >= next_time) continue;
    next_time = wake_time;
    next_process = process.get();
  }
  advance_to(std::clamp(next_time, get_time(), end_time));
  if (next_time > end_time) return false;
  if (next_process != nullptr && !next_process->is_paused_) next_process->run_iteration();
  return true;
}

uint64_t Simulator::get_event_count(std::string_view name) const {
  uint64_t count = 0;
  for (const auto& process : processes_) count += process->get_event_count(name);
  return count;
}

std::map<std::string_view, uint64_t> Simulator::get_event_counts() const {
  std::map<std::string_view, uint64_t> counts;
  for (const auto& process : processes_) {
    for (const auto& [name, count] : process->get_event_counts()) counts[name] += count;
  }
  return counts;
}

}  // namespace strew
