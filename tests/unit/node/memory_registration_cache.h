// A registration cache that survives the restarts of a simulated node.
#pragma once

#include <map>

#include "node/disk/registration_cache.h"

namespace strew {

struct MemoryRegistrationCache final : RegistrationCache {
  Result<> store_entry(Bytes disk_uuid, const std::string& entry) override {
    if (is_read_only) return make_error(ErrorCode::kUnavailable, "the cache is read-only");
    entries[std::string(to_string_view(disk_uuid))] = entry;
    return {};
  }
  std::string load_entry(Bytes disk_uuid) override { return entries[std::string(to_string_view(disk_uuid))]; }
  Result<std::shared_ptr<LastSlice>> map_last_slice(Bytes disk_uuid) override {
    return last_slices.try_emplace(std::string(to_string_view(disk_uuid)), std::make_shared<LastSlice>()).first->second;
  }

  std::map<std::string, std::string> entries;
  std::map<std::string, std::shared_ptr<LastSlice>> last_slices;
  bool is_read_only = false;
};

}  // namespace strew
