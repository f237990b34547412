// Turns replies of the API into the Prometheus text format (docs/monitoring.md).
#pragma once

#include <string>

#include "cli/output.h"

namespace strew {

// Each argument is the body of the GET route of that name.
std::string format_cluster_metrics(const Json& status, const Json& repair, const Json& machines, const Json& disks,
                                   const Json& gateways);
// Takes the text of the body, because a million volumes need too much memory as parsed JSON.
std::string format_volume_metrics(const std::string& volumes_json);
// tenants is the reply to GET /v1/tenants.
std::string format_tenant_metrics(const Json& tenants);

}  // namespace strew
