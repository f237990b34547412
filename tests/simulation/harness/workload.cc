#include "tests/simulation/harness/workload.h"

#include <fmt/ranges.h>

#include "base/scope_exit.h"
#include "protocol/api_methods.h"

namespace strew {
namespace {

constexpr double kSequentialReadProbability = 0.01;
constexpr double kWriteBurstProbability = 0.004;
constexpr uint64_t kBurstWriteBytes = 128 * kKiB;
constexpr uint64_t kHotBytes = 8 * kBlockBytes;
constexpr uint64_t kMaxRequestBytes = kMiB + (512 * kKiB);
constexpr uint64_t kScanBytes = 32 * kMiB;  // The largest request that NBD allows.
constexpr DurationRange kReconnectDelay{10ms, 1s};
constexpr DurationRange kQueueDelay{0ms, 500ms};
constexpr DurationRange kFenceInterval{1s, 40s};
constexpr Duration kResponseTimeout = 120s;
constexpr uint64_t kFillerWriteBytes = kMiB;

}  // namespace

Workload::~Workload() {
  for (ClusterMember& member : cluster_.get_members()) member.process.crash();
}

Result<> Workload::start() {
  RETURN_IF_ERROR(cluster_.bring_up(std::bind_front(&Workload::run_gateway_clients, this)));
  if (settings_.has_fences) operator_tasks_.spawn(fence_volumes());
  resume();
  return {};
}

Result<> Workload::suspend() {
  is_enabled_.reset();
  if (cluster_.get_simulator().run_until([this] { return outstanding_count_ == 0; }, kResponseTimeout)) return {};
  return make_error(ErrorCode::kTimeout, "{} requests got no response", outstanding_count_);
}

Result<> Workload::wait_for_progress(Duration timeout) {
  successes_.clear();
  const auto check_progress = [this]() -> Result<> {
    for (const TestVolume& volume : cluster_.get_volumes()) {
      if (successes_.contains({volume.id, ClientRequest::Kind::kRead}) &&
          successes_.contains({volume.id, ClientRequest::Kind::kWrite}))
        continue;
      return make_error(ErrorCode::kTimeout, "no progress on volume={}", volume.id);
    }
    return {};
  };
  return cluster_.wait_until(check_progress, timeout, 100ms);
}

Result<> Workload::read_all_volumes(Duration timeout) {
  for (const TestVolume& volume : cluster_.get_volumes()) volumes_to_scan_.insert(volume.id);
  const auto check_scans = [this]() -> Result<> {
    if (volumes_to_scan_.empty()) return {};
    return make_error(ErrorCode::kTimeout, "volumes {} are not readable", volumes_to_scan_);
  };
  return cluster_.wait_until(check_scans, timeout, 100ms);
}

Result<> Workload::create_filler_volume() {
  ASSIGN_OR_RETURN(const nlohmann::json volume,
                   cluster_.call_api("POST", "/v1/volumes", {{"name", "filler"}, {"size_bytes", 16 * kGiB}}));
  filler_export_name_ = volume.at("export_name");
  filler_offset_ = 0;
  return {};
}

Result<> Workload::delete_filler_volume() {
  filler_export_name_.clear();
  const auto delete_volume = [this]() -> Result<> {
    const Result<nlohmann::json> reply = cluster_.call_api("DELETE", "/v1/volumes/filler", {{"permanent", true}});
    if (reply || has_error(reply, ErrorCode::kNotFound)) return {};
    return std::unexpected(reply.error());
  };
  return cluster_.wait_until(delete_volume, kResponseTimeout);
}

// Its data is not checked.
Task<> Workload::fill_cluster(SessionProvider& sessions) {
  const Buffer data =
      generate_write_data({.kind = ClientRequest::Kind::kWrite, .size_bytes = kFillerWriteBytes, .id = UINT32_MAX});
  while (true) {
    co_await sleep_for(1s);
    const std::string export_name = filler_export_name_;
    if (export_name.empty()) continue;
    const auto session = co_await sessions.open_session(export_name);
    while (session && export_name == filler_export_name_ && co_await (*session)->write(filler_offset_, data)) {
      filler_offset_ += kFillerWriteBytes;
    }
  }
}

Task<> Workload::run_gateway_clients(SimulatedProcess& process, SessionProvider& sessions) {
  do {
    co_await sleep_for(100ms);
  } while (cluster_.get_volumes().size() < cluster_.get_settings().volume_count);
  TaskScope clients(process);
  for (const TestVolume& volume : cluster_.get_volumes()) clients.spawn(run_volume_client(process, sessions, volume));
  if (&process == &cluster_.get_member(ClusterMember::Role::kGateway, 0).process) clients.spawn(fill_cluster(sessions));
  co_await clients.join();
}

Task<> Workload::run_volume_client(SimulatedProcess& process, SessionProvider& sessions, TestVolume volume) {
  while (true) {
    co_await sleep_for(cluster_.get_simulator().get_random().generate_duration(kReconnectDelay));
    if (!is_enabled_.is_set() && !volumes_to_scan_.contains(volume.id)) continue;
    RemoteClient client(history_, export_names_.try_emplace(volume.id, volume.export_name).first->second,
                        cluster_.get_simulator().get_random().generate_bool(settings_.abandon_probability));
    clients_.push_back(client);
    const auto session = co_await sessions.open_session(client.get_export_name());
    if (session && co_await (*session)->attach_client(client)) {
      co_await use_session({process, **session, volume.id, client});
    } else {
      process.count_event("client.session_refused");
      process.get_logger().debug("client_session_refused volume={} error={}", volume.id, session.error().message);
    }
  }
}

Task<> Workload::fence_volumes() {
  SeededRandom& random = cluster_.get_simulator().get_random();
  while (true) {
    co_await sleep_for(random.generate_duration(kFenceInterval));
    if (!is_enabled_.is_set() || !settings_.has_fences) continue;
    const TestVolume volume = random.choose_element(cluster_.get_volumes());
    wire::ApiRequest request;
    request.set_method("POST");
    request.set_path(fmt::format("/v1/volumes/{}/fence", volume.name));
    request.set_request_id(random.generate());
    Result<wire::ApiResponse> reply = co_await cluster_.get_admin_controller().call(kApi, request);
    while (!reply) {
      co_await sleep_for(100ms);
      reply = co_await cluster_.get_admin_controller().call(kApi, request);
    }
    std::string& export_name = export_names_.try_emplace(volume.id, volume.export_name).first->second;
    cluster_.get_admin().get_logger().info("client_fenced export={}", export_name);
    for (RemoteClient& client : clients_) {
      if (client.get_export_name() == export_name) client.record_fence();
    }
    export_name = nlohmann::json::parse(reply->json()).at("export_name");
  }
}

Task<> Workload::use_session(Connection connection) {
  auto& [process, session, volume, client] = connection;
  process.count_event("client.session_opened");
  process.get_logger().debug("client_session_opened volume={}", volume);
  SeededRandom& random = cluster_.get_simulator().get_random();
  const TimePoint end_time = process.now() + random.generate_duration(settings_.session_duration);
  Event is_finished;
  TaskScope tasks(process);
  tasks.spawn([&]() -> Task<> {
    co_await session.get_end_event().wait();
    process.count_event("client.session_ended");
    is_finished.set();
  });
  tasks.spawn([&]() -> Task<> {
    TaskScope senders(process);
    for (size_t index = 0; index < settings_.queue_depth; ++index) {
      senders.spawn(send_requests(connection, end_time));
    }
    senders.spawn(poll_hot_blocks(connection, end_time));
    co_await senders.join();
    is_finished.set();
  });
  if (random.generate_bool(settings_.disconnect_probability)) {
    tasks.spawn([&]() -> Task<> {
      co_await sleep_until(end_time);
      TaskScope write(process);
      if (is_enabled_.is_set())
        write.spawn(execute_write(connection, {ClientRequest::Kind::kWrite, volume, 0, kHotBytes}));
      is_finished.set();
      co_await write.join();
    });
  }
  TaskScope client_tasks(cluster_.get_admin());
  if (client.has_queue()) {
    client_tasks.spawn([&]() -> Task<> {
      co_await sleep_for(random.generate_duration({0s, 3s}));
      client.close_connection();
    });
  }
  co_await is_finished.wait();
}

Task<> Workload::send_requests(Connection connection, TimePoint end_time) {
  auto& [process, session, volume, client] = connection;
  SeededRandom& random = cluster_.get_simulator().get_random();
  while (process.now() < end_time && !session.get_end_event().is_set() && !client.has_closed()) {
    Result<> result;
    if (volumes_to_scan_.contains(volume)) {
      for (uint64_t offset = 0; result && offset < session.get_size_bytes(); offset += kScanBytes) {
        const uint64_t size_bytes = std::min(kScanBytes, session.get_size_bytes() - offset);
        result = co_await execute_read(connection, {ClientRequest::Kind::kRead, volume, offset, size_bytes});
      }
      if (result) volumes_to_scan_.erase(volume);
    } else if (is_enabled_.is_set() && random.generate_bool(kSequentialReadProbability)) {
      result = co_await read_sequentially(connection);
    } else if (is_enabled_.is_set() && random.generate_bool(kWriteBurstProbability)) {
      result = co_await write_concurrently(connection);
    } else if (is_enabled_.is_set()) {
      const ClientRequest request = generate_request(volume);
      result = co_await (request.kind == ClientRequest::Kind::kRead ? execute_read(connection, request)
                                                                    : execute_write(connection, request));
    }
    if (has_error(result, ErrorCode::kSessionEnded)) co_return;
    // Wake-ups on a grid of the clock make the requests of one session overlap in time.
    const Duration step = std::max<Duration>(settings_.think_time.max / 2, 1ms);
    if (result && is_enabled_.is_set() && random.generate_bool(0.5)) continue;
    const Duration wake_time = process.now().time_since_epoch() + random.generate_duration(settings_.think_time);
    co_await sleep_until(TimePoint(wake_time - (wake_time % step) + step));
  }
}

Task<> Workload::poll_hot_blocks(Connection connection, TimePoint end_time) {
  SeededRandom& random = cluster_.get_simulator().get_random();
  while (connection.process.now() < end_time && !connection.session.get_end_event().is_set() &&
         !connection.client.has_closed()) {
    if (is_enabled_.is_set()) {
      const uint64_t offset = kBlockBytes * random.generate_below(kHotBytes / kBlockBytes);
      const Result<> result =
          co_await execute_read(connection, {ClientRequest::Kind::kRead, connection.volume, offset, kBlockBytes});
      if (has_error(result, ErrorCode::kSessionEnded)) co_return;
    }
    co_await sleep_for(random.generate_duration(settings_.poll_interval));
  }
}

// Long enough to start read-ahead, while the other senders write.
Task<Result<>> Workload::read_sequentially(Connection connection) {
  ClientRequest request = generate_request(connection.volume);
  for (int count = 0; count < 16 && request.offset + request.size_bytes <= connection.session.get_size_bytes();
       ++count) {
    CO_RETURN_IF_ERROR(co_await execute_read(
        connection, {ClientRequest::Kind::kRead, request.volume, request.offset, request.size_bytes}));
    request.offset += request.size_bytes;
  }
  co_return {};
}

// Large writes that can share a chunk unless they overlap.
Task<Result<>> Workload::write_concurrently(Connection connection) {
  const uint64_t size_bytes = std::min(kBurstWriteBytes, connection.session.get_size_bytes());
  const uint64_t last_block = (connection.session.get_size_bytes() - size_bytes) / kBlockBytes;
  std::vector<Task<Result<>>> writes;
  for (int count = 0; count < 3; ++count) {
    const uint64_t offset = cluster_.get_simulator().get_random().generate_between(0, last_block) * kBlockBytes;
    writes.push_back(execute_write(connection, {ClientRequest::Kind::kWrite, connection.volume, offset, size_bytes}));
  }
  const std::vector<Result<>> results = co_await await_all(std::move(writes));
  for (const Result<>& result : results) CO_RETURN_IF_ERROR(result);
  co_return {};
}

ClientRequest Workload::generate_request(VolumeId volume) {
  SeededRandom& random = cluster_.get_simulator().get_random();
  ClientRequest request{.kind = ClientRequest::Kind::kRead, .volume = volume};
  if (!random.generate_bool(settings_.read_probability)) {
    request.kind = random.generate_bool(settings_.write_zeros_probability) ? ClientRequest::Kind::kWriteZeros
                                                                           : ClientRequest::Kind::kWrite;
  }
  const uint64_t volume_bytes = cluster_.get_settings().volume_bytes;
  const uint64_t unit_bytes = random.generate_bool(0.3) ? kTestSectorBytes : kBlockBytes;
  const uint64_t max_bytes = random.generate_bool(settings_.large_request_probability)
                                 ? std::min(kMaxRequestBytes, volume_bytes)
                                 : unit_bytes << random.generate_below(5);
  request.size_bytes = unit_bytes * random.generate_between(1, max_bytes / unit_bytes);
  const uint64_t max_offset = volume_bytes - request.size_bytes;
  const bool is_hot = random.generate_bool(settings_.hot_block_probability);
  request.offset =
      unit_bytes * random.generate_between(0, std::min(is_hot ? kHotBytes : max_offset, max_offset) / unit_bytes);
  return request;
}

Task<Result<>> Workload::execute_read(Connection connection, ClientRequest request) {
  Runtime& runtime = connection.process;
  Session& session = connection.session;
  history_.record_start(request);
  ++outstanding_count_;
  const ScopeExit finish([this] { --outstanding_count_; });
  const Result<BufferChain> data = co_await session.read(request.offset, request.size_bytes);
  runtime.get_logger().debug("client_read request={} volume={} offset={} size={} is_successful={}", request.id,
                             request.volume, request.offset, request.size_bytes, data.has_value());
  if (!data) {
    record_error(runtime, request, data.error());
    co_return std::unexpected(data.error());
  }
  if (const Result<> result = history_.record_read_end(request, flatten(*data).span()); !result) {
    cluster_.report_violation(result.error().message);
  }
  ++counts_.read_count;
  successes_.insert({request.volume, request.kind});
  runtime.count_event("client.read_succeeded");
  co_return {};
}

Task<Result<>> Workload::execute_write(Connection connection, ClientRequest request) {
  Runtime& runtime = connection.process;
  Session& session = connection.session;
  if (connection.client.has_closed()) co_return make_error(ErrorCode::kSessionEnded, "the client has closed");
  const bool is_fenced = connection.client.is_fenced();
  connection.client.record_write_start(request);
  cluster_.get_durability_monitor().record_write_start(request);
  ++outstanding_count_;
  bool is_acknowledged = false;
  const ScopeExit finish([&] {
    --outstanding_count_;
    connection.client.record_write_end(request, is_acknowledged);
    cluster_.get_durability_monitor().record_write_end(request, is_acknowledged);
    runtime.count_event(is_acknowledged ? "client.write_acknowledged" : "client.write_unacknowledged");
    runtime.get_logger().debug("client_write request={} volume={} offset={} size={} is_zeros={} is_acknowledged={}",
                               request.id, request.volume, request.offset, request.size_bytes,
                               request.kind == ClientRequest::Kind::kWriteZeros, is_acknowledged);
  });
  if (connection.client.has_queue()) {
    co_await sleep_for(cluster_.get_simulator().get_random().generate_duration(kQueueDelay));
  }
  const Result<> result = co_await (request.kind == ClientRequest::Kind::kWrite
                                        ? session.write(request.offset, generate_write_data(request))
                                        : session.write_zeros(request.offset, request.size_bytes));
  if (!result) {
    record_error(runtime, request, result.error());
    co_return result;
  }
  is_acknowledged = true;
  if (is_fenced)
    cluster_.report_violation(fmt::format("request={} was sent after a fence and acknowledged", request.id));
  ++counts_.write_count;
  if (request.kind == ClientRequest::Kind::kWrite) counts_.written_bytes += request.size_bytes;
  successes_.insert({request.volume, request.kind});
  co_return {};
}

void Workload::record_error(Runtime& runtime, const ClientRequest& request, const Error& error) {
  ++(request.kind == ClientRequest::Kind::kRead ? counts_.read_errors : counts_.write_errors)[error.code];
  runtime.count_event(request.kind == ClientRequest::Kind::kRead ? "client.read_error" : "client.write_error");
  runtime.get_logger().info("client_error request={} code={} error={}", request.id, std::to_underlying(error.code),
                            error.message);
  if (error.code == ErrorCode::kDataLoss) {
    cluster_.report_violation(fmt::format("P2 violated: request={}: {}", request.id, error.message));
  }
}

}  // namespace strew
