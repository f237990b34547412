#include "controller/membership/disk_registry.h"
#include "protocol/label.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

using testing::HasSubstr;

TEST(LabelTest, OnlyTheEndsAreTrimmed) {
  EXPECT_EQ(trim_label("\ufeff \tRow 1\u00a0\r\n"), "Row 1");
  EXPECT_EQ(trim_label(" \r\n"), "");
  EXPECT_EQ(normalize_label("Row 1\r"), "row 1");
}

// Each machine has one disk with its own ID.
class StoredRackLabelTest : public testing::Test {
 protected:
  void load_machines(const std::vector<std::string>& labels) {
    scope.spawn(store.run());
    ASSERT_TRUE(process.run(store.open()));
    store.start_commits();
    for (uint32_t id = 1; id <= labels.size(); ++id) {
      stored::Machine machine;
      machine.set_id(id);
      machine.set_name(fmt::format("n{}", id));
      machine.set_rack(labels[id - 1]);
      store.stage_put(make_numbered_key("machine/", id), machine);
      stored::Disk disk;
      disk.set_id(id);
      disk.set_uuid(machine.name());
      disk.set_machine(id);
      store.stage_put(make_numbered_key("disk/", id), disk);
    }
    ASSERT_TRUE(process.run(store.sync(1s)));
    ASSERT_TRUE(process.run(registry.load()));
  }

  Result<> check_label(const std::string& machine_name, const std::string& label) const {
    wire::NodeHeartbeatRequest request;
    request.set_machine_name(machine_name);
    request.set_rack(label);
    return registry.check_rack_label(request);
  }

  RackId get_rack(uint32_t disk) const { return table.find_disk(DiskId{disk})->rack; }

  Simulator simulator{1};
  SimulatedMetadataStore metadata{simulator};
  SimulatedProcess& process = simulator.add_process("c0");
  LeaderStore store{process, metadata, process.run(Election(process, metadata, "c0").campaign()).value()};
  DiskTable table;
  DiskRegistry registry{process, store, table};
  TaskScope scope{process};
};

TEST_F(StoredRackLabelTest, LabelsOfAnEarlierReleaseCountAsOneRack) {
  load_machines({"a", "a\r", "a ", "A", "b", "\r"});
  for (const uint32_t disk : {2, 3, 4}) EXPECT_EQ(get_rack(disk), get_rack(1));
  EXPECT_NE(get_rack(5), get_rack(1));
  EXPECT_EQ(get_rack(6), RackId{});
  EXPECT_THAT(registry.list_rack_label_conflicts(), testing::ElementsAre(HasSubstr(R"("A" and "a" differ only)")));
}

TEST_F(StoredRackLabelTest, OnlyANewSpellingIsRefused) {
  load_machines({"row", "Row", "single"});
  EXPECT_TRUE(check_label("n1", "row"));
  EXPECT_TRUE(check_label("n2", "Row"));
  EXPECT_TRUE(check_label("n2", "row")) << "this corrects the label";
  EXPECT_TRUE(check_label("n3", "Single")) << "no other machine has that label";
  EXPECT_TRUE(check_label("new", "other"));
  EXPECT_THAT(check_label("new", "SINGLE"), has_error_code(ErrorCode::kConflict));
  EXPECT_THAT(check_label("n1", "ROW"), has_error_code(ErrorCode::kConflict));
}

}  // namespace
}  // namespace strew
