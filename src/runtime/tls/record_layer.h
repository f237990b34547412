// The record layer of TLS 1.3 with TLS_AES_128_GCM_SHA256, from the end of the handshake on (RFC 8446, sections 4.6, 5
// and 6). It does no I/O. The cipher reads and writes the callers' buffers directly. See journal/design/cipher.md.
//
// Invariants:
// - Plaintext is returned only after its record's tag has been verified. That of a forged record is overwritten.
// - No key encrypts more than records_per_key records, apart from the KeyUpdate that ends it.
#pragma once

#include <optional>

#include "base/units.h"
#include "runtime/tls/byte_queue.h"
#include "runtime/tls/traffic_key.h"

namespace strew {

enum class TlsRole : uint8_t { kClient, kServer };
enum class TlsContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

// The first application traffic secrets of a connection.
struct TrafficSecrets {
  // Overwrites the secrets.
  ~TrafficSecrets();
  // Takes a secret from a line of OpenSSL's key log callback, and ignores other lines.
  void parse_key_log_line(std::string_view line);

  std::optional<Secret> client;
  std::optional<Secret> server;
};

class RecordLayer {
 public:
  static constexpr size_t kHeaderBytes = 5;
  static constexpr size_t kMaxContentBytes = 16 * kKiB;
  static constexpr size_t kOverheadBytes = kHeaderBytes + sizeof(TlsContentType) + TrafficKey::kTagBytes;
  static constexpr size_t kMaxRecordBytes = kMaxContentBytes + kOverheadBytes;

  RecordLayer(TlsRole role, const Secret& client_secret, const Secret& server_secret, uint64_t records_per_key);

  // Consumes size bytes of plaintext, and returns their records.
  Buffer encrypt(ByteQueue& plaintext, size_t size, TlsContentType type = TlsContentType::kApplicationData);
  Buffer encrypt_close_notify();

  // Consumes complete records until destination is full or get_failure() is set. Returns the size of the application
  // data at the start of destination, whose other bytes are unspecified.
  size_t decrypt(ByteQueue& input, MutableBytes destination);
  // It is kClosed after close_notify.
  const std::optional<Error>& get_failure() const { return failure_; }

 private:
  uint8_t* encrypt_record(ByteQueue& plaintext, size_t size, TlsContentType type, uint8_t* destination);
  // Returns 0 if the first record is incomplete.
  static Result<size_t> get_record_size(const ByteQueue& input);
  Result<size_t> decrypt_record(ByteQueue& input, size_t record_size, MutableBytes destination);
  Result<> handle_control_record(TlsContentType type, Bytes content);
  Result<> handle_handshake_record(Bytes content);
  Result<> check_message_header();

  TlsRole role_;
  uint64_t records_per_key_;
  TrafficKey send_key_;
  TrafficKey receive_key_;
  bool is_key_update_requested_ = false;
  Buffer unread_plaintext_;  // The part of the last record that did not fit its destination.
  std::optional<Error> failure_;
  // A handshake message may span records.
  absl::InlinedVector<uint8_t, 4> message_header_;
  size_t remaining_message_bytes_ = 0;
};

}  // namespace strew
