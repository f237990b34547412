// The deterministic implementation of Runtime: any number of processes on one thread, in simulated time.
//
//   Simulator simulator(seed);
//   SimulatedProcess& process = simulator.add_process("node0");
//   process.add_disk("/disk0", 64 * kMiB);
//   auto device = process.run(process.open_device("/disk0"));
//   simulator.run_for(5s);
//
// Invariants:
// - The seed determines the whole run.
// - Computation takes no simulated time, except as set_event_cost() specifies.
// - The Simulator outlives every object that uses one of its processes, except those owned by spawned tasks.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "runtime/runtime.h"
#include "runtime/simulator/disk.h"
#include "runtime/simulator/event_loop.h"
#include "runtime/simulator/event_queue.h"
#include "runtime/simulator/network.h"
#include "runtime/task_scope.h"

namespace strew {

struct SimulatorSettings {
  NetworkSettings network;
  DurationRange disk_latency{50us, 500us};
  double max_clock_rate_error = 0;  // Each process draws its clock rate from 1 +/- this.
  bool is_logging_enabled = false;  // The environment variable STREW_SIMULATOR_LOG also enables logging.
};

class Simulator;

// One process on a host of its own.
class SimulatedProcess : public SimulatedLoop<Runtime>, public SimulatedHost {
 public:
  SimulatedProcess(Simulator& simulator, std::string process_name, size_t process_index);

  TimePoint now() override;
  uint64_t generate_random() override;
  void fill_secure_random(MutableBytes destination) override;
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override;
  Task<Result<std::unique_ptr<Socket>>> connect(std::string address) override;
  Task<Result<std::unique_ptr<Device>>> open_device(std::string path) override;
  spdlog::logger& get_logger() override { return logger_; }

  // Creates a disk of zeros.
  SimulatedDisk& add_disk(const std::string& path, uint64_t size_bytes);
  // Makes a disk, possibly of another process, available at the path.
  void attach_disk(const std::string& path, SimulatedDisk& disk) { disks_[path] = &disk; }
  SimulatedDisk& get_disk(const std::string& path) { return *disks_.at(path); }

  // Starts a Task, or a coroutine lambda, that lasts until it finishes or the process crashes.
  void spawn(auto task) {
    set_power(true);
    tasks_.spawn(std::move(task));
  }
  // Runs the simulation until the task finishes and returns its result. Aborts after timeout of simulated time.
  template <typename T>
  T run(Task<T> task, Duration timeout = 1h);
  template <std::invocable Function>
  auto run(Function function, Duration timeout = 1h) {
    return run(function(), timeout);
  }

  // Destroys the spawned tasks and tears the writes in flight. Peers see their connections close.
  void crash();
  // As crash, but the host sends nothing until the next spawn or run, and its clock restarts at another value.
  void cut_power();
  // While paused, the process runs no code. Its clock, its disk operations and its kernel's sockets continue.
  void pause() { is_paused_ = true; }
  // As pause, but its clock stops too, as in a suspended VM.
  void suspend();
  void resume();
  // The process runs only in the first percent milliseconds of every 100, as under a cgroup quota.
  void set_processor_percent(uint32_t percent) { processor_percent_ = percent; }
  // From now on, each count_event(name) occupies the process for cost. Its clock advances by that at once, and its next
  // loop iteration begins when the true time has caught up.
  void set_event_cost(std::string_view name, Duration cost) { event_costs_[name] = {cost, get_event_count(name)}; }
  void jump_clock_forward(Duration duration);

 private:
  friend class Simulator;

  struct EventCost {
    Duration cost;
    uint64_t charged_count = 0;
  };

  void charge_event_costs();
  Executor& start_worker_loop(size_t thread_index) override;
  void call_on_worker_loop(size_t /*thread_index*/, Function function) override { function(); }
  void visit_loops(auto visit);
  Duration to_true_time(TimePoint time) const;
  void set_power(bool is_on);
  void restart_clock();
  Duration get_wake_time();
  void run_iteration();

  Simulator& simulator_;
  spdlog::logger logger_;
  std::map<std::string, SimulatedDisk*> disks_;
  TimePoint clock_origin_;
  double clock_rate_error_ = 0;
  bool is_paused_ = false;
  std::optional<TimePoint> suspension_time_;
  uint32_t processor_percent_ = 100;
  std::map<std::string_view, EventCost> event_costs_;
  Duration busy_end_time_{};  // In true time.
  std::vector<std::unique_ptr<SimulatedWorkerLoop>> worker_loops_;
  TaskScope tasks_{*this};
};

class Simulator : public EventQueue {
 public:
  explicit Simulator(uint64_t seed = 1, SimulatorSettings settings = {});
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator();

  template <std::derived_from<SimulatedProcess> Process = SimulatedProcess>
  SimulatedProcess& add_process(std::string name, auto&... arguments) {
    return *processes_.emplace_back(std::make_unique<Process>(*this, std::move(name), processes_.size(), arguments...));
  }
  SimulatedNetwork& get_network() { return network_; }

  void run_for(Duration duration);
  // Returns false if the predicate is still false after timeout of simulated time.
  [[nodiscard]] bool run_until(const std::function<bool()>& predicate, Duration timeout = 1h);

  // The sums over all processes, including their crashed instances.
  std::map<std::string_view, uint64_t> get_event_counts() const;
  uint64_t get_event_count(std::string_view name) const;

 private:
  friend class SimulatedProcess;

  bool run_step(Duration end_time);

  SimulatorSettings settings_;
  SimulatedNetwork network_;
  std::vector<std::unique_ptr<SimulatedDisk>> disks_;
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
};

template <typename T>
T SimulatedProcess::run(Task<T> task, Duration timeout) {
  std::optional<std::conditional_t<std::is_void_v<T>, bool, T>> result;
  spawn([&]() -> Task<> {
    Task<T> owned = std::move(task);
    if constexpr (std::is_void_v<T>) {
      co_await owned;
      result.emplace(true);
    } else {
      result.emplace(co_await owned);
    }
  });
  const bool task_finished_before_timeout = simulator_.run_until([&] { return result.has_value(); }, timeout);
  STREW_CHECK(task_finished_before_timeout && result.has_value());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace strew
