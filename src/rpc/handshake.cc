#include "rpc/handshake.h"

#include <openssl/crypto.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "runtime/stream.h"
#include "runtime/task_scope.h"
#include "runtime/tls/tls_socket.h"

namespace strew {
namespace {

constexpr std::string_view kMagic = "STREWRPC";
constexpr size_t kTlsFlagOffset = kMagic.size() + sizeof(kRpcVersion);
constexpr uint8_t kRequiresTls = 1;
constexpr uint8_t kRequiresDoubleEncryption = 2;
constexpr size_t kChannelOffset = kTlsFlagOffset + 1;
constexpr size_t kMinVersionOffset = kChannelOffset + 1;
constexpr size_t kMaxVersionOffset = kMinVersionOffset + 1;
static_assert(kMaxClusterVersion < UINT8_MAX);
constexpr size_t kGatewayKeyOffset = kMaxVersionOffset + 1;
constexpr size_t kNonceOffset = kGatewayKeyOffset + sizeof(GatewayKeyId);
constexpr size_t kNonceBytes = 12;
constexpr size_t kGreetingBytes = kNonceOffset + kNonceBytes;
constexpr size_t kProofBytes = sizeof(Secret);
constexpr char kTlsIdentity[] = "strew";
// A peer that stops within its TLS handshake delays the connections to others by no more than this.
constexpr Duration kTlsSlotTimeout = 1s;

Task<Result<Buffer>> receive_exactly(Socket& socket, size_t size) {
  const Buffer buffer = Buffer::allocate(size);
  StreamReader reader(socket);
  CO_RETURN_IF_ERROR(co_await reader.read_into(buffer));
  co_return buffer;
}

// A node or gateway that may use a version refuses the peers that lack it, even those that no leader can refuse. A
// controller's gate stays at 0, so that it can still learn their names.
ClusterVersionInterval get_offered_versions(Runtime& runtime) {
  const VersionGate& gate = runtime.get_version_gate();
  const ClusterVersionInterval& supported = gate.get_supported_versions();
  return {std::clamp(gate.get_active_version(), supported.min, supported.max), supported.max};
}

Buffer make_greeting(Runtime& runtime, const Socket& socket, const ClusterKey& key, Channel channel) {
  Buffer greeting = Buffer::allocate(kGreetingBytes);
  std::ranges::copy(to_bytes(kMagic), greeting.data());
  boost::endian::store_little_u32(greeting.data() + kMagic.size(), kRpcVersion);
  const bool requires_tls =
      key.encryption == Encryption::kAlways || (key.encryption == Encryption::kRemote && !socket.is_local());
  // OpenSSL's record layer, which a processor without AES-NI uses, has no integrity-only records.
  const bool requires_double_encryption = key.has_double_encryption || !TrafficKey::is_supported();
  greeting.data()[kTlsFlagOffset] =
      (requires_tls ? kRequiresTls : 0) | (requires_double_encryption ? kRequiresDoubleEncryption : 0);
  greeting.data()[kChannelOffset] = std::to_underlying(channel);
  const ClusterVersionInterval versions = get_offered_versions(runtime);
  greeting.data()[kMinVersionOffset] = versions.min;
  greeting.data()[kMaxVersionOffset] = versions.max;
  boost::endian::store_little_u32(greeting.data() + kGatewayKeyOffset,
                                  std::to_underlying(key.get_keys().gateway_key_id));
  runtime.fill_secure_random(greeting.span().subspan(kNonceOffset));
  return greeting;
}

Result<PeerVersions> parse_versions(const Buffer& greeting) {
  if (!to_string_view(greeting.span()).starts_with(kMagic)) {
    return make_error(ErrorCode::kInvalidArgument, "the peer does not speak the Strew RPC protocol");
  }
  return PeerVersions{boost::endian::load_little_u32(greeting.data() + kMagic.size()),
                      {greeting.data()[kMinVersionOffset], greeting.data()[kMaxVersionOffset]}};
}

Task<Result<Buffer>> receive_greeting(Socket& socket) {
  CO_ASSIGN_OR_RETURN(const Buffer greeting, co_await receive_exactly(socket, kGreetingBytes));
  CO_ASSIGN_OR_RETURN(const PeerVersions peer, parse_versions(greeting));
  if (peer.rpc_version != kRpcVersion) {
    co_return make_error(ErrorCode::kInvalidArgument, "the peer speaks RPC version {}, and this process speaks {}",
                         peer.rpc_version, kRpcVersion);
  }
  co_return greeting;
}

Result<> check_common_version(Runtime& runtime, const Buffer& peer_greeting) {
  ASSIGN_OR_RETURN(const PeerVersions peer, parse_versions(peer_greeting));
  const ClusterVersionInterval versions = get_offered_versions(runtime);
  if (versions.overlaps(peer.cluster_versions)) return {};
  return make_error(ErrorCode::kInvalidArgument, "the peer supports {}, and this process supports {}",
                    describe_versions(peer.cluster_versions), describe_versions(versions));
}

struct Greetings {
  bool has_flag(uint8_t flag) const {
    return ((server.data()[kTlsFlagOffset] | client.data()[kTlsFlagOffset]) & flag) != 0;
  }
  void record_agreement() {
    key.max_version = std::min(server.data()[kMaxVersionOffset], client.data()[kMaxVersionOffset]);
    key.has_tls = has_flag(kRequiresTls);
  }
  Secret derive_value(std::string_view purpose) const {
    return derive_secret(shared_key,
                         fmt::format("{}{}{}", purpose, to_string_view(server.span()), to_string_view(client.span())));
  }

