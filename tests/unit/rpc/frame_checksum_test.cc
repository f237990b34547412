#include <gtest/gtest.h>

#include <set>

#include "protocol/node.pb.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

constexpr Method<wire::ProbeNodeRequest, wire::ProbeNodeRequest> kEchoText{1};
constexpr Method<wire::ProbeNodeRequest, wire::ProbeNodeRequest> kReturnError{2};
constexpr Method<wire::ProbeNodeRequest, wire::ProbeNodeRequest> kEchoSlowly{3};
constexpr ClusterKey kPlaintextKey{{1, 2, 3}, Encryption::kNever};
constexpr size_t kHandshakeBytes = 64;
constexpr size_t kToServer = 0;
constexpr size_t kToClient = 1;

struct BitPosition {
  size_t direction = 0;
  size_t bit_index = SIZE_MAX;
};

// A fixed sequence of calls that uses every type of frame, through a proxy that flips at most one bit.
class ProxiedCalls {
 public:
  using Text = Message<wire::ProbeNodeRequest>;

  explicit ProxiedCalls(BitPosition flipped_bit, ClusterVersionInterval server_versions = {})
      : flipped_bit_(flipped_bit) {
    server_process_.get_version_gate().reset(server_versions);
    request_.set_address("body");
    settings_.identity->set_id("cluster");
    server_process_.spawn(serve_calls());
    proxy_process_.spawn(forward_first_connection());
    client_process_.run(make_calls());
  }

  const std::string& get_sent_bytes(size_t direction) const { return sent_bytes_[direction]; }
  uint64_t count_rejections() {
    return simulator_.get_event_count("rpc.connection_rejected") +
           simulator_.get_event_count("rpc.response_malformed") + simulator_.get_event_count("rpc.request_damaged");
  }
  size_t get_wrong_message_count() const { return wrong_message_count_; }
  size_t get_refused_call_count() const { return refused_call_count_; }
  size_t get_failed_call_count() const { return failed_call_count_; }

 private:
  void check_message(const Text& message) {
    const auto is_zero = [](const Buffer& part) { return std::cmp_equal(std::ranges::count(part, 0), part.size()); };
    if (message.body.address() != "body" || !std::ranges::all_of(message.payload, is_zero)) ++wrong_message_count_;
  }

  Task<> serve_calls() {
    RpcServer server(server_process_, kPlaintextKey, settings_);
    const auto make_echo = [this](Duration delay) {
      return [this, delay](Text request) -> Task<Result<Text>> {
        check_message(request);
        co_await sleep_for(delay);
        co_return request;
      };
    };
    const auto get_demand = [](const wire::ProbeNodeRequest&) { return RequestDemand{.resource = 1}; };
    server.add_handler(kEchoText, make_echo(0s), get_demand);
    server.add_handler(kEchoSlowly, make_echo(5s), get_demand);
    server.add_handler(kReturnError,
                       [](Text) -> Task<Result<Text>> { co_return make_error(ErrorCode::kNoSpace, "full"); });
    EXPECT_TRUE(server.listen("server:1"));
    co_await sleep_until(kNoDeadline);
  }

  Task<> forward_bytes(Socket& source, Socket& destination, size_t direction, Event& has_ended) {
    std::string& sent = sent_bytes_[direction];
    while (true) {
      const Buffer buffer = Buffer::allocate(16 * kKiB);
      const Result<size_t> size = co_await source.receive(buffer);
      if (!size) break;
      const size_t offset = flipped_bit_.bit_index / 8 - sent.size();
      sent += to_string_view(buffer.span().first(*size));
      if (direction == flipped_bit_.direction && offset < *size) {
        buffer.data()[offset] ^= 1U << (flipped_bit_.bit_index % 8);
      }
      if (!co_await destination.send({buffer.slice(0, *size)})) break;
    }
    has_ended.set();
  }

  Task<> forward_first_connection() {
    const std::unique_ptr<Listener> listener = proxy_process_.listen("proxy:1").value();
    const std::unique_ptr<Socket> client = (co_await listener->accept()).value();
    const std::unique_ptr<Socket> server = (co_await proxy_process_.connect("server:1")).value();
    Event has_ended;
    TaskScope scope(proxy_process_);
    scope.spawn(forward_bytes(*client, *server, kToServer, has_ended));
    scope.spawn(forward_bytes(*server, *client, kToClient, has_ended));
    co_await has_ended.wait();
  }

  Task<> make_call(RpcClient& client, decltype(kEchoText) method, size_t payload_bytes, Priority priority) {
    const CallOptions options{.timeout = 2s, .payload = {Buffer::allocate_zeroed(payload_bytes)}, .priority = priority};
    const Result<Text> reply = co_await client.call(method, "proxy:1", request_, options);
    if (reply) {
      check_message(*reply);
      if (get_total_size(reply->payload) != payload_bytes) ++wrong_message_count_;
    } else if (reply.error().code == ErrorCode::kUnavailable) {
      ++failed_call_count_;
    } else if (reply.error().code == ErrorCode::kBusy) {
      ++refused_call_count_;
    } else if (method.number == kReturnError.number) {
      if (reply.error().code != ErrorCode::kNoSpace || reply.error().message != "full") ++wrong_message_count_;
    } else if (method.number != kEchoSlowly.number || reply.error().code != ErrorCode::kTimeout) {
      ++wrong_message_count_;
    }
  }

