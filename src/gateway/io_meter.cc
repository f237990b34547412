#include "gateway/io_meter.h"

#include <algorithm>

#include "protocol/latency_buckets.h"
#include "protocol/volume_traffic.h"

namespace strew {
namespace {

constexpr Duration kRateWindow = 1s;
// A failure or a refusal is reported for this long.
constexpr Duration kFailureReportPeriod = 5s;
constexpr double kMinReportedWaitSeconds = 0.5;

bool has_problem(const wire::VolumeClients& report) {
  return std::ranges::any_of(std::array{&report.reads(), &report.writes()}, [](const wire::IoRates* rates) {
    return rates->recent_failure_count() != 0 || rates->longest_wait_seconds() >= kMinReportedWaitSeconds;
  });
}

}  // namespace

class IoMeter::MeteredSession final : public Session {
 public:
  MeteredSession(IoMeter& meter, VolumeId volume, std::unique_ptr<Session> session)
      : meter_(meter), volume_(volume), clients_(meter.volumes_[volume]), session_(std::move(session)) {
    clients_.report.set_volume(std::to_underlying(volume));
    clients_.report.set_connection_count(clients_.report.connection_count() + 1);
    meter_.unreported_volumes_.insert(volume);
    if (clients_.report.connection_count() == 1) meter_.changed_.set();
  }
  MeteredSession(const MeteredSession&) = delete;
  MeteredSession& operator=(const MeteredSession&) = delete;

  ~MeteredSession() override {
    clients_.report.set_connection_count(clients_.report.connection_count() - 1);
    meter_.unreported_volumes_.insert(volume_);
    if (clients_.report.connection_count() != 0) return;
    meter_.changed_.set();
    // close_window removes the volume once its failures are no longer recent.
    if (clients_.reads.recent_failure_count + clients_.writes.recent_failure_count != 0) return;
    meter_.add_traffic(volume_, clients_);
    meter_.active_volumes_.erase(volume_);
    meter_.volumes_.erase(volume_);
  }

  Task<Result<>> attach_client(const Socket& socket) override { return session_->attach_client(socket); }
  Task<Result<>> make_exclusive() override { return session_->make_exclusive(); }
  wire::KeptSession save_session() const override { return session_->save_session(); }
  Task<Result<>> attach_kept_client(const Socket& socket, wire::KeptSession saved) override {
    return session_->attach_kept_client(socket, std::move(saved));
  }
  void set_close_detector(CloseDetector& detector) override { session_->set_close_detector(detector); }
  void record_disconnect_request() override { session_->record_disconnect_request(); }
  void remove_write_timeout() override {
    retries_refused_writes_ = true;
    session_->remove_write_timeout();
  }
  void set_credential(uint64_t credential_id, uint64_t revocation_count) override {
    session_->set_credential(credential_id, revocation_count);
  }
  uint64_t get_size_bytes() const override { return session_->get_size_bytes(); }
  Event& get_end_event() override { return session_->get_end_event(); }

  Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t offset, uint64_t size_bytes,
                                                             uint32_t max_extent_count) override {
    return session_->get_allocation(offset, size_bytes, max_extent_count);
  }
  Task<Result<BufferChain>> read(uint64_t offset, uint64_t size_bytes) override {
    return measure(session_->read(offset, size_bytes), size_bytes, *meter_.totals_.mutable_reads(), clients_.reads);
  }
  Task<Result<>> write(uint64_t offset, Buffer data) override {
    const uint64_t size_bytes = data.size();
    return measure(session_->write(offset, std::move(data)), size_bytes, *meter_.totals_.mutable_writes(),
                   clients_.writes);
  }
  // It counts as a write without bytes.
  Task<Result<>> write_zeros(uint64_t offset, uint64_t size_bytes) override {
    return measure(session_->write_zeros(offset, size_bytes), 0, *meter_.totals_.mutable_writes(), clients_.writes);
  }
  Task<Result<>> write_once(uint64_t offset, uint64_t size_bytes, Buffer data, ClientWriteAttempt attempt) override {
    const uint64_t data_bytes = data.size();
    return measure(session_->write_once(offset, size_bytes, std::move(data), attempt), data_bytes,
                   *meter_.totals_.mutable_writes(), clients_.writes);
  }
  Task<Result<>> write_deferred(WriteBounds bounds, WriteSource& source) override {
    return measure(session_->write_deferred(bounds, source), bounds.data_bytes, *meter_.totals_.mutable_writes(),
                   clients_.writes);
  }
  void release_write_slots(uint64_t first_slot) override { session_->release_write_slots(first_slot); }
  uint32_t get_tag_generation() const override { return session_->get_tag_generation(); }

