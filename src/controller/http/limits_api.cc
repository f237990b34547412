#include "controller/http/limits_api.h"

#include "base/units.h"

namespace strew::api {
namespace {

// Below these, one queue of requests waits for longer than guests do, and a forgotten unit is the likely cause.
constexpr uint64_t kMinIopsLimit = 10;
constexpr uint64_t kMinBandwidthLimitBytes = kMiB;
constexpr uint64_t kMaxIopsLimit = 10'000'000;
constexpr uint64_t kMaxBandwidthLimitBytes = kTiB;

}  // namespace

Result<uint64_t> get_limit_field(const Json& body, const char* name, uint64_t current_limit, uint64_t minimum,
                                 uint64_t maximum) {
  if (!body.contains(name)) return current_limit;
  const Json& value = body.at(name);
  if (value.is_null()) return 0;
  if (value.is_number_unsigned() && (value == 0 || (value >= minimum && value <= maximum)))
    return value.get<uint64_t>();
  return make_error(ErrorCode::kInvalidArgument, "{} {} is invalid: it must be an integer from {} to {}, or 0 for none",
                    name, serialize(value), minimum, maximum);
}

Json describe_limit(uint64_t limit) { return limit == 0 ? Json() : Json(limit); }

Result<std::optional<wire::VolumeLimits>> parse_limits(const Json& body, wire::VolumeLimits limits) {
  if (!body.contains(kIopsLimitField) && !body.contains(kBandwidthLimitField) && !body.contains(kWaitField)) {
    return std::nullopt;
  }
  const Json waits = body.value(kWaitField, Json(limits.waits_without_limit()));
  if (!waits.is_boolean()) {
    return make_error(ErrorCode::kInvalidArgument, "{} {} is invalid: it must be true or false", kWaitField,
                      serialize(waits));
  }
  limits.set_waits_without_limit(waits.get<bool>());
  ASSIGN_OR_RETURN(const uint64_t requests_per_second,
                   get_limit_field(body, kIopsLimitField, limits.requests_per_second(), kMinIopsLimit, kMaxIopsLimit));
  ASSIGN_OR_RETURN(const uint64_t bytes_per_second,
                   get_limit_field(body, kBandwidthLimitField, limits.bytes_per_second(), kMinBandwidthLimitBytes,
                                   kMaxBandwidthLimitBytes));
  limits.set_requests_per_second(requests_per_second);
  limits.set_bytes_per_second(bytes_per_second);
  return limits;
}

Json describe_limits(const wire::VolumeLimits& limits) {
  return {{kIopsLimitField, describe_limit(limits.requests_per_second())},
          {kBandwidthLimitField, describe_limit(limits.bytes_per_second())},
          {kWaitField, limits.waits_without_limit()}};
}

}  // namespace strew::api
