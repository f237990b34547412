// The connections and rates of one gateway's clients, assembled from the changes in its heartbeats. No I/O.
#pragma once

#include <map>

#include "placement/ids.h"
#include "protocol/journal_service.pb.h"

namespace strew {

class ClientTable {
 public:
  // A heartbeat that timed out can arrive after its successor.
  bool is_new_report(const wire::GatewayHeartbeatRequest& request) const {
    return request.client_report_number() > report_number_;
  }

  void apply_heartbeat(const wire::GatewayHeartbeatRequest& request) {
    if (!is_new_report(request)) return;
    is_complete_ = request.has_all_clients() || (is_complete_ && request.client_report_number() == report_number_ + 1);
    report_number_ = request.client_report_number();
    if (request.has_all_clients()) clients_ = reports_ = {};
    for (const wire::VolumeClients& clients : request.clients()) {
      if (clients.connection_count() == 0 && clients.reads().recent_failure_count() == 0 &&
          clients.writes().recent_failure_count() == 0) {
        reports_.erase(VolumeId{clients.volume()});
      } else {
        reports_[VolumeId{clients.volume()}] = clients;
      }
      if (clients.connection_count() == 0) {
        clients_.erase(VolumeId{clients.volume()});
      } else {
        clients_[VolumeId{clients.volume()}] = clients;
      }
    }
  }

  // False from a missed heartbeat until one has all clients.
  bool is_complete() const { return is_complete_; }
  const std::map<VolumeId, wire::VolumeClients>& get_clients() const { return clients_; }
  // As get_clients, and also the volumes that have recent failures and no connection.
  const std::map<VolumeId, wire::VolumeClients>& get_reports() const { return reports_; }

 private:
  std::map<VolumeId, wire::VolumeClients> clients_;
  std::map<VolumeId, wire::VolumeClients> reports_;
  uint64_t report_number_ = 0;
  bool is_complete_ = false;
};

}  // namespace strew
