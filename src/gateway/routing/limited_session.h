// Holds back a session's requests until the volume's limits admit them.
//
// The owner's IoLimiter assigns the start time, and the request waits at the gateway that received it. The wait
// precedes the request's timeout, its forwarding token and its latency measurement, so a limit causes no error and no
// alert. The meter counts it separately.
#pragma once

#include "gateway/routing/routed_session.h"

namespace strew {

// session passes its requests on to routed, and owns it.
std::unique_ptr<Session> limit_session(std::unique_ptr<Session> session, RoutedSession& routed, IoMeter& meter);

}  // namespace strew
