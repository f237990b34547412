// Probes the controllers and the members of the metadata store, whose failures nothing else reveals while a leader and
// a quorum remain.
#pragma once

#include <map>
#include <set>

#include "controller/settings.h"
#include "rpc/client.h"
#include "runtime/metadata_store.h"
#include "runtime/task_scope.h"

namespace strew {

class ControlPlaneMonitor {
 public:
  struct MemberGroup {
    void record_probes(const std::vector<ProbeResult>& probes);
    size_t count_up_members() const { return member_count - errors.size(); }

    size_t member_count = 0;
    std::set<std::string> suspects;       // Their last probe failed.
    std::map<std::string, Error> errors;  // By address, for those whose last two probes failed.
  };

  ControlPlaneMonitor(Runtime& runtime, const ControllerSettings& settings, MetadataStore& metadata, RpcClient& rpc);

  const MemberGroup& get_controllers() const { return controllers_; }
  const MemberGroup& get_store_members() const { return store_members_; }

 private:
  Task<> probe_controllers(const ControllerSettings& settings, RpcClient& rpc);
  Task<> probe_store_members(MetadataStore& metadata);

  MemberGroup controllers_;
  MemberGroup store_members_;
  TaskScope tasks_;
};

}  // namespace strew
