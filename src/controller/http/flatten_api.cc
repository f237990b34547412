#include "controller/http/flatten_api.h"

#include "controller/http/fence_api.h"
#include "protocol/gateway_methods.h"

namespace strew::api {
namespace {

constexpr Duration kFlattenCallTimeout = 2s;

}  // namespace

Task<Result<wire::FlattenVolumeResponse>> flatten_volume(ControlState& state, VolumeId id) {
  CO_ASSIGN_OR_RETURN(const auto* volume, find_volume_by_id(state, id));
  if (volume->durable.parent_volume() == 0) {
    wire::FlattenVolumeResponse response;
    response.set_is_complete(true);
    co_return response;
  }
  const std::string name = volume->get_record().name();
  // Its own clones read the parent's chunks too.
  if (const auto clones = state.catalog.list_clones(*volume); !clones.empty()) {
    co_return make_error(
        ErrorCode::kConflict,
        "volume {} has clones ({}{}): first flatten them, or delete them and purge them from the trash", name,
        clones.front()->get_record().name(), clones.size() > 1 ? fmt::format(" and {} more", clones.size() - 1) : "");
  }
  if (volume->get_record().journal() == 0) {
    state.catalog.get_detached_volumes().skip_delay(id, state.runtime.now());
    co_return make_error(ErrorCode::kBusy, "no gateway has attached volume {}", name);
  }
  CO_ASSIGN_OR_RETURN(const std::string address, find_owner_address(state, *volume));
  wire::FlattenVolumeRequest request;
  request.set_volume(std::to_underlying(id));
  request.set_epoch(volume->get_record().epoch());
  const auto reply = co_await state.rpc.call(kFlattenVolume, address, request, {.timeout = kFlattenCallTimeout});
  if (!reply) {
    co_return make_error(has_error(reply, ErrorCode::kNoSpace) ? ErrorCode::kNoSpace : ErrorCode::kBusy,
                         "volume {} was not flattened: {}", name, reply.error().message);
  }
  CO_ASSIGN_OR_RETURN(volume, find_volume_by_id(state, id));
  if (!reply->body.is_complete() || volume->durable.parent_volume() == 0) co_return reply->body;
  // A rollback or a new snapshot may have brought inherited blocks back.
  if (volume->get_record().snapshot_revision() != reply->body.snapshot_revision() || state.snapshots.is_capturing(id)) {
    co_return make_error(ErrorCode::kBusy, "the snapshots of volume {} have changed", name);
  }
  state.catalog.remove_parent(*volume);
  co_return reply->body;
}

}  // namespace strew::api
