#include "load/nvme_connection.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <bit>
#include <climits>
#include <cstring>
#include <deque>
#include <optional>
#include <regex>

#include "load/nbd_connection.h"

namespace strew::load {
namespace {

static_assert(std::endian::native == std::endian::little, "the structures below have NVMe's byte order");

constexpr uint8_t kCommandPdu = 4;
constexpr uint8_t kResponsePdu = 5;
constexpr uint8_t kHostDataPdu = 6;
constexpr uint8_t kControllerDataPdu = 7;
constexpr uint8_t kReadyToTransferPdu = 9;
constexpr uint8_t kLastDataFlag = 4;
constexpr uint8_t kFabricsOpcode = 0x7f;
constexpr uint32_t kSectorBytes = 512;
constexpr uint32_t kMaxOutstandingCount = 511;
constexpr size_t kMinReceiveBytes = 128 * kKiB;
constexpr size_t kMinExactReceiveBytes = 32 * kKiB;

struct PduHeader {
  uint8_t type = 0;
  uint8_t flags = 0;
  uint8_t header_bytes = 0;
  uint8_t data_offset = 0;
  uint32_t total_bytes = 0;
};

struct CommandPdu {
  PduHeader header{.type = kCommandPdu, .header_bytes = 72, .total_bytes = 72};
  uint8_t opcode = 0;
  uint8_t flags = 0x40;
  uint16_t id = 0;
  uint32_t namespace_id = 0;  // Or the type of a fabrics command.
  std::array<uint8_t, 24> reserved{};
  uint32_t data_bytes = 0;
  uint32_t descriptor_type = 0x5a000000;
  std::array<uint32_t, 6> arguments{};
};

// Both data PDUs and R2T.
struct TransferPdu {
  PduHeader header;
  uint16_t command_id = 0;
  uint16_t tag = 0;
  uint32_t offset = 0;
  uint32_t size_bytes = 0;
  uint32_t reserved = 0;
};

struct ResponsePdu {
  PduHeader header;
  uint64_t result = 0;
  uint32_t queue_state = 0;
  uint16_t command_id = 0;
  uint16_t shifted_status = 0;
};

template <typename T>
T load_value(std::span<const std::byte> data) {
  T value;
  std::memcpy(&value, data.data(), sizeof(T));
  return value;
}

std::string get_status_name(const ResponsePdu& response) {
  const int status = response.shifted_status >> 1;
  return status == 0 ? "" : status >> 8 == 3 ? "path error" : fmt::format("status {:#x}", status);
}

// One TCP connection, with the blocking exchanges that set it up.
class QueueSocket {
 public:
  QueueSocket() = default;
  QueueSocket(const QueueSocket&) = delete;
  QueueSocket& operator=(const QueueSocket&) = delete;
  ~QueueSocket() { close(descriptor_); }

  int get_descriptor() const { return descriptor_; }
  uint32_t get_max_data_bytes() const { return max_data_bytes_; }

  Result<> initialize(const std::string& host, const std::string& port, Duration timeout) {
    const addrinfo hints{.ai_socktype = SOCK_STREAM};
    addrinfo* addresses = nullptr;
    if (const int error = getaddrinfo(host.c_str(), port.c_str(), &hints, &addresses))
      return std::unexpected(gai_strerror(error));
    const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> address(addresses, freeaddrinfo);
    descriptor_ = socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
    const timeval limit{.tv_sec = std::chrono::ceil<std::chrono::seconds>(timeout).count()};
    const int enabled = 1;
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
      setsockopt(descriptor_, SOL_SOCKET, option, &limit, sizeof(limit));
    setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
    if (connect(descriptor_, address->ai_addr, address->ai_addrlen) != 0)
      return std::unexpected(strerrordesc_np(errno));
    std::array<uint32_t, 32> pdu{128 << 16, 128};
    if (!send_all(pdu.data(), sizeof(pdu)) || !receive_all(pdu.data(), sizeof(pdu)) || pdu[3] == 0) {
      return std::unexpected("no valid ICResp");
    }
    max_data_bytes_ = pdu[3];
    return {};
  }

