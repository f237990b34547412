// NVMe/TCP hosts on machines of their own: late writes of abandoned paths, detaches, and the errors that Linux repeats.
#include "controller/http/api_caller.h"
#include "tests/simulation/harness/fault_schedule.h"
#include "tests/simulation/nvme_host.h"
#include "tests/simulation/session_fixture.h"

namespace strew {
namespace {

using HostPath = std::shared_ptr<NvmeHostPath>;

constexpr char kAttachmentsPath[] = "/v1/attachments/volume0";
constexpr char kFirstHostNqn[] = "nqn.2026-01.test:first";
constexpr char kSecondHostNqn[] = "nqn.2026-01.test:second";

class NvmeCluster : public SessionCluster {
 public:
  explicit NvmeCluster(uint64_t seed)
      : SessionCluster(seed, {.gateway_count = 3, .volume_count = 1, .has_nvme = true}) {}

  static std::string get_portal(size_t gateway_index) { return fmt::format("gateway{}:4420", gateway_index); }

  // Repeats the command as the HTTP server does.
  Task<Result<nlohmann::json>> send_command(std::string method, std::string path, nlohmann::json body) {
    wire::ApiRequest request;
    request.set_method(method);
    request.set_path(path);
    request.set_json(body.dump());
    const auto is_client_waiting = []() -> Task<bool> { co_return true; };
    CO_ASSIGN_OR_RETURN(
        const wire::ApiResponse response,
        co_await api::call_leader(cluster.get_admin(), cluster.get_admin_controller(), request, is_client_waiting));
    co_return nlohmann::json::parse(response.json());
  }
  Result<nlohmann::json> run_command(const std::string& method, const std::string& path, const nlohmann::json& body) {
    return cluster.get_admin().run(send_command(method, path, body));
  }

  SimulatedProcess& host = simulator.add_process("host");
};

class NvmeTest : public testing::Test, public NvmeCluster {
 protected:
  using Outcome = std::shared_ptr<std::optional<Result<nvme::Reply>>>;

  NvmeTest() : NvmeCluster(get_test_seed()) {}

  // gateway0 owns the volume, whose first block is 'o'.
  void SetUp() override {
    ASSERT_TRUE(is_success(bring_up()));
    ASSERT_TRUE(is_success(write_blocks(0, 0, 'o')));
    attachment = run_command("POST", kAttachmentsPath, {{"host_nqn", kFirstHostNqn}}).value();
  }
  void TearDown() override {
    host.crash();
    EXPECT_TRUE(is_success(cluster.check_no_violation()));
  }

  Result<HostPath> connect_path(size_t gateway_index) {
    return host.run(NvmeHostPath::connect(host, attachment, get_portal(gateway_index)));
  }
  // The value 0 is a discard.
  Outcome start_write(const HostPath& path, char value, size_t block_count = 1, uint64_t first_block = 0) {
    const Outcome outcome = std::make_shared<Outcome::element_type>();
    const ClientRequest request{.kind = value == 0 ? ClientRequest::Kind::kWriteZeros : ClientRequest::Kind::kWrite,
                                .offset = first_block * kBlockBytes,
                                .size_bytes = block_count * kBlockBytes};
    host.spawn([=]() -> Task<> { *outcome = co_await path->send_request(request, make_block(value, block_count)); });
    return outcome;
  }
  // Returns nothing if the queue has ended.
  std::optional<nvme::Status> wait_for_status(const Outcome& outcome, Duration timeout = 30s) {
    EXPECT_TRUE(simulator.run_until([&] { return outcome->has_value(); }, timeout));
    return *outcome && **outcome ? std::optional((**outcome)->status) : std::nullopt;
  }
  // The write's R2T is answered, but the data stays in the network until it heals.
  Outcome start_write_with_held_data(const HostPath& path, size_t gateway_index, char value) {
    SimulatedNetwork& network = simulator.get_network();
    network.set_link_delay(get_gateway(gateway_index), host, 20ms);
    const Outcome outcome = start_write(path, value);
    simulator.run_for(10ms);
    network.block_link(host, get_gateway(gateway_index));
    EXPECT_TRUE(simulator.run_until([&] { return path->io_queue->get_data_pdu_count() > 0; }, 1s));
    return outcome;
  }
  void heal_network() {
    simulator.get_network().heal();
    simulator.run_for(5s);
  }

