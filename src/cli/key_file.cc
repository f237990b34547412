#include "cli/key_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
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

Result<Secret> read_key_file(const Path& path) {
  ASSIGN_OR_RETURN(std::string text, read_private_file(path));
  absl::StripAsciiWhitespace(&text);
  Secret key{};
  if (text.size() != 2 * key.size() || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return make_error(ErrorCode::kInvalidArgument, "key file {} must contain exactly {} hexadecimal digits",
                      path.native(), 2 * key.size());
  }
  std::ranges::copy(absl::HexStringToBytes(text), key.begin());
  return key;
}

std::string derive_api_token(const ClusterKey& key) { return encode_secret(derive_secret(key.bytes, kTokenContext)); }

std::string derive_read_only_api_token(const ClusterKey& key) {
  return encode_secret(derive_secret(key.bytes, kReadOnlyTokenContext));
}

}  // namespace strew
