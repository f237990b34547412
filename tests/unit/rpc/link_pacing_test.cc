// Machines with throttled FIFO links pull fragments from each other while an unthrottled gateway sends small requests.
#include <gtest/gtest.h>

#include <deque>

#include "protocol/common.pb.h"
#include "rpc/frame_stream.h"
#include "runtime/emulation/emulated_socket.h"
#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

constexpr size_t kFragmentBytes = 524'800;
constexpr size_t kReadsPerMachine = 48;

struct Machine {
  Machine(Simulator& simulator, size_t index, uint64_t bytes_per_second)
      : process(simulator.add_process(fmt::format("machine{}", index))), bandwidth(bytes_per_second) {}

  SimulatedProcess& process;
  std::atomic<uint64_t> bandwidth;
  EmulatedLink link{bandwidth};
  LinkScheduler scheduler{process};
  std::deque<FrameStream> client_streams;  // By the index of the peer.
  std::deque<FrameStream> server_streams;
  std::map<uint32_t, Event*> calls;
  uint32_t next_call_id = 0;
  TaskScope scope{process};
};

class ThrottledCluster {
 public:
  // The gateway is the last machine.
  ThrottledCluster(size_t machine_count, uint64_t bytes_per_second, NetworkSettings network = {})
      : simulator_(1, {.network = network}), machine_count_(machine_count) {
    for (size_t index = 0; index <= machine_count; ++index) {
      machines_.emplace_back(simulator_, index, index < machine_count ? bytes_per_second : 0);
    }
    for (Machine& client : machines_) {
      for (size_t index = 0; index < machine_count; ++index) connect(client, machines_[index]);
    }
  }

  // Keeps kReadsPerMachine reads in progress, each from a random other one of the first source_count machines.
  void start_reading(size_t reader, size_t source_count, Priority priority) {
    Machine& machine = machines_[reader];
    for (size_t count = 0; count < kReadsPerMachine; ++count) {
      machine.scope.spawn([=, this, &machine, stop_count = stop_count_]() -> Task<> {
        while (stop_count == stop_count_) {
          const size_t source = machine.process.generate_random() % source_count;
          if (source != reader) co_await call(machine, source, priority, true);
        }
      });
    }
  }

  void stop_reading(Duration idle_time) {
    ++stop_count_;
    simulator_.run_for(idle_time);
  }

  struct Measurement {
    double bytes_per_second;  // Received by all machines together.
    double client_p99_ms;
  };

  Measurement measure(Duration duration) {
    simulator_.run_for(duration / 4);
    const uint64_t initial_bytes = get_received_bytes();
    std::vector<Duration> latencies;
    Machine& gateway = machines_.back();
    TaskScope requests(gateway.process);
    for (int step = 0; step < 1000; ++step) {
      requests.spawn([&]() -> Task<> {
        const TimePoint start_time = gateway.process.now();
        co_await call(gateway, gateway.process.generate_random() % machine_count_, Priority::kClient, false);
        latencies.push_back(gateway.process.now() - start_time);
      });
      simulator_.run_for(duration / 1000);
    }
    const uint64_t received_bytes = get_received_bytes() - initial_bytes;
    gateway.process.run(requests.join());
    std::ranges::sort(latencies);
    return {static_cast<double>(received_bytes) / to_seconds(duration), 1000 * to_seconds(latencies[989])};
  }

  // Returns the seconds that it takes to send one fragment.
  double measure_write_seconds(size_t writer, size_t target, Priority priority) {
    Machine& machine = machines_[writer];
    const TimePoint start_time = machine.process.now();
    machine.process.run(call(machine, target, priority, false, {fragment_}));
    return to_seconds(machine.process.now() - start_time);
  }

  // Sends a small request to every machine at each interval, and returns the seconds that the slowest took.
  double measure_max_heartbeat_seconds(Duration duration) {
    constexpr Duration kInterval = 250ms;
    Duration max_latency{};
    Machine& gateway = machines_.back();
    TaskScope requests(gateway.process);
    for (Duration elapsed{}; elapsed < duration; elapsed += kInterval) {
      for (size_t server = 0; server < machine_count_; ++server) {
        requests.spawn([&, server]() -> Task<> {
          const TimePoint start_time = gateway.process.now();
          co_await call(gateway, server, Priority::kClient, false);
          max_latency = std::max(max_latency, gateway.process.now() - start_time);
        });
      }
      simulator_.run_for(kInterval);
    }
    gateway.process.run(requests.join());
    return to_seconds(max_latency);
  }

  void set_bandwidth(uint64_t bytes_per_second) {
    for (size_t index = 0; index < machine_count_; ++index) machines_[index].bandwidth = bytes_per_second;
  }

  void set_jitter(Duration max_jitter) {
    for (const Machine& machine : machines_) {
      simulator_.get_network().set_link_conditions(machine.process, {.max_jitter = max_jitter});
    }
  }

 private:
  void connect(Machine& client, Machine& server) {
    const std::string address = server.process.name + ":1";
    const std::unique_ptr<Listener> listener = server.process.listen(address).value();
    std::unique_ptr<Socket> client_socket = client.process.run(client.process.connect(address)).value();
    start_stream(client, client.client_streams, std::move(client_socket), [&client](Frame& frame) -> Result<> {
      client.calls.extract(frame.header.call_id).mapped()->set();
      return {};
    });
    const size_t index = server.server_streams.size();
    start_stream(server, server.server_streams, server.process.run(listener->accept()).value(),
                 [this, &server, index](Frame& frame) {
                   FrameHeader header = frame.header;
                   header.type = FrameType::kResponse;
                   const Buffer payload = fragment_.slice(0, header.code == 1 ? kFragmentBytes : kBlockBytes);
                   return server.server_streams[index].append_message(header, wire::Empty(), {payload});
                 });
  }

