// Counts the connections and requests of this gateway's clients, for its heartbeats.
#pragma once

#include <boost/intrusive/list.hpp>
#include <map>
#include <set>

#include "gateway/session.h"
#include "placement/ids.h"
#include "protocol/journal_service.pb.h"
#include "runtime/runtime.h"

namespace strew {

class IoMeter {
 public:
  explicit IoMeter(Runtime& runtime);

  // Returns a session that counts what it passes on. It is destroyed before the meter.
  std::unique_ptr<Session> meter_session(VolumeId volume, std::unique_ptr<Session> session);
  // Both require a metered session of the volume. The first is called when its limits begin to delay a request, and the
  // second when they admit one, with all of the time since its arrival.
  void record_throttle_delay(VolumeId volume, Duration delay);
  void record_admission(VolumeId volume, Duration wait);
  // Called when a client connection cannot be accepted.
  void record_refusal(std::string cause);
  // Adds the volumes whose figures have changed, so that an idle one causes no traffic.
  // Without includes_rates, a volume whose only change is its rates waits for a later heartbeat.
  void fill_heartbeat(wire::GatewayHeartbeatRequest& request, bool includes_rates = true);
  // Adds the traffic of each volume that no earlier call has added.
  void take_traffic(wire::GatewayHeartbeatRequest& request);
  // For a reload. The first takes all traffic that no heartbeat has taken, and the second adds it to later heartbeats.
  void save_traffic(wire::KeptThread& thread);
  void restore_traffic(const wire::KeptThread& thread);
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
  struct PendingRequest : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    TimePoint start_time;
    uint64_t size_bytes = 0;
  };
  struct Requests {
    Counts counts;  // The successes of the current window.
    boost::intrusive::list<PendingRequest, boost::intrusive::constant_time_size<false>> pending;  // Oldest first.
    uint64_t recent_failure_count = 0;
    TimePoint last_failure_time;
  };
  struct Throttling {
    // Adds the part of the latest delays that has passed to throttled_time.
    void advance_to(TimePoint now) {
      throttled_time += std::max(std::min(now, end_time) - std::exchange(counted_time, now), Duration());
    }

    TimePoint counted_time;
    TimePoint end_time;  // Of the latest delay.
    // These are of the current window.
    Duration throttled_time{};
    Duration total_wait{};
    uint64_t admission_count = 0;
  };
  struct VolumeClients {
    wire::VolumeClients report;  // With the rates of the previous window.
    Requests reads;
    Requests writes;
    Throttling throttling;
    bool is_active = false;
  };

  void close_window();
  // Called once for each window of a volume, at its end.
  void add_traffic(VolumeId volume, VolumeClients& clients);
  void add_unreported_traffic(const wire::VolumeTraffic& traffic);

  Runtime& runtime_;
  wire::GatewayIoTotals totals_;
  std::map<VolumeId, VolumeClients> volumes_;  // Those with a connection.
  std::set<VolumeId> active_volumes_;          // Those whose figures the next window may change.
  std::set<VolumeId> unreported_volumes_;
  std::set<VolumeId> volumes_with_new_rates_;
  std::map<VolumeId, wire::VolumeTraffic> unreported_traffic_;
  uint64_t report_number_ = 0;
  bool needs_all_clients_ = true;
  TimePoint window_start_;
  std::string refusal_cause_;
  TimePoint refusal_time_;
  Event changed_;
};

}  // namespace strew
