#include "load/worker.h"

#include <fmt/format.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <span>
#include <thread>

#include "load/block_content.h"

namespace strew::load {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaintenanceInterval = 10ms;
constexpr Duration kReconnectTimeout = 15s;
constexpr Duration kReconnectDelay = 50ms;
constexpr size_t kMaxBacklog = 1 << 20;
constexpr size_t kMaxUnsentBytes = 256 * 1024;
// Above this many requests per maintenance interval, sleeping between them would cost more than it saves.
constexpr uint64_t kMinPollingRequestCount = 150;
constexpr int kMaxArrivalsPerPoll = 4096;  // Keeps I/O going when the rate exceeds what the thread can schedule.
constexpr uint64_t kMaxLoggedBlocks = 20;

bool is_connected(const Volume& volume) {
  return std::ranges::any_of(volume.endpoints, [](const Endpoint& endpoint) { return endpoint.connection != nullptr; });
}

// The volume must be connected.
Endpoint& select_endpoint(Volume& volume) {
  do {
    volume.endpoint_index = (volume.endpoint_index + 1) % volume.endpoints.size();
  } while (!volume.endpoints[volume.endpoint_index].connection);
  return volume.endpoints[volume.endpoint_index];
}

}  // namespace

Worker::Worker(const WorkerSettings& settings, std::vector<Volume*> volumes, const RunControl& control,
               TimePoint start_time, uint64_t seed)
    : settings_(settings),
      volumes_(std::move(volumes)),
      control_(control),
      epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      generator_(settings.workload, seed),
      statistics_(start_time) {
  std::vector<double> rates;
  for (Volume* volume : volumes_) {
    rates.push_back(volume->rate);
    for (Endpoint& endpoint : volume->endpoints) {
      endpoint.volume = volume;
      watch_connection(endpoint, EPOLL_CTL_ADD);
    }
  }
  if (settings.rate > 0) schedule_.emplace(std::move(rates), settings.workload.burst_factor, start_time, ~seed);
}

Worker::~Worker() { close(epoll_descriptor_); }

void Worker::run() {
  prctl(PR_SET_TIMERSLACK, 1);  // The default slack of 50 us would count as latency.
  TimePoint drain_deadline = TimePoint::max();
  for (TimePoint maintenance_time = Clock::now();;) {
    if (const TimePoint now = Clock::now(); now >= maintenance_time) {
      if (control_.is_stopping) drain_deadline = std::min(drain_deadline, now + to_duration(settings_.timeout_seconds));
      if (now > drain_deadline || !has_work()) break;
      if (settings_.should_reconnect) reconnect_endpoints();
      is_polling_ = std::exchange(recent_request_count_, 0) >= kMinPollingRequestCount;
      maintenance_time = now + kMaintenanceInterval;
    }
    if (schedule_) schedule_arrivals();
    for (Volume* volume : std::exchange(ready_volumes_, {})) serve_volume(*volume);
    poll_connections(schedule_ ? std::min(schedule_->get_next().time, maintenance_time) : maintenance_time);
  }
  for (Volume* volume : volumes_) {
    for (const Request& request : volume->backlog) record_request(request, "unsent");
    for (Endpoint& endpoint : volume->endpoints) {
      if (endpoint.connection) close_connection(endpoint, "unanswered");
    }
  }
}

bool Worker::accepts_requests(const Volume& volume) const {
  if (control_.is_stopping || !(settings_.should_reconnect || is_connected(volume))) return false;
  if (settings_.pass_count == 0) return true;
  // On a full cluster, each remaining write of the passes would wait for the write timeout.
  return !has_refused_write_ && volume.issued_block_count < settings_.pass_count * volume.history->get_block_count();
}

bool Worker::has_work() const {
  return std::ranges::any_of(volumes_, [&](const Volume* volume) {
    return accepts_requests(*volume) || volume->in_flight_count > 0 ||
           (!volume->backlog.empty() && (settings_.should_reconnect || is_connected(*volume)));
  });
}

