#include "node/control_log/control_log_service.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "protocol/control_log_methods.h"

namespace strew {
namespace {

Result<Disk*> find_disk_by_uuid(const DiskSet& disks, const std::string& uuid) {
  for (const auto& disk : disks.get_disks()) {
    if (disk->check_open() && to_string_view(disk->find_superblock()->uuid) == uuid) return disk.get();
  }
  const bool is_opening = std::ranges::any_of(disks.get_disks(), &Disk::is_opening);
  return make_error(is_opening ? ErrorCode::kUnavailable : ErrorCode::kNotFound, "no open disk has UUID {}",
                    absl::BytesToHexString(uuid.substr(0, sizeof(Superblock::uuid))));
}

// Another device counts only once it has registered, because it may be a copy that the leader refuses.
uint64_t get_node_version(const DiskSet& disks, const Disk& holder) {
  uint64_t version = holder.get_control_version();
  for (const auto& disk : disks.get_disks()) {
    if (disk->check_registered()) version = std::max(version, disk->get_control_version());
  }
  return version;
}

template <typename Request, typename Response>
void add_disk_handler(RpcServer& server, DiskSet& disks, Method<Request, Response> method) {
  server.add_handler(method, [&disks](Message<Request> request) -> Task<Result<Message<Response>>> {
    if constexpr (std::is_same_v<Request, wire::OpenControlLogRequest>) {
      if (!request.body.added_device_path().empty()) {
        co_await disks.open_holder_device(request.body.added_device_path(), request.body.disk());
      }
    }
    CO_ASSIGN_OR_RETURN(Disk* const disk, find_disk_by_uuid(disks, request.body.disk()));
    [[maybe_unused]] const uint64_t node_version = get_node_version(disks, *disk);
    CO_ASSIGN_OR_RETURN(Response response, co_await disk->get_control_log().handle_request(request.body));
    if constexpr (std::is_same_v<Response, wire::ControlLogStatus>) response.set_node_version(node_version);
    co_return Message<Response>{std::move(response)};
  });
}

}  // namespace

void add_control_log_handlers(RpcServer& server, DiskSet& disks) {
  add_disk_handler(server, disks, kOpenControlLog);
  add_disk_handler(server, disks, kAppendControlLog);
  add_disk_handler(server, disks, kReadControlLog);
  add_disk_handler(server, disks, kDropControlLog);
}

}  // namespace strew
