#include "cli/transfer/remote_volume.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "cli/access_commands.h"
#include "protocol/volume_credential.h"
#include "protocol/volume_name.h"

namespace strew {

Result<RemoteVolume> RemoteVolume::find(Site& site, const std::string& name) {
  ASSIGN_OR_RETURN(Json description, site.api.call_for_volume("GET", "volumes", name));
  return RemoteVolume(site, std::move(description));
}

Result<RemoteVolume> RemoteVolume::create(Site& site, const std::string& name, uint64_t size_bytes) {
  ASSIGN_OR_RETURN(Json description,
                   site.api.call("POST", "/v1/volumes", {{"name", name}, {"size_bytes", size_bytes}}));
  return RemoteVolume(site, std::move(description));
}

Result<std::optional<RemoteVolume>> RemoteVolume::find_optional(Site& site, const std::string& name) {
  Result<RemoteVolume> volume = find(site, name);
  if (has_error(volume, ErrorCode::kNotFound)) return std::nullopt;
  return volume;
}

Result<Json> RemoteVolume::call(const std::string& method, std::string_view collection, const std::string& suffix,
                                const Json& body) {
  return site_->api.call(method, fmt::format("/v1/{}/{}{}", collection, get_text(description_, "export_name"), suffix),
                         body);
}

Result<> RemoteVolume::update(Result<Json> description) {
  ASSIGN_OR_RETURN(description_, std::move(description));
  return {};
}

Result<> RemoteVolume::repeat_after_fences(const std::function<Result<>()>& request) {
  while (true) {
    Result<> result = request();
    if (!has_error(result, ErrorCode::kNotFound)) return result;
    // The volume may have another name by now.
    ASSIGN_OR_RETURN(const Json volumes, site_->api.get("/v1/volumes"));
    const auto current = std::ranges::find(volumes, get_count(description_, "id"),
                                           [](const Json& volume) { return get_count(volume, "id"); });
    if (current == volumes.end() || get_text(*current, "export_name") == get_export_name()) return result;
    description_ = *current;
  }
}

Result<> RemoteVolume::rename(const std::string& new_name) {
  return update(call("POST", "volumes", "/rename", {{"name", new_name}}));
}

Result<> RemoteVolume::fence() { return update(call("POST", "volumes", "/fence", Json::object())); }

Result<> RemoteVolume::remove(bool is_permanent) {
  RETURN_IF_ERROR(call("DELETE", "volumes", "", {{"force", true}, {"permanent", is_permanent}}));
  return {};
}

Result<Json> RemoteVolume::list_snapshots() { return call("GET", "snapshots"); }

Result<Json> RemoteVolume::get_snapshot(const std::string& name) {
  RETURN_IF_ERROR(validate_name("snapshot", name));
  return call("GET", "snapshots", '/' + name);
}

Result<> RemoteVolume::create_snapshot(const std::string& name) {
  RETURN_IF_ERROR(call("POST", "snapshots", "", {{"name", name}}));
  return {};
}

Result<> RemoteVolume::delete_snapshot(const std::string& name) {
  RETURN_IF_ERROR(call("DELETE", "snapshots", '/' + name));
  return {};
}

Result<> RemoteVolume::roll_back(const std::string& snapshot_name) {
  ASSIGN_OR_RETURN(const Json reply,
                   call("POST", "snapshots", fmt::format("/{}/rollback", snapshot_name), {{"force", true}}));
  description_["export_name"] = get_text(reply, "export_name");
  return {};
}

Result<std::string> RemoteVolume::get_uri(const std::string& snapshot_name) {
  ASSIGN_OR_RETURN(const Json exported, snapshot_name.empty() ? description_ : get_snapshot(snapshot_name));
  ASSIGN_OR_RETURN(const Json gateways, site_->api.get("/v1/gateways"));
  ASSIGN_OR_RETURN(const Json gateway, choose_gateway(gateways, description_, site_->gateway_name));
  const std::string address = get_text(gateway, "nbd_address");
  const std::string export_name = get_text(exported, "export_name");
  ASSIGN_OR_RETURN(std::string uri, format_nbd_uri(address, export_name));
  if (!uri.starts_with("nbds")) return uri;
  ASSIGN_OR_RETURN(const VolumeCredential credential,
                   obtain_credential(site_->config, site_->api, get_text(description_, "export_name"), false));
  // The key is never on a disk. A child process inherits the descriptor.
  const FileDescriptor& key_file = key_files_.emplace_back(memfd_create("keys.psk", 0));
  const std::string line = format_key_line(site_->config, credential);
  if (write(key_file.get(), line.data(), line.size()) != std::ssize(line))
    return make_system_error(ErrorCode::kUnavailable, "write", "the volume's key");
  return format_nbd_uri(address, export_name, credential.get_username(), fmt::format("/dev/fd/{}", key_file.get()));
}

Result<NbdClient> RemoteVolume::connect(const std::string& snapshot_name, const std::string& base_name) {
  ASSIGN_OR_RETURN(const std::string uri, get_uri(snapshot_name));
  return NbdClient::connect(uri, base_name);
}

const Json* find_snapshot_by(const Json& snapshots, const char* field_name, const std::string& value) {
  const auto match =
      std::ranges::find(snapshots, value, [&](const Json& entry) { return get_text(entry, field_name); });
  return match == snapshots.end() ? nullptr : &*match;
}

}  // namespace strew
