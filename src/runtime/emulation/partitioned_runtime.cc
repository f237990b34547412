#include "runtime/emulation/partitioned_runtime.h"

#include "runtime/emulation/throttle.h"

namespace strew {
namespace {

constexpr size_t kPartitionedPacketBytes = 9000;
constexpr Duration kMaxRetransmitDelay = 200ms;  // The minimum retransmission timeout of Linux.

struct PortPath {
  bool is_blocked(size_t size_bytes) const {
    const auto drops_packet = [&](uint16_t port) {
      const size_t max_bytes = control.get_machine_degradation(port).max_packet_bytes;
      return max_bytes != 0 && size_bytes > max_bytes;
    };
    return control.is_blocked(source_port, destination_port) || drops_packet(source_port) ||
           drops_packet(destination_port);
  }
  int get_loss_percent() const {
    return std::max<int>(control.get_machine_degradation(source_port).loss_percent,
                         control.get_machine_degradation(destination_port).loss_percent);
  }
  bool may_delay(size_t size_bytes) const { return is_blocked(size_bytes) || get_loss_percent() != 0; }
  PortPath reverse() const { return {control, destination_port, source_port}; }

  const ControlFile& control;
  uint16_t source_port;
  uint16_t destination_port;
};

Task<> wait_until_unblocked(PortPath path, size_t size_bytes = 0) {
  while (path.is_blocked(size_bytes)) co_await sleep_for(Throttle::kControlPollInterval);
}

class PartitionedSocket final : public Socket {
 public:
  PartitionedSocket(Runtime& runtime, PortPath outbound, std::unique_ptr<Socket> inner)
      : runtime_(runtime), outbound_(outbound), inner_(std::move(inner)) {}

  Task<Result<size_t>> receive(Buffer destination) override {
    Result<size_t> size = co_await inner_->receive(std::move(destination));
    if (outbound_.reverse().may_delay(size.value_or(0)))
      co_await wait_for_delivery(outbound_.reverse(), size.value_or(0));
    co_return size;
  }

  Task<Result<>> send(BufferChain data) override {
    return outbound_.may_delay(get_total_size(data)) ? send_with_delay(std::move(data)) : inner_->send(std::move(data));
  }

  Task<> release_thread() override { return inner_->release_thread(); }
  void interrupt_receive() override { inner_->interrupt_receive(); }
  bool is_local() const override { return inner_->is_local(); }
  PeerState get_peer_state() const override { return inner_->get_peer_state(); }
  std::string get_peer_identity() const override { return inner_->get_peer_identity(); }

 private:
  Task<Result<>> send_with_delay(BufferChain data) {
    co_await wait_for_delivery(outbound_, get_total_size(data));
    co_return co_await inner_->send(std::move(data));
  }

  Task<> wait_for_delivery(PortPath path, size_t size_bytes) {
    co_await wait_until_unblocked(path, size_bytes);
    for (size_t offset = 0; offset < size_bytes; offset += kPartitionedPacketBytes) {
      if (std::cmp_greater_equal(runtime_.generate_random() % 100, path.get_loss_percent())) continue;
      co_await sleep_for(Duration(runtime_.generate_random() % kMaxRetransmitDelay.count()));
      break;
    }
  }

  Runtime& runtime_;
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
  co_return std::make_unique<PartitionedSocket>(*this, outbound, std::move(socket));
}

}  // namespace strew
