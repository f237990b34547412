// Finds the processes whose version does not fit the cluster. The leader refuses most of them when they register. One
// that speaks another protocol never gets that far, so the greetings of silent machines and gateways are read.
#pragma once

#include "controller/journals/journal_table.h"
#include "controller/membership/disk_registry.h"

namespace strew {

class VersionMonitor {
 public:
  VersionMonitor(Runtime& runtime, const DiskRegistry& registry, const JournalTable& journals);

  // Returns kConflict, and remembers the process, unless it supports the active version. role is "node" or "gateway".
  Result<> admit_process(std::string_view role, const std::string& name, const ClusterVersionInterval& versions);
  // Returns one message for each process, with its name and the remedy.
  std::vector<std::string> list_incompatible_processes() const;

 private:
  struct Refusal {
    std::string message;
    TimePoint refused_at;
  };

  Task<> read_greetings();
  // Maps "ROLE NAME" to the address.
  std::map<std::string, std::string> list_silent_processes() const;

  Runtime& runtime_;
  const DiskRegistry& registry_;
  const JournalTable& journals_;
  std::map<std::string, Refusal> refusals_;               // Both are by "ROLE NAME".
  std::map<std::string, std::string> greeting_messages_;  // From the latest complete pass.
  TaskScope tasks_;
};

}  // namespace strew
