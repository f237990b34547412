#include "gateway/frontend/request_admission.h"

namespace strew::frontend {

AdmissionQueue::AdmissionQueue(Executor& executor, AdmissionSettings settings)
    : settings_(std::move(settings)), tasks_(executor) {
  tasks_.spawn(expire_grants());
}

Semaphore::Awaiter AdmissionQueue::acquire_permit(const RequestMemory::Account& account, bool is_first,
                                                  uint64_t size_bytes) {
  const bool has_busy_volume =
      size_bytes > settings_.min_charged_bytes && account.get_sibling_bytes() >= settings_.budget_bytes;
  Semaphore& budget = is_first && !has_busy_volume ? first_request_budget_ : further_request_budget_;
  return budget.acquire(std::max(size_bytes, settings_.min_charged_bytes));
}

std::unique_ptr<AdmissionQueue::Grant> AdmissionQueue::make_grant(Semaphore::Permit permit, Session& session) {
  auto grant = std::make_unique<Grant>();
  grant->queue = this;
  grant->share.permit = std::move(permit);
  session.release_when_throttled(grant->share);
  recent_grants_.push_back(*grant);
  return grant;
}

Task<> AdmissionQueue::expire_grants() {
  while (true) {
    co_await sleep_for(settings_.expiry_interval);
    if (!std::exchange(has_old_success_, false)) {
      old_grants_.clear_and_dispose([](Grant* grant) { grant->share.permit = {}; });
    }
    for (Grant& grant : recent_grants_) grant.is_old = true;
    old_grants_.splice(old_grants_.end(), recent_grants_);
  }
}

}  // namespace strew::frontend
