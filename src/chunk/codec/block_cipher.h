// Encrypts client data for storage with AES-256-XTS, one data unit per block (docs/security.md).
//
// XTS needs no nonce: a tweak that repeats, as after a forced recovery, shows only which 16-byte units are equal. It
// does not detect a wrong key or a changed block, so callers choose the key by its stored ID, and decrypt only blocks
// that have passed the checksum of their ciphertext.
//
// No checksum covers the cipher itself, so each block is transformed back and compared. A mismatch aborts the process
// before the block is stored or returned, and another gateway takes its volumes over.
#pragma once

#include <cstdint>

#include "base/buffer.h"
#include "protocol/data_key.h"

struct gcry_cipher_handle;

namespace strew {

// Each has its own subkey.
enum class CipherDomain : uint8_t { kChunk, kJournal, kWriteTag };

// The tweak of a block is these three numbers, little-endian.
struct BlockTweak {
  uint64_t serial = 0;  // Of the chunk in its volume, or of the batch in its journal.
  uint32_t owner = 0;   // The volume, or the low bits of the journal's ID.
  uint32_t block_index = 0;
};

// The key schedule belongs to the calling thread, so an object must not live across a suspension, and only the newest
// one of a domain may be used.
class BlockCipher {
 public:
  BlockCipher(const DataKey& key, CipherDomain domain);

  // input is whole blocks, the first of which has first_tweak. output is input.data(), or does not overlap input.
  void encrypt_blocks(BlockTweak first_tweak, Bytes input, uint8_t* output) const;
  void decrypt_blocks(BlockTweak first_tweak, Bytes input, uint8_t* output) const;
  // A pseudorandom function.
  uint64_t compute_keyed_hash(uint64_t value) const;

 private:
  gcry_cipher_handle* handle_;
  gcry_cipher_handle* inverse_handle_;  // A second key schedule, so that the check detects a corrupt one too.
};

// Checks the cipher against a known answer, which detects an error that its inverse has too.
Result<> run_cipher_self_test();

}  // namespace strew
