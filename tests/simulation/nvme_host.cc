#include "tests/simulation/nvme_host.h"

#include "tests/simulation/harness/cluster.h"

namespace strew {
namespace {

nvme::Command make_fabrics_command(nvme::FabricsType type, uint32_t data_bytes, uint32_t dword10, uint32_t dword11) {
  return {.opcode = nvme::kFabricsOpcode,
          .namespace_id = std::to_underlying(type),
          .data_bytes = data_bytes,
          .dword10 = dword10,
          .dword11 = dword11};
}

template <WireStructure... Structures>
Buffer join_structures(const Structures&... structures) {
  return flatten({Buffer::copy_from(get_structure_bytes(structures))...});
}

}  // namespace

NvmeHostQueue::NvmeHostQueue(Runtime& runtime, std::unique_ptr<Socket> socket)
    : socket_(std::move(socket)), loops_(runtime) {
  send_pdu(nvme::PduType::kInitializeRequest, nvme::Initialization());
  loops_.spawn(writer_.run());
  loops_.spawn([this]() -> Task<> {
    (void)co_await receive_pdus();
    abandon_queue();
  });
}

void NvmeHostQueue::abandon_queue() {
  has_ended_ = true;
  for (const auto& [id, command] : std::exchange(commands_, {})) command->has_ended.set();
}

template <WireStructure Body>
void NvmeHostQueue::send_pdu(nvme::PduType type, const Body& body, Buffer data) {
  constexpr uint8_t kHeaderBytes = sizeof(nvme::PduHeader) + sizeof(Body);
  append_structures(
      writer_,
      nvme::PduHeader{type, 0, kHeaderBytes, data.empty() ? uint8_t{0} : kHeaderBytes, kHeaderBytes + data.size()},
      body);
  if (!data.empty()) writer_.append(std::move(data));
}

Task<Result<>> NvmeHostQueue::receive_pdus() {
  while (true) {
    CO_RETURN_IF_ERROR(co_await reader_.fill(sizeof(nvme::PduHeader)));
    const auto header = consume_structure<nvme::PduHeader>(reader_);
    CO_ASSIGN_OR_RETURN(const Buffer body, co_await reader_.read(header.total_bytes - sizeof(header)));
    STREW_CHECK(header.type != nvme::PduType::kControllerTermination);
    if (has_ended_ || header.type == nvme::PduType::kInitializeResponse) continue;
    if (header.type == nvme::PduType::kResponse) {
      const auto completion = load_structure<nvme::Completion>(body.span());
      PendingCommand& command = *commands_.at(completion.command_id);
      command.reply.status = nvme::Status{static_cast<uint16_t>(completion.shifted_status >> 1)};
      command.reply.result = completion.result;
      command.has_reply = true;
      command.has_ended.set();
      commands_.erase(completion.command_id);
      continue;
    }
    auto transfer = load_structure<nvme::TransferHeader>(body.span());
    PendingCommand& command = *commands_.at(transfer.command_id);
    if (header.type == nvme::PduType::kControllerData) {
      command.reply.data.push_back(body.slice(sizeof(transfer), transfer.size_bytes));
      continue;
    }
    for (const uint32_t end = transfer.offset + transfer.size_bytes; transfer.offset < end;
         transfer.offset += transfer.size_bytes) {
      transfer.size_bytes = std::min<uint32_t>(end - transfer.offset, 96 * kKiB);
      send_pdu(nvme::PduType::kHostData, transfer, command.data.slice(transfer.offset, transfer.size_bytes));
      ++data_pdu_count_;
    }
    data_queued_.notify_all();
  }
}

Task<Result<nvme::Reply>> NvmeHostQueue::run_command(nvme::Command command, Buffer data) {
  const auto pending = std::make_shared<PendingCommand>();
  if (!has_ended_) {
    command.id = next_command_id_++;
    commands_[command.id] = pending;
    pending->data = data;
    send_pdu(nvme::PduType::kCommand, command, command.opcode == nvme::kFabricsOpcode ? data : Buffer());
    co_await pending->has_ended.wait();
  }
  if (!pending->has_reply) co_return make_error(ErrorCode::kClosed, "the queue has ended");
  co_return std::move(pending->reply);
}

Task<Result<nvme::ChapMessage>> NvmeHostQueue::exchange_chap_messages(Buffer message) {
  constexpr uint32_t kProtocolFields = 0xe9010100;
  constexpr uint32_t kReplyBytes = sizeof(nvme::ChapMessage);
  CO_RETURN_IF_ERROR(co_await run_command(
      make_fabrics_command(nvme::FabricsType::kSendAuthentication, message.size(), kProtocolFields, message.size()),
      message));
  CO_ASSIGN_OR_RETURN(const nvme::Reply reply,
                      co_await run_command(make_fabrics_command(nvme::FabricsType::kReceiveAuthentication, kReplyBytes,
                                                                kProtocolFields, kReplyBytes)));
  co_return load_structure<nvme::ChapMessage>(flatten(reply.data).span());
}

Task<Result<uint16_t>> NvmeHostQueue::connect_queue(nvme::ChapNames names, uint16_t queue_id, uint16_t controller_id) {
  nvme::ConnectData data{.controller_id = controller_id};
  std::ranges::copy(names.host_nqn, data.host_nqn.begin());
  std::ranges::copy(names.subsystem_nqn, data.subsystem_nqn.begin());
  CO_ASSIGN_OR_RETURN(
      const nvme::Reply reply,
      co_await run_command(make_fabrics_command(nvme::FabricsType::kConnect, sizeof(data), queue_id << 16, 127),
                           join_structures(data)));
  if (reply.status != nvme::Status::kSuccess) {
    co_return make_error(
        reply.status == nvme::Status::kInvalidHost ? ErrorCode::kUnauthenticated : ErrorCode::kUnavailable,
        "Connect has failed with status {:#x}", std::to_underlying(reply.status));
  }
  const nvme::ChapProposal proposal{.hash_count = 1, .group_count = 1, .hash_ids = {nvme::kSha256Id}};
  CO_ASSIGN_OR_RETURN(const nvme::ChapMessage challenge, co_await exchange_chap_messages(join_structures(
                                                             nvme::ChapNegotiation{.proposal_count = 1}, proposal)));
  const nvme::ChapMessage response{
      .prefix = {std::to_underlying(nvme::ChapMessageType::kReply)},
      .value = compute_chap_response(kSimulatedClusterKey.fixed_key, ChapRole::kHost, names, challenge)};
  CO_ASSIGN_OR_RETURN(const nvme::ChapMessage outcome,
                      co_await exchange_chap_messages(join_structures(response, Secret())));
  STREW_CHECK(outcome.prefix.get_type() == nvme::ChapMessageType::kControllerSuccess);
  co_return static_cast<uint16_t>(reply.result);
}

Task<Result<std::shared_ptr<NvmeHostPath>>> NvmeHostPath::connect(Runtime& runtime, nlohmann::json attachment,
                                                                  std::string portal) {
  const nvme::ChapNames names{attachment.at("host_nqn"), attachment.at("subsystem_nqn")};
  const auto path = std::make_shared<NvmeHostPath>();
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, co_await runtime.connect(portal));
  path->admin_queue.emplace(runtime, std::move(socket));
  CO_ASSIGN_OR_RETURN(const uint16_t id, co_await path->admin_queue->connect_queue(names, 0, nvme::kAnyControllerId));
  nvme::Command enable =
      make_fabrics_command(nvme::FabricsType::kSetProperty, 0, 0, std::to_underlying(nvme::Property::kConfiguration));
  enable.dword12 = nvme::kEnableBit;
  CO_RETURN_IF_ERROR(co_await path->admin_queue->run_command(enable));
  CO_ASSIGN_OR_RETURN(socket, co_await runtime.connect(portal));
  path->io_queue.emplace(runtime, std::move(socket));
  CO_RETURN_IF_ERROR(co_await path->io_queue->connect_queue(names, 1, id));
  co_return path;
}

