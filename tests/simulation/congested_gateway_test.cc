// A gateway whose round trips to all nodes are long.
#include "protocol/node_methods.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

class CongestedGatewayTest : public SessionFixture {
 protected:
  void delay_replies_of_nodes(const SimulatedProcess& gateway, Duration delay) {
    for (const ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
      simulator.get_network().set_link_delay(node.process, gateway, delay);
    }
  }
};

TEST_F(CongestedGatewayTest, KeepsItsJournalAndWritesWithoutMultiplyingItsRenewals) {
  SimulatedProcess& gateway = get_gateway(0);
  const std::unique_ptr<Session> session = open_session(gateway, 0).value();
  ASSERT_TRUE(is_success(gateway.run(session->write(0, make_block('a')))));
  const uint64_t journal = locate_volume(0).journal();
  delay_replies_of_nodes(gateway, 2600ms);
  simulator.run_for(10s);

  const auto count_renewals = [&] { return cluster.get_durability_monitor().get_request_count(kRenewLease.number); };
  const uint64_t initial_count = count_renewals();
  simulator.run_for(10s);
  // Both gateways probe at most 3 lanes twice a second.
  EXPECT_LE(count_renewals() - initial_count, 2 * 3 * kFragmentCount * 21);

  for (const char value : {'b', 'c', 'd'}) EXPECT_TRUE(is_success(gateway.run(session->write(0, make_block(value)))));
  EXPECT_EQ(locate_volume(0).journal(), journal);
  simulator.get_network().heal();
  EXPECT_EQ(read_block(0, 0), 'd');
}

TEST_F(CongestedGatewayTest, StopsHedgingConfirmationsWhileAllOfThemAreLate) {
  SimulatedProcess& gateway = get_gateway(0);
  const std::unique_ptr<Session> session = open_session(gateway, 0).value();
  ASSERT_TRUE(is_success(gateway.run(session->write(0, make_block('a')))));
  delay_replies_of_nodes(gateway, 60ms);
  const auto count_hedges = [&] {
    const uint64_t initial_count = simulator.get_event_count("journal.confirmation_hedged");
    for (size_t count = 0; count < 100; ++count) EXPECT_TRUE(gateway.run(session->read(0, kBlockBytes)));
    return simulator.get_event_count("journal.confirmation_hedged") - initial_count;
  };
  EXPECT_GT(count_hedges(), 0);
  EXPECT_EQ(count_hedges(), 0);
}

}  // namespace
}  // namespace strew