  nlohmann::json attachment;
};

// The gateway of the abandoned path, the gateway of the next one, and the value of the abandoned write.
class NvmeLateWriteTest : public NvmeTest, public testing::WithParamInterface<std::tuple<size_t, size_t, char>> {};

TEST_P(NvmeLateWriteTest, DataThatArrivesAfterTheFailoverReplacesNoLaterWrite) {
  const auto [first_index, second_index, value] = GetParam();
  const HostPath first = connect_path(first_index).value();
  const HostPath second = connect_path(second_index).value();
  start_write_with_held_data(first, first_index, value);
  first->io_queue->abandon_queue();
  for (const char next_value : {value, 'b'}) {
    while (wait_for_status(start_write(second, next_value)).value() == nvme::Status::kPathError) {
    }
  }
  heal_network();
  EXPECT_EQ(read_block(second_index, 0), 'b');
  EXPECT_GT(simulator.get_event_count("nvme.write_position_lost"), 0);
}

INSTANTIATE_TEST_SUITE_P(Paths, NvmeLateWriteTest,
                         testing::Values(std::tuple(0, 1, 'a'), std::tuple(1, 0, 'a'), std::tuple(1, 2, 'a'),
                                         std::tuple(0, 1, '\0'), std::tuple(1, 0, '\0')));

TEST_F(NvmeTest, DetachCancelsAWriteThatWaitsAtTheOwnerBehindACutOffPortal) {
  const HostPath path = connect_path(1).value();
  const Outcome held = start_write_with_held_data(path, 1, 'a');
  // The portal learns nothing of the detach, neither from a controller nor through a node.
  for (ClusterMember& member : cluster.get_members()) {
    if (member.role != ClusterMember::Role::kGateway) simulator.get_network().partition(get_gateway(1), member.process);
  }
  ASSERT_TRUE(run_command("DELETE", kAttachmentsPath, {{"host_nqn", kFirstHostNqn}}));
  simulator.get_network().unblock_link(host, get_gateway(1));
  EXPECT_NE(wait_for_status(held), nvme::Status::kSuccess);
  EXPECT_FALSE(connect_path(1));
  heal_network();
  EXPECT_EQ(read_block(0, 0), 'o');
}

TEST_F(NvmeTest, DetachWaitsForAWriteThatTheJournalHasNotDecided) {
  const HostPath path = connect_path(0).value();
  for (ClusterMember& node : cluster.list_members(ClusterMember::Role::kNode)) {
    simulator.get_network().set_link_delay(get_gateway(0), node.process, 700ms);
  }
  start_write(path, 'a');
  simulator.run_for(50ms);
  const Duration start_time = simulator.get_time();
  ASSERT_TRUE(run_command("DELETE", kAttachmentsPath, {{"host_nqn", kFirstHostNqn}}));
  EXPECT_GT(simulator.get_time() - start_time, 600ms);
  heal_network();
  EXPECT_EQ(read_block(0, 0), 'a');
}

TEST_F(NvmeTest, WriteThatStartsAHandoffSucceedsAtTheNextOwner) {
  const HostPath path = connect_path(1).value();
  simulator.run_for(90s);  // With an empty memtable, the owner stops writes as soon as the handoff starts.
  const uint64_t first_journal = locate_volume(0).journal();
  EXPECT_EQ(wait_for_status(start_write(path, 'a')), nvme::Status::kSuccess);
  EXPECT_NE(locate_volume(0).journal(), first_journal);
}

TEST_F(NvmeTest, FenceExcludesAHostAlsoIfTheControllersCrashAtOnce) {
  const HostPath path = connect_path(0).value();
  ASSERT_TRUE(run_command("POST", "/v1/volumes/volume0/fence", nlohmann::json::object()));
  for (ClusterMember& controller : cluster.list_members(ClusterMember::Role::kController)) cluster.crash(controller);
  EXPECT_EQ(wait_for_status(start_write(path, 'a')), std::nullopt);
  for (const size_t index : {0, 1}) EXPECT_FALSE(connect_path(index));
}

TEST_F(NvmeTest, IsolatedGatewayReportsItsPathInaccessibleUntilItCanServeAgain) {
  const HostPath path = connect_path(1).value();
  for (ClusterMember& member : cluster.get_members()) {
    if (&member.process != &get_gateway(1)) simulator.get_network().partition(get_gateway(1), member.process);
  }
  EXPECT_EQ(wait_for_status(start_write(path, 'a')), nvme::Status::kPathInaccessible);
  simulator.run_for(60s);
  EXPECT_EQ(host.run(path->read_path_state()), nvme::PathState::kInaccessible);
  heal_network();
  simulator.run_for(10s);
  EXPECT_EQ(host.run(path->read_path_state()), nvme::PathState::kNonOptimized);
  EXPECT_EQ(wait_for_status(start_write(path, 'b')), nvme::Status::kSuccess);
}

class NvmeResizeTest : public NvmeTest {
 protected:
  static constexpr uint64_t kNewSizeBytes = kGiB;

