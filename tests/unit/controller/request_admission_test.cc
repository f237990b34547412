#include "controller/request_admission.h"

#include "controller/request_gate.h"
#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

class RequestAdmissionTest : public testing::Test {
 protected:
  ~RequestAdmissionTest() override { leader.crash(); }

  // Each request keeps its slot for commit_time.
  void send_requests(RequestClass request_class, size_t count, Duration commit_time, size_t staged_bytes = 0) {
    for (size_t index = 0; index < count; ++index) {
      leader.spawn([=, this]() -> Task<> {
        co_await yield_to_io();
        const Result<Semaphore::Permit> slot = co_await admission.admit_request(request_class, staged_bytes);
        if (has_error(slot, ErrorCode::kBusy)) ++refusal_counts[request_class];
        if (!slot) co_return;
        ++start_counts[request_class];
        leader.count_event(request_class == RequestClass::kDamageReport ? "test.damage_report" : "test.other_request");
        co_await sleep_for(commit_time);
      });
    }
  }

  Simulator simulator{1};
  SimulatedProcess& leader = simulator.add_process("leader");
  RequestAdmission admission{leader, MetadataTransaction::kMaxOperationCount};
  std::map<RequestClass, size_t> start_counts;
  std::map<RequestClass, size_t> refusal_counts;
};

TEST_F(RequestAdmissionTest, StalledCommitBoundsOnlyTheClassThatWaitsForIt) {
  for (int retry = 0; retry < 5; ++retry) {
    send_requests(RequestClass::kClientRecord, 1000, 1h);
    simulator.run_for(600ms);
  }
  EXPECT_EQ(start_counts[RequestClass::kClientRecord], 256);
  EXPECT_EQ(refusal_counts[RequestClass::kClientRecord], 5000 - 256);
  EXPECT_FALSE(admission.is_overloaded()) << "the thread is idle";
  send_requests(RequestClass::kOwnership, 10, 0s);
  simulator.run_for(1ms);
  EXPECT_EQ(start_counts[RequestClass::kOwnership], 10);
}

TEST_F(RequestAdmissionTest, OneCommitServesManySmallChangesOfOwnershipButFewLargeOnes) {
  send_requests(RequestClass::kOwnership, 2000, 1s);
  simulator.run_for(2s);
  EXPECT_EQ(std::exchange(start_counts[RequestClass::kOwnership], 0), 1024);
  send_requests(RequestClass::kOwnership, 2000, 1s, 256 * kKiB);
  simulator.run_for(2s);
  EXPECT_EQ(start_counts[RequestClass::kOwnership], 7);
}

TEST_F(RequestAdmissionTest, BusyThreadIsSharedByWeight) {
  leader.set_event_cost("controller.request_started", 5ms);
  send_requests(RequestClass::kPoll, 10, 0s);  // They use up the first slice.
  for (const auto request_class : {RequestClass::kMaintenance, RequestClass::kLookup, RequestClass::kGatewayLiveness}) {
    send_requests(request_class, 100, 0s);
  }
  simulator.run_for(400ms);
  EXPECT_TRUE(admission.is_overloaded());
  send_requests(RequestClass::kNodeLiveness, 3, 0s);
  simulator.run_for(30ms);
  EXPECT_EQ(start_counts[RequestClass::kNodeLiveness], 3);
  simulator.run_for(1s);
  EXPECT_FALSE(admission.is_overloaded());
  EXPECT_NEAR(start_counts[RequestClass::kGatewayLiveness], 68, 8);
  EXPECT_NEAR(start_counts[RequestClass::kLookup], 17, 4);
  EXPECT_NEAR(start_counts[RequestClass::kMaintenance], 4, 1);
}

TEST_F(RequestAdmissionTest, ExpensiveRequestsDoNotDisplaceCheapOnesOfAHigherWeight) {
  leader.set_event_cost("test.damage_report", 2ms);
  leader.set_event_cost("test.other_request", 50us);
  send_requests(RequestClass::kDamageReport, 500, 0s);
  send_requests(RequestClass::kGatewayLiveness, 8000, 0s);
  simulator.run_for(2s);
  EXPECT_EQ(refusal_counts[RequestClass::kGatewayLiveness], 0);
  EXPECT_GT(refusal_counts[RequestClass::kDamageReport], 0);
  EXPECT_GT(start_counts[RequestClass::kDamageReport], 10);
}

