// The client here spells out the protocol's numbers instead of sharing the server's definitions.
#include <gmock/gmock.h>

#include <random>

#include "gateway/nbd/nbd_server.h"
#include "runtime/simulator/simulator.h"
#include "runtime/stream.h"
#include "tests/unit/gateway/memory_session.h"

namespace strew {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;

constexpr uint64_t kVolumeBytes = 33 * kMiB;
constexpr uint32_t kAck = 1, kUnsupported = 0x80000001, kPolicy = 0x80000002, kInvalid = 0x80000003;
constexpr uint32_t kUnknown = 0x80000006, kTooBig = 0x80000009;
constexpr uint16_t kRead = 0, kWrite = 1, kDisconnect = 2, kFlush = 3, kTrim = 4, kCache = 5, kZero = 6, kStatus = 7;

std::string encode_integer(uint64_t value, size_t size_bytes) {
  std::string bytes;
  while (size_bytes-- > 0) bytes += static_cast<char>(value >> (8 * size_bytes));
  return bytes;
}
uint64_t decode_integer(std::string_view bytes) {
  uint64_t value = 0;
  for (const uint8_t byte : to_bytes(bytes)) value = value << 8 | byte;
  return value;
}
std::string encode_string(const std::string& text) { return encode_integer(text.size(), 4) + text; }
std::string encode_option(uint32_t option, const std::string& data) {
  return "IHAVEOPT" + encode_integer(option, 4) + encode_string(data);
}
std::string encode_export(const std::string& name) { return encode_string(name) + encode_integer(0, 2); }
std::string encode_query(const std::string& name, const std::string& query) {
  return encode_string(name) + encode_integer(1, 4) + encode_string(query);
}
std::string encode_request(uint16_t command, uint64_t offset, uint32_t size_bytes, uint16_t flags = 0) {
  return encode_integer(0x25609513, 4) + encode_integer(flags, 2) + encode_integer(command, 2) + "cookie42" +
         encode_integer(offset, 8) + encode_integer(size_bytes, 4);
}
std::string encode_write(uint64_t offset, const std::string& data) {
  return encode_request(kWrite, offset, data.size()) + data;
}

class NbdTest : public testing::Test {
 protected:
  struct Reply {
    uint32_t error = 0;
    std::string payload;  // Of a structured reply.
  };

  NbdTest() { start_server({}); }

  void start_server(NbdSettings settings) {
    server.emplace(gateway, volume, std::move(settings));
    ASSERT_TRUE(server->listen("gateway:1"));
  }

  void send(const std::string& bytes) { (void)client.run(socket->send({Buffer::copy_from(to_bytes(bytes))})); }
  std::string receive(size_t size_bytes) {
    return std::string(to_string_view(client.run(reader->read(size_bytes), 1min).value().span()));
  }
  uint64_t receive_integer(size_t size_bytes) { return decode_integer(receive(size_bytes)); }
  // Returns whether the server closes the connection without sending more.
  bool wait_for_close() { return !client.run(reader->fill(1)); }

  void connect(uint32_t client_flags = 3) {
    socket = client.run(client.connect(address)).value();
    reader.emplace(*socket);
    EXPECT_EQ(receive(18), "NBDMAGICIHAVEOPT" + encode_integer(3, 2));
    send(encode_integer(client_flags, 4));
  }

  // Returns the type of the final reply, and keeps the data of all replies in option_replies.
  uint32_t receive_option_replies(uint32_t option) {
    option_replies.clear();
    while (true) {
      EXPECT_EQ(receive(12), encode_integer(0x3e889045565a9, 8) + encode_integer(option, 4));
      const uint32_t type = receive_integer(4);
      const std::string data = receive(receive_integer(4));
      if (type != kAck) option_replies.push_back(data);
      if (type == kAck || type >> 31 != 0) return type;
    }
  }
  uint32_t negotiate(uint32_t option, const std::string& data = "") {
    send(encode_option(option, data));
    return receive_option_replies(option);
  }

  void open_export(bool is_structured = true) {
    connect();
    if (is_structured) {
      ASSERT_EQ(negotiate(8), kAck);
      ASSERT_EQ(negotiate(10, encode_query("disk", "base:allocation")), kAck);
    }
    ASSERT_EQ(negotiate(7, encode_export("disk")), kAck);
  }