  // Sends `input` in the capsule, and receives the command's data into `output`.
  Result<uint64_t> run_command(CommandPdu command, std::span<const char> input = {},
                               std::span<std::byte> output = {}) const {
    command.data_bytes = input.size() + output.size();
    if (!input.empty()) {
      command.header.data_offset = sizeof(command);
      command.header.total_bytes += input.size();
      command.descriptor_type = 0x01000000;
    }
    ResponsePdu response;
    bool is_open = send_all(&command, sizeof(command)) && send_all(input.data(), input.size()) &&
                   receive_all(&response, sizeof(response));
    if (is_open && response.header.type == kControllerDataPdu) {
      is_open = receive_all(output.data(), output.size()) && receive_all(&response, sizeof(response));
    }
    if (!is_open || response.header.type != kResponsePdu) return std::unexpected("no response");
    if (response.shifted_status != 0) return std::unexpected(get_status_name(response));
    return response.result;
  }

  // Returns the controller ID. The controller has no keep-alive timer.
  Result<uint16_t> connect_queue(uint32_t queue_id, uint16_t controller_id, const std::string& subsystem_nqn,
                                 const std::string& host_nqn) const {
    std::array<char, 1024> data{};
    std::memcpy(&data[16], &controller_id, sizeof(controller_id));
    subsystem_nqn.copy(&data[256], 255);
    host_nqn.copy(&data[512], 255);
    const auto result = run_command(
        {.opcode = kFabricsOpcode, .namespace_id = 1, .arguments = {queue_id << 16, kMaxOutstandingCount}}, data);
    if (!result) return std::unexpected("Connect failed: " + result.error());
    if (*result >> 16 != 0) return std::unexpected("the attachment needs --unauthenticated-address");
    return *result;
  }

 private:
  bool send_all(const void* data, size_t size_bytes) const {
    return send(descriptor_, data, size_bytes, MSG_NOSIGNAL) == static_cast<ssize_t>(size_bytes);
  }
  bool receive_all(void* data, size_t size_bytes) const {
    return recv(descriptor_, data, size_bytes, MSG_WAITALL) == static_cast<ssize_t>(size_bytes);
  }

  int descriptor_ = -1;
  uint32_t max_data_bytes_ = 0;
};

class NvmeConnection final : public Connection {
 public:
  Result<> connect_queues(const std::string& uri, Duration timeout);

  int get_descriptor() const override { return io_queue_.get_descriptor(); }
  uint64_t get_size_bytes() const override { return size_bytes_; }
  size_t get_unsent_bytes() const override { return unsent_bytes_; }

  std::byte* enqueue_command(const Command& command) override;
  Result<> send_commands() override;
  Result<> receive_replies(CompletionHandler handler) override;
  void fail_commands(std::string_view error, CompletionHandler handler) override;

 private:
  // Its index is the command ID. output_ points into it until the response.
  struct Slot {
    std::optional<Command> command;
    CommandPdu pdu;
    std::vector<TransferPdu> data_headers;
    std::vector<std::byte> payload;
  };

  void append_output(void* data, size_t size_bytes);
  Slot* find_slot(uint16_t command_id);
  Result<> answer_transfer_request(const TransferPdu& request);
  // Returns the number of bytes that the next reply still lacks.
  Result<size_t> parse_replies(CompletionHandler handler);

