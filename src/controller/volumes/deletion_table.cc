#include "controller/volumes/deletion_table.h"

namespace strew {
namespace {

constexpr char kKeyPrefix[] = "unconfirmed-deletion/";

}  // namespace

Task<Result<>> DeletionTable::load() {
  CO_ASSIGN_OR_RETURN(const auto deletions, co_await store_.load<stored::UnconfirmedDeletion>(kKeyPrefix));
  for (const stored::UnconfirmedDeletion& deletion : deletions) deletions_[VolumeId{deletion.record().id()}] = deletion;
  co_return {};
}

void DeletionTable::add_deletion(uint64_t request_id, wire::VolumeRecord record, JournalId recoverer) {
  stored::UnconfirmedDeletion& deletion = deletions_[VolumeId{record.id()}];
  record.clear_root();
  record.clear_loss();
  *deletion.mutable_record() = std::move(record);
  deletion.set_request_id(request_id);
  deletion.set_recoverer(std::to_underlying(recoverer));
  store_.stage_put(make_numbered_key(kKeyPrefix, deletion.record().id()), deletion);
}

std::optional<wire::VolumeRecord> DeletionTable::find_unconfirmed_volume(uint64_t request_id) const {
  for (const auto& [id, deletion] : deletions_) {
    if (deletion.request_id() == request_id) return deletion.record();
  }
  return std::nullopt;
}

std::optional<wire::VolumeRecord> DeletionTable::find_unconfirmed_volume(VolumeId id) const {
  const auto entry = deletions_.find(id);
  return entry != deletions_.end() ? std::optional(entry->second.record()) : std::nullopt;
}

JournalId DeletionTable::get_recoverer(VolumeId id) const {
  const auto entry = deletions_.find(id);
  return JournalId{entry != deletions_.end() ? entry->second.recoverer() : 0};
}

void DeletionTable::confirm_deletion(const wire::VolumeRecord& record) {
  const auto entry = deletions_.find(VolumeId{record.id()});
  if (entry == deletions_.end() || entry->second.record().fence_count() != record.fence_count()) return;
  deletions_.erase(entry);
  store_.stage_erase(make_numbered_key(kKeyPrefix, record.id()));
}

std::vector<wire::VolumeRecord> DeletionTable::list_unconfirmed_volumes() const {
  std::vector<wire::VolumeRecord> records;
  records.reserve(deletions_.size());
  for (const auto& [id, deletion] : deletions_) records.push_back(deletion.record());
  return records;
}

}  // namespace strew
