// A virtqueue whose guest writes anything. Each section replaces the start of the memory, also under requests in
// progress, and its kind may restart the device. The session aborts on a request outside the volume, and every request
// that was taken must complete.
#include "runtime/simulator/simulator.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/unit/gateway/memory_session.h"
#include "tests/unit/gateway/vhost/test_driver.h"

namespace strew {

std::vector<FuzzInput> make_seed_inputs() {
  using vhost::TestDriver;
  vhost::GuestMemory memory;
  const TestDriver driver(memory);
  uint16_t head = 0;
  for (const uint32_t type : {VIRTIO_BLK_T_OUT, VIRTIO_BLK_T_IN, VIRTIO_BLK_T_FLUSH, VIRTIO_BLK_T_GET_ID}) {
    driver.submit_request(head++, type, 1, TestDriver::kRegionBytes - 100);
  }
  driver.store_value(TestDriver::kDataAddress, virtio_blk_discard_write_zeroes{1, 2, 0});
  for (const uint32_t type : {VIRTIO_BLK_T_DISCARD, VIRTIO_BLK_T_WRITE_ZEROES}) {
    driver.submit_request(head++, type, 0, TestDriver::kDataAddress, 16);
  }
  const std::string content = copy_to_string(driver.load_value<std::array<uint8_t, TestDriver::kDataAddress + 16>>(0));
  return {{{0, content}}, {{0, content}, {1, ""}}};
}

void run_fuzz_input(const FuzzInput& input) {
  Simulator simulator;
  SimulatedProcess& gateway = simulator.add_process("gateway");
  MemoryVolume volume(4 * kBlockBytes);
  volume.service_time = 1ms;
  MemorySession session(volume);
  frontend::RequestAdmission admission(gateway, {});
  vhost::DeviceState device;
  const vhost::TestDriver driver(device.memory);
  vhost::DeviceQueue& queue = device.queues[0];
  std::optional<vhost::RequestDispatcher> dispatcher;
  for (const InputSection& section : input) {
    (void)device.memory.write(0, to_bytes(section.content));
    if (!dispatcher || section.kind % 2 == 1) {
      dispatcher.reset();
      queue.ring = driver.open_queue();
      dispatcher.emplace(gateway, device, session, admission);
    }
    device.has_work.set();
    simulator.run_for(2ms);
  }
  queue.is_stopping = true;
  simulator.run_for(1s);
  STREW_CHECK(!queue.ring || !queue.ring->has_pending());
}

}  // namespace strew
