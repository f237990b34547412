// One NBD connection in the protocol's FORCEDTLS mode: STARTTLS, the TLS handshake, and then an ordinary Connection
// that can open only the volume of the client's credentials.
//
// Invariant: nothing that the client sent before TLS has any effect after it, except the client flags.
#pragma once

#include "gateway/nbd/nbd_server.h"
#include "gateway/volume_access.h"

namespace strew::nbd {

class TlsConnection {
 public:
  TlsConnection(Runtime& runtime, SessionProvider& sessions, VolumeAccess& access,
                frontend::RequestAdmission& admission, NbdSettings settings);

  // Returns when the socket can be closed. negotiation is set if another thread has done the handshake.
  Task<> run(std::unique_ptr<Socket> transport, std::optional<NbdNegotiation> negotiation, Event& is_stopping);

 private:
  Task<std::optional<NbdNegotiation>> authenticate_client(std::unique_ptr<Socket> transport, Event& is_stopping);
  Task<Result<NbdNegotiation>> start_tls(std::unique_ptr<Socket> transport);
  Task<> serve_client(NbdNegotiation negotiation, Event& is_stopping);

  Runtime& runtime_;
  SessionProvider& sessions_;
  VolumeAccess& access_;
  const KeySet keys_ = access_.get_keys();  // From before the handshake, which a client may delay past a retirement.
  frontend::RequestAdmission& admission_;
  NbdSettings settings_;
  std::optional<TlsSocket> socket_;
  bool has_moved_ = false;
};

}  // namespace strew::nbd
