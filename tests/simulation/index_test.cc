// A volume's index in a whole cluster.
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

class IndexTest : public SessionFixture {
 protected:
  IndexTest() : SessionFixture({.machine_count = 12, .gateway_count = 2, .volume_count = 1}) {}
};

TEST_F(IndexTest, AllocationQueryVisitsOnlyTheExtentsOfItsReply) {
  const std::unique_ptr<Session> local = open_session(get_gateway(0), 0).value();
  for (uint64_t block = 0; block < 40; block += 2) ASSERT_TRUE(write_blocks(0, block, 'a'));
  const std::unique_ptr<Session> remote = open_session(get_gateway(1), 0).value();
  EXPECT_EQ(get_gateway(0).run(local->get_allocation(0, 40 * kBlockBytes, 1)).value().size(), 1);
  EXPECT_EQ(get_gateway(1).run(remote->get_allocation(0, 40 * kBlockBytes, 3)).value().size(), 3);
  EXPECT_EQ(simulator.get_event_count("volume.allocation_sources_visited"), 4);
  EXPECT_EQ(get_gateway(0).run(local->get_allocation(0, 40 * kBlockBytes, 100)).value().size(), 40);
}

}  // namespace
}  // namespace strew