  void resize_volume() { ASSERT_TRUE(run_command("PATCH", "/v1/volumes/volume0", {{"size_bytes", kNewSizeBytes}})); }
  nvme::Reply identify_namespace(const HostPath& path) {
    const nvme::Command command{.opcode = std::to_underlying(nvme::AdminOpcode::kIdentify),
                                .namespace_id = nvme::kNamespaceId,
                                .data_bytes = nvme::kPageBytes};
    return host.run(path->admin_queue->run_command(command)).value();
  }
  // The outcome is that of an event request.
  Outcome request_resize_event(const HostPath& path) {
    const Outcome outcome = std::make_shared<Outcome::element_type>();
    host.spawn([=]() -> Task<> {
      const nvme::Command configuration{.opcode = std::to_underlying(nvme::AdminOpcode::kSetFeatures),
                                        .dword10 = 0x0b,
                                        .dword11 = nvme::kResizeEventBit};
      const nvme::Command request{.opcode = std::to_underlying(nvme::AdminOpcode::kRequestEvent)};
      EXPECT_TRUE(co_await path->admin_queue->run_command(configuration));
      *outcome = co_await path->admin_queue->run_command(request);
    });
    return outcome;
  }
};

TEST_F(NvmeResizeTest, IsolatedGatewayWithholdsTheSizeAndRequestsAScanAfterwards) {
  const HostPath path = connect_path(1).value();
  const Outcome resize_event = request_resize_event(path);
  resize_volume();
  ASSERT_EQ(wait_for_status(resize_event), nvme::Status::kSuccess);
  for (ClusterMember& member : cluster.get_members()) {
    if (&member.process != &get_gateway(1)) simulator.get_network().partition(get_gateway(1), member.process);
  }
  EXPECT_EQ(identify_namespace(path).status, nvme::Status::kPathError);
  const Outcome rescan_event = request_resize_event(path);
  simulator.run_for(20s);
  EXPECT_FALSE(rescan_event->has_value());
  heal_network();
  EXPECT_EQ(wait_for_status(rescan_event), nvme::Status::kSuccess);
  const nvme::Reply reply = identify_namespace(path);
  ASSERT_EQ(reply.status, nvme::Status::kSuccess);
  EXPECT_EQ(load_structure<nvme::Uint64>(flatten(reply.data).span()).value(), kNewSizeBytes / nvme::kSectorBytes);
}

TEST_F(NvmeResizeTest, StandbyPathHasTheSizeWhenTheResizeSucceeds) {
  const HostPath path = connect_path(1).value();
  simulator.run_for(10s);
  const Outcome event = request_resize_event(path);
  resize_volume();
  // The gateway then cannot learn the size from the poll of its idle routes.
  for (ClusterMember& member : cluster.get_members()) {
    if (&member.process != &get_gateway(1)) simulator.get_network().partition(get_gateway(1), member.process);
  }
  EXPECT_EQ(wait_for_status(event, 2s), nvme::Status::kSuccess);
  heal_network();
}

TEST_F(NvmeTest, WriteWithoutAQuorumGetsAPathErrorBeforeTheHostsTimeout) {
  ASSERT_TRUE(run_command("PATCH", "/v1/volumes/volume0", {{"waits_without_limit", true}}));
  const HostPath path = connect_path(0).value();
  crash_nodes({0, 1, 2, 3, 4, 5});
  EXPECT_THAT(wait_for_status(start_write(path, 'a'), 29s),
              testing::AnyOf(nvme::Status::kPathError, nvme::Status::kPathInaccessible));
  EXPECT_EQ(simulator.get_event_count("nvme.command_expired"), 1);
}

TEST_F(NvmeTest, QueueFarAboveTheLimitIsAnsweredInTimeAndKeepsTheRate) {
  constexpr size_t kBlockCount = 256;
  constexpr Duration kDuration = 200s;
  ASSERT_TRUE(run_command("PATCH", "/v1/volumes/volume0", {{"bandwidth_limit_bytes", kBlockCount * kBlockBytes}}));
  const HostPath path = connect_path(0).value();
  size_t success_count = 0;
  Duration max_latency{};
  for (int count = 0; count < 127; ++count) {
    host.spawn([&]() -> Task<> {
      while (true) {
        const TimePoint start_time = host.now();
        const auto reply = co_await path->send_request({.size_bytes = kBlockCount * kBlockBytes}, {});
        max_latency = std::max(max_latency, host.now() - start_time);
        success_count += reply.value().status == nvme::Status::kSuccess ? 1 : 0;
      }
    });
  }
  simulator.run_for(kDuration);
  host.crash();
  EXPECT_LT(max_latency, 29s);
  EXPECT_THAT(success_count, testing::AllOf(testing::Gt(0.8 * (kDuration / 1s)), testing::Lt(1.1 * (kDuration / 1s))));
}

// Two hosts abandon their paths at random, with data in the network, while one of them is detached and attached again.
class NvmeRandomRun : public NvmeCluster {
 public:
  using NvmeCluster::NvmeCluster;

