#include "experiments/cipher/gcm_provider.h"

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>

#include "base/result.h"

namespace strew {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
using Tag = std::array<uint8_t, 16>;

IMB_MGR* manager = nullptr;

struct CipherState {
  alignas(64) gcm_key_data key;
  gcm_context_data record;
  std::array<uint8_t, kNonceBytes> nonce;
  Tag tag;
  bool is_encrypting;
};

int get_constants(OSSL_PARAM* parameters) {
  const std::pair<const char*, size_t> constants[] = {{OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
                                                      {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
                                                      {OSSL_CIPHER_PARAM_IVLEN, kNonceBytes},
                                                      {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
                                                      {OSSL_CIPHER_PARAM_AEAD, 1},
                                                      {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}};
  for (const auto& [name, value] : constants) {
    if (OSSL_PARAM* parameter = OSSL_PARAM_locate(parameters, name)) OSSL_PARAM_set_size_t(parameter, value);
  }
  return 1;
}

int get_parameters(CipherState* state, OSSL_PARAM* parameters) {
  OSSL_PARAM* tag = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  return tag != nullptr ? OSSL_PARAM_set_octet_string(tag, state->tag.data(), sizeof(Tag)) : get_constants(parameters);
}

int set_parameters(CipherState* state, const OSSL_PARAM* parameters) {
  const OSSL_PARAM* tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG);
  void* destination = state->tag.data();
  return tag != nullptr ? OSSL_PARAM_get_octet_string(tag, &destination, sizeof(Tag), nullptr) : 1;
}

CipherState* create_state(void* /*provider*/) { return new CipherState(); }

void free_state(CipherState* state) {
  OPENSSL_cleanse(state, sizeof(*state));
  delete state;
}

template <bool kIsEncrypting>
int initialize_state(CipherState* state, const uint8_t* key, size_t, const uint8_t* nonce, size_t, const OSSL_PARAM*) {
  state->is_encrypting = kIsEncrypting;
  if (key != nullptr) IMB_AES128_GCM_PRE(manager, key, &state->key);
  if (nonce != nullptr) std::copy_n(nonce, kNonceBytes, state->nonce.begin());
  return 1;
}

// libssl passes the additional data first, in one call without an output.
int process_bytes(CipherState* state, uint8_t* output, size_t* output_size, size_t, const uint8_t* input, size_t size) {
  if (output == nullptr) {
    IMB_AES128_GCM_INIT(manager, &state->key, &state->record, state->nonce.data(), input, size);
  } else if (state->is_encrypting) {
    IMB_AES128_GCM_ENC_UPDATE(manager, &state->key, &state->record, output, input, size);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(manager, &state->key, &state->record, output, input, size);
  }
  *output_size = size;
  return 1;
}

int finish_record(CipherState* state, uint8_t*, size_t* output_size, size_t) {
  *output_size = 0;
  if (state->is_encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(manager, &state->key, &state->record, state->tag.data(), sizeof(Tag));
    return 1;
  }
  Tag expected{};
  IMB_AES128_GCM_DEC_FINALIZE(manager, &state->key, &state->record, expected.data(), sizeof(Tag));
  return CRYPTO_memcmp(expected.data(), state->tag.data(), sizeof(Tag)) == 0 ? 1 : 0;
}

OSSL_DISPATCH make_entry(int id, auto* function) { return {id, reinterpret_cast<void (*)()>(function)}; }

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* is_uncacheable) {
  static const OSSL_DISPATCH functions[] = {make_entry(OSSL_FUNC_CIPHER_NEWCTX, create_state),
                                            make_entry(OSSL_FUNC_CIPHER_FREECTX, free_state),
                                            make_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_state<true>),
                                            make_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_state<false>),
                                            make_entry(OSSL_FUNC_CIPHER_UPDATE, process_bytes),
                                            make_entry(OSSL_FUNC_CIPHER_FINAL, finish_record),
                                            make_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_constants),
                                            make_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_parameters),
                                            make_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_parameters),
                                            {}};
  static const OSSL_ALGORITHM algorithms[] = {{"AES-128-GCM:id-aes128-GCM", "provider=gcm", functions, nullptr}, {}};
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? algorithms : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE*, const OSSL_DISPATCH*, const OSSL_DISPATCH** output, void** provider) {
  static const OSSL_DISPATCH functions[] = {make_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms), {}};
  *output = functions;
  *provider = manager = alloc_mb_mgr(0);
  init_mb_mgr_auto(manager, nullptr);
  return 1;
}

}  // namespace

void set_gcm_provider_enabled(bool is_enabled) {
  static const bool is_loaded = OSSL_PROVIDER_add_builtin(nullptr, "gcm", initialize_provider) == 1 &&
                                OSSL_PROVIDER_load(nullptr, "default") != nullptr &&
                                OSSL_PROVIDER_load(nullptr, "gcm") != nullptr;
  STREW_CHECK(is_loaded && EVP_set_default_properties(nullptr, is_enabled ? "?provider=gcm" : "provider=default") == 1);
}

}  // namespace strew
