#include "controller/store/command_log.h"

namespace strew {
namespace {

constexpr char kPageKeyPrefix[] = "command/";
constexpr int kIdsPerPage = 32;
constexpr size_t kMaxErasedPagesPerId = 4;
// Longer than the HTTP server repeats a request.
constexpr Duration kRetentionPeriod = 2min;

}  // namespace

Task<Result<>> CommandLog::load() {
  CO_ASSIGN_OR_RETURN(auto records, co_await store_.load<stored::CommandPage>(kPageKeyPrefix));
  for (stored::CommandPage& record : records) {
    ids_.insert(record.ids().begin(), record.ids().end());
    pages_.push_back({std::move(record), runtime_.now()});
  }
  co_return {};
}

void CommandLog::add_id(uint64_t id) {
  if (!pages_.empty()) pages_.back().last_use_time = runtime_.now();
  if (pages_.empty() || pages_.back().record.ids_size() >= kIdsPerPage) {
    stored::CommandPage record;
    record.set_number(pages_.empty() ? 0 : get_last_page_number() + 1);
    pages_.push_back({std::move(record), runtime_.now()});
  }
  erase_old_pages();
  stored::CommandPage& record = pages_.back().record;
  record.add_ids(id);
  ids_.insert(id);
  store_.stage_put(make_numbered_key(kPageKeyPrefix, record.number()), record);
}

// The last page has just been used, so it stays.
void CommandLog::erase_old_pages() {
  for (size_t count = 0; count < kMaxErasedPagesPerId; ++count, pages_.pop_front()) {
    const Page& page = pages_.front();
    if (runtime_.now() < page.last_use_time + kRetentionPeriod) break;
    for (const uint64_t id : page.record.ids()) ids_.erase(id);
    store_.stage_erase(make_numbered_key(kPageKeyPrefix, page.record.number()));
  }
}

}  // namespace strew
