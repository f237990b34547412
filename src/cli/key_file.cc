#include "cli/key_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/rand.h>
#include <sys/stat.h>

#include <algorithm>

namespace strew {
namespace {

constexpr std::string_view kTokenContext = "strew http api token v1";
constexpr std::string_view kReadOnlyTokenContext = "strew http api read-only token v1";

}  // namespace

std::string encode_secret(const Secret& secret) { return fmt::format("{:02x}", fmt::join(secret, "")); }

Result<> create_key_file(const Path& path) {
  if (is_present(path)) return {};
  ClusterKey key;
  STREW_CHECK(RAND_priv_bytes(key.bytes.data(), key.bytes.size()) == 1);
  return write_text_file(path, encode_secret(key.bytes) + "\n");
}

Result<std::string> read_private_file(const Path& path) {
  ASSIGN_OR_RETURN(std::string text, read_text_file(path));
  struct stat status{};
  if (::stat(path.c_str(), &status) == 0 && (status.st_mode & S_IRWXO) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "key file {} is accessible to all users; set its mode to 600",
                      path.native());
  }
  return text;
}

Result<std::vector<Secret>> read_key_file(const Path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_private_file(path));
  const auto make_format_error = [&] {
    return make_error(ErrorCode::kInvalidArgument, "key file {} must contain exactly {} hexadecimal digits per line",
                      path.native(), 2 * sizeof(Secret));
  };
  std::vector<Secret> keys;
  for (const auto line : absl::StrSplit(text, '\n', absl::SkipWhitespace())) {
    const auto digits = absl::StripAsciiWhitespace(line);
    if (digits.size() != 2 * sizeof(Secret) || !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
      return make_format_error();
    }
    std::ranges::copy(absl::HexStringToBytes(digits), keys.emplace_back().begin());
  }
  if (keys.empty()) return make_format_error();
  return keys;
}

Result<std::shared_ptr<DataKeyStore>> open_data_key_file(const Path& path, const std::vector<Secret>& cluster_keys) {
  auto store = std::make_shared<DataKeyStore>([path](const std::string& text) { return write_text_file(path, text); });
  if (is_present(path)) {
    ASSIGN_OR_RETURN(const std::string text, read_private_file(path));
    if (const Result<> loaded = store->load_file(text); !loaded) {
      return make_error(ErrorCode::kCorrupt, "{}: {}; replace it by the file of another machine, or move it away",
                        path.native(), loaded.error().message);
    }
  }
  for (const Secret& key : cluster_keys) {
    if (const Result<> added = store->add_wrapping_key(WrappingKey::derive_from(key)); !added) {
      return make_error(added.error().code, "{}; give a writable --state-directory", added.error().message);
    }
  }
  return store;
}

std::string derive_api_token(const ClusterKey& key) { return encode_secret(derive_secret(key.bytes, kTokenContext)); }

std::string derive_read_only_api_token(const ClusterKey& key) {
  return encode_secret(derive_secret(key.bytes, kReadOnlyTokenContext));
}

}  // namespace strew
