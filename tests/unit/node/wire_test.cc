// What a node's transfers of fragments show on a connection with TLS, and what a changed byte there causes.
#include "tests/unit/node/node_fixture.h"

namespace strew {
namespace {

// The client reaches the node through a relay, which records the bytes of both directions.
class WireTest : public NodeTest {
 protected:
  static constexpr auto kRelayAddress = "controller:2";
  static constexpr uint32_t kFragmentBlockCount = 16;

  WireTest() { relays_.spawn(accept_connections()); }

  Result<Message<wire::WriteFragmentResponse>> write_through_relay(const Chunk& chunk) {
    return client_process.run(tls_client_.call(
        kWriteFragment, kRelayAddress, make_write(chunk),
        {.channel = Channel::kBulk, .payload = {make_fragment(chunk)}, .is_payload_ciphertext = true}));
  }
  Result<Message<wire::Empty>> read_through_relay(const std::vector<Chunk>& chunks) {
    wire::ReadFragmentRequest request = make_read_request(
        DiskId{1}, chunks[0].id, 0, std::array{get_whole_fragment_run(chunks[0])}, wire::TRAFFIC_REPAIR_1_LOST);
    for (const Chunk& chunk : std::span(chunks).subspan(1)) *request.add_further_chunks() = to_wire(chunk.id);
    return client_process.run(tls_client_.call(kReadFragment, kRelayAddress, request,
                                               {.channel = Channel::kBackground, .priority = Priority::kRepair1Lost}));
  }
  static std::string get_signature(const Chunk& chunk) {
    return std::string(to_string_view(make_fragment(chunk).span().first(16)));
  }

  std::string recorded_bytes;
  std::string flipped_signature;  // The relay flips a bit of these bytes.

 private:
  Task<> accept_connections() {
    const std::unique_ptr<Listener> listener = controller_process.listen(kRelayAddress).value();
    while (true) {
      const std::shared_ptr<Socket> caller = (co_await listener->accept()).value();
      const std::shared_ptr<Socket> node = (co_await controller_process.connect(settings.listen_address)).value();
      relays_.spawn(relay_bytes(caller, node));
      relays_.spawn(relay_bytes(node, caller));
    }
  }
  Task<> relay_bytes(std::shared_ptr<Socket> source, std::shared_ptr<Socket> destination) {
    while (true) {
      const Result<Buffer> received = co_await source->receive_buffer(kMiB);
      if (!received) co_return;
      const Buffer bytes = Buffer::copy_from(received->span());
      recorded_bytes += to_string_view(bytes.span());
      const size_t offset = to_string_view(bytes.span()).find(flipped_signature);
      if (!flipped_signature.empty() && offset != std::string_view::npos) bytes.data()[offset] ^= 1;
      if (!co_await destination->send({bytes})) co_return;
    }
  }

  RpcClient tls_client_{client_process, {.encryption = Encryption::kAlways}};
  TaskScope relays_{controller_process};
};

TEST_F(WireTest, OnlyRepliesWithoutAnyPlaintextChunkSkipTheCipher) {
  const Chunk encrypted = make_chunk(1, kFragmentBlockCount);
  Chunk plaintext = make_chunk(2, kFragmentBlockCount);
  plaintext.format = ChunkFormat::kVersion2;
  for (const Chunk& chunk : {encrypted, plaintext}) ASSERT_TRUE(write_fragment(chunk));

  ASSERT_TRUE(read_through_relay({plaintext}));
  ASSERT_TRUE(read_through_relay({encrypted, plaintext}));
  ASSERT_TRUE(read_through_relay({plaintext, encrypted}));
  EXPECT_FALSE(recorded_bytes.contains(get_signature(plaintext)));
  EXPECT_FALSE(recorded_bytes.contains(get_signature(encrypted)));

  EXPECT_TRUE(std::ranges::equal(flatten(read_through_relay({encrypted}).value().payload), make_fragment(encrypted)));
  EXPECT_TRUE(recorded_bytes.contains(get_signature(encrypted)));
}

// A block's own checksum would give kCorrupt, and a repair would then take the source for damaged.
TEST_F(WireTest, FlippedPayloadIsNeitherStoredNorReturnedNorTakenForCorruption) {
  const Chunk chunk = make_chunk(1, kFragmentBlockCount);
  flipped_signature = get_signature(chunk);
  const auto written = write_through_relay(chunk);
  ASSERT_FALSE(written);
  EXPECT_NE(written.error().code, ErrorCode::kCorrupt);
  EXPECT_EQ(get_error_code(check_fragment(chunk)), ErrorCode::kNotFound);

  ASSERT_TRUE(write_fragment(chunk));
  const auto read = read_through_relay({chunk});
  ASSERT_EQ(get_error_code(read), ErrorCode::kUnavailable);
  EXPECT_TRUE(read.error().message.contains("wrong authentication tag")) << read.error().message;

  flipped_signature.clear();
  simulator.run_for(10s);
  EXPECT_TRUE(std::ranges::equal(flatten(read_through_relay({chunk}).value().payload), make_fragment(chunk)));
}

}  // namespace
}  // namespace strew
