#include "cli/gateway_threads.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/scope_exit.h"
#include "chunk/shared_map.h"
#include "cli/vhost_registrations.h"
#include "gateway/nvme/nvme_server.h"
#include "gateway/vhost/socket_directory.h"
#include "gateway/vhost/vhost_connection.h"
#include "protocol/volume_name.h"

namespace strew {
namespace {

// Clients choose the names, so beyond this many the hash alone selects the thread.
constexpr size_t kMaxCachedNameCount = 1 << 20;
constexpr Duration kThreadReplyTimeout = 1s;
// Each connection has several descriptors, and may have a process.
constexpr size_t kMaxVhostConnectionsPerExport = 64;

Result<std::string> add_to_port(const std::string& address, uint32_t increment) {
  ASSIGN_OR_RETURN(const Address parsed, parse_address(address));
  if (parsed.is_unix()) return fmt::format("{}.{}", address, increment);
  if (parsed.port + increment > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument, "gateway.threads needs {} more ports after {}", increment, address);
  }
  return fmt::format("{}:{}", address.substr(0, address.rfind(':')), parsed.port + increment);
}

}  // namespace

Result<std::vector<GatewaySettings>> split_gateway_settings(const GatewaySettings& settings, uint32_t thread_count) {
  std::vector<GatewaySettings> threads(thread_count, settings);
  const auto shared_map = std::make_shared<SharedMap>();
  rlimit descriptor_limit{.rlim_cur = RLIM_INFINITY};
  ::getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  // The other half is for the connections to nodes and controllers.
  const size_t max_connection_count = std::max<size_t>(descriptor_limit.rlim_cur / 2 / thread_count, 1);
  for (uint32_t index = 0; index < thread_count; ++index) {
    GatewaySettings& thread = threads[index];
    thread.shared_map = shared_map;
    thread.volume.index_memory_bytes /= thread_count;
    thread.volume.cache_memory_bytes /= thread_count;
    thread.nbd.admission.memory_bytes /= thread_count;
    thread.nbd.max_connection_count = std::min(thread.nbd.max_connection_count, max_connection_count);
    if (index == 0) continue;
    thread.name = fmt::format("{}/{}", settings.name, index);
    thread.nbd_listen_address.clear();
    thread.nvme.listen_address.clear();
    ASSIGN_OR_RETURN(thread.listen_address, add_to_port(settings.listen_address, index));
    ASSIGN_OR_RETURN(thread.advertised_address, add_to_port(settings.advertised_address, index));
  }
  return threads;
}

GatewayThreads::GatewayThreads(std::vector<GatewaySettings> settings, const wire::ReloadState& kept)
    : settings_(std::move(settings)), members_(settings_.size()), joined_(std::ssize(settings_)) {
  for (int index = 0; index < kept.threads_size(); ++index) {
    members_[index % members_.size()].kept.push_back(kept.threads(index));
  }
  for (size_t index = 0; index < settings_.size() && settings_.size() > 1; ++index) {
    settings_[index].nbd.move_connection =
        std::bind_front(&GatewayThreads::move_connection<NbdNegotiation>, this, index);
    settings_[index].nvme.move_connection =
        std::bind_front(&GatewayThreads::move_connection<nvme::PendingConnect>, this, index);
  }
}

bool GatewayThreads::join(size_t thread_index, LinuxRuntime* runtime, Gateway* gateway) {
  clockid_t cpu_clock{};
  ::pthread_getcpuclockid(::pthread_self(), &cpu_clock);
  Member& own = members_[thread_index];
  if (runtime != nullptr) own = {runtime->get_mailbox(), cpu_clock, runtime, gateway, std::move(own.kept)};
  if (gateway != nullptr && members_.size() > 1) {
    gateway->set_thread_lookup(std::bind_front(&GatewayThreads::locate_in_threads, this, thread_index));
  }
  joined_.arrive_and_wait();
  return std::ranges::all_of(members_, [](const Member& member) { return member.mailbox != nullptr; });
}

