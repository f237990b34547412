// The gateways that have not started since the upgrade from f58c9f2 or earlier. Those releases kept the clients that
// they admitted without a controller in the gateway's state directory, so any volume of that time may have such a
// client. A gateway reports them before it opens a journal.
#pragma once

#include "controller/journals/journal_table.h"

namespace strew {

class UnreportedGateways {
 public:
  UnreportedGateways(LeaderStore& store, JournalTable& journals, const VolumeCatalog& catalog)
      : store_(store), journals_(journals), catalog_(catalog) {}

  // Also migrates the gateway records of those releases. Requires the loaded catalog and journals.
  Task<Result<>> load();
  void apply_journal_request(const wire::OpenJournalRequest& request);
  // As JournalTable::remove_gateway. name may also be NAME@ID, which forgets only that gateway's stored clients.
  Result<> remove_gateway(const std::string& name);
  // Returns kConflict if the volume may have a client that only a state directory has.
  Result<> check_clients_reported(const VolumeCatalog::Volume& volume) const;

 private:
  void erase_gateway(uint64_t id);

  LeaderStore& store_;
  JournalTable& journals_;
  const VolumeCatalog& catalog_;
  std::map<uint64_t, stored::UnreportedGateway> gateways_;  // By ID.
};

}  // namespace strew