  Reply receive_reply() {
    if (const uint64_t magic = receive_integer(4); magic == 0x67446698) {
      const uint32_t error = receive_integer(4);
      EXPECT_EQ(receive(8), "cookie42");
      return {error};
    } else {
      EXPECT_EQ(magic, 0x668e33ef);
    }
    EXPECT_EQ(receive_integer(2), 1);
    const bool is_error = receive_integer(2) == 0x8001;
    EXPECT_EQ(receive(8), "cookie42");
    const std::string payload = receive(receive_integer(4));
    if (!is_error) return {0, payload};
    EXPECT_EQ(decode_integer(payload.substr(4, 2)), payload.size() - 6);
    return {static_cast<uint32_t>(decode_integer(payload.substr(0, 4))), payload.substr(6)};
  }
  Reply execute(const std::string& request) {
    send(request);
    return receive_reply();
  }

  Simulator simulator;
  SimulatedProcess& gateway = simulator.add_process("gateway");
  SimulatedProcess& client = simulator.add_process("client");
  MemoryVolume volume{kVolumeBytes};
  std::optional<NbdServer> server;
  std::string address = "gateway:1";
  std::unique_ptr<Socket> socket;
  std::optional<StreamReader> reader;
  std::vector<std::string> option_replies;
};

TEST_F(NbdTest, InfoDescribesTheExportAndKeepsNoSession) {
  connect();
  ASSERT_EQ(negotiate(6, encode_export("disk")), kAck);
  EXPECT_THAT(option_replies,
              ElementsAre(encode_integer(0, 2) + encode_integer(kVolumeBytes, 8) + encode_integer(0xd6d, 2),
                          encode_integer(3, 2) + encode_integer(1, 4) + encode_integer(4096, 4) +
                              encode_integer(32 * kMiB, 4)));
  EXPECT_EQ(volume.session_count, 0);
  EXPECT_EQ(negotiate(2), kAck);
  EXPECT_TRUE(wait_for_close());
}

TEST_F(NbdTest, ExportNameOptionPadsOnlyForOldClients) {
  for (const uint32_t client_flags : {1, 3}) {
    connect(client_flags);
    send(encode_option(1, "disk"));
    EXPECT_EQ(receive_integer(8), kVolumeBytes);
    receive(client_flags == 1 ? 126 : 2);
    EXPECT_EQ(execute(encode_request(kFlush, 0, 0)).error, 0);
  }
  connect();
  send(encode_option(1, "other"));
  EXPECT_TRUE(wait_for_close());
}

TEST_F(NbdTest, RefusedOptionsLeaveTheNegotiationUsable) {
  connect();
  EXPECT_EQ(negotiate(99, "data"), kUnsupported);
  EXPECT_EQ(negotiate(3), kPolicy);
  EXPECT_EQ(negotiate(8, "data"), kInvalid);
  EXPECT_EQ(negotiate(10, encode_query("disk", "base:allocation")), kInvalid);
  EXPECT_EQ(negotiate(9, encode_string("disk") + encode_integer(0xffffffff, 4)), kInvalid);
  EXPECT_EQ(negotiate(7, encode_integer(0xffffffff, 4)), kInvalid);
  EXPECT_EQ(negotiate(7, encode_export("disk") + "x"), kInvalid);
  EXPECT_EQ(negotiate(7, encode_export("other\n")), kUnknown);
  EXPECT_THAT(option_replies, ElementsAre("no volume is named other?"));
  EXPECT_EQ(negotiate(7, encode_export("disk")), kAck);
}

TEST_F(NbdTest, ListsOnlyMatchingContexts) {
  connect();
  ASSERT_EQ(negotiate(9, encode_query("disk", "base:")), kAck);
  EXPECT_THAT(option_replies, ElementsAre(EndsWith("base:allocation")));
  ASSERT_EQ(negotiate(9, encode_query("disk", "qemu:dirty-bitmap:")), kAck);
  EXPECT_THAT(option_replies, ElementsAre());
}

TEST_F(NbdTest, ContextOfAnotherExportDoesNotEnableBlockStatus) {
  connect();
  negotiate(8);
  negotiate(10, encode_query("other", "base:allocation"));
  negotiate(7, encode_export("disk"));
  EXPECT_EQ(execute(encode_request(kStatus, 0, 4096)).error, 22);
}

TEST_F(NbdTest, MalformedHandshakesClose) {
  connect(0x100);
  EXPECT_TRUE(wait_for_close());
  connect();
  send(std::string(16, 'x'));
  EXPECT_TRUE(wait_for_close());
  connect();
  send("IHAVEOPT" + encode_integer(7, 4) + encode_integer(0xffffffff, 4));
  EXPECT_EQ(receive_option_replies(7), kTooBig);
  EXPECT_TRUE(wait_for_close());
}

TEST_F(NbdTest, SilentClientIsClosedAfterTheHandshakeTimeout) {
  connect();
  simulator.run_for(59s);
  EXPECT_EQ(server->get_connection_count(), 1);
  simulator.run_for(2s);
  EXPECT_EQ(server->get_connection_count(), 0);
}

TEST_F(NbdTest, RoundTripsEverySizeInBothReplyStyles) {
  for (const bool is_structured : {false, true}) {
    open_export(is_structured);
    for (const uint32_t size_bytes : {1U, 512U, 4096U, 65537U, 32U << 20}) {
      std::string data(size_bytes, 0);
      for (size_t offset = 0; offset < size_bytes; offset += 251)
        data[offset] = static_cast<char>(client.generate_random());
      ASSERT_EQ(execute(encode_write(511, data)).error, 0);
      const Reply reply = execute(encode_request(kRead, 511, size_bytes));
      EXPECT_TRUE(is_structured ? reply.payload == encode_integer(511, 8) + data : receive(size_bytes) == data);
    }
  }
}

TEST_F(NbdTest, BlockStatusShowsWritesTrimsAndZeros) {
  open_export();
  execute(encode_write(0, std::string(5 * 4096, 'x')));
  EXPECT_EQ(execute(encode_request(kTrim, 2 * 4096, 4096, 1)).error, 0);
  EXPECT_EQ(execute(encode_request(kZero, 3 * 4096, 4096, 0x12)).error, 0);
  EXPECT_EQ(execute(encode_request(kCache, 0, 4096)).error, 0);
  const auto describe = [](uint32_t size_bytes, uint32_t flags) {
    return encode_integer(size_bytes, 4) + encode_integer(flags, 4);
  };
  const std::string first = encode_integer(1, 4) + describe(8192, 0);
  EXPECT_EQ(execute(encode_request(kStatus, 0, 4 * 4096 + 512)).payload, first + describe(8192, 3) + describe(512, 0));
  EXPECT_EQ(execute(encode_request(kStatus, 0, 5 * 4096, 8)).payload, first);
}

TEST_F(NbdTest, InvalidRequestsFailAloneAndReachNoVolume) {
  open_export();
  EXPECT_EQ(execute(encode_request(kRead, kVolumeBytes - 1, 2)).error, 22);
  EXPECT_EQ(execute(encode_request(kTrim, ~uint64_t{0}, 2)).error, 22);
  EXPECT_EQ(execute(encode_write(kVolumeBytes, "data")).error, 28);
  EXPECT_EQ(execute(encode_request(kRead, 0, 32 * kMiB + 1)).error, 75);
  EXPECT_EQ(execute(encode_write(0, std::string(32 * kMiB + 1, 'x'))).error, 22);
  EXPECT_EQ(execute(encode_request(kRead, 0, 512, 0x8000)).error, 22);
  EXPECT_EQ(execute(encode_request(kStatus, 0, 0)).error, 22);
  EXPECT_THAT(execute(encode_request(77, 0, 0)).payload, HasSubstr("unknown command 77"));
  EXPECT_EQ(execute(encode_request(kRead, 0, 0)).error, 0);
  EXPECT_EQ(volume.started_count, 0);
}

TEST_F(NbdTest, TooFewHomesIsEnospcWithTheCauseAndCanBeRetried) {
  open_export();
  volume.error = {ErrorCode::kTooFewHomes, "only 9 disks are up" + std::string(2000, '.')};
  const Reply reply = execute(encode_write(0, "data"));
  EXPECT_EQ(reply.error, 28);
  EXPECT_THAT(reply.payload, HasSubstr("only 9 disks are up"));
  EXPECT_EQ(reply.payload.size(), 256);
  volume.error = {ErrorCode::kDataLoss, "lost"};
  EXPECT_EQ(execute(encode_request(kRead, 0, 512)).error, 5);
  volume.error.reset();
  EXPECT_EQ(execute(encode_write(0, "data")).error, 0);
}

TEST_F(NbdTest, SessionEndedErrorClosesWithoutAReply) {
  open_export();
  volume.error = {ErrorCode::kSessionEnded, "taken over"};
  send(encode_write(0, "data"));
  EXPECT_TRUE(wait_for_close());
}

// The volume holds one write in progress, and a second one waits in the connection's buffer.
class NbdCloseTest : public NbdTest {
 protected:
  void start_writes(size_t max_request_count) {
    start_server({.max_request_count = max_request_count});
    open_export();
    volume.is_running.reset();
    send(encode_write(0, "a") + encode_write(1, "b"));
    simulator.run_for(10ms);
  }
  std::string resume_volume() {
    simulator.run_for(10ms);
    volume.is_running.set();
    simulator.run_for(10ms);
    EXPECT_EQ(volume.session_count, 0);
    return reinterpret_cast<const char*>(volume.bytes.data());
  }
};

TEST_F(NbdCloseTest, DisconnectFinishesRequestsOfAClientThatHasGone) {
  start_writes(8);
  send(encode_request(kDisconnect, 0, 0));
  socket.reset();
  EXPECT_EQ(resume_volume(), "ab");
}

// The first replies cannot be sent, long before the server reads the end of the input.
class NbdBacklogCloseTest : public NbdCloseTest {
 protected:
  std::string close_behind_writes(const std::string& last_request) {
    start_writes(1);
    std::string requests;
    for (uint64_t offset = 2; offset < 200; ++offset) requests += encode_write(offset, "c");
    send(requests + last_request);
    simulator.run_for(10ms);
    socket.reset();
    for (int count = 0; count < 200; ++count) {
      simulator.run_for(10ms);
      volume.is_running.set();
      volume.is_running.reset();
    }
    return resume_volume();
  }
};

TEST_F(NbdBacklogCloseTest, DisconnectFinishesUnreadWrites) {
  EXPECT_EQ(close_behind_writes(encode_request(kDisconnect, 0, 0)), "ab" + std::string(198, 'c'));
}

TEST_F(NbdBacklogCloseTest, AbruptCloseDropsUnreadWrites) { EXPECT_LT(close_behind_writes("").size(), 5); }

TEST_F(NbdCloseTest, AbruptCloseDropsRequests) {
  start_writes(8);
  socket.reset();
  EXPECT_EQ(resume_volume(), "");
}

TEST_F(NbdCloseTest, InvalidMagicDropsRequests) {
  start_writes(8);
  send(std::string(28, 'x'));
  EXPECT_EQ(resume_volume(), "");
  EXPECT_TRUE(wait_for_close());
}

TEST_F(NbdCloseTest, SessionEndDropsBufferedRequests) {
  start_writes(1);
  volume.end_event.set();
  EXPECT_EQ(resume_volume(), "");
  EXPECT_EQ(volume.started_count, 1);
  EXPECT_TRUE(wait_for_close());
}

TEST_F(NbdCloseTest, ShutdownAnswersStartedRequestsAndStartsNoOthers) {
  start_writes(1);
  gateway.spawn(server->shut_down());
  EXPECT_EQ(resume_volume(), "a");
  EXPECT_EQ(receive_reply().error, 0);
  EXPECT_TRUE(wait_for_close());
}

TEST_F(NbdTest, ClientThatReadsNoRepliesHoldsBoundedMemory) {
  start_server({.max_request_bytes = 4 * kMiB});
  open_export();
  for (int count = 0; count < 20; ++count) send(encode_request(kRead, 0, kMiB));
  simulator.run_for(1s);
  EXPECT_LE(volume.started_count, 4);
  for (int count = 0; count < 20; ++count) ASSERT_EQ(receive_reply().payload.size(), kMiB + 8);
}

// Each budget admits 4 small requests, and the volume completes none until it is resumed.
class NbdOverloadTest : public NbdTest {
 protected:
  static constexpr size_t kBudgetRequestCount = 4;
  static constexpr uint64_t kChargedBytes = 64 * kKiB;

