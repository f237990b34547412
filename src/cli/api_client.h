// A blocking client of the controllers' HTTP API.
#pragma once

#include "cli/config.h"
#include "cli/output.h"
#include "runtime/linux/http_client.h"

namespace strew {

class ApiClient {
 public:
  static constexpr Duration kDefaultTimeout = 30s;
  // A command that waits survives an election, or a restart of the controllers, of this duration.
  static constexpr Duration kOutageTimeout = 60s;

  explicit ApiClient(const Config& config, Duration timeout = kDefaultTimeout);

  // Sends the request to the first controller that answers a ping. path is already percent-encoded.
  // A GET that loses its connection is repeated at the next controller. After a 503, a request that has changed nothing
  // is repeated at another controller that reaches the leader.
  // Returns kUnavailable if a repetition may succeed.
  Result<Json> call(const std::string& method, const std::string& path, const Json& body = nullptr);
  Result<Json> get(const std::string& path) { return call("GET", path); }
  // Calls /v1/COLLECTION/NAME. An invalid name is refused here, because it could select another route.
  Result<Json> call_for_volume(const std::string& method, std::string_view collection, const std::string& name,
                               const Json& body = nullptr);

 private:
  struct Reply {
    Result<Json> result;
    bool is_connection_lost = false;
    bool is_leader_unreachable = false;
  };

  Result<std::string> find_address();
  // Tries all controllers but the previous one, and stays at the first that reaches the leader.
  bool select_connected_controller();
  Reply send(const std::string& address, HttpRequest request);

  std::vector<std::string> addresses_;
  std::string token_;
  Duration timeout_;
  bool is_encrypted_;
  Result<std::string> ca_pem_;
  size_t address_index_ = 0;
  HttpClient http_;
  Result<> access_status_;
};

}  // namespace strew
