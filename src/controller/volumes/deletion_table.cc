#include "controller/volumes/deletion_table.h"

namespace strew {
namespace {

constexpr char kKeyPrefix[] = "unconfirmed-deletion/";
// Longer than the HTTP server repeats a request.
constexpr Duration kRetentionPeriod = 30s;

}  // namespace

Task<Result<>> DeletionTable::load() {
  CO_ASSIGN_OR_RETURN(const auto deletions, co_await store_.load<stored::UnconfirmedDeletion>(kKeyPrefix));
  for (const stored::UnconfirmedDeletion& deletion : deletions) entries_[VolumeId{deletion.record().id()}] = {deletion};
  co_return {};
}

void DeletionTable::add_deletion(uint64_t request_id, wire::VolumeRecord record, JournalId recoverer,
                                 std::string reply_json) {
  stored::UnconfirmedDeletion& deletion = entries_[VolumeId{record.id()}].durable;
  record.clear_root();
  record.clear_loss();
  *deletion.mutable_record() = std::move(record);
  deletion.set_request_id(request_id);
  deletion.set_recoverer(std::to_underlying(recoverer));
  deletion.set_reply_json(std::move(reply_json));
  store_.stage_put(make_numbered_key(kKeyPrefix, deletion.record().id()), deletion);
}

std::optional<stored::UnconfirmedDeletion> DeletionTable::find_deletion(VolumeId id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second.durable);
}

void DeletionTable::confirm_deletion(VolumeId id) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || entry->second.confirmation_time) return;
  entry->second.confirmation_time = runtime_.now();
  store_.stage_erase(make_numbered_key(kKeyPrefix, std::to_underlying(id)));
}

std::vector<wire::VolumeRecord> DeletionTable::list_unconfirmed_volumes() {
  const TimePoint now = runtime_.now();
  std::erase_if(entries_, [&](const auto& entry) {
    return now - entry.second.confirmation_time.value_or(now) > kRetentionPeriod;
  });
  std::vector<wire::VolumeRecord> records;
  for (const auto& [id, entry] : entries_) {
    if (!entry.confirmation_time) records.push_back(entry.durable.record());
  }
  return records;
}

}  // namespace strew
