// The `latency` profile on the real roles and the real throttle, in simulated time: no processor cost and no noise.
//
// Usage: model_rebuild [NAME=VALUE,...]...
// The first argument describes the cluster and its fill. Each further one is a variant, which runs in a forked process.
#include <absl/strings/str_split.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>

#include "controller/controller.h"
#include "gateway/gateway.h"
#include "node/node.h"
#include "protocol/api_methods.h"
#include "protocol/controller_client.h"
#include "runtime/emulation/emulated_device.h"
#include "runtime/simulator/metadata_store.h"
#include "sparse_device.h"
#include "throttled_process.h"

namespace strew {
namespace {

constexpr size_t kGatewayCount = 4;
constexpr size_t kVolumeCount = 16;
constexpr uint64_t kChunkBytes = 4 * kMiB;
constexpr uint32_t kVictimId = 1;
constexpr const char* kControllerAddress = "controller:1";

struct Options {
  void parse(const std::string& text) {
    for (const absl::string_view item : absl::StrSplit(text, ',', absl::SkipEmpty())) {
      const std::pair<std::string, std::string> parts = absl::StrSplit(item, '=');
      values[parts.first] = std::stod(parts.second);
    }
  }
  double get(const std::string& name, double fallback) const {
    return values.contains(name) ? values.at(name) : fallback;
  }
  template <typename T>
  void override(const std::string& name, T& field, T unit = T(1)) const {
    if (values.contains(name)) field = static_cast<T>(static_cast<int64_t>(values.at(name)) * unit);
  }
  WindowSettings override_window(const std::string& prefix, WindowSettings settings) const {
    override<Duration>(prefix + "_delay_us", settings.target_delay, 1us);
    override<Duration>(prefix + "_max_delay_ms", settings.max_delay, 1ms);
    override(prefix + "_pieces", settings.pieces_per_window);
    override<size_t>(prefix + "_piece_kib", settings.min_piece_bytes, kKiB);
    override<size_t>(prefix + "_window_kib", settings.min_window_bytes, kKiB);
    settings.paced_utilization = get(prefix + "_utilization", settings.paced_utilization);
    return settings;
  }

  std::map<std::string, double> values;
};

struct Hardware {
  std::atomic<uint64_t> link_bandwidth = 0;
  std::atomic<uint64_t> disk_bandwidth = 0;
  std::map<std::string, std::atomic<DiskFault>> faults;  // By path.
  std::map<std::string, SparseDisk> disks;               // By path.
};

class ThrottledNode : public ThrottledProcess {
 public:
  ThrottledNode(Simulator& simulator, std::string process_name, size_t process_index, Hardware& hardware)
      : ThrottledProcess(simulator, std::move(process_name), process_index, hardware.link_bandwidth),
        hardware_(hardware) {}

  Task<Result<std::unique_ptr<Device>>> open_device(std::string path) override {
    co_return std::make_unique<EmulatedDevice>(std::make_unique<SparseDevice>(hardware_.disks[path]),
                                               hardware_.disk_bandwidth, hardware_.faults[path]);
  }

 private:
  Hardware& hardware_;
};

template <typename Settings>
Settings make_settings(const SimulatedProcess& process) {
  Settings settings;
  settings.name = process.name;
  settings.listen_address = settings.advertised_address = process.name + ":1";
  settings.controller_addresses = {kControllerAddress};
  return settings;
}

double draw_fraction(Runtime& runtime) { return std::ldexp(static_cast<double>(runtime.generate_random() >> 11), -53); }

std::string format_percentiles(std::vector<Duration> latencies) {
  std::ranges::sort(latencies);
  const auto get_ms = [&](size_t percent) { return 1000 * to_seconds(latencies[latencies.size() * percent / 100]); };
  return latencies.empty() ? "none" : fmt::format("{:.1f} / {:.1f} ms", get_ms(50), get_ms(99));
}

class Model {
 public:
  explicit Model(const std::string& text) {
    options_.parse(text);
    volume_bytes_ =
        round_up(static_cast<uint64_t>(options_.get("lost_mib", 512)) * kMiB * 8 / kVolumeCount, kChunkBytes);
    for (size_t index = 0; index < options_.get("machines", 24); ++index) {
      SimulatedProcess& node = simulator_.add_process<ThrottledNode>(fmt::format("node{}", index), hardware_);
      nodes_.push_back(static_cast<ThrottledProcess*>(&node));
    }
    for (size_t index = 0; index < kGatewayCount; ++index) {
      gateways_.push_back(&simulator_.add_process(fmt::format("gateway{}", index)));
    }
  }