void Worker::mark_ready(Volume& volume) {
  if (!std::exchange(volume.is_ready, true)) ready_volumes_.push_back(&volume);
}

void Worker::schedule_request(Volume& volume, TimePoint scheduled_time) {
  Request request = generator_.generate_request(volume.history->get_block_count(), volume.issued_block_count);
  request.scheduled_time = scheduled_time;
  request.is_marked = control_.is_marking;
  volume.issued_block_count += request.block_count;
  if (volume.backlog.size() < kMaxBacklog) {
    volume.backlog.push_back(request);
  } else {
    record_request(request, "unsent");
  }
}

void Worker::schedule_arrivals() {
  const TimePoint now = Clock::now();
  for (int count = 0; count < kMaxArrivalsPerPoll && schedule_->get_next().time <= now; ++count, schedule_->advance()) {
    Volume& volume = *volumes_[schedule_->get_next().volume_index];
    if (!accepts_requests(volume)) continue;
    schedule_request(volume, schedule_->get_next().time);
    mark_ready(volume);
  }
}

void Worker::serve_volume(Volume& volume) {
  volume.is_ready = false;
  while (!schedule_ && volume.in_flight_count + volume.backlog.size() < settings_.depth && is_connected(volume) &&
         accepts_requests(volume)) {
    schedule_request(volume, Clock::now());
  }
  while (volume.in_flight_count < settings_.depth && is_connected(volume) && !volume.backlog.empty()) {
    Endpoint& endpoint = select_endpoint(volume);
    // A large payload is generated only when the previous one has been sent, so that it is still in the cache.
    if (volume.endpoints.size() == 1 && endpoint.connection->get_unsent_bytes() >= kMaxUnsentBytes) {
      send_commands(endpoint);
      if (!endpoint.connection) continue;
      if (endpoint.connection->get_unsent_bytes() > 0) return;  // EPOLLOUT makes the volume ready again.
    }
    issue_request(endpoint, volume.backlog.front());
    volume.backlog.pop_front();
  }
  for (Endpoint& endpoint : volume.endpoints) {
    if (endpoint.connection) send_commands(endpoint);
  }
}

void Worker::send_commands(Endpoint& endpoint) {
  if (const auto sent = endpoint.connection->send_commands(); !sent) {
    handle_connection_loss(endpoint, sent.error());
  } else if (endpoint.is_blocked != (endpoint.connection->get_unsent_bytes() > 0)) {
    watch_connection(endpoint, EPOLL_CTL_MOD);
  }
}

void Worker::issue_request(Endpoint& endpoint, const Request& request) {
  VolumeHistory& history = *endpoint.volume->history;
  ++endpoint.volume->in_flight_count;
  if (!request.is_write) {
    endpoint.connection->enqueue_command({request, history.start_read(request.first_block, request.block_count)});
    return;
  }
  const Version version = history.start_write(request.first_block, request.block_count);
  std::byte* payload = endpoint.connection->enqueue_command({request, version});
  for (size_t index = 0; index < request.block_count; ++index) {
    encode_block(history.get_tag(), request.first_block + index, version, payload + index * kBlockBytes);
  }
}

void Worker::poll_connections(TimePoint deadline) {
  std::array<epoll_event, 256> events;
  const Duration remaining = std::min(deadline - Clock::now(), kMaintenanceInterval);
  const timespec timeout{.tv_nsec =
                             is_polling_ || !ready_volumes_.empty() ? 0 : std::max(remaining, Duration(0)) / 1ns};
  const int event_count = epoll_pwait2(epoll_descriptor_, events.data(), events.size(), &timeout, nullptr);
  if (is_polling_ && event_count == 0) std::this_thread::yield();
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    Endpoint& endpoint = *static_cast<Endpoint*>(event.data.ptr);
    mark_ready(*endpoint.volume);
    if (event.events == EPOLLOUT) continue;
    const auto received = endpoint.connection->receive_replies(
        [&](const auto&... arguments) { complete_command(*endpoint.volume, arguments...); });
    if (!received) {
      handle_connection_loss(endpoint, received.error());
    } else if ((event.events & EPOLLRDHUP) != 0) {
      handle_connection_loss(endpoint, "closed by the server");
    }
  }
}

