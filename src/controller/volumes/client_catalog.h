// The durable record of the clients that use each volume. Unlike a count of connections, it outlives their gateway.
//
// Invariant: a client leaves the record only by a fence, or by a later report from its gateway that is about the
// same client, and not only about the same host.
#pragma once

#include "controller/volumes/volume_catalog.h"

namespace strew {

class ClientCatalog {
 public:
  explicit ClientCatalog(VolumeCatalog& catalog) : catalog_(catalog) {}

  void apply_report(const wire::ReportClientsRequest& request);
  // Returns a description of each attached host, and of each client that has not disconnected.
  static std::vector<std::string> list_clients(const VolumeCatalog::Volume& volume, bool ignores_unreachable = false);

 private:
  struct ReportPosition {
    uint64_t start_id = 0;
    uint64_t sequence = 0;
  };

  void update_client(const VolumeCatalog::Volume& volume, stored::VolumeClient client,
                     const wire::ReportClientsRequest::Client& report);

  VolumeCatalog& catalog_;
  std::map<std::string, ReportPosition> last_reports_;  // By gateway name, in this term.
};

}  // namespace strew
