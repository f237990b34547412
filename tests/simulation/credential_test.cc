// Issues and revokes credentials at random while controllers crash and connections are reset.
#include <random>

#include "gateway/volume_access.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

constexpr int kStepCount = 120;
// Covers an election, and then two checks by the gateway.
constexpr Duration kSettlingTime = 20s;

struct TestCredential {
  std::string username;
  size_t volume_index = 0;
  bool is_revocation_sent = false;
  bool is_revoked = false;           // The API has acknowledged it.
  bool is_revocation_known = false;  // The gateway has since had time to learn of it.
  Event closed;
  std::unique_ptr<VolumeAccess::Client> connection;  // The first one that opened its volume.
};

class CredentialTest : public SessionFixture, public testing::WithParamInterface<int> {
 protected:
  std::string get_path(size_t volume_index) { return "/v1/credentials/" + cluster.get_volumes()[volume_index].name; }

  void issue_credential(size_t volume_index) {
    const auto reply = cluster.call_api("POST", get_path(volume_index));
    if (!reply) return;
    TestCredential& credential = credentials.emplace_back();
    credential.username = reply->at("usernames").back();
    credential.volume_index = volume_index;
  }

  void revoke_credential(TestCredential& credential) {
    credential.is_revocation_sent = true;
    credential.is_revoked |=
        cluster.call_api("DELETE", get_path(credential.volume_index), {{"username", credential.username}}).has_value();
  }

  void open_volume(TestCredential& credential, size_t volume_index) {
    auto connection = std::make_unique<VolumeAccess::Client>(access, *providers.at(gateway.name), credential.username,
                                                             credential.closed);
    const auto session = gateway.run(connection->open_session(cluster.get_volumes()[volume_index].export_name));
    if (volume_index != credential.volume_index || credential.is_revocation_known ||
        (credential.is_revoked && !has_fault)) {
      EXPECT_FALSE(session) << credential.username;
    } else if (!credential.is_revocation_sent && (!has_fault || credential.connection != nullptr)) {
      EXPECT_TRUE(session) << session.error().message;
    }
    if (session && credential.connection == nullptr) credential.connection = std::move(connection);
  }

  void inject_fault() {
    has_fault = true;
    for (ClusterMember& member : cluster.list_members(ClusterMember::Role::kController)) {
      if (random() % 3 == 0 && member.is_running) cluster.crash(member);
    }
    simulator.get_network().reset_connections(gateway);
  }

  void heal_and_check_connections() {
    cluster.start_all();
    simulator.run_for(kSettlingTime);
    has_fault = false;
    for (TestCredential& credential : credentials) {
      credential.is_revocation_known = credential.is_revoked;
      if (credential.connection == nullptr || credential.is_revocation_sent != credential.is_revoked) continue;
      EXPECT_EQ(credential.closed.is_set(), credential.is_revoked) << credential.username;
    }
  }

  std::mt19937 random{static_cast<uint32_t>(GetParam())};
  SimulatedProcess& gateway = get_gateway(0);
  RpcClient rpc{gateway, kSimulatedClusterKey};
  ControllerClient controller{rpc, list_controller_addresses(cluster.get_settings())};
  VolumeAccess access{gateway, controller, {}};
  std::deque<TestCredential> credentials;
  bool has_fault = false;
};

TEST_P(CredentialTest, OnlyValidCredentialsOpenTheirOwnVolumeThroughControllerCrashes) {
  for (size_t index = 0; index < cluster.get_volumes().size(); ++index) issue_credential(index);
  ASSERT_FALSE(credentials.empty());
  for (int step = 0; step < kStepCount; ++step) {
    TestCredential& credential = credentials[random() % credentials.size()];
    const size_t volume_index = random() % cluster.get_volumes().size();
    const uint32_t action = random() % 16;
    if (action < 2) issue_credential(volume_index);
    if (action == 2) revoke_credential(credential);
    if (action == 3 || action == 4) inject_fault();
    if (action == 5) heal_and_check_connections();
    if (action > 5) open_volume(credential, action < 8 ? volume_index : credential.volume_index);
    simulator.run_for(std::chrono::milliseconds(random() % 300));
  }
  heal_and_check_connections();
  EXPECT_GT(simulator.get_event_count("nbd.connection_revoked"), 0);
  EXPECT_GT(simulator.get_event_count("nbd.access_without_controller"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CredentialTest, testing::Range(1, 5));

}  // namespace
}  // namespace strew
