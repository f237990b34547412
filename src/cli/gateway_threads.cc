#include "cli/gateway_threads.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/resource.h>

#include <algorithm>

#include "base/scope_exit.h"
#include "chunk/shared_map.h"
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

GatewayThreads::GatewayThreads(std::vector<GatewaySettings> settings)
    : settings_(std::move(settings)), members_(settings_.size()), joined_(std::ssize(settings_)) {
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
  if (runtime != nullptr) members_[thread_index] = {runtime->get_mailbox(), cpu_clock, runtime, gateway};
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

Task<> GatewayThreads::serve_vhost(size_t thread_index, std::string directory) {
  Member& member = members_[thread_index];
  std::map<std::string, TaskScope> connections;
  member.vhost_connections = &connections;
  const ScopeExit refuse_connections([&] { member.vhost_connections = nullptr; });
  std::optional<vhost::SocketDirectory> sockets;
  if (thread_index == 0) {
    sockets.emplace(*member.runtime, directory, /*requires_user=*/static_cast<bool>(settings_.front().nbd.tls_context),
                    std::bind_front(&GatewayThreads::assign_vhost_connection, this, directory));
  }
  co_await sleep_until(kNoDeadline);
}

Task<> GatewayThreads::assign_vhost_connection(std::string directory, std::string export_name,
                                               std::unique_ptr<Socket> socket) {
  size_t index = 0;
  if (settings_.size() > 1) index = co_await choose_thread(0, export_name);
  post(index,
       [&target = members_[index], directory, name = std::move(export_name), owned = std::move(socket)]() mutable {
         if (target.vhost_connections == nullptr) return;
         std::erase_if(*target.vhost_connections, [](const auto& entry) { return entry.second.get_task_count() == 0; });
         vhost::GatewayServices services{*target.runtime, target.gateway->get_session_provider(),
                                         target.gateway->get_admission(), vhost::get_socket_path(directory, name),
                                         std::bind_front(&Gateway::find_volume_size, target.gateway)};
         TaskScope& connections = target.vhost_connections->try_emplace(name, *target.runtime).first->second;
         if (connections.get_task_count() >= kMaxVhostConnectionsPerExport) {
           return target.runtime->count_event("vhost.connection_refused");
         }
         connections.spawn(vhost::serve_connection(std::move(services), std::move(name), std::move(owned)));
       });
}

}  // namespace strew
