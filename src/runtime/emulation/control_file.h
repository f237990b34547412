// The settings of emulated hardware, in a file that every node and the CLI map into memory. A change takes effect at
// once, survives restarts, and costs a node one load to read.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "base/result.h"

namespace strew {

// The values are part of the file format.
enum class DiskFault : uint8_t {
  kNone = 0,
  kFail = 1,   // Reads and writes fail.
  kPause = 2,  // Reads and writes hang.
  kSlow = 3,   // Reads and writes take one more second.
};

// How one disk, or one machine, differs from the others. 0 means no difference.
struct DiskDegradation {
  std::atomic<uint64_t> bandwidth;
  std::atomic<uint64_t> delay_us;
};
struct MachineDegradation {
  std::atomic<uint64_t> link_bandwidth;
  std::atomic<uint32_t> max_packet_bytes;
  std::atomic<uint8_t> loss_percent;
  std::atomic<uint8_t> stolen_processor_percent;
};

class ControlFile {
 public:
  // Creates the file if it does not exist. The references below stay valid for the life of the result.
  static Result<std::unique_ptr<ControlFile>> open(const std::string& path);
  ControlFile(const ControlFile&) = delete;
  ControlFile& operator=(const ControlFile&) = delete;
  ~ControlFile();

  // In bytes per second. 0 is unlimited.
  std::atomic<uint64_t>& get_disk_bandwidth();
  std::atomic<uint64_t>& get_link_bandwidth();

  // Returns the fault of the disk at disk_path, and adds an entry for it if there is none.
  Result<std::atomic<DiskFault>*> find_disk_fault(std::string_view disk_path);
  // Likewise returns one more than the index of the disk's block that fails reads until it is written, or 0 for none.
  Result<std::atomic<uint32_t>*> find_unreadable_block_end(std::string_view disk_path);
  Result<DiskDegradation*> find_disk_degradation(std::string_view disk_path);
  // A machine is identified by the port that its node listens on.
  MachineDegradation& get_machine_degradation(uint16_t port) const;

  // Replaces the partition: traffic from source_ports to destination_ports is blocked, and the reverse unless
  // is_one_way.
  void set_partition(std::span<const uint16_t> source_ports, std::span<const uint16_t> destination_ports,
                     bool is_one_way);
  bool is_blocked(uint16_t source_port, uint16_t destination_port) const;

 private:
  struct Layout;

  explicit ControlFile(Layout* layout) : layout_(layout) {}

  Result<size_t> find_disk_index(std::string_view disk_path);

  Layout* layout_;
};

}  // namespace strew
