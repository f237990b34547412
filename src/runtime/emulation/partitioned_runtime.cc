#include "runtime/emulation/partitioned_runtime.h"

#include "runtime/emulation/throttle.h"

namespace strew {
namespace {

struct PortPath {
  bool is_blocked() const { return control.is_blocked(source_port, destination_port); }
  PortPath reverse() const { return {control, destination_port, source_port}; }

  const ControlFile& control;
  uint16_t source_port;
  uint16_t destination_port;
};

Task<> wait_until_unblocked(PortPath path) {
  while (path.is_blocked()) co_await sleep_for(Throttle::kControlPollInterval);
}

class PartitionedSocket final : public Socket {
 public:
  PartitionedSocket(PortPath outbound, std::unique_ptr<Socket> inner) : outbound_(outbound), inner_(std::move(inner)) {}

  Task<Result<size_t>> receive(Buffer destination) override {
    Result<size_t> size = co_await inner_->receive(std::move(destination));
    if (outbound_.reverse().is_blocked()) co_await wait_until_unblocked(outbound_.reverse());
    co_return size;
  }

  Task<Result<>> send(BufferChain data) override {
    return outbound_.is_blocked() ? send_after_heal(std::move(data)) : inner_->send(std::move(data));
  }

  void interrupt_receive() override { inner_->interrupt_receive(); }
  bool is_local() const override { return inner_->is_local(); }
  PeerState get_peer_state() const override { return inner_->get_peer_state(); }
  std::string get_peer_identity() const override { return inner_->get_peer_identity(); }

 private:
  Task<Result<>> send_after_heal(BufferChain data) {
    co_await wait_until_unblocked(outbound_);
    co_return co_await inner_->send(std::move(data));
  }

  PortPath outbound_;
  std::unique_ptr<Socket> inner_;
};

}  // namespace

Task<Result<std::unique_ptr<Socket>>> PartitionedRuntime::connect(std::string address) {
  CO_ASSIGN_OR_RETURN(const Address peer, parse_address(address));
  const PortPath outbound{*control_, listen_port_, peer.port};
  co_await wait_until_unblocked(outbound);
  co_await wait_until_unblocked(outbound.reverse());
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, co_await LinuxRuntime::connect(std::move(address)));
  co_return std::make_unique<PartitionedSocket>(outbound, std::move(socket));
}

}  // namespace strew