void Worker::complete_command(Volume& volume, const Connection::Command& command, std::string_view error,
                              const std::byte* data) {
  const Request& request = command.request;
  --volume.in_flight_count;
  record_request(request, error);
  for (size_t index = 0; index < request.block_count; ++index) {
    const uint64_t block_index = request.first_block + index;
    if (request.is_write) {
      volume.history->finish_write(block_index, command.history_token, error.empty());
    } else {
      verify_block(volume, block_index, command.history_token, error.empty() ? data + index * kBlockBytes : nullptr);
    }
  }
}

// `block` is null if the read failed.
void Worker::verify_block(Volume& volume, uint64_t block_index, LogicalTime start_time, const std::byte* block) {
  const auto report_wrong_block = [&](const std::string& cause) {
    if (progress_.wrong_block_count++ >= kMaxLoggedBlocks) return;
    fmt::print(stderr, "wrong_read uri={} block_index={}: {}\n", volume.endpoints.front().uri, block_index, cause);
  };
  std::optional<Version> version;
  if (block != nullptr) {
    const auto decoded = decode_block(volume.history->get_tag(), block_index, block);
    if (decoded) {
      version = *decoded;
    } else {
      report_wrong_block(decoded.error());
    }
  }
  if (const auto checked = volume.history->finish_read(block_index, start_time, version); !checked) {
    report_wrong_block(checked.error());
  }
}

void Worker::record_request(const Request& request, std::string_view error) {
  ++recent_request_count_;
  statistics_.record(request, Clock::now(), error);
  if (error.empty()) {
    ++(request.is_write ? progress_.write_count : progress_.read_count);
  } else {
    ++progress_.error_count;
    has_refused_write_ |= error == "ENOSPC";
  }
}

// EPOLLOUT is watched only while a send is blocked, because otherwise it adds an event for each request.
void Worker::watch_connection(Endpoint& endpoint, int operation) {
  endpoint.is_blocked = endpoint.connection->get_unsent_bytes() > 0;
  mark_ready(*endpoint.volume);
  epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET | (endpoint.is_blocked ? EPOLLOUT : 0U),
                    .data = {.ptr = &endpoint}};
  if (epoll_ctl(epoll_descriptor_, operation, endpoint.connection->get_descriptor(), &event) != 0) {
    handle_connection_loss(endpoint, "epoll_ctl failed");
  }
}

void Worker::close_connection(Endpoint& endpoint, std::string_view error) {
  endpoint.connection->fail_commands(
      error, [&](const auto&... arguments) { complete_command(*endpoint.volume, arguments...); });
  endpoint.connection.reset();
}

void Worker::handle_connection_loss(Endpoint& endpoint, std::string_view cause) {
  fmt::print(stderr, "connection_lost uri={}: {}\n", endpoint.uri, cause);
  ++progress_.error_count;
  close_connection(endpoint, "disconnected");
  mark_ready(*endpoint.volume);
}

// The handshake blocks, so each attempt runs on a thread of its own.
void Worker::reconnect_endpoints() {
  for (Volume* volume : volumes_) {
    for (Endpoint& endpoint : volume->endpoints) {
      if (endpoint.connection) continue;
      if (!endpoint.reconnection.valid()) {
        endpoint.reconnection = std::async(std::launch::async, [&uri = endpoint.uri] {
          std::this_thread::sleep_for(kReconnectDelay);
          return open_connection(uri, kReconnectTimeout);
        });
      } else if (endpoint.reconnection.wait_for(0s) == std::future_status::ready) {
        auto connection = endpoint.reconnection.get();
        if (!connection) continue;
        endpoint.connection = std::move(*connection);
        watch_connection(endpoint, EPOLL_CTL_ADD);
      }
    }
  }
}

}  // namespace strew::load
