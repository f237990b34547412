// The gateway role: serves NBD, and owns the volumes that are attached to its journal.
#pragma once

#include <memory>

#include "gateway/session.h"
#include "gateway/settings.h"

namespace strew {

class Gateway {
 public:
  Gateway(Runtime& runtime, GatewaySettings settings);
  ~Gateway();

  // Returns only if an address cannot be bound.
  Task<Result<>> run();
  // Finishes the requests in progress, closes the NBD connections, and detaches the volumes within a timeout.
  Task<> shut_down();

  // Returns the RPC address of the gateway that serves the volume, or an empty string if that is not known.
  Task<std::string> find_serving_address(std::string export_name);
  // Continues an NBD connection that another thread has accepted.
  void resume_connection(std::unique_ptr<Socket> socket, NbdNegotiation negotiation);

  // Sessions are destroyed before the gateway.
  SessionProvider& get_session_provider();

 private:
  struct Components;

  std::unique_ptr<Components> components_;
};

}  // namespace strew
