// A query to the leader through a node, for a process that may be the only one that is cut off from the controllers.
#pragma once

#include "chunk/cluster_view.h"

namespace strew {

inline constexpr Duration kNodeRelayTimeout = 1s;

// It tries one random node. Returns kUnavailable unless the leader has answered.
template <typename Request, typename Response>
Task<Result<Response>> query_through_node(Runtime& runtime, RpcClient& rpc, const ClusterView& view,
                                          Method<Request, Response> method, Request request) {
  std::vector<const wire::DiskInfo*> disks;
  for (const auto& [id, disk] : view.get_disks()) {
    if (disk.state() == wire::DISK_UP) disks.push_back(&disk);
  }
  if (disks.empty()) co_return make_error(ErrorCode::kUnavailable, "no controller answers, and no node is known");
  const std::string address = disks[runtime.generate_random() % disks.size()]->address();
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
