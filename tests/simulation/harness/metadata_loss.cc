#include "tests/simulation/harness/metadata_loss.h"

#include "protocol/api_methods.h"

namespace strew {

void damage_metadata(SimulatedCluster& cluster, const SimulatedMetadataStore::Snapshot& old_snapshot) {
  SeededRandom& random = cluster.get_simulator().get_random();
  SimulatedMetadataStore::Snapshot state = cluster.get_metadata().take_snapshot();
  switch (random.generate_below(state.entries.empty() ? 3 : 4)) {
    case 0:
      cluster.get_admin().count_event("schedule.metadata_erased");
      state = {};
      break;
    case 1:
      cluster.get_admin().count_event("schedule.old_metadata_restored");
      state = old_snapshot;
      break;
    case 2:
      cluster.get_admin().count_event("schedule.recent_metadata_restored");
      cluster.get_simulator().run_for(random.generate_duration({0s, random.generate_bool(0.5) ? 20ms : 3000ms}));
      break;
    default:
      cluster.get_admin().count_event("schedule.metadata_key_deleted");
      state.entries.erase(
          std::next(state.entries.begin(), static_cast<ptrdiff_t>(random.generate_below(state.entries.size()))));
  }
  cluster.get_metadata().restore_snapshot(std::move(state));
}

Task<Result<>> run_recover_command(SimulatedCluster& cluster, Duration timeout, bool force) {
  const TimePoint deadline = cluster.get_admin().now() + timeout;
  Result<> result = make_error(ErrorCode::kTimeout, "the recovery is still running");
  wire::ApiRequest request;
  request.set_method("POST");
  request.set_path("/v1/recovery");
  for (bool should_reload = true; cluster.get_admin().now() < deadline; co_await sleep_for(200ms)) {
    request.set_json(nlohmann::json{{"force", force}, {"reload", should_reload}}.dump());
    const Result<wire::ApiResponse> reply = co_await cluster.get_admin_controller().call(kApi, request, 3s);
    if (reply && nlohmann::json::parse(reply->json()).at("is_complete") == true) co_return {};
    if (reply) should_reload = false;
    if (has_error(reply, ErrorCode::kConflict)) result = std::unexpected(reply.error());
  }
  co_return result;
}

}  // namespace strew
