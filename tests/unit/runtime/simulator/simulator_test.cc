#include "runtime/simulator/simulator.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "runtime/simulator/metadata_store.h"
#include "runtime/stream.h"

namespace strew {
namespace {

Buffer make_block(uint8_t value) {
  Buffer block = Buffer::allocate_aligned(kBlockBytes);
  std::ranges::fill(block, value);
  return block;
}

struct Connection {
  explicit Connection(uint64_t seed = 1) : simulator(seed) {}

  Result<size_t> receive_with_timeout(SimulatedProcess& process, Socket& socket) {
    return process.run(await_with_deadline(socket.receive(Buffer::allocate(1)), process.now() + 10s));
  }
  Result<> send_byte() { return client.run(client_socket->send({Buffer::allocate_zeroed(1)})); }

  Simulator simulator;
  SimulatedProcess& server = simulator.add_process("server");
  SimulatedProcess& client = simulator.add_process("client");
  std::unique_ptr<Listener> listener = server.listen("0.0.0.0:1").value();
  std::unique_ptr<Socket> client_socket = client.run(client.connect("server:1")).value();
  std::unique_ptr<Socket> server_socket = server.run(listener->accept()).value();
};

uint64_t transfer_random_bytes(uint64_t seed) {
  Connection connection(seed);
  const Buffer data = Buffer::allocate(3 * kMiB);
  connection.simulator.get_random().fill(data.span());
  connection.client.spawn(connection.client_socket->send({data}));
  StreamReader reader(*connection.server_socket);
  EXPECT_TRUE(std::ranges::equal(connection.server.run(reader.read(data.size())).value(), data));
  return connection.simulator.get_trace_hash();
}

TEST(SimulatedNetworkTest, SeedDeterminesTheTraceOfATransfer) {
  EXPECT_EQ(transfer_random_bytes(1), transfer_random_bytes(1));
  EXPECT_NE(transfer_random_bytes(1), transfer_random_bytes(2));
}

TEST(SimulatedNetworkTest, SenderBlocksWhenThePeerDoesNotReceive) {
  Connection connection;
  const auto result = connection.client.run(await_with_deadline(
      connection.client_socket->send({Buffer::allocate_zeroed(kMiB)}), connection.client.now() + 1min));
  EXPECT_TRUE(has_error(result, ErrorCode::kTimeout));
}

TEST(SimulatedNetworkTest, CloseFollowsTheDataAndClosedPortRefuses) {
  Connection connection;
  ASSERT_TRUE(connection.send_byte());
  connection.client_socket.reset();
  connection.listener.reset();
  EXPECT_TRUE(connection.receive_with_timeout(connection.server, *connection.server_socket));
  EXPECT_TRUE(
      has_error(connection.receive_with_timeout(connection.server, *connection.server_socket), ErrorCode::kClosed));
  EXPECT_TRUE(has_error(connection.client.run(connection.client.connect("server:1")), ErrorCode::kUnavailable));
}

TEST(SimulatedNetworkTest, OneWayPartitionStallsOneDirectionUntilHealed) {
  Connection connection;
  connection.simulator.get_network().block_link(connection.client, connection.server);
  ASSERT_TRUE(connection.send_byte());
  ASSERT_TRUE(connection.server.run(connection.server_socket->send({Buffer::allocate_zeroed(1)})));
  EXPECT_TRUE(connection.receive_with_timeout(connection.client, *connection.client_socket));
  EXPECT_FALSE(connection.receive_with_timeout(connection.server, *connection.server_socket));
  connection.simulator.get_network().unblock_link(connection.client, connection.server);
  EXPECT_TRUE(connection.receive_with_timeout(connection.server, *connection.server_socket));
}

TEST(SimulatedNetworkTest, PowerLossSendsNothingUntilTheHostReturns) {
  Connection connection;
  connection.server.cut_power();
  connection.server_socket.reset();
  ASSERT_TRUE(connection.send_byte());
  EXPECT_TRUE(
      has_error(connection.receive_with_timeout(connection.client, *connection.client_socket), ErrorCode::kTimeout));
  ASSERT_TRUE(connection.server.listen("server:2"));
  EXPECT_TRUE(has_error(connection.receive_with_timeout(connection.client, *connection.client_socket),
                        ErrorCode::kUnavailable));
}

TEST(SimulatedDiskTest, CrashTearsAWriteAtSectorBoundaries) {
  std::set<size_t> surviving_sizes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Simulator simulator(seed);
    SimulatedProcess& process = simulator.add_process("node");
    const SimulatedDisk& disk = process.add_disk("disk", kMiB);
    const auto device = process.run(process.open_device("disk")).value();
    process.spawn(device->write(0, {make_block(1)}));
    process.crash();
    simulator.run_for(1s);
    surviving_sizes.insert(std::ranges::count(disk.read_bytes(0, kBlockBytes), 1));
  }
  EXPECT_THAT(surviving_sizes, testing::IsSupersetOf({0, 4096}));
  EXPECT_GT(surviving_sizes.size(), 2);
  for (const size_t size : surviving_sizes) EXPECT_EQ(size % 512, 0);
}

TEST(SimulatedDiskTest, CrashTearsOnlyTheWritesThatNoSyncCovers) {
  std::set<size_t> surviving_sizes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Simulator simulator(seed);
    SimulatedProcess& process = simulator.add_process("node");
    const SimulatedDisk& disk = process.add_disk("disk", kMiB);
    const auto device = process.run(process.open_device("disk")).value();
    ASSERT_TRUE(process.run(device->write_unsynced(0, {make_block(1)})) && process.run(device->sync()));
    ASSERT_TRUE(process.run(device->write_unsynced(kBlockBytes, {make_block(2), make_block(2)})));
    ASSERT_TRUE(process.run(device->write(kBlockBytes, {make_block(1)})));
    process.crash();
    EXPECT_EQ(std::ranges::count(disk.read_bytes(0, 2 * kBlockBytes), 1), 2 * kBlockBytes);
    surviving_sizes.insert(std::ranges::count(disk.read_bytes(2 * kBlockBytes, kBlockBytes), 2));
  }
  EXPECT_THAT(surviving_sizes, testing::IsSupersetOf({0, 4096}));
  EXPECT_GT(surviving_sizes.size(), 2);
}

