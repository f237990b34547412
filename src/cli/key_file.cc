#include "cli/key_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <openssl/rand.h>
#include <sys/stat.h>

#include <algorithm>

namespace strew {
namespace {

constexpr std::string_view kGatewayKeyHeader = "gateway-key ";
constexpr std::string_view kNextKeyMarker = "next ";
constexpr std::string_view kTokenContext = "strew http api token v1";
constexpr std::string_view kReadOnlyTokenContext = "strew http api read-only token v1";

}  // namespace

std::string encode_secret(const Secret& secret) { return fmt::format("{:02x}", fmt::join(secret, "")); }

Secret generate_key() {
  Secret key{};
  STREW_CHECK(RAND_priv_bytes(key.data(), key.size()) == 1);
  return key;
}

Result<> create_key_file(const Path& path) {
  return is_present(path) ? Result<>() : write_key_file(path, {generate_key()});
}

Result<> write_key_file(const Path& path, const KeySet& keys) {
  std::string text;
  if (keys.gateway_key_id != GatewayKeyId{}) {
    text = fmt::format("{}{:08x}\n", kGatewayKeyHeader, std::to_underlying(keys.gateway_key_id));
  }
  text += encode_secret(keys.active) + "\n";
  if (keys.other) text += fmt::format("{}{}\n", keys.is_other_next ? kNextKeyMarker : "", encode_secret(*keys.other));
  return write_text_file(path, text, Durability::kSynced, FileAccess::kKept);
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

Result<KeySet> read_key_file(const Path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_private_file(path));
  std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipWhitespace());
  for (std::string& line : lines) absl::StripAsciiWhitespace(&line);
  KeySet keys;
  if (uint32_t id = 0; !lines.empty() && lines.front().starts_with(kGatewayKeyHeader) &&
                       absl::SimpleHexAtoi(lines.front().substr(kGatewayKeyHeader.size()), &id) && id != 0) {
    keys.gateway_key_id = GatewayKeyId{id};
    lines.erase(lines.begin());
  }
  keys.is_other_next = lines.size() == 2 && lines.back().starts_with(kNextKeyMarker);
  if (keys.is_other_next) lines.back().erase(0, kNextKeyMarker.size());
  const auto is_key = [](const std::string& line) {
    return line.size() == 2 * sizeof(Secret) && std::ranges::all_of(line, absl::ascii_isxdigit);
  };
  if (lines.empty() || lines.size() > 2 || !std::ranges::all_of(lines, is_key)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "key file {} must contain exactly {} hexadecimal digits, and at most one more such line",
                      path.native(), 2 * sizeof(Secret));
  }
  std::ranges::copy(absl::HexStringToBytes(lines.front()), keys.active.begin());
  if (lines.size() == 2) std::ranges::copy(absl::HexStringToBytes(lines.back()), keys.other.emplace().begin());
  return keys;
}

Result<std::shared_ptr<DataKeyStore>> open_data_key_file(const Path& path, const KeySet& keys) {
  auto store = std::make_shared<DataKeyStore>([path](const std::string& text) { return write_text_file(path, text); });
  if (is_present(path)) {
    ASSIGN_OR_RETURN(const std::string text, read_private_file(path));
    if (const Result<> loaded = store->load_file(text); !loaded) {
      return make_error(ErrorCode::kCorrupt, "{}: {}; replace it by the file of another machine, or move it away",
                        path.native(), loaded.error().message);
    }
  }
  for (const Secret& key : keys.list_keys()) {
    if (const Result<> added = store->add_wrapping_key(WrappingKey::derive_from(key)); !added) {
      return make_error(added.error().code, "{}; give a writable --state-directory", added.error().message);
    }
  }
  return store;
}

std::string derive_api_token(const Secret& cluster_key) {
  return encode_secret(derive_secret(cluster_key, kTokenContext));
}

std::string derive_read_only_api_token(const Secret& cluster_key) {
  return encode_secret(derive_secret(cluster_key, kReadOnlyTokenContext));
}

}  // namespace strew
