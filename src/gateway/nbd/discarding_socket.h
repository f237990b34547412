// Discards the replies to a client that has closed its socket. Its unread input may still end in NBD_CMD_DISC, and the
// writes before that must complete.
#pragma once

#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace strew::nbd {

class DiscardingSocket final : public Socket {
 public:
  explicit DiscardingSocket(Socket& socket) : socket_(socket) {}

  // Set once a send has failed because of the client's close.
  Event& get_discard_event() { return is_discarding_; }

  Task<Result<size_t>> receive(Buffer destination) override { return socket_.receive(std::move(destination)); }
  Task<Result<>> send(BufferChain data) override {
    if (is_discarding_.is_set()) co_return {};
    Result<> sent = co_await socket_.send(std::move(data));
    if (sent || socket_.get_peer_state() != PeerState::kClosed) co_return sent;
    is_discarding_.set();
    co_return {};
  }
  PeerState get_peer_state() const override { return socket_.get_peer_state(); }

 private:
  Socket& socket_;
  Event is_discarding_;
};

}  // namespace strew::nbd
