// Shares a gateway's connections among volumes, so that the idle connections of one client exclude no other.
#pragma once

#include <map>
#include <optional>

#include "gateway/session.h"

namespace strew::frontend {

class ConnectionSlots {
 public:
  // A volume with no more connections than this loses none. The same holds for those that have opened no volume.
  static constexpr size_t kProtectedCount = 16;

  // One connection, which opens its sessions through it.
  class Slot final : public SessionProvider {
   public:
    // Sets evicted when the connection must close.
    Slot(ConnectionSlots& slots, SessionProvider& sessions, Event& evicted);
    Slot(const Slot&) = delete;
    Slot& operator=(const Slot&) = delete;
    ~Slot() override { leave_group(); }

    Task<Result<std::unique_ptr<Session>>> open_session(std::string export_name) override;
    // For a connection that opens its session elsewhere.
    void join_group(const std::string& export_name);

   private:
    friend class ConnectionSlots;

    void leave_group();

    ConnectionSlots& slots_;
    SessionProvider& sessions_;
    Event& evicted_;
    uint64_t sequence_;
    std::string volume_name_;  // Empty until it has opened a session.
  };

  // Evicts a connection of the largest group. Returns its volume name, or nothing if all are protected.
  std::optional<std::string> evict_connection();

 private:
  std::map<std::string, std::map<uint64_t, Slot*>> groups_;  // By volume name and sequence. No group is empty.
  uint64_t next_sequence_ = 0;
};

}  // namespace strew::frontend
