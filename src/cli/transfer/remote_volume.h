// One volume, as the commands that copy content see it.
//
// Invariant: every request names the volume by its export name. So it fails after a fence, unless it is repeated with
// repeat_after_fences, and never reaches another volume that has taken the name.
#pragma once

#include "cli/api_client.h"
#include "cli/transfer/nbd_client.h"
#include "runtime/linux/file_descriptor.h"

namespace strew {

class RemoteVolume {
 public:
  // Without a gateway_name, the gateway is chosen as by `volume uri`.
  struct Site {
    const Config& config;
    std::string gateway_name;
    ApiClient api{config};
  };

  // description is a volume in a reply of the API.
  RemoteVolume(Site& site, Json description) : site_(&site), description_(std::move(description)) {}

  static Result<RemoteVolume> find(Site& site, const std::string& name);
  static Result<std::optional<RemoteVolume>> find_optional(Site& site, const std::string& name);
  static Result<RemoteVolume> create(Site& site, const std::string& name, uint64_t size_bytes);

  const Json& get_description() const { return description_; }
  std::string get_export_name() const { return get_text(description_, "export_name"); }
  std::string get_name() const { return get_text(description_, "name"); }
  uint64_t get_size_bytes() const { return get_count(description_, "size_bytes"); }

  // Calls request again, with the volume's present export name, for as long as a fence makes it fail.
  Result<> repeat_after_fences(const std::function<Result<>()>& request);
  Result<> rename(const std::string& new_name);
  Result<> fence();
  Result<> remove(bool is_permanent);

  Result<Json> list_snapshots();
  Result<Json> get_snapshot(const std::string& name);
  Result<> create_snapshot(const std::string& name);
  Result<> delete_snapshot(const std::string& name);
  // It also fences the volume, and this object follows the new export name.
  Result<> roll_back(const std::string& snapshot_name);

  // Of the volume itself if snapshot_name is empty. The URI is valid while this object exists.
  Result<std::string> get_uri(const std::string& snapshot_name = "");
  Result<NbdClient> connect(const std::string& snapshot_name = "", const std::string& base_name = "");

 private:
  Result<Json> call(const std::string& method, std::string_view collection, const std::string& suffix = "",
                    const Json& body = nullptr);
  Result<> update(Result<Json> description);

  Site* site_;
  Json description_;
  std::vector<FileDescriptor> key_files_;
};

// Whether a request has failed, and may have taken effect nevertheless.
template <typename T>
bool is_outcome_unknown(const Result<T>& result) {
  return has_error(result, ErrorCode::kUnavailable) || has_error(result, ErrorCode::kTimeout);
}

// Returns null if no element of snapshots has this value in the field.
const Json* find_snapshot_by(const Json& snapshots, const char* field_name, const std::string& value);

}  // namespace strew
