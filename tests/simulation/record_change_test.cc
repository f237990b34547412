// A rename, resize, limit or revocation that has succeeded is never followed by an answer from the old state.
#include <list>
#include <random>

#include "controller/http/api_caller.h"
#include "gateway/volume_access.h"
#include "protocol/gateway_methods.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

using Json = nlohmann::json;
using Role = ClusterMember::Role;

constexpr Duration kProbeTimeout = 4s;
constexpr int kRoundCount = 25;

class RecordChangeTest : public SessionFixture {
 protected:
  struct Connection {
    Event revoked;
    std::unique_ptr<VolumeAccess::Client> client;
    std::unique_ptr<Session> session;
  };

  RecordChangeTest() : SessionFixture({.machine_count = 12, .volume_count = 1, .has_tls_gateways = true}) {}

  const TestVolume& get_volume() { return cluster.get_volumes()[0]; }
  ClusterMember& get_gateway_member(size_t index) { return cluster.get_member(Role::kGateway, index); }

  // Repeats the command as the HTTP server does.
  Result<Json> run_command(const std::string& method, const std::string& path, const Json& body = {}) {
    wire::ApiRequest request;
    request.set_method(method);
    request.set_path(path);
    if (!body.is_null()) request.set_json(body.dump());
    SimulatedProcess& admin = cluster.get_admin();
    const auto is_client_waiting = []() -> Task<bool> { co_return true; };
    ASSIGN_OR_RETURN(const wire::ApiResponse response,
                     admin.run(api::call_leader(admin, cluster.get_admin_controller(), request, is_client_waiting)));
    return Json::parse(response.json());
  }
  Result<Json> rename_volume(const std::string& name) {
    return run_command("POST", "/v1/volumes/" + get_volume().export_name + "/rename", {{"name", name}});
  }
  Result<Json> change_volume(const Json& body) {
    return run_command("PATCH", "/v1/volumes/" + get_volume().export_name, body);
  }
  Result<Json> create_volume(const std::string& name) {
    return run_command("POST", "/v1/volumes", {{"name", name}, {"size_bytes", kMiB}});
  }
  Result<Json> revoke_credentials() { return run_command("DELETE", "/v1/credentials/" + get_volume().export_name); }

  template <typename T>
  Result<T> run_probe(size_t gateway_index, Task<Result<T>> task) {
    SimulatedProcess& gateway = get_gateway(gateway_index);
    return gateway.run(await_with_deadline(std::move(task), gateway.now() + kProbeTimeout));
  }
  Result<std::unique_ptr<Session>> open_export(size_t gateway_index, const std::string& name) {
    return run_probe(gateway_index, providers.at(get_gateway(gateway_index).name)->open_session(name));
  }
  // Issues a credential, and opens the volume or, with a suffix, its snapshot.
  Result<std::unique_ptr<Connection>> connect_with_credential(size_t gateway_index, const std::string& suffix) {
    ASSIGN_OR_RETURN(const Json reply, run_command("POST", "/v1/credentials/" + get_volume().export_name));
    Gateway& gateway = *get_gateway_member(gateway_index).gateway;
    auto connection = std::make_unique<Connection>();
    connection->client = std::make_unique<VolumeAccess::Client>(gateway.get_access(), gateway.get_session_provider(),
                                                                reply.at("usernames").back(), connection->revoked);
    ASSIGN_OR_RETURN(connection->session,
                     run_probe(gateway_index, connection->client->open_session(get_volume().export_name + suffix)));
    RETURN_IF_ERROR(run_probe(gateway_index, connection->session->read(0, kBlockBytes)));
    return connection;
  }
  // The NBD server sends no reply once the connection is revoked.
  bool can_read(size_t gateway_index, Connection& connection) {
    return !connection.revoked.is_set() && run_probe(gateway_index, connection.session->read(0, kBlockBytes)) &&
           !connection.revoked.is_set();
  }

  void write_and_create_snapshot() {
    ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
    ASSERT_TRUE(run_command("POST", "/v1/snapshots/" + get_volume().name, {{"name", "nightly"}}));
  }
  void crash_controllers() {
    for (ClusterMember& controller : cluster.list_members(Role::kController)) {
      if (controller.is_running) cluster.crash(controller);
    }
  }
  void isolate_gateway(size_t index) {
    for (ClusterMember& member : cluster.get_members()) {
      if (&member.process != &get_gateway(index)) simulator.get_network().partition(get_gateway(index), member.process);
    }
  }
};

