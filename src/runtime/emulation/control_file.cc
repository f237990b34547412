#include "runtime/emulation/control_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <boost/crc.hpp>
#include <cstddef>

#include "runtime/linux/file_descriptor.h"

namespace strew {
namespace {

constexpr uint64_t kMagicAndVersion = 0x5354524557454d'02;
constexpr size_t kMaxDiskCount = 65536;
constexpr size_t kPortCount = 65536;
constexpr uint64_t kCrc64Polynomial = 0x42f0e1eba9ea3693;

// Never 0, which marks a free entry.
uint64_t hash_path(std::string_view path) {
  boost::crc_optimal<64, kCrc64Polynomial> checksum;
  checksum.process_bytes(path.data(), path.size());
  return std::max<uint64_t>(checksum.checksum(), 1);
}

// Stores value if slot is 0. Returns whether slot holds value afterwards.
bool claim_slot(std::atomic<uint64_t>& slot, uint64_t value) {
  uint64_t found = 0;
  return slot.compare_exchange_strong(found, value) || found == value;
}

}  // namespace

// All zeros is the initial state.
struct ControlFile::Layout {
  struct Disk {
    std::atomic<uint64_t> path_hash;
    std::atomic<DiskFault> fault;
    std::atomic<uint32_t> unreadable_block_end;
  };

  // Traffic is blocked if the source's outbound_rules and the destination's inbound_rules have a bit in common.
  struct Port {
    std::atomic<uint8_t> outbound_rules;
    std::atomic<uint8_t> inbound_rules;
  };

  std::atomic<uint64_t> magic_and_version;
  std::atomic<uint64_t> disk_bandwidth;
  std::atomic<uint64_t> link_bandwidth;
  std::array<Disk, kMaxDiskCount> disks;  // A hash table with linear probing and no removal.
  std::array<Port, kPortCount> ports;
  // A file of release 0.1.0 ends here, and is extended when it is opened.
  std::array<DiskDegradation, kMaxDiskCount> disk_degradations;
  std::array<MachineDegradation, kPortCount> machine_degradations;
};

Result<std::unique_ptr<ControlFile>> ControlFile::open(const std::string& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status{};
  if (!file.is_open() || ::fstat(file.get(), &status) != 0) return make_system_error(ErrorCode::kIo, "open", path);
  const bool is_short = status.st_size == 0 || status.st_size == offsetof(Layout, disk_degradations);
  if (is_short && ::ftruncate(file.get(), sizeof(Layout)) != 0)
    return make_system_error(ErrorCode::kIo, "extend", path);
  if (is_short || status.st_size == sizeof(Layout)) {
    void* mapping = ::mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    if (mapping == MAP_FAILED) return make_system_error(ErrorCode::kIo, "map", path);
    std::unique_ptr<ControlFile> control(new ControlFile(static_cast<Layout*>(mapping)));
    if (claim_slot(control->layout_->magic_and_version, kMagicAndVersion)) return control;
  }
  return make_error(ErrorCode::kCorrupt, "{} is not an emulation control file of this version", path);
}

ControlFile::~ControlFile() { ::munmap(layout_, sizeof(Layout)); }

std::atomic<uint64_t>& ControlFile::get_disk_bandwidth() { return layout_->disk_bandwidth; }

std::atomic<uint64_t>& ControlFile::get_link_bandwidth() { return layout_->link_bandwidth; }

Result<std::atomic<DiskFault>*> ControlFile::find_disk_fault(std::string_view disk_path) {
  ASSIGN_OR_RETURN(const size_t index, find_disk_index(disk_path));
  return &layout_->disks[index].fault;
}

Result<std::atomic<uint32_t>*> ControlFile::find_unreadable_block_end(std::string_view disk_path) {
  ASSIGN_OR_RETURN(const size_t index, find_disk_index(disk_path));
  return &layout_->disks[index].unreadable_block_end;
}

Result<DiskDegradation*> ControlFile::find_disk_degradation(std::string_view disk_path) {
  ASSIGN_OR_RETURN(const size_t index, find_disk_index(disk_path));
  return &layout_->disk_degradations[index];
}

MachineDegradation& ControlFile::get_machine_degradation(uint16_t port) const {
  return layout_->machine_degradations[port];
}

Result<size_t> ControlFile::find_disk_index(std::string_view disk_path) {
  const uint64_t path_hash = hash_path(disk_path);
  for (size_t probe = 0; probe < kMaxDiskCount; ++probe) {
    const size_t index = (path_hash + probe) % kMaxDiskCount;
    if (claim_slot(layout_->disks[index].path_hash, path_hash)) return index;
  }
  return make_error(ErrorCode::kNoSpace, "the emulation control file already has {} disks", kMaxDiskCount);
}

void ControlFile::set_partition(std::span<const uint16_t> source_ports, std::span<const uint16_t> destination_ports,
                                bool is_one_way) {
  const uint8_t forward_rule = 1;
  const uint8_t reverse_rule = is_one_way ? 0 : 2;
  for (Layout::Port& port : layout_->ports) port.outbound_rules = port.inbound_rules = 0;
  for (const uint16_t port : source_ports) {
    layout_->ports[port].outbound_rules |= forward_rule;
    layout_->ports[port].inbound_rules |= reverse_rule;
  }
  for (const uint16_t port : destination_ports) {
    layout_->ports[port].inbound_rules |= forward_rule;
    layout_->ports[port].outbound_rules |= reverse_rule;
  }
}

bool ControlFile::is_blocked(uint16_t source_port, uint16_t destination_port) const {
  return (layout_->ports[source_port].outbound_rules & layout_->ports[destination_port].inbound_rules) != 0;
}

}  // namespace strew
