// Keeps each disk's registration and lane fences outside the disk, for a restart of the node while no controller
// answers (journal/bugs/attached-volumes-in-a-control-outage.md).
#pragma once

#include <string>

#include "base/buffer.h"
#include "base/result.h"

namespace strew {

class RegistrationCache {
 public:
  virtual ~RegistrationCache() = default;

  // After a success, load_entry returns this entry or none, but never an earlier one.
  virtual Result<> store_entry(Bytes disk_uuid, const std::string& entry) = 0;
  // Returns an empty string for none.
  virtual std::string load_entry(Bytes disk_uuid) = 0;
};

}  // namespace strew
