// Runs the store against real etcd processes, and against a mock for a connection that breaks at a chosen moment.
#include "runtime/linux/etcd_store.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <list>

#include "runtime/linux/http_client.h"
#include "runtime/stream.h"
#include "tests/unit/runtime/linux/linux_fixture.h"

namespace strew {
namespace {

struct EtcdMember {
  ~EtcdMember() { kill(); }
  void kill() {
    if (pid == 0) return;
    ::kill(pid, SIGKILL);
    ::waitpid(std::exchange(pid, 0), nullptr, 0);
  }

  ReservedPort client_port;
  ReservedPort peer_port;
  pid_t pid = 0;
};

class EtcdStoreTest : public LinuxTest {
 protected:
  void start_members(size_t member_count) {
    members.resize(member_count);
    std::string peers;
    for (const EtcdMember& member : members) {
      peers +=
          fmt::format("{}{}={}", peers.empty() ? "" : ",", member.peer_port.get_address(), member.peer_port.get_url());
      settings.endpoints.push_back(member.client_port.get_url());
    }
    for (EtcdMember& member : members) {
      const std::string command = fmt::format(
          "exec etcd --name={0} --data-dir={1} --listen-client-urls={2} --advertise-client-urls={2} "
          "--listen-peer-urls={3} --initial-advertise-peer-urls={3} --initial-cluster={4} --heartbeat-interval=30 "
          "--election-timeout=300 2>/dev/null",
          member.peer_port.get_address(), memory_directory.get_path(member.peer_port.get_address()),
          member.client_port.get_url(), member.peer_port.get_url(), peers);
      member.pid = ::fork();
      if (member.pid != 0) continue;
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      ::execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
      ::_exit(EXIT_FAILURE);
    }
    store.emplace(*runtime, settings);
    ASSERT_TRUE(retry_until_success([&] { return store->list("x"); }));
  }

  bool retry_until_success(const auto& create_task) {
    for (const TimePoint deadline = runtime->now() + 30s; runtime->now() < deadline; run_for(20ms)) {
      if (run(create_task())) return true;
    }
    return false;
  }

  Task<Result<int64_t>> put(std::string key, std::string value) {
    return store->commit({.changes = {{std::move(key), std::move(value)}}});
  }