  Result<> run_phases() {
    RETURN_IF_ERROR(bring_up());
    for (Host& entry : hosts_) {
      ASSIGN_OR_RETURN(entry.attachment, run_command("POST", kAttachmentsPath, {{"host_nqn", entry.nqn}}));
      entry.process.spawn(run_host(entry));
    }
    TaskScope operator_tasks(cluster.get_admin());
    operator_tasks.spawn(reattach_host(hosts_.back()));
    FaultSchedule faults(cluster, {"fault.bit_rot", "fault.unreadable_sectors"});
    faults.run_phase(6);
    RETURN_IF_ERROR(faults.finish_membership_changes());
    const size_t expected_count = success_count_ + 500;
    const bool has_progressed = simulator.run_until([&] { return success_count_ >= expected_count; }, 600s);
    for (Host& entry : hosts_) {
      end_pending_writes(entry);
      entry.process.crash();
    }
    if (!has_progressed) return make_error(ErrorCode::kTimeout, "the hosts make no progress after the faults");
    RETURN_IF_ERROR(cluster.check_no_violation());
    return history_.check_linearizability();
  }

 private:
  struct Host {
    SimulatedProcess& process;
    std::string nqn;
    nlohmann::json attachment;
    std::set<std::string> detached_subsystems;
    std::map<uint32_t, ClientRequest> pending_writes;
  };

  void end_pending_writes(Host& entry) {
    for (const auto& [id, request] : std::exchange(entry.pending_writes, {})) history_.record_write_end(request, false);
  }

  Task<> reattach_host(Host& entry) {
    const nlohmann::json body = {{"host_nqn", entry.nqn}};
    while (true) {
      co_await sleep_for(random_.generate_duration({2s, 20s}));
      while (!co_await send_command("DELETE", kAttachmentsPath, body)) co_await sleep_for(100ms);
      entry.detached_subsystems.insert(entry.attachment.at("subsystem_nqn"));
      end_pending_writes(entry);
      co_await sleep_for(1s);
      Result<nlohmann::json> attached;
      while (!(attached = co_await send_command("POST", kAttachmentsPath, body))) co_await sleep_for(100ms);
      entry.attachment = *attached;
    }
  }