  Buffer server;
  Buffer client;
  Secret shared_key{};
  ConnectionKey key;
};

Result<GatewayKeyId> read_peer_id(const ClusterKey& key, const Buffer& greeting) {
  const GatewayKeyId id{boost::endian::load_little_u32(greeting.data() + kGatewayKeyOffset)};
  if (id == GatewayKeyId{} || (key.ring != nullptr && !key.is_revoked(id))) return id;
  return make_error(ErrorCode::kUnauthenticated, "the peer's gateway key {:08x} is revoked", std::to_underlying(id));
}

// Returns nothing for a client that has to fetch the key.
std::optional<Secret> derive_shared_key(const KeySet& keys, const Secret& own_key, GatewayKeyId peer_id,
                                        bool is_server) {
  if (keys.gateway_key_id == GatewayKeyId{}) return derive_gateway_key(own_key, peer_id);
  if (peer_id == GatewayKeyId{}) return own_key;
  if (is_server || peer_id == keys.gateway_key_id) return derive_peer_key(own_key, peer_id);
  return std::nullopt;
}

Result<> check_proof(const Buffer& actual, const Secret& expected) {
  if (CRYPTO_memcmp(actual.data(), expected.data(), kProofBytes) == 0) return {};
  return make_error(ErrorCode::kUnauthenticated,
                    "authentication failed: the peer has a different cluster key, or a gateway key is revoked");
}

TlsSocket& wrap_in_tls(std::unique_ptr<Socket>& socket, const Greetings& greetings) {
  static const TlsContext context = TlsContext::create_without_certificate();
  socket = std::make_unique<TlsSocket>(std::move(socket), context);
  auto& tls_socket = static_cast<TlsSocket&>(*socket);
  if (!greetings.has_flag(kRequiresDoubleEncryption)) tls_socket.allow_integrity_only_records();
  return tls_socket;
}

Task<Result<Greetings>> exchange_proofs_as_client(Runtime& runtime, Socket* socket, const ClusterKey& key,
                                                  Channel channel, PeerKeySource fetch_peer_key) {
  Greetings greetings;
  CO_ASSIGN_OR_RETURN(greetings.server, co_await receive_greeting(*socket));
  greetings.key.generation = key.get_generation();
  const KeySet keys = key.get_keys();
  greetings.key.own_key = keys.active;
  CO_ASSIGN_OR_RETURN(greetings.key.peer_id, read_peer_id(key, greetings.server));
  if (const std::optional<Secret> shared_key = derive_shared_key(keys, keys.active, greetings.key.peer_id, false)) {
    greetings.shared_key = *shared_key;
  } else if (fetch_peer_key) {
    CO_ASSIGN_OR_RETURN(greetings.shared_key, co_await fetch_peer_key(keys, greetings.key.peer_id));
  } else {
    co_return make_error(ErrorCode::kUnauthenticated, "both ends have gateway keys, and no node can introduce them");
  }
  greetings.client = make_greeting(runtime, *socket, key, channel);
  CO_RETURN_IF_ERROR(co_await socket->send({greetings.client, Buffer::copy_from(greetings.derive_value("client"))}));
  CO_ASSIGN_OR_RETURN(const Buffer proof, co_await receive_exactly(*socket, kProofBytes));
  CO_RETURN_IF_ERROR(check_proof(proof, greetings.derive_value("server")));
  CO_RETURN_IF_ERROR(check_common_version(runtime, greetings.server));
  greetings.record_agreement();
  co_return greetings;
}

// Sets the keys of greetings to those that the proof was made with.
Result<> find_client_key(const ClusterKey& key, const Buffer& proof, Greetings& greetings) {
  greetings.key.generation = key.get_generation();
  ASSIGN_OR_RETURN(greetings.key.peer_id, read_peer_id(key, greetings.client));
  const KeySet keys = key.get_keys();
  Result<> verified;
  for (const Secret& own_key : keys.list_keys()) {
    const std::optional<Secret> shared_key = derive_shared_key(keys, own_key, greetings.key.peer_id, true);
    if (!shared_key) abort_on_violation("a server derives every shared key");
    greetings.key.own_key = own_key;
    greetings.shared_key = *shared_key;
    verified = check_proof(proof, greetings.derive_value("client"));
    if (verified) break;
  }
  return verified;
}

Task<Result<Greetings>> exchange_proofs_as_server(Runtime& runtime, Socket* socket, const ClusterKey& key) {
  Greetings greetings{.server = make_greeting(runtime, *socket, key, Channel::kForeground)};
  CO_RETURN_IF_ERROR(co_await socket->send({greetings.server}));
  CO_ASSIGN_OR_RETURN(greetings.client, co_await receive_greeting(*socket));
  CO_ASSIGN_OR_RETURN(const Buffer proof, co_await receive_exactly(*socket, kProofBytes));
  const Result<> verified = find_client_key(key, proof, greetings);
  // A proof of zeros lets the client report the cause of the refusal.
  CO_RETURN_IF_ERROR(
      co_await socket->send({Buffer::copy_from(verified ? greetings.derive_value("server") : Secret{})}));
  CO_RETURN_IF_ERROR(verified);
  CO_RETURN_IF_ERROR(check_common_version(runtime, greetings.client));
  greetings.record_agreement();
  co_return greetings;
}

Task<> hold_tls_slot(Semaphore::Permit /*permit*/, Duration timeout) { co_await sleep_for(timeout); }

// The key agreement takes milliseconds. With one in each iteration of the loop, it delays neither the proofs of other
// clients nor the thread's established connections by more than that.
Task<Result<>> run_server_tls_handshake(Runtime& runtime, std::unique_ptr<Socket>& socket, const Greetings& greetings,
                                        Semaphore* slots) {
  TlsSocket& tls_socket = wrap_in_tls(socket, greetings);
  CO_RETURN_IF_ERROR(co_await tls_socket.receive_handshake_input());
  if (slots != nullptr) {
    const Semaphore::Permit permit = co_await slots->acquire();
    if (tls_socket.get_peer_state() != PeerState::kConnected) {
      runtime.count_event("rpc.handshake_shed");
      co_return make_error(ErrorCode::kClosed, "the client closed the connection before its TLS handshake");
    }
    co_await yield_to_io();
  }
  runtime.count_event("rpc.tls_started");
  co_return co_await tls_socket.handshake_as_server(
      [tls_key = greetings.derive_value("tls")](std::string_view /*identity*/) { return tls_key; });
}

}  // namespace

HandshakeLimits TlsSlotTable::make_limits(TimePoint proof_deadline, std::shared_ptr<std::atomic<bool>> is_proven) {
  HandshakeLimits& own = limits_[Executor::get_current_thread_index()];
  if (own.tls_slots == nullptr) {
    own.tls_slots = std::make_shared<Semaphore>(slot_count_);
    own.foreground_tls_slots = std::make_shared<Semaphore>(slot_count_);
  }
  HandshakeLimits limits = own;
  limits.proof_deadline = proof_deadline;
  limits.is_proven = std::move(is_proven);
  return limits;
}

Task<Result<PeerVersions>> read_peer_versions(Runtime& runtime, std::string address) {
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<Socket> socket, co_await runtime.connect(std::move(address)));
  CO_ASSIGN_OR_RETURN(const Buffer greeting, co_await receive_exactly(*socket, kGreetingBytes));
  co_return parse_versions(greeting);
}

