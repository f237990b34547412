#include "tests/simulation/harness/slow_clients.h"

#include "gateway/nbd/nbd_stream.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

// Their unfinished writes of 2 MiB exceed an admission budget.
constexpr size_t kClientCount = 20;
constexpr uint32_t kRequestBytes = 2 * kMiB;
constexpr size_t kHandshakeReplyBytes = sizeof(nbd::Greeting) + 10;
constexpr Duration kProbeTimeout = 10s;
constexpr Duration kServiceTimeout = 120s;

Buffer encode_structure(const auto& structure) {
  return Buffer::copy_from({reinterpret_cast<const uint8_t*>(&structure), sizeof(structure)});
}

Buffer encode_request(nbd::Command command, uint32_t size_bytes) {
  return encode_structure(
      nbd::Request{.magic = nbd::kRequestMagic, .command = std::to_underlying(command), .size_bytes = size_bytes});
}

}  // namespace

bool SlowClients::start_clients(const ClusterMember& gateway) {
  const std::string address = get_nbd_listen_address(gateway);
  if (!addresses_.insert(address).second) return false;
  const VolumeId volume = cluster_.get_simulator().get_random().choose_element(cluster_.get_volumes()).id;
  for (size_t index = 0; index < kClientCount; ++index) clients_.spawn(run_stalled_client(address, volume, index));
  return true;
}

Result<> SlowClients::check_and_close() {
  SimulatedProcess& host = cluster_.get_admin();
  for (const std::string& address : std::exchange(addresses_, {})) {
    const Result<> served = cluster_.wait_until(
        [&] { return host.run(await_with_deadline(probe_gateway(address), host.now() + kProbeTimeout)); },
        kServiceTimeout);
    if (!served)
      return make_error(served.error().code, "{} serves nobody beside slow clients: {}", address,
                        served.error().message);
  }
  clients_.cancel_all();
  return {};
}

Task<Result<std::unique_ptr<Socket>>> SlowClients::open_export(std::string address, VolumeId volume) {
  wire::LocateVolumeRequest request;
  request.set_volume(std::to_underlying(volume));
  CO_ASSIGN_OR_RETURN(const auto location, co_await cluster_.get_admin_controller().call(kLocateVolume, request));
  const std::string& name = location.volume().export_name();
  CO_ASSIGN_OR_RETURN(std::unique_ptr<Socket> socket, co_await cluster_.get_admin().connect(address));
  const nbd::OptionHeader option{.option = std::to_underlying(nbd::Option::kExportName), .size_bytes = name.size()};
  CO_RETURN_IF_ERROR(co_await socket->send({encode_structure(nbd::Uint32(nbd::kFixedNewstyle | nbd::kNoZeroes)),
                                            encode_structure(option), Buffer::copy_from(to_bytes(name))}));
  StreamReader reader(*socket);
  CO_RETURN_IF_ERROR(co_await reader.read(kHandshakeReplyBytes));
  co_return socket;
}

Task<Result<>> SlowClients::run_stalled_client(std::string address, VolumeId volume, size_t client_index) {
  CO_ASSIGN_OR_RETURN(
      const std::unique_ptr<Socket> socket,
      co_await (client_index == 0 ? cluster_.get_admin().connect(address) : open_export(address, volume)));
  if (client_index == 1) {
    CO_RETURN_IF_ERROR(co_await socket->send({encode_request(nbd::Command::kRead, kRequestBytes)}));
  } else if (client_index > 1) {
    const Buffer prefix = Buffer::copy_from(to_bytes(std::string(2 * kBlockBytes, 's')));
    CO_RETURN_IF_ERROR(co_await socket->send({encode_request(nbd::Command::kWrite, kRequestBytes), prefix}));
  }
  cluster_.get_admin().count_event("schedule.client_stalled");
  co_await sleep_until(kNoDeadline);
  co_return {};
}

// An empty write is admitted like any other, and changes nothing.
Task<Result<>> SlowClients::probe_gateway(std::string address) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Socket> socket,
                      co_await open_export(address, cluster_.get_volumes().front().id));
  StreamReader reader(*socket);
  for (const Buffer& request :
       {encode_request(nbd::Command::kWrite, 0), encode_request(nbd::Command::kRead, kBlockBytes)}) {
    CO_RETURN_IF_ERROR(co_await socket->send({request}));
    CO_RETURN_IF_ERROR(co_await reader.fill(sizeof(nbd::SimpleReply)));
    if (const uint32_t error = consume_structure<nbd::SimpleReply>(reader).error; error != 0) {
      co_return make_error(ErrorCode::kIo, "a request failed with NBD error {}", error);
    }
  }
  co_return {};
}

}  // namespace strew
