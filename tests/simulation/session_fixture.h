// A simulated cluster whose sessions the test drives itself, one request at a time.
#pragma once

#include <gtest/gtest.h>

#include "protocol/volume_methods.h"
#include "tests/simulation/assertions.h"
#include "tests/simulation/harness/recovery_checks.h"
#include "tests/simulation/test_seeds.h"

namespace strew {

class SessionCluster {
 public:
  SessionCluster(uint64_t seed, ClusterSettings settings) : cluster(seed, std::move(settings)) {}

  Result<> bring_up() {
    return cluster.bring_up([this](SimulatedProcess& process, SessionProvider& sessions) -> Task<> {
      providers[process.name] = &sessions;
      co_return;
    });
  }

  SimulatedProcess& get_gateway(size_t index) {
    return cluster.get_member(ClusterMember::Role::kGateway, index).process;
  }
  Result<std::unique_ptr<Session>> open_session(SimulatedProcess& gateway, size_t volume_index) {
    return gateway.run(providers.at(gateway.name)->open_session(cluster.get_volumes()[volume_index].export_name));
  }
  wire::VolumeRecord locate_volume(size_t volume_index) {
    wire::LocateVolumeRequest request;
    request.set_name(cluster.get_volumes()[volume_index].name);
    return cluster.get_admin().run(cluster.get_admin_controller().call(kLocateVolume, request)).value().volume();
  }
  static Buffer make_block(char value, size_t block_count = 1) {
    return Buffer::copy_from(to_bytes(std::string(block_count * kBlockBytes, value)));
  }

  // These two use a new session on the first volume.
  Result<> write_blocks(size_t gateway_index, uint64_t first_block, char value, size_t block_count = 1) {
    ASSIGN_OR_RETURN(const auto session, open_session(get_gateway(gateway_index), 0));
    return get_gateway(gateway_index).run(session->write(first_block * kBlockBytes, make_block(value, block_count)));
  }
  Result<char> read_block(size_t gateway_index, uint64_t block) {
    ASSIGN_OR_RETURN(const auto session, open_session(get_gateway(gateway_index), 0));
    ASSIGN_OR_RETURN(const auto data, get_gateway(gateway_index).run(session->read(block * kBlockBytes, kBlockBytes)));
    return static_cast<char>(flatten(data).data()[0]);
  }

  void crash_gateway(size_t index) { cluster.crash(cluster.get_member(ClusterMember::Role::kGateway, index)); }
  void crash_nodes(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) cluster.crash(cluster.get_node(index));
  }
  void erase_nodes(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) cluster.replace_disk(cluster.get_node(index), 0);
  }
  void start_nodes(std::initializer_list<size_t> indexes) {
    for (const size_t index : indexes) cluster.start(cluster.get_node(index));
  }
  // An erased disk is only failed, and may return until an operator removes it.
  void remove_failed_disks() {
    simulator.run_for(20s);
    const nlohmann::json disks = cluster.call_api("GET", "/v1/disks").value();
    for (const nlohmann::json& disk : disks) {
      if (disk.at("state") != "failed") continue;
      ASSERT_TRUE(cluster.call_api("DELETE", "/v1/disks/" + disk.at("id").dump(), {{"force", true}}));
    }
  }
  void partition_from_controllers(const SimulatedProcess& process) {
    for (const ClusterMember& controller : cluster.list_members(ClusterMember::Role::kController)) {
      simulator.get_network().partition(process, controller.process);
    }
  }
  [[nodiscard]] bool wait_for_event(std::string_view name) {
    return simulator.run_until([&] { return simulator.get_event_count(name) > 0; }, 120s);
  }

  SimulatedCluster cluster;
  Simulator& simulator = cluster.get_simulator();
  std::map<std::string, SessionProvider*> providers;
};

class SessionFixture : public testing::Test, public SessionCluster {
 protected:
  explicit SessionFixture(ClusterSettings settings = {}) : SessionCluster(get_test_seed(), std::move(settings)) {}

  void SetUp() override { ASSERT_TRUE(is_success(bring_up())); }
  void TearDown() override { EXPECT_TRUE(is_success(cluster.check_no_violation())); }
};

}  // namespace strew
