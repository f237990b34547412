#include "controller/store/leader_store.h"

#include <map>

namespace strew {
namespace {

// Longer than a failover of etcd, so that one does not cost a reload of the control state.
constexpr Duration kCommitTimeout = 6s;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

ChangeGroup& ChangeGroup::put(std::string_view key, const google::protobuf::MessageLite& value) {
  erase(key);
  size_bytes_ += changes_.back().value.emplace(encode_stored_value(value)).size();
  return *this;
}

ChangeGroup& ChangeGroup::erase(std::string_view key) {
  changes_.push_back({.key = std::string(kStateKeyPrefix).append(key)});
  size_bytes_ += changes_.back().key.size();
  return *this;
}

std::string make_numbered_key(std::string_view prefix, uint64_t number) {
  return fmt::format("{}{:016x}", prefix, number);
}

LeaderStore::LeaderStore(Runtime& runtime, MetadataStore& metadata, Leadership leadership)
    : runtime_(runtime), metadata_(metadata), leadership_(std::move(leadership)) {}

Task<Error> LeaderStore::run() {
  for (;;) {
    if (queue_.empty()) co_await group_staged_.wait(leadership_.renewed_at + kRenewalInterval);
    co_await defer_until_idle();
    std::vector<MetadataTransaction::Change> changes = take_batch();
    const uint64_t taken_count = staged_count_ - queue_.size();
    const Result<> result = co_await commit_batch(std::move(changes));
    batch_committed_.notify_all();
    if (!result) {
      has_ended_ = true;
      co_return result.error();
    }
    committed_count_ = taken_count;
  }
}

void LeaderStore::stage(ChangeGroup group) {
  STREW_CHECK(group.changes_.size() <= ChangeGroup::kMaxChangeCount && group.size_bytes_ <= ChangeGroup::kMaxBytes);
  queue_.push_back(std::move(group));
  ++staged_count_;
  group_staged_.notify_all();
}

void LeaderStore::stage_put(std::string_view key, const google::protobuf::MessageLite& value) {
  stage(std::move(ChangeGroup().put(key, value)));
}

Task<Result<>> LeaderStore::sync() {
  const uint64_t required_count = staged_count_;
  while (committed_count_ < required_count && !has_ended_) co_await batch_committed_.wait();
  if (has_ended_) co_return make_error(ErrorCode::kNotLeader, "term {} has ended", get_term());
  co_return {};
}

Task<Result<>> LeaderStore::confirm_leadership() {
  if (queue_.empty()) stage({});
  co_return co_await sync();
}

bool LeaderStore::has_lease() const { return !has_ended_ && runtime_.now() < leadership_.renewed_at + kLeaderTimeout; }

std::vector<MetadataTransaction::Change> LeaderStore::take_batch() {
  std::map<std::string, std::optional<std::string>> values;
  size_t size_bytes = 0;
  for (; !queue_.empty(); queue_.pop_front()) {
    ChangeGroup& group = queue_.front();
    if (values.size() + group.changes_.size() > ChangeGroup::kMaxChangeCount) break;
    if (size_bytes + group.size_bytes_ > ChangeGroup::kMaxBytes) break;
    size_bytes += group.size_bytes_;
    for (MetadataTransaction::Change& change : group.changes_) values[change.key] = std::move(change.value);
  }
  std::vector<MetadataTransaction::Change> changes;
  changes.reserve(values.size());
  for (auto& [key, value] : values) changes.push_back({key, std::move(value)});
  return changes;
}

// Every attempt has the same precondition, so at most one of them commits. The leader key then tells whether one did.
Task<Result<>> LeaderStore::commit_batch(std::vector<MetadataTransaction::Change> changes) {
  Leadership next = leadership_;
  next.record.set_write_count(next.record.write_count() + 1);
  if (!changes.empty()) next.record.set_control_version(next.record.control_version() + 1);
  next.renewed_at = runtime_.now();
  MetadataTransaction transaction = make_leader_transaction(leadership_.revision, next.record);
  std::ranges::move(changes, std::back_inserter(transaction.changes));

  for (const TimePoint deadline = runtime_.now() + kCommitTimeout;; co_await sleep_for(kRetryDelay)) {
    Result<int64_t> revision = co_await metadata_.commit(transaction);
    if (!revision) {
      const Result<Leadership> current = co_await read_leadership(metadata_);
      if (current && current->revision != leadership_.revision) {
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
