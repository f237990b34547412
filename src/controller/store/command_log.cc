#include "controller/store/command_log.h"

namespace strew {
namespace {

constexpr char kPageKeyPrefix[] = "command/";
constexpr int kIdsPerPage = 32;
// Each request writes its whole page.
constexpr size_t kFullPageBytes = 4 * kKiB;
constexpr size_t kMaxStoredReplyBytes = 64 * kKiB;
constexpr size_t kMaxErasedPagesPerId = 4;
// Longer than the HTTP server repeats a request.
constexpr Duration kRetentionPeriod = 2min;

}  // namespace

Task<Result<>> CommandLog::load() {
  CO_ASSIGN_OR_RETURN(auto records, co_await store_.load<stored::CommandPage>(kPageKeyPrefix));
  for (stored::CommandPage& record : records) {
    for (const uint64_t id : record.ids()) page_numbers_[id] = record.number();
    pages_.push_back({std::move(record), runtime_.now()});
  }
  co_return {};
}

std::optional<std::string> CommandLog::find_reply(uint64_t id) const {
  if (!contains(id)) return std::nullopt;
  const auto& replies = pages_.at(get_page_index(id)).record.replies();
  const auto reply = std::ranges::find(replies, id, &stored::CommandPage::Reply::id);
  return reply == replies.end() ? std::nullopt : std::optional(reply->json());
}

void CommandLog::record_repetition(uint64_t id) {
  if (contains(id)) pages_.at(get_page_index(id)).last_use_time = runtime_.now();
}

void CommandLog::add_id(uint64_t id, std::string reply_json) {
  STREW_CHECK(!contains(id));
  if (!pages_.empty()) pages_.back().last_use_time = runtime_.now();
  if (pages_.empty() || pages_.back().record.ids_size() >= kIdsPerPage ||
      pages_.back().record.ByteSizeLong() >= kFullPageBytes) {
    stored::CommandPage record;
    record.set_number(pages_.empty() ? 0 : get_last_page_number() + 1);
    pages_.push_back({std::move(record), runtime_.now()});
  }
  erase_old_pages();
  stored::CommandPage& record = pages_.back().record;
  record.add_ids(id);
  page_numbers_[id] = record.number();
  if (!reply_json.empty() && reply_json.size() <= kMaxStoredReplyBytes) {
    stored::CommandPage::Reply& reply = *record.add_replies();
    reply.set_id(id);
    reply.set_json(std::move(reply_json));
  }
  store_.stage_put(make_numbered_key(kPageKeyPrefix, record.number()), record);
}

// The last page has just been used, so it stays.
void CommandLog::erase_old_pages() {
  for (size_t count = 0; count < kMaxErasedPagesPerId; ++count, pages_.pop_front()) {
    const Page& page = pages_.front();
    if (runtime_.now() < page.last_use_time + kRetentionPeriod) break;
    for (const uint64_t id : page.record.ids()) page_numbers_.erase(id);
    store_.stage_erase(make_numbered_key(kPageKeyPrefix, page.record.number()));
  }
}

}  // namespace strew