 private:
  template <typename T>
  Task<Result<T>> measure(Task<Result<T>> request, uint64_t size_bytes, wire::IoTotals& totals, Requests& requests) {
    PendingRequest pending;
    pending.start_time = meter_.runtime_.now();
    pending.size_bytes = size_bytes;
    requests.pending.push_back(pending);
    if (!std::exchange(clients_.is_active, true)) meter_.active_volumes_.insert(volume_);
    Result<T> result = co_await request;
    if (!result) {
      count_error(result.error().code, totals, requests);
      co_return result;
    }
    const Duration latency = meter_.runtime_.now() - pending.start_time;
    Counts& counts = requests.counts;
    counts = {counts.request_count + 1, counts.size_bytes + size_bytes, counts.latency + latency};
    totals.set_size_bytes(totals.size_bytes() + size_bytes);
    totals.set_latency_ns(totals.latency_ns() + latency.count());
    const auto bucket = std::ranges::lower_bound(kLatencyBucketBounds, latency) - kLatencyBucketBounds.begin();
    ++totals.mutable_bucket_counts()->at(static_cast<int>(bucket));
    co_return result;
  }

  void count_error(ErrorCode code, wire::IoTotals& totals, Requests& requests) const {
    const bool is_refusal = code == ErrorCode::kNoSpace || code == ErrorCode::kTooFewHomes;
    // The client repeats a write that has lost its position at once, and has itself caused an invalid one.
    if (code == ErrorCode::kConflict || code == ErrorCode::kInvalidArgument) return;
    if (code == ErrorCode::kSessionEnded || (is_refusal && retries_refused_writes_)) return;
    ++requests.recent_failure_count;
    requests.last_failure_time = meter_.runtime_.now();
    if (code == ErrorCode::kNoSpace) {
      totals.set_no_space_count(totals.no_space_count() + 1);
    } else if (code == ErrorCode::kTooFewHomes) {
      totals.set_too_few_homes_count(totals.too_few_homes_count() + 1);
    } else {
      totals.set_error_count(totals.error_count() + 1);
    }
  }

  IoMeter& meter_;
  VolumeId volume_;
  VolumeClients& clients_;
  std::unique_ptr<Session> session_;
  bool retries_refused_writes_ = false;  // The client then sees only a delay.
};

IoMeter::IoMeter(Runtime& runtime) : runtime_(runtime), window_start_(runtime.now()) {
  for (wire::IoTotals* totals : {totals_.mutable_reads(), totals_.mutable_writes()}) {
    totals->mutable_bucket_counts()->Resize(kLatencyBucketBounds.size() + 1, 0);
  }
}

std::unique_ptr<Session> IoMeter::meter_session(VolumeId volume, std::unique_ptr<Session> session) {
  return std::make_unique<MeteredSession>(*this, volume, std::move(session));
}

void IoMeter::record_throttle_delay(VolumeId volume, Duration delay) {
  VolumeClients& clients = volumes_.at(volume);
  const TimePoint now = runtime_.now();
  clients.throttling.advance_to(now);
  clients.throttling.end_time = std::max(clients.throttling.end_time, now + delay);
  if (!std::exchange(clients.is_active, true)) active_volumes_.insert(volume);
}

void IoMeter::record_admission(VolumeId volume, Duration wait) {
  Throttling& throttling = volumes_.at(volume).throttling;
  throttling.total_wait += wait;
  ++throttling.admission_count;
}

void IoMeter::record_refusal(std::string cause) {
  refusal_cause_ = std::move(cause);
  refusal_time_ = runtime_.now();
}