  NbdOverloadTest() {
    start_server(
        {.admission = {.budget_bytes = kBudgetRequestCount * kChargedBytes, .min_charged_bytes = kChargedBytes}});
    volume.is_running.reset();
  }

  // Sends request_count copies of request on each of connection_count new connections, and returns how many start.
  size_t offer_requests(const std::string& request, size_t connection_count, size_t request_count = 1) {
    const size_t initial_count = volume.started_count;
    for (size_t connection = 0; connection < connection_count; ++connection) {
      open_export();
      for (size_t count = 0; count < request_count; ++count) send(request);
      sockets.push_back(std::move(socket));
    }
    simulator.run_for(10ms);
    return volume.started_count - initial_count;
  }

  std::vector<std::unique_ptr<Socket>> sockets;
};

TEST_F(NbdOverloadTest, SimultaneousRequestsOfManyConnectionsWaitAndAllRun) {
  EXPECT_EQ(offer_requests(encode_request(kRead, 0, 512), 20), kBudgetRequestCount);
  // The volume fills the budget of first requests, and then that of further ones.
  const std::string large_write = encode_write(0, std::string(2 * kChargedBytes, 'a'));
  EXPECT_EQ(offer_requests(large_write, kBudgetRequestCount / 2), kBudgetRequestCount / 2);
  EXPECT_EQ(offer_requests(large_write, 20 - kBudgetRequestCount / 2), kBudgetRequestCount / 2);
  volume.is_running.set();
  simulator.run_for(100ms);
  EXPECT_EQ(volume.started_count, 40);
}

TEST_F(NbdOverloadTest, SimultaneousLargeWritesOfManyVolumesShareOneBudget) {
  for (int index = 0; index < 20; ++index) {
    connect();
    ASSERT_EQ(negotiate(7, encode_export(fmt::format("disk-{}", index))), kAck);
    send(encode_write(0, std::string(2 * kChargedBytes, 'a')));
    sockets.push_back(std::move(socket));
  }
  simulator.run_for(10ms);
  EXPECT_EQ(volume.started_count, kBudgetRequestCount / 2);
  volume.is_running.set();
  simulator.run_for(100ms);
  EXPECT_EQ(volume.started_count, 20);
}

TEST_F(NbdOverloadTest, BlockedWritesAndTrimsDelayNoReadOfAnotherConnection) {
  EXPECT_EQ(offer_requests(encode_write(0, "a"), 8, 8), 2 * kBudgetRequestCount);
  EXPECT_EQ(offer_requests(encode_request(kTrim, 0, 4096), 8, 8), 0);
  EXPECT_EQ(offer_requests(encode_request(kRead, 0, 512), 1, 3), 3);
}

TEST_F(NbdOverloadTest, BlockedDeepQueueDelaysNoRequestAtDepthOne) {
  EXPECT_EQ(offer_requests(encode_request(kRead, 0, 512), 1, 100), 1 + kBudgetRequestCount);
  EXPECT_EQ(offer_requests(encode_request(kRead, 0, 512), 1), 1);
}

TEST_F(NbdOverloadTest, BlockedDeepQueueDelaysNoLargeRequestAtDepthOne) {
  EXPECT_EQ(offer_requests(encode_request(kRead, 0, 512), 1, 100), 1 + kBudgetRequestCount);
  EXPECT_EQ(offer_requests(encode_request(kRead, 0, 2 * kChargedBytes), 1), 1);
}

TEST_F(NbdOverloadTest, PermitsOfBlockedRequestsExpire) {
  offer_requests(encode_write(0, "a"), 3 * kBudgetRequestCount);
  simulator.run_for(2s);
  EXPECT_EQ(volume.started_count, 2 * kBudgetRequestCount);
}

TEST_F(NbdOverloadTest, PermitsOfSlowRequestsThatSucceedDoNotExpire) {
  volume.is_running.set();
  volume.service_time = 700ms;
  offer_requests(encode_write(0, "a"), 40);
  simulator.run_for(10 * volume.service_time);
  EXPECT_EQ(volume.started_count, 10 + kBudgetRequestCount);
}

TEST_F(NbdOverloadTest, RequestsOfAThrottledVolumeHoldNoPermits) {
  volume.is_throttled = true;
  EXPECT_EQ(offer_requests(encode_request(kRead, 0, 512), 8, 8), 64);
  volume.is_throttled = false;
  EXPECT_EQ(offer_requests(encode_request(kRead, 0, 512), 8), kBudgetRequestCount);
}

TEST_F(NbdOverloadTest, ClosedConnectionsReturnTheirPermits) {
  EXPECT_EQ(offer_requests(encode_write(0, "a"), kBudgetRequestCount), kBudgetRequestCount);
  sockets.clear();
  EXPECT_EQ(offer_requests(encode_write(0, "a"), kBudgetRequestCount), kBudgetRequestCount);
}

// The memory limit admits 5 requests of kLargeBytes.
class NbdSlowClientTest : public NbdTest {
 protected:
  static constexpr uint32_t kLargeBytes = 32 * kMiB;