  Task<> run_host(Host& entry) {
    std::deque<HostPath> abandoned_paths;
    for (;; co_await sleep_for(10ms)) {
      const nlohmann::json attachment = entry.attachment;
      const size_t index = random_.generate_below(cluster.get_settings().gateway_count);
      SimulatedNetwork& network = simulator.get_network();
      network.set_link_delay(entry.process, get_gateway(index), {});
      const Result<HostPath> path = co_await await_with_deadline(
          NvmeHostPath::connect(entry.process, attachment, get_portal(index)), entry.process.now() + 5s);
      if (!path) continue;
      TaskScope senders(entry.process);
      for (int count = 0; count < 4; ++count)
        senders.spawn(send_requests(entry, *path, attachment.at("subsystem_nqn")));
      co_await sleep_for(random_.generate_duration({100ms, 1s}));
      co_await (*path)->io_queue->get_data_condition().wait(entry.process.now() + 500ms);
      network.set_link_delay(entry.process, get_gateway(index), random_.generate_duration({0s, 2s}));
      co_await sleep_for(random_.generate_duration({0ms, 100ms}));
      (*path)->io_queue->abandon_queue();
      co_await senders.join();
      abandoned_paths.push_back(*path);
      if (abandoned_paths.size() > 3) abandoned_paths.pop_front();
    }
  }

  Task<> send_requests(Host& entry, HostPath path, std::string subsystem_nqn) {
    using enum ClientRequest::Kind;
    while (!path->io_queue->has_ended()) {
      const uint64_t unit_bytes = random_.generate_bool(0.3) ? kTestSectorBytes : kBlockBytes;
      ClientRequest request{
          .kind = random_.generate_bool(0.5)   ? kRead
                  : random_.generate_bool(0.9) ? kWrite
                                               : kWriteZeros,
          .volume = cluster.get_volumes()[0].id,
          .offset = unit_bytes * random_.generate_below(8),
          .size_bytes = unit_bytes * (random_.generate_bool(0.01) ? 160 : random_.generate_between(1, 3))};
      history_.record_start(request);
      // A write that starts after the detach is not recorded, so a read of its data violates linearizability.
      const bool is_detached = entry.detached_subsystems.contains(subsystem_nqn);
      if (request.kind != kRead && !is_detached) entry.pending_writes[request.id] = request;
      const auto reply =
          co_await path->send_request(request, request.kind == kWrite ? generate_write_data(request) : Buffer());
      const bool is_success = reply && reply->status == nvme::Status::kSuccess;
      success_count_ += is_success ? 1 : 0;
      if (reply && !is_success && std::to_underlying(reply->status) >> 8 != 3) {
        cluster.report_violation(
            fmt::format("request={} has status {:#x}", request.id, std::to_underlying(reply->status)));
      }
      if (is_success && is_detached)
        cluster.report_violation(fmt::format("request={} succeeded after the detach", request.id));
      if (entry.pending_writes.erase(request.id) > 0) history_.record_write_end(request, is_success);
      if (is_success && request.kind == kRead) {
        const Result<> recorded = history_.record_read_end(request, flatten(reply->data).span());
        if (!recorded) cluster.report_violation(recorded.error().message);
      }
      if (random_.generate_bool(0.3) || !is_success) co_await sleep_for(random_.generate_duration({1ms, 300ms}));
    }
  }

  SeededRandom& random_ = simulator.get_random();
  History history_;
  size_t success_count_ = 0;
  std::array<Host, 2> hosts_{{{host, kFirstHostNqn}, {simulator.add_process("second_host"), kSecondHostNqn}}};
};

class NvmeRandomTest : public testing::TestWithParam<uint64_t> {};

TEST_P(NvmeRandomTest, HistoryOfHostsThatAbandonPathsAmidFaultsAndDetachesIsLinearizable) {
  NvmeRandomRun run(100 * get_test_seed() + GetParam());
  EXPECT_TRUE(is_success(run.run_phases()));
  EXPECT_GT(run.simulator.get_event_count("nvme.session_opened"), 5);
}

INSTANTIATE_TEST_SUITE_P(Seeds, NvmeRandomTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace strew
