// The AES-128-GCM key and the record sequence number of one direction of a TLS 1.3 connection (RFC 8446, sections 5.3,
// 7.2 and 7.3). The cipher is libipsec-mb's, which uses VAES where the processor has it. Ghash replaces its GMAC.
//
// Invariant: no nonce is used twice, because the object cannot be copied and each record advances the sequence number.
#pragma once

#include <memory>

#include "base/buffer.h"
#include "runtime/tls/credentials.h"
#include "runtime/tls/ghash.h"

namespace strew {

class TrafficKey {
 public:
  static constexpr size_t kTagBytes = 16;
  using Tag = std::array<uint8_t, kTagBytes>;

  // libipsec-mb requires AES-NI, which some virtual processors lack.
  static bool is_supported();

  explicit TrafficKey(const Secret& traffic_secret);
  // Overwrites the secret and the key.
  ~TrafficKey();

  // Replaces the secret with its successor.
  void update_secret();
  uint64_t get_record_count() const;

  // A record is start_record, any number of calls to encrypt or decrypt, and the corresponding finish function.
  void start_record(Bytes header);
  void encrypt(Bytes plaintext, uint8_t* destination);
  void decrypt(Bytes ciphertext, uint8_t* destination);
  void finish_encryption(uint8_t* tag_destination);
  // Returns whether the record is authentic.
  [[nodiscard]] bool finish_decryption(const Tag& tag);

  // An integrity-only record is start_gmac, any number of calls to extend_gmac, and finish_gmac. Its tag is that of
  // AES-GCM with all bytes as associated data. It takes the next nonce like any other record.
  void start_gmac();
  void extend_gmac(Bytes bytes);
  // For bytes that are in no cache.
  void extend_gmac_with_prefetch(const BufferChain& parts);
  Tag finish_gmac();

 private:
  struct State;

  using Nonce = std::array<uint8_t, 12>;

  void derive_key();
  Nonce take_nonce();

  std::unique_ptr<State> state_;
  // Null until the key's first integrity-only record, and on a processor without VPCLMULQDQ.
  std::unique_ptr<Ghash> ghash_;
};

}  // namespace strew