  static void start_stream(Machine& machine, std::deque<FrameStream>& streams, std::unique_ptr<Socket> socket,
                           FrameStream::FrameHandler handler) {
    auto throttled = std::make_unique<EmulatedSocket>(machine.link, std::move(socket));
    FrameStream& stream = streams.emplace_back(machine.process, machine.scheduler);
    const auto handle_frame = [&stream, handle_message = std::move(handler)](Frame& frame) {
      return frame.is_offer() ? stream.get_pacer().accept_offer(frame.header, 0) : handle_message(frame);
    };
    machine.scope.spawn(stream.run(std::move(throttled), handle_frame, SIZE_MAX));
  }

  static Task<> call(Machine& client, size_t server, Priority priority, bool is_fragment, BufferChain payload = {}) {
    const FrameHeader header{
        .type = FrameType::kRequest, .priority = priority, .code = is_fragment, .call_id = client.next_call_id++};
    Event answered;
    client.calls[header.call_id] = &answered;
    EXPECT_TRUE(client.client_streams[server].append_message(header, wire::Empty(), std::move(payload)));
    co_await answered.wait();
  }

  uint64_t get_received_bytes() const {
    uint64_t received_bytes = 0;
    for (size_t index = 0; index < machine_count_; ++index) {
      for (const FrameStream& stream : machines_[index].client_streams) received_bytes += stream.get_received_bytes();
    }
    return received_bytes;
  }

  Simulator simulator_;
  size_t machine_count_;
  size_t stop_count_ = 0;
  Buffer fragment_ = Buffer::allocate_zeroed(kFragmentBytes);
  std::deque<Machine> machines_;
};

constexpr uint64_t kLinkRate = 125'000'000;

TEST(LinkPacingTest, AllToAllRepairUsesOver70PercentOfTheLinksWithClientP99Under6Milliseconds) {
  ThrottledCluster cluster(8, kLinkRate);
  for (size_t reader = 0; reader < 8; ++reader) cluster.start_reading(reader, 8, Priority::kRepair1Lost);
  const auto result = cluster.measure(300ms);
  EXPECT_GT(result.bytes_per_second, 0.7 * 8 * kLinkRate);
  EXPECT_LT(result.client_p99_ms, 6);
}

TEST(LinkPacingTest, AllToAllRepairUnderJitterUsesOver70PercentOfTheLinks) {
  ThrottledCluster cluster(6, kLinkRate, {.buffer_bytes = 4 * kMiB});
  cluster.set_jitter(6ms);
  const double idle_p99_ms = cluster.measure(100ms).client_p99_ms;
  for (size_t reader = 0; reader < 6; ++reader) cluster.start_reading(reader, 6, Priority::kRepair1Lost);
  const auto result = cluster.measure(3s);
  EXPECT_GT(result.bytes_per_second, 0.7 * 6 * kLinkRate);
  EXPECT_LT(result.client_p99_ms, 2 * idle_p99_ms);

  cluster.set_jitter(0s);
  cluster.stop_reading(3s);
  for (size_t reader = 0; reader < 6; ++reader) cluster.start_reading(reader, 6, Priority::kRepair1Lost);
  EXPECT_LT(cluster.measure(300ms).client_p99_ms, 6);
}

TEST(LinkPacingTest, ManyReadersOfOneSourceDoNotQueueInItsLink) {
  ThrottledCluster cluster(8, kLinkRate);
  for (size_t reader = 1; reader < 8; ++reader) cluster.start_reading(reader, 1, Priority::kRebalance);
  const auto result = cluster.measure(300ms);
  EXPECT_GT(result.bytes_per_second, 0.9 * kLinkRate);
  EXPECT_LT(result.client_p99_ms, 6);
}

TEST(LinkPacingTest, ManySendersToOneReceiverDoNotQueueInItsLink) {
  ThrottledCluster cluster(8, kLinkRate);
  cluster.start_reading(0, 8, Priority::kFlush);
  const auto result = cluster.measure(300ms);
  EXPECT_GT(result.bytes_per_second, 0.9 * kLinkRate);
  EXPECT_LT(result.client_p99_ms, 6);
}

TEST(LinkPacingTest, WriteDoesNotWaitForTheReadsThatItsSenderHasQueued) {
  constexpr size_t kMachineCount = 21;  // More readers than the sender's window has pieces.
  ThrottledCluster cluster(kMachineCount, kLinkRate);
  for (size_t reader = 1; reader < kMachineCount; ++reader) cluster.start_reading(reader, 1, Priority::kRepair2Lost);
  cluster.measure(100ms);
  const double equal_share_seconds = 1.0 * kMachineCount * kFragmentBytes / kLinkRate;
  EXPECT_LT(cluster.measure_write_seconds(0, 1, Priority::kRepair2Lost), equal_share_seconds);
}

TEST(LinkPacingTest, StartOfRepairOnLinksThatHaveBecomeSlowDelaysNoHeartbeatByASecond) {
  constexpr size_t kMachineCount = 21;
  ThrottledCluster cluster(kMachineCount, 10 * kLinkRate);
  for (size_t count = 0; count < 10 * kMachineCount; ++count) {
    cluster.measure_write_seconds(count % kMachineCount, (count + 1) % kMachineCount, Priority::kFlush);
  }
  cluster.set_bandwidth(512 * kKiB);
  EXPECT_LT(cluster.measure_max_heartbeat_seconds(3s), 0.1);
  for (size_t reader = 0; reader < kMachineCount; ++reader) {
    cluster.start_reading(reader, kMachineCount, Priority::kRepair1Lost);
  }
  EXPECT_LT(cluster.measure_max_heartbeat_seconds(5s), 1);
}

}  // namespace
}  // namespace strew
