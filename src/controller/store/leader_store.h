// The leader's write path to the metadata store, for one term.
//
// A component changes its memory and stages the matching changes in the same step, without suspending. Memory is thus
// ahead of the metadata store, and nothing read from it may leave the process before a later sync() has succeeded:
// build the reply or request, then sync(), then send it.
//
// Invariants:
// - Staged groups commit atomically and in order. If one cannot, the term ends and its memory is discarded, so no
//   caller has anything to undo.
// - Each transaction is conditional on the leader key's revision and rewrites that key. So it commits only in this
//   term, at most once, and never after a later transaction.
#pragma once

#include <google/protobuf/message_lite.h>

#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "controller/store/election.h"
#include "controller/store/stored_value.h"
#include "runtime/metadata_store.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace strew {

inline constexpr std::string_view kStateKeyPrefix = "strew/state/";

// Changes that commit together. Keys are relative to the cluster's prefix.
class ChangeGroup {
 public:
  // One operation and a little space of each transaction belong to the leader key.
  static constexpr size_t kMaxChangeCount = MetadataTransaction::kMaxOperationCount - 1;
  static constexpr size_t kMaxBytes = MetadataTransaction::kMaxBytes - 4 * kKiB;

  ChangeGroup& put(std::string_view key, const google::protobuf::MessageLite& value);
  ChangeGroup& erase(std::string_view key);

 private:
  friend class LeaderStore;

  std::vector<MetadataTransaction::Change> changes_;
  size_t size_bytes_ = 0;
};

// Returns prefix followed by 16 hexadecimal digits, so that keys sort by number.
std::string make_numbered_key(std::string_view prefix, uint64_t number);

class LeaderStore {
 public:
  LeaderStore(Runtime& runtime, MetadataStore& metadata, Leadership leadership);

  // Commits staged groups and renews the leadership. Returns the reason when the term has ended.
  Task<Error> run();

  // Returns the committed values under the prefix, in key order. Returns kCorrupt for an unknown format.
  template <typename Record>
  Task<Result<std::vector<Record>>> load(std::string prefix) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await metadata_.list(std::string(kStateKeyPrefix) + prefix));
    std::vector<Record> records(entries.size());
    for (size_t index = 0; index < entries.size(); ++index) {
      CO_RETURN_IF_ERROR(decode_stored_value(entries[index], records[index]));
      if (index % kRecordsPerYield == kRecordsPerYield - 1) co_await yield_to_io();
    }
    co_return records;
  }

  // Queues the group, which must be within ChangeGroup's limits. The last change to a key wins.
  void stage(ChangeGroup group);
  void stage_put(std::string_view key, const google::protobuf::MessageLite& value);
  void stage_erase(std::string_view key) { stage(std::move(ChangeGroup().erase(key))); }

  // Waits until all that is staged now has committed. Returns kNotLeader if the term ends first.
  Task<Result<>> sync();
  // As sync(), and also proves that this controller still led at some time after the call.
  Task<Result<>> confirm_leadership();

  // False while commits are so late that another controller may lead. No safety property depends on it.
  bool has_lease() const;
  uint64_t get_term() const { return leadership_.record.term(); }
  // Committed. Advances with each transaction that changes the control state.
  uint64_t get_control_version() const { return leadership_.record.control_version(); }

 private:
  static constexpr size_t kRecordsPerYield = 4096;

  std::vector<MetadataTransaction::Change> take_batch();
  Task<Result<>> commit_batch(std::vector<MetadataTransaction::Change> changes);

  Runtime& runtime_;
  MetadataStore& metadata_;
  Leadership leadership_;
  std::deque<ChangeGroup> queue_;
  uint64_t staged_count_ = 0;
  uint64_t committed_count_ = 0;
  bool has_ended_ = false;
  Condition group_staged_;
  Condition batch_committed_;
};

}  // namespace strew
