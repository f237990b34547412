#include "controller/volumes/client_catalog.h"

#include <algorithm>

#include "controller/text.h"

namespace strew {
namespace {

// Both keep a volume's record within kMaxVolumeMetadataBytes.
constexpr int kMaxClientCount = 16;
constexpr size_t kMaxNameBytes = 64;

}  // namespace

void ClientCatalog::apply_report(const wire::ReportClientsRequest& request) {
  ReportPosition& last_report = last_reports_[request.gateway_name()];
  if (last_report.start_id == request.start_id() && last_report.sequence >= request.sequence()) return;
  last_report = {request.start_id(), request.sequence()};

  stored::VolumeClient client;
  // After a restart, another thread of the gateway may serve the client.
  const std::string& thread_name = request.gateway_name();
  client.set_gateway_name(truncate_text(thread_name.substr(0, thread_name.find('/')), kMaxNameBytes));
  client.set_gateway_id(request.gateway_id());
  client.set_start_id(request.start_id());
  client.set_sequence(request.sequence());
  for (const wire::ReportClientsRequest::Client& entry : request.clients()) {
    const VolumeCatalog::Volume* volume = catalog_.find_volume(VolumeId{entry.volume()});
    if (volume == nullptr || volume->get_record().fence_count() != entry.fence_count()) continue;
    client.set_identity(truncate_text(entry.identity(), kMaxNameBytes));
    client.set_uses_volume_name(entry.uses_volume_name());
    update_client(*volume, client, entry);
  }
}

void ClientCatalog::update_client(const VolumeCatalog::Volume& volume, stored::VolumeClient client,
                                  const wire::ReportClientsRequest::Client& report) {
  const auto& clients = volume.durable.clients();
  const auto found = std::ranges::find_if(clients, [&](const stored::VolumeClient& other) {
    const bool is_same_gateway = other.gateway_id() == client.gateway_id() &&
                                 (client.gateway_id() != 0 || other.gateway_name() == client.gateway_name());
    return other.identity() == client.identity() && other.uses_volume_name() == client.uses_volume_name() &&
           (report.is_single_process() ? is_same_gateway : other.start_id() == client.start_id());
  });
  const bool is_same_start = found != clients.end() && found->start_id() == client.start_id();
  if (is_same_start ? found->sequence() >= client.sequence() : report.has_disconnected()) return;
  const bool has_exited = report.has_disconnected() && report.is_unreachable();
  client.set_was_interrupted(found != clients.end() && (!is_same_start || found->was_interrupted()));
  if (report.has_disconnected() && client.was_interrupted() && !has_exited) return;
  client.set_is_unreachable(report.is_unreachable());
  catalog_.change_clients(volume.get_id(), [&](stored::Volume& durable) {
    if (found != clients.end()) durable.mutable_clients()->erase(found);
    if (report.has_disconnected()) return;
    if (durable.clients_size() < kMaxClientCount) {
      *durable.add_clients() = client;
    } else {
      durable.set_has_unlisted_clients(true);
    }
  });
}

std::vector<std::string> ClientCatalog::list_clients(const VolumeCatalog::Volume& volume, bool ignores_unreachable) {
  std::vector<std::string> descriptions;
  for (const stored::VolumeClient& client : volume.durable.clients()) {
    if (ignores_unreachable && client.is_unreachable()) continue;
    std::string description = fmt::format("{} on gateway {}", client.identity(), client.gateway_name());
    if (std::ranges::count(descriptions, description) == 0) descriptions.push_back(std::move(description));
  }
  for (const wire::HostAttachment& attachment : volume.get_record().host_attachments()) {
    descriptions.push_back("attached host " + attachment.host_nqn());
  }
  if (volume.durable.has_unlisted_clients()) {
    descriptions.push_back(fmt::format(
        "clients that connected while no controller answered, or beyond the {} that are recorded", kMaxClientCount));
  }
  if (volume.may_have_version_1_client) descriptions.emplace_back("any client from before the upgrade from 0.1.0");
  return descriptions;
}

}  // namespace strew
