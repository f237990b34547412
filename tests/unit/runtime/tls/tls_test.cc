#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "protocol/volume_credential.h"
#include "rpc/handshake.h"
#include "runtime/linux/address.h"
#include "runtime/simulator/simulator.h"
#include "runtime/tls/certificate_authority.h"
#include "runtime/tls/tls_socket.h"

namespace strew {
namespace {

using testing::HasSubstr;

constexpr Secret kTlsKey{1, 2, 3};
constexpr auto kAddress = "server:1";
constexpr std::string_view kMessage = "the content of a volume";
constexpr size_t kTlsFlagOffset = 12;

// One direction of a connection.
struct Wire {
  std::string bytes;
  std::optional<size_t> inverted_offset;                // The lowest bit of this byte is inverted in transit.
  std::function<void(std::string& sent_bytes)> tamper;  // Changes each send in transit.
  bool is_local = false;
  size_t receive_bytes = 0;  // The size of the buffer of the sending end's last receive.
};

class RecordingSocket final : public Socket {
 public:
  RecordingSocket(std::unique_ptr<Socket> inner, Wire& wire) : inner_(std::move(inner)), wire_(wire) {}

  Task<Result<size_t>> receive(Buffer destination) override {
    wire_.receive_bytes = destination.size();
    return inner_->receive(std::move(destination));
  }
  Task<Result<>> send(BufferChain data) override {
    std::string text(to_string_view(flatten(data).span()));
    if (wire_.tamper) wire_.tamper(text);
    const Buffer copy = Buffer::copy_from(to_bytes(text));
    const size_t index = wire_.inverted_offset.value_or(SIZE_MAX) - wire_.bytes.size();
    if (index < copy.size()) copy.data()[index] ^= 1;
    wire_.bytes += to_string_view(copy.span());
    return inner_->send({copy});
  }
  void interrupt_receive() override { inner_->interrupt_receive(); }
  bool is_local() const override { return wire_.is_local; }

 private:
  std::unique_ptr<Socket> inner_;
  Wire& wire_;
};

class TlsTest : public testing::Test {
 protected:
  void connect() {
    client = std::make_unique<RecordingSocket>(process.run(process.connect(kAddress)).value(), client_wire);
    server = std::make_unique<RecordingSocket>(process.run(listener->accept()).value(), server_wire);
  }

  // An end that fails closes its socket.
  std::vector<Result<>> run_both(Task<Result<>> client_task, Task<Result<>> server_task) {
    const auto close_on_failure = [](Task<Result<>> task, std::unique_ptr<Socket>& socket) -> Task<Result<>> {
      const Result<> result = co_await task;
      if (!result) socket.reset();
      co_return result;
    };
    std::vector<Task<Result<>>> tasks;
    tasks.push_back(close_on_failure(std::move(client_task), client));
    tasks.push_back(close_on_failure(std::move(server_task), server));
    return process.run(await_all(std::move(tasks)));
  }

  bool authenticate_rpc(Encryption client_encryption, Encryption server_encryption) {
    return authenticate_rpc({kTlsKey, client_encryption}, {kTlsKey, server_encryption});
  }
  bool authenticate_rpc(const ClusterKey& client_key, const ClusterKey& server_key) {
    connect();
    const auto run_server = [&]() -> Task<Result<>> {
      CO_RETURN_IF_ERROR(co_await authenticate_as_server(process, server, server_key));
      co_return {};
    };
    const auto run_client = [&]() -> Task<Result<>> {
      CO_RETURN_IF_ERROR(co_await authenticate_as_client(process, client, client_key));
      co_return {};
    };
    const auto results = run_both(run_client(), run_server());
    EXPECT_EQ(results[0].has_value(), results[1].has_value());
    return results[1].has_value();
  }

  std::vector<Result<>> start_tls(const TlsContext& server_context, const TlsSocket::KeyLookup& find_key) {
    connect();
    client = std::make_unique<TlsSocket>(std::move(client), context, 3);
    server = std::make_unique<TlsSocket>(std::move(server), server_context, 3);
    if (client_allows_integrity_only) get_tls(client).allow_integrity_only_records();
    if (server_allows_integrity_only) get_tls(server).allow_integrity_only_records();
    return run_both(get_tls(client).handshake_as_client("name", kTlsKey),
                    get_tls(server).handshake_as_server(find_key));
  }
  void start_tls() {
    ASSERT_TRUE(start_tls(context, [](std::string_view) { return kTlsKey; })[1]);
  }