  QueueSocket admin_queue_;
  QueueSocket io_queue_;
  uint64_t size_bytes_ = 0;
  std::deque<Slot> slots_;
  std::vector<uint16_t> free_ids_;
  std::deque<uint16_t> waiting_ids_;  // For room in the submission queue.
  size_t outstanding_count_ = 0;
  std::vector<iovec> output_;
  size_t unsent_bytes_ = 0;
  ByteQueue input_;
  size_t missing_bytes_ = 0;  // Of the reply at the front of input_.
};

Result<> NvmeConnection::connect_queues(const std::string& uri, Duration timeout) {
  std::smatch match;
  if (!std::regex_match(uri, match, std::regex(R"(nvme://\[?([^/\]]+)\]?:(\d+)/([^?]+)\?host=(.+))"))) {
    return std::unexpected("it is not nvme://HOST:PORT/SUBSYSTEM_NQN?host=HOST_NQN");
  }
  if (auto initialized = admin_queue_.initialize(match[1], match[2], timeout); !initialized) return initialized;
  const auto controller_id = admin_queue_.connect_queue(0, UINT16_MAX, match[3], match[4]);
  if (!controller_id) return std::unexpected(controller_id.error());
  std::array<std::byte, 4096> page{};
  if (!admin_queue_.run_command({.opcode = kFabricsOpcode, .arguments = {0, 0x14, 0x460001}}) ||
      !admin_queue_.run_command({.opcode = 6, .namespace_id = 1}, {}, page)) {
    return std::unexpected("the controller was not enabled and identified");
  }
  size_bytes_ = load_value<uint64_t>(page) * kSectorBytes;
  if (auto initialized = io_queue_.initialize(match[1], match[2], timeout); !initialized) return initialized;
  if (const auto id = io_queue_.connect_queue(1, *controller_id, match[3], match[4]); !id)
    return std::unexpected(id.error());
  return {};
}

void NvmeConnection::append_output(void* data, size_t size_bytes) {
  output_.push_back({data, size_bytes});
  unsent_bytes_ += size_bytes;
}

std::byte* NvmeConnection::enqueue_command(const Command& command) {
  if (free_ids_.empty()) {
    free_ids_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint16_t id = free_ids_.back();
  free_ids_.pop_back();
  const Request& request = command.request;
  const uint32_t size_bytes = request.block_count * kBlockBytes;
  const uint64_t sector = request.first_block * (kBlockBytes / kSectorBytes);
  Slot& slot = slots_[id];
  slot.command = command;
  slot.pdu = {
      .opcode = static_cast<uint8_t>(request.is_write ? 1 : 2),
      .id = id,
      .namespace_id = 1,
      .data_bytes = size_bytes,
      .arguments = {static_cast<uint32_t>(sector), static_cast<uint32_t>(sector >> 32), size_bytes / kSectorBytes - 1}};
  if (request.is_write && slot.payload.size() < size_bytes) slot.payload.resize(size_bytes);
  waiting_ids_.push_back(id);
  return slot.payload.data();
}

Result<> NvmeConnection::send_commands() {
  for (; !waiting_ids_.empty() && outstanding_count_ < kMaxOutstandingCount; waiting_ids_.pop_front()) {
    ++outstanding_count_;
    append_output(&slots_[waiting_ids_.front()].pdu, sizeof(CommandPdu));
  }
  while (!output_.empty()) {
    const msghdr message{.msg_iov = output_.data(), .msg_iovlen = std::min<size_t>(output_.size(), IOV_MAX)};
    const ssize_t sent_bytes = sendmsg(get_descriptor(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent_bytes < 0) return errno == EAGAIN ? Result<>() : std::unexpected(strerrordesc_np(errno));
    size_t remaining_bytes = sent_bytes;
    unsent_bytes_ -= remaining_bytes;
    auto piece = output_.begin();
    for (; piece != output_.end() && piece->iov_len <= remaining_bytes; ++piece) remaining_bytes -= piece->iov_len;
    if (remaining_bytes > 0)
      *piece = {static_cast<std::byte*>(piece->iov_base) + remaining_bytes, piece->iov_len - remaining_bytes};
    output_.erase(output_.begin(), piece);
  }
  return {};
}

Result<> NvmeConnection::receive_replies(CompletionHandler handler) {
  while (true) {
    const size_t size_bytes = missing_bytes_ >= kMinExactReceiveBytes ? missing_bytes_ : kMinReceiveBytes;
    const auto space = input_.reserve(size_bytes).first(size_bytes);
    const ssize_t received_bytes = recv(get_descriptor(), space.data(), space.size(), MSG_DONTWAIT);
    if (received_bytes < 0) return errno == EAGAIN ? Result<>() : std::unexpected(strerrordesc_np(errno));
    if (received_bytes == 0) return std::unexpected("closed by the server");
    input_.commit(received_bytes);
    const auto parsed = parse_replies(handler);
    if (!parsed) return std::unexpected(parsed.error());
    missing_bytes_ = *parsed;
    if (static_cast<size_t>(received_bytes) < space.size()) return {};  // A short read has emptied the socket.
  }
}

NvmeConnection::Slot* NvmeConnection::find_slot(uint16_t command_id) {
  return command_id < slots_.size() && slots_[command_id].command ? &slots_[command_id] : nullptr;
}

Result<> NvmeConnection::answer_transfer_request(const TransferPdu& request) {
  Slot* slot = find_slot(request.command_id);
  if (slot == nullptr || !slot->command->request.is_write || request.offset != 0 ||
      request.size_bytes != slot->pdu.data_bytes) {
    return std::unexpected("an R2T is not for one whole write");
  }
  const uint32_t max_bytes = io_queue_.get_max_data_bytes();
  slot->data_headers.assign((request.size_bytes + max_bytes - 1) / max_bytes, request);
  uint32_t offset = 0;
  for (TransferPdu& pdu : slot->data_headers) {
    pdu.offset = offset;
    pdu.size_bytes = std::min(max_bytes, request.size_bytes - offset);
    offset += pdu.size_bytes;
    pdu.header = {kHostDataPdu, offset == request.size_bytes ? kLastDataFlag : uint8_t{0}, sizeof(pdu), sizeof(pdu),
                  static_cast<uint32_t>(sizeof(pdu) + pdu.size_bytes)};
    append_output(&pdu, sizeof(pdu));
    append_output(&slot->payload[pdu.offset], pdu.size_bytes);
  }
  return {};
}

// It requires that a read's data is one PDU, directly before its response.
Result<size_t> NvmeConnection::parse_replies(CompletionHandler handler) {
  for (auto data = input_.get_data(); data.size() >= sizeof(TransferPdu); data = input_.get_data()) {
    const auto first = load_value<TransferPdu>(data);
    if (first.header.type == kReadyToTransferPdu) {
      if (const auto answered = answer_transfer_request(first); !answered) return std::unexpected(answered.error());
      input_.consume(sizeof(first));
      continue;
    }
    const bool has_data = first.header.type == kControllerDataPdu;
    const size_t response_offset = has_data ? sizeof(first) + first.size_bytes : 0;
    const size_t reply_bytes = response_offset + sizeof(ResponsePdu);
    if (data.size() < reply_bytes) return reply_bytes - data.size();
    const auto response = load_value<ResponsePdu>(data.subspan(response_offset));
    Slot* slot = find_slot(response.command_id);
    const bool expects_data = slot != nullptr && !slot->command->request.is_write && response.shifted_status == 0;
    if (response.header.type != kResponsePdu || slot == nullptr || has_data != expects_data ||
        (has_data && (first.command_id != response.command_id || first.size_bytes != slot->pdu.data_bytes))) {
      return std::unexpected(
          fmt::format("invalid reply: type={} command_id={}", response.header.type, response.command_id));
    }
    const Command command = *std::exchange(slot->command, std::nullopt);
    free_ids_.push_back(response.command_id);
    --outstanding_count_;
    handler(command, get_status_name(response), data.data() + sizeof(first));
    input_.consume(reply_bytes);
  }
  return 0;
}

void NvmeConnection::fail_commands(std::string_view error, CompletionHandler handler) {
  for (Slot& slot : slots_) {
    if (const auto command = std::exchange(slot.command, std::nullopt)) handler(*command, error, nullptr);
  }
}

}  // namespace

Result<std::unique_ptr<Connection>> connect_nvme(const std::string& uri, Duration timeout) {
  auto connection = std::make_unique<NvmeConnection>();
  if (const auto connected = connection->connect_queues(uri, timeout); !connected) {
    return std::unexpected(fmt::format("cannot connect to {}: {}", uri, connected.error()));
  }
  return connection;
}

}  // namespace strew::load
