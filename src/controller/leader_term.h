// All that a controller holds while it leads. It is loaded from the metadata store alone, and destroying it ends the
// term and every request in flight.
//
// Invariant: a reply, an error too, is sent only after everything that was staged before it has committed.
#pragma once

#include <optional>
#include <set>

#include "base/scope_exit.h"
#include "controller/control_state.h"
#include "protocol/methods.h"

namespace strew {

class LeaderTerm {
 public:
  LeaderTerm(Runtime& runtime, const ControllerSettings& settings, MetadataStore& metadata, RpcClient& rpc,
             Leadership leadership);

  // Returns why the term ended. kCorrupt is fatal to the controller.
  Task<Error> run();

  bool is_serving() const { return is_loaded_ && !end_cause_ && state_.store.has_lease(); }
  Duration get_isolation_duration() const { return state_.detector.get_isolation_duration(); }
  void end(Error cause);

  // The term may be destroyed while this is suspended, but the caller's task may not be destroyed before the term.
  template <typename Response, typename Request>
  Task<Result<Message<Response>>> serve(Request request) {
    Result<Response> response = make_error(ErrorCode::kNotLeader, "term {} has ended", state_.store.get_term());
    Event finished;
    tasks_.spawn([&]() -> Task<> {
      const ScopeExit notify([&] { finished.set(); });
      if (needs_current_state(request) && !co_await wait_for_witnesses()) {
        response = make_error(ErrorCode::kUnavailable,
                              "too few machines have reported in term {} to rule out a rollback of etcd",
                              state_.store.get_term());
        co_return;
      }
      Result<Response> uncommitted = co_await handle(request);
      if (co_await state_.store.sync()) response = std::move(uncommitted);
    });
    co_await finished.wait();
    if (!response) co_return std::unexpected(std::move(response.error()));
    co_return Message<Response>{std::move(*response)};
  }

 private:
  // True if an answer from a rolled-back etcd could give a volume two owners, declare it deleted, or leave old
  // disk states in a view: the restored etcd uses this term number again, so the view would not be sent anew.
  static bool needs_current_state(const wire::ApiRequest& request) { return request.method() != "GET"; }
  static bool needs_current_state(const wire::NodeHeartbeatRequest& /*request*/) { return false; }
  static bool needs_current_state(const wire::GatewayHeartbeatRequest& /*request*/) { return false; }
  static bool needs_current_state(const google::protobuf::MessageLite& /*request*/) { return true; }

  // Returns false unless enough machines have confirmed, within a timeout, that etcd is not behind them.
  Task<bool> wait_for_witnesses();
  void add_witness(uint32_t machine);
  Task<Result<>> delay_registration(const wire::NodeHeartbeatRequest& request);
  Task<> load_and_tick();
  Task<Result<>> load();
  Task<Result<wire::NodeHeartbeatResponse>> apply_heartbeat(wire::NodeHeartbeatRequest& request);
  Task<Result<>> check_control_version(const wire::NodeHeartbeatRequest& request);
  Task<Result<>> verify_registration(const wire::NodeHeartbeatRequest& request);
  void drop_cloned_disks(wire::NodeHeartbeatRequest& request);
  template <typename Response>
  Task<Result<Response>> confirm_response(Result<Response> response);

  Task<Result<wire::NodeHeartbeatResponse>> handle(wire::NodeHeartbeatRequest& request);
  Task<Result<wire::GetSweepRecordsResponse>> handle(const wire::GetSweepRecordsRequest& request);
  Task<Result<wire::Empty>> handle(const wire::PublishSweepRecordsRequest& request);
  Task<Result<wire::GetClusterViewResponse>> handle(const wire::GetClusterViewRequest& request);
  Task<Result<wire::Empty>> handle(const wire::ReportDamageRequest& request);
  Task<Result<wire::JournalRecord>> handle(const wire::OpenJournalRequest& request);
  Task<Result<wire::JournalRecord>> handle(const wire::UpdateLanesRequest& request);
  Task<Result<wire::GatewayHeartbeatResponse>> handle(const wire::GatewayHeartbeatRequest& request);
  Task<Result<wire::ListJournalVolumesResponse>> handle(const wire::ListJournalVolumesRequest& request);
  Task<Result<wire::LocateVolumeResponse>> handle(const wire::LocateVolumeRequest& request);
  Task<Result<wire::MoveVolumesResponse>> handle(const wire::MoveVolumesRequest& request);
  Task<Result<wire::JournalRecord>> handle(const wire::DecideJournalRequest& request);
  Task<Result<wire::SyncSnapshotsResponse>> handle(const wire::SyncSnapshotsRequest& request);
  Task<Result<wire::CheckCredentialsResponse>> handle(const wire::CheckCredentialsRequest& request);
  Task<Result<wire::Empty>> handle(const wire::ReportClientsRequest& request);
  Task<Result<wire::ApiResponse>> handle(const wire::ApiRequest& request);

  Runtime& runtime_;
  RpcClient& rpc_;
  const uint64_t initial_control_version_;
  ControlState state_;
  std::set<uint32_t> witnesses_;  // The machines whose control version this term has checked.
  Event has_enough_witnesses_;
  bool is_loaded_ = false;
  std::optional<Error> end_cause_;
  Event ended_;
  TaskScope tasks_;
};

}  // namespace strew
