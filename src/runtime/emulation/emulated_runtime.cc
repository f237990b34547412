#include "runtime/emulation/emulated_runtime.h"

#include "runtime/emulation/emulated_device.h"

namespace strew {

Result<std::unique_ptr<Listener>> EmulatedRuntime::listen(const std::string& address) {
  ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, LinuxRuntime::listen(address));
  return std::make_unique<EmulatedListener>(link_, std::move(listener));
}

Task<Result<std::unique_ptr<Socket>>> EmulatedRuntime::connect(std::string address) {
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, co_await PartitionedRuntime::connect(std::move(address)));
  co_return std::make_unique<EmulatedSocket>(link_, std::move(socket));
}

Task<Result<std::unique_ptr<Device>>> EmulatedRuntime::open_device(std::string path) {
  CO_ASSIGN_OR_RETURN(const std::atomic<DiskFault>* fault, get_control().find_disk_fault(path));
  CO_ASSIGN_OR_RETURN(std::atomic<uint32_t>* const block_end, get_control().find_unreadable_block_end(path));
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Device> device, co_await LinuxRuntime::open_device(std::move(path)));
  co_return std::make_unique<EmulatedDevice>(std::move(device), get_control().get_disk_bandwidth(), *fault, block_end);
}

}  // namespace strew
