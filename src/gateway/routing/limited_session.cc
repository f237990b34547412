#include "gateway/routing/limited_session.h"

#include <vector>

namespace strew {
namespace {

// A frontend drops an invalid request after its reservation. A valid one is never this far behind.
constexpr size_t kMaxEarlyReservationCount = 1024;

class LimitedSession final : public Session {
 public:
  LimitedSession(std::unique_ptr<Session> session, RoutedSession& routed, IoMeter& meter)
      : session_(std::move(session)), routed_(routed), meter_(meter) {}

  Task<Result<>> attach_client(const Socket& socket) override { return session_->attach_client(socket); }
  Task<Result<>> make_exclusive() override { return session_->make_exclusive(); }
  wire::KeptSession save_session() const override { return session_->save_session(); }
  Task<Result<>> attach_kept_client(const Socket& socket, wire::KeptSession saved) override {
    return session_->attach_kept_client(socket, std::move(saved));
  }
  void set_close_detector(CloseDetector& detector) override { session_->set_close_detector(detector); }
  void record_disconnect_request() override { session_->record_disconnect_request(); }
  void remove_write_timeout() override { session_->remove_write_timeout(); }
  void set_credential(uint64_t credential_id, uint64_t revocation_count) override {
    session_->set_credential(credential_id, revocation_count);
  }
  uint64_t get_size_bytes() const override { return session_->get_size_bytes(); }
  Event& get_end_event() override { return session_->get_end_event(); }
  bool is_throttled() const override { return routed_.is_throttled(); }
  bool has_limits() const override { return routed_.has_limits(); }
  Task<> reserve_limits(uint64_t size_bytes) override {
    co_await wait_for_limits(size_bytes);
    if (reserved_sizes_.size() == kMaxEarlyReservationCount) reserved_sizes_.erase(reserved_sizes_.begin());
    reserved_sizes_.push_back(size_bytes);
  }
  void release_when_throttled(AdmissionPermit& permit) override {
    if (has_limits()) permits_.push_back(permit);
  }

  Task<Result<BufferChain>> read(uint64_t offset, uint64_t size_bytes) override {
    return apply_limits(session_->read(offset, size_bytes), size_bytes);
  }
  Task<Result<>> write(uint64_t offset, Buffer data) override {
    const uint64_t size_bytes = data.size();
    return apply_limits(session_->write(offset, std::move(data)), size_bytes);
  }
  Task<Result<>> write_zeros(uint64_t offset, uint64_t size_bytes) override {
    return apply_limits(session_->write_zeros(offset, size_bytes), 0);
  }
  Task<Result<>> write_once(uint64_t offset, uint64_t size_bytes, Buffer data, ClientWriteAttempt attempt) override {
    const uint64_t data_bytes = data.size();
    return apply_limits(session_->write_once(offset, size_bytes, std::move(data), attempt), data_bytes);
  }
  Task<Result<>> write_deferred(WriteBounds bounds, WriteSource& source) override {
    return apply_limits(session_->write_deferred(bounds, source), bounds.data_bytes);
  }
  void release_write_slots(uint64_t first_slot) override { session_->release_write_slots(first_slot); }
  uint32_t get_tag_generation() const override { return session_->get_tag_generation(); }
  Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t offset, uint64_t size_bytes,
                                                             uint32_t max_extent_count) override {
    return apply_limits(session_->get_allocation(offset, size_bytes, max_extent_count), 0);
  }

 private:
  template <typename T>
  Task<T> apply_limits(Task<T> request, uint64_t size_bytes) {
    if (const auto reserved = std::ranges::find(reserved_sizes_, size_bytes); reserved != reserved_sizes_.end()) {
      reserved_sizes_.erase(reserved);
      return request;
    }
    return routed_.has_limits() ? run_after_admission(std::move(request), size_bytes) : std::move(request);
  }

  template <typename T>
  Task<T> run_after_admission(Task<T> request, uint64_t size_bytes) {
    co_await wait_for_limits(size_bytes);
    co_return co_await request;
  }

  Task<> wait_for_limits(uint64_t size_bytes) {
    return routed_.wait_for_admission(size_bytes, meter_, [this] {
      permits_.clear_and_dispose([](AdmissionPermit* released) { released->permit = {}; });
    });
  }

  std::unique_ptr<Session> session_;
  RoutedSession& routed_;
  IoMeter& meter_;
  std::vector<uint64_t> reserved_sizes_;  // Of the requests that have waited in reserve_limits.
  IntrusiveList<AdmissionPermit> permits_;
};

}  // namespace

std::unique_ptr<Session> limit_session(std::unique_ptr<Session> session, RoutedSession& routed, IoMeter& meter) {
  return std::make_unique<LimitedSession>(std::move(session), routed, meter);
}

}  // namespace strew
