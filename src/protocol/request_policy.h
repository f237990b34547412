// How the leader treats each of its methods.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

namespace strew {

// What the leader establishes between computing a reply and sending it. Errors are replies too.
enum class Consistency : uint8_t {
  // The reply is committed, and this controller still led after the request arrived. So the reply is linearizable.
  kConfirmed,
  // The reply is committed, but may come from a deposed leader. The caller must tolerate outdated replies.
  kCommitted,
  // kConfirmed for an error or a revocation, on which the caller acts irreversibly, and kCommitted otherwise.
  kConfirmedIfRefused,
};

// Each class has its own queue in the caller and in the leader, so that a flood in one does not block the others.
enum class RequestClass : uint8_t {
  kNodeLiveness,
  kGatewayLiveness,
  kOwnership,  // Journals, lanes and the moves of volumes.
  kClientRecord,
  kPoll,
  kMapPage,  // A starting gateway needs up to 1,200 in succession, which a share of the polls would never give it.
  kOperator,
  kLookup,
  kDamageReport,
  kMaintenance,  // No client request waits for it.
};
inline constexpr size_t kRequestClassCount = std::to_underlying(RequestClass::kMaintenance) + 1;

struct RequestPolicy {
  RequestClass request_class = RequestClass::kLookup;
  Consistency consistency = Consistency::kConfirmed;
  bool is_called_per_volume = false;  // A caller then limits its concurrent calls.
};

// A method that the table in request_policy.cc omits gets the defaults.
RequestPolicy get_request_policy(uint16_t method_number);

}  // namespace strew
