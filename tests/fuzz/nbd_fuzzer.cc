// An NBD connection from its first byte. The session aborts on a request outside the volume, and the server must
// release the connection and the session once the client has gone. The first section's kind selects the volume's error.
#include "gateway/nbd/nbd_protocol.h"
#include "gateway/nbd/nbd_server.h"
#include "runtime/simulator/simulator.h"
#include "tests/fuzz/scripted_peer.h"
#include "tests/unit/gateway/memory_session.h"

namespace strew {
namespace {

constexpr uint64_t kVolumeBytes = 4 * kBlockBytes;

template <typename T>
std::string encode_structure(const T& value) {
  return copy_to_string(Bytes(reinterpret_cast<const uint8_t*>(&value), sizeof(value)));
}

std::string encode_string(const std::string& text) { return encode_structure(nbd::Uint32(text.size())) + text; }

InputSection make_option(nbd::Option option, const std::string& data = "") {
  const nbd::OptionHeader header{.option = std::to_underlying(option), .size_bytes = data.size()};
  return {kWaitForReplies, encode_structure(header) + data};
}

FuzzInput make_session_input(uint8_t error_kind, const FuzzInput& options) {
  FuzzInput input = {{error_kind, ""}, {0, encode_structure(nbd::Uint32(nbd::kFixedNewstyle))}};
  input.insert(input.end(), options.begin(), options.end());
  using enum nbd::Command;
  for (const nbd::Command command : {kWrite, kRead, kFlush, kTrim, kCache, kWriteZeroes, kBlockStatus, kDisconnect}) {
    const nbd::Request request{.command = std::to_underlying(command), .offset = 4090, .size_bytes = 8};
    input.push_back({kWaitForReplies, encode_structure(request) + (command == kWrite ? "contents" : "")});
  }
  return input;
}

}  // namespace

std::vector<FuzzInput> make_seed_inputs() {
  using enum nbd::Option;
  const std::string export_request = encode_string("disk") + encode_structure(nbd::Uint16(0));
  const std::string query = encode_string("disk") + encode_structure(nbd::Uint32(1)) + encode_string("base:allocation");
  const FuzzInput structured = {make_option(kList),
                                make_option(kStructuredReply),
                                make_option(kListMetaContext, query),
                                make_option(kSetMetaContext, query),
                                make_option(kInfo, export_request),
                                make_option(kGo, export_request)};
  return {make_session_input(0, {make_option(kExportName, "disk")}), make_session_input(0, structured),
          make_session_input(1, structured)};
}

void run_fuzz_input(const FuzzInput& input) {
  constexpr std::array kErrors = {ErrorCode::kTooFewHomes, ErrorCode::kNoSpace, ErrorCode::kSessionEnded};
  Simulator simulator;
  SimulatedProcess& gateway = simulator.add_process("gateway");
  SimulatedProcess& client = simulator.add_process("client");
  MemoryVolume volume(kVolumeBytes);
  if (const size_t error_kind = input.front().kind; error_kind > 0 && error_kind <= kErrors.size()) {
    volume.error = Error{kErrors[error_kind - 1], input.front().content};
  }
  NbdServer server(gateway, volume, {.max_request_count = 4});
  STREW_CHECK(server.listen("gateway:1").has_value());
  client.run([&]() -> Task<> {
    const std::unique_ptr<Socket> socket = (co_await client.connect("gateway:1")).value();
    co_await send_sections(*socket, std::span(input).subspan(1));
  });
  simulator.run_for(1s);
  STREW_CHECK(server.get_connection_count() == 0 && volume.session_count == 0);
}

}  // namespace strew
