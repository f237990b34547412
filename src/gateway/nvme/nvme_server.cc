#include "gateway/nvme/nvme_server.h"

#include "gateway/nvme/nvme_connection.h"

namespace strew::nvme {

Result<> NvmeServer::listen(const std::string& address) {
  return acceptor_.listen(address, std::bind_front(&NvmeServer::run_connection, this, std::nullopt));
}

void NvmeServer::serve_connection(std::unique_ptr<Socket> socket, std::optional<PendingConnect> connect) {
  acceptor_.serve_connection(std::move(socket), std::bind_front(&NvmeServer::run_connection, this, std::move(connect)));
}

Task<> NvmeServer::run_connection(std::optional<PendingConnect> connect, std::unique_ptr<Socket> socket,
                                  frontend::ConnectionSlots::Slot& slot) {
  QueueConnection connection(context_, *socket, slot, std::move(connect));
  co_await connection.run(acceptor_.get_stop_event());
}

}  // namespace strew::nvme
