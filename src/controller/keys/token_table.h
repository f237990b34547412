// The named tokens of the HTTP API. Only their hashes are stored.
#pragma once

#include <map>

#include "controller/store/leader_store.h"
#include "runtime/tls/credentials.h"

namespace strew {

std::string format_token(const Secret& secret);
// Returns nothing unless token has the form of a named token.
std::optional<std::string> hash_token(std::string_view token);
// Masks each run of hexadecimal digits as long as a key, which a caller may paste where a name belongs, and truncates.
std::string redact_secrets(std::string_view text);

// For a recovered state that may lack revocations. It sets one key, for which the next leader revokes all tokens.
void invalidate_tokens(StateImage& image);

class TokenTable {
 public:
  static constexpr size_t kMaxTokenCount = 10'000;

  explicit TokenTable(LeaderStore& store) : store_(store) {}

  Task<Result<>> load();
  Result<> add_token(const stored::ApiToken& token);
  Result<stored::ApiToken> revoke_token(const std::string& name);
  const stored::ApiToken* find_token(const std::string& hash) const;
  const std::map<std::string, stored::ApiToken>& get_tokens() const { return tokens_by_name_; }

 private:
  LeaderStore& store_;
  std::map<std::string, stored::ApiToken> tokens_by_name_;
  std::map<std::string, std::string> names_by_hash_;
};

}  // namespace strew
