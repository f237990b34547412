// The CPU time of both ends of a connection, for each way to encrypt it. Both ends of a connection are on one thread.
#include <mimalloc.h>

#include <openssl/ssl.h>
#include <barrier>
#include <deque>
#include <map>
#include <random>
#include <thread>

#include "cli/allocation/block_cache.h"
#include "experiments/cipher/gcm_provider.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/process_setup.h"
#include "runtime/stream.h"
#include "runtime/tls/tls_socket.h"

#include <netinet/in.h>

namespace strew {
namespace {

constexpr size_t kHeaderBytes = 16;
constexpr int kRunCount = 5;
constexpr size_t kMessagesPerComparison = 64;

struct Workload {
  const char* name;
  bool uses_tcp;
  size_t payload_bytes;
  size_t message_count;
  size_t connection_count = 1;
  size_t thread_count = 1;
};

// Passes buffers by reference, so that only the cost of TLS remains.
class MemorySocket final : public Socket {
 public:
  Task<Result<Buffer>> receive_buffer(size_t max_bytes) override {
    while (input_.empty()) co_await has_input_.wait();
    const Buffer first = input_.front();
    const size_t size = std::min(max_bytes, first.size());
    input_.front() = first.slice(size, first.size() - size);
    if (size == first.size()) input_.pop_front();
    co_return first.slice(0, size);
  }
  Task<Result<size_t>> receive(Buffer destination) override {
    const Buffer received = (co_await receive_buffer(destination.size())).value();
    std::copy_n(received.data(), received.size(), destination.data());
    co_return received.size();
  }
  Task<Result<>> send(BufferChain data) override {
    std::ranges::move(data, std::back_inserter(peer->input_));
    peer->has_input_.notify_all();
    co_await defer_until_idle();
    co_return {};
  }

  MemorySocket* peer = nullptr;

 private:
  std::deque<Buffer> input_;
  Condition has_input_;
};

using SocketPair = std::array<std::unique_ptr<Socket>, 2>;

SocketPair connect_in_memory() {
  auto client = std::make_unique<MemorySocket>();
  auto server = std::make_unique<MemorySocket>();
  client->peer = server.get();
  server->peer = client.get();
  return {std::move(client), std::move(server)};
}

struct LoopbackListener {
  LoopbackListener() {
    const linger reset_on_close{1, 0};  // Otherwise closed connections would hold all ephemeral ports in TIME_WAIT.
    ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof(reset_on_close));
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof(address);
    STREW_CHECK(::bind(socket.get(), generic_address, size) == 0 && ::listen(socket.get(), 1) == 0 &&
                ::getsockname(socket.get(), generic_address, &size) == 0);
  }