  TemporaryDirectory memory_directory{"/dev/shm"};
  std::list<EtcdMember> members;
  EtcdSettings settings;
  std::optional<EtcdStore> store;
};

TEST_F(EtcdStoreTest, FailedPreconditionChangesNothing) {
  start_members(1);
  const int64_t revision = get_value(run(store->commit({{{"a", 0}}, {{"a", "1"}, {"b", ""}}})));
  EXPECT_TRUE(has_error(run(store->commit({{{"a", 0}}, {{"a", "2"}}})), ErrorCode::kConflict));
  EXPECT_TRUE(has_error(run(store->commit({{{"a", revision - 1}}, {{"a", "2"}}})), ErrorCode::kConflict));
  EXPECT_THAT(get_value(run(store->list(""))),
              testing::ElementsAre(testing::FieldsAre("a", "1", revision), testing::FieldsAre("b", "", revision)));
  EXPECT_GT(get_value(run(store->commit({{{"a", revision}}, {{"a", std::nullopt}}}))), revision);
  EXPECT_THAT(get_value(run(store->list("a"))), testing::IsEmpty());
}

TEST_F(EtcdStoreTest, PreconditionWithAValueNeedsThatValue) {
  start_members(1);
  const int64_t revision = get_value(run(put("a", "1")));
  EXPECT_TRUE(has_error(run(store->commit({{{"a", revision, "0"}}, {{"a", "2"}}})), ErrorCode::kConflict));
  EXPECT_TRUE(run(store->commit({{{"a", revision, "1"}}, {{"a", "2"}}})));
}

TEST_F(EtcdStoreTest, ListsBinaryKeysOfOnePrefixOnly) {
  start_members(1);
  const std::string key("p\xff\0\xff", 4);
  for (const std::string& other_key : {key, std::string("p\xfe"), std::string("q")})
    ASSERT_TRUE(run(put(other_key, key)));
  EXPECT_THAT(get_value(run(store->list("p\xff"))), testing::ElementsAre(testing::FieldsAre(key, key, testing::_)));
}

TEST_F(EtcdStoreTest, PagesOfAListShowOneRevisionWhileKeysChange) {
  settings.first_page_entry_count = settings.page_entry_count = 3;
  start_members(1);
  MetadataTransaction transaction;
  for (size_t index = 0; index < MetadataTransaction::kMaxOperationCount; ++index) {
    transaction.changes.push_back({fmt::format("k{:03}", index), "value"});
  }
  ASSERT_TRUE(run(store->commit(transaction)));
  TaskScope scope(*runtime);
  scope.spawn([&]() -> Task<> {
    while (co_await store->commit(transaction)) {
    }
  });
  const std::vector<MetadataEntry> entries = get_value(run(store->list("k")));
  ASSERT_EQ(entries.size(), transaction.changes.size());
  EXPECT_THAT(entries, testing::Each(testing::Field(&MetadataEntry::revision, entries.front().revision)));
}

TEST_F(EtcdStoreTest, LargestTransactionCommitsAtOneRevisionOrNotAtAll) {
  start_members(1);
  const int64_t revision = get_value(run(put("k-deleted", "value")));
  MetadataTransaction transaction{.preconditions = {{"k-deleted", revision + 1}}};
  const std::string value(MetadataTransaction::kMaxBytes / store->get_max_change_count() - 8, 'v');
  while (transaction.changes.size() + 1 < store->get_max_change_count()) {
    transaction.changes.push_back({fmt::format("k{:04}", transaction.changes.size()), value});
  }
  transaction.changes.push_back({.key = "k-deleted"});
  ASSERT_GT(transaction.changes.size(), MetadataTransaction::kMaxOperationCount);
  EXPECT_TRUE(has_error(run(store->commit(transaction)), ErrorCode::kConflict));
  EXPECT_EQ(get_value(run(store->list("k"))).size(), 1);

  transaction.preconditions.front().revision = revision;
  EXPECT_EQ(get_value(run(store->commit(transaction))), revision + 1);
  const std::vector<MetadataEntry> entries = get_value(run(store->list("k")));
  EXPECT_EQ(entries.size(), transaction.changes.size() - 1);
  EXPECT_THAT(entries, testing::Each(testing::FieldsAre(testing::_, value, revision + 1)));
}

TEST_F(EtcdStoreTest, ListOfSmallAndLargeDirectoriesHasEachKeyOnceAndInOrder) {
  start_members(1);
  std::vector<std::string> keys;
  for (size_t directory_index = 0; const size_t key_count : {1, 3, 700, 64, 65, 2, 130, 1}) {
    for (size_t index = 0; index < key_count; ++index)
      keys.push_back(fmt::format("k/{}/{:03}", directory_index, index));
    ++directory_index;
  }
  for (MetadataTransaction transaction; const std::string& key : keys) {
    transaction.changes.push_back({key, key});
    if (transaction.changes.size() < MetadataTransaction::kMaxOperationCount && key != keys.back()) continue;
    ASSERT_TRUE(run(store->commit(std::exchange(transaction, {}))));
  }
  std::vector<std::string> values;
  for (const MetadataEntry& entry : get_value(run(store->list("k/")))) values.push_back(entry.value);
  EXPECT_EQ(values, keys);
}

TEST_F(EtcdStoreTest, LargeValuesAfterSmallOnesAreListedInResponsesOfBoundedSize) {
  settings.page_bytes = 128 * kKiB;
  settings.max_response_bytes = 512 * kKiB;
  start_members(1);
  for (size_t batch_index = 0; batch_index < 12; ++batch_index) {
    MetadataTransaction transaction;
    for (size_t index = 0; index < 20; ++index) {
      transaction.changes.push_back(
          {fmt::format("k{:02}-{:02}", batch_index, index), std::string(batch_index < 6 ? 1 : 35 * kKiB, 'v')});
    }
    ASSERT_TRUE(run(store->commit(transaction)));
  }
  EXPECT_THAT(get_value(run(store->list("k"))), testing::SizeIs(240));
  ASSERT_TRUE(run(put("z", std::string(settings.max_response_bytes, 'v'))));
  EXPECT_TRUE(has_error(run(store->list("z")), ErrorCode::kNoSpace));
}

TEST_F(EtcdStoreTest, ReadSkipsAbsentKeysAndSplitsLargeResponses) {
  settings.max_response_bytes = 256 * kKiB;
  start_members(1);
  MetadataTransaction transaction;
  for (const char key : {'a', 'b', 'c', 'e', 'f'}) transaction.changes.push_back({{key}, std::string(100 * kKiB, key)});
  ASSERT_TRUE(run(store->commit(transaction)));
  std::string keys;
  for (const MetadataEntry& entry : get_value(run(store->read({"f", "a", "c", "d", "e"})))) {
    EXPECT_EQ(entry.value, std::string(100 * kKiB, entry.key.front()));
    keys += entry.key;
  }
  EXPECT_EQ(keys, "face");
}

TEST_F(EtcdStoreTest, StoresAndListsTransactionsOfTheMaximumSize) {
  start_members(1);
  const std::string value(MetadataTransaction::kMaxBytes, 'v');
  for (int index = 0; index < 6; ++index) ASSERT_TRUE(run(put(std::to_string(index), value)));
  EXPECT_THAT(get_value(run(store->list(""))), testing::SizeIs(6));
  EXPECT_TRUE(has_error(run(store->commit({.changes = {{"a", "1"}, {"a", "2"}}})), ErrorCode::kInvalidArgument));
}

TEST_F(EtcdStoreTest, CompactsOldRevisions) {
  settings.compaction_interval_bytes = 1;
  start_members(1);
  for (int count = 0; count < 10'000 && !runtime->get_event_counts().contains("etcd.compacted"); ++count) {
    ASSERT_TRUE(run(put("a", "1")));
  }
  const HttpRequest request{
      .method = "POST", .url = settings.endpoints[0] + "/v3/kv/range", .body = R"({"key":"YQ==","revision":"1"})"};
  EXPECT_THAT(get_value(HttpClient().send(request)).body, testing::HasSubstr("compacted"));
}

TEST_F(EtcdStoreTest, CompactsLongBeforeItsFirstIntervalEnds) {
  settings.compaction_interval_bytes = kMiB;
  start_members(1);
  for (int count = 0; count < 300 && !runtime->get_event_counts().contains("etcd.compacted"); ++count) {
    ASSERT_TRUE(run(put("a", std::string(kKiB, 'x'))));
  }
  EXPECT_TRUE(runtime->get_event_counts().contains("etcd.compacted"));
}

TEST_F(EtcdStoreTest, SurvivesTheLossOfOneMemberAndRefusesWithoutQuorum) {
  start_members(3);
  ASSERT_TRUE(retry_until_success([&] { return put("a", "1"); }));
  members.front().kill();
  ASSERT_TRUE(retry_until_success([&] { return put("b", "2"); }));
  EXPECT_THAT(get_value(run(store->list(""))), testing::SizeIs(2));
  members.back().kill();
  const Result<int64_t> result = run(put("c", "3"));
  EXPECT_TRUE(has_error(result, ErrorCode::kUnavailable) || has_error(result, ErrorCode::kTimeout));
}

// The second request arrives on a reused connection, which then closes. libcurl's default is to repeat it.
TEST_F(EtcdStoreTest, CommitWithAnUnknownOutcomeIsNotRepeated) {
  const ReservedPort port;
  const auto listener = get_value(runtime->listen(port.get_address()));
  size_t request_count = 0;
  TaskScope scope(*runtime);
  scope.spawn([&]() -> Task<> {
    const std::string body = R"({"header":{"revision":"2"},"succeeded":true})";
    const std::string response = fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
    while (true) {
      const auto socket = get_value(co_await listener->accept());
      StreamReader reader(*socket);
      while (co_await reader.fill(reader.get_buffered().size() + 1)) {
        if (!to_string_view(reader.get_buffered()).ends_with("]}")) continue;
        reader.consume(reader.get_buffered().size());
        if (++request_count == 2) break;
        EXPECT_TRUE(co_await socket->send({Buffer::copy_from(to_bytes(response))}));
      }
    }
  });
  const ReservedPort closed_port;
  store.emplace(*runtime, EtcdSettings{.endpoints = {closed_port.get_url(), port.get_url(), port.get_url()}});
  EXPECT_TRUE(run(put("a", "1")));
  EXPECT_TRUE(has_error(run(put("a", "2")), ErrorCode::kUnavailable));
  EXPECT_EQ(request_count, 2);
}

}  // namespace
}  // namespace strew
