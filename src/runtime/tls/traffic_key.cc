#include "runtime/tls/traffic_key.h"

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace strew {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kLineBytes = 64;

// Only its table of functions is used, so threads can share it. It is null on an unsupported processor.
const IMB_MGR* get_manager() {
  static const IMB_MGR* const manager = []() -> IMB_MGR* {
    if ((imb_get_feature_flags() & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) return nullptr;
    IMB_MGR* created = alloc_mb_mgr(0);
    STREW_CHECK(created != nullptr);
    init_mb_mgr_auto(created, nullptr);
    STREW_CHECK(imb_get_errno(created) == 0);
    return created;
  }();
  return manager;
}

// HKDF-Expand-Label with an empty context, for at most one block of SHA-256. destination may overlap secret.
void expand_label(const Secret& secret, std::string_view label, MutableBytes destination) {
  std::string input{'\0', static_cast<char>(destination.size()), static_cast<char>(label.size())};
  input.append(label).append({'\0', '\1'});
  Secret block = derive_secret(secret, input);
  std::copy_n(block.begin(), destination.size(), destination.begin());
  OPENSSL_cleanse(block.data(), block.size());
}

// The payload of a large transfer has waited in a queue, so it is in no cache, and the cipher would stall at each page.
// A prefetch beyond a buffer cannot fault, and usually reaches the next record.
void apply_with_prefetch(Bytes input, uint8_t* output, auto apply_cipher) {
  constexpr size_t kStepBytes = 1536;  // Two iterations of the widest kernel.
  constexpr size_t kDistanceBytes = 2 * kStepBytes;
  constexpr size_t kMinPrefetchedBytes = 4 * kStepBytes;
  if (input.size() < kMinPrefetchedBytes) return apply_cipher(input, output);
  for (size_t offset = 0; offset < input.size(); offset += kStepBytes) {
    const Bytes step = input.subspan(offset, std::min(kStepBytes, input.size() - offset));
    for (size_t line = offset; line < offset + step.size(); line += kLineBytes) {
      __builtin_prefetch(input.data() + line + kDistanceBytes, 0, 2);
      __builtin_prefetch(output + line + kDistanceBytes, 0, 2);
    }
    apply_cipher(step, output + offset);
  }
}

}  // namespace

struct TrafficKey::State {
  alignas(64) gcm_key_data key;
  gcm_context_data record;
  Nonce base_nonce;
  uint64_t record_count;
  Secret secret;
  Ghash::Block counter_block;  // Of the tag that ghash_ is computing.

  // Returns input XOR the encryption of block.
  Ghash::Block add_encrypted_block(const Ghash::Block& input, const Ghash::Block& block) const {
    Ghash::Block output{};
    IMB_AES128_CFB_ONE(get_manager(), output.data(), input.data(), block.data(), key.expanded_keys, output.size());
    return output;
  }
};

bool TrafficKey::is_supported() { return get_manager() != nullptr; }

TrafficKey::TrafficKey(const Secret& traffic_secret) : state_(std::make_unique<State>()) {
  state_->secret = traffic_secret;
  derive_key();
}

TrafficKey::~TrafficKey() { OPENSSL_cleanse(state_.get(), sizeof(State)); }

void TrafficKey::derive_key() {
  std::array<uint8_t, kKeyBytes> key{};
  expand_label(state_->secret, "tls13 key", key);
  IMB_AES128_GCM_PRE(get_manager(), key.data(), &state_->key);
  OPENSSL_cleanse(key.data(), key.size());
  expand_label(state_->secret, "tls13 iv", state_->base_nonce);
  state_->record_count = 0;
  ghash_.reset();
}

void TrafficKey::update_secret() {
  expand_label(state_->secret, "tls13 traffic upd", state_->secret);
  derive_key();
}

uint64_t TrafficKey::get_record_count() const { return state_->record_count; }

TrafficKey::Nonce TrafficKey::take_nonce() {
  Nonce nonce = state_->base_nonce;
  uint8_t* suffix = nonce.data() + nonce.size() - sizeof(uint64_t);
  boost::endian::store_big_u64(suffix, boost::endian::load_big_u64(suffix) ^ state_->record_count++);
  return nonce;
}

void TrafficKey::start_record(Bytes header) {
  const Nonce nonce = take_nonce();
  IMB_AES128_GCM_INIT(get_manager(), &state_->key, &state_->record, nonce.data(), header.data(), header.size());
}

void TrafficKey::encrypt(Bytes plaintext, uint8_t* destination) {
  apply_with_prefetch(plaintext, destination, [this](Bytes input, uint8_t* output) {
    IMB_AES128_GCM_ENC_UPDATE(get_manager(), &state_->key, &state_->record, output, input.data(), input.size());
  });
}

void TrafficKey::decrypt(Bytes ciphertext, uint8_t* destination) {
  apply_with_prefetch(ciphertext, destination, [this](Bytes input, uint8_t* output) {
    IMB_AES128_GCM_DEC_UPDATE(get_manager(), &state_->key, &state_->record, output, input.data(), input.size());
  });
}

void TrafficKey::finish_encryption(uint8_t* tag_destination) {
  IMB_AES128_GCM_ENC_FINALIZE(get_manager(), &state_->key, &state_->record, tag_destination, kTagBytes);
}

bool TrafficKey::finish_decryption(const Tag& tag) {
  Tag expected{};
  IMB_AES128_GCM_DEC_FINALIZE(get_manager(), &state_->key, &state_->record, expected.data(), kTagBytes);
  return CRYPTO_memcmp(tag.data(), expected.data(), kTagBytes) == 0;
}

void TrafficKey::start_gmac() {
  const Nonce nonce = take_nonce();
  if (Ghash::list_vector_sizes().empty()) {
    return IMB_AES128_GMAC_INIT(get_manager(), &state_->key, &state_->record, nonce.data(), nonce.size());
  }
  boost::endian::store_big_u32(std::ranges::copy(nonce, state_->counter_block.data()).out, 1);
  if (ghash_ != nullptr) return STREW_CHECK(ghash_->is_empty());
  Ghash::Block hash_key = state_->add_encrypted_block({}, {});
  ghash_ = std::make_unique<Ghash>(hash_key, Ghash::list_vector_sizes().front());
  OPENSSL_cleanse(hash_key.data(), hash_key.size());
}

void TrafficKey::extend_gmac(Bytes bytes) {
  if (ghash_ != nullptr) return ghash_->extend(bytes);
  IMB_AES128_GMAC_UPDATE(get_manager(), &state_->key, &state_->record, bytes.data(), bytes.size());
}

// The parts of a Clay repair's read can be as short as 8 KiB, so the start of each is prefetched during the one before.
void TrafficKey::extend_gmac_with_prefetch(const BufferChain& parts) {
  for (size_t index = 0; index < parts.size(); ++index) {
    const Buffer& next_part = parts[std::min(index + 1, parts.size() - 1)];
    for (size_t offset = 0; offset < std::min(next_part.size(), Ghash::kPrefetchDistanceBytes); offset += kLineBytes) {
      __builtin_prefetch(next_part.data() + offset, 0, 2);
    }
    extend_gmac(parts[index].span());
  }
}

TrafficKey::Tag TrafficKey::finish_gmac() {
  if (ghash_ != nullptr) return state_->add_encrypted_block(ghash_->finish(), state_->counter_block);
  Tag tag{};
  IMB_AES128_GMAC_FINALIZE(get_manager(), &state_->key, &state_->record, tag.data(), kTagBytes);
  return tag;
}

}  // namespace strew
