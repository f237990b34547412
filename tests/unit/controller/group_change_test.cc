// A request for several volumes changes all or none of them, also if their records exceed one transaction.
#include "controller/store/stored_state.h"
#include "protocol/api_methods.h"
#include "protocol/volume_methods.h"
#include "protocol/volume_name.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

using testing::HasSubstr;

// The volumes a, b and c are detached. No two of their records fit one transaction once they have a snapshot.
class GroupChangeTest : public ControllerTest {
 protected:
  void SetUp() override {
    start_cluster(12, 1);
    start_gateway("g0");
    for (const std::string& name : names) create_volume(name);
    set_roots('1');
  }

  wire::VolumeRecord locate_volume(const std::string& name) {
    wire::LocateVolumeRequest request;
    request.set_name(name);
    return call(kLocateVolume, request).value().volume();
  }
  void set_roots(char value) {
    for (const std::string& name : names) {
      const wire::VolumeRecord record = locate_volume(name);
      ASSERT_TRUE(move_volume(1, record.id(), 0, record.epoch(), 1));
      ASSERT_TRUE(move_volume(1, record.id(), 1, record.epoch() + 1, 0, std::string(300 * kKiB, value)));
    }
  }
  std::string list_root_values() {
    std::string values;
    for (const std::string& name : names) values += locate_volume(name).root().at(0);
    return values;
  }
  std::string list_snapshot_counts() {
    std::string counts;
    for (const std::string& name : names) counts += std::to_string(get_json("/v1/snapshots/" + name).size());
    return counts;
  }
  std::string read_stored_volume(uint32_t id) {
    return metadata.take_snapshot().entries.at(fmt::format("{}volume/{:016x}", kStateKeyPrefix, id)).value;
  }

  // Ends the term when the request has changed the record of a, and not that of c.
  void interrupt_request(const std::string& method, const std::string& path, const nlohmann::json& body) {
    const std::string first_record = read_stored_volume(1);
    const std::string last_record = read_stored_volume(3);
    wire::ApiRequest request;
    request.set_method(method);
    request.set_path(path);
    request.set_json(body.dump());
    request.set_request_id(kInterruptedRequestId);
    TaskScope sender(client_process);
    sender.spawn([&]() -> Task<> { (void)co_await leader_client.call(kApi, request); });
    ASSERT_TRUE(simulator.run_until([&] { return read_stored_volume(1) != first_record; }, 5s));
    ASSERT_TRUE(read_stored_volume(3) == last_record);
    sender.cancel_all();
    restart_controllers();
  }

  static constexpr uint64_t kInterruptedRequestId = 100;
  const std::vector<std::string> names = {"a", "b", "c"};
};

TEST_F(GroupChangeTest, InterruptedCreationIsUndoneAndCanBeRepeated) {
  interrupt_request("POST", "/v1/snapshots/a,b,c", {{"name", "s"}});
  EXPECT_EQ(list_snapshot_counts(), "000");
  ASSERT_TRUE(call_api("POST", "/v1/snapshots/a,b,c", {{"name", "s"}}, kInterruptedRequestId));
  restart_controllers();
  EXPECT_EQ(list_snapshot_counts(), "111");
  EXPECT_EQ(get_json("/v1/snapshots/b/s").at("group_size"), 3);
}

TEST_F(GroupChangeTest, InterruptedRollbackIsCompletedOnce) {
  ASSERT_TRUE(call_api("POST", "/v1/snapshots/a,b,c", {{"name", "s"}}, 1));
  set_roots('2');
  interrupt_request("POST", "/v1/snapshots/a,b,c/s/rollback", nlohmann::json::object());
  EXPECT_EQ(list_root_values(), "111");
  for (const std::string& name : names) EXPECT_EQ(locate_volume(name).rollback_count(), 1);
  EXPECT_EQ(get_json("/v1/audit").back().at("volumes"), nlohmann::json(names));
  set_roots('3');
  EXPECT_TRUE(call_api("POST", "/v1/snapshots/a,b,c/s/rollback", {}, kInterruptedRequestId));
  restart_controllers();
  EXPECT_EQ(list_root_values(), "333");
}

TEST_F(GroupChangeTest, InterruptedDeletionIsCompleted) {
  ASSERT_TRUE(call_api("POST", "/v1/snapshots/a,b,c", {{"name", "kept"}}, 1));
  for (const uint32_t id : {1, 2, 3}) {
    const uint32_t epoch = locate_volume(names[id - 1]).epoch();
    ASSERT_TRUE(move_volume(1, id, 0, epoch, 1));
    ASSERT_TRUE(move_volume(1, id, 1, epoch + 1, 0, "small"));
  }
  ASSERT_TRUE(call_api("POST", "/v1/snapshots/a,b,c", {{"name", "s"}}, 2));
  set_roots('2');
  interrupt_request("DELETE", "/v1/snapshots/a,b,c/s", nlohmann::json::object());
  EXPECT_EQ(list_snapshot_counts(), "111");
}

TEST_F(GroupChangeTest, RefusalForOneVolumeChangesNone) {
  ASSERT_TRUE(call_api("POST", "/v1/snapshots/c", {{"name", "s"}}, 1));
  const auto get_error = [&](const std::string& method, const std::string& path, const nlohmann::json& body = {}) {
    const auto reply = call_api(method, "/v1/snapshots/" + path, body);
    return reply ? "" : reply.error().message;
  };
  EXPECT_THAT(get_error("POST", "a,b,c", {{"name", "s"}}), HasSubstr("volume c already has a snapshot"));
  EXPECT_THAT(get_error("POST", "a,b,c", {{"name", "t"}}), HasSubstr("volume c would exceed"));
  EXPECT_THAT(get_error("POST", "a,b,d", {{"name", "t"}}), HasSubstr("volume \"d\" does not exist"));
  EXPECT_THAT(get_error("POST", "a,b,", {{"name", "t"}}), HasSubstr("volume \"\" does not exist"));
  EXPECT_THAT(get_error("POST", "a," + locate_volume("a").export_name(), {{"name", "t"}}), HasSubstr("volume a twice"));
  EXPECT_THAT(get_error("POST", std::string(kMaxGroupVolumeCount, ','), {{"name", "t"}}), HasSubstr("at most 32"));
  EXPECT_THAT(get_error("DELETE", "c,a/s"), HasSubstr("volume a has no snapshot"));
  EXPECT_THAT(get_error("POST", "c,a/s/clones", {{"name", "d"}}), HasSubstr("does not exist"));
  EXPECT_EQ(list_snapshot_counts(), "001");

  ASSERT_TRUE(call_api("POST", "/v1/snapshots/a,b", {{"name", "s"}}, 2));
  set_roots('2');
  EXPECT_THAT(get_error("POST", "a,b,c/s/rollback"), HasSubstr("a and c were not taken together"));
  ASSERT_TRUE(move_volume(1, 2, 0, locate_volume("b").epoch(), 1));
  EXPECT_FALSE(call_api("POST", "/v1/snapshots/a,b/s/rollback", {})) << "the owner of b does not release it";
  restart_controllers();
  EXPECT_EQ(list_root_values(), "222");
}

}  // namespace
}  // namespace strew
