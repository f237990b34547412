// How the leader treats each of its methods.
#pragma once

#include <cstdint>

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

struct RequestPolicy {
  Consistency consistency = Consistency::kConfirmed;
};

// A method that the table in request_policy.cc omits gets the defaults.
RequestPolicy get_request_policy(uint16_t method_number);

}  // namespace strew
