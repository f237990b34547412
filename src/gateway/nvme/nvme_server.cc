#include "gateway/nvme/nvme_server.h"

#include <set>

#include "gateway/nvme/nvme_connection.h"

namespace strew::nvme {

Result<> NvmeServer::listen(const std::string& address) {
  return acceptor_.listen(address, std::bind_front(&NvmeServer::run_connection, this, std::nullopt));
}

void NvmeServer::serve_connection(std::unique_ptr<Socket> socket, std::optional<PendingConnect> connect) {
  acceptor_.serve_connection(std::move(socket), std::bind_front(&NvmeServer::run_connection, this, std::move(connect)));
}

Task<Result<Message<wire::ListOutdatedHostsResponse>>> NvmeServer::list_outdated_hosts(
    Message<wire::ListOutdatedHostsRequest> request) {
  const uint32_t active_key_id = request.body.active_key_id();
  std::set<std::string> host_nqns;
  for (const auto& [id, controller] : context_.controllers) {
    if (controller->get_key_id().value_or(active_key_id) != active_key_id)
      host_nqns.insert(controller->get_subsystem().get_identity().attachment.host_nqn());
  }
  Message<wire::ListOutdatedHostsResponse> response;
  response.body.mutable_host_nqns()->Add(host_nqns.begin(), host_nqns.end());
  co_return response;
}

Task<> NvmeServer::run_connection(std::optional<PendingConnect> connect, std::unique_ptr<Socket> socket,
                                  frontend::ConnectionSlots::Slot& slot) {
  QueueConnection connection(context_, *socket, slot, std::move(connect));
  co_await connection.run(acceptor_.get_stop_event());
}

}  // namespace strew::nvme
