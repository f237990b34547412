// NBD's fixed newstyle negotiation.
#pragma once

#include "gateway/nbd/nbd_protocol.h"
#include "gateway/nbd/nbd_server.h"
#include "runtime/stream.h"

namespace strew::nbd {

struct Export {
  std::string name;
  Features features;
  std::unique_ptr<Session> session;
};

// Sends the greeting, and refuses all options until it has acknowledged NBD_OPT_STARTTLS. It opens no session, and has
// no timeout of its own.
Task<Result<NbdNegotiation>> negotiate_tls(Socket& socket, SessionProvider& sessions, const NbdSettings& settings);

// Runs until the client has chosen an export. After an error the connection must close: kClosed if the client ended
// the negotiation or the connection has moved, kInvalidArgument if the client violated the protocol. The writer must be
// running. With earlier, the reader starts with its unread input.
Task<Result<Export>> negotiate_export(StreamReader& reader, StreamWriter& writer, SessionProvider& sessions,
                                      const NbdSettings& settings, const std::optional<NbdNegotiation>& earlier);

}  // namespace strew::nbd