TEST_F(RecordChangeTest, OwnerAndForwarderHaveTheChangesWhenTheControllersCrashAtOnce) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  const auto forwarded = open_export(1, get_volume().export_name);
  ASSERT_EQ(change_volume({{"size_bytes", 8 * kMiB}}).value().at("size_bytes"), 8 * kMiB);
  ASSERT_TRUE(rename_volume("archive"));
  crash_controllers();
  for (const size_t index : {0, 1}) {
    EXPECT_FALSE(open_export(index, get_volume().name));
    EXPECT_EQ(open_export(index, get_volume().export_name).value()->get_size_bytes(), 8 * kMiB);
  }
}

TEST_F(RecordChangeTest, IdleForwarderReservesItsFirstRequestAfterALimit) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  const auto session = open_export(1, get_volume().export_name).value();
  simulator.run_for(500ms);
  ASSERT_TRUE(change_volume({{"iops_limit", 10}}));
  ASSERT_TRUE(run_probe(1, session->read(0, kBlockBytes)));
  EXPECT_GT(simulator.get_event_count("limits.reservation_forwarded"), 0);
}

TEST_F(RecordChangeTest, OwnerThatHasNotNoticedItsTakeoverDoesNotResolveThePreviousName) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  const auto forwarded = open_export(1, get_volume().export_name);
  isolate_gateway(0);
  ASSERT_TRUE(rename_volume("archive"));
  // The lookups at the controllers and through nodes may outlast kProbeTimeout.
  EXPECT_FALSE(get_gateway(0).run(providers.at(get_gateway(0).name)->open_session(get_volume().name)));
  EXPECT_GT(simulator.get_event_count("gateway.unconfirmed_record_withheld"), 0);
  EXPECT_TRUE(open_export(1, "archive"));
}

TEST_F(RecordChangeTest, OwnerThatHasMissedTheReplyToItsReleaseDoesNotResolveThePreviousName) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  simulator.run_for(2s);
  wire::ForwardRequest handoff;
  handoff.set_volume(std::to_underlying(get_volume().id));
  handoff.set_operation(wire::ForwardRequest::HAND_OFF);
  for (const ClusterMember& controller : cluster.list_members(Role::kController))
    simulator.get_network().block_link(controller.process, get_gateway(0));
  const std::string address = cluster.call_api("GET", "/v1/gateways").value().at(0).at("address");
  ASSERT_TRUE(cluster.get_admin().run(cluster.get_admin_rpc().call(kForward, address, handoff, {})));
  simulator.run_for(1s);
  ASSERT_EQ(locate_volume(0).journal(), 0);
  ASSERT_TRUE(rename_volume("archive"));
  crash_controllers();
  EXPECT_FALSE(open_export(0, get_volume().name));
}

TEST_F(RecordChangeTest, RecovererWithoutAWriteQuorumDoesNotResolveTheNameOfADeletedVolume) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  crash_nodes({0, 1, 2});
  crash_gateway(0);
  const auto session = get_gateway(1).run(providers.at(get_gateway(1).name)->open_session(get_volume().name)).value();
  ASSERT_TRUE(run_probe(1, session->read(0, kBlockBytes)));
  ASSERT_TRUE(run_command("DELETE", "/v1/volumes/" + get_volume().export_name, {{"force", true}}));
  crash_controllers();
  EXPECT_FALSE(run_probe(1, session->read(0, kBlockBytes)));
  EXPECT_FALSE(open_export(1, get_volume().name));
}

TEST_F(RecordChangeTest, RecovererConfirmsChangesWithoutAWriteQuorum) {
  write_and_create_snapshot();
  crash_nodes({0, 1, 2});
  crash_gateway(0);
  const auto connection = connect_with_credential(1, "@nightly").value();
  ASSERT_TRUE(rename_volume("archive"));
  ASSERT_TRUE(revoke_credentials());
  EXPECT_EQ(simulator.get_event_count("volume.adopted"), 0);
  crash_controllers();
  EXPECT_FALSE(can_read(1, *connection));
  EXPECT_FALSE(open_export(1, get_volume().name));
}

