#include "controller/http/recovery_api.h"

#include "protocol/control_epoch.h"

namespace strew::api {

bool is_recovery_request(const wire::ApiRequest& request) {
  return request.method() == "POST" && request.path() == "/v1/recovery";
}

Result<RecoveryOptions> parse_recovery_request(const wire::ApiRequest& request) {
  ASSIGN_OR_RETURN(const Json body, parse_body(request.json(), {"force", "reload"}));
  ASSIGN_OR_RETURN(const std::optional<bool> force, get_boolean_field(body, "force"));
  ASSIGN_OR_RETURN(const std::optional<bool> reload, get_boolean_field(body, "reload"));
  return RecoveryOptions{force.value_or(false), reload.value_or(false)};
}

Json describe_running_recovery() { return {{"is_complete", false}}; }

Result<Json> describe_completed_recovery(const ControlState& state) {
  if (!state.placement.has_map()) return make_error(ErrorCode::kUnavailable, "etcd has no placement map");
  size_t up_gateway_count = 0;
  size_t unserved_journal_count = 0;
  for (const auto& [id, journal] : state.journals.get_journals()) {
    if (state.journals.is_gateway_up(journal) && journal.report) {
      ++up_gateway_count;
    } else if (state.catalog.has_volumes(id) && journal.record.state() != wire::JOURNAL_DECIDED) {
      ++unserved_journal_count;
    }
  }
  return Json{{"is_complete", true},
              {"epoch", get_control_epoch(state.store.get_term())},
              {"volume_count", state.catalog.get_ids_by_name().size()},
              {"up_gateway_count", up_gateway_count},
              {"can_open_volumes", up_gateway_count > 0 && unserved_journal_count == 0}};
}

}  // namespace strew::api
