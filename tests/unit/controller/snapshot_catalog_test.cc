#include "controller/volumes/snapshot_catalog.h"

#include "protocol/volume_methods.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

using testing::HasSubstr;

// Volume 1, "a", is detached at epoch 2 with the root "old", and has the snapshot "s" of that.
class SnapshotCatalogTest : public ControllerTest {
 protected:
  void SetUp() override {
    start_cluster(12, 1);
    start_gateway("g0");
    ASSERT_TRUE(move_volume(1, create_volume("a"), 0, 0, 1));
    ASSERT_TRUE(move_volume(1, 1, 1, 1, 0, "old"));
    ASSERT_TRUE(create_snapshot("s"));
  }

  Result<nlohmann::json> create_snapshot(const std::string& name, uint64_t request_id = 0) {
    return call_api("POST", "/v1/snapshots/a", {{"name", name}}, request_id);
  }
  Result<nlohmann::json> create_clone(const std::string& name) {
    return call_api("POST", "/v1/snapshots/a/s/clones", {{"name", name}});
  }
  wire::VolumeRecord get_record(const std::string& name) {
    wire::LocateVolumeRequest request;
    request.set_name(name);
    return call(kLocateVolume, request).value().volume();
  }
  // With a revision, it asks to replace the root of "s" by new_root.
  Result<wire::SyncSnapshotsResponse> sync_snapshots(uint32_t epoch, std::optional<uint64_t> revision = std::nullopt,
                                                     const std::string& new_root = "new") {
    wire::SyncSnapshotsRequest request;
    request.set_volume(1);
    request.set_journal(1);
    request.set_epoch(epoch);
    request.set_revision(revision.value_or(0));
    if (revision) request.add_replacements()->set_root(new_root);
    return call(kSyncSnapshots, request);
  }
};

TEST_F(SnapshotCatalogTest, InvalidNamesAndTooManySnapshotsAreRefused) {
  for (const std::string& name : std::vector<std::string>{"", "-a", "a/b", "é", std::string(65, 'a')}) {
    EXPECT_THAT(create_snapshot(name), has_error_code(ErrorCode::kInvalidArgument)) << name;
  }
  EXPECT_THAT(create_snapshot("s"), has_error_code(ErrorCode::kAlreadyExists));
  EXPECT_THAT(create_clone("a"), has_error_code(ErrorCode::kAlreadyExists));
  for (int count = 1; count < kMaxSnapshotCount; ++count) {
    ASSERT_TRUE(create_snapshot(fmt::format("s{}", count), /*request_id=*/count));
  }
  EXPECT_TRUE(create_snapshot("s1", /*request_id=*/1)) << "a repeated request succeeds";
  EXPECT_THAT(create_snapshot("more").error().message, HasSubstr("limit of 100 snapshots"));
}

TEST_F(SnapshotCatalogTest, RootsThatWouldNotFitInOneValueAreRefused) {
  ASSERT_TRUE(move_volume(1, 1, 0, 2, 1));
  ASSERT_TRUE(move_volume(1, 1, 1, 3, 0, std::string(256 * kKiB, 'x')));
  ASSERT_TRUE(create_snapshot("large"));
  EXPECT_THAT(create_snapshot("larger").error().message, HasSubstr("would exceed"));
}

TEST_F(SnapshotCatalogTest, RollbackToTheLargestRootFitsInOneValue) {
  ASSERT_TRUE(move_volume(1, 1, 0, 2, 1));
  const std::string root(kMaxCatalogRootBytes, 'x');
  ASSERT_TRUE(sync_snapshots(3, sync_snapshots(3).value().revision(), root));
  ASSERT_TRUE(move_volume(1, 1, 1, 3, 0, "later"));
  ASSERT_TRUE(call_api("POST", "/v1/snapshots/a/s/rollback", {}));
  EXPECT_TRUE(get_record("a").root() == root);
}

