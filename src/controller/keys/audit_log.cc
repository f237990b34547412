#include "controller/keys/audit_log.h"

namespace strew {
namespace {

constexpr char kAuditKeyPrefix[] = "audit/";

}  // namespace

Task<Result<>> AuditLog::load() {
  CO_ASSIGN_OR_RETURN(auto entries, co_await store_.load<stored::AuditEntry>(kAuditKeyPrefix));
  for (stored::AuditEntry& entry : entries) {
    request_ids_.insert(entry.request_id());
    entries_.push_back(std::move(entry));
  }
  co_return {};
}

// A request_id of 0 is never a repetition.
void AuditLog::add_entry(stored::AuditEntry entry) {
  if (!request_ids_.insert(entry.request_id()).second && entry.request_id() != 0) return;
  entry.set_number(entries_.empty() ? 1 : entries_.back().number() + 1);
  store_.stage_put(make_numbered_key(kAuditKeyPrefix, entry.number()), entry);
  entries_.push_back(std::move(entry));
  if (entries_.size() <= kMaxEntryCount) return;
  store_.stage_erase(make_numbered_key(kAuditKeyPrefix, entries_.front().number()));
  request_ids_.erase(entries_.front().request_id());
  entries_.pop_front();
}

}  // namespace strew