// Both kinds of frames last only as long as the connection, so they need not wait for the finalization.
FrameFormat choose_frame_format(const ConnectionKey& key) {
  const bool has_second_version = key.max_version >= kSecondClusterVersion;
  return {.has_cluster_ids = has_second_version, .has_checksums = has_second_version && !key.has_tls};
}

bool is_peer_outdated(Runtime& runtime, const ConnectionKey& key) {
  return key.max_version < runtime.get_version_gate().get_active_version();
}

Task<Result<ConnectionKey>> authenticate_as_client(Runtime& runtime, std::unique_ptr<Socket>& socket,
                                                   const ClusterKey& key, Channel channel, HandshakeLimits limits,
                                                   PeerKeySource fetch_peer_key) {
  CO_ASSIGN_OR_RETURN(
      const Greetings greetings,
      co_await await_with_deadline(exchange_proofs_as_client(runtime, socket.get(), key, channel, fetch_peer_key),
                                   limits.proof_deadline));
  if (limits.is_proven != nullptr) *limits.is_proven = true;
  if (!greetings.has_flag(kRequiresTls)) co_return greetings.key;
  TaskScope slot(co_await get_executor());
  if (Semaphore* slots = limits.find_tls_slots(channel))
    slot.spawn(hold_tls_slot(co_await slots->acquire(), kTlsSlotTimeout));
  const Secret tls_key = greetings.derive_value("tls");
  runtime.count_event("rpc.tls_started");
  CO_RETURN_IF_ERROR(co_await await_with_deadline(
      wrap_in_tls(socket, greetings).handshake_as_client(kTlsIdentity, tls_key), runtime.now() + limits.tls_timeout));
  co_return greetings.key;
}

Task<Result<AuthenticatedClient>> authenticate_as_server(Runtime& runtime, std::unique_ptr<Socket>& socket,
                                                         const ClusterKey& key, HandshakeLimits limits) {
  CO_ASSIGN_OR_RETURN(
      const Greetings greetings,
      co_await await_with_deadline(exchange_proofs_as_server(runtime, socket.get(), key), limits.proof_deadline));
  const AuthenticatedClient client{static_cast<Channel>(greetings.client.data()[kChannelOffset]), greetings.key};
  if (limits.is_proven != nullptr) *limits.is_proven = true;
  if (!greetings.has_flag(kRequiresTls)) co_return client;
  CO_RETURN_IF_ERROR(co_await await_with_deadline(
      run_server_tls_handshake(runtime, socket, greetings, limits.find_tls_slots(client.channel)),
      runtime.now() + limits.tls_timeout));
  co_return client;
}

}  // namespace strew
