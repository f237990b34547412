// All that a controller holds while it leads. It is loaded from the metadata store alone, and destroying it ends the
// term and every request in flight.
//
// Invariants:
// - A reply, an error too, is sent only after everything that was staged before it is committed and copied, and with
//   its method's Consistency. The API's GET requests wait only briefly for the holders, so that the operator can see
//   why they do not answer.
// - Until the state is proved current, the API changes nothing and answers only diagnostic queries and recovery.
// - A state without a placement map may be an erased etcd. It tells gateways nothing, and gives its cluster ID to no
//   disk before 12 machines have registered.
#pragma once

#include <optional>

#include "base/scope_exit.h"
#include "controller/control_state.h"
#include "controller/membership/copy_filter.h"
#include "controller/request_admission.h"
#include "controller/standby.h"
#include "protocol/api_service.pb.h"
#include "protocol/request_policy.h"

namespace strew {

// Checks the sizes and the uniqueness of the fields.
Result<> validate_heartbeat(const wire::NodeHeartbeatRequest& request);

class LeaderTerm {
 public:
  LeaderTerm(Runtime& runtime, const ControllerSettings& settings, MetadataStore& metadata, RpcClient& rpc,
             NodeDirectory& nodes, Leadership leadership);

  // Returns why the term ended. kCorrupt is fatal to the controller.
  Task<Error> run(Task<Result<DecodedState>> read_state);

  bool is_loading() const { return !loaded_.is_set(); }
  Task<> wait_until_loaded() { co_await loaded_.wait(); }
  bool is_serving() const { return loaded_.is_set() && !end_cause_ && state_.store.has_lease(); }
  // The time for which no node has been heard, or too few holders have.
  Duration get_isolation_duration() const;
  void end(Error cause);

  // The term may be destroyed while this is suspended, but the caller's task may not be destroyed before the term.
  template <typename Request, typename Response>
  Task<Result<Message<Response>>> serve_request(Method<Request, Response> method, Request request) {
    Result<Response> response = make_error(ErrorCode::kNotLeader, "term {} has ended", state_.store.get_term());
    Event finished;
    tasks_.spawn([&]() -> Task<> {
      const ScopeExit notify([&] { finished.set(); });
      response = co_await compute_safe_reply<Response>(get_request_policy(method.number), request);
    });
    co_await finished.wait();
    if (!response) co_return std::unexpected(std::move(response.error()));
    co_return Message<Response>{std::move(*response)};
  }

 private:
  enum class RequestKind : uint8_t { kStatus, kQuery, kAllowedWithoutMap, kNeedsMap };

  template <typename Response, typename Request>
  Task<Result<Response>> compute_safe_reply(RequestPolicy policy, Request& request) {
    const RequestKind kind = classify_request(request);
    Semaphore::Permit slot;
    if (kind != RequestKind::kStatus) {
      if constexpr (std::is_same_v<Request, wire::GatewayHeartbeatRequest>) {
        state_.journals.record_heartbeat_arrival(JournalId{request.journal()});
      }
      CO_ASSIGN_OR_RETURN(slot,
                          co_await admission_.admit_request(policy.request_class, estimate_staged_bytes(request)));
      CO_RETURN_IF_ERROR(co_await wait_for_usable_state(kind));
    }
    if constexpr (std::is_same_v<Request, wire::ApiRequest>) {
      CO_RETURN_IF_ERROR(co_await wait_for_verified_state(request));
    }
    Result<Response> response = co_await handle(request);
    const bool needs_confirmation = policy.consistency == Consistency::kConfirmed ||
                                    (policy.consistency == Consistency::kConfirmedIfRefused && is_refusal(response));
    CO_RETURN_IF_ERROR(
        co_await wait_until_reply_is_safe(kind, needs_confirmation, has_error(response, ErrorCode::kUnavailable)));
    co_return response;
  }

  template <typename Response>
  static bool is_refusal(const Result<Response>& response) {
    return !response;
  }
  static bool is_refusal(const Result<wire::CheckCredentialsResponse>& response) {
    return !response || !response->revoked().empty();
  }

  // A release stores the root that it carries.
  static size_t estimate_staged_bytes(const wire::MoveVolumesRequest& request) { return request.ByteSizeLong(); }
  static size_t estimate_staged_bytes(const google::protobuf::MessageLite& /*request*/) { return 0; }

