#include "controller/controller.h"

#include "base/scope_exit.h"
#include "controller/leader_term.h"
#include "controller/store/election.h"
#include "rpc/server.h"

namespace strew {
namespace {

// A leader without any node heartbeat for this long may be partitioned, and resigns.
constexpr Duration kIsolationTimeout = 10s;

}  // namespace

class Controller::State {
 public:
  State(Runtime& runtime, MetadataStore& metadata, ControllerSettings settings)
      : runtime_(runtime),
        metadata_(metadata),
        settings_(std::move(settings)),
        election_(runtime, metadata, settings_.name),
        rpc_(runtime, settings_.cluster_key),
        server_(runtime, settings_.cluster_key) {
    add_handlers(kNodeHeartbeat, kGetSweepRecords, kPublishSweepRecords, kGetClusterView, kReportDamage, kOpenJournal,
                 kUpdateLanes, kGatewayHeartbeat, kListJournalVolumes, kLocateVolume, kMoveVolumes, kDecideJournal,
                 kApi, kSyncSnapshots, kCheckCredentials, kReportClients);
  }

  Task<Result<>> run() {
    CO_RETURN_IF_ERROR(server_.listen(settings_.listen_address));
    for (;;) {
      CO_ASSIGN_OR_RETURN(Leadership leadership, co_await election_.campaign());
      const Error cause = co_await lead(std::move(leadership));
      runtime_.get_logger().warn("term_ended cause=\"{}\"", cause.message);
      if (cause.code == ErrorCode::kCorrupt) co_return std::unexpected(cause);
      co_await sleep_for(cause.code == ErrorCode::kClosed ? 2 * kLeaderTimeout : kRenewalInterval);
    }
  }

  bool is_leader() const { return term_ && term_->is_serving(); }

 private:
  void add_handlers(auto... methods) { (add_handler(methods), ...); }

  template <typename Request, typename Response>
  void add_handler(Method<Request, Response> method) {
    server_.add_handler(method, [this](Message<Request> request) -> Task<Result<Message<Response>>> {
      if constexpr (std::is_same_v<Request, wire::NodeHeartbeatRequest>) may_resign_ = true;
      if (!is_leader()) co_return make_error(ErrorCode::kNotLeader, "controller {} is not the leader", settings_.name);
      co_return co_await term_->serve<Response>(std::move(request.body));
    });
  }

  Task<Error> lead(Leadership leadership) {
    runtime_.count_event("controller.term_started");
    runtime_.get_logger().info("term_started term={} control_version={}", leadership.record.term(),
                               leadership.record.control_version());
    term_.emplace(runtime_, settings_, metadata_, rpc_, std::move(leadership));
    const ScopeExit destroy_term([this] { term_.reset(); });
    TaskScope scope(runtime_);
    if (settings_.controller_addresses.size() > 1) scope.spawn(resign_when_isolated());
    co_return co_await term_->run();
  }

  // Resigns once per outage, so that the leader stops changing when all nodes are down.
  Task<> resign_when_isolated() {
    while (!may_resign_ || term_->get_isolation_duration() < kIsolationTimeout) co_await sleep_for(1s);
    may_resign_ = false;
    runtime_.count_event("controller.resigned");
    term_->end(
        {ErrorCode::kClosed, fmt::format("no node sent a heartbeat for {:.0f} s", to_seconds(kIsolationTimeout))});
  }

  Runtime& runtime_;
  MetadataStore& metadata_;
  ControllerSettings settings_;
  Election election_;
  RpcClient rpc_;
  RpcServer server_;
  bool may_resign_ = true;
  std::optional<LeaderTerm> term_;  // Destroyed before the server, whose handlers wait for it.
};

Controller::Controller(Runtime& runtime, MetadataStore& metadata, ControllerSettings settings)
    : state_(std::make_unique<State>(runtime, metadata, std::move(settings))) {}

Controller::~Controller() = default;

Task<Result<>> Controller::run() { return state_->run(); }

bool Controller::is_leader() const { return state_->is_leader(); }

}  // namespace strew
