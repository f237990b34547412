// The links of a Clay rebuild on 14 machines, in simulated time, while their processes wait for a core now and then
// (journal/design/link-pacing.md). It has the real RPC layer and throttle, and no disks.
//
// Usage: model_links STALL_PERCENT MEAN_STALL_US PACED_PERCENT SEED
#include <cmath>
#include <deque>

#include "protocol/node_methods.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "throttled_process.h"

namespace strew {
namespace {

constexpr size_t kMachineCount = 14;
constexpr size_t kHelperCount = 11;
constexpr uint64_t kLinkBytesPerSecond = 312'500'000;
constexpr size_t kHelperBytes = 132 * kKiB;
constexpr size_t kChunksInProgress = 48 * kMiB / kHelperCount / kHelperBytes;
constexpr size_t kChunksPerMachine = 2 * kLinkBytesPerSecond / kHelperCount / kHelperBytes;  // 2 s of the link.
constexpr double kRooflineSeconds = 88;

std::string get_address(size_t index) { return fmt::format("node{}:1", index % kMachineCount); }

struct Machine {
  SimulatedProcess& process;
  RpcSettings settings;
  RpcClient client{process, ClusterKey{}, settings};
  RpcServer server{process, ClusterKey{}, settings};
  size_t started_chunk_count = 0;
};

class LinkModel {
 public:
  LinkModel(double paced_utilization, uint64_t seed)
      : simulator_(seed, {.network = {.segmentation_probability = 0, .buffer_bytes = 4 * kMiB}}) {
    WindowSettings window = LinkScheduler::kDefaultSettings;
    window.paced_utilization = paced_utilization;
    for (size_t index = 0; index < kMachineCount; ++index) {
      SimulatedProcess& process = simulator_.add_process<ThrottledProcess>(fmt::format("node{}", index), bandwidth_);
      Machine& machine = machines_.emplace_back(
          process, RpcSettings{.link = std::make_shared<LinkScheduler>(process, window, window)});
      machine.server.add_handler(kReadFragment, [this](auto /*request*/) -> Task<Result<Message<wire::Empty>>> {
        co_await sleep_for(simulator_.get_random().generate_duration({2ms, 10ms}));
        co_return Message<wire::Empty>{.payload = {data_}};
      });
      STREW_CHECK(machine.server.listen(get_address(index)).has_value());
    }
  }

  // Returns the projected seconds of the rebuild.
  double measure(double stall_fraction, Duration mean_stall_time) {
    for (size_t index = 0; index < kMachineCount; ++index) {
      SimulatedProcess& process = machines_[index].process;
      for (size_t count = 0; count < kChunksInProgress; ++count) process.spawn(repair_chunks(index));
      if (stall_fraction > 0) host_.spawn(stall_process(process, stall_fraction, mean_stall_time));
    }
    STREW_CHECK(simulator_.run_until([this] { return finished_chunk_count_ == kMachineCount * kChunksPerMachine; }));
    return kRooflineSeconds * to_seconds(simulator_.get_time()) * kLinkBytesPerSecond /
           (kChunksPerMachine * kHelperCount * kHelperBytes);
  }

 private:
  Duration draw_exponential(double mean_ns) {
    const double fraction = std::ldexp(static_cast<double>(host_.generate_random() >> 11), -53);
    return Duration(std::llround(-std::log1p(-fraction) * mean_ns));
  }

  Task<> stall_process(SimulatedProcess& process, double fraction, Duration mean_time) {
    while (true) {
      co_await sleep_for(draw_exponential(mean_time.count() * (1 - fraction) / fraction));
      process.pause();
      co_await sleep_for(draw_exponential(mean_time.count()));
      process.resume();
    }
  }

  Task<> repair_chunks(size_t machine_index) {
    Machine& machine = machines_[machine_index];
    const auto read_helper = [&](size_t helper_index) -> Task<> {
      const auto reply = co_await machine.client.call(
          kReadFragment, get_address(helper_index), wire::ReadFragmentRequest(),
          {.timeout = 100s, .channel = Channel::kBackground, .priority = Priority::kRepair1Lost});
      STREW_CHECK(reply.has_value());
    };
    while (machine.started_chunk_count++ < kChunksPerMachine) {
      TaskScope reads(machine.process);
      const size_t first_offset = machine.process.generate_random() % (kMachineCount - 1);
      for (size_t count = 0; count < kHelperCount; ++count) {
        reads.spawn(read_helper(machine_index + 1 + (first_offset + count) % (kMachineCount - 1)));
      }
      co_await reads.join();
      ++finished_chunk_count_;
    }
  }

  std::atomic<uint64_t> bandwidth_ = kLinkBytesPerSecond;
  Simulator simulator_;
  SimulatedProcess& host_ = simulator_.add_process("host");
  std::deque<Machine> machines_;
  Buffer data_ = Buffer::allocate_zeroed(kHelperBytes);
  size_t finished_chunk_count_ = 0;
};

}  // namespace
}  // namespace strew

int main(int argument_count, char** arguments) {
  if (argument_count != 5) {
    fmt::print(stderr, "usage: model_links STALL_PERCENT MEAN_STALL_US PACED_PERCENT SEED\n");
    return 2;
  }
  strew::LinkModel model(std::stod(arguments[3]) / 100, std::stoull(arguments[4]));
  const double seconds =
      model.measure(std::stod(arguments[1]) / 100, std::chrono::microseconds(std::stoll(arguments[2])));
  fmt::print("projected {:.0f} s\n", seconds);
  std::fflush(stdout);
  std::_Exit(0);  // The calls in progress refer to the model.
}
