// The clients that gateways up to f58c9f2 admitted without a controller, and kept in their state directories.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace strew {

struct ClientKey {
  uint32_t volume = 0;
  uint32_t fence_count = 0;
  std::string identity;
  bool uses_volume_name = false;

  auto operator<=>(const ClientKey&) const = default;
};

struct StoredClients {
  struct Client {
    ClientKey key;
    uint32_t rollback_count = 0;
    std::string volume_name;  // Only with key.uses_volume_name.
  };

  static std::vector<Client> parse_clients(const std::string& text);
  // Refuses a stored client that would reconnect to other content: after a rollback, or to a successor of its volume.
  Result<> check_reconnect(const ClientKey& key, uint32_t rollback_count, const std::string& volume_name) const;

  std::vector<Client> clients;
  // Called once the controller has recorded clients. Empty if an earlier start has reported them.
  std::function<void()> record_delivery;
};

}  // namespace strew
