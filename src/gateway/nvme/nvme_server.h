// The NVMe/TCP target (docs/nvme.md). Each connection is one queue of a controller.
#pragma once

#include <map>

#include "gateway/frontend/connection_acceptor.h"
#include "gateway/frontend/request_admission.h"
#include "gateway/nvme/host_controller.h"
#include "gateway/nvme/nvme_settings.h"
#include "gateway/nvme/pdu_stream.h"
#include "protocol/nvme_methods.h"

namespace strew::nvme {

// A connection up to its Connect command. Another server can continue from there.
struct PendingConnect {
  PduFormat format;
  Command command;
  ConnectData data;
  std::string unread_input;
};

// What the connections of one server share.
struct ServerContext {
  Runtime& runtime;
  SubsystemProvider& subsystems;
  frontend::RequestAdmission& admission;
  NvmeSettings settings;
  ClusterKey cluster_key;
  // By subsystem and controller ID. The connection of the admin queue adds and removes its entry.
  std::map<std::pair<VolumeCredential, uint16_t>, std::shared_ptr<HostController>> controllers;
  TimePoint next_log_time = TimePoint::min();
};

class NvmeServer {
 public:
  NvmeServer(Runtime& runtime, SubsystemProvider& subsystems, frontend::ConnectionAcceptor& acceptor,
             frontend::RequestAdmission& admission, NvmeSettings settings, const ClusterKey& cluster_key)
      : acceptor_(acceptor), context_{runtime, subsystems, admission, std::move(settings), cluster_key} {}
  NvmeServer(const NvmeServer&) = delete;
  NvmeServer& operator=(const NvmeServer&) = delete;
  // Drops all connections of the acceptor, since they may refer to this server.
  ~NvmeServer() { acceptor_.drop_connections(); }

  Result<> listen(const std::string& address);
  // Serves a connection that was accepted elsewhere.
  void serve_connection(std::unique_ptr<Socket> socket, std::optional<PendingConnect> connect = {});
  Task<Result<Message<wire::ListOutdatedHostsResponse>>> list_outdated_hosts(
      Message<wire::ListOutdatedHostsRequest> request);

 private:
  Task<> run_connection(std::optional<PendingConnect> connect, std::unique_ptr<Socket> socket,
                        frontend::ConnectionSlots::Slot& slot);

  frontend::ConnectionAcceptor& acceptor_;
  ServerContext context_;
};

}  // namespace strew::nvme
