#include "gateway/io_meter.h"

#include <algorithm>

#include "protocol/latency_buckets.h"

namespace strew {
namespace {

constexpr Duration kRateWindow = 1s;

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
    meter_.active_volumes_.erase(volume_);
    meter_.volumes_.erase(volume_);
    meter_.changed_.set();
  }

  Task<Result<>> attach_client(const Socket& socket) override { return session_->attach_client(socket); }
  void record_disconnect_request() override { session_->record_disconnect_request(); }
  uint64_t get_size_bytes() const override { return session_->get_size_bytes(); }
  Event& get_end_event() override { return session_->get_end_event(); }

  Task<Result<std::vector<AllocationExtent>>> get_allocation(uint64_t offset, uint64_t size_bytes) override {
    return session_->get_allocation(offset, size_bytes);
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

 private:
  template <typename T>
  Task<Result<T>> measure(Task<Result<T>> request, uint64_t size_bytes, wire::IoTotals& totals, Counts& counts) {
    const TimePoint start_time = meter_.runtime_.now();
    Result<T> result = co_await request;
    if (!result) {
      count_error(result.error().code, totals);
      co_return result;
    }
    const Duration latency = meter_.runtime_.now() - start_time;
    if (!std::exchange(clients_.is_active, true)) meter_.active_volumes_.insert(volume_);
    counts = {counts.request_count + 1, counts.size_bytes + size_bytes, counts.latency + latency};
    totals.set_size_bytes(totals.size_bytes() + size_bytes);
    totals.set_latency_ns(totals.latency_ns() + latency.count());
    const auto bucket = std::ranges::lower_bound(kLatencyBucketBounds, latency) - kLatencyBucketBounds.begin();
    ++totals.mutable_bucket_counts()->at(static_cast<int>(bucket));
    co_return result;
  }

  static void count_error(ErrorCode code, wire::IoTotals& totals) {
    if (code == ErrorCode::kNoSpace) {
      totals.set_no_space_count(totals.no_space_count() + 1);
    } else if (code == ErrorCode::kTooFewHomes) {
      totals.set_too_few_homes_count(totals.too_few_homes_count() + 1);
    } else if (code != ErrorCode::kSessionEnded) {
      totals.set_error_count(totals.error_count() + 1);
    }
  }

  IoMeter& meter_;
  VolumeId volume_;
  VolumeClients& clients_;
  std::unique_ptr<Session> session_;
};

IoMeter::IoMeter(Runtime& runtime) : runtime_(runtime), window_start_(runtime.now()) {
  for (wire::IoTotals* totals : {totals_.mutable_reads(), totals_.mutable_writes()}) {
    totals->mutable_bucket_counts()->Resize(kLatencyBucketBounds.size() + 1, 0);
  }
}

std::unique_ptr<Session> IoMeter::meter_session(VolumeId volume, std::unique_ptr<Session> session) {
  return std::make_unique<MeteredSession>(*this, volume, std::move(session));
}

void IoMeter::close_window() {
  const TimePoint now = runtime_.now();
  const double seconds = to_seconds(now - std::exchange(window_start_, now));
  const auto take_rates = [&](Counts& counts, wire::IoRates& rates) {
    const auto request_count = static_cast<double>(counts.request_count);
    rates.set_requests_per_second(request_count / seconds);
    rates.set_bytes_per_second(static_cast<double>(counts.size_bytes) / seconds);
    rates.set_mean_latency_seconds(to_seconds(counts.latency) / std::max(1.0, request_count));
    counts = {};
  };
  for (const VolumeId id : std::exchange(active_volumes_, {})) {
    VolumeClients& clients = volumes_.at(id);
    clients.is_active = clients.reads.request_count + clients.writes.request_count > 0;
    if (clients.is_active) active_volumes_.insert(id);
    unreported_volumes_.insert(id);
    take_rates(clients.reads, *clients.report.mutable_reads());
    take_rates(clients.writes, *clients.report.mutable_writes());
  }
}

void IoMeter::fill_heartbeat(wire::GatewayHeartbeatRequest& request) {
  changed_.reset();
  if (runtime_.now() - window_start_ >= kRateWindow) close_window();
  *request.mutable_io_totals() = totals_;
  request.set_client_report_number(++report_number_);
  request.set_has_all_clients(std::exchange(needs_all_clients_, false));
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

}  // namespace strew
