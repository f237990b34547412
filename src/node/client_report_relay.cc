#include "node/client_report_relay.h"

#include <algorithm>

#include "protocol/volume_methods.h"

namespace strew {
namespace {

constexpr size_t kMaxReportCount = 65536;
constexpr Duration kDeliveryRetryDelay = 100ms;

}  // namespace

Task<Result<Message<wire::Empty>>> ClientReportRelay::enqueue_report(Message<wire::ReportClientsRequest> request) {
  wire::ReportClientsRequest unsequenced_report = request.body;
  unsequenced_report.clear_sequence();
  std::string key = unsequenced_report.SerializeAsString();
  if (const auto queued = reports_.find(key); queued != reports_.end()) {
    queued->second.set_sequence(std::max(queued->second.sequence(), request.body.sequence()));
    co_return {};
  }
  if (reports_.size() >= kMaxReportCount) {
    co_return make_error(ErrorCode::kBusy, "{} client reports wait for a controller", reports_.size());
  }
  reports_.emplace(key, std::move(request.body));
  queued_keys_.push_back(std::move(key));
  report_added_.notify_all();
  co_return {};
}

Task<> ClientReportRelay::deliver_reports() {
  while (true) {
    while (reports_.empty()) co_await report_added_.wait();
    const auto queued = reports_.find(queued_keys_.front());
    const wire::ReportClientsRequest report = queued->second;
    if (!co_await controller_.call(kReportClients, report)) {
      co_await sleep_for(kDeliveryRetryDelay);
      continue;
    }
    queued_keys_.pop_front();
    if (queued->second.sequence() == report.sequence()) {
      reports_.erase(queued);
    } else {
      queued_keys_.push_back(queued->first);  // A later report was merged during the call.
    }
  }
}

}  // namespace strew
