// A simulated process whose connections share an emulated link.
#pragma once

#include "runtime/emulation/emulated_socket.h"
#include "runtime/simulator/simulator.h"

namespace strew {

class ThrottledProcess : public SimulatedProcess {
 public:
  ThrottledProcess(Simulator& simulator, std::string process_name, size_t process_index,
                   const std::atomic<uint64_t>& link_bandwidth)
      : SimulatedProcess(simulator, std::move(process_name), process_index),
        link_(link_bandwidth, &own_link_bandwidth_) {}

  Result<std::unique_ptr<Listener>> listen(const std::string& address) override {
    return std::make_unique<EmulatedListener>(link_, SimulatedProcess::listen(address).value());
  }
  Task<Result<std::unique_ptr<Socket>>> connect(std::string address) override {
    CO_ASSIGN_OR_RETURN(auto socket, co_await SimulatedProcess::connect(std::move(address)));
    co_return std::make_unique<EmulatedSocket>(link_, std::move(socket));
  }
  // The bytes that have entered the link, outbound and inbound.
  std::array<uint64_t, 2> get_link_bytes() {
    return {link_.outbound.enqueue(now(), 0), link_.inbound.enqueue(now(), 0)};
  }

  void set_link_bandwidth(uint64_t bytes_per_second) { own_link_bandwidth_ = bytes_per_second; }

 private:
  std::atomic<uint64_t> own_link_bandwidth_ = 0;
  EmulatedLink link_;
};

}  // namespace strew
