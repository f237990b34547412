// A data key is durable before any caller has it, and no sequence of losses replaces or removes it.
#include "protocol/data_key_client.h"
#include "protocol/data_key_store.h"
#include "protocol/key_methods.h"
#include "tests/unit/controller/test_cluster.h"

namespace strew {
namespace {

class DataKeyTest : public ControllerTest {
 protected:
  DataKeyTest() { EXPECT_TRUE(caller_store.add_wrapping_key(caller_key)); }

  // Returns the secrets of the reply.
  Result<std::vector<Secret>> sync_keys(const std::vector<DataKeyCopy>& copies = {}) {
    wire::SyncDataKeysRequest request;
    request.set_wrapping_key_id(caller_key.id);
    for (const DataKeyCopy& copy : copies) *request.add_copies() = caller_key.wrap_key(copy.key, copy.cluster_id);
    ASSIGN_OR_RETURN(const wire::SyncDataKeysResponse reply, call(kSyncDataKeys, request));
    std::vector<Secret> secrets;
    for (const wire::WrappedDataKey& wrapped : reply.keys()) {
      ASSIGN_OR_RETURN(const DataKey key, caller_store.unwrap_key(wrapped));
      secrets.push_back(key.secret);
    }
    return secrets;
  }
  DataKeyCopy make_copy(uint8_t value) { return {DataKey(Secret{value}), nodes.front().reply->cluster_id()}; }

  const WrappingKey caller_key = WrappingKey::derive_from(ClusterKey().fixed_key);
  DataKeyStore caller_store;
};

TEST_F(DataKeyTest, KeyIsCreatedOnceAndOutlivesItsLeader) {
  start_cluster();
  const std::vector<Secret> secrets = sync_keys().value();
  ASSERT_EQ(secrets.size(), 1);
  restart_controllers();
  EXPECT_EQ(sync_keys().value(), secrets);
  EXPECT_EQ(count_events("data_key_created"), 1);
}

TEST_F(DataKeyTest, LostRevocationIsRestoredOnlyByAHolderOfTheClusterKey) {
  start_cluster();
  wire::SyncDataKeysRequest request;
  request.set_wrapping_key_id(caller_key.id);
  request.add_revoked_gateway_key_ids(7);
  const Secret cluster_key = ClusterKey().fixed_key;
  request.set_revocation_signature(sign_revocations(derive_gateway_key(cluster_key, GatewayKeyId{8}), request));
  EXPECT_THAT(call(kSyncDataKeys, request).value().revoked_gateway_key_ids(), testing::IsEmpty());
  request.set_revocation_signature(sign_revocations(cluster_key, request));
  for (int count = 0; count < 2; ++count)
    EXPECT_THAT(call(kSyncDataKeys, request).value().revoked_gateway_key_ids(), testing::ElementsAre(7));
  restart_controllers();
  request.clear_revoked_gateway_key_ids();
  EXPECT_THAT(call(kSyncDataKeys, request).value().revoked_gateway_key_ids(), testing::ElementsAre(7));
}

TEST_F(DataKeyTest, KeyIsWithheldUntilAWriteQuorumOfHoldersHasIt) {
  start_cluster(12, 1);
  simulator.run_for(2s);
  for (size_t index = 4; index < nodes.size(); ++index) nodes[index].process->pause();
  EXPECT_THAT(sync_keys(), has_error_code(ErrorCode::kUnavailable));
  EXPECT_EQ(count_events("data_key_created"), 1);
  for (size_t index = 4; index < nodes.size(); ++index) nodes[index].process->resume();
  simulator.run_for(2s);
  EXPECT_EQ(sync_keys().value().size(), 1);
  EXPECT_EQ(count_events("data_key_created"), 1);
}

TEST_F(DataKeyTest, StateWithoutAKeyAdoptsTheCallersInsteadOfCreatingOne) {
  start_cluster();
  simulator.run_for(1s);
  const DataKeyCopy foreign_copy{DataKey(Secret{9}), "another cluster"};
  EXPECT_EQ(sync_keys({foreign_copy, make_copy(1)}).value(), std::vector{Secret{1}});
  EXPECT_EQ(count_events("data_key_created"), 0);
}

TEST_F(DataKeyTest, ReturnedKeyJoinsTheCurrentOneAndChangesTheDigest) {
  start_cluster();
  const Secret current_secret = sync_keys().value().at(0);
  simulator.run_for(1s);
  const uint64_t digest = nodes.front().reply->data_key_digest();
  ASSERT_TRUE(sync_keys({make_copy(1)}));
  restart_controllers();
  EXPECT_EQ(sync_keys().value(), (std::vector{current_secret, Secret{1}}));
  simulator.run_for(1s);
  EXPECT_NE(nodes.front().reply->data_key_digest(), digest);
}

TEST(DataKeyStoreTest, FileKeepsItsKeysAndEachDamagedDigitOfACopyIsDetected) {
  std::string file;
  DataKeyStore store([&](const std::string& text) {
    file = text;
    return Result<>();
  });
  const WrappingKey wrapping_key = WrappingKey::derive_from(Secret{1});
  ASSERT_TRUE(store.add_wrapping_key(wrapping_key));
  ASSERT_TRUE(store.add_copy(wrapping_key.wrap_key(DataKey(Secret{2}), "cluster")));
  DataKeyStore reopened;
  ASSERT_TRUE(reopened.load_file(file));
  EXPECT_EQ(reopened.list_copies().at(0).key.secret, Secret{2});
  for (size_t index = 0; index < file.size(); ++index) {
    std::string damaged = file;
    damaged[index] = damaged[index] == '0' ? '1' : '0';
    EXPECT_THAT(DataKeyStore().load_file(damaged), has_error_code(ErrorCode::kCorrupt)) << index;
  }
}

TEST(DataKeyStoreTest, WrappingKeyIsUnusableIfItsFileCannotBeWritten) {
  DataKeyStore store([](const std::string&) -> Result<> { return make_error(ErrorCode::kIo, "read-only"); });
  const WrappingKey wrapping_key = WrappingKey::derive_from(Secret{1});
  EXPECT_THAT(store.add_wrapping_key(wrapping_key), has_error_code(ErrorCode::kIo));
  EXPECT_THAT(store.get_wrapping_key(wrapping_key.id), has_error_code(ErrorCode::kNotFound));
}

}  // namespace
}  // namespace strew
