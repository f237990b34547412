// The threads of a gateway process. Each runs a whole Gateway, with its own runtime, journal and RPC port.
//
// They share only this object and the placement map. The first thread accepts the TCP connections, and moves each one
// to its volume's thread when the client names the volume. That choice affects only speed: any thread can forward to
// the volume's owner.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <ctime>
#include <latch>
#include <map>
#include <mutex>
#include <vector>

#include "cli/thread_balancer.h"
#include "gateway/gateway.h"
#include "runtime/linux/linux_runtime.h"

namespace strew {

// Returns the settings of each thread: NAME, NAME/1, ... on consecutive ports, with equal shares of the index budget.
Result<std::vector<GatewaySettings>> split_gateway_settings(const GatewaySettings& settings, uint32_t thread_count);

class GatewayThreads {
 public:
  using Step = std::function<Task<Result<>>(size_t thread_index, LinuxRuntime&, Gateway&)>;

  // kept has the listeners and connections from before a reload.
  GatewayThreads(std::vector<GatewaySettings> settings, const wire::ReloadState& kept);

  size_t get_count() const { return settings_.size(); }
  const GatewaySettings& get_settings(size_t thread_index) const { return settings_[thread_index]; }

  // Each thread calls it once, before it runs its loop. It returns when all have, with false if any passed null.
  bool join(size_t thread_index, LinuxRuntime* runtime, Gateway* gateway);
  // Runs function on the thread, unless its loop has ended.
  void post(size_t thread_index, Mailbox::Function function) {
    members_[thread_index].mailbox->post(std::move(function));
  }
  // Serves the thread's kept connections, its vhost-user connections and the steps of run_on_all, until it is
  // cancelled. The first thread accepts vhost-user connections, unless vhost_directory is empty.
  Task<> serve_thread(size_t thread_index, std::string vhost_directory, std::string state_directory);
  // For the first thread. Runs step on all threads at once, and returns an error of any.
  Task<Result<>> run_on_all(Step step);

 private:
  struct Member {
    std::shared_ptr<Mailbox> mailbox;
    clockid_t cpu_clock{};
    LinuxRuntime* runtime = nullptr;  // Only its own thread follows these pointers.
    Gateway* gateway = nullptr;
    std::vector<wire::KeptThread> kept;  // The first has the same thread index.
    std::map<std::string, TaskScope>* vhost_connections = nullptr;
    TaskScope* steps = nullptr;
  };

  std::vector<Duration> read_cpu_times() const;
  Task<VolumeLocation> locate_in_threads(size_t thread_index, wire::LocateVolumeRequest request);
  Task<size_t> choose_thread(size_t thread_index, std::string export_name);
  // Negotiation is what Gateway::resume_connection takes.
  template <typename Negotiation>
  Task<bool> move_connection(size_t thread_index, std::string export_name, Socket& socket, Negotiation negotiation);
  Task<> assign_vhost_connection(std::string directory, std::string export_name, std::unique_ptr<Socket> socket);
  static void start_vhost_connection(Member& member, const std::string& directory, std::string export_name,
                                     std::unique_ptr<Socket> socket,
                                     std::optional<wire::KeptVhostConnection> kept = {});
  static void resume_kept_connections(Member& member, const std::string& vhost_directory);

  std::vector<GatewaySettings> settings_;
  std::vector<Member> members_;
  std::latch joined_;
  std::mutex mutex_;
  ThreadBalancer balancer_{settings_.size()};           // Guarded by mutex_.
  absl::flat_hash_map<size_t, size_t> thread_indexes_;  // By the hash of a volume's name. Guarded by mutex_.
};

}  // namespace strew