  void fill() {
    start_storage();
    simulator_.run_for(10s);
    for (size_t index = 0; index < kVolumeCount; ++index) {
      const nlohmann::json volume{{"name", fmt::format("volume{}", index)}, {"size_bytes", volume_bytes_}};
      export_names_.push_back(call_api("POST", "/v1/volumes", volume.dump()).at("export_name"));
    }
    start_gateways(options_.get("even_fill", 0) != 0 ? std::vector<uint32_t>{} : std::vector{kVictimId},
                   &Model::fill_volume);
    STREW_CHECK(simulator_.run_until([this] { return ready_volume_count_ == kVolumeCount; }, 600s));
  }

  void measure(const std::string& variant) {
    options_.parse(variant);
    start_storage();
    simulator_.run_for(10s);
    ready_volume_count_ = 0;
    start_gateways({}, &Model::load_volume);
    STREW_CHECK(simulator_.run_until([this] { return ready_volume_count_ == kVolumeCount; }, 600s));
    wait_until_healthy();
    const double divisor = options_.get("divisor", 10);
    hardware_.link_bandwidth = static_cast<uint64_t>(1250e6 / divisor);
    hardware_.disk_bandwidth = static_cast<uint64_t>(250e6 / divisor);
    for (size_t index = 1; index <= options_.get("slow_machines", 0); ++index) {
      nodes_[nodes_.size() - index]->set_link_bandwidth(
          std::llround(1250e6 / divisor * options_.get("slow_percent", 50) / 100));
    }
    for (SimulatedProcess* node : nodes_) {
      const Duration max_jitter = static_cast<int64_t>(options_.get("jitter_us", 0)) * 1us;
      simulator_.get_network().set_link_conditions(*node, {.max_jitter = max_jitter});
    }
    is_loading_.set();
    admin_.spawn(vary_links(1250e6 / divisor));
    simulator_.run_for(1500ms);

    latencies_ = {};
    if (options_.get("drain", 0) != 0) return measure_drain(variant);
    const nlohmann::json disks = call_api("GET", "/v1/disks");
    const char* const key = options_.get("whole_machine", 0) != 0 ? "machine" : "path";
    for (const nlohmann::json& disk : disks) {
      if (disk.at(key) != disks.at(kVictimId - 1).at(key)) continue;
      hardware_.faults.at(disk.at("path")) = DiskFault::kFail;
      lost_bytes_ += disk.at("used_bytes").get<double>();
    }
    STREW_CHECK(simulator_.run_until([this] { return simulator_.get_event_count("controller.disk_failed") > 0; }));
    const Duration start_time = simulator_.get_time();
    admin_.spawn(trace_utilization());
    admin_.spawn(record_progress());
    if (options_.values.contains("stop_ms")) {
      simulator_.run_for(static_cast<int64_t>(options_.get("stop_ms", 0)) * 1ms);
      nodes_[disks.at(kVictimId - 1).at("machine") == nodes_.back()->name ? 0 : nodes_.size() - 1]->pause();
    }
    const double early_seconds = wait_for_read_fraction(0.25);
    const std::array first_indexes{latencies_[0].size(), latencies_[1].size()};
    const double steady_seconds = 2 * (wait_for_read_fraction(0.75) - early_seconds);
    const auto format_steady_percentiles = [&](size_t kind) {
      return format_percentiles({latencies_[kind].begin() + first_indexes[kind], latencies_[kind].end()});
    };
    const std::string steady_latencies =
        fmt::format("reads {}, writes {}", format_steady_percentiles(0), format_steady_percentiles(1));
    wait_until_rebuilt();
    const double seconds = to_seconds(simulator_.get_time() - start_time);
    const auto written_bytes = static_cast<double>(simulator_.get_event_count("repair.written_bytes"));
    const double factor = 8e12 / written_bytes * static_cast<double>(nodes_.size()) / 200 / divisor;
    fmt::print(
        "{}: {:.3f} s, projected {:.0f} s (middle half {:.0f} s), read {:.2f} x, {} hedges, {} slow; p50 / p99 reads "
        "{}, "
        "writes {} (middle half {})\n",
        variant, seconds, seconds * factor, steady_seconds * factor,
        static_cast<double>(simulator_.get_event_count("repair.read_bytes")) / written_bytes,
        simulator_.get_event_count("repair.read_hedged"), simulator_.get_event_count("controller.machine_slow"),
        format_percentiles(latencies_[0]), format_percentiles(latencies_[1]), steady_latencies);
    const auto find_seconds = [&](double fraction) {
      return to_seconds(get_poll_interval()) *
             static_cast<double>(std::ranges::lower_bound(progress_, fraction * written_bytes) - progress_.begin());
    };
    fmt::print("  limit {:.2f} s; 50%, 90% and 99% of the bytes after {:.2f}, {:.2f} and {:.2f} s\n",
               2.75 * written_bytes / static_cast<double>(nodes_.size() * hardware_.link_bandwidth), find_seconds(0.5),
               find_seconds(0.9), find_seconds(0.99));
    if (options_.get("trace_ms", 0) == 0) return;
    fmt::print("{}", trace_);
    for (const auto& [name, count] : simulator_.get_event_counts()) {
      if (name.starts_with("repair.") || name.starts_with("rpc.")) fmt::print("{}={} ", name, count);
    }
    fmt::print("\n");
  }

