#include "gateway/routing/unreported_clients.h"

#include <fmt/format.h>

#include <sstream>
#include <utility>

namespace strew {

UnreportedClients::UnreportedClients(const std::string& text) {
  std::istringstream lines(text);
  ClientKey key;
  uint32_t rollback_count = 0;
  while (std::getline(lines >> key.volume >> key.fence_count >> rollback_count >> key.uses_volume_name >> std::ws,
                      key.identity)) {
    clients_[key] = rollback_count;
  }
  earlier_clients_ = clients_;
}

void UnreportedClients::add_client(const ClientKey& key, uint32_t rollback_count) {
  const std::scoped_lock lock(mutex_);
  // A fence has excluded these.
  clients_.erase(clients_.lower_bound({key.volume}), clients_.lower_bound({key.volume, key.fence_count}));
  if (!clients_.emplace(key, rollback_count).second) return;
  record_change();
  unstored_additions_[key] = change_count_;
}

void UnreportedClients::remove_client(const ClientKey& key, bool has_exited) {
  const std::scoped_lock lock(mutex_);
  if (has_exited) earlier_clients_.erase(key);
  if (earlier_clients_.contains(key) || clients_.erase(key) == 0) return;
  unstored_additions_.erase(key);
  record_change();
}

bool UnreportedClients::has_missed_rollback(const ClientKey& key, uint32_t rollback_count) {
  const std::scoped_lock lock(mutex_);
  const auto entry = earlier_clients_.find(key);
  return entry != earlier_clients_.end() && entry->second < rollback_count;
}

UnreportedClients::RollbackCounts UnreportedClients::list_earlier_clients() {
  const std::scoped_lock lock(mutex_);
  return earlier_clients_;
}

bool UnreportedClients::is_stored(const ClientKey& key) {
  const std::scoped_lock lock(mutex_);
  return clients_.contains(key) && !unstored_additions_.contains(key);
}

void UnreportedClients::store_next_change(const std::function<bool(const std::string& text)>& store_text) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return change_count_ != stored_change_count_; });
  const uint64_t change_count = change_count_;
  std::string text;
  for (const auto& [key, rollback_count] : clients_) {
    text += fmt::format("{} {} {} {:d} {}\n", key.volume, key.fence_count, rollback_count, key.uses_volume_name,
                        key.identity);
  }
  lock.unlock();
  if (!store_text(text)) return;
  lock.lock();
  stored_change_count_ = change_count;
  std::erase_if(unstored_additions_, [&](const auto& entry) { return entry.second <= change_count; });
}

void UnreportedClients::record_change() {
  ++change_count_;
  changed_.notify_one();
}

}  // namespace strew
