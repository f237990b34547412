// libgcrypt has the only XTS with VAES in Debian 12. See journal/design/encryption-at-rest.md.
#include "chunk/codec/block_cipher.h"

#include <gcrypt.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <memory>

#include "base/units.h"
#include "erasure/checksum.h"

namespace strew {
namespace {

constexpr std::array<std::string_view, 3> kDomainNames{"chunk", "journal", "write tag"};

using CipherHandle = std::unique_ptr<gcry_cipher_handle, decltype(&gcry_cipher_close)>;

struct KeySchedule {
  Secret data_secret{};
  CipherHandle handle{nullptr, gcry_cipher_close};
  CipherHandle inverse_handle{nullptr, gcry_cipher_close};
};

CipherHandle open_cipher(const DataKey& key, CipherDomain domain) {
  static const bool is_initialized = gcry_check_version(GCRYPT_VERSION) != nullptr;
  gcry_cipher_hd_t handle = nullptr;
  STREW_CHECK(is_initialized && gcry_cipher_open(&handle, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_XTS, 0) == 0);
  const std::string_view name = kDomainNames[std::to_underlying(domain)];
  std::array subkeys{derive_secret(key.secret, fmt::format("strew {} xts block key v1", name)),
                     derive_secret(key.secret, fmt::format("strew {} xts tweak key v1", name))};
  STREW_CHECK(gcry_cipher_setkey(handle, &subkeys, sizeof(subkeys)) == 0);
  OPENSSL_cleanse(&subkeys, sizeof(subkeys));
  return {handle, gcry_cipher_close};
}

struct CipherPass {
  gcry_cipher_hd_t handle = nullptr;
  decltype(&gcry_cipher_encrypt) function = nullptr;

  void transform_block(Bytes tweak_bytes, const uint8_t* input, uint8_t* output) const {
    STREW_CHECK(gcry_cipher_setiv(handle, tweak_bytes.data(), tweak_bytes.size()) == 0);
    STREW_CHECK(function(handle, output, kBlockBytes, input, kBlockBytes) == 0);
  }
};

void apply_to_blocks(CipherPass pass, CipherPass inverse_pass, BlockTweak tweak, Bytes input, uint8_t* output) {
  STREW_CHECK(input.size() % kBlockBytes == 0);
  std::array<uint8_t, GCRY_XTS_BLOCK_LEN> tweak_bytes{};
  boost::endian::store_little_u64(tweak_bytes.data(), tweak.serial);
  boost::endian::store_little_u32(&tweak_bytes[8], tweak.owner);
  // The input is copied, because output may be the same memory, and a guest may change its buffer during a write.
  alignas(64) thread_local std::array<uint8_t, kBlockBytes> original;
  alignas(64) thread_local std::array<uint8_t, kBlockBytes> restored;
  for (size_t offset = 0; offset < input.size(); offset += kBlockBytes) {
    boost::endian::store_little_u32(&tweak_bytes[12], tweak.block_index++);
    std::memcpy(original.data(), input.data() + offset, kBlockBytes);
    pass.transform_block(tweak_bytes, original.data(), output + offset);
    inverse_pass.transform_block(tweak_bytes, output + offset, restored.data());
    if (restored != original) {
      abort_on_violation("AES-XTS computed a wrong block: this machine's processor or memory is faulty");
    }
  }
}

}  // namespace

// A cluster nearly always has one key, so a thread keeps only the schedule of the last.
BlockCipher::BlockCipher(const DataKey& key, CipherDomain domain) {
  thread_local std::array<KeySchedule, kDomainNames.size()> schedules;
  KeySchedule& schedule = schedules[std::to_underlying(domain)];
  if (schedule.handle == nullptr || schedule.data_secret != key.secret) {
    schedule = {key.secret, open_cipher(key, domain), open_cipher(key, domain)};
  }
  handle_ = schedule.handle.get();
  inverse_handle_ = schedule.inverse_handle.get();
}

void BlockCipher::encrypt_blocks(BlockTweak first_tweak, Bytes input, uint8_t* output) const {
  apply_to_blocks({handle_, gcry_cipher_encrypt}, {inverse_handle_, gcry_cipher_decrypt}, first_tweak, input, output);
}

void BlockCipher::decrypt_blocks(BlockTweak first_tweak, Bytes input, uint8_t* output) const {
  apply_to_blocks({handle_, gcry_cipher_decrypt}, {inverse_handle_, gcry_cipher_encrypt}, first_tweak, input, output);
}

uint64_t BlockCipher::compute_keyed_hash(uint64_t value) const {
  std::array<uint8_t, GCRY_XTS_BLOCK_LEN> unit{};
  STREW_CHECK(gcry_cipher_setiv(handle_, unit.data(), unit.size()) == 0);
  boost::endian::store_little_u64(unit.data(), value);
  STREW_CHECK(gcry_cipher_encrypt(handle_, unit.data(), unit.size(), nullptr, 0) == 0);
  return boost::endian::load_little_u64(unit.data());
}

Result<> run_cipher_self_test() {
  constexpr uint32_t kCiphertextChecksum = 0x599f0d19;  // Computed with OpenSSL.
  const BlockCipher cipher(DataKey(Secret{}), CipherDomain::kChunk);
  const Buffer block = Buffer::allocate_zeroed(kBlockBytes);
  cipher.encrypt_blocks({}, block.span(), block.data());
  const uint32_t checksum = compute_checksum(block.span());
  cipher.decrypt_blocks({}, block.span(), block.data());
  if (checksum == kCiphertextChecksum && std::ranges::all_of(block, std::logical_not())) return {};
  return make_error(ErrorCode::kCorrupt, "AES-XTS of libgcrypt {} fails its self-test on this processor",
                    gcry_check_version(nullptr));
}

}  // namespace strew
