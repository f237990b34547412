// Two NVMe/TCP connections from their first bytes. The session aborts on a request outside the volume, and the server
// must release both connections and the session once the host has gone.
//
// The first section's kind selects the volume's error, and whether the attachment has authentication, which no input
// passes. The sections up to the first empty one go to one connection, and the rest to the other.
#include "gateway/nvme/authentication.h"
#include "gateway/nvme/nvme_server.h"
#include "runtime/simulator/simulator.h"
#include "tests/fuzz/scripted_peer.h"
#include "tests/unit/gateway/memory_session.h"

namespace strew {
namespace {

constexpr uint64_t kVolumeBytes = 4 * kBlockBytes;
constexpr VolumeCredential kCredential{1, 2};
constexpr std::string_view kHostNqn = "nqn.host";
constexpr uint8_t kAuthenticatedKind = 4;

class MemorySubsystem final : public nvme::Subsystem {
 public:
  MemorySubsystem(MemoryVolume& volume, bool has_authentication) : volume_(volume) {
    identity_.attachment.set_host_nqn(std::string(kHostNqn));
    if (!has_authentication) identity_.attachment.set_unauthenticated_address("host");
    for (const char* portal : {"gateway:1", "other:1"}) identity_.attachment.add_portals(portal);
  }

  const nvme::SubsystemIdentity& get_identity() const override { return identity_; }
  Event& get_detach_event() override { return is_detached_; }
  Task<Result<std::unique_ptr<Session>>> open_session() override {
    STREW_CHECK(!identity_.attachment.unauthenticated_address().empty());
    return volume_.open_session("disk");
  }
  uint64_t get_size_bytes() override { return kVolumeBytes; }
  Task<bool> refresh_size() override { co_return true; }

 private:
  MemoryVolume& volume_;
  nvme::SubsystemIdentity identity_{.credential = kCredential, .export_name = "disk~1"};
  Event is_detached_;
};

struct MemorySubsystems final : nvme::SubsystemProvider {
  Task<Result<std::unique_ptr<nvme::Subsystem>>> open_subsystem(VolumeCredential credential) override {
    if (credential != kCredential) co_return make_error(ErrorCode::kUnauthenticated, "no such attachment");
    co_return std::make_unique<MemorySubsystem>(volume, has_authentication);
  }

  MemoryVolume volume{kVolumeBytes};
  bool has_authentication = false;
};

// It makes the first controller's ID 0.
struct PredictableProcess final : SimulatedProcess {
  using SimulatedProcess::SimulatedProcess;
  uint64_t generate_random() override { return next_value++; }

