// The PDUs of one NVMe/TCP connection: framing, digests, and the termination after a protocol violation.
//
// Invariant: a PDU's lengths are validated before anything is allocated for it.
#pragma once

#include <optional>

#include "gateway/nvme/nvme_protocol.h"

namespace strew::nvme {

// What the initialization PDUs agreed on.
struct PduFormat {
  bool has_header_digest = false;
  bool has_data_digest = false;
  uint8_t data_alignment_bytes = 4;  // Of what the target sends.
};

// The header of a PDU from the host. Exactly one of command and transfer is set.
struct HostPdu {
  std::optional<Command> command;
  std::optional<TransferHeader> transfer;
  uint32_t data_bytes = 0;  // They must be received before the next header.
};

uint32_t compute_digest(std::span<const Buffer> pieces);
uint32_t compute_digest(Bytes bytes);

// A receive that returns kInvalidArgument has queued a termination PDU.
class PduStream {
 public:
  PduStream(Runtime& runtime, StreamReader& reader, StreamWriter& writer, PduFormat format)
      : runtime_(runtime), reader_(reader), writer_(writer), format_(format) {}

  const PduFormat& get_format() const { return format_; }
  StreamWriter& get_writer() const { return writer_; }
  // Sets what completions say about the submission queue.
  void set_queue(uint16_t queue_id, uint16_t entry_count);

  Task<Result<>> initialize_connection();
  Task<Result<HostPdu>> receive_header();
  // Both return kCorrupt for a wrong data digest, after which the stream stays usable.
  Task<Result<Buffer>> receive_data(uint32_t size_bytes);
  Task<Result<>> receive_data_into(Buffer destination);
  // Fails unless the data PDU continues the transfer that request describes, of which received_bytes have arrived.
  Result<> check_transfer(const TransferHeader& pdu, const TransferHeader& request, uint32_t received_bytes);

  void send_ready_to_transfer(const TransferHeader& request);
  void send_reply(uint16_t command_id, Reply reply);
  // Queues the PDU that refuses the last header, and returns kInvalidArgument with the message.
  std::unexpected<Error> terminate_connection(FatalError error, std::string message, uint32_t field_offset = 0);

 private:
  uint32_t get_header_digest_bytes() const { return format_.has_header_digest ? kDigestBytes : 0; }
  Result<> validate_header();
  Task<Result<>> verify_data_digest(Buffer data);
  template <WireStructure Body>
  void send_header(PduType type, const Body& body, uint32_t data_bytes = 0);

  Runtime& runtime_;
  StreamReader& reader_;
  StreamWriter& writer_;
  PduFormat format_;
  PduHeader last_header_;
  TimePoint wait_time_;  // When the stream last had no buffered input.
  uint16_t queue_id_ = 0;
  uint16_t entry_count_ = 2;
  uint16_t queue_head_ = 0;
};

}  // namespace strew::nvme
