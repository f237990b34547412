// One NVMe/TCP connection: Connect, the authentication, and then the commands of an admin queue or an I/O queue.
//
// Invariants:
// - Each queue authenticates by itself. Until then it has no session, and executes no other command.
// - A refusal of Connect is the same whether or not the volume exists, and whether or not another host has it.
// - The end of a connection drops its commands without a reply, and the host repeats them.
#pragma once

#include "gateway/nvme/authentication.h"
#include "gateway/nvme/io_queue.h"
#include "gateway/nvme/nvme_server.h"

namespace strew::nvme {

class QueueConnection {
 public:
  QueueConnection(ServerContext& context, Socket& socket, frontend::ConnectionSlots::Slot& slot,
                  std::optional<PendingConnect> connect);
  QueueConnection(const QueueConnection&) = delete;
  QueueConnection& operator=(const QueueConnection&) = delete;
  ~QueueConnection();

  // Returns when the socket can be closed.
  Task<> run(Event& is_stopping);

 private:
  Task<> close_after(Event& event);
  Task<> serve_host();
  Task<Result<>> receive_input();
  Task<> wait_for_host_close();
  void end_queue();

  // The handshake has one command in progress at a time.
  Task<Result<std::pair<Command, Buffer>>> receive_handshake_command();
  Task<Result<>> receive_connect();
  std::unexpected<Error> refuse_connect(Status status, std::string message);
  Task<Result<>> join_controller();
  Result<> create_controller(std::unique_ptr<Subsystem> subsystem);
  Task<Result<>> establish_queue();
  Task<Result<>> start_queue();

  bool is_authentication_command(const Command& command) const;
  Reply exchange_authentication(const Command& command, const Buffer& data);
  Result<> check_authentication() const;
  Task<Result<>> receive_commands();
  Result<> start_command(const Command& command, const Buffer& data);
  Task<> run_admin_command(Command command);

  ServerContext& context_;
  Runtime& runtime_;
  Socket& socket_;
  frontend::ConnectionSlots::Slot& slot_;
  std::optional<PendingConnect> connect_;
  bool has_moved_here_;
  Event is_closing_;
  frontend::RequestMemory::Account memory_;
  frontend::AccountedSocket reply_socket_;
  StreamReader reader_;
  StreamWriter writer_;
  PduStream stream_;
  ChapNames names_;
  uint16_t queue_id_ = 0;
  std::shared_ptr<HostController> controller_;
  std::optional<Authenticator> authenticator_;  // Unless the attachment has no authentication.
  std::optional<IoQueue> io_queue_;
  TaskScope admin_commands_;
  TaskScope watchers_;
  TaskScope loops_;
};

}  // namespace strew::nvme
