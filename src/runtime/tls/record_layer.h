// The record layer of TLS 1.3 with TLS_AES_128_GCM_SHA256, from the end of the handshake on (RFC 8446, sections 4.6, 5
// and 6). It does no I/O. The cipher reads and writes the callers' buffers directly. See journal/design/cipher.md.
//
// Strew's processes add the integrity-only record, for bytes that are encrypted already (docs/formats/rpc.md).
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
  // A whole fragment fits, because each further record costs its receiver two system calls.
  static constexpr size_t kMaxUnencryptedBytes = 528 * kKiB;
  // The header and the tag of an integrity-only record, which precede its content.
  using IntegrityPrefix = std::array<uint8_t, kHeaderBytes + TrafficKey::kTagBytes>;

  RecordLayer(TlsRole role, const Secret& client_secret, const Secret& server_secret, uint64_t records_per_key);

  // Consumes size bytes of plaintext, and returns their records.
  Buffer encrypt(ByteQueue& plaintext, size_t size, TlsContentType type = TlsContentType::kApplicationData);
  Buffer encrypt_close_notify();
  // Returns the bytes that precede content in an integrity-only record. It has 1 to kMaxUnencryptedBytes bytes.
  Buffer authenticate(const BufferChain& content);

  // Consumes complete records until destination is full or get_failure() is set. Returns the size of the application
  // data at the start of destination, whose other bytes are unspecified.
  size_t decrypt(ByteQueue& input, MutableBytes destination);

  // Afterwards decrypt stops before an integrity-only record instead of failing.
  void allow_integrity_only_records() { allows_integrity_only_records_ = true; }
  bool allows_integrity_only_records() const { return allows_integrity_only_records_; }
  // Consumes the prefix if the next bytes to deliver are in an integrity-only record, and returns its content's size.
  // The next calls must then be add_content for each of its parts, and verify_content for the whole.
  std::optional<size_t> take_integrity_prefix(ByteQueue& input);
  void add_content(Bytes part) { receive_key_.extend_gmac(part); }
  // If content is forged, it is overwritten and get_failure() is set.
  [[nodiscard]] bool verify_content(MutableBytes content);
  // decrypt delivers these verified bytes next.
  void set_unread_plaintext(Buffer plaintext) { unread_plaintext_ = std::move(plaintext); }

  // It is kClosed after close_notify.
  const std::optional<Error>& get_failure() const { return failure_; }

 private:
  uint8_t* encrypt_record(ByteQueue& plaintext, size_t size, TlsContentType type, uint8_t* destination);
  // Writes a KeyUpdate if one is due, and returns its end.
  uint8_t* update_send_key(uint8_t* destination);
  // Returns 0 if the first record is incomplete or integrity-only.
  Result<size_t> get_record_size(const ByteQueue& input) const;
  Result<size_t> decrypt_record(ByteQueue& input, size_t record_size, MutableBytes destination);
  Result<> handle_control_record(TlsContentType type, Bytes content);
  Result<> handle_handshake_record(Bytes content);
  Result<> check_message_header();

  TlsRole role_;
  uint64_t records_per_key_;
  TrafficKey send_key_;
  TrafficKey receive_key_;
  bool is_key_update_requested_ = false;
  bool allows_integrity_only_records_ = false;
  IntegrityPrefix integrity_prefix_{};  // Of the record whose content is being received.
  Buffer unread_plaintext_;             // The part of the last record that did not fit its destination.
  std::optional<Error> failure_;
  // A handshake message may span records.
  absl::InlinedVector<uint8_t, 4> message_header_;
  size_t remaining_message_bytes_ = 0;
};

}  // namespace strew