TEST_F(RecordChangeTest, DelayedRecordDoesNotUndoALaterChange) {
  ASSERT_TRUE(is_success(write_blocks(0, 0, 'a')));
  wire::ForwardRequest delayed;
  *delayed.mutable_record() = locate_volume(0);
  delayed.set_operation(wire::ForwardRequest::UPDATE_RECORD);
  delayed.set_volume(delayed.record().id());
  delayed.set_epoch(delayed.record().epoch());
  const std::string address = cluster.call_api("GET", "/v1/gateways").value().at(0).at("address");
  ASSERT_TRUE(rename_volume("archive"));
  crash_controllers();
  ASSERT_TRUE(cluster.get_admin().run(cluster.get_admin_rpc().call(kForward, address, delayed, {})));
  EXPECT_FALSE(open_export(0, get_volume().name));
  EXPECT_TRUE(open_export(0, "archive"));
}

class NameReuseTest : public RecordChangeTest, public testing::WithParamInterface<bool> {};

TEST_P(NameReuseTest, NameIsRefusedInLaterTermsUntilItsPreviousOwnerConfirms) {
  const std::string name = get_volume().name;
  write_and_create_snapshot();
  ASSERT_TRUE(create_volume("other"));
  ASSERT_TRUE(run_command("POST", "/v1/snapshots/other", {{"name", "empty"}}));
  crash_gateway(1);
  isolate_gateway(0);
  const Result<Json> change =
      GetParam() ? rename_volume("archive") : run_command("DELETE", "/v1/volumes/" + name, {{"force", true}});
  ASSERT_TRUE(has_error(change, ErrorCode::kBusy));
  cluster.crash(cluster.find_leader());
  simulator.run_for(10s);
  EXPECT_TRUE(has_error(create_volume(name), ErrorCode::kBusy));
  EXPECT_TRUE(has_error(run_command("POST", "/v1/volumes/other/rename", {{"name", name}}), ErrorCode::kBusy));
  EXPECT_TRUE(has_error(run_command("POST", "/v1/snapshots/other/empty/clones", {{"name", name}}), ErrorCode::kBusy));
  simulator.get_network().heal();
  ASSERT_TRUE(create_volume(name));
  crash_controllers();
  EXPECT_FALSE(open_export(0, name));
}

INSTANTIATE_TEST_SUITE_P(RenameOrDeletion, NameReuseTest, testing::Bool());

TEST_F(RecordChangeTest, RevocationWaitsForTheFenceOfASilentGatewayThatCanReadASnapshot) {
  ASSERT_TRUE(run_command("POST", "/v1/snapshots/" + get_volume().name, {{"name", "nightly"}}));
  const auto connection = connect_with_credential(1, "@nightly").value();
  crash_gateway(0);
  isolate_gateway(1);
  EXPECT_TRUE(has_error(revoke_credentials(), ErrorCode::kBusy));
  cluster.start_all();
  ASSERT_TRUE(revoke_credentials());
  crash_controllers();
  simulator.get_network().heal();
  EXPECT_FALSE(can_read(1, *connection));
}

TEST_F(RecordChangeTest, RevokedCredentialReadsNothingUnderALaterJournal) {
  write_and_create_snapshot();
  const Json reply = run_command("POST", "/v1/credentials/" + get_volume().name).value();
  const auto credential = VolumeCredential::parse_username(reply.at("usernames").back().get<std::string>()).value();
  // These sessions have no grant, as if its periodic check were delayed.
  std::vector<std::unique_ptr<Session>> sessions;
  for (const std::string suffix : {"", "@nightly"}) {
    sessions.push_back(open_export(1, get_volume().export_name + suffix).value());
    sessions.back()->set_credential(credential.id, 0);
  }
  isolate_gateway(1);
  ASSERT_TRUE(revoke_credentials());
  simulator.get_network().heal();
  crash_gateway(0);
  simulator.run_for(20s);
  ASSERT_EQ(read_block(1, 0).value(), 'a');
  for (const auto& session : sessions) {
    EXPECT_TRUE(has_error(run_probe(1, session->read(0, kBlockBytes)), ErrorCode::kSessionEnded));
  }
}