 private:
  using VolumeClient = Task<> (Model::*)(Runtime&, Session&);

  // drain=1 drains a disk of an active lane. With drain=2, another one fails at the same time.
  void measure_drain(const std::string& variant) {
    simulator_.run_for(static_cast<int64_t>(options_.get("warmup_s", 8)) * 1s);
    fmt::print("{}: before, p50 / p99 reads {}, writes {}\n", variant, format_percentiles(latencies_[0]),
               format_percentiles(latencies_[1]));
    latencies_ = {};
    std::map<std::string, nlohmann::json> lane_disks;
    for (const nlohmann::json& disk : call_api("GET", "/v1/disks")) {
      if (std::count(disk.at("lane_indexes").begin(), disk.at("lane_indexes").end(), 0) > 0) {
        lane_disks[disk.at("machine")] = disk;
      }
    }
    const std::string path = fmt::format("/v1/disks/{}", lane_disks.begin()->second.at("id").get<uint32_t>());
    const Duration start_time = simulator_.get_time();
    call_api("PATCH", path, R"({"is_draining": true})");
    if (options_.get("drain", 0) == 2) hardware_.faults.at(lane_disks.rbegin()->second.at("path")) = DiskFault::kFail;
    std::string maxima;
    while (call_api("GET", path).at("state") != "drained") {
      const size_t first_index = latencies_[1].size();
      simulator_.run_for(100ms);
      maxima += fmt::format(" {}", std::ranges::max(std::span(latencies_[1]).subspan(first_index)) / 1ms);
    }
    fmt::print("{}: {:.1f} s, p50 / p99 reads {}, writes {}; longest write in ms of each 100 ms:{}\n", variant,
               to_seconds(simulator_.get_time() - start_time), format_percentiles(latencies_[0]),
               format_percentiles(latencies_[1]), maxima);
  }

  std::vector<std::string> list_disk_paths(const SimulatedProcess& node) const {
    std::vector<std::string> paths(static_cast<size_t>(options_.get("disks", 12)));
    for (size_t index = 0; index < paths.size(); ++index) paths[index] = fmt::format("/{}/{}", node.name, index);
    return paths;
  }

  void start_storage() {
    controller_.crash();
    controller_.spawn([this]() -> Task<> {
      auto settings = make_settings<ControllerSettings>(controller_);
      settings.initial_machine_count = nodes_.size();
      options_.override<uint64_t>("task_window_mib", settings.placement.task_window_bytes, kMiB);
      options_.override("window_factor", settings.placement.repair_window_factor);
      options_.override("max_tasks", settings.placement.max_tasks_per_node);
      options_.override("ranges_per_disk", settings.placement.ranges_per_disk);
      (void)co_await Controller(controller_, metadata_, settings).run();
    });
    for (SimulatedProcess* node : nodes_) {
      node->crash();
      node->spawn([this, node]() -> Task<> {
        auto settings = make_settings<NodeSettings>(*node);
        settings.disk_paths = list_disk_paths(*node);
        settings.rpc.link =
            std::make_shared<LinkScheduler>(*node, options_.override_window("in", LinkScheduler::kDefaultSettings),
                                            options_.override_window("out", LinkScheduler::kDefaultSettings));
        settings.disk.scheduler.window = options_.override_window("disk", settings.disk.scheduler.window);
        options_.override<size_t>("idle_piece_kib", settings.disk.scheduler.piece_bytes_without_journal, kKiB);
        options_.override<size_t>("budget_mib", settings.repair.memory_bytes, kMiB);
        (void)co_await Node(*node, settings).run();
      });
    }
  }

