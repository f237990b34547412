// The HTTP API of a controller. It only authenticates requests and passes them to the leader as kApi calls.
//
// Invariant: a request's body is not parsed before its token has been checked.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "rpc/cluster_identity.h"
#include "rpc/message.h"
#include "runtime/linux/linux_runtime.h"

namespace strew {

// Answered by every controller without its leader.
inline constexpr std::string_view kPingPath = "/v1/ping";

// Lives on the loop's thread, and serves HTTP on threads of its own.
class ApiServer {
 public:
  ApiServer(LinuxRuntime& runtime, const ClusterKey& key, const std::vector<std::string>& controller_addresses,
            std::shared_ptr<ClusterIdentity> identity = nullptr);
  ~ApiServer();

  // Called at most once. With credentials, it serves only HTTPS.
  Result<> listen(const std::string& address, const std::optional<TlsCredentials>& credentials = {});
  // For the later connections, if it listens with TLS.
  Result<> set_credentials(const TlsCredentials& credentials);

 private:
  class State;

  std::shared_ptr<State> state_;
};

}  // namespace strew
