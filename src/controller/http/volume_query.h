// The filters, order and page of GET /v1/volumes (docs/api.md).
#pragma once

#include "controller/http/client_reports.h"

namespace strew::api {

// query_json has the query parameters as strings. It yields to other requests, so a volume may be deleted on return.
Task<Result<std::vector<VolumeId>>> select_volumes(const ControlState& state, const ClientReports& clients,
                                                   std::string query_json, std::string caller_tenant);

// Empty if no gateway serves the volume.
std::string get_gateway_name(const ControlState& state, const VolumeCatalog::Volume& volume);

}  // namespace strew::api