  FileDescriptor socket{::socket(AF_INET, SOCK_STREAM, 0)};
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
};

Task<SocketPair> connect_over_tcp(LinuxRuntime& runtime) {
  static const LoopbackListener listener;
  auto client = (co_await runtime.connect(fmt::format("127.0.0.1:{}", ntohs(listener.address.sin_port)))).value();
  FileDescriptor server(::accept(listener.socket.get(), nullptr, nullptr));
  co_return SocketPair{std::move(client), runtime.adopt_socket(std::move(server))};
}

Task<> start_tls(SocketPair& sockets, const TlsContext& context) {
  for (auto& socket : sockets) socket = std::make_unique<TlsSocket>(std::move(socket), context);
  TaskScope scope(co_await get_executor());
  scope.spawn(static_cast<TlsSocket&>(*sockets[0]).handshake_as_client("name", Secret{}));
  STREW_CHECK(
      (co_await static_cast<TlsSocket&>(*sockets[1]).handshake_as_server([](auto) { return Secret{}; })).has_value());
  co_await scope.join();
}

// Reads as the RPC layer does.
Task<> receive_messages(Socket& socket, Buffer expected, size_t& received_count, Condition& received) {
  StreamReader reader(socket);
  while (co_await reader.fill(kHeaderBytes)) {
    reader.consume(kHeaderBytes);
    const Buffer payload = (co_await reader.read(expected.size())).value();
    STREW_CHECK(received_count++ % kMessagesPerComparison != 0 || std::ranges::equal(payload, expected));
    received.notify_all();
  }
}

double get_thread_cpu_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

double count_heap_bytes() {
  size_t total = 0;
  const auto add_area = [](const mi_heap_t*, const mi_heap_area_t* area, void*, size_t block_bytes, void* sum) {
    *static_cast<size_t*>(sum) += area->used * block_bytes;
    return true;
  };
  mi_heap_visit_blocks(mi_heap_get_default(), false, add_area, &total);
  return total;
}

struct Cost {
  double seconds_per_message;
  double heap_bytes_per_connection;
};

Task<Cost> send_messages(LinuxRuntime& runtime, const Workload& workload, const TlsContext* context,
                         std::barrier<>& start) {
  const Buffer header = Buffer::allocate_zeroed(kHeaderBytes);
  const Buffer payload = Buffer::allocate(workload.payload_bytes);
  std::ranges::generate(payload, std::mt19937(runtime.generate_random()));
  const double start_bytes = count_heap_bytes();
  std::vector<SocketPair> connections(workload.connection_count);
  size_t received_count = 0;
  Condition received;
  TaskScope receivers(runtime);
  for (SocketPair& sockets : connections) {
    sockets = workload.uses_tcp ? co_await connect_over_tcp(runtime) : connect_in_memory();
    if (context != nullptr) co_await start_tls(sockets, *context);
    receivers.spawn(receive_messages(*sockets[1], payload, received_count, received));
  }
  start.arrive_and_wait();
  const double start_seconds = get_thread_cpu_seconds();
  for (size_t index = 0; index < workload.message_count; ++index) {
    STREW_CHECK((co_await connections[index % connections.size()][0]->send({header, payload})).has_value());
    while (received_count <= index) co_await received.wait();
  }
  co_return Cost{(get_thread_cpu_seconds() - start_seconds) / workload.message_count,
                 (count_heap_bytes() - start_bytes) / connections.size()};
}

Cost measure_cost(const Workload& workload, const TlsContext* context) {
  std::barrier start(workload.thread_count);
  std::vector<Cost> costs(workload.thread_count);
  std::vector<std::jthread> threads;
  for (Cost& cost : costs) {
    threads.emplace_back([&] {
      const auto runtime = LinuxRuntime::create("experiment").value();
      cost = runtime->run_until_complete(send_messages(*runtime, workload, context, start));
    });
  }
  threads.clear();
  std::ranges::sort(costs, {}, &Cost::seconds_per_message);
  return costs[costs.size() / 2];
}

// Without the traffic secrets, a TlsSocket keeps OpenSSL's record layer.
TlsContext create_openssl_context(bool uses_provider) {
  set_gcm_provider_enabled(uses_provider);
  const TlsContext context = TlsContext::create_without_certificate();
  SSL_CTX_set_keylog_callback(context.get(), nullptr);
  set_gcm_provider_enabled(false);
  return context;
}

void compare_ciphers() {
  const TlsContext stock = create_openssl_context(false);
  const TlsContext provider = create_openssl_context(true);
  const TlsContext direct = TlsContext::create_without_certificate();
  const std::pair<const char*, const TlsContext*> variants[] = {
      {"no TLS", nullptr}, {"OpenSSL", &stock}, {"provider", &provider}, {"record layer", &direct}};
  const Workload workloads[] = {{"515 KiB in memory", false, 515 * kKiB, 1000},
                                {"515 KiB in memory, 8 threads", false, 515 * kKiB, 1000, 1, 8},
                                {"515 KiB over TCP", true, 515 * kKiB, 1000},
                                {"4 KiB in memory", false, 4 * kKiB, 100'000},
                                {"4 KiB over TCP, 1,600 connections", true, 4 * kKiB, 20'000, 1600}};
  fmt::print("Median (minimum to maximum) of {} alternating runs\n", kRunCount);
  for (const Workload& workload : workloads) {
    std::map<const char*, std::vector<Cost>> costs;
    for (int run = 0; run < kRunCount; ++run) {
      for (const auto& [name, context] : variants) costs[name].push_back(measure_cost(workload, context));
    }
    const bool is_bulk = workload.payload_bytes > 4 * kKiB;
    const double scale = is_bulk ? 1e9 / workload.payload_bytes : 1e6;
    fmt::print("{}, CPU {}\n", workload.name, is_bulk ? "s/GB" : "us per message");
    for (const auto& [name, context] : variants) {
      std::vector<Cost>& runs = costs[name];
      std::ranges::sort(runs, {}, &Cost::seconds_per_message);
      fmt::print("  {:13}{:.3f} ({:.3f} to {:.3f})", name, scale * runs[kRunCount / 2].seconds_per_message,
                 scale * runs.front().seconds_per_message, scale * runs.back().seconds_per_message);
      if (workload.connection_count > 1) fmt::print(", {:.1f} KiB each", runs[0].heap_bytes_per_connection / kKiB);
      fmt::print("\n");
    }
  }
}

}  // namespace
}  // namespace strew

int main() {
  strew::raise_resource_limits();
  strew::is_block_cache_enabled = true;
  mi_option_set(mi_option_decommit_delay, 2000);
  strew::compare_ciphers();
}
