#include "protocol/data_key_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <memory>

#include "base/buffer.h"

namespace strew {
namespace {

constexpr std::string_view kKeyFileHeader = "strew-data-keys 1";
constexpr std::string_view kWrappingKeyLine = "wrapping-key";
constexpr std::string_view kDataKeyLine = "data-key";
constexpr std::string_view kRevocationLine = "revoked-gateway-key";
constexpr size_t kWrappedKeyBytes = sizeof(Secret) + 8;

// Returns nothing if the integrity check of an unwrapping fails.
std::optional<std::string> run_key_wrap(const WrappingKey& key, const std::string& cluster_id, Bytes input,
                                        bool is_wrapping) {
  const Secret subkey = derive_secret(key.secret, "strew key wrap v1:" + cluster_id);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
  STREW_CHECK(input.size() <= kWrappedKeyBytes);
  STREW_CHECK(EVP_CipherInit_ex(context.get(), EVP_aes_256_wrap(), nullptr, subkey.data(), nullptr, is_wrapping) == 1);
  std::array<uint8_t, 2 * kWrappedKeyBytes> output{};
  int output_bytes = 0;
  if (EVP_CipherUpdate(context.get(), output.data(), &output_bytes, input.data(), static_cast<int>(input.size())) < 1) {
    return std::nullopt;
  }
  return std::string(output.begin(), output.begin() + output_bytes);
}

Secret copy_to_secret(std::string_view bytes) {
  Secret secret{};
  STREW_CHECK(bytes.size() == secret.size());
  std::ranges::copy(bytes, secret.begin());
  return secret;
}

}  // namespace

WrappingKey WrappingKey::derive_from(const Secret& cluster_key) {
  return WrappingKey(derive_secret(cluster_key, "strew wrapping key v1"));
}

WrappingKey::WrappingKey(const Secret& key_secret)
    : secret(key_secret), id(boost::endian::load_big_u32(derive_secret(secret, "strew wrapping key id v1").data())) {}

wire::WrappedDataKey WrappingKey::wrap_key(const DataKey& key, const std::string& cluster_id) const {
  std::optional<std::string> ciphertext = run_key_wrap(*this, cluster_id, key.secret, true);
  STREW_CHECK(ciphertext && ciphertext->size() == kWrappedKeyBytes);
  wire::WrappedDataKey wrapped;
  wrapped.set_key_id(std::to_underlying(key.id));
  wrapped.set_wrapping_key_id(id);
  wrapped.set_cluster_id(cluster_id);
  wrapped.set_ciphertext(std::move(ciphertext).value_or(""));
  return wrapped;
}

Result<DataKey> WrappingKey::unwrap_key(const wire::WrappedDataKey& wrapped) const {
  const std::optional<std::string> plaintext =
      wrapped.ciphertext().size() == kWrappedKeyBytes
          ? run_key_wrap(*this, wrapped.cluster_id(), to_bytes(wrapped.ciphertext()), false)
          : std::nullopt;
  if (plaintext) {
    if (const DataKey key(copy_to_secret(*plaintext)); key.id == DataKeyId{wrapped.key_id()}) return key;
  }
  return make_error(ErrorCode::kCorrupt, "the wrapped data key {:08x} fails its integrity check", wrapped.key_id());
}

Result<> DataKeyStore::load_file(std::string_view text) {
  const std::scoped_lock lock(mutex_);
  size_t line_number = 0;
  for (const std::string& line : std::vector<std::string>(absl::StrSplit(std::string(text), '\n'))) {
    const std::string content(absl::StripAsciiWhitespace(line));
    if (++line_number == 1) {
      if (content == kKeyFileHeader) continue;
      return make_error(ErrorCode::kCorrupt, "line 1 is not `{}`", kKeyFileHeader);
    }
    if (const Result<> loaded = content.empty() ? Result<>() : load_line(content); !loaded) {
      return make_error(ErrorCode::kCorrupt, "line {} is damaged: {}", line_number, loaded.error().message);
    }
  }
  text_ = text;
  if (!text_.ends_with('\n')) text_ += '\n';
  return {};
}

Result<> DataKeyStore::load_line(std::string_view line) {
  const std::pair<std::string, std::string> fields = absl::StrSplit(std::string(line), absl::MaxSplits(' ', 1));
  const auto& [kind, digits] = fields;
  if (digits.size() % 2 != 0 || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return make_error(ErrorCode::kCorrupt, "its value is not hexadecimal");
  }
  const std::string value = absl::HexStringToBytes(digits);
  if (kind == kWrappingKeyLine && value.size() == sizeof(Secret)) {
    wrapping_keys_.emplace_back(copy_to_secret(value));
    return {};
  }
  if (kind == kRevocationLine && value.size() == sizeof(GatewayKeyId)) {
    revoked_ids_.insert(GatewayKeyId{boost::endian::load_big_u32(to_bytes(value).data())});
    return {};
  }
  wire::WrappedDataKey wrapped;
  if (kind != kDataKeyLine || !wrapped.ParseFromString(value)) {
    return make_error(ErrorCode::kCorrupt, "its kind is unknown, or its value is not of that kind");
  }
  ASSIGN_OR_RETURN(const DataKey key, unwrap_key(wrapped));
  copies_.push_back({key, wrapped.cluster_id()});
  return {};
}

Result<> DataKeyStore::append_line(std::string_view kind, std::string_view value) {
  const std::string line = fmt::format("{} {}", kind, absl::BytesToHexString(std::string(value)));
  std::string text = fmt::format("{}{}\n", text_.empty() ? fmt::format("{}\n", kKeyFileHeader) : text_, line);
  if (file_writer_) RETURN_IF_ERROR(file_writer_(text));
  text_ = std::move(text);
  return load_line(line);
}

Result<> DataKeyStore::add_wrapping_key(const WrappingKey& key) {
  const std::scoped_lock lock(mutex_);
  if (std::ranges::count(wrapping_keys_, key.secret, &WrappingKey::secret) != 0) return {};
  return append_line(kWrappingKeyLine, to_string_view(key.secret));
}

Result<> DataKeyStore::add_copy(const wire::WrappedDataKey& wrapped) {
  const std::scoped_lock lock(mutex_);
  ASSIGN_OR_RETURN(const DataKey key, unwrap_key(wrapped));
  const auto is_same = [&](const DataKeyCopy& copy) { return copy.key.secret == key.secret; };
  if (std::ranges::any_of(copies_, is_same)) return {};
  return append_line(kDataKeyLine, wrapped.SerializeAsString());
}

Result<> DataKeyStore::add_revocation(GatewayKeyId id) {
  const std::scoped_lock lock(mutex_);
  if (revoked_ids_.contains(id)) return {};
  std::array<uint8_t, sizeof(id)> value{};
  boost::endian::store_big_u32(value.data(), std::to_underlying(id));
  return append_line(kRevocationLine, to_string_view(value));
}

std::set<GatewayKeyId> DataKeyStore::list_revocations() const {
  const std::scoped_lock lock(mutex_);
  return revoked_ids_;
}

Result<WrappingKey> DataKeyStore::get_wrapping_key(uint32_t id) const {
  const std::scoped_lock lock(mutex_);
  const auto key = std::ranges::find(wrapping_keys_, id, &WrappingKey::id);
  if (key == wrapping_keys_.end()) return make_error(ErrorCode::kNotFound, "cluster key {:08x} is unknown", id);
  return *key;
}

Result<DataKey> DataKeyStore::unwrap_key(const wire::WrappedDataKey& wrapped) const {
  ASSIGN_OR_RETURN(const WrappingKey wrapping_key, get_wrapping_key(wrapped.wrapping_key_id()));
  return wrapping_key.unwrap_key(wrapped);
}

std::vector<DataKeyCopy> DataKeyStore::list_copies() const {
  const std::scoped_lock lock(mutex_);
  return copies_;
}

}  // namespace strew
