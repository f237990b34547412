// A simulated cluster with one volume, whose sessions have clients with sockets.
#pragma once

#include "protocol/api_methods.h"
#include "tests/simulation/session_fixture.h"

namespace strew {

inline constexpr char kVolumePath[] = "/v1/volumes/volume0";
inline constexpr char kFencePath[] = "/v1/volumes/volume0/fence";
inline constexpr char kRollbackPath[] = "/v1/snapshots/volume0/old/rollback";

struct Connection {
  Result<> write_block(char value) const {
    return gateway->run(session->write(0, Buffer::copy_from(to_bytes(std::string(kBlockBytes, value)))));
  }
  char read_block() const {
    return static_cast<char>(flatten(gateway->run(session->read(0, kBlockBytes)).value()).data()[0]);
  }

  SimulatedProcess* gateway = nullptr;
  std::unique_ptr<Socket> client_socket;
  std::unique_ptr<Socket> server_socket;
  std::unique_ptr<Session> session;
};

// The gateway's end of a unix socket, which identifies the client's process.
class ProcessSocket final : public Socket {
 public:
  ProcessSocket(std::unique_ptr<Socket> socket, int process_id) : socket_(std::move(socket)), process_id_(process_id) {}

  Task<Result<size_t>> receive(Buffer destination) override { return socket_->receive(std::move(destination)); }
  Task<Result<>> send(BufferChain data) override { return socket_->send(std::move(data)); }
  PeerState get_peer_state() const override { return socket_->get_peer_state(); }
  std::string get_peer_identity() const override { return fmt::format("process {}", process_id_); }

 private:
  std::unique_ptr<Socket> socket_;
  int process_id_;
};

class ClientTest : public SessionFixture {
 protected:
  using Role = ClusterMember::Role;

  ClientTest() : SessionFixture({.machine_count = 12, .volume_count = 1}) {}

  // By default the client runs on the operator's host, and uses the current export name.
  Result<Connection> connect(size_t gateway_index, std::string name = "", SimulatedProcess* host = nullptr) {
    SimulatedProcess& gateway = get_gateway(gateway_index);
    if (host == nullptr) host = &cluster.get_admin();
    if (name.empty()) name = locate_volume(0).export_name();
    const std::string address = gateway.name + ":10809";
    Connection connection{&gateway};
    ASSIGN_OR_RETURN(const auto listener, gateway.listen(address));
    ASSIGN_OR_RETURN(connection.client_socket, host->run(host->connect(address)));
    ASSIGN_OR_RETURN(connection.server_socket, gateway.run(listener->accept()));
    if (process_id) {
      connection.server_socket = std::make_unique<ProcessSocket>(std::move(connection.server_socket), *process_id);
    }
    ASSIGN_OR_RETURN(connection.session, gateway.run(providers.at(gateway.name)->open_session(name)));
    RETURN_IF_ERROR(gateway.run(connection.session->attach_client(*connection.server_socket)));
    return connection;
  }

  // Repeats the request as the HTTP server does.
  Result<> call_api(const std::string& method, const std::string& path, const std::string& json = "") {
    wire::ApiRequest request;
    request.set_method(method);
    request.set_path(path);
    request.set_json(json);
    request.set_request_id(cluster.get_admin().generate_random());
    const Duration deadline = simulator.get_time() + 24s;
    while (true) {
      const auto reply = cluster.get_admin().run(cluster.get_admin_controller().call(kApi, request, 3s));
      if (reply) return {};
      const bool is_retryable = has_error(reply, ErrorCode::kBusy) || has_error(reply, ErrorCode::kUnavailable);
      if (!is_retryable || simulator.get_time() > deadline) return std::unexpected(reply.error());
      simulator.run_for(100ms);
    }
  }

  // With 12 machines, the gateway can then read but not write.
  void partition_from_three_nodes(const SimulatedProcess& gateway) {
    for (size_t index = 0; index < 3; ++index)
      simulator.get_network().partition(gateway, cluster.get_node(index).process);
  }

  void restart_members(Role role) {
    for (ClusterMember& member : cluster.list_members(role)) {
      cluster.crash(member);
      cluster.start(member);
    }
    simulator.run_for(10s);
  }

  std::optional<int> process_id;  // Of the clients that connect. Without it they use TCP.
};

}  // namespace strew