std::vector<Duration> GatewayThreads::read_cpu_times() const {
  std::vector<Duration> cpu_times;
  for (const Member& member : members_) {
    timespec time{};
    ::clock_gettime(member.cpu_clock, &time);
    cpu_times.push_back(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }
  return cpu_times;
}

Task<VolumeLocation> GatewayThreads::locate_in_threads(size_t thread_index, wire::LocateVolumeRequest request) {
  struct Reply {
    VolumeLocation location;
    Event has_arrived;
  };
  for (size_t index = 0; index < members_.size(); ++index) {
    if (index == thread_index) continue;
    const auto reply = std::make_shared<Reply>();
    post(index, [this, index, thread_index, request, weak_reply = std::weak_ptr(reply)] {
      post(thread_index, [weak_reply, location = members_[index].gateway->locate_owned_volume(request)] {
        const std::shared_ptr<Reply> awaited = weak_reply.lock();
        if (awaited == nullptr) return;
        awaited->location = location;
        awaited->has_arrived.set();
      });
    });
    co_await reply->has_arrived.wait(members_[thread_index].runtime->now() + kThreadReplyTimeout);
    if (reply->location) co_return reply->location;
  }
  co_return std::nullopt;
}

// A volume that a thread already serves, as after a takeover, stays there.
Task<size_t> GatewayThreads::choose_thread(size_t thread_index, std::string export_name) {
  const size_t key = std::hash<std::string>()(strip_export_suffix(export_name));
  {
    const std::scoped_lock lock(mutex_);
    if (const auto entry = thread_indexes_.find(key); entry != thread_indexes_.end()) co_return entry->second;
    if (thread_indexes_.size() >= kMaxCachedNameCount) co_return key % settings_.size();
  }
  const std::string address = co_await members_[thread_index].gateway->find_serving_address(std::move(export_name));
  const auto owner = std::ranges::find(settings_, address, &GatewaySettings::advertised_address);
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_new] = thread_indexes_.try_emplace(key, owner - settings_.begin());
  if (is_new && owner == settings_.end()) {
    entry->second = balancer_.assign_volume(members_[thread_index].runtime->now(), read_cpu_times());
  }
  co_return entry->second;
}

template <typename Negotiation>
Task<bool> GatewayThreads::move_connection(size_t thread_index, std::string export_name, Socket& socket,
                                           Negotiation negotiation) {
  const size_t target_index = co_await choose_thread(thread_index, std::move(export_name));
  if (target_index == thread_index) co_return false;
  FileDescriptor descriptor(::fcntl(socket.get_descriptor(), F_DUPFD_CLOEXEC, 0));
  if (!descriptor.is_open()) co_return false;
  post(target_index, [&target = members_[target_index], descriptor = std::move(descriptor),
                      negotiation = std::move(negotiation)]() mutable {
    target.gateway->resume_connection(target.runtime->adopt_socket(std::move(descriptor)), std::move(negotiation));
  });
  co_return true;
}

Task<> GatewayThreads::serve_thread(size_t thread_index, std::string vhost_directory, std::string state_directory) {
  Member& member = members_[thread_index];
  std::map<std::string, TaskScope> connections;
  TaskScope steps(*member.runtime);
  member.vhost_connections = &connections;
  member.steps = &steps;
  const ScopeExit refuse_work([&] {
    member.vhost_connections = nullptr;
    member.steps = nullptr;
  });
  resume_kept_connections(member, vhost_directory);
  const auto store_registrations = [&](vhost::Registrations registrations) {
    return run_on_thread(member.mailbox, [state_directory, copy = std::move(registrations)] {
      return state_directory.empty() ? Result<>() : store_vhost_registrations(state_directory, copy);
    });
  };
  std::optional<vhost::SocketDirectory> sockets;
  if (thread_index == 0 && !vhost_directory.empty()) {
    sockets.emplace(*member.runtime, vhost_directory,
                    /*requires_user=*/static_cast<bool>(settings_.front().nbd.tls_context),
                    std::bind_front(&GatewayThreads::assign_vhost_connection, this, vhost_directory),
                    store_registrations);
  }
  // By then the gateway has opened its listeners too.
  co_await yield_to_io();
  member.runtime->get_listeners().set_inherited_sockets({});
  co_await sleep_until(kNoDeadline);
}

