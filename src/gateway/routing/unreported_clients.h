// The clients that connected while no controller answered. The gateway keeps them in its state directory, because after
// a restart nothing else would know of them. Thread-safe: the threads of a gateway share it.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>

namespace strew {

struct ClientKey {
  uint32_t volume = 0;
  uint32_t fence_count = 0;
  std::string identity;
  bool uses_volume_name = false;

  auto operator<=>(const ClientKey&) const = default;
};

class UnreportedClients {
 public:
  using RollbackCounts = std::map<ClientKey, uint32_t>;

  // text is from wait_for_change() of an earlier start.
  explicit UnreportedClients(const std::string& text = "");

  void add_client(const ClientKey& key, uint32_t rollback_count);
  // Without is_single_process, a client of an earlier start stays.
  void remove_client(const ClientKey& key, bool is_single_process);
  // Whether an earlier start had the client before that rollback.
  bool has_missed_rollback(const ClientKey& key, uint32_t rollback_count);
  RollbackCounts list_earlier_clients();

  // Blocks the calling thread, and returns the text to store.
  std::string wait_for_change();

 private:
  void record_change();

  std::mutex mutex_;
  std::condition_variable changed_;
  bool has_changed_ = false;
  RollbackCounts clients_;
  RollbackCounts earlier_clients_;  // Those of clients_ that the constructor has loaded.
};

}  // namespace strew