Task<Result<nvme::Reply>> NvmeHostPath::send_request(ClientRequest request, Buffer data) {
  const uint64_t sector = request.offset / nvme::kSectorBytes;
  const uint64_t sector_count = request.size_bytes / nvme::kSectorBytes;
  if (request.kind == ClientRequest::Kind::kWriteZeros) {
    return io_queue->run_command({.opcode = std::to_underlying(nvme::IoOpcode::kManageDataset),
                                  .namespace_id = nvme::kNamespaceId,
                                  .data_bytes = sizeof(nvme::DatasetRange),
                                  .dword11 = nvme::kDeallocateBit},
                                 join_structures(nvme::DatasetRange{0, sector_count, sector}));
  }
  const nvme::IoOpcode opcode =
      request.kind == ClientRequest::Kind::kRead ? nvme::IoOpcode::kRead : nvme::IoOpcode::kWrite;
  return io_queue->run_command({.opcode = std::to_underlying(opcode),
                                .namespace_id = nvme::kNamespaceId,
                                .data_bytes = request.size_bytes,
                                .dword10 = sector,
                                .dword12 = sector_count - 1},
                               std::move(data));
}

Task<nvme::PathState> NvmeHostPath::read_path_state() {
  const nvme::Command command{.opcode = std::to_underlying(nvme::AdminOpcode::kGetLogPage),
                              .data_bytes = 64,
                              .dword10 = 15 << 16 | std::to_underlying(nvme::LogPage::kPathState)};
  co_return nvme::PathState{flatten((co_await admin_queue->run_command(command)).value().data).data()[32]};
}

}  // namespace strew