  Result<std::string> transfer(Socket& sender, Socket& receiver, const BufferChain& data, size_t receive_bytes = kKiB,
                               const CiphertextRanges& ranges = {}) {
    return process.run([&]() -> Task<Result<std::string>> {
      TaskScope scope(process);
      scope.spawn(sender.send_with_ciphertext(data, ranges));
      std::string received;
      for (const Buffer buffer = Buffer::allocate(receive_bytes); received.size() < get_total_size(data);) {
        CO_ASSIGN_OR_RETURN(const size_t size, co_await receiver.receive(buffer));
        received += to_string_view(buffer.span().first(size));
      }
      co_await scope.join();
      co_return received;
    });
  }

  static TlsSocket& get_tls(const std::unique_ptr<Socket>& socket) { return dynamic_cast<TlsSocket&>(*socket); }

  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("server");
  std::unique_ptr<Listener> listener = process.listen(kAddress).value();
  TlsContext context = TlsContext::create_without_certificate();
  BufferChain message{Buffer::copy_from(to_bytes(kMessage))};
  bool client_allows_integrity_only = false;
  bool server_allows_integrity_only = false;
  Wire client_wire;
  Wire server_wire;
  std::unique_ptr<Socket> client;
  std::unique_ptr<Socket> server;
};

TEST_F(TlsTest, ChainsOfAnyShapeArriveIntactAcrossKeyUpdates) {
  start_tls();
  std::mt19937 random(1);
  for (int round = 0; round < 60; ++round) {
    BufferChain data;
    for (size_t count = random() % 8; count > 0; --count) {
      std::ranges::generate(data.emplace_back(Buffer::allocate(random() % (1 << random() % 20))), std::ref(random));
    }
    const auto [sender, receiver] = round % 2 == 0 ? std::tie(*client, *server) : std::tie(*server, *client);
    ASSERT_TRUE(transfer(sender, receiver, data, 1 + random() % 40'000) == to_string_view(flatten(data).span()));
  }
}

class IntegrityOnlyTest : public TlsTest {
 protected:
  static constexpr size_t kContentBytes = 100;
  static constexpr size_t kRecordBytes = sizeof(RecordLayer::IntegrityPrefix) + kContentBytes;

  IntegrityOnlyTest() { client_allows_integrity_only = server_allows_integrity_only = true; }

  // Sends two records in one send. Returns the bytes that were delivered before the connection failed.
  std::string receive_tampered(const std::function<void(std::string&)>& tamper, size_t receive_bytes = kKiB) {
    client_wire.tamper = nullptr;
    start_tls();
    client_wire.tamper = tamper;
    const CiphertextRanges ranges{{0, kContentBytes}, {kContentBytes, kContentBytes}};
    EXPECT_TRUE(process.run(client->send_with_ciphertext({Buffer::copy_from(to_bytes(first + second))}, ranges)));
    client.reset();
    std::string received;
    const Buffer buffer = Buffer::allocate(receive_bytes);
    while (const Result<size_t> size = process.run(server->receive(buffer))) {
      received += to_string_view(buffer.span().first(*size));
    }
    EXPECT_FALSE(process.run(server->receive(buffer)));
    return received;
  }

  const std::string first = std::string(kContentBytes, 'a');
  const std::string second = std::string(kContentBytes, 'b');
};

TEST_F(IntegrityOnlyTest, OnlyTheMarkedRangesAreVisibleAndAllArriveIntactAcrossKeyUpdates) {
  start_tls();
  std::mt19937 random(1);
  for (int round = 0; round < 40; ++round) {
    BufferChain data;
    CiphertextRanges ranges;
    std::map<std::string, bool> visibility_by_prefix;
    for (size_t count = random() % 8; count > 0; --count) {
      const Buffer piece = Buffer::allocate(16 + random() % (1 << random() % 21));
      std::ranges::generate(piece, std::ref(random));
      const bool is_ciphertext = random() % 2 == 0;
      if (is_ciphertext) ranges.push_back({get_total_size(data), piece.size()});
      visibility_by_prefix.emplace(to_string_view(piece.span().first(16)), is_ciphertext);
      const size_t split_offset = random() % piece.size();
      data.insert(data.end(), {piece.slice(0, split_offset), piece.slice(split_offset, piece.size() - split_offset)});
    }
    client_wire.bytes.clear();
    const size_t receive_bytes = round % 2 == 0 ? kMiB : 1 + random() % 40'000;
    ASSERT_TRUE(transfer(*client, *server, data, receive_bytes, ranges) == to_string_view(flatten(data).span()));
    for (const auto& [prefix, is_visible] : visibility_by_prefix) {
      ASSERT_EQ(client_wire.bytes.contains(prefix), is_visible);
    }
  }
}

TEST_F(IntegrityOnlyTest, NoByteOfAFlippedRecordIsDelivered) {
  for (const size_t receive_bytes : {kKiB, kContentBytes / 3}) {
    ASSERT_EQ(receive_tampered([](std::string& bytes) { ASSERT_EQ(bytes.size(), 2 * kRecordBytes); }, receive_bytes),
              first + second);
    for (size_t offset = 0; offset < kRecordBytes; ++offset) {
      const auto flip_bit = [&](std::string& bytes) { bytes[kRecordBytes + offset] ^= 1 << offset % 8; };
      ASSERT_EQ(receive_tampered(flip_bit, receive_bytes), first) << offset;
    }
  }
}

TEST_F(IntegrityOnlyTest, ReplayedSwappedDroppedAndTruncatedRecordsAreNotDelivered) {
  const auto get_record = [](const std::string& bytes, size_t index) {
    return bytes.substr(index * kRecordBytes, kRecordBytes);
  };
  EXPECT_EQ(receive_tampered([&](std::string& bytes) { bytes = get_record(bytes, 0) + bytes; }), first);
  EXPECT_EQ(receive_tampered([&](std::string& bytes) { bytes = get_record(bytes, 1) + get_record(bytes, 0); }), "");
  EXPECT_EQ(receive_tampered([&](std::string& bytes) { bytes = get_record(bytes, 1); }), "");
  EXPECT_EQ(receive_tampered([&](std::string& bytes) { bytes.replace(bytes.find(first), kContentBytes, second); }), "");
  EXPECT_EQ(receive_tampered([](std::string& bytes) { bytes.pop_back(); }), first);

  std::string earlier_connection;
  ASSERT_EQ(receive_tampered([&](std::string& bytes) { earlier_connection = bytes; }), first + second);
  EXPECT_EQ(receive_tampered([&](std::string& bytes) { bytes = earlier_connection; }), "");
}

TEST_F(IntegrityOnlyTest, PeerThatHasNotAllowedThemRefusesThem) {
  server_allows_integrity_only = false;
  EXPECT_EQ(receive_tampered(nullptr), "");
}

TEST_F(IntegrityOnlyTest, RpcUsesThemUnlessAnEndRequiresDoubleEncryption) {
  for (const bool client_requires : {false, true}) {
    for (const bool server_requires : {false, true}) {
      client_wire = {};
      ASSERT_TRUE(authenticate_rpc({kTlsKey, Encryption::kAlways, client_requires},
                                   {kTlsKey, Encryption::kNever, server_requires}));
      ASSERT_EQ(transfer(*client, *server, message, kKiB, {{0, kMessage.size()}}), kMessage);
      EXPECT_EQ(client_wire.bytes.contains(kMessage), !client_requires && !server_requires);
    }
  }
}

TEST_F(TlsTest, SmallReceiveAfterBulkDataWaitsWithASmallInputBuffer) {
  start_tls();
  ASSERT_TRUE(transfer(*client, *server, {Buffer::allocate_zeroed(4 * kMiB)}, kMiB));
  ASSERT_GT(server_wire.receive_bytes, 32 * kKiB);
  ASSERT_EQ(transfer(*client, *server, message, 4 * kKiB), kMessage);
  EXPECT_LE(server_wire.receive_bytes, 8 * kKiB);
}

TEST_F(TlsTest, InterruptedReceiveKeepsTheSession) {
  start_tls();
  process.spawn([&]() -> Task<> {
    co_await sleep_for(1s);
    server->interrupt_receive();
  });
  EXPECT_TRUE(has_error(process.run(server->receive(Buffer::allocate(kMiB))), ErrorCode::kTimeout));
  EXPECT_EQ(transfer(*client, *server, message), kMessage);
}

TEST_F(TlsTest, KeyIsUpdatedAfterItsRecordLimit) {
  start_tls();
  std::vector<size_t> sizes;
  for (int count = 0; count < 4; ++count) {
    client_wire.bytes.clear();
    ASSERT_EQ(transfer(*client, *server, message), kMessage);
    sizes.push_back(client_wire.bytes.size());
  }
  EXPECT_THAT(sizes, testing::ElementsAre(sizes[0], sizes[0], sizes[0], testing::Gt(sizes[0])));
}

TEST_F(TlsTest, AlteredRecordIsNeverDelivered) {
  start_tls();
  client_wire.inverted_offset = client_wire.bytes.size() + 10;
  EXPECT_TRUE(has_error(transfer(*client, *server, message), ErrorCode::kInvalidArgument));
  EXPECT_TRUE(has_error(transfer(*client, *server, message), ErrorCode::kInvalidArgument));
}

TEST_F(TlsTest, ShutdownEndsTheStreamAfterItsData) {
  start_tls();
  ASSERT_TRUE(process.run(client->send(message)));
  ASSERT_TRUE(process.run(get_tls(client).shut_down()));
  process.run([]() -> Task<> { co_await sleep_for(1s); });
  EXPECT_EQ(process.run(server->receive(Buffer::allocate(kKiB))), kMessage.size());
  EXPECT_TRUE(has_error(process.run(server->receive(Buffer::allocate(kKiB))), ErrorCode::kClosed));
  EXPECT_EQ(transfer(*server, *client, message), kMessage);
}

TEST_F(TlsTest, WrongKeyFailsAtBothEnds) {
  for (const Result<>& result : start_tls(context, [](std::string_view) { return Secret{9}; })) {
    EXPECT_TRUE(has_error(result, ErrorCode::kUnauthenticated));
  }
}

TEST_F(TlsTest, ClientRefusesAServerThatAnswersWithACertificateInsteadOfTheKey) {
  const TlsCredentials credentials =
      CertificateAuthority(kTlsKey, "CA").issue_credentials({"server", {"server"}}).value();
  const auto results = start_tls(TlsContext::create_server(credentials).value(), [](auto) { return std::nullopt; });
  ASSERT_FALSE(results[0]);
  EXPECT_THAT(results[0].error().message, HasSubstr("certificate verify failed"));
  EXPECT_FALSE(results[1]);
}

TEST_F(TlsTest, RpcIsEncryptedIfEitherEndRequiresIt) {
  using enum Encryption;
  struct Case {
    Encryption client;
    Encryption server;
    bool is_local;
    bool expects_tls;
  };
  for (const Case& entry : std::initializer_list<Case>{{kRemote, kRemote, true, false},
                                                       {kRemote, kRemote, false, true},
                                                       {kNever, kRemote, false, true},
                                                       {kRemote, kNever, false, true},
                                                       {kNever, kNever, false, false},
                                                       {kAlways, kRemote, true, true},
                                                       {kNever, kAlways, true, true}}) {
    client_wire = server_wire = {.is_local = entry.is_local};
    ASSERT_TRUE(authenticate_rpc(entry.client, entry.server));
    EXPECT_EQ(transfer(*client, *server, message), kMessage);
    EXPECT_EQ(transfer(*server, *client, message), kMessage);
    EXPECT_NE(client_wire.bytes.contains(kMessage), entry.expects_tls);
    EXPECT_NE(server_wire.bytes.contains(kMessage), entry.expects_tls);
  }
}

TEST_F(TlsTest, ClearingTheTlsFlagInTransitFailsAuthentication) {
  client_wire = server_wire = {.inverted_offset = kTlsFlagOffset};
  EXPECT_FALSE(authenticate_rpc(Encryption::kRemote, Encryption::kRemote));
  client_wire = {};
  server_wire = {.inverted_offset = kTlsFlagOffset};
  EXPECT_FALSE(authenticate_rpc(Encryption::kNever, Encryption::kRemote));
}

TEST(TlsContextTest, InvalidCredentialsGiveErrorsThatDoNotQuoteThem) {
  const CertificateAuthority authority(kTlsKey, "CA");
  const TlsCredentials valid = authority.issue_credentials({"server", {"host", "::1"}}).value();
  const std::string other_key = authority.issue_credentials({"server", {"host"}})->private_key_pem;
  EXPECT_TRUE(TlsContext::create_server(valid));
  for (const TlsCredentials& credentials :
       {TlsCredentials{valid.ca_pem, valid.certificate_pem, other_key},
        TlsCredentials{valid.ca_pem, valid.certificate_pem, other_key.substr(0, 100)},
        TlsCredentials{valid.ca_pem, other_key, other_key},
        TlsCredentials{"", valid.certificate_pem, valid.private_key_pem}}) {
    const Result<TlsContext> context = TlsContext::create_server(credentials);
    ASSERT_FALSE(context);
    EXPECT_THAT(context.error().message, testing::Not(HasSubstr(other_key.substr(30, 12))));
  }
}

TEST(VolumeCredentialTest, EachCredentialHasExactlyOneUsername) {
  const VolumeCredential credential{7, 0xab};
  EXPECT_EQ(VolumeCredential::parse_username(credential.get_username()), credential);
  for (const char* username :
       {"", "volume", "volume-", "volume7-ab", "volume07-00000000000000ab", "volume7-00000000000000AB",
        "volume4294967303-00000000000000ab", "volume0-00000000000000ab", "volume7-00000000000000ab "}) {
    EXPECT_EQ(VolumeCredential::parse_username(username), std::nullopt) << username;
  }
}

TEST(LoopbackTest, OnlyLiteralLoopbackAddressesCount) {
  for (const char* text : {"127.0.0.1:1", "127.9.9.9:1", "[::1]:1", "[::ffff:127.0.0.1]:1", "localhost:1", "unix:/s"}) {
    EXPECT_TRUE(parse_address(text)->is_loopback()) << text;
  }
  for (const char* text : {"0.0.0.0:1", "0:1", "[::]:1", "192.0.2.127:1", "[::7f00:1]:1", "127.example:1"}) {
    EXPECT_FALSE(parse_address(text)->is_loopback()) << text;
  }
}

}  // namespace
}  // namespace strew
