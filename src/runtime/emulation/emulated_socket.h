// A Socket behind a link of limited bandwidth that all connections of the machine share.
//
// Invariants:
// - send() returns once its data fits into a socket buffer, as on a real link, so its duration does not reveal the
//   rate.
// - Bytes join the receive queue when they arrive, not when the application reads them. Each direction is therefore
//   one FIFO across connections.
// - Destruction drops the bytes that the link has not yet sent, like a connection reset.
#pragma once

#include <deque>
#include <optional>

#include "runtime/emulation/throttle.h"
#include "runtime/runtime.h"
#include "runtime/task_scope.h"

namespace strew {

struct EmulatedLink {
  explicit EmulatedLink(const std::atomic<uint64_t>& bandwidth, const std::atomic<uint64_t>* own_bandwidth = nullptr)
      : outbound(bandwidth, own_bandwidth), inbound(bandwidth, own_bandwidth) {}

  Throttle outbound;
  Throttle inbound;
};

class EmulatedSocket final : public Socket {
 public:
  EmulatedSocket(EmulatedLink& link, std::unique_ptr<Socket> inner) : link_(link), inner_(std::move(inner)) {}

  Task<Result<size_t>> receive(Buffer destination) override;
  Task<Result<>> send(BufferChain data) override;
  Task<Result<Buffer>> receive_buffer(size_t max_bytes) override;
  Task<> release_thread() override;
  bool is_local() const override { return inner_->is_local(); }
  PeerState get_peer_state() const override { return inner_->get_peer_state(); }
  std::string get_peer_identity() const override { return inner_->get_peer_identity(); }

 private:
  // Bytes that pass the link as a unit.
  struct Segment {
    BufferChain pieces;
    size_t size = 0;
    uint64_t position = 0;
  };
  struct Direction {
    std::deque<Segment> segments;
    size_t queued_bytes = 0;
    bool is_pumping = false;  // A task of scope_ uses this direction of inner_.
    std::optional<Error> error;
    Condition changed;
  };

  static void enqueue(Direction& direction, Throttle& throttle, TimePoint now, Segment segment);
  void start_pump(Executor& executor, Direction& direction, Task<> pump);
  bool is_inbound_unlimited() const;
  Task<Result<>> wait_for_served_bytes();
  Buffer take_served_bytes(size_t max_bytes);
  Task<Result<>> send_throttled(BufferChain data);
  Task<> pump_outbound();
  Task<> pump_inbound();

  EmulatedLink& link_;
  std::unique_ptr<Socket> inner_;
  Direction outbound_;
  Direction inbound_;
  bool is_releasing_ = false;
  std::optional<TaskScope> scope_;
};

class EmulatedListener final : public Listener {
 public:
  EmulatedListener(EmulatedLink& link, std::unique_ptr<Listener> inner) : link_(link), inner_(std::move(inner)) {}

  Task<Result<std::unique_ptr<Socket>>> accept() override {
    CO_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, co_await inner_->accept());
    co_return std::make_unique<EmulatedSocket>(link_, std::move(socket));
  }

 private:
  EmulatedLink& link_;
  std::unique_ptr<Listener> inner_;
};

}  // namespace strew
