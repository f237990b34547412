#include "runtime/emulation/emulated_runtime.h"

#include <thread>

#include "runtime/emulation/emulated_device.h"
#include "runtime/thread.h"

namespace strew {

Result<std::unique_ptr<Listener>> EmulatedRuntime::listen(const std::string& address) {
  ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener, LinuxRuntime::listen(address));
  tasks_.cancel_all();
  tasks_.spawn(steal_processor_time());
  return std::make_unique<EmulatedListener>(link_, std::move(listener));
}

Task<Result<std::unique_ptr<Socket>>> EmulatedRuntime::connect(std::string address) {
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, co_await PartitionedRuntime::connect(std::move(address)));
  co_return std::make_unique<EmulatedSocket>(link_, std::move(socket));
}

Task<Result<std::unique_ptr<Device>>> EmulatedRuntime::open_device(std::string path) {
  CO_ASSIGN_OR_RETURN(const std::atomic<DiskFault>* fault, get_control().find_disk_fault(path));
  CO_ASSIGN_OR_RETURN(std::atomic<uint32_t>* const block_end, get_control().find_unreadable_block_end(path));
  CO_ASSIGN_OR_RETURN(const DiskDegradation* degradation, get_control().find_disk_degradation(path));
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Device> device, co_await LinuxRuntime::open_device(std::move(path)));
  co_return std::make_unique<EmulatedDevice>(std::move(device), get_control().get_disk_bandwidth(), *fault, block_end,
                                             degradation);
}

// Blocks every thread for a part of each 100 ms, as a cgroup quota does.
Task<> EmulatedRuntime::steal_processor_time() {
  while (true) {
    const Duration stolen_time = get_degradation().stolen_processor_percent.load() * 1ms;
    co_await sleep_for(stolen_time == 0s ? 500ms : 100ms - stolen_time);
    if (stolen_time == 0s) continue;
    const auto block_thread = [stolen_time] { std::this_thread::sleep_for(stolen_time); };
    post(block_thread);
    for (const size_t index : list_worker_thread_indexes()) get_thread(index).get_executor().post(block_thread);
    co_await sleep_for(stolen_time);
  }
}

}  // namespace strew
