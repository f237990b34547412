// The connections and rates of one gateway's clients, assembled from the changes in its heartbeats. No I/O.
#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "placement/ids.h"
#include "protocol/journal_service.pb.h"

namespace strew {

// Has a pair for each entry of each journal's ClientTable, so that a request about one volume visits no other journal.
using ReporterIndex = absl::btree_set<std::pair<VolumeId, JournalId>>;

class ClientTable {
 public:
  // A heartbeat that timed out can arrive after its successor.
  bool is_new_report(const wire::GatewayHeartbeatRequest& request) const {
    return request.client_report_number() > report_number_;
  }

  void apply_heartbeat(const wire::GatewayHeartbeatRequest& request, ReporterIndex& index) {
    if (!is_new_report(request)) return;
    const JournalId journal{request.journal()};
    is_complete_ = request.has_all_clients() || (is_complete_ && request.client_report_number() == report_number_ + 1);
    report_number_ = request.client_report_number();
    if (request.has_all_clients()) clear_reports(journal, index);
    for (const wire::VolumeClients& clients : request.clients()) {
      const VolumeId volume{clients.volume()};
      if (clients.connection_count() == 0 && clients.reads().recent_failure_count() == 0 &&
          clients.writes().recent_failure_count() == 0) {
        if (reports_.erase(volume) > 0) index.erase({volume, journal});
        continue;
      }
      const auto [entry, is_new] = reports_.try_emplace(volume);
      if (is_new) index.emplace(volume, journal);
      entry->second = clients;
    }
  }

  void clear_reports(JournalId journal, ReporterIndex& index) {
    for (const auto& [volume, clients] : reports_) index.erase({volume, journal});
    reports_.clear();
  }

  // False from a missed heartbeat until one has all clients.
  bool is_complete() const { return is_complete_; }
  // Of the volumes that have a connection or recent failures.
  const std::map<VolumeId, wire::VolumeClients>& get_reports() const { return reports_; }

 private:
  std::map<VolumeId, wire::VolumeClients> reports_;
  uint64_t report_number_ = 0;
  bool is_complete_ = false;
};

}  // namespace strew