  static RequestKind classify_request(const wire::ApiRequest& request);
  static RequestKind classify_request(const wire::NodeHeartbeatRequest& /*request*/) {
    return RequestKind::kAllowedWithoutMap;
  }
  static RequestKind classify_request(const wire::OpenJournalRequest& /*request*/) {
    return RequestKind::kAllowedWithoutMap;
  }
  static RequestKind classify_request(const google::protobuf::MessageLite& /*request*/) {
    return RequestKind::kNeedsMap;
  }

  bool has_map() const { return state_.placement.has_map(); }
  Task<Result<>> wait_for_usable_state(RequestKind kind);
  Task<Result<>> wait_for_verified_state(const wire::ApiRequest& request);
  bool is_new_cluster() const;
  bool are_journals_encrypted() const;
  wire::GetClusterViewResponse get_view_changes(const wire::GetClusterViewRequest& request);
  Task<Result<>> wait_until_reply_is_safe(RequestKind kind, bool needs_confirmation, bool is_unavailable);
  void tick_policies();
  Task<> verify_and_lead();
  Result<> admit_node_version(const wire::NodeHeartbeatRequest& request);
  Result<> check_cluster_id(const wire::NodeHeartbeatRequest& request);
  Task<Result<>> delay_registration(const wire::NodeHeartbeatRequest& request);
  Task<> load_and_tick(Task<Result<DecodedState>> read_state);
  Task<Result<>> load(Task<Result<DecodedState>> read_state);
  Task<Result<>> withdraw_unconfirmed_addresses();
  Task<Result<wire::NodeHeartbeatResponse>> apply_heartbeat(wire::NodeHeartbeatRequest& request);
  Result<> check_control_version(const wire::NodeHeartbeatRequest& request);
  Task<Result<Semaphore::Permit>> verify_registration(const wire::NodeHeartbeatRequest& request);
  void restore_active_version(ClusterVersion known_version);

  Task<Result<wire::NodeHeartbeatResponse>> handle(wire::NodeHeartbeatRequest& request);
  Task<Result<wire::SyncDataKeysResponse>> handle(const wire::SyncDataKeysRequest& request);
  Task<Result<wire::GetSweepRecordsResponse>> handle(const wire::GetSweepRecordsRequest& request);
  Task<Result<wire::Empty>> handle(const wire::PublishSweepRecordsRequest& request);
  Task<Result<wire::GetClusterViewResponse>> handle(const wire::GetClusterViewRequest& request);
  Task<Result<wire::GetMapPageResponse>> handle(const wire::GetMapPageRequest& request);
  Task<Result<wire::Empty>> handle(const wire::ReportDamageRequest& request);
  Task<Result<wire::JournalRecord>> handle(const wire::OpenJournalRequest& request);
  Task<Result<wire::JournalRecord>> handle(const wire::UpdateLanesRequest& request);
  Task<Result<wire::GatewayHeartbeatResponse>> handle(wire::GatewayHeartbeatRequest& request);
  Task<Result<wire::ListJournalVolumesResponse>> handle(const wire::ListJournalVolumesRequest& request);
  Task<Result<wire::LocateVolumeResponse>> handle(const wire::LocateVolumeRequest& request);
  Task<Result<wire::LocateSnapshotsResponse>> handle(const wire::LocateSnapshotsRequest& request);
  Task<Result<wire::MoveVolumesResponse>> handle(const wire::MoveVolumesRequest& request);
  Task<Result<wire::JournalRecord>> handle(const wire::DecideJournalRequest& request);
  Task<Result<wire::SyncSnapshotsResponse>> handle(const wire::SyncSnapshotsRequest& request);
  Task<Result<wire::VolumeRecord>> handle(const wire::ReportLossRequest& request);
  Task<Result<wire::CheckCredentialsResponse>> handle(const wire::CheckCredentialsRequest& request);
  Task<Result<wire::Empty>> handle(const wire::ReportClientsRequest& request);
  Task<Result<wire::ApiResponse>> handle(const wire::ApiRequest& request);

  Runtime& runtime_;
  RpcClient& rpc_;
  const uint64_t initial_control_version_;
  ControlState state_;
  CopyFilter copy_filter_{runtime_, state_.store, state_.registry, state_.detector};
  Duration duration_without_holders_{};
  TimePoint next_busy_policy_time_;
  RequestAdmission admission_;
  Event has_enough_machines_;
  Event map_created_;
  Event loaded_;
  std::optional<Error> end_cause_;
  Event ended_;
  TaskScope tasks_;
};

}  // namespace strew
