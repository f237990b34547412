// A volume's I/O limits in the API's JSON.
#pragma once

#include "controller/http/api_json.h"
#include "protocol/records.pb.h"

namespace strew::api {

inline constexpr char kIopsLimitField[] = "iops_limit";
inline constexpr char kBandwidthLimitField[] = "bandwidth_limit_bytes";
inline constexpr char kWaitField[] = "waits_without_limit";

// Returns limits with the changes that body asks for, or nothing if body has none of the fields.
Result<std::optional<wire::VolumeLimits>> parse_limits(const Json& body, wire::VolumeLimits limits);
Json describe_limits(const wire::VolumeLimits& limits);

// A limit of 0 is none, and is described as null. Returns current_limit if the field is absent.
Result<uint64_t> get_limit_field(const Json& body, const char* name, uint64_t current_limit, uint64_t minimum,
                                 uint64_t maximum);
Json describe_limit(uint64_t limit);

}  // namespace strew::api