void IoMeter::close_window() {
  const TimePoint now = runtime_.now();
  const double seconds = to_seconds(now - std::exchange(window_start_, now));
  // Returns whether any figure is not zero.
  const auto take_rates = [&](Requests& requests, wire::IoRates& rates) {
    const Counts counts = std::exchange(requests.counts, {});
    const auto request_count = static_cast<double>(counts.request_count);
    rates.set_requests_per_second(request_count / seconds);
    rates.set_bytes_per_second(static_cast<double>(counts.size_bytes) / seconds);
    rates.set_mean_latency_seconds(to_seconds(counts.latency) / std::max(1.0, request_count));
    rates.set_longest_wait_seconds(requests.pending.empty() ? 0
                                                            : to_seconds(now - requests.pending.front().start_time));
    uint64_t pending_bytes = 0;
    for (const PendingRequest& pending : requests.pending) pending_bytes += pending.size_bytes;
    rates.set_pending_bytes(pending_bytes);
    if (now - requests.last_failure_time > kFailureReportPeriod) requests.recent_failure_count = 0;
    rates.set_recent_failure_count(requests.recent_failure_count);
    return counts.request_count + requests.recent_failure_count > 0 || !requests.pending.empty();
  };
  for (const VolumeId id : std::exchange(active_volumes_, {})) {
    VolumeClients& clients = volumes_.at(id);
    add_traffic(id, clients);
    const bool had_problem = has_problem(clients.report);
    clients.is_active = take_rates(clients.reads, *clients.report.mutable_reads());
    clients.is_active |= take_rates(clients.writes, *clients.report.mutable_writes());
    const Throttling throttling = std::exchange(clients.throttling, {now, clients.throttling.end_time});
    clients.report.set_throttled_ratio(std::min(1.0, to_seconds(throttling.throttled_time) / seconds));
    clients.report.set_mean_throttle_wait_seconds(
        to_seconds(throttling.total_wait) / static_cast<double>(std::max<uint64_t>(throttling.admission_count, 1)));
    clients.is_active |= throttling.throttled_time + throttling.total_wait > Duration() || throttling.end_time > now;
    if (clients.is_active) active_volumes_.insert(id);
    (had_problem || has_problem(clients.report) ? unreported_volumes_ : volumes_with_new_rates_).insert(id);
    if (!clients.is_active && clients.report.connection_count() == 0) volumes_.erase(id);
  }
}

void IoMeter::fill_heartbeat(wire::GatewayHeartbeatRequest& request, bool includes_rates) {
  changed_.reset();
  if (runtime_.now() - window_start_ >= kRateWindow) close_window();
  *request.mutable_io_totals() = totals_;
  if (runtime_.now() - refusal_time_ < kFailureReportPeriod) request.set_connection_refusal(refusal_cause_);
  request.set_client_report_number(++report_number_);
  request.set_has_all_clients(std::exchange(needs_all_clients_, false));
  if (includes_rates) unreported_volumes_.merge(std::exchange(volumes_with_new_rates_, {}));
  const std::set<VolumeId> unreported = std::exchange(unreported_volumes_, {});
  if (request.has_all_clients()) {
    for (const auto& [id, clients] : volumes_) *request.add_clients() = clients.report;
    return;
  }
  for (const VolumeId id : unreported) {
    wire::VolumeClients& report = *request.add_clients();
    report.set_volume(std::to_underlying(id));
    if (const auto connected = volumes_.find(id); connected != volumes_.end()) report = connected->second.report;
  }
}

void IoMeter::add_traffic(VolumeId volume, VolumeClients& clients) {
  const Counts& reads = clients.reads.counts;
  const Counts& writes = clients.writes.counts;
  clients.throttling.advance_to(runtime_.now());
  if (reads.request_count + writes.request_count == 0 && clients.throttling.throttled_time == Duration()) return;
  wire::VolumeTraffic traffic;
  traffic.set_read_count(reads.request_count);
  traffic.set_read_bytes(reads.size_bytes);
  traffic.set_read_latency_us(reads.latency / 1us);
  traffic.set_write_count(writes.request_count);
  traffic.set_written_bytes(writes.size_bytes);
  traffic.set_write_latency_us(writes.latency / 1us);
  traffic.set_throttled_us(clients.throttling.throttled_time / 1us);
  traffic.set_volume(std::to_underlying(volume));
  add_unreported_traffic(traffic);
}

void IoMeter::add_unreported_traffic(const wire::VolumeTraffic& traffic) {
  wire::VolumeTraffic& total = unreported_traffic_[VolumeId{traffic.volume()}];
  total.set_volume(traffic.volume());
  add_volume_traffic(total, traffic);
}

void IoMeter::save_traffic(wire::KeptThread& thread) {
  close_window();
  for (auto& [id, traffic] : std::exchange(unreported_traffic_, {}))
    *thread.add_unreported_traffic() = std::move(traffic);
}

void IoMeter::restore_traffic(const wire::KeptThread& thread) {
  for (const wire::VolumeTraffic& traffic : thread.unreported_traffic()) add_unreported_traffic(traffic);
}

void IoMeter::take_traffic(wire::GatewayHeartbeatRequest& request) {
  for (auto& [id, traffic] : std::exchange(unreported_traffic_, {})) *request.add_traffic() = std::move(traffic);
}

}  // namespace strew
