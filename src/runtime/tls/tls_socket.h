// A Socket that encrypts another one with TLS. OpenSSL runs the handshake on this object's buffers. RecordLayer then
// replaces it if the result is TLS 1.3 with AES-128-GCM, as it always is between Strew's processes.
//
// Invariants:
// - No byte of the application is sent or delivered before the handshake has authenticated the peer.
// - After the handshake, only send() and shut_down() send. What a receive makes OpenSSL write goes with the next send.
#pragma once

#include <functional>
#include <optional>

#include "runtime/runtime.h"
#include "runtime/tls/record_layer.h"
#include "runtime/tls/tls_context.h"

namespace strew {

// An established connection between two threads.
struct DetachedTlsSession {
  std::shared_ptr<SSL> ssl;
  std::shared_ptr<RecordLayer> record_layer;
  ByteQueue unread_input;
  BufferChain unsent_output;
  std::string peer_name;
};

class TlsSocket final : public Socket {
 public:
  // Returns the pre-shared key for an identity, or nothing if there is none.
  using KeyLookup = std::function<std::optional<Secret>(std::string_view identity)>;

  // Half of the 2^24 full records that RFC 8446 allows under one AES-GCM key.
  static constexpr uint64_t kRecordsPerKey = 1 << 23;

  TlsSocket(std::unique_ptr<Socket> transport, const TlsContext& context, uint64_t records_per_key = kRecordsPerKey);
  TlsSocket(std::unique_ptr<Socket> transport, const DetachedTlsSession& session);
  TlsSocket(const TlsSocket&) = delete;
  TlsSocket& operator=(const TlsSocket&) = delete;

  // Before the handshake. Requires that the peer is a TlsSocket that does the same, on a processor with AES-NI.
  void allow_integrity_only_records() { allows_integrity_only_records_ = true; }

  // Before the handshake. Receives more of the peer's bytes, and computes nothing.
  Task<Result<>> receive_handshake_input();
  // One of these must succeed before any other call. They return kUnauthenticated if TLS fails.
  Task<Result<>> handshake_as_client(std::string identity, Secret key);
  Task<Result<>> handshake_as_server(KeyLookup find_key);

  Task<Result<size_t>> receive(Buffer destination) override;
  void interrupt_receive() override { transport_->interrupt_receive(); }
  Task<Result<>> send(BufferChain data) override { return send_with_ciphertext(std::move(data), {}); }
  Task<Result<>> send_with_ciphertext(BufferChain data, CiphertextRanges ranges) override;
  PeerState get_peer_state() const override { return transport_->get_peer_state(); }
  std::string get_peer_identity() const override { return transport_->get_peer_identity(); }
  Task<> release_thread() override { return transport_->release_thread(); }
  // Sends close_notify, unless the connection has failed or a send was cancelled.
  Task<Result<>> shut_down();

  // The identity of the pre-shared key, or the common name of the client's certificate.
  const std::string& get_peer_name() const { return peer_name_; }
  // Null after a pre-shared key. It is returned once, and is not part of a detached session.
  std::shared_ptr<X509> take_peer_certificate() { return std::move(peer_certificate_); }
  Socket& get_transport() const { return *transport_; }
  // Requires that no operation is in progress. Once another socket has the result, only destruction is valid.
  DetachedTlsSession detach_session() const;

 private:
  struct Callbacks;

  void attach_callbacks();
  Task<Result<>> run_handshake();
  void start_record_layer(const TrafficSecrets& secrets);
  Task<Result<size_t>> receive_unencrypted(size_t size, Buffer destination);
  size_t choose_input_bytes(size_t destination_bytes) const;
  size_t decrypt_input(MutableBytes destination);
  size_t decrypt_with_openssl(MutableBytes destination);
  Result<> append_records(ByteQueue& input, size_t size, bool is_ciphertext);
  Result<> encrypt_with_openssl(ByteQueue& plaintext, size_t size);
  // Adds size to usage_bytes, and fails the connection if its key has reached its limit and cannot be replaced.
  void record_key_usage(uint64_t& usage_bytes, size_t size);
  std::unexpected<Error> record_failure(ErrorCode code);

  std::unique_ptr<Socket> transport_;
  ByteQueue input_;
  BufferChain output_;
  // Exactly one of these two is set.
  std::shared_ptr<SSL> ssl_;
  std::shared_ptr<RecordLayer> record_layer_;
  KeyLookup find_key_;
  std::string peer_name_;
  std::shared_ptr<X509> peer_certificate_;
  std::optional<Error> failure_;
  uint64_t records_per_key_ = kRecordsPerKey;
  uint64_t record_count_ = 0;  // Sent by OpenSSL under the current key.
  uint64_t encrypted_bytes_ = 0;
  uint64_t decrypted_bytes_ = 0;
  bool allows_integrity_only_records_ = false;
  bool expects_unencrypted_ = false;  // No input has arrived since the content of an integrity-only record.
  bool has_backlog_ = false;          // The last receive from the transport filled its buffer.
  bool is_sending_ = false;           // It stays set after a failed or cancelled send.
};

}  // namespace strew
