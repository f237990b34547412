#include "controller/controller.h"

#include "base/scope_exit.h"
#include "base/version.h"
#include "controller/control_log/state_recovery.h"
#include "controller/http/recovery_api.h"
#include "controller/leader_term.h"
#include "controller/request_gate.h"
#include "controller/store/election.h"
#include "protocol/api_methods.h"
#include "protocol/conversions.h"
#include "protocol/data_key_client.h"
#include "protocol/journal_methods.h"
#include "protocol/key_methods.h"
#include "protocol/membership_methods.h"
#include "protocol/view_methods.h"
#include "protocol/volume_methods.h"
#include "rpc/server.h"
#include "runtime/thread.h"

namespace strew {
namespace {

// A leader without any node heartbeat, or without a quorum of holders, for this long may be partitioned, and resigns.
constexpr Duration kIsolationTimeout = 10s;
// Controllers with a copy of a large state win each election, so a recovery would otherwise end their terms in turn.
constexpr Duration kRejectedCopyDelay = 2min;
// All nodes and gateways connect at once when the leader changes.
constexpr size_t kHandshakeThreadCount = 3;
// They take the system calls, the cipher and the parsing of all connections off the thread that owns the state.
constexpr size_t kConnectionThreadCount = 2;
// A request waits this long for a term that is loading. Immediate refusals would be repeated at once, and take the
// thread from the load. With the wait for admission it is below the callers' shortest timeout.
constexpr Duration kLoadWaitTimeout = 400ms;

}  // namespace

class Controller::State {
 public:
  State(Runtime& runtime, MetadataStore& metadata, ControllerSettings settings)
      : runtime_(runtime),
        metadata_(metadata),
        settings_(std::move(settings)),
        rpc_settings_(add_missing_identity({.identity = settings_.cluster_identity})),
        election_(runtime, metadata, settings_.name, rpc_settings_.identity.get()),
        rpc_(runtime, settings_.cluster_key, rpc_settings_),
        server_(runtime, settings_.cluster_key, rpc_settings_) {
    settings_.cluster_identity = rpc_settings_.identity;
    settings_.cluster_identity->set_id("");  // A controller takes it only from etcd.
    server_.add_handler(kProbeController, [this](Message<wire::Empty>) { return answer_probe(); });
    add_handlers(kNodeHeartbeat, kGetSweepRecords, kPublishSweepRecords, kGetClusterView, kReportDamage, kOpenJournal,
                 kUpdateLanes, kGatewayHeartbeat, kListJournalVolumes, kLocateVolume, kMoveVolumes, kDecideJournal,
                 kApi, kSyncSnapshots, kCheckCredentials, kReportClients, kReportLoss, kLocateSnapshots, kGetMapPage);
    add_handlers(kSyncDataKeys);
  }

  Task<Result<>> run() {
    CO_RETURN_IF_ERROR(server_.listen(settings_.listen_address));
    ControllerClient leader(rpc_, settings_.controller_addresses);
    DataKeyClient data_keys(rpc_, leader, settings_.data_key_store);
    TaskScope key_fetch(runtime_);
    key_fetch.spawn(data_keys.fetch_controller_copy());
    for (std::string restarted_name = settings_.name;; restarted_name.clear()) {
      Standby standby(runtime_, metadata_);
      TaskScope following(runtime_);
      following.spawn([&]() -> Task<> {
        if (std::exchange(has_rejected_copy_, false)) co_await sleep_for(kRejectedCopyDelay);
        co_await standby.run(restarted_name);
      });
      CO_ASSIGN_OR_RETURN(Leadership leadership, co_await election_.campaign([&] { return standby.has_state(); }));
      const Error cause = co_await lead(std::move(leadership), standby);
      runtime_.get_logger().warn("term_ended cause=\"{}\"", cause.message);
      if (cause.code == ErrorCode::kCorrupt) co_return std::unexpected(cause);
      if (pending_recovery_) {
        recovery_result_ = co_await run_recovery(pending_recovery_->is_forced);
        pending_recovery_.reset();
        if (!recovery_result_)
          runtime_.get_logger().error("recovery_failed cause={:?}", recovery_result_.error().message);
        continue;
      }
      co_await sleep_for(cause.code == ErrorCode::kClosed ? 2 * kLeaderTimeout : kRenewalInterval);
    }
  }

  bool is_leader() const { return term_ && term_->is_serving(); }

 private:
  Task<Result<Message<wire::ProbeControllerResponse>>> answer_probe() {
    Message<wire::ProbeControllerResponse> response;
    response.body.set_name(settings_.name);
    response.body.set_version(get_version());
    *response.body.mutable_keys() = make_key_report(settings_.cluster_key);
    *response.body.mutable_cluster_versions() = to_wire(runtime_.get_version_gate().get_supported_versions());
    co_return response;
  }

  void add_handlers(auto... methods) { (add_handler(methods), ...); }

  template <typename Request, typename Response>
  void add_handler(Method<Request, Response> method) {
    const auto handler = [this, method](Message<Request> request) {
      auto serve = [this, method, body = std::move(request.body)]() mutable {
        return route_request(method, std::move(body));
      };
      return gate_.pass_request(get_request_policy(method.number).request_class,
                                runtime_.get_main_thread().run(std::move(serve)));
    };
    server_.add_handler(method, handler, nullptr, RpcServer::Affinity::kConnectionThread);
  }