TEST(RequestGateTest, LimitsOnlyAClassThatTheLeaderHasJustRefused) {
  Simulator simulator(1);
  SimulatedProcess& leader = simulator.add_process("leader");
  RequestGate gate(leader);
  size_t start_count = 0;
  const auto serve_request = [&](Duration duration) -> Task<Result<>> {
    ++start_count;
    co_await sleep_for(duration);
    co_return make_error(ErrorCode::kBusy, "the leader is overloaded");
  };
  const auto count_started_requests = [&](RequestClass request_class) {
    start_count = 0;
    for (int index = 0; index < 1000; ++index) leader.spawn(gate.pass_request(request_class, serve_request(1h)));
    simulator.run_for(1ms);
    return start_count;
  };
  for (const RequestClass request_class : {RequestClass::kLookup, RequestClass::kGatewayLiveness}) {
    EXPECT_FALSE(leader.run(gate.pass_request(request_class, serve_request(0s))));
  }
  EXPECT_EQ(count_started_requests(RequestClass::kLookup), 384);
  EXPECT_EQ(count_started_requests(RequestClass::kClientRecord), 1000);
  EXPECT_EQ(count_started_requests(RequestClass::kGatewayLiveness), 1000);
  simulator.run_for(2s);
  EXPECT_EQ(count_started_requests(RequestClass::kLookup), 1000) << "a controller that hangs must let calls time out";
  leader.crash();
}

TEST(RequestPolicyTest, UnlistedMethodGetsAConfirmedReply) {
  EXPECT_EQ(get_request_policy(UINT16_MAX).consistency, Consistency::kConfirmed);
}

class ControllerBackoffTest : public testing::Test {
 protected:
  ControllerBackoffTest() {
    server.add_handler(kLocateVolume, [this](auto) -> Task<Result<Message<wire::LocateVolumeResponse>>> {
      ++lookup_count;
      co_await sleep_for(reply_delay);
      if (is_overloaded) co_return make_error(ErrorCode::kBusy, "the leader is overloaded");
      co_return Message<wire::LocateVolumeResponse>();
    });
    server.add_handler(kReportDamage, [](auto) -> Task<Result<Message<wire::Empty>>> { co_return {}; });
    EXPECT_TRUE(server.listen("leader:1"));
  }
  ~ControllerBackoffTest() override { gateway.crash(); }

  Simulator simulator{1};
  SimulatedProcess& leader = simulator.add_process("leader");
  SimulatedProcess& gateway = simulator.add_process("gateway");
  bool is_overloaded = false;
  Duration reply_delay{};
  size_t lookup_count = 0;
  RpcServer server{leader, {}};
  RpcClient rpc{gateway, {}};
  ControllerClient client{rpc, {"leader:1"}};
};

TEST_F(ControllerBackoffTest, RefusalSlowsOnlyItsClassAndOnlyUntilASuccess) {
  is_overloaded = true;
  gateway.spawn([this]() -> Task<> {
    while (true) (void)co_await client.call(kLocateVolume, {});
  });
  simulator.run_for(30s);
  EXPECT_THAT(lookup_count, testing::AllOf(testing::Ge(15), testing::Le(36)));
  const Duration start_time = simulator.get_time();
  EXPECT_TRUE(gateway.run(client.call(kReportDamage, {})));
  EXPECT_LT(simulator.get_time() - start_time, 10ms);
  is_overloaded = false;
  simulator.run_for(3s);
  EXPECT_GT(lookup_count, 100);
}

TEST_F(ControllerBackoffTest, UnansweredCallDelaysItsClassOnlyInALargeCluster) {
  reply_delay = 1h;
  const auto measure_two_calls = [&] {
    const Duration start_time = simulator.get_time();
    for (int index = 0; index < 2; ++index) {
      EXPECT_THAT(gateway.run(client.call(kLocateVolume, {}, 1s)), has_error_code(ErrorCode::kUnavailable));
    }
    return simulator.get_time() - start_time;
  };
  client.set_journal_count(1000);
  EXPECT_LT(measure_two_calls(), 2100ms);
  client.set_journal_count(8000);
  EXPECT_GT(measure_two_calls(), 2300ms);
}

// kUnavailable would make the caller relay the lookup through nodes, which bypasses the limit.
TEST_F(ControllerBackoffTest, TimeoutBehindTheOwnCallsIsBusyAndNotUnavailable) {
  reply_delay = 3s;
  for (int index = 0; index < 4; ++index) gateway.spawn(client.call(kLocateVolume, {}, 10s));
  EXPECT_THAT(gateway.run(client.call(kLocateVolume, {}, 1s)), has_error_code(ErrorCode::kBusy));
  EXPECT_EQ(lookup_count, 4);
}

}  // namespace
}  // namespace strew
