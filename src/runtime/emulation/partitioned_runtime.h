// The Linux runtime on a network that can be partitioned. A process is identified by the port that it listens on.
//
// Invariants:
// - The connecting side applies both directions, because only it knows both ends.
// - A blocked direction holds its bytes and its end of stream, and delivers them after the heal, as TCP does.
// - A transfer above either machine's max_packet_bytes is blocked likewise, and a lost packet delays its stream.
// - A connection is established only while neither direction is blocked.
#pragma once

#include "runtime/emulation/control_file.h"
#include "runtime/linux/linux_runtime.h"

namespace strew {

class PartitionedRuntime : public LinuxRuntime {
 public:
  PartitionedRuntime(std::unique_ptr<IoRing> ring, const std::string& name, std::unique_ptr<ControlFile> control,
                     uint16_t listen_port)
      : LinuxRuntime(std::move(ring), name), control_(std::move(control)), listen_port_(listen_port) {}

  Task<Result<std::unique_ptr<Socket>>> connect(std::string address) override;

 protected:
  ControlFile& get_control() { return *control_; }
  const MachineDegradation& get_degradation() const { return control_->get_machine_degradation(listen_port_); }

 private:
  std::unique_ptr<ControlFile> control_;
  uint16_t listen_port_;
};

}  // namespace strew
