// One NBD connection: the handshake, then concurrent requests on its session.
//
// Invariants:
// - Requests start in the order of their arrival, and none starts once the connection is closing.
// - NBD_CMD_DISC, also behind a close, and a shutdown finish the started requests. Every other end drops them without a
// reply.
// - In a reload, a request that has not started passes to the successor as unread input.
// - Memory is bounded by the limits of NbdSettings, unsent replies included.
#pragma once

#include "gateway/frontend/large_write_batcher.h"
#include "gateway/nbd/discarding_socket.h"
#include "gateway/nbd/nbd_handshake.h"
#include "gateway/nbd/reply_stream.h"

namespace strew::nbd {

class Connection final : private frontend::ReloadPause::Participant {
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
  Task<Result<Export>> reopen_export();
  Task<> watch_session();
  Task<> watch_closed_client();
  Task<> finish_requests();
  void drop_requests();
  void evict_client();

  bool is_negotiating() const override { return export_.session == nullptr && !get_kept_connection(); }
  size_t count_running_requests() const override { return requests_.get_task_count(); }
  void close_if_client_stalls() override;
  bool try_save_state(wire::KeptThread& thread) override;
  // Null unless the connection was accepted before a reload.
  const wire::KeptNbdConnection* get_kept_connection() const {
    return negotiation_ && negotiation_->kept_connection ? &*negotiation_->kept_connection : nullptr;
  }

  Task<Result<>> receive_requests();
  Task<Result<>> receive_final_input();
  Task<Result<>> receive_header();
  Task<> release_buffer_when_idle();
  bool try_reserve_capacity(uint64_t size_bytes, bool is_write);
  Task<> reserve_capacity(uint64_t size_bytes, bool is_write);
  Task<Result<>> receive_payload(size_t size_bytes);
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
  DiscardingSocket client_socket_;
  frontend::AccountedSocket reply_socket_;
  StreamReader reader_;
  StreamWriter writer_;
  ReplyStream replies_;
  Export export_;
  uint64_t size_bytes_ = 0;  // As the client was told.
  frontend::LargeWriteBatcher large_writes_;

  // What has been consumed of the request that starts next.
  std::optional<Request> next_request_;
  Buffer next_payload_;
  std::shared_ptr<BufferChain> unsent_output_;  // Set once the socket is detached for a reload.
  uint64_t discarded_bytes_ = 0;                // Of the payload of an invalid request.
  bool is_receiving_payload_ = false;

  TimePoint wait_time_;  // When the connection last had no buffered input.
  bool is_awaiting_header_ = false;
  bool is_buffer_watched_ = false;  // release_buffer_when_idle is running.
  bool has_disconnect_request_ = false;
  uint64_t ended_request_count_ = 0;
  TimePoint next_log_time_ = TimePoint::min();
  Event is_closing_;
  Event is_finished_;
  TaskScope requests_;
  TaskScope loops_;
};

}  // namespace strew::nbd
