// The right of one NVMe host to use one volume. It is valid while the volume's record lists it.
//
// An attachment is a VolumeCredential with its own subsystem NQN. That NQN contains the random ID, so a host cannot
// name the subsystem of another, and the controllers that it had before a detach never reach the volume again.
#pragma once

#include "protocol/volume_credential.h"

namespace strew {

inline constexpr int kMaxHostAttachmentCount = 8;
inline constexpr int kMaxPortalCount = 3;
inline constexpr size_t kMaxPortalBytes = 64;

using Uuid = std::array<uint8_t, 16>;

// Returns null if there is none, or if the volume has been fenced since it was created.
const wire::HostAttachment* find_host_attachment(const wire::VolumeRecord& record, uint64_t id);
Result<> validate_host_nqn(const std::string& nqn);

std::string format_subsystem_nqn(VolumeCredential credential);
// Accepts only what format_subsystem_nqn returns.
std::optional<VolumeCredential> parse_subsystem_nqn(std::string_view nqn);
// The ID of the namespace. No rename, fence or rollback changes it.
Uuid get_volume_uuid(const std::string& export_name);
std::string format_uuid(const Uuid& uuid);

enum class ChapRole : uint8_t { kHost, kController };

// The secret with which role proves itself. It is the same for all volumes of a host, whose configuration has only one.
// A tenant's token gets other secrets, because it can name any host. tenant is the attachment's secret_tenant.
Secret derive_chap_secret(const Secret& cluster_key, ChapRole role, std::string_view host_nqn, std::string_view tenant);
// In the representation that nvme-cli takes.
std::string format_chap_secret(const Secret& secret);

}  // namespace strew
