// One NBD connection: the handshake, then concurrent requests on its session.
//
// Invariants:
// - Requests start in the order of their arrival, and none starts once the connection is closing.
// - NBD_CMD_DISC and a shutdown finish the started requests. Every other end drops them without a reply.
// - Memory is bounded by the limits of NbdSettings, unsent replies included.
#pragma once

#include "gateway/frontend/large_write_batcher.h"
#include "gateway/nbd/nbd_handshake.h"
#include "gateway/nbd/reply_stream.h"

namespace strew::nbd {

class Connection {
 public:
  // transport is the socket under a TLS socket.
  Connection(Runtime& runtime, Socket& socket, SessionProvider& sessions, frontend::RequestAdmission& admission,
             const NbdSettings& settings, std::optional<NbdNegotiation> negotiation = {},
             const Socket* transport = nullptr);

  // Returns when the socket can be closed. Setting is_stopping asks for an orderly close.
  Task<> run(Event& is_stopping);

 private:
  Task<> send_replies();
  Task<> receive_input();
  Task<> watch_session();
  Task<> finish_requests();
  void drop_requests();
  void evict_client();

  Task<Result<>> receive_requests();
  Task<Result<>> receive_header();
  Task<> release_buffer_when_idle();
  bool try_reserve_capacity(uint64_t size_bytes, bool is_write);
  Task<> reserve_capacity(uint64_t size_bytes, bool is_write);
  Task<Result<Buffer>> receive_payload(size_t size_bytes);
  Task<Result<>> discard_input(uint64_t size_bytes);
  Task<> execute_request(Request request, Buffer payload, std::unique_ptr<frontend::AdmissionQueue::Grant> grant);
  void release_request(const Request& request);

  void send_success(const Request& request);
  void send_data(const Request& request, BufferChain data);
  Task<> execute_block_status(Request request);
  void send_error(const Request& request, const RequestError& error);
  void handle_failure(const Request& request, const Error& error);

  Runtime& runtime_;
  SessionProvider& sessions_;
  frontend::RequestAdmission& admission_;
  const NbdSettings& settings_;
  std::optional<NbdNegotiation> negotiation_;  // If another server began it.
  frontend::RequestMemory::Account memory_;
  frontend::AccountedSocket reply_socket_;
  StreamReader reader_;
  StreamWriter writer_;
  ReplyStream replies_;
  Export export_;
  frontend::LargeWriteBatcher large_writes_;

  TimePoint wait_time_;  // When the connection last had no buffered input.
  bool is_awaiting_header_ = false;
  bool is_buffer_watched_ = false;  // release_buffer_when_idle is running.
  bool has_disconnect_request_ = false;
  bool has_send_failed_ = false;
  TimePoint next_log_time_ = TimePoint::min();
  Event is_closing_;
  Event is_finished_;
  TaskScope requests_;
  TaskScope loops_;
};

}  // namespace strew::nbd
