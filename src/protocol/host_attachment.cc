#include "protocol/host_attachment.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <boost/crc.hpp>
#include <charconv>

#include "protocol/volume_fence.h"

namespace strew {
namespace {

// The form for a name without a domain. The UUID is of version 8, whose bits are free.
constexpr std::string_view kUuidNqnPrefix = "nqn.2014-08.org.nvmexpress:uuid:";
constexpr size_t kUuidTextBytes = 36;
constexpr size_t kMaxNqnBytes = 223;

uint64_t parse_hexadecimal(std::string_view text) {
  uint64_t value = 0;
  std::from_chars(text.begin(), text.end(), value, 16);
  return value;
}

}  // namespace

const wire::HostAttachment* find_host_attachment(const wire::VolumeRecord& record, uint64_t id) {
  const auto found = std::ranges::find(record.host_attachments(), id, &wire::HostAttachment::id);
  return found != record.host_attachments().end() && found->fence_count() == record.fence_count() ? &*found : nullptr;
}

Result<> validate_host_nqn(const std::string& nqn) {
  const auto is_visible = [](char character) { return character > ' ' && character <= '~'; };
  if (nqn.starts_with("nqn.") && nqn.size() > 4 && nqn.size() <= kMaxNqnBytes && std::ranges::all_of(nqn, is_visible))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "host NQN {} is invalid: it must start with \"nqn.\", and have at most {} ASCII characters and no "
                    "space, like the host's /etc/nvme/hostnqn",
                    quote_name(nqn), kMaxNqnBytes);
}

std::string format_subsystem_nqn(VolumeCredential credential) {
  return fmt::format("{}{:08x}-{:04x}-8000-8000-{:012x}", kUuidNqnPrefix, credential.volume, credential.id >> 48,
                     credential.id << 16 >> 16);
}

std::optional<VolumeCredential> parse_subsystem_nqn(std::string_view nqn) {
  if (nqn.size() != kUuidNqnPrefix.size() + kUuidTextBytes) return std::nullopt;
  const std::string_view uuid = nqn.substr(kUuidNqnPrefix.size());
  const VolumeCredential credential{static_cast<uint32_t>(parse_hexadecimal(uuid.substr(0, 8))),
                                    parse_hexadecimal(uuid.substr(9, 4)) << 48 | parse_hexadecimal(uuid.substr(24))};
  if (credential.volume == 0 || format_subsystem_nqn(credential) != nqn) return std::nullopt;
  return credential;
}

Uuid get_volume_uuid(const std::string& export_name) {
  const std::string name = strip_fence_count(export_name);
  const Secret hash = derive_secret({}, "strew volume uuid v1:" + name.substr(name.find(kExportSeparator) + 1));
  Uuid uuid;
  std::copy_n(hash.begin(), uuid.size(), uuid.begin());
  uuid[6] = (uuid[6] & 0x0f) | 0x80;  // The version.
  uuid[8] = (uuid[8] & 0x3f) | 0x80;  // The variant.
  return uuid;
}

std::string format_uuid(const Uuid& uuid) {
  std::string text = absl::BytesToHexString(std::string(to_string_view(uuid)));
  for (const size_t index : {8, 13, 18, 23}) text.insert(index, "-");
  return text;
}

Secret derive_chap_secret(const Secret& cluster_key, ChapRole role, std::string_view host_nqn,
                          std::string_view tenant) {
  // A tenant's name has no colon.
  return derive_secret(cluster_key,
                       fmt::format("strew nvme {} secret v1{}{}:{}", role == ChapRole::kHost ? "host" : "controller",
                                   tenant.empty() ? "" : " of ", tenant, host_nqn));
}

std::string format_chap_secret(const Secret& secret) {
  boost::crc_32_type crc;
  crc.process_bytes(secret.data(), secret.size());
  std::string bytes(to_string_view(secret));
  for (int shift = 0; shift < 32; shift += 8) bytes += static_cast<char>(crc.checksum() >> shift);
  return fmt::format("DHHC-1:00:{}:", absl::Base64Escape(bytes));
}

}  // namespace strew