  Task<> make_calls() {
    RpcClient client(client_process_, kPlaintextKey, settings_);
    co_await make_call(client, kEchoText, 100, Priority::kClient);
    co_await make_call(client, kEchoText, 65 * kKiB, Priority::kClient);
    co_await make_call(client, kEchoText, 33 * kKiB, Priority::kGc);
    co_await make_call(client, kReturnError, 0, Priority::kClient);
    // The second call causes a progress frame for the first, which then times out and is cancelled.
    TaskScope scope(client_process_);
    scope.spawn(make_call(client, kEchoSlowly, 0, Priority::kGc));
    co_await sleep_for(700ms);
    co_await make_call(client, kEchoText, 0, Priority::kGc);
    co_await scope.join();
    co_await sleep_for(5s);
  }

  BitPosition flipped_bit_;
  RpcSettings settings_ = add_missing_identity({});
  wire::ProbeNodeRequest request_;
  std::array<std::string, 2> sent_bytes_;
  size_t wrong_message_count_ = 0;
  size_t refused_call_count_ = 0;
  size_t failed_call_count_ = 0;
  Simulator simulator_;
  SimulatedProcess& server_process_ = simulator_.add_process("server");
  SimulatedProcess& proxy_process_ = simulator_.add_process("proxy");
  SimulatedProcess& client_process_ = simulator_.add_process("client");
};

struct SentFrame {
  FrameType type;
  size_t offset = 0;
  size_t content_bytes = 0;
};

std::vector<SentFrame> list_frames(const std::string& stream) {
  std::vector<SentFrame> frames;
  for (size_t offset = kHandshakeBytes; offset < stream.size();) {
    const FrameHeader header = decode_frame_header(to_bytes(stream).subspan(offset)).value();
    const bool has_payload = !header.is_paced() && header.type != FrameType::kGrant;
    frames.push_back({header.type, offset, header.body_bytes + (has_payload ? header.payload_bytes : 0)});
    offset += kFrameHeaderBytes + frames.back().content_bytes;
  }
  return frames;
}

TEST(FrameChecksumTest, FlippedBitInAnyTypeOfFrameIsDetectedAndNeverDelivered) {
  ProxiedCalls intact({});
  ASSERT_EQ(intact.get_failed_call_count() + intact.get_wrong_message_count() + intact.count_rejections(), 0);
  std::set<FrameType> types;
  for (const size_t direction : {kToServer, kToClient}) {
    std::set<FrameType> direction_types;
    for (const SentFrame& frame : list_frames(intact.get_sent_bytes(direction))) {
      types.insert(frame.type);
      // The first frame of a type gets a flip in each byte of its header, and every frame in three of its bytes.
      const size_t size_bytes = kFrameHeaderBytes + frame.content_bytes;
      std::set<size_t> offsets = {0, size_bytes / 2, size_bytes - 1};
      if (direction_types.insert(frame.type).second) {
        for (size_t offset = 0; offset < std::min<size_t>(size_bytes, 32); ++offset) offsets.insert(offset);
      }
      for (const size_t offset : offsets) {
        SCOPED_TRACE(fmt::format("direction={} type={} offset={}", direction, std::to_underlying(frame.type), offset));
        ProxiedCalls damaged({direction, 8 * (frame.offset + offset) + (frame.offset + offset) % 7});
        ASSERT_EQ(damaged.get_wrong_message_count(), 0);
        ASSERT_EQ(damaged.count_rejections(), 1);
      }
    }
  }
  EXPECT_EQ(types.size(), std::to_underlying(FrameType::kChecksum));
}

TEST(FrameChecksumTest, FlippedBitInTheHandshakeFailsTheCalls) {
  for (const size_t direction : {kToServer, kToClient}) {
    for (size_t offset = 0; offset < kHandshakeBytes; ++offset) {
      const ProxiedCalls damaged({direction, 8 * offset + offset % 7});
      EXPECT_EQ(damaged.get_wrong_message_count(), 0);
      EXPECT_EQ(damaged.get_failed_call_count(), 6) << "direction=" << direction << " offset=" << offset;
    }
  }
}

TEST(FrameChecksumTest, RequestWithDamagedContentIsRefusedAndItsConnectionStaysOpen) {
  const ProxiedCalls intact({});
  size_t damaged_count = 0;
  for (const SentFrame& frame : list_frames(intact.get_sent_bytes(kToServer))) {
    if (frame.type != FrameType::kRequest && frame.type != FrameType::kPiece) continue;
    const ProxiedCalls damaged({kToServer, 8 * (frame.offset + kFrameHeaderBytes)});
    EXPECT_EQ(damaged.get_refused_call_count(), 1);
    EXPECT_EQ(damaged.get_failed_call_count(), 0);
    ++damaged_count;
  }
  EXPECT_GE(damaged_count, 7);
}

TEST(FrameChecksumTest, PeerOfClusterVersion1GetsOnlyTheFramesThatItKnows) {
  const ProxiedCalls calls({}, {kFirstClusterVersion, kFirstClusterVersion});
  EXPECT_EQ(calls.get_failed_call_count() + calls.get_wrong_message_count(), 0);
  for (const size_t direction : {kToServer, kToClient}) {
    const std::vector<SentFrame> frames = list_frames(calls.get_sent_bytes(direction));
    ASSERT_FALSE(frames.empty());
    EXPECT_LE(std::ranges::max(frames, {}, &SentFrame::type).type, FrameType::kProgress);
  }
}

}  // namespace
}  // namespace strew
