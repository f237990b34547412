#include "gateway/routing/stored_clients.h"

#include <sstream>

namespace strew {

// Each line has the volume ID, the fence count, the rollback count, 0 or 1 for uses_volume_name, and the identity. A
// tab and the volume's name may follow.
std::vector<StoredClients::Client> StoredClients::parse_clients(const std::string& text) {
  std::vector<Client> parsed;
  std::istringstream lines(text);
  Client client;
  for (std::string remainder; std::getline(lines >> client.key.volume >> client.key.fence_count >>
                                               client.rollback_count >> client.key.uses_volume_name >> std::ws,
                                           remainder);) {
    const size_t tab_index = remainder.find('\t');
    client.key.identity = remainder.substr(0, tab_index);
    client.volume_name = tab_index == std::string::npos ? "" : remainder.substr(tab_index + 1);
    parsed.push_back(client);
  }
  return parsed;
}

Result<> StoredClients::check_reconnect(const ClientKey& key, uint32_t rollback_count,
                                        const std::string& volume_name) const {
  for (const Client& client : clients) {
    if (client.key == key && client.rollback_count < rollback_count) {
      return make_error(ErrorCode::kConflict,
                        "volume {} was rolled back while {} used it: stop that client, and run `strew volume fence`",
                        volume_name, key.identity);
    }
    if (key.uses_volume_name && client.volume_name == volume_name && client.key.identity == key.identity &&
        client.key.volume != key.volume) {
      return make_error(ErrorCode::kNotFound,
                        "{0} has used an earlier volume named {1}: use the export from `strew volume uri {1}`",
                        key.identity, volume_name);
    }
  }
  return {};
}

}  // namespace strew
