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

  std::map<std::string, std::string> entries;
  bool is_read_only = false;
};

}  // namespace strew
