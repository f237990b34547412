#include "controller/journals/client_table.h"

#include <gtest/gtest.h>

namespace strew {
namespace {

wire::GatewayHeartbeatRequest make_heartbeat(uint64_t number, bool has_all_clients, uint32_t volume,
                                             uint32_t connection_count) {
  wire::GatewayHeartbeatRequest request;
  request.set_client_report_number(number);
  request.set_has_all_clients(has_all_clients);
  wire::VolumeClients& clients = *request.add_clients();
  clients.set_volume(volume);
  clients.set_connection_count(connection_count);
  return request;
}

TEST(ClientTableTest, KeepsAnUnmentionedVolumeAndDropsADisconnectedOne) {
  ClientTable table;
  table.apply_heartbeat(make_heartbeat(1, true, 7, 1));
  table.apply_heartbeat(make_heartbeat(2, false, 8, 1));
  table.apply_heartbeat(make_heartbeat(3, false, 8, 0));
  EXPECT_TRUE(table.is_complete());
  ASSERT_EQ(table.get_clients().size(), 1);
  EXPECT_TRUE(table.get_clients().contains(VolumeId{7}));
}

TEST(ClientTableTest, ALostHeartbeatNeedsAFullReportAndALateOneIsIgnored) {
  ClientTable table;
  table.apply_heartbeat(make_heartbeat(1, true, 7, 1));
  table.apply_heartbeat(make_heartbeat(3, false, 8, 1));
  table.apply_heartbeat(make_heartbeat(4, false, 9, 1));
  EXPECT_FALSE(table.is_complete());
  table.apply_heartbeat(make_heartbeat(5, true, 9, 1));
  table.apply_heartbeat(make_heartbeat(2, false, 9, 0));
  EXPECT_TRUE(table.is_complete());
  ASSERT_EQ(table.get_clients().size(), 1);
  EXPECT_TRUE(table.get_clients().contains(VolumeId{9}));
}

}  // namespace
}  // namespace strew
