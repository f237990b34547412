#include "controller/store/leader_store.h"

#include "controller/store/version_1_check.h"

#include <map>

namespace strew {
namespace {

// Longer than a failover of etcd, so that one does not cost a reload of the control state.
constexpr Duration kCommitTimeout = 6s;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

ChangeGroup& ChangeGroup::put(std::string_view key, const google::protobuf::MessageLite& value) {
  return add_change({make_state_key(key), encode_stored_value(value)});
}

ChangeGroup& ChangeGroup::erase(std::string_view key) { return add_change({.key = make_state_key(key)}); }

// The history entry repeats the key.
ChangeGroup& ChangeGroup::add_change(MetadataTransaction::Change change) {
  size_bytes_ += 2 * change.key.size() + (change.value ? change.value->size() : 0);
  changes_.push_back(std::move(change));
  return *this;
}

std::string make_numbered_key(std::string_view prefix, uint64_t number) {
  return fmt::format("{}{:016x}", prefix, number);
}

LeaderStore::LeaderStore(Runtime& runtime, MetadataStore& metadata, Leadership leadership)
    : runtime_(runtime), metadata_(metadata), leadership_(std::move(leadership)), term_(leadership_.record.term()) {
  stage({});  // Every sync() waits for the term's first version, which completes the copying of all earlier ones.
}

Task<Result<>> LeaderStore::open() {
  CO_ASSIGN_OR_RETURN(StoredState state, co_await read_stored_state(metadata_));
  co_return co_await open(std::move(state));
}

Task<Result<>> LeaderStore::open(StoredState state) {
  state_ = std::move(state);
  holders_ = read_holders(state_.image);
  const Result<> integrity = check_state_integrity(leadership_.record, state_.image);
  is_intact_ = integrity.has_value();
  if (!is_intact_) declare_outdated(integrity.error().message);
  // Such a state stays intact, so that a forced recovery accepts it.
  if (leadership_.record.state_term() == 0) {
    if (const Result<> checked = check_version_1_state(state_.image); !checked)
      declare_outdated(checked.error().message);
  }
  // The state belongs to this term's leader key only if no other leader has written meanwhile.
  co_return co_await confirm_election();
}

Task<Error> LeaderStore::run() {
  for (;;) {
    if (!has_committable_group() && committed_round_ == requested_round_) {
      co_await commit_requested_.wait(leadership_.renewed_at + kRenewalInterval);
    }
    co_await defer_until_idle();
    const Semaphore::Permit lock = co_await transaction_mutex_.acquire();
    const uint64_t round = requested_round_;
    Task<Result<>> commit = has_committable_group() && skipped_term_ == 0 ? commit_next_version() : renew_leadership();
    const Result<> result = co_await commit;
    progress_made_.notify_all();
    if (!result) {
      has_ended_ = true;
      co_return result.error();
    }
    committed_round_ = round;
    if (holders_.disks().empty()) record_copies(get_control_version(), round);
  }
}

void LeaderStore::start_commits() {
  are_commits_started_ = true;
  commit_requested_.notify_all();
}

void LeaderStore::stage(ChangeGroup group) {
  STREW_CHECK(group.changes_.size() <= ChangeGroup::kMaxChangeCount && group.size_bytes_ <= ChangeGroup::kMaxBytes);
  queue_.push_back(std::move(group));
  ++staged_count_;
  commit_requested_.notify_all();
}

void LeaderStore::stage_put(std::string_view key, const google::protobuf::MessageLite& value) {
  stage(std::move(ChangeGroup().put(key, value)));
}

void LeaderStore::stage_merge(std::string_view key, const google::protobuf::MessageLite& value) {
  ChangeGroup group;
  group.put(key, value).is_merge_ = true;
  stage(std::move(group));
}

Result<> LeaderStore::stage_together(absl::FunctionRef<Result<>()> function) {
  const size_t first_index = queue_.size();
  Result<> result = function();
  for (size_t index = first_index; index + 1 < queue_.size(); ++index) queue_[index].is_joined_to_next_ = true;
  return result;
}

Task<Result<>> LeaderStore::sync(std::optional<Duration> holder_timeout) { return wait_for_copies(0, holder_timeout); }

Task<Result<>> LeaderStore::confirm_leadership(std::optional<Duration> holder_timeout) {
  co_return co_await wait_for_copies(request_round(), holder_timeout);
}

Task<Result<>> LeaderStore::confirm_election() {
  for (const uint64_t round = request_round(); committed_round_ < round && !has_ended_;) co_await progress_made_.wait();
  co_return check_term();
}

uint64_t LeaderStore::request_round() {
  commit_requested_.notify_all();
  copy_requested_.notify_all();
  return ++requested_round_;
}

Task<Result<>> LeaderStore::wait_for_copies(uint64_t round, std::optional<Duration> holder_timeout) {
  const uint64_t required_count = staged_count_;
  const auto make_deadline = [&] { return holder_timeout ? runtime_.now() + *holder_timeout : kNoDeadline; };
  std::optional<uint64_t> required_version;
  for (TimePoint deadline = make_deadline();;) {
    CO_RETURN_IF_ERROR(check_term());
    CO_RETURN_IF_ERROR(check_current());
    if (!required_version && committed_count_ >= required_count && committed_round_ >= round) {
      required_version = get_control_version();
      deadline = make_deadline();
    }
    if (required_version && copied_version_ >= *required_version && confirmed_round_ >= round) co_return {};
    const bool waits_for_holders = required_version || !are_commits_started_;
    if (waits_for_holders && runtime_.now() >= deadline) {
      co_return make_error(ErrorCode::kUnavailable, "too few holders of the control state answer in term {}", term_);
    }
    co_await progress_made_.wait(waits_for_holders ? deadline : kNoDeadline);
  }
}

void LeaderStore::record_copies(uint64_t version, uint64_t round) {
  if (version <= copied_version_ && round <= confirmed_round_) return;
  copied_version_ = std::max(copied_version_, version);
  confirmed_round_ = std::max(confirmed_round_, round);
  progress_made_.notify_all();
}

void LeaderStore::declare_outdated(std::string_view evidence) {
  if (!currency_) return;
  currency_ =
      make_error(ErrorCode::kUnavailable,
                 "etcd has lost committed writes, so nothing is changed until you run `strew recover`: {}", evidence);
  progress_made_.notify_all();
  request_round();
}

void LeaderStore::skip_terms(uint64_t term) {
  skipped_term_ = std::max(skipped_term_, term);
  request_round();
}

bool LeaderStore::record_recovery_fence(const wire::ControlWriter& fence) {
  const bool is_stored = std::ranges::count(leadership_.record.seen_fence_ids(), fence.id()) != 0;
  if (is_stored && !new_fence_ids_.contains(fence.id())) return true;
  new_fence_ids_.insert(fence.id());
  skip_terms(fence.max_fenced_term());
  return false;
}

Result<> LeaderStore::check_term() const {
  if (has_ended_) return make_error(ErrorCode::kNotLeader, "term {} has ended", term_);
  return {};
}

bool LeaderStore::has_lease() const { return !has_ended_ && runtime_.now() < leadership_.renewed_at + kLeaderTimeout; }

// Whether the first group and those that are joined to it fit a batch that already has change_count and size_bytes.
bool LeaderStore::can_take_joined_groups(const std::deque<ChangeGroup>& groups, size_t change_count,
                                         size_t size_bytes) const {
  for (const ChangeGroup& group : groups) {
    const std::string* base = group.is_merge_ ? state_.image.find_value(group.changes_.front().key) : nullptr;
    change_count += group.changes_.size();
    size_bytes += group.size_bytes_ + (base != nullptr ? base->size() : 0);
    if (!group.is_joined_to_next_) break;
  }
  return change_count <= get_max_batch_change_count() && size_bytes <= ChangeGroup::kMaxBytes;
}

LeaderStore::Changes LeaderStore::take_batch(std::deque<ChangeGroup>& groups) const {
  std::map<std::string, std::optional<std::string>> values;
  size_t size_bytes = 0;
  for (bool is_joined = false; !groups.empty(); groups.pop_front()) {
    ChangeGroup& group = groups.front();
    const bool starts_join = !std::exchange(is_joined, group.is_joined_to_next_) && group.is_joined_to_next_;
    if (starts_join && !values.empty() && !can_take_joined_groups(groups, values.size(), size_bytes)) break;
    if (values.size() + group.changes_.size() > get_max_batch_change_count()) break;
    const bool needs_base = group.is_merge_ && !values.contains(group.changes_.front().key);
    const std::string* base = needs_base ? state_.image.find_value(group.changes_.front().key) : nullptr;
    size_bytes += group.size_bytes_ + (base != nullptr ? base->size() : 0);
    if (size_bytes > ChangeGroup::kMaxBytes) break;
    for (MetadataTransaction::Change& change : group.changes_) {
      std::optional<std::string>& value = values[change.key];
      if (base != nullptr) value = *base;
      if (group.is_merge_ && value) {
        merge_stored_value(*value, *change.value);
      } else {
        value = std::move(change.value);
      }
    }
  }
  Changes changes;
  changes.reserve(values.size());
  for (auto& [key, value] : values) changes.push_back({key, std::move(value)});
  return changes;
}

Task<Result<>> LeaderStore::commit_next_version() {
  Changes changes = take_batch(queue_);
  const uint64_t taken_count = staged_count_ - queue_.size();
  stored::HistoryEntry entry;
  uint64_t digest = state_.image.get_digest();
  for (const auto& [key, value] : changes) {
    entry.add_keys(key);
    digest += state_.image.compute_digest_change(key, value);
  }
  *entry.mutable_previous_position() = get_position();
  entry.mutable_position()->set_term(term_);
  entry.mutable_position()->set_version(get_control_version() + 1);
  entry.mutable_position()->set_digest(digest);
  stored::Leader record = leadership_.record;
  set_control_position(record, entry.position());
  record.set_state_bytes(state_.image.get_size_bytes());
  Changes transaction_changes = changes;
  transaction_changes.push_back(make_history_change(entry));
  CO_RETURN_IF_ERROR(co_await commit_transaction(std::move(record), std::move(transaction_changes)));

  for (auto& [key, value] : changes) state_.image.set_value(key, std::move(value));
  state_.history.add_entry(std::move(entry));
  holders_ = read_holders(state_.image);
  committed_count_ = taken_count;
  copy_requested_.notify_all();
  co_return {};
}

// A later leader causes the same evidence as a rollback, so it is reported only after a renewal has ruled one out.
Task<Result<>> LeaderStore::renew_leadership() {
  const Result<> currency = currency_;
  const uint64_t skipped_term = skipped_term_;
  stored::Leader record = leadership_.record;
  record.set_term(std::max(record.term(), skipped_term));
  record.mutable_seen_fence_ids()->Add(new_fence_ids_.begin(), new_fence_ids_.end());
  CO_RETURN_IF_ERROR(co_await commit_transaction(std::move(record), {}));
  if (!currency && !std::exchange(is_outdated_state_logged_, true)) {
    runtime_.count_event("controller.metadata_rolled_back");
    runtime_.get_logger().error("control_state_outdated cause={:?}", currency.error().message);
  }
  if (skipped_term == 0) co_return {};
  co_return make_error(ErrorCode::kNotLeader, "a holder of the control state has seen term {}", skipped_term);
}

Task<Result<>> LeaderStore::replace_state(const StateImage& image, const wire::ControlPosition& source,
                                          uint64_t first_term) {
  std::deque<ChangeGroup> groups;
  for (const auto& [key, value] : state_.image.get_values()) {
    if (image.find_value(key) == nullptr) groups.emplace_back().add_change({.key = key});
  }
  for (const auto& [key, value] : image.get_values()) {
    const std::string* stored_value = state_.image.find_value(key);
    if (stored_value == nullptr || *stored_value != value) groups.emplace_back().add_change({key, value});
  }
  const Semaphore::Permit lock = co_await transaction_mutex_.acquire();
  stored::Leader record = leadership_.record;
  record.set_is_recovering(true);
  // The last batch commits with the position, so a state that only the metadata store has is never marked as damaged.
  Changes changes = take_batch(groups);
  while (!groups.empty()) {
    CO_RETURN_IF_ERROR(co_await commit_transaction(record, std::exchange(changes, take_batch(groups))));
    runtime_.count_event("control_recovery.batch_written");
  }
  stored::HistoryEntry entry;
  // The only keys in which image may differ from the state at source.
  for (const std::string_view key :
       {kVolumeCounterKey, kHoldersKey, kClusterIdKey, kLineageKey, kUnconfirmedAddressesKey}) {
    entry.add_keys(make_state_key(key));
  }
  *entry.mutable_previous_position() = source;
  entry.mutable_position()->set_term(first_term);
  entry.mutable_position()->set_version(first_term);
  entry.mutable_position()->set_digest(image.get_digest());
  set_control_position(record, entry.position());
  record.set_term(first_term);
  record.set_is_recovering(false);
  changes.push_back(make_history_change(entry));
  CO_RETURN_IF_ERROR(co_await commit_transaction(record, std::move(changes)));
  runtime_.count_event("control_recovery.batch_written");
  co_return {};
}

// Every attempt has the same precondition, so at most one of them commits. The leader key then tells whether one did.
Task<Result<>> LeaderStore::commit_transaction(stored::Leader record, Changes changes) {
  Leadership next{.record = std::move(record), .renewed_at = runtime_.now()};
  next.record.set_write_count(leadership_.record.write_count() + 1);
  // The cluster that a leader creates in an emptied etcd never gets holders, and must exclude no controller.
  next.record.clear_cluster_id();
  if (!holders_.disks().empty()) {
    const stored::Cluster cluster = read_cluster(state_.image);
    next.record.set_cluster_version(cluster.active_version());
    next.record.set_cluster_id(cluster.id());
  }
  next.value = encode_stored_value(next.record);
  MetadataTransaction transaction = make_leader_transaction(leadership_, next.value);
  std::ranges::move(changes, std::back_inserter(transaction.changes));

  for (const TimePoint deadline = runtime_.now() + kCommitTimeout;; co_await sleep_for(kRetryDelay)) {
    Result<int64_t> revision = co_await metadata_.commit(transaction);
    if (!revision) {
      const Result<Leadership> current = co_await read_leadership(metadata_);
      if (current && (current->revision != leadership_.revision || current->value != leadership_.value)) {
        if (current->record.SerializeAsString() != next.record.SerializeAsString()) {
          co_return make_error(ErrorCode::kNotLeader, "controller {} leads in term {}", current->record.name(),
                               current->record.term());
        }
        runtime_.count_event("controller.unknown_outcome_resolved");
        revision = current->revision;
      }
    }
    if (revision) {
      next.revision = *revision;
      leadership_ = std::move(next);
      co_return {};
    }
    if (runtime_.now() >= deadline) co_return std::unexpected(revision.error());
    runtime_.count_event("controller.commit_retried");
  }
}

}  // namespace strew
