// The handshake and the frames of an RPC connection. The first section's kind selects the side under test, and whether
// the peer authenticates before it sends the other sections. A server must still serve another client afterwards, and a
// client's calls must all end.
#include "protocol/node_methods.h"
#include "rpc/client.h"
#include "rpc/handshake.h"
#include "rpc/server.h"
#include "runtime/simulator/simulator.h"
#include "tests/fuzz/scripted_peer.h"

namespace strew {
namespace {

constexpr uint8_t kTestsClient = 1;
constexpr uint8_t kIsAuthenticated = 2;
// Nearly every mutation would fail a frame's checksum, so most inputs come from a peer that negotiates none.
constexpr uint8_t kHasChecksums = 4;
constexpr uint32_t kPacedBytes = 40 * kKiB;
constexpr auto kBackgroundPriority = static_cast<Priority>(1);
constexpr ClusterKey kKey{};
constexpr char kServerAddress[] = "server:1";

InputSection make_frame(FrameHeader header, const std::string& body = "", size_t padding_bytes = 0) {
  header.body_bytes = body.size();
  std::array<uint8_t, kFrameHeaderBytes> bytes{};
  encode_frame_header(header, bytes);
  return {make_padded_kind(padding_bytes), copy_to_string(bytes) + body};
}

FuzzInput make_frame_input(uint8_t mode, FrameType type, uint16_t code) {
  FuzzInput input = {{mode, ""}, make_frame({.type = FrameType::kKeepalive})};
  input.push_back(make_frame({.type = FrameType::kClusterId}, "cluster"));
  input.push_back(make_frame({.type = type, .code = code, .call_id = 1, .payload_bytes = 512}, "\x10\x01", 512));
  input.push_back(make_frame(
      {.type = type, .priority = kBackgroundPriority, .code = code, .call_id = 2, .payload_bytes = kPacedBytes}));
  input.push_back(make_frame({.type = FrameType::kPiece, .call_id = 2, .payload_bytes = kPacedBytes}, "", kPacedBytes));
  input.push_back(make_frame({.type = FrameType::kGrant, .call_id = 2, .payload_bytes = kPacedBytes}));
  input.push_back(make_frame({.type = FrameType::kAcknowledgement}));
  input.push_back(
      make_frame({.type = type == FrameType::kRequest ? FrameType::kCancel : FrameType::kProgress, .call_id = 2}));
  input.push_back(make_frame({.type = FrameType::kError, .code = 1, .call_id = 3}, "cause"));
  return input;
}

void fuzz_server(bool is_authenticated, ClusterVersionInterval peer_versions, std::span<const InputSection> sections) {
  Simulator simulator;
  SimulatedProcess& server_process = simulator.add_process("server");
  SimulatedProcess& peer = simulator.add_process("peer");
  peer.get_version_gate().reset(peer_versions);
  RpcServer server(server_process, kKey, {.request_memory_bytes = 32 * kKiB});
  size_t handled_count = 0;
  TimePoint last_handler_end_time{};
  server.add_handler(kAppendSlice, [&](auto request) -> Task<Result<Message<wire::AppendSliceResponse>>> {
    ++handled_count;
    const Duration duration = std::chrono::milliseconds(request.body.sequence() % 64);
    last_handler_end_time = std::max(last_handler_end_time, server_process.now() + duration);
    co_await sleep_for(duration);
    co_return Message<wire::AppendSliceResponse>{.payload = request.payload};
  });
  STREW_CHECK(server.listen(kServerAddress).has_value());
  peer.run([&]() -> Task<> {
    std::unique_ptr<Socket> socket = (co_await peer.connect(kServerAddress)).value();
    if (is_authenticated) STREW_CHECK((co_await authenticate_as_client(peer, socket, kKey)).has_value());
    co_await send_sections(*socket, sections);
  });
  STREW_CHECK(is_authenticated || handled_count == 0);

  RpcClient client(peer, kKey);
  const wire::AppendSliceRequest request;
  while (true) {
    const TimePoint start_time = server_process.now();
    const auto reply =
        peer.run(client.call(kAppendSlice, kServerAddress, request,
                             {.payload = {Buffer::allocate_zeroed(kPacedBytes)}, .priority = kBackgroundPriority}));
    if (reply && get_total_size(reply->payload) == kPacedBytes) return;
    // The peer's requests may fill request_memory_bytes, but only until their handlers end.
    STREW_CHECK(has_error(reply, ErrorCode::kBusy) && start_time < last_handler_end_time);
  }
}

void fuzz_client(bool is_authenticated, ClusterVersionInterval peer_versions, std::span<const InputSection> sections) {
  Simulator simulator;
  SimulatedProcess& peer = simulator.add_process("server");
  peer.get_version_gate().reset(peer_versions);
  SimulatedProcess& client_process = simulator.add_process("client");
  peer.spawn([&]() -> Task<> {
    const std::unique_ptr<Listener> listener = peer.listen(kServerAddress).value();
    std::unique_ptr<Socket> socket = (co_await listener->accept()).value();
    if (is_authenticated) STREW_CHECK((co_await authenticate_as_server(peer, socket, kKey)).has_value());
    co_await send_sections(*socket, sections);
  });
  RpcClient client(client_process, kKey);
  client_process.run(
      [&]() -> Task<> {
        TaskScope calls(client_process);
        for (const Priority priority : {Priority::kClient, kBackgroundPriority, Priority::kClient}) {
          calls.spawn([&, priority]() -> Task<> {
            CallOptions options{.payload = {Buffer::allocate_zeroed(priority == Priority::kClient ? 1 : kPacedBytes)},
                                .priority = priority};
            const auto reply = co_await client.call(kAppendSlice, kServerAddress, {}, std::move(options));
            STREW_CHECK(is_authenticated || !reply);
          });
        }
        co_await calls.join();
      },
      10s);
}

}  // namespace

std::vector<FuzzInput> make_seed_inputs() {
  std::string greeting = "STREWRPC" + std::string(56, '\0');
  greeting[8] = kRpcVersion;
  const InputSection keepalive = make_frame({.type = FrameType::kKeepalive});
  std::array<uint8_t, kChecksumFrameBytes> checksums{};
  encode_checksum_frame(to_bytes(keepalive.content), {}, {}, checksums);
  return {{{0, ""}, {kWaitForReplies, greeting}},
          {{kTestsClient, ""}, {kWaitForReplies, greeting}},
          {{kIsAuthenticated | kHasChecksums, ""}, {make_padded_kind(0), copy_to_string(checksums)}, keepalive},
          make_frame_input(kIsAuthenticated, FrameType::kRequest, kAppendSlice.number),
          make_frame_input(kIsAuthenticated | kTestsClient, FrameType::kResponse, 0)};
}

void run_fuzz_input(const FuzzInput& input) {
  const uint8_t mode = input.front().kind;
  const auto fuzz_side = (mode & kTestsClient) != 0 ? fuzz_client : fuzz_server;
  const ClusterVersion max_version = (mode & kHasChecksums) != 0 ? kSecondClusterVersion : kFirstClusterVersion;
  fuzz_side((mode & kIsAuthenticated) != 0, {kFirstClusterVersion, max_version}, std::span(input).subspan(1));
}

}  // namespace strew