void GatewayThreads::resume_kept_connections(Member& member, const std::string& vhost_directory) {
  if (member.kept.empty()) return;
  member.gateway->restore_clients(member.kept.front().clients());
  std::map<std::string, FileDescriptor> listeners;
  // A descriptor is -1 if the predecessor could not duplicate it.
  for (wire::KeptThread& thread : std::exchange(member.kept, {})) {
    member.gateway->restore_traffic(thread);
    for (const auto& [address, descriptor] : thread.listeners()) {
      if (descriptor >= 0) listeners.emplace(address, descriptor);
    }
    for (wire::KeptNbdConnection& kept : *thread.mutable_nbd_connections()) {
      std::unique_ptr<Socket> socket = member.runtime->adopt_socket(FileDescriptor(kept.socket()));
      NbdNegotiation negotiation{.unread_input = std::exchange(*kept.mutable_unread_input(), {})};
      negotiation.kept_connection = std::move(kept);
      member.gateway->resume_connection(std::move(socket), std::move(negotiation));
    }
    for (const wire::KeptVhostConnection& kept : thread.vhost_connections()) {
      start_vhost_connection(member, vhost_directory, kept.export_name(),
                             member.runtime->adopt_socket(FileDescriptor(kept.socket())), kept);
    }
  }
  member.runtime->get_listeners().set_inherited_sockets(std::move(listeners));
}

Task<Result<>> GatewayThreads::run_on_all(Step step) {
  struct Progress {
    size_t running_count = 0;
    Result<> result;
    Event finished;
  };
  const auto progress = std::make_shared<Progress>(members_.size());
  const auto run_step = [this, step, weak_progress = std::weak_ptr(progress)](size_t index) -> Task<> {
    Result<> result = co_await step(index, *members_[index].runtime, *members_[index].gateway);
    post(0, [weak_progress, result = std::move(result)] {
      const std::shared_ptr<Progress> awaited = weak_progress.lock();
      if (awaited == nullptr) return;
      if (!result) awaited->result = result;
      if (--awaited->running_count == 0) awaited->finished.set();
    });
  };
  for (size_t index = 0; index < members_.size(); ++index) {
    post(index, [&member = members_[index], task = std::bind_front(run_step, index)] {
      if (member.steps != nullptr) member.steps->spawn(task);
    });
  }
  co_await progress->finished.wait();
  co_return progress->result;
}

Task<> GatewayThreads::assign_vhost_connection(std::string directory, std::string export_name,
                                               std::unique_ptr<Socket> socket) {
  size_t index = 0;
  if (settings_.size() > 1) index = co_await choose_thread(0, export_name);
  post(index,
       [&target = members_[index], directory, name = std::move(export_name), owned = std::move(socket)]() mutable {
         start_vhost_connection(target, directory, std::move(name), std::move(owned));
       });
}

void GatewayThreads::start_vhost_connection(Member& member, const std::string& directory, std::string export_name,
                                            std::unique_ptr<Socket> socket,
                                            std::optional<wire::KeptVhostConnection> kept) {
  if (member.vhost_connections == nullptr) return;
  std::erase_if(*member.vhost_connections, [](const auto& entry) { return entry.second.get_task_count() == 0; });
  vhost::GatewayServices services{*member.runtime, member.gateway->get_session_provider(),
                                  member.gateway->get_admission(), vhost::get_socket_path(directory, export_name),
                                  std::bind_front(&Gateway::find_volume_size, member.gateway)};
  TaskScope& connections = member.vhost_connections->try_emplace(export_name, *member.runtime).first->second;
  if (!kept && connections.get_task_count() >= kMaxVhostConnectionsPerExport) {
    return member.runtime->count_event("vhost.connection_refused");
  }
  connections.spawn(
      vhost::serve_connection(std::move(services), std::move(export_name), std::move(socket), std::move(kept)));
}

}  // namespace strew
