// A LaneSet whose clock advances between any two readings, as a real one does.
#include "journal/lane_set.h"

#include "chunk/chunk_client.h"
#include "journal/lane_replacer.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

class AdvancingClockProcess : public SimulatedProcess {
 public:
  AdvancingClockProcess(Simulator& simulator, Runtime& source)
      : SimulatedProcess(simulator, "clock", 0), source_(source) {}

  TimePoint now() override {
    if (std::exchange(source_time_, source_.now()) != source_.now()) offset_ = {};
    return source_time_ + offset_++;
  }

 private:
  Runtime& source_;
  TimePoint source_time_;
  Duration offset_{};
};

class LaneSetTest : public SessionFixture {};

// A sort whose keys change between two comparisons reads before the start of its vector.
TEST_F(LaneSetTest, MembersMayRecoverAtAnyPointOfAnUpdate) {
  constexpr Duration kUpdateInterval = 100ms;
  SimulatedProcess& admin = cluster.get_admin();
  ClusterView view(admin, cluster.get_admin_rpc(), cluster.get_admin_controller());
  ASSERT_TRUE(is_success(admin.run(view.refresh())));
  ChunkClient chunks(admin, cluster.get_admin_rpc(), cluster.get_admin_controller(), view);
  wire::JournalRecord record;
  for (const uint64_t id : {1, 2, 3}) {
    wire::Lane& lane = *record.add_lanes();
    lane.set_id(id);
    for (const auto& [disk_id, disk] : view.get_disks()) {
      wire::Lane::Member& member = *lane.add_members();
      member.set_disk(disk.id());
      member.set_incarnation(disk.incarnation());
    }
  }
  for (const int index : {0, 2}) record.mutable_lanes(index)->mutable_members(0)->set_disk(UINT32_MAX);
  AdvancingClockProcess process(simulator, admin);
  for (Duration offset{}; offset < 20ns; ++offset) {
    const ClusterServices services{process, cluster.get_admin_rpc(), cluster.get_admin_controller(), view, chunks};
    LaneSet lanes(services, record, [] {});
    LaneReplacer replacer(services, lanes, record.revision());
    ASSERT_EQ(lanes.get_active()->id, LaneId{2});
    admin.run([&]() -> Task<> {
      for (const size_t index : {0, 1}) {
        lanes.get_active()->members[index].unhealthy_until = admin.now() + kUpdateInterval + offset;
      }
      lanes.select_active();
      EXPECT_EQ(lanes.get_active()->id, LaneId{1});
      TaskScope updates(admin);
      updates.spawn(replacer.run());
      co_await sleep_for(kUpdateInterval * 5 / 2);
    });
    EXPECT_EQ(lanes.get_active()->id, LaneId{2});
  }
}

}  // namespace
}  // namespace strew