TEST(SimulatedDiskTest, FailedWriteIsObservedOnlyWhenReadBack) {
  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("node");
  SimulatedDisk& disk = process.add_disk("disk", kMiB);
  const auto device = process.run(process.open_device("disk")).value();
  size_t observed_count = 0;
  disk.set_write_observer([&](uint64_t /*offset*/, const Buffer& /*data*/) { ++observed_count; });
  disk.set_faults({.write_error_probability = 0.999999});
  for (size_t index = 0; index < 100; ++index) ASSERT_FALSE(process.run(device->write(0, {make_block(1)})));
  ASSERT_TRUE(process.run(device->read(kBlockBytes, make_block(0))));
  EXPECT_EQ(observed_count, 0);
  ASSERT_TRUE(process.run(device->read(0, make_block(0))));
  EXPECT_GT(observed_count, 0);
}

TEST(SimulatedDiskTest, InjectedFaultsReachTheDevice) {
  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("node");
  SimulatedDisk& disk = process.add_disk("disk", kMiB);
  const auto device = process.run(process.open_device("disk")).value();
  EXPECT_FALSE(process.run(process.open_device("disk")));
  ASSERT_TRUE(process.run(device->write(0, {make_block(1)})));
  const SimulatedDisk::Snapshot snapshot = disk.take_snapshot();

  disk.set_faults({.is_hung = true});
  EXPECT_FALSE(process.run(await_with_deadline(device->write(0, {make_block(2)}), process.now() + 1s)));
  disk.set_faults({.read_error_probability = 1});
  simulator.run_for(1s);
  EXPECT_EQ(*disk.read_bytes(0, 1).data(), 2);
  EXPECT_TRUE(has_error(process.run(device->read(0, make_block(0))), ErrorCode::kIo));

  disk.flip_bit(0);
  EXPECT_EQ(*disk.read_bytes(0, 1).data(), 3);
  disk.restore_snapshot(snapshot);
  EXPECT_EQ(*disk.read_bytes(0, 1).data(), 1);
  disk.truncate(0);
  EXPECT_FALSE(process.run(device->check_presence()));
}

TEST(SimulatedProcessTest, PausedProcessRunsNoTimersWhileItsClockAdvances) {
  Simulator simulator(1, {.max_clock_rate_error = 0.01});
  SimulatedProcess& process = simulator.add_process("node");
  const TimePoint start = process.now();
  bool has_woken = false;
  process.spawn([&]() -> Task<> {
    co_await sleep_for(1s);
    has_woken = true;
  });
  process.pause();
  simulator.run_for(100s);
  EXPECT_FALSE(has_woken);
  EXPECT_NEAR(to_seconds(process.now() - start), 100, 1);
  process.resume();
  simulator.run_for(0s);
  EXPECT_TRUE(has_woken);
}

TEST(SimulatedMetadataStoreTest, DelayedCommitTakesEffectAfterItsTimeout) {
  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("controller");
  SimulatedMetadataStore store(simulator);
  const MetadataTransaction create{.preconditions = {{"key", 0}}, .changes = {{"key", "value"}}};
  store.set_faults({.delayed_commit_probability = 1});
  EXPECT_TRUE(has_error(process.run(store.commit(create)), ErrorCode::kTimeout));
  store.set_faults({});
  EXPECT_THAT(process.run(store.list("k")).value(), testing::IsEmpty());
  simulator.run_for(10s);
  EXPECT_THAT(process.run(store.list("k")).value(), testing::SizeIs(1));
  EXPECT_TRUE(has_error(process.run(store.commit(create)), ErrorCode::kConflict));
}

}  // namespace
}  // namespace strew
