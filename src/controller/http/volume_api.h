// The API's routes for volumes (docs/api.md).
#pragma once

#include "controller/http/command.h"

namespace strew::api {

inline constexpr std::string_view kVolumePathPrefix = "/v1/volumes/";

Result<uint64_t> get_size_field(const Json& body);
Json describe_volume(const ControlState& state, const VolumeCatalog::Volume& volume);
// Returns one page of GET /v1/volumes. It yields to other requests. The pages together list every selected volume that
// keeps its name throughout.
Task<Result<wire::ApiResponse>> serialize_volumes(const ControlState& state, const wire::ApiRequest& request);
// Returns the first page of the volumes, and the remaining IDs. It skips a volume for which describe returns null.
Task<wire::ApiResponse> serialize_volume_page(const ControlState& state, std::vector<VolumeId> ids,
                                              absl::FunctionRef<Json(const VolumeCatalog::Volume&)> describe);
// For a creation or a clone that has taken effect.
Result<Json> describe_created_volume(const ControlState& state, const Command& command);
// request.path() starts with kVolumePathPrefix.
Result<Json> handle_volume_query(const ControlState& state, const wire::ApiRequest& request);
// Deletes the volume within command.apply. Returns the name of its entry in the trash, or an empty string.
std::string record_deletion(ControlState& state, const Command& command, const VolumeCatalog::Volume& volume,
                            bool is_permanent);

Task<Result<Json>> handle_volume_creation(ControlState& state, Command& command);
Task<Result<Json>> handle_volume_change(ControlState& state, Command& command);
Task<Result<Json>> handle_volume_deletion(ControlState& state, Command& command);
Task<Result<Json>> handle_fence_request(ControlState& state, Command& command);
Task<Result<Json>> handle_rename_request(ControlState& state, Command& command);
Task<Result<Json>> handle_flatten_request(ControlState& state, Command& command);

}  // namespace strew::api
