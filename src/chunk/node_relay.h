// A query to the leader through a node, for a process that may be the only one that is cut off from the controllers.
#pragma once

#include "chunk/cluster_view.h"

namespace strew {

inline constexpr Duration kNodeRelayTimeout = 1s;

// Returns a random up disk, or null if there is none. The cost does not grow with the number of disks.
const wire::DiskInfo* choose_relay_disk(Runtime& runtime, const ClusterView& view);

// It tries one random node. Returns kUnavailable unless the leader has answered.
template <typename Request, typename Response>
Task<Result<Response>> query_through_node(Runtime& runtime, RpcClient& rpc, const ClusterView& view,
                                          Method<Request, Response> method, Request request) {
  const wire::DiskInfo* disk = choose_relay_disk(runtime, view);
  if (disk == nullptr) co_return make_error(ErrorCode::kUnavailable, "no controller answers, and no node is known");
  const std::string address = disk->address();
  auto reply = co_await rpc.call(method, address, request, {.timeout = kNodeRelayTimeout});
  if (reply) co_return std::move(reply->body);
  if (reply.error().code != ErrorCode::kNotFound) reply.error().code = ErrorCode::kUnavailable;
  co_return std::unexpected(std::move(reply.error()));
}

// The node's handler.
template <typename Request, typename Response>
auto make_query_relay(ControllerClient& controller, Method<Request, Response> method) {
  return [&controller, method](Message<Request> request) -> Task<Result<Message<Response>>> {
    CO_ASSIGN_OR_RETURN(Response response, co_await controller.call(method, request.body, kNodeRelayTimeout));
    co_return Message<Response>{std::move(response)};
  };
}

}  // namespace strew
