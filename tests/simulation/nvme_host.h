// A simulated NVMe/TCP host's path: one controller with one I/O queue.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "gateway/nvme/admin_pages.h"
#include "gateway/nvme/authentication.h"
#include "runtime/task_scope.h"
#include "tests/simulation/harness/history.h"

namespace strew {

class NvmeHostQueue {
 public:
  NvmeHostQueue(Runtime& runtime, std::unique_ptr<Socket> socket);

  // Returns the controller ID, or kUnauthenticated if the target will never admit the host.
  Task<Result<uint16_t>> connect_queue(nvme::ChapNames names, uint16_t queue_id, uint16_t controller_id);
  // Returns kClosed if the queue has ended.
  Task<Result<nvme::Reply>> run_command(nvme::Command command, Buffer data = {});
  // Fails the commands and answers no further R2T. The target notices nothing, and gets what has been sent.
  void abandon_queue();
  bool has_ended() const { return has_ended_; }
  // Notified when an R2T has been answered, before the data is sent.
  Condition& get_data_condition() { return data_queued_; }
  size_t get_data_pdu_count() const { return data_pdu_count_; }

 private:
  struct PendingCommand {
    Buffer data;
    nvme::Reply reply;
    bool has_reply = false;
    Event has_ended;
  };

  Task<Result<nvme::ChapMessage>> exchange_chap_messages(Buffer message);
  template <WireStructure Body>
  void send_pdu(nvme::PduType type, const Body& body, Buffer data = {});
  Task<Result<>> receive_pdus();

  std::unique_ptr<Socket> socket_;
  StreamReader reader_{*socket_};
  StreamWriter writer_{*socket_};
  std::map<uint16_t, std::shared_ptr<PendingCommand>> commands_;
  uint16_t next_command_id_ = 0;
  size_t data_pdu_count_ = 0;
  Condition data_queued_;
  bool has_ended_ = false;
  TaskScope loops_;
};

struct NvmeHostPath {
  // attachment is the reply of the API.
  static Task<Result<std::shared_ptr<NvmeHostPath>>> connect(Runtime& runtime, nlohmann::json attachment,
                                                             std::string portal);

  // A write of zeros is a discard.
  Task<Result<nvme::Reply>> send_request(ClientRequest request, Buffer data);
  Task<nvme::PathState> read_path_state();

  std::optional<NvmeHostQueue> admin_queue;
  std::optional<NvmeHostQueue> io_queue;
};

}  // namespace strew