  void start_gateways(const std::vector<uint32_t>& benchmark_disks, VolumeClient client) {
    for (size_t index = 0; index < kGatewayCount; ++index) {
      gateways_[index]->crash();
      gateways_[index]->spawn([=, this, &process = *gateways_[index]]() -> Task<> {
        auto settings = make_settings<GatewaySettings>(process);
        settings.chunk_client.benchmark_disks = benchmark_disks;
        settings.chunk_client.code = options_.get("clay", 0) != 0 ? Code::kClay : Code::kReedSolomon;
        settings.volume.journal.max_length_bytes = 48 * kMiB;  // Flushes begin within the warm-up.
        options_.override<uint64_t>("journal_mib", settings.volume.journal.max_length_bytes, kMiB);
        Gateway gateway(process, settings);
        TaskScope clients(process);
        for (size_t volume = index; volume < kVolumeCount; volume += kGatewayCount) {
          clients.spawn([&, volume]() -> Task<> {
            co_await sleep_for(15s);
            const auto session = (co_await gateway.get_session_provider().open_session(export_names_[volume])).value();
            co_await (this->*client)(process, *session);
          });
        }
        (void)co_await gateway.run();
      });
    }
  }

  Task<> fill_volume(Runtime& /*runtime*/, Session& session) {
    for (uint64_t offset = 0; offset < volume_bytes_; offset += kChunkBytes) {
      STREW_CHECK((co_await session.write(offset, data_)).has_value());
    }
    ++ready_volume_count_;
  }

  // Poisson arrivals of 4 to 16 KiB. The writes and half of the reads are Zipf with an exponent of 1.
  Task<> load_volume(Runtime& runtime, Session& session) {
    STREW_CHECK((co_await session.write(0, data_.slice(0, kBlockBytes))).has_value());
    ++ready_volume_count_;
    co_await is_loading_.wait();
    const uint64_t block_count = volume_bytes_ / kBlockBytes - 4;
    const double mean_interval_ns = 1e9 * kVolumeCount / options_.get("iops", 14400);
    TaskScope requests(runtime);
    for (TimePoint time = runtime.now();; co_await sleep_until(time)) {
      time += Duration(std::llround(-std::log1p(-draw_fraction(runtime)) * mean_interval_ns));
      requests.spawn([&]() -> Task<> {
        const uint64_t kind = runtime.generate_random() % 8;
        const uint64_t rank = kind == 0 ? runtime.generate_random() % block_count
                                        : std::llround(std::pow(block_count, draw_fraction(runtime)));
        const uint64_t offset = rank * 7919 % block_count * kBlockBytes;
        const uint64_t size = (1 + runtime.generate_random() % 4) * kBlockBytes;
        const TimePoint start_time = runtime.now();
        if (kind < 2) {
          STREW_CHECK((co_await session.read(offset, size)).has_value());
        } else {
          STREW_CHECK((co_await session.write(offset, data_.slice(0, size))).has_value());
        }
        latencies_[kind >= 2].push_back(runtime.now() - start_time);
      });
    }
  }

  // Every vary_ms, each group of host_nodes links draws a new rate, up to vary_percent below bytes_per_second.
  Task<> vary_links(double bytes_per_second) {
    const auto host_node_count = static_cast<size_t>(options_.get("host_nodes", 1));
    while (options_.values.contains("vary_percent")) {
      double fraction = 1;
      for (size_t index = 0; index + options_.get("slow_machines", 0) < nodes_.size(); ++index) {
        if (index % host_node_count == 0) fraction = 1 - draw_fraction(admin_) * options_.get("vary_percent", 0) / 100;
        nodes_[index]->set_link_bandwidth(std::llround(fraction * bytes_per_second));
      }
      co_await sleep_for(static_cast<int64_t>(options_.get("vary_ms", 1e6)) * 1ms);
    }
  }

  Task<> record_progress() {
    for (;; co_await sleep_for(get_poll_interval())) {
      progress_.push_back(static_cast<double>(simulator_.get_event_count("repair.written_bytes")));
    }
  }

