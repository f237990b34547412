// Connections follow the changes of a key ring, and a gateway key allows only a gateway's methods.
#include <gmock/gmock.h>

#include "protocol/api_methods.h"
#include "protocol/control_log_methods.h"
#include "protocol/gateway_methods.h"
#include "protocol/key_methods.h"
#include "protocol/membership_methods.h"
#include "protocol/node_methods.h"
#include "rpc/client.h"
#include "rpc/server.h"
#include "runtime/simulator/simulator.h"

namespace strew {
namespace {

constexpr Secret kOldKey{1};
constexpr Secret kNewKey{2};
constexpr GatewayKeyId kFirstGateway{7};
constexpr GatewayKeyId kSecondGateway{8};
constexpr uint16_t kMethodNumberLimit = 1024;
constexpr Duration kHandlerDelay = 10ms;

using EmptyMethod = Method<wire::Empty, wire::Empty>;

KeySet make_gateway_keys(GatewayKeyId id) { return {.active = derive_gateway_key(kOldKey, id), .gateway_key_id = id}; }

// Its server answers every method.
struct KeyedPeer {
  KeyedPeer(Simulator& simulator, const std::string& name, const KeySet& keys)
      : address(name + ":1"), process(simulator.add_process(name)), ring(keys, get_gateway_key_policy()) {
    for (uint16_t number = 0; number < kMethodNumberLimit; ++number) {
      server.add_handler(EmptyMethod{number}, [this](auto request) -> Task<Result<Message<wire::Empty>>> {
        ++served_count;
        co_await sleep_for(kHandlerDelay);
        co_return request;
      });
    }
    STREW_CHECK(server.listen(address).has_value());
  }

  Task<Result<>> send(const KeyedPeer& peer, uint16_t method_number) {
    CO_RETURN_IF_ERROR(co_await client.call(EmptyMethod{method_number}, peer.address, {}));
    co_return {};
  }
  // A failed connection is retried only after a backoff.
  Result<> call(const KeyedPeer& peer, uint16_t method_number = kForward.number) {
    const Result<> result = process.run(send(peer, method_number));
    if (has_error(result, ErrorCode::kUnavailable)) process.run([]() -> Task<> { co_await sleep_for(1s); }());
    return result;
  }

  std::string address;
  SimulatedProcess& process;
  KeyRing ring;
  const ClusterKey key{.encryption = Encryption::kAlways, .ring = &ring};
  size_t served_count = 0;
  RpcClient client{process, key};
  RpcServer server{process, key};
};

class KeyRingTest : public testing::Test {
 protected:
  Simulator simulator{1};
  KeyedPeer node{simulator, "node", {kOldKey}};
  KeyedPeer controller{simulator, "controller", {kOldKey}};
  KeyedPeer gateway{simulator, "gateway", make_gateway_keys(kFirstGateway)};
};

TEST_F(KeyRingTest, RotationFailsNoCallAndThenEndsTheConnectionsOfTheOldKey) {
  KeyedPeer stolen{simulator, "stolen", {kOldKey}};
  ASSERT_TRUE(stolen.call(node));
  TaskScope load(controller.process);
  for (int index = 0; index < 3; ++index) {
    load.spawn([&]() -> Task<> {
      while (true) EXPECT_TRUE(co_await controller.send(node, kEcho.number));
    });
    simulator.run_for(kHandlerDelay / 3);  // The connection is never without a call.
  }
  for (const KeySet& keys : {KeySet{kOldKey, kNewKey, true}, KeySet{kNewKey, kOldKey}, KeySet{kNewKey}}) {
    EXPECT_TRUE(stolen.call(node));
    for (KeyedPeer* peer : {&node, &controller}) {
      peer->ring.set_keys(keys);
      simulator.run_for(1s);
    }
  }
  EXPECT_GT(node.served_count, 1000);
  load.cancel_all();
  simulator.run_for(1s);
  const size_t served_count = node.served_count;
  EXPECT_FALSE(stolen.call(node)) << "on its open connection";
  EXPECT_FALSE(stolen.call(node)) << "on a new one";
  EXPECT_EQ(node.served_count, served_count);
}

TEST_F(KeyRingTest, EveryMethodWithEveryKey) {
  size_t allowed_count = 0;
  for (uint16_t number = 0; number < kMethodNumberLimit; ++number) {
    EXPECT_TRUE(controller.call(node, number));
    const bool may_call = get_gateway_key_policy().may_call(number);
    const Result<> result = gateway.call(node, number);
    EXPECT_TRUE(may_call ? result.has_value() : has_error(result, ErrorCode::kPermissionDenied)) << number;
    allowed_count += may_call ? 1 : 0;
    EXPECT_EQ(controller.call(gateway, number).has_value(), get_gateway_key_policy().may_serve(number)) << number;
  }
  EXPECT_EQ(node.served_count, kMethodNumberLimit + allowed_count);
  for (const uint16_t number : {kApi.number, kNodeHeartbeat.number, kDropControlLog.number, kReadControlLog.number,
                                kAppendControlLog.number, kDropFragments.number, kReconcile.number}) {
    EXPECT_FALSE(get_gateway_key_policy().may_call(number) || get_gateway_key_policy().may_serve(number)) << number;
  }
}

TEST_F(KeyRingTest, RevocationEndsConnectionsInBothDirections) {
  ASSERT_TRUE(gateway.call(node));
  ASSERT_TRUE(node.call(gateway));
  node.ring.revoke_gateway_key(kFirstGateway);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_FALSE(gateway.call(node));
    EXPECT_FALSE(node.call(gateway));
  }
  EXPECT_EQ(node.served_count + gateway.served_count, 2);
}

TEST_F(KeyRingTest, GatewayKeyPassesNeitherAsAnotherNorAsTheClusterKey) {
  for (const GatewayKeyId id : {kSecondGateway, GatewayKeyId{}}) {
    gateway.ring.set_keys({.active = derive_gateway_key(kOldKey, kFirstGateway), .gateway_key_id = id});
    EXPECT_FALSE(gateway.call(node));
    EXPECT_FALSE(node.call(gateway));
  }
}

TEST_F(KeyRingTest, GatewaysNeedTheKeyOfTheirPair) {
  KeyedPeer second{simulator, "second", make_gateway_keys(kSecondGateway)};
  GatewayKeyId client_id{9};
  gateway.client.set_peer_key_source([&](KeySet, GatewayKeyId server_id) -> Task<Result<Secret>> {
    co_return derive_peer_key(derive_gateway_key(kOldKey, server_id), client_id);
  });
  EXPECT_FALSE(gateway.call(second));
  client_id = kFirstGateway;
  EXPECT_TRUE(gateway.call(second));
}

}  // namespace
}  // namespace strew