  uint64_t next_value = 0;
};

template <WireStructure... Structures>
std::string encode_structures(const Structures&... structures) {
  return (copy_to_string(get_structure_bytes(structures)) + ...);
}

template <WireStructure Body>
InputSection make_pdu(nvme::PduType type, const Body& body, const std::string& data = "", bool has_digests = false) {
  const uint8_t header_bytes = sizeof(nvme::PduHeader) + sizeof(Body);
  const uint8_t header_end = header_bytes + (has_digests ? nvme::kDigestBytes : 0);
  const auto add_digest = [&](const std::string& bytes) {
    return has_digests && !bytes.empty()
               ? bytes + encode_structures(nvme::Uint32(nvme::compute_digest(to_bytes(bytes))))
               : bytes;
  };
  const uint8_t flags = !has_digests ? 0 : nvme::kHasHeaderDigest | (data.empty() ? 0 : nvme::kHasDataDigest);
  const nvme::PduHeader header{type, flags, header_bytes, header_end, header_end + add_digest(data).size()};
  return {kWaitForReplies, add_digest(encode_structures(header, body)) + add_digest(data)};
}

FuzzInput make_host_input(uint8_t kind, bool has_digests) {
  FuzzInput input = {{kind, ""}};
  const auto add_command = [&](uint8_t opcode, uint32_t namespace_id, uint32_t data_bytes,
                               std::array<uint32_t, 3> dwords, const std::string& data = "") {
    const nvme::Command command{.opcode = opcode,
                                .namespace_id = namespace_id,
                                .data_bytes = data_bytes,
                                .dword10 = dwords[0],
                                .dword11 = dwords[1],
                                .dword12 = dwords[2]};
    input.push_back(make_pdu(nvme::PduType::kCommand, command, data, has_digests));
  };
  const auto add_connect = [&](uint32_t queue_id) {
    input.push_back(make_pdu(nvme::PduType::kInitializeRequest,
                             nvme::Initialization{.digest_flags = has_digests ? uint8_t{3} : uint8_t{0}}));
    nvme::ConnectData data{.controller_id = queue_id == 0 ? nvme::kAnyControllerId : 0};
    std::ranges::copy(kHostNqn, data.host_nqn.begin());
    std::ranges::copy(format_subsystem_nqn(kCredential), data.subsystem_nqn.begin());
    add_command(nvme::kFabricsOpcode, 1, sizeof(data), {queue_id << 16, 31, 5000}, encode_structures(data));
  };
  add_connect(0);
  if (kind == kAuthenticatedKind) {
    const nvme::ChapProposal proposal{.hash_count = 1, .group_count = 1, .hash_ids = {nvme::kSha256Id}};
    const nvme::ChapMessage reply{.prefix = {std::to_underlying(nvme::ChapMessageType::kReply)}};
    for (const std::string& message : {encode_structures(nvme::ChapNegotiation{.proposal_count = 1}, proposal),
                                       encode_structures(reply, Secret())}) {
      add_command(nvme::kFabricsOpcode, 5, message.size(), {0xe9010100, static_cast<uint32_t>(message.size())},
                  message);
      add_command(nvme::kFabricsOpcode, 6, 64, {0xe9010100, 64});
    }
    return input;
  }
  add_command(nvme::kFabricsOpcode, 0, 0, {0, 0x14, 1});
  add_command(nvme::kFabricsOpcode, 4, 0, {0, 0x1c});
  for (const uint32_t structure : {0, 1, 3}) add_command(0x06, 1, nvme::kPageBytes, {structure});
  add_command(0x02, 0, 64, {15 << 16 | 0x0c});
  add_command(0x09, 0, 0, {0x0b, UINT32_MAX});
  add_command(0x0c, 0, 0, {});
  input.push_back({kWaitForReplies, ""});
  add_connect(1);
  uint16_t tag = 0;
  const auto add_data = [&](uint32_t offset, const std::string& data) {
    const nvme::TransferHeader header{.tag = tag, .offset = offset, .size_bytes = data.size()};
    input.push_back(make_pdu(nvme::PduType::kHostData, header, data, has_digests));
  };
  add_command(0x01, 1, 512, {7, 0, 0});
  for (const uint32_t offset : {0, 256}) add_data(offset, std::string(256, 'x'));
  add_command(0x09, 1, 32, {1, nvme::kDeallocateBit});
  for (const uint32_t offset : {0, 16}) {
    ++tag;
    add_data(offset, encode_structures(nvme::DatasetRange{0, 9, offset}));
  }
  add_command(0x02, 1, 1024, {7, 0, 1});
  add_command(0x00, 1, 0, {});
  return input;
}

}  // namespace

std::vector<FuzzInput> make_seed_inputs() {
  return {make_host_input(0, false), make_host_input(0, true), make_host_input(1, false),
          make_host_input(kAuthenticatedKind, false)};
}

void run_fuzz_input(const FuzzInput& input) {
  constexpr std::array kErrors = {ErrorCode::kTooFewHomes, ErrorCode::kDataLoss, ErrorCode::kSessionEnded};
  Simulator simulator;
  SimulatedProcess& gateway = simulator.add_process<PredictableProcess>("gateway");
  SimulatedProcess& host = simulator.add_process("host");
  MemorySubsystems subsystems;
  subsystems.has_authentication = input.front().kind == kAuthenticatedKind;
  if (const size_t kind = input.front().kind; kind > 0 && kind <= kErrors.size()) {
    subsystems.volume.error = Error{kErrors[kind - 1], input.front().content};
  }
  frontend::RequestAdmission admission(gateway, {});
  frontend::ConnectionAcceptor acceptor(gateway, subsystems.volume, 2);
  nvme::NvmeServer server(gateway, subsystems, acceptor, admission,
                          {.advertised_address = "gateway:1", .max_request_bytes = 8 * kKiB}, {});
  STREW_CHECK(server.listen("gateway:1").has_value());
  host.run([&]() -> Task<> {
    const auto second = std::find_if(input.begin() + 1, input.end(),
                                     [](const InputSection& section) { return section.content.empty(); });
    const std::unique_ptr<Socket> first_socket = (co_await host.connect("gateway:1")).value();
    co_await send_sections(*first_socket, std::span(input.begin() + 1, second));
    const std::unique_ptr<Socket> second_socket = (co_await host.connect("gateway:1")).value();
    co_await send_sections(*second_socket, std::span(second, input.end()));
  });
  simulator.run_for(3s);
  STREW_CHECK(acceptor.get_connection_count() == 0 && subsystems.volume.session_count == 0);
}

}  // namespace strew
