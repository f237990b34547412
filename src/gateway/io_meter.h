// Counts the connections and requests of this gateway's clients, for its heartbeats.
#pragma once

#include <map>
#include <set>

#include "gateway/session.h"
#include "placement/ids.h"
#include "protocol/controller.pb.h"
#include "runtime/runtime.h"

namespace strew {

class IoMeter {
 public:
  explicit IoMeter(Runtime& runtime);

  // Returns a session that counts what it passes on. It is destroyed before the meter.
  std::unique_ptr<Session> meter_session(VolumeId volume, std::unique_ptr<Session> session);
  // Adds the volumes whose figures have changed, so that an idle one causes no traffic.
  void fill_heartbeat(wire::GatewayHeartbeatRequest& request);
  // The next heartbeat lists every volume.
  void request_all_clients() { needs_all_clients_ = true; }
  // Is set when a volume gets its first connection or loses its last. fill_heartbeat resets it.
  Event& get_change_event() { return changed_; }

 private:
  class MeteredSession;
  struct Counts {
    uint64_t request_count = 0;
    uint64_t size_bytes = 0;
    Duration latency{};
  };
  struct VolumeClients {
    wire::VolumeClients report;  // With the rates of the previous window.
    Counts reads;                // Of the current window.
    Counts writes;
    bool is_active = false;
  };

  void close_window();

  Runtime& runtime_;
  wire::GatewayIoTotals totals_;
  std::map<VolumeId, VolumeClients> volumes_;  // Those with a connection.
  std::set<VolumeId> active_volumes_;          // With a request in the current or the previous window.
  std::set<VolumeId> unreported_volumes_;
  uint64_t report_number_ = 0;
  bool needs_all_clients_ = true;
  TimePoint window_start_;
  Event changed_;
};

}  // namespace strew