TEST_F(SnapshotCatalogTest, CloneKeepsTheRootOfItsDeletedSnapshotAlsoUnderANewLeader) {
  ASSERT_TRUE(create_clone("b"));
  EXPECT_EQ(get_record("b").root(), "old");
  EXPECT_GT(get_record("b").epoch(), get_record("a").epoch());
  restart_controllers();
  ASSERT_TRUE(move_volume(1, 1, 0, 2, 1));
  ASSERT_TRUE(call_api("DELETE", "/v1/snapshots/a/s"));
  ASSERT_TRUE(call_api("DELETE", "/v1/volumes/b"));
  restart_controllers();
  EXPECT_EQ(sync_snapshots(3, sync_snapshots(3).value().revision()).value().snapshots(0).root(), "old");
  ASSERT_TRUE(call_api("DELETE", "/v1/trash/b"));
  EXPECT_EQ(sync_snapshots(3).value().snapshots_size(), 0);
}

TEST_F(SnapshotCatalogTest, FormerOwnerGetsNoListing) {
  ASSERT_TRUE(move_volume(1, 1, 0, 2, 1));
  EXPECT_THAT(sync_snapshots(1), has_error_code(ErrorCode::kNotOwner));
  EXPECT_EQ(sync_snapshots(3).value().snapshots(0).root(), "old");
  start_gateway("g0");
  EXPECT_THAT(sync_snapshots(3), has_error_code(ErrorCode::kFenced));
}

TEST_F(SnapshotCatalogTest, RecovererListsSnapshotsButReplacesNoRoot) {
  ASSERT_TRUE(move_volume(1, 1, 0, 2, 1));
  start_gateway("g0");
  start_gateway("g1");
  wire::SyncSnapshotsRequest request;
  request.set_volume(1);
  request.set_epoch(4);
  request.set_journal(3);
  EXPECT_THAT(call(kSyncSnapshots, request), has_error_code(ErrorCode::kNotOwner));
  request.set_journal(2);
  const Result<wire::SyncSnapshotsResponse> listing = call(kSyncSnapshots, request);
  ASSERT_TRUE(listing);
  EXPECT_EQ(listing->snapshots(0).root(), "old");
  request.set_revision(listing->revision());
  request.add_replacements()->set_root("new");
  EXPECT_THAT(call(kSyncSnapshots, request), has_error_code(ErrorCode::kNotOwner));
}

TEST_F(SnapshotCatalogTest, RefusedReplacementCannotApplyLater) {
  ASSERT_TRUE(move_volume(1, 1, 0, 2, 1));
  ASSERT_TRUE(create_clone("b"));
  const uint64_t revision = sync_snapshots(3).value().revision();
  EXPECT_EQ(sync_snapshots(3, revision).value().snapshots(0).root(), "old") << "it has a clone";
  EXPECT_GT(sync_snapshots(3).value().revision(), revision);
  ASSERT_TRUE(call_api("DELETE", "/v1/volumes/b", {{"permanent", true}}));
  EXPECT_EQ(sync_snapshots(3, revision).value().snapshots(0).root(), "old");
  EXPECT_EQ(sync_snapshots(3, sync_snapshots(3).value().revision()).value().snapshots(0).root(), "new");
}

TEST_F(SnapshotCatalogTest, RepeatedRollbackDoesNotUndoLaterWrites) {
  ASSERT_TRUE(call_api("POST", "/v1/snapshots/a/s/rollback", {}, 7));
  ASSERT_TRUE(move_volume(1, 1, 0, 2, 1));
  ASSERT_TRUE(move_volume(1, 1, 1, 3, 0, "later"));
  ASSERT_TRUE(call_api("POST", "/v1/snapshots/a/s/rollback", {}, 7));
  EXPECT_EQ(get_record("a").root(), "later");
  ASSERT_TRUE(call_api("POST", "/v1/snapshots/a/s/rollback", {}, 8));
  EXPECT_EQ(get_record("a").root(), "old");
}

}  // namespace
}  // namespace strew
