// The leader's control state and its write path to the metadata store, for one term.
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
// - sync() succeeds only when a write quorum of the holders has the changes too, unless the state names no holders.
// - No group commits, and no sync() succeeds, before start_commits() or after declare_outdated().
#pragma once

#include <absl/functional/function_ref.h>
#include <google/protobuf/message_lite.h>

#include <deque>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "controller/store/election.h"
#include "controller/store/stored_state.h"
#include "controller/store/stored_value.h"
#include "runtime/metadata_store.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace strew {

// For requests: below the callers' timeouts, so that they do not accumulate while too few holders answer.
inline constexpr Duration kHolderQuorumTimeout = 1500ms;

// Changes that commit together. Keys are relative to the cluster's prefix.
class ChangeGroup {
 public:
  // These operations and a little space of each transaction belong to the leader key and the history.
  static constexpr size_t kReservedChangeCount = 2;
  static constexpr size_t kMaxChangeCount = MetadataTransaction::kMaxOperationCount - kReservedChangeCount;
  static constexpr size_t kMaxBytes = MetadataTransaction::kMaxBytes - 4 * kKiB;

  ChangeGroup& put(std::string_view key, const google::protobuf::MessageLite& value);
  ChangeGroup& erase(std::string_view key);

 private:
  friend class LeaderStore;

  ChangeGroup& add_change(MetadataTransaction::Change change);

  std::vector<MetadataTransaction::Change> changes_;
  size_t size_bytes_ = 0;
  bool is_merge_ = false;  // It has one change, whose value is merged into the previous one.
  bool is_joined_to_next_ = false;
};

// Returns prefix followed by 16 hexadecimal digits, so that keys sort by number.
std::string make_numbered_key(std::string_view prefix, uint64_t number);

class LeaderStore {
 public:
  LeaderStore(Runtime& runtime, MetadataStore& metadata, Leadership leadership);

  // Commits staged groups and renews the leadership. Returns the reason when the term has ended.
  Task<Error> run();
  // Reads the state, which precedes every use of it. A state that is not intact makes the store outdated.
  Task<Result<>> open();
  // As open(), with the state that the metadata store has held since this term began.
  Task<Result<>> open(StoredState state);
  // Commits the term's first version, and from then on what is staged.
  void start_commits();

  // Returns the committed values under the prefix, in key order. Precondition: none of them is being changed.
  template <typename Record>
  Task<Result<std::vector<Record>>> load(std::string prefix) {
    return decode_records<Record>(state_.image, std::move(prefix));
  }

  // Queues the group, which must be within ChangeGroup's limits. The last change to a key wins.
  void stage(ChangeGroup group);
  void stage_put(std::string_view key, const google::protobuf::MessageLite& value);
  // Merges value into the key's message, as MergeFrom does. The result must stay far below ChangeGroup::kMaxBytes.
  void stage_merge(std::string_view key, const google::protobuf::MessageLite& value);
  void stage_erase(std::string_view key) { stage(std::move(ChangeGroup().erase(key))); }
  // Calls function, which does not suspend. The groups that it stages commit together if they fit one transaction.
  Result<> stage_together(absl::FunctionRef<Result<>()> function);

  // Waits until all that is staged now is committed and copied. Returns kNotLeader if the term ends first, and
  // kUnavailable if the store is outdated or has waited for holders for longer than holder_timeout.
  Task<Result<>> sync(std::optional<Duration> holder_timeout = std::nullopt);
  // As sync(), and also proves that this controller still led at some time after the call.
  Task<Result<>> confirm_leadership(std::optional<Duration> holder_timeout = std::nullopt);
  // Proves only that the metadata store still named this controller at some time after the call.
  Task<Result<>> confirm_election();

  // Records evidence that the metadata store lacks changes that were committed.
  void declare_outdated(std::string_view evidence);
  // Returns kUnavailable, with the evidence and the remedy, once the store is outdated.
  Result<> check_current() const { return currency_; }
  // Ends this term, and makes the next one higher than term.
  void skip_terms(uint64_t term);
  // Returns whether an earlier term has seen the recovery's fence. If not, it records the fence and ends this term.
  bool record_recovery_fence(const wire::ControlWriter& fence);
  // Makes the metadata store hold image, the state at source, as the first version of an epoch. It ends the term.
  // Precondition: start_commits() was not called.
  Task<Result<>> replace_state(const StateImage& image, const wire::ControlPosition& source, uint64_t first_term);

  // For the replicator. A round is confirmed by the holders that accept this leader after it was requested.
  Condition& get_copy_condition() { return copy_requested_; }
  uint64_t get_requested_round() const { return requested_round_; }
  void record_copies(uint64_t version, uint64_t round);

  // False while commits are so late that another controller may lead. No safety property depends on it.
  bool has_lease() const;
  uint64_t get_term() const { return term_; }
  bool is_state_intact() const { return is_intact_; }
  // These four are committed in the metadata store. The version advances with each term and each change.
  const StoredState& get_state() const { return state_; }
  const wire::ControlHolders& get_holders() const { return holders_; }
  wire::ControlPosition get_position() const { return get_control_position(leadership_.record); }
  uint64_t get_control_version() const { return leadership_.record.control_version(); }
  // The highest version that survives the loss of the metadata store.
  uint64_t get_copied_version() const { return copied_version_; }

 private:
  using Changes = std::vector<MetadataTransaction::Change>;

  size_t get_max_batch_change_count() const {
    return metadata_.get_max_change_count() - ChangeGroup::kReservedChangeCount;
  }
  bool can_take_joined_groups(const std::deque<ChangeGroup>& groups, size_t change_count, size_t size_bytes) const;
  Changes take_batch(std::deque<ChangeGroup>& groups) const;
  bool has_committable_group() const { return are_commits_started_ && currency_ && !queue_.empty(); }
  Result<> check_term() const;
  uint64_t request_round();
  Task<Result<>> wait_for_copies(uint64_t round, std::optional<Duration> holder_timeout);
  Task<Result<>> commit_next_version();
  Task<Result<>> renew_leadership();
  Task<Result<>> commit_transaction(stored::Leader record, Changes changes);

  Runtime& runtime_;
  MetadataStore& metadata_;
  Leadership leadership_;
  const uint64_t term_;
  StoredState state_;
  wire::ControlHolders holders_;
  Result<> currency_;
  std::deque<ChangeGroup> queue_;
  uint64_t staged_count_ = 0;
  uint64_t committed_count_ = 0;
  uint64_t copied_version_ = 0;
  uint64_t requested_round_ = 0;
  uint64_t committed_round_ = 0;
  uint64_t confirmed_round_ = 0;
  uint64_t skipped_term_ = 0;
  std::set<uint64_t> new_fence_ids_;
  bool is_intact_ = false;
  bool are_commits_started_ = false;
  bool is_outdated_state_logged_ = false;
  bool has_ended_ = false;
  Semaphore transaction_mutex_{1};
  Condition commit_requested_;
  Condition copy_requested_;
  Condition progress_made_;
};

}  // namespace strew
