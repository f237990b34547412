// A cipher that computes a wrong block ends the process. These definitions take the place of libgcrypt's, and call
// them.
#include <dlfcn.h>
#include <gcrypt.h>
#include <gtest/gtest.h>

#include "base/units.h"
#include "chunk/codec/block_cipher.h"

namespace {

// The cipher call that makes it 0 returns a flipped bit.
thread_local int calls_until_fault = 0;

using CipherFunction = decltype(&gcry_cipher_encrypt);

CipherFunction find_library_function(const char* name) {
  return reinterpret_cast<CipherFunction>(dlsym(RTLD_NEXT, name));
}

gcry_error_t inject_fault(gcry_error_t status, void* output) {
  if (calls_until_fault > 0 && --calls_until_fault == 0) static_cast<uint8_t*>(output)[100] ^= 1;
  return status;
}

}  // namespace

gcry_error_t gcry_cipher_encrypt(gcry_cipher_hd_t h, void* out, size_t outsize, const void* in, size_t inlen) {
  static const CipherFunction function = find_library_function("gcry_cipher_encrypt");
  return inject_fault(function(h, out, outsize, in, inlen), out);
}

gcry_error_t gcry_cipher_decrypt(gcry_cipher_hd_t h, void* out, size_t outsize, const void* in, size_t inlen) {
  static const CipherFunction function = find_library_function("gcry_cipher_decrypt");
  return inject_fault(function(h, out, outsize, in, inlen), out);
}

namespace strew {
namespace {

void transform_with_fault(decltype(&BlockCipher::encrypt_blocks) transform, int faulty_call_number) {
  const Buffer blocks = Buffer::allocate_zeroed(3 * kBlockBytes);
  const BlockCipher cipher(DataKey(Secret{1}), CipherDomain::kChunk);
  calls_until_fault = faulty_call_number;
  (cipher.*transform)({}, blocks.span(), blocks.data());
}

TEST(CipherFaultDeathTest, WrongBlockIsNeitherStoredNorReturned) {
  for (const auto transform : {&BlockCipher::encrypt_blocks, &BlockCipher::decrypt_blocks}) {
    transform_with_fault(transform, 0);
    for (const int call_number : {1, 3}) {
      EXPECT_DEATH(transform_with_fault(transform, call_number), "AES-XTS computed a wrong block");
    }
  }
}

}  // namespace
}  // namespace strew
