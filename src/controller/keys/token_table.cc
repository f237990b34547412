#include "controller/keys/token_table.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include "controller/text.h"
#include "protocol/volume_name.h"

namespace strew {
namespace {

constexpr char kTokenKeyPrefix[] = "token/";
constexpr char kInvalidTokensKey[] = "tokens-are-invalid";
constexpr std::string_view kTokenPrefix = "strew_";
constexpr size_t kSecretDigitCount = 2 * sizeof(Secret);
constexpr size_t kMaxRedactedBytes = 256;

}  // namespace

std::string format_token(const Secret& secret) { return fmt::format("{}{:02x}", kTokenPrefix, fmt::join(secret, "")); }

// A token has 256 random bits, so its hash needs neither a salt nor a cost.
std::optional<std::string> hash_token(std::string_view token) {
  if (!token.starts_with(kTokenPrefix) || token.size() != kTokenPrefix.size() + kSecretDigitCount) return std::nullopt;
  return std::string(to_string_view(derive_secret({}, token)));
}

std::string redact_secrets(std::string_view text) {
  std::string redacted(text.substr(0, kMaxRedactedBytes + kSecretDigitCount));
  size_t digit_count = 0;
  for (size_t index = 0; index < redacted.size(); ++index) {
    digit_count = absl::ascii_isxdigit(text[index]) ? digit_count + 1 : 0;
    if (digit_count >= kSecretDigitCount) redacted.replace(index + 1 - digit_count, digit_count, digit_count, '*');
  }
  return truncate_text(redacted, kMaxRedactedBytes);
}

void invalidate_tokens(StateImage& image) {
  const std::string prefix = make_state_key(kTokenKeyPrefix);
  const auto first = image.get_values().lower_bound(prefix);
  if (first == image.get_values().end() || !first->first.starts_with(prefix)) return;
  image.set_value(make_state_key(kInvalidTokensKey), encode_stored_value(wire::Empty()));
}

Task<Result<>> TokenTable::load() {
  CO_ASSIGN_OR_RETURN(const auto tokens, co_await store_.load<stored::ApiToken>(kTokenKeyPrefix));
  CO_ASSIGN_OR_RETURN(const auto markers, co_await store_.load<wire::Empty>(kInvalidTokensKey));
  if (!markers.empty()) {
    // The marker is erased last, so that a later term finishes an interrupted revocation.
    for (const stored::ApiToken& token : tokens) store_.stage_erase(kTokenKeyPrefix + token.name());
    store_.stage_erase(kInvalidTokensKey);
    co_return {};
  }
  for (const stored::ApiToken& token : tokens) {
    tokens_by_name_[token.name()] = token;
    names_by_hash_[token.hash()] = token.name();
  }
  co_return {};
}

Result<> TokenTable::add_token(const stored::ApiToken& token) {
  RETURN_IF_ERROR(validate_name("token", token.name()));
  if (tokens_by_name_.contains(token.name())) {
    return make_error(ErrorCode::kAlreadyExists, "token {} exists: revoke it first", token.name());
  }
  if (tokens_by_name_.size() >= kMaxTokenCount) {
    return make_error(ErrorCode::kConflict, "the cluster has reached the limit of {} tokens", kMaxTokenCount);
  }
  store_.stage_put(kTokenKeyPrefix + token.name(), token);
  names_by_hash_[token.hash()] = token.name();
  tokens_by_name_[token.name()] = token;
  return {};
}

Result<stored::ApiToken> TokenTable::revoke_token(const std::string& name) {
  auto entry = tokens_by_name_.extract(name);
  if (!entry) return make_error(ErrorCode::kNotFound, "there is no token {}", quote_name(redact_secrets(name)));
  names_by_hash_.erase(entry.mapped().hash());
  store_.stage_erase(kTokenKeyPrefix + name);
  return std::move(entry.mapped());
}

const stored::ApiToken* TokenTable::find_token(const std::string& hash) const {
  const auto name = names_by_hash_.find(hash);
  return name == names_by_hash_.end() ? nullptr : &tokens_by_name_.at(name->second);
}

}  // namespace strew