  NbdSlowClientTest() { start_server({.admission = {.memory_bytes = 256 * kMiB}}); }

  void add_stalled_clients(const std::string& input, size_t client_count) {
    for (size_t index = 0; index < client_count; ++index) {
      open_export();
      send(input);
      sockets.push_back(std::move(socket));
    }
    simulator.run_for(10ms);
    open_export();
  }
  Duration time_request(const std::string& request) {
    const TimePoint start_time = client.now();
    EXPECT_EQ(execute(request).error, 0);
    return client.now() - start_time;
  }

  std::vector<std::unique_ptr<Socket>> sockets;
};

TEST_F(NbdSlowClientTest, ClientsThatStopInsideAPayloadDelayNoSmallerWrite) {
  add_stalled_clients(encode_request(kWrite, 0, kLargeBytes) + "partial", 20);
  for (int round = 0; round < 20; ++round) {
    EXPECT_LT(time_request(encode_write(0, std::string(kMiB, 'a'))), 50ms);
    simulator.run_for(500ms);
  }
}

TEST_F(NbdSlowClientTest, WritesThatWaitForMemoryDelayNoRead) {
  volume.is_running.reset();
  add_stalled_clients(encode_write(0, std::string(to_string_view(Buffer::allocate_zeroed(kLargeBytes).span()))), 5);
  add_stalled_clients(encode_request(kWrite, 0, kLargeBytes), 1);
  simulator.run_for(20s);
  const size_t write_count = volume.started_count;
  send(encode_request(kRead, 0, kMiB));
  simulator.run_for(100ms);
  EXPECT_EQ(volume.started_count, write_count + 1);
}

TEST_F(NbdSlowClientTest, UnreadRepliesOfAllConnectionsShareOneLimit) {
  add_stalled_clients(encode_request(kRead, 0, kLargeBytes) + encode_request(kRead, 0, kLargeBytes), 10);
  EXPECT_EQ(volume.started_count, 4);  // The headers of the replies count too.
}

TEST_F(NbdSlowClientTest, StalledClientIsEvictedOnlyWhenAnotherNeedsItsMemory) {
  add_stalled_clients(encode_request(kWrite, 0, kLargeBytes), 5);
  simulator.run_for(10min);
  EXPECT_EQ(server->get_connection_count(), 6);
  EXPECT_LT(time_request(encode_request(kRead, 0, kLargeBytes)), 1s);
  EXPECT_EQ(server->get_connection_count(), 5);
}

TEST_F(NbdSlowClientTest, SlowClientsThatMakeProgressAreNotEvicted) {
  add_stalled_clients(encode_request(kWrite, 0, kLargeBytes), 5);
  send(encode_request(kRead, 0, kLargeBytes));
  for (size_t offset = 0; offset < kLargeBytes; offset += kMiB) {
    simulator.run_for(1s);
    for (const auto& slow_socket : sockets) ASSERT_TRUE(client.run(slow_socket->send({Buffer::allocate_zeroed(kMiB)})));
  }
  EXPECT_EQ(receive_reply().error, 0);
  EXPECT_EQ(volume.started_count, 6);
}

TEST_F(NbdTest, EmptyWriteReportsWhetherTheVolumeAcceptsWrites) {
  open_export();
  EXPECT_EQ(execute(encode_write(0, "")).error, 0);
  volume.error = {ErrorCode::kNoSpace, "full"};
  EXPECT_EQ(execute(encode_write(0, "")).error, 28);
}

class ReceiveSizeRecorder final : public Socket {
 public:
  ReceiveSizeRecorder(std::unique_ptr<Socket> socket, size_t& size_bytes)
      : socket_(std::move(socket)), size_bytes_(size_bytes) {}