  // Records the mean and the highest utilization of the outgoing links, the incoming links and the disks.
  Task<> trace_utilization() {
    using Counters = std::array<std::vector<uint64_t>, 3>;
    const auto read_counters = [this] {
      Counters counters;
      for (ThrottledProcess* node : nodes_) {
        for (const size_t direction : {0, 1}) counters[direction].push_back(node->get_link_bytes()[direction]);
      }
      for (const auto& [path, disk] : hardware_.disks) counters[2].push_back(disk.transferred_bytes);
      return counters;
    };
    const auto format_utilization = [&](const Counters& before, const Counters& after, Duration interval) {
      std::string text;
      for (size_t kind = 0; kind < before.size(); ++kind) {
        const double capacity =
            to_seconds(interval) * (kind == 2 ? hardware_.disk_bandwidth : hardware_.link_bandwidth);
        std::vector<double> shares;
        std::ranges::transform(after[kind], before[kind], std::back_inserter(shares),
                               [&](uint64_t end, uint64_t begin) { return 100 * (end - begin) / capacity; });
        text += fmt::format("  {} {:3.0f}/{:3.0f}", std::array{"out", "in", "disk"}[kind],
                            std::reduce(shares.begin(), shares.end()) / shares.size(), std::ranges::max(shares));
      }
      return text;
    };
    const Duration interval = static_cast<int64_t>(options_.get("trace_ms", 1000)) * 1ms;
    const Counters first = read_counters();
    Counters previous = first;
    for (Duration elapsed = interval;; elapsed += interval) {
      co_await sleep_for(interval);
      const Counters current = read_counters();
      trace_ += fmt::format("{:7.2f} s{}   since the start{}\n", to_seconds(elapsed),
                            format_utilization(std::exchange(previous, current), current, interval),
                            format_utilization(first, current, elapsed));
    }
  }

  nlohmann::json call_api(std::string method, std::string path, std::string body = "") {
    wire::ApiRequest request;
    request.set_method(std::move(method));
    request.set_path(std::move(path));
    request.set_json(std::move(body));
    return nlohmann::json::parse(admin_.run(api_.call(kApi, request)).value().json());
  }

  // Returns the time at which repair has read the fraction of its bytes.
  double wait_for_read_fraction(double fraction) {
    const double total_bytes = lost_bytes_ * (options_.get("clay", 0) != 0 ? 2.75 : 8);
    while (simulator_.get_event_count("repair.read_bytes") < fraction * total_bytes)
      simulator_.run_for(get_poll_interval());
    return to_seconds(simulator_.get_time());
  }

  void wait_until_healthy() {
    while (call_api("GET", "/v1/status").at("health") != "ok") simulator_.run_for(get_poll_interval());
  }

  // Health stays degraded while a machine is stopped.
  void wait_until_rebuilt() {
    if (!options_.values.contains("stop_ms")) return wait_until_healthy();
    while (!call_api("GET", "/v1/status").at("problems").dump().contains("holds no data"))
      simulator_.run_for(get_poll_interval());
  }

  Duration get_poll_interval() const { return static_cast<int64_t>(options_.get("divisor", 10)) * 500us; }

  Options options_;
  Hardware hardware_;
  Simulator simulator_{1, {.network = {.segmentation_probability = 0}, .disk_latency = {20us, 100us}}};
  SimulatedMetadataStore metadata_{simulator_};
  SimulatedProcess& controller_ = simulator_.add_process("controller");
  SimulatedProcess& admin_ = simulator_.add_process("admin");
  RpcClient rpc_{admin_, ClusterKey{}};
  ControllerClient api_{rpc_, {kControllerAddress}};
  std::vector<ThrottledProcess*> nodes_;
  std::vector<SimulatedProcess*> gateways_;
  std::vector<std::string> export_names_;
  uint64_t volume_bytes_ = 0;
  double lost_bytes_ = 0;
  size_t ready_volume_count_ = 0;
  Buffer data_ = Buffer::allocate_zeroed(kChunkBytes);
  Event is_loading_;
  std::string trace_;
  std::vector<double> progress_;                    // The rebuilt bytes after each poll interval.
  std::array<std::vector<Duration>, 2> latencies_;  // Of reads and of writes.
};

}  // namespace
}  // namespace strew

int main(int argument_count, char** arguments) {
  strew::Model model(argument_count > 1 ? arguments[1] : "");
  model.fill();
  for (int index = 2; index < argument_count; ++index) {
    if (fork() != 0) continue;
    model.measure(arguments[index]);
    std::fflush(stdout);
    _exit(0);
  }
  while (wait(nullptr) > 0) {
  }
  _exit(0);
}