// Each round moves the volume, starts a fault, runs one command, and probes all gateways in an outage of the
// controllers.
class RandomRecordChangeTest : public RecordChangeTest, public testing::WithParamInterface<int> {
 protected:
  // Returns the index of a gateway that the fault crashes, if any.
  std::optional<size_t> inject_fault() {
    const size_t index = random() % 2;
    switch (random() % 7) {
      case 0:
        partition_from_controllers(get_gateway(index));
        break;
      case 1:
        isolate_gateway(index);
        break;
      case 2:
        get_gateway(index).suspend();
        break;
      case 3:
        return index;
      case 4:
        simulator.get_network().set_link_delay(cluster.find_leader().process, get_gateway(index),
                                               std::chrono::milliseconds(random() % 900));
        break;
      case 5:
        cluster.get_admin().spawn([&leader = cluster.find_leader(), delay = random() % 20]() -> Task<> {
          co_await sleep_for(std::chrono::milliseconds(delay));
          leader.process.pause();
        });
        break;
      default:
        break;
    }
    return std::nullopt;
  }

  void run_random_command(int round) {
    const uint32_t kind = random() % 4;
    if (kind == 0) {
      const std::string name = fmt::format("name{}", round);
      if (rename_volume(name)) previous_names.splice(previous_names.end(), possible_names);
      possible_names.push_back(name);
    } else if (kind == 1) {
      const uint64_t size_bytes = (8 + round) * kMiB;
      if (change_volume({{"size_bytes", size_bytes}})) min_size_bytes = size_bytes;
    } else if (kind == 2) {
      const uint64_t limit = 100 - 3 * round;
      if (change_volume({{"iops_limit", limit}})) max_iops = limit;
    } else {
      is_revoked = revoke_credentials().has_value();
    }
  }

  void check_gateway(size_t index) {
    if (!previous_names.empty()) {
      EXPECT_FALSE(open_export(index, previous_names.back())) << previous_names.back();
    }
    const auto session = open_export(index, get_volume().export_name);
    if (!session) return;
    ++opened_count;
    EXPECT_GE((*session)->get_size_bytes(), min_size_bytes);
    if (max_iops == 0) return;
    const Duration start_time = simulator.get_time();
    for (uint64_t count = 0; count < max_iops; ++count) {
      if (!run_probe(index, (*session)->read(0, kBlockBytes))) return;
    }
    // One second, less the burst, the request that crosses the limit, and the error of the clock rate.
    EXPECT_GT(simulator.get_time() - start_time, 880ms - Duration(1s) / max_iops) << max_iops;
  }

  void end_faults() {
    simulator.get_network().heal();
    for (ClusterMember& member : cluster.get_members()) member.process.resume();
  }

  std::mt19937 random{static_cast<uint32_t>(GetParam())};
  std::list<std::string> possible_names;
  std::list<std::string> previous_names;  // A later rename has succeeded.
  uint64_t min_size_bytes = 0;
  uint64_t max_iops = 0;
  bool is_revoked = false;  // In this round.
  size_t opened_count = 0;
};

TEST_P(RandomRecordChangeTest, NoGatewayAnswersFromTheStateBeforeASuccessfulCommand) {
  write_and_create_snapshot();
  possible_names = {get_volume().name};
  size_t revoked_count = 0;
  for (int round = 0; round < kRoundCount; ++round) {
    SCOPED_TRACE(fmt::format("round {}", round));
    ASSERT_TRUE(revoke_credentials());
    std::array<std::unique_ptr<Connection>, 2> connections;
    for (const size_t index : {0, 1})
      connections[index] = connect_with_credential(index, random() % 2 == 0 ? "" : "@nightly").value();
    simulator.run_for(std::chrono::milliseconds(random() % 2000));
    ASSERT_TRUE(is_success(write_blocks(random() % 2, 0, 'a')));  // It may start a handoff.
    simulator.run_for(std::chrono::milliseconds(random() % 10));
    if (const std::optional<size_t> crashed_index = inject_fault()) {
      connections[*crashed_index] = nullptr;
      crash_gateway(*crashed_index);
      if (random() % 2 == 0) cluster.start_all();
    }
    is_revoked = false;
    run_random_command(round);
    simulator.run_for(20ms);
    crash_controllers();
    end_faults();
    for (const size_t index : {0, 1}) {
      if (!get_gateway_member(index).is_running) continue;
      if (is_revoked && connections[index] != nullptr) {
        EXPECT_FALSE(can_read(index, *connections[index]));
        ++revoked_count;
      }
      check_gateway(index);
    }
    cluster.start_all();
    simulator.run_for(15s);
  }
  EXPECT_GT(opened_count, kRoundCount);
  EXPECT_GT(revoked_count, 0);
  EXPECT_FALSE(previous_names.empty());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRecordChangeTest, testing::Range(1, 5));

}  // namespace
}  // namespace strew
