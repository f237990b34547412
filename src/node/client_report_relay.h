// Holds the reports of clients that connected while their gateway reached no controller, and delivers them to the
// leader. So the leader learns of such a client even if that gateway never returns.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "protocol/common.pb.h"
#include "protocol/controller_client.h"
#include "protocol/volume_service.pb.h"

namespace strew {

class ClientReportRelay {
 public:
  explicit ClientReportRelay(ControllerClient& controller) : controller_(controller) {}

  // Merges reports that differ only in their sequence. Returns kBusy if the queue is full.
  Task<Result<Message<wire::Empty>>> enqueue_report(Message<wire::ReportClientsRequest> request);
  // It never returns.
  Task<> deliver_reports();
  bool has_queued_reports() const { return !reports_.empty(); }

 private:
  ControllerClient& controller_;
  std::map<std::string, wire::ReportClientsRequest> reports_;  // By their serialization without the sequence.
  std::deque<std::string> queued_keys_;                        // The keys of reports_, in delivery order.
  Condition report_added_;
};

}  // namespace strew
