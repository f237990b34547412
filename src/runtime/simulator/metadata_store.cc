#include "runtime/simulator/metadata_store.h"

#include <string_view>

#include "runtime/sync.h"

namespace strew {
namespace {

Result<> validate_transaction(const MetadataTransaction& transaction, size_t max_change_count) {
  if (transaction.changes.size() > max_change_count ||
      transaction.preconditions.size() > MetadataTransaction::kMaxOperationCount) {
    return make_error(ErrorCode::kInvalidArgument, "the transaction has too many operations");
  }
  size_t size_bytes = 0;
  std::set<std::string_view> keys;
  for (const MetadataTransaction::Change& change : transaction.changes) {
    if (!keys.insert(change.key).second) return make_error(ErrorCode::kInvalidArgument, "duplicate key {}", change.key);
    size_bytes += change.key.size() + (change.value ? change.value->size() : 0);
  }
  if (size_bytes > MetadataTransaction::kMaxBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the transaction is too large: size_bytes={}", size_bytes);
  }
  return {};
}

// As in etcd, the revision grows only if a key is written or an existing key is deleted.
Result<int64_t> apply_transaction(SimulatedMetadataStore::Snapshot& state, const MetadataTransaction& transaction) {
  for (const MetadataTransaction::Precondition& precondition : transaction.preconditions) {
    const auto entry = state.entries.find(precondition.key);
    if ((entry == state.entries.end() ? 0 : entry->second.revision) != precondition.revision) {
      return make_error(ErrorCode::kConflict, "key {} is not at revision {}", precondition.key, precondition.revision);
    }
    if (precondition.value && (entry == state.entries.end() || entry->second.value != *precondition.value)) {
      return make_error(ErrorCode::kConflict, "key {} has another value", precondition.key);
    }
  }
  const int64_t revision = state.revision + 1;
  for (const MetadataTransaction::Change& change : transaction.changes) {
    if (change.value) {
      state.entries[change.key] = {change.key, *change.value, revision};
    } else if (state.entries.erase(change.key) == 0) {
      continue;
    }
    state.revision = revision;
  }
  return state.revision;
}

}  // namespace

Task<Result<std::vector<MetadataEntry>>> SimulatedMetadataStore::list(std::string prefix) {
  CO_RETURN_IF_ERROR(co_await send_request());
  co_await sleep_for(generate_latency());
  std::vector<MetadataEntry> entries;
  for (auto entry = state_->entries.lower_bound(prefix);
       entry != state_->entries.end() && entry->first.starts_with(prefix); ++entry) {
    entries.push_back(entry->second);
  }
  co_await sleep_for(generate_latency());
  co_return entries;
}

Task<Result<std::vector<MetadataEntry>>> SimulatedMetadataStore::read(std::vector<std::string> keys) {
  STREW_CHECK(keys.size() <= MetadataTransaction::kMaxOperationCount);
  CO_RETURN_IF_ERROR(co_await send_request());
  co_await sleep_for(generate_latency());
  std::vector<MetadataEntry> entries;
  for (const std::string& key : keys) {
    if (const auto entry = state_->entries.find(key); entry != state_->entries.end()) entries.push_back(entry->second);
  }
  co_await sleep_for(generate_latency());
  co_return entries;
}

Task<Result<int64_t>> SimulatedMetadataStore::commit(MetadataTransaction transaction) {
  struct Call {
    Result<int64_t> result;
    Event finished;
  };
  CO_RETURN_IF_ERROR(validate_transaction(transaction, max_change_count_));
  CO_RETURN_IF_ERROR(co_await send_request());
  SeededRandom& random = events_.get_random();
  const bool is_delayed = random.generate_bool(faults_.delayed_commit_probability);
  const bool is_response_lost = is_delayed || random.generate_bool(faults_.lost_response_probability);
  const Duration delay = is_delayed ? random.generate_duration({kCallTimeout, kMaxCommitDelay}) : generate_latency();
  const auto call = std::make_shared<Call>();
  events_.schedule(delay, [state = state_, call, transaction = std::move(transaction)] {
    call->result = apply_transaction(*state, transaction);
    call->finished.set();
  });
  if (is_response_lost) {
    co_await sleep_for(kCallTimeout);
    co_return make_error(ErrorCode::kTimeout, "the metadata store did not respond");
  }
  co_await call->finished.wait();
  co_await sleep_for(generate_latency());
  co_return call->result;
}

void SimulatedMetadataStore::set_reachable(const Executor& process, bool is_reachable) {
  if (is_reachable) {
    partitioned_processes_.erase(&process);
  } else {
    partitioned_processes_.insert(&process);
  }
}

Task<Result<>> SimulatedMetadataStore::send_request() {
  const Executor& caller = co_await get_executor();
  if (faults_.is_unavailable) {
    co_await sleep_for(events_.get_random().generate_duration({latency_.min, kCallTimeout}));
    co_return make_error(ErrorCode::kUnavailable, "the metadata store is unavailable");
  }
  if (partitioned_processes_.contains(&caller) ||
      events_.get_random().generate_bool(faults_.lost_request_probability)) {
    co_await sleep_for(kCallTimeout);
    co_return make_error(ErrorCode::kTimeout, "the metadata store did not respond");
  }
  co_return {};
}

}  // namespace strew
