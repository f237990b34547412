#include "controller/journals/client_table.h"

#include <gtest/gtest.h>

namespace strew {
namespace {

wire::GatewayHeartbeatRequest make_heartbeat(uint64_t number, bool has_all_clients, uint32_t volume,
                                             uint32_t connection_count) {
  wire::GatewayHeartbeatRequest request;
  request.set_journal(5);
  request.set_client_report_number(number);
  request.set_has_all_clients(has_all_clients);
  wire::VolumeClients& clients = *request.add_clients();
  clients.set_volume(volume);
  clients.set_connection_count(connection_count);
  return request;
}

TEST(ClientTableTest, KeepsAnUnmentionedVolumeAndDropsADisconnectedOne) {
  ClientTable table;
  ReporterIndex index;
  table.apply_heartbeat(make_heartbeat(1, true, 7, 1), index);
  table.apply_heartbeat(make_heartbeat(2, false, 8, 1), index);
  table.apply_heartbeat(make_heartbeat(3, false, 8, 0), index);
  EXPECT_TRUE(table.is_complete());
  ASSERT_EQ(table.get_reports().size(), 1);
  EXPECT_TRUE(table.get_reports().contains(VolumeId{7}));
  EXPECT_EQ(index, (ReporterIndex{{VolumeId{7}, JournalId{5}}}));
  table.clear_reports(JournalId{5}, index);
  EXPECT_TRUE(index.empty());
}

TEST(ClientTableTest, ALostHeartbeatNeedsAFullReportAndALateOneIsIgnored) {
  ClientTable table;
  ReporterIndex index;
  table.apply_heartbeat(make_heartbeat(1, true, 7, 1), index);
  table.apply_heartbeat(make_heartbeat(3, false, 8, 1), index);
  table.apply_heartbeat(make_heartbeat(4, false, 9, 1), index);
  EXPECT_FALSE(table.is_complete());
  table.apply_heartbeat(make_heartbeat(5, true, 9, 1), index);
  table.apply_heartbeat(make_heartbeat(2, false, 9, 0), index);
  EXPECT_TRUE(table.is_complete());
  ASSERT_EQ(table.get_reports().size(), 1);
  EXPECT_TRUE(table.get_reports().contains(VolumeId{9}));
  EXPECT_EQ(index, (ReporterIndex{{VolumeId{9}, JournalId{5}}}));
}

}  // namespace
}  // namespace strew
