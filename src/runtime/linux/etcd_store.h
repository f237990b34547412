// The MetadataStore on etcd 3.4 or later, through its JSON gateway. Requests run on threads beside the loop.
//
// Invariants:
// - A transaction goes to a second endpoint only if the first certainly did not propose it. So kConflict always means
//   that nothing was changed.
// - The store compacts etcd's history behind its own commits, so etcd needs no compaction settings and must not be
//   shared with an application that reads old revisions.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/linux/linux_runtime.h"
#include "runtime/metadata_store.h"
#include "runtime/tls/credentials.h"

namespace strew {

struct EtcdSettings {
  std::vector<std::string> endpoints;  // Each is "http://host:port" or "https://host:port". There is at least one.
  std::vector<TlsCredentials> tls_credentials = {TlsCredentials()};  // The alternatives of HttpClient.
  // A list first reads one entry within this time, which detects an endpoint that does not answer.
  Duration request_timeout = 2s;
  size_t first_page_entry_count = 16;
  // etcd limits a page only by its count. That count follows the size of the latest entries, and a response above
  // max_response_bytes is abandoned and requested again with fewer entries.
  size_t page_entry_count = 1024;
  size_t page_bytes = 4 * kMiB;
  size_t max_response_bytes = 24 * kMiB;
  Duration page_timeout = 10s;
  // History is kept for one to two intervals of this many committed bytes.
  uint64_t compaction_interval_bytes = 64 * kMiB;
};

class EtcdStore final : public MetadataStore {
 public:
  // etcd applies this many in about 0.1 s, for which all replies of the leader wait.
  static constexpr size_t kMaxChangeCount = 1024;

  EtcdStore(LinuxRuntime& runtime, EtcdSettings settings);

  Task<Result<std::vector<MetadataEntry>>> list(std::string prefix) override;
  Task<Result<std::vector<MetadataEntry>>> read(std::vector<std::string> keys) override;
  Task<Result<int64_t>> commit(MetadataTransaction transaction) override;
  size_t get_max_change_count() const override { return kMaxChangeCount; }
  Task<std::vector<ProbeResult>> probe_members() override;
  // For the later requests.
  void set_credentials(const std::vector<TlsCredentials>& credentials);

 private:
  class Client;
  static constexpr uint64_t kMaxThreadCount = 16;

  Task<> compact(int64_t revision);

  LinuxRuntime& runtime_;
  uint64_t compaction_interval_bytes_;
  std::shared_ptr<Client> client_;
  std::map<std::string, std::shared_ptr<Client>> member_clients_;  // By endpoint.
  Semaphore thread_slots_{kMaxThreadCount};
  uint64_t interval_bytes_ = 0;
  int64_t interval_start_revision_ = 0;
  TimePoint next_comparison_time_ = TimePoint::min();
  TaskScope scope_;
};

}  // namespace strew