  Task<Result<size_t>> receive(Buffer destination) override {
    size_bytes_ = destination.size();
    return socket_->receive(std::move(destination));
  }
  void interrupt_receive() override { socket_->interrupt_receive(); }
  Task<Result<>> send(BufferChain data) override { return socket_->send(std::move(data)); }

 private:
  std::unique_ptr<Socket> socket_;
  size_t& size_bytes_;
};

TEST_F(NbdTest, ConnectionThatIsIdleAfterABurstWaitsWithASmallBuffer) {
  size_t receive_bytes = 0;
  const std::unique_ptr<Listener> listener = gateway.listen("gateway:2").value();
  gateway.spawn([&]() -> Task<> {
    server->serve_connection(
        std::make_unique<ReceiveSizeRecorder>((co_await listener->accept()).value(), receive_bytes));
  });
  address = "gateway:2";
  open_export();
  for (int round = 0; round < 2; ++round) {
    for (int count = 0; count < 10; ++count) ASSERT_EQ(execute(encode_write(0, std::string(32 * kKiB, 'a'))).error, 0);
    EXPECT_GT(receive_bytes, 4 * kKiB);
    simulator.run_for(3s);
    EXPECT_EQ(receive_bytes, 4 * kKiB);
  }
}

TEST_F(NbdTest, IdleConnectionsAtTheLimitExcludeNoClient) {
  for (const bool opens_export : {false, true}) {
    start_server({.max_connection_count = 20});
    open_export();
    std::unique_ptr<Socket> first_socket = std::move(socket);
    std::vector<std::unique_ptr<Socket>> idle_sockets;
    while (idle_sockets.size() < 40) {
      opens_export ? open_export() : connect();
      idle_sockets.push_back(std::move(socket));
    }
    open_export();
    EXPECT_EQ(execute(encode_write(0, "data")).error, 0);
    EXPECT_EQ(server->get_connection_count(), 20);
    socket = std::move(first_socket);
    reader.emplace(*socket);
    EXPECT_EQ(execute(encode_write(0, "data")).error, 0);
  }
}

TEST_F(NbdTest, VolumeWithFewConnectionsLosesNoneAtTheLimit) {
  start_server({.max_connection_count = 1});
  open_export();
  const std::unique_ptr<Socket> refused = client.run(client.connect(address)).value();
  EXPECT_FALSE(client.run(refused->receive(Buffer::allocate(1))));
  EXPECT_EQ(execute(encode_write(0, "data")).error, 0);
}

TEST_F(NbdTest, MutatedStreamsCostOnlyTheirConnection) {
  const std::string valid = encode_option(8, "") + encode_option(10, encode_query("disk", "base:allocation")) +
                            encode_option(7, encode_export("disk")) + encode_write(0, "data") +
                            encode_request(kRead, 0, 512) + encode_request(kStatus, 0, 512) +
                            encode_request(kZero, 0, 512);
  std::mt19937 random(1);
  for (int count = 0; count < 500; ++count) {
    std::string mutated = valid;
    for (int flip = 0; flip < 2; ++flip) mutated[random() % valid.size()] ^= static_cast<char>(1 << random() % 8);
    connect();
    send(mutated);
    simulator.run_for(5ms);
  }
  open_export();
  EXPECT_EQ(execute(encode_write(0, "data")).error, 0);
  simulator.run_for(1s);
  EXPECT_EQ(server->get_connection_count(), 1);
}

}  // namespace
}  // namespace strew