  template <typename Request, typename Response>
  Task<Result<Message<Response>>> route_request(Method<Request, Response> method, Request request) {
    if constexpr (std::is_same_v<Request, wire::NodeHeartbeatRequest>) {
      may_resign_ = true;
      if (validate_heartbeat(request)) nodes_.record_heartbeat(request);
    } else if constexpr (std::is_same_v<Request, wire::GatewayHeartbeatRequest>) {
      nodes_.record_gateway_heartbeat(request.journal());
    } else if constexpr (std::is_same_v<Request, wire::ApiRequest>) {
      if (api::is_recovery_request(request)) return handle_recovery_request(std::move(request));
    }
    return serve_request(method, std::move(request));
  }

  template <typename Request, typename Response>
  Task<Result<Message<Response>>> serve_request(Method<Request, Response> method, Request request) {
    if (term_ && term_->is_loading()) co_await load_ended_.wait(runtime_.now() + kLoadWaitTimeout);
    if (is_leader()) co_return co_await term_->serve_request(method, std::move(request));
    const std::string failure = election_.get_recent_failure();
    co_return make_error(ErrorCode::kNotLeader, "controller {} is not the leader{}{}", settings_.name,
                         failure.empty() ? "" : ": ", failure);
  }

  // A recovery starts only if the leader cannot serve the request, so repeating the request is harmless.
  Task<Result<Message<wire::ApiResponse>>> handle_recovery_request(wire::ApiRequest request) {
    if (!request.sender().token_hash().empty()) {
      co_return make_error(ErrorCode::kPermissionDenied,
                           "a recovery needs the cluster key, because named tokens are in the state that it restores");
    }
    CO_ASSIGN_OR_RETURN(const api::RecoveryOptions options, api::parse_recovery_request(request));
    if (const Result<> result = std::exchange(recovery_result_, {}); !result && !options.should_reload) {
      co_return make_error(ErrorCode::kConflict, "cannot recover: {}", result.error().message);
    }
    // The leader may have changed since the request that asked for the reload.
    if (!pending_recovery_ && is_leader() && (options.should_reload || leading_standby_->is_copy_used())) {
      has_rejected_copy_ = !options.should_reload;
      term_->end({ErrorCode::kUnavailable, "the operator has asked for etcd to be read again"});
    } else if (!pending_recovery_ && (!term_ || !term_->is_loading())) {
      auto reply = co_await serve_request(kApi, std::move(request));
      if (!has_error(reply, ErrorCode::kUnavailable) || !term_) co_return reply;
      pending_recovery_ = options;
      term_->end({ErrorCode::kUnavailable, "the operator has started a recovery"});
    }
    Message<wire::ApiResponse> response;
    response.body.set_json(api::serialize(api::describe_running_recovery()));
    co_return response;
  }

  // Runs in a term of its own, which keeps the other controllers out.
  Task<Result<>> run_recovery(bool is_forced) {
    CO_ASSIGN_OR_RETURN(Leadership leadership,
                        co_await await_with_deadline(election_.campaign(), runtime_.now() + kLeaderTimeout));
    LeaderStore store(runtime_, metadata_, std::move(leadership));
    TaskScope scope(runtime_);
    scope.spawn(store.run());
    for (const auto& [address, result] : co_await metadata_.probe_members()) {
      if (has_error(result, ErrorCode::kCorrupt))
        co_return make_error(ErrorCode::kConflict, "etcd member {}: {}", address, result.error().message);
    }
    CO_RETURN_IF_ERROR(co_await store.open());
    co_return co_await recover_control_state(runtime_, rpc_, nodes_, store, is_forced);
  }

  Task<Error> lead(Leadership leadership, Standby& standby) {
    runtime_.count_event("controller.term_started");
    runtime_.get_logger().info("term_started term={} control_version={}", leadership.record.term(),
                               leadership.record.control_version());
    term_.emplace(runtime_, settings_, metadata_, rpc_, nodes_, leadership);
    leading_standby_ = &standby;
    const ScopeExit destroy_term([this] { term_.reset(); });
    TaskScope scope(runtime_);
    scope.spawn([this]() -> Task<> {
      co_await term_->wait_until_loaded();
      load_ended_.notify_all();
    });
    if (settings_.controller_addresses.size() > 1) scope.spawn(resign_when_isolated());
    co_return co_await term_->run(standby.take_state(std::move(leadership)));
  }

  // Resigns once per outage, so that the leader stops changing when all nodes are down.
  Task<> resign_when_isolated() {
    while (!may_resign_ || term_->get_isolation_duration() < kIsolationTimeout) co_await sleep_for(1s);
    may_resign_ = false;
    runtime_.count_event("controller.resigned");
    term_->end({ErrorCode::kClosed, fmt::format("too few nodes answered for {:.0f} s", to_seconds(kIsolationTimeout))});
  }

  Runtime& runtime_;
  MetadataStore& metadata_;
  ControllerSettings settings_;
  RpcSettings rpc_settings_;
  Election election_;
  RpcClient rpc_;
  RequestGate gate_{runtime_};
  RpcServer server_;
  NodeDirectory nodes_{runtime_};
  std::optional<api::RecoveryOptions> pending_recovery_;
  Result<> recovery_result_;  // An error is kept until one request has returned it.
  bool may_resign_ = true;
  bool has_rejected_copy_ = false;  // A recovery request has ended the last term, which had started from a copy.
  const Standby* leading_standby_ = nullptr;  // Valid while term_ exists.
  Condition load_ended_;
  WorkerThreads threads_{runtime_, kHandshakeThreadCount, kConnectionThreadCount};
  std::optional<LeaderTerm> term_;  // Destroyed before the threads and the server, whose handlers wait for it.
};

Controller::Controller(Runtime& runtime, MetadataStore& metadata, ControllerSettings settings)
    : state_(std::make_unique<State>(runtime, metadata, std::move(settings))) {}

Controller::~Controller() = default;

Task<Result<>> Controller::run() { return state_->run(); }

bool Controller::is_leader() const { return state_->is_leader(); }

}  // namespace strew
