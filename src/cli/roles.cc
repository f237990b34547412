#include "cli/roles.h"

#include <absl/strings/str_replace.h>
#include <systemd/sd-daemon.h>

#include <array>
#include <climits>
#include <thread>

#include "base/scope_exit.h"
#include "chunk/codec/block_cipher.h"
#include "cli/allocation/block_cache.h"
#include "cli/allocator.h"
#include "cli/api_server.h"
#include "cli/certificates.h"
#include "cli/gateway_reload.h"
#include "cli/gateway_state.h"
#include "cli/gateway_threads.h"
#include "cli/iteration_profile.h"
#include "cli/key_file.h"
#include "cli/key_watcher.h"
#include "cli/node_state.h"
#include "cli/vhost_registrations.h"
#include "controller/controller.h"
#include "erasure/self_test.h"
#include "gateway/vhost/socket_directory.h"
#include "protocol/host_attachment.h"
#include "protocol/label.h"
#include "protocol/volume_credential.h"
#include "rpc/cluster_identity.h"
#include "runtime/emulation/emulated_runtime.h"
#include "runtime/linux/address.h"
#include "runtime/linux/etcd_store.h"
#include "runtime/linux/process_setup.h"

namespace strew {
namespace {

constexpr Duration kShutdownTimeout = 5s;
// Covers the memtables and the buffers of flushes and GC.
constexpr size_t kGatewayThreadHeapBytes = 768 * kMiB;

constexpr uint32_t kMaxDefaultGatewayBulkThreadCount = 4;
// On a busy host, a process's share of the cores is divided among its runnable threads. A flush would otherwise leave
// the main thread a fifth of it (journal/design/yielding-bulk-threads.md).
constexpr int kGatewayBulkNiceIncrement = 5;
// Covers what a rebuild has in flight in both directions.
constexpr size_t kNodePoolBytes = 256 * kMiB;
constexpr size_t kResidentPoolBytesPerDisk = 16 * kMiB;
constexpr size_t kMaxResidentPoolBytesPerHost = 3 * kGiB;

sigset_t block_role_signals() { return block_signals({SIGTERM, SIGINT, SIGUSR1}); }

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

Result<std::string> choose_advertised_address(const std::string& listen_address, const std::string& advertised_address,
                                              std::string_view option_name) {
  RETURN_IF_ERROR(parse_address(listen_address));
  const std::string& address = advertised_address.empty() ? listen_address : advertised_address;
  ASSIGN_OR_RETURN(const Address parsed, parse_address(address));
  if (parsed.is_wildcard()) {
    return make_error(ErrorCode::kInvalidArgument, "others cannot connect to the wildcard address {}; set {}", address,
                      option_name);
  }
  return address;
}

template <typename Settings>
Result<Settings> complete_settings(Settings settings, const Config& config, const RoleOptions& options) {
  settings.name = trim_label(options.name);
  if (settings.name.empty()) settings.name = get_host_name();
  settings.listen_address = options.listen_address;
  ASSIGN_OR_RETURN(settings.advertised_address,
                   choose_advertised_address(options.listen_address, options.advertised_address, "--advertise"));
  settings.cluster_key = config.cluster_key;
  settings.controller_addresses = config.controller_addresses;
  if (!options.state_directory.empty()) {
    ASSIGN_OR_RETURN(const Path directory, create_directory_tree(options.state_directory));
    ASSIGN_OR_RETURN(settings.data_key_store,
                     open_data_key_file(directory / "data-keys", config.cluster_key.get_keys()));
  }
  return settings;
}

Result<> check_cluster_key(const Config& config, std::string_view option_name) {
  if (config.key_status) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} needs the cluster key, from which the clients' credentials derive, but {} is a gateway key",
                    option_name, config.key_file);
}

Result<TlsContext> create_nbd_tls_context(const Config& config, const RoleOptions& options) {
  RETURN_IF_ERROR(check_cluster_key(config, "--nbd-tls"));
  // Guests trust only the previous authority until their credentials are replaced.
  const std::string& address =
      options.nbd_advertised_address.empty() ? options.nbd_listen_address : options.nbd_advertised_address;
  ASSIGN_OR_RETURN(const TlsCredentials credentials,
                   load_server_credentials(config, config.cluster_key.get_keys().get_oldest(),
                                           {address, options.nbd_listen_address}));
  return TlsContext::create_server(credentials);
}

Result<> configure_nbd(GatewaySettings& settings, const Config& config, const RoleOptions& options) {
  ASSIGN_OR_RETURN(const Address listen_address, parse_address(options.nbd_listen_address));
  if (!listen_address.is_loopback() && !options.requires_nbd_tls && !options.allows_nbd_plaintext) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--nbd-listen {} is not a loopback address; add --nbd-tls, or --nbd-allow-plaintext to give "
                      "everyone who reaches it access to all volumes",
                      options.nbd_listen_address);
  }
  settings.nbd_listen_address = options.nbd_listen_address;
  ASSIGN_OR_RETURN(
      settings.nbd_advertised_address,
      choose_advertised_address(options.nbd_listen_address, options.nbd_advertised_address, "--nbd-advertise"));
  if (!options.requires_nbd_tls) return {};
  ASSIGN_OR_RETURN(settings.nbd.tls_context, create_nbd_tls_context(config, options));
  settings.nbd_advertised_address.insert(0, kTlsAddressPrefix);
  return {};
}

Result<> configure_nvme(nvme::NvmeSettings& settings, const RoleOptions& options) {
  if (options.nvme_listen_address.empty()) {
    if (options.nvme_advertised_address.empty()) return {};
    return make_error(ErrorCode::kInvalidArgument, "--nvme-advertise needs --nvme-listen");
  }
  settings.listen_address = options.nvme_listen_address;
  ASSIGN_OR_RETURN(
      settings.advertised_address,
      choose_advertised_address(settings.listen_address, options.nvme_advertised_address, "--nvme-advertise"));
  if (parse_address(settings.listen_address)->is_unix() || parse_address(settings.advertised_address)->is_unix() ||
      settings.advertised_address.size() > kMaxPortalBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--nvme-listen and --nvme-advertise must be HOST:PORT, of at most {} bytes", kMaxPortalBytes);
  }
  return {};
}

// Sets the budgets of the cache and of the gateway's own clients. Forwarded requests get as much as those.
Result<> divide_gateway_memory(const Config& config, GatewaySettings& settings) {
  if (config.gateway_memory_bytes == 0) return {};
  const uint64_t fixed_bytes =
      config.gateway.volume.index_memory_bytes + config.gateway_thread_count * kGatewayThreadHeapBytes;
  const uint64_t min_bytes = fixed_bytes + 2 * frontend::RequestMemory::kMinLimitBytes * config.gateway_thread_count;
  if (config.gateway_memory_bytes >= min_bytes) {
    uint64_t& cache_bytes = settings.volume.cache_memory_bytes;
    cache_bytes = std::min(cache_bytes, (config.gateway_memory_bytes - min_bytes) / 2);
    settings.nbd.admission.memory_bytes = (config.gateway_memory_bytes - fixed_bytes - cache_bytes) / 2;
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "gateway.memory is {} MiB, but gateway.index_memory and gateway.threads need {} MiB",
                    config.gateway_memory_bytes / kMiB, divide_rounding_up(min_bytes, kMiB));
}

// Returns nothing if the API is served without TLS.
Result<std::optional<TlsCredentials>> load_api_credentials(const Config& config, const std::string& listen_address) {
  ASSIGN_OR_RETURN(const Address parsed, parse_address(listen_address));
  if (is_api_encrypted(config)) {
    std::vector<std::string> addresses = config.api_addresses;
    addresses.push_back(listen_address);
    return load_server_credentials(config, config.cluster_key.get_keys().active, addresses);
  }
  if (parsed.is_loopback() || config.cluster_key.encryption == Encryption::kNever) return std::nullopt;
  return make_error(ErrorCode::kInvalidArgument,
                    "--api-listen {} is not a loopback address, but the API has no TLS because all of "
                    "cluster.api_addresses are; list the controllers' other addresses there, or set "
                    "cluster.encryption to \"always\"",
                    listen_address);
}

void warn_about_plaintext_etcd(Runtime& runtime, const Config& config) {
  for (const std::string& url : config.etcd_endpoints) {
    if (url.starts_with("https:") || parse_http_endpoint(url)->is_loopback()) continue;
    runtime.get_logger().warn("etcd_connection_not_encrypted endpoint={}", url);
  }
}

template <typename Emulation>
Result<std::unique_ptr<LinuxRuntime>> create_emulation(const std::string& name, const RoleOptions& options) {
  ASSIGN_OR_RETURN(const Address address, parse_address(options.listen_address));
  ASSIGN_OR_RETURN(std::unique_ptr<ControlFile> control, ControlFile::open(options.emulation_file));
  ASSIGN_OR_RETURN(std::unique_ptr<IoRing> ring, IoRing::create());
  return std::make_unique<Emulation>(std::move(ring), name, std::move(control), address.port);
}

// Called before any thread is started, so that all threads inherit the signal mask.
template <typename Emulation = PartitionedRuntime>
Result<std::unique_ptr<LinuxRuntime>> create_runtime(const Config& config, const std::string& name,
                                                     const RoleOptions& options) {
  block_role_signals();
  block_signals({SIGPIPE});
  RETURN_IF_ERROR(run_coding_self_test());
  RETURN_IF_ERROR(run_cipher_self_test());
  ASSIGN_OR_RETURN(std::unique_ptr<LinuxRuntime> runtime, options.emulation_file.empty()
                                                              ? LinuxRuntime::create(name)
                                                              : create_emulation<Emulation>(name, options));
  runtime->set_busy_poll_time(std::chrono::microseconds(config.busy_poll_us));
  runtime->get_logger().set_level(spdlog::level::from_str(config.log_level));
  if (!options.checked_cluster_version) runtime->get_logger().info("process_started pid={}", ::getpid());
  return runtime;
}

uint32_t count_usable_cores() {
  cpu_set_t cores{};
  ::sched_getaffinity(0, sizeof(cores), &cores);
  return CPU_COUNT(&cores);
}

void log_event_counts(Runtime& runtime) {
  std::string fields;
  for (const auto& [name, count] : runtime.get_event_counts()) fields += fmt::format(" {}={}", name, count);
  runtime.get_logger().info("event_counts heap.allocated_bytes={}{}", count_allocated_bytes(), fields);
}

Task<> wait_for_termination(LinuxRuntime& runtime, std::function<void()> log_more = {},
                            std::function<Task<>()> reload = {}) {
  sigset_t signals = block_role_signals();
  if (reload) ::sigaddset(&signals, SIGHUP);
  while (true) {
    const int signal_number = co_await runtime.wait_for_signal(signals);
    if (signal_number == SIGHUP) {
      co_await reload();  // A signal that arrives meanwhile stays pending, also for the successor.
      continue;
    }
    if (signal_number != SIGUSR1) co_return;
    log_event_counts(runtime);
    if (log_more) log_more();
  }
}

// Runs role_task until it returns, or until termination returns and then shut_down.
Task<Result<>> supervise_role(LinuxRuntime& runtime, Task<Result<>> role_task, Task<> termination,
                              std::function<Task<>()> shut_down = {}, bool notifies_systemd = false) {
  Result<> result;
  Event finished;
  Event stopping;
  TaskScope scope(runtime);
  scope.spawn([&]() -> Task<> {
    result = co_await role_task;
    finished.set();
    stopping.set();
  });
  // A gateway listens before its task first suspends.
  if (notifies_systemd && !finished.is_set()) ::sd_notify(0, "READY=1");
  scope.spawn([&]() -> Task<> {
    co_await termination;
    stopping.set();
    if (shut_down) co_await shut_down();
    finished.set();
  });
  co_await stopping.wait();
  co_await finished.wait(runtime.now() + kShutdownTimeout);
  log_event_counts(runtime);
  runtime.get_logger().info("process_stopping");
  co_return result;
}

// The first thread receives the signals for all. When any thread stops, so do the others.
class GatewayProcess {
 public:
  GatewayProcess(const Config& config, const RoleOptions& options, std::vector<GatewaySettings> settings,
                 const wire::ReloadState& kept)
      : config_(config),
        options_(options),
        executable_path_(kept.executable_path()),
        states_(settings.size()),
        threads_(std::move(settings), kept) {}

  Result<> run() {
    block_role_signals();
    std::vector<std::jthread> others;
    for (size_t index = 1; index < states_.size(); ++index) {
      others.push_back(start_thread([this, index] { states_[index].result = run_thread(index); }));
    }
    states_.front().result = run_thread(0);
    others.clear();
    for (const ThreadState& state : states_) RETURN_IF_ERROR(state.result);
    return {};
  }

 private:
  struct ThreadState {
    Runtime* runtime = nullptr;
    Event should_stop;
    Result<> result;
  };

  Result<> run_thread(size_t index) {
    const auto runtime = create_runtime(config_, threads_.get_settings(index).name, options_);
    if (!runtime) {
      threads_.join(index, nullptr, nullptr);
      return std::unexpected(runtime.error());
    }
    (*runtime)->set_copy_thread_count(config_.gateway_copy_thread_count);
    (*runtime)->set_bulk_nice_increment(kGatewayBulkNiceIncrement);
    (*runtime)->set_max_extra_poll_count(config_.gateway_extra_poll_count);
    Gateway gateway(**runtime, threads_.get_settings(index));
    states_[index].runtime = runtime->get();
    if (!threads_.join(index, runtime->get(), &gateway)) return {};
    use_small_pages_for_new_threads();
    TaskScope signal_scope(**runtime);
    if (index == 0) signal_scope.spawn(forward_signals(**runtime));
    if (index == 0) {
      signal_scope.spawn(watch_key_file(**runtime, config_, threads_.get_settings(0).data_key_store,
                                        [this] { return reload_certificates(); }));
    }
    TaskScope vhost_scope(**runtime);
    vhost_scope.spawn(threads_.serve_thread(index, options_.vhost_directory, options_.state_directory));
    const auto shut_down = [&] {
      vhost_scope.cancel_all();
      return gateway.shut_down();
    };
    const ScopeExit stop_others([this] { stop_threads(); });
    const auto wait_for_stop = [&]() -> Task<> { co_await states_[index].should_stop.wait(); };
    return (*runtime)->run_until_complete(supervise_role(**runtime, gateway.run(), wait_for_stop(), shut_down,
                                                         /*notifies_systemd=*/index == 0));
  }

  Result<> reload_certificates() {
    std::optional<TlsContext> shared_context = threads_.get_settings(0).nbd.tls_context;
    if (!shared_context) return {};
    ASSIGN_OR_RETURN(const TlsContext context, create_nbd_tls_context(config_, options_));
    shared_context->replace_with(context);
    return {};
  }

  Task<> forward_signals(LinuxRuntime& runtime) {
    const auto log_other_threads = [this] {
      for (size_t index = 1; index < states_.size(); ++index) {
        threads_.post(index, [this, index] { log_event_counts(*states_[index].runtime); });
      }
    };
    co_await wait_for_termination(runtime, log_other_threads,
                                  [&] { return reload_gateway(runtime, threads_, executable_path_); });
    stop_threads();
  }

  void stop_threads() {
    for (size_t index = 0; index < states_.size(); ++index) {
      threads_.post(index, [this, index] { states_[index].should_stop.set(); });
    }
  }

  const Config& config_;
  const RoleOptions& options_;
  std::string executable_path_;
  std::vector<ThreadState> states_;  // Each is used only by its thread until that has ended.
  GatewayThreads threads_;
};

// A controller that starts reads the whole state, which then needs no link.
std::vector<std::string> prefer_host(std::vector<std::string> endpoints, const std::string& address) {
  const Result<Address> own = parse_address(address);
  std::ranges::stable_partition(endpoints, [&](const std::string& url) {
    const Result<Address> endpoint = parse_http_endpoint(url);
    return own && endpoint && endpoint->host == own->host;
  });
  return endpoints;
}

}  // namespace

Result<> run_node(const Config& config, const RoleOptions& options) {
  ASSIGN_OR_RETURN(NodeSettings settings, complete_settings(config.node, config, options));
  settings.disk_paths = options.disk_paths;
  settings.rack = trim_label(options.rack);
  if (!options.runtime_directory.empty()) {
    ASSIGN_OR_RETURN(settings.disk.registration_cache, open_registration_cache(options.runtime_directory));
  }
  if (!options.emulation_file.empty()) settings.max_standby_connections /= config.local.machine_count;
  const uint32_t process_count = options.emulation_file.empty() ? 1 : config.local.machine_count;
  choose_thread_counts(settings, count_usable_cores(), process_count);
  reserve_buffer_pool(kNodePoolBytes, std::min(options.disk_paths.size() * kResidentPoolBytesPerDisk,
                                               kMaxResidentPoolBytesPerHost / process_count));
  settings.force_format = options.force_format;
  ASSIGN_OR_RETURN(const auto runtime, create_runtime<EmulatedRuntime>(config, settings.name, options));
  delay_page_release();
  is_block_cache_enabled = true;
  runtime->enable_device_helpers();
  ASSIGN_OR_RETURN(const Address address, parse_address(options.listen_address));
  runtime->enable_idle_bulk_priority(address.port);  // It differs between the nodes of one host.
  TaskScope key_watch(*runtime);
  key_watch.spawn(watch_key_file(*runtime, config, settings.data_key_store));
  Node node(*runtime, std::move(settings));
  TaskScope heap_collection(*runtime);
  heap_collection.spawn(collect_worker_heaps(*runtime));
  heap_collection.spawn(shrink_buffer_pool(*runtime));
  IterationProfile profile;
  if (options.profiles_iterations) runtime->set_iteration_observer([&] { profile.record_iteration(); });
  const auto log_more = [&] {
    runtime->get_logger().info("activity {}", node.describe_activity());
    if (options.profiles_iterations) runtime->get_logger().info("iteration_profile {}", profile.take_summary());
  };
  return runtime->run_until_complete(supervise_role(*runtime, node.run(), wait_for_termination(*runtime, log_more)));
}

Result<> run_gateway(const Config& config, const RoleOptions& options) {
  block_signals({SIGHUP});
  if (config.key_ring == nullptr) return config.key_status;
  ASSIGN_OR_RETURN(GatewaySettings settings, complete_settings(config.gateway, config, options));
  if (settings.name.contains('/')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--name {} contains '/', which is reserved for the gateway's threads", settings.name);
  }
  settings.chunk_client.benchmark_disks = options.benchmark_disks;
  RETURN_IF_ERROR(divide_gateway_memory(config, settings));
  if (settings.bulk_thread_count == 0) {
    settings.bulk_thread_count =
        std::clamp(count_usable_cores() / 2 / config.gateway_thread_count, 1U, kMaxDefaultGatewayBulkThreadCount);
  }
  settings.nbd.admission.release_free_pages = release_free_pages;
  settings.has_client_processes = true;
  settings.cluster_identity = std::make_shared<ClusterIdentity>();
  if (!options.state_directory.empty()) RETURN_IF_ERROR(open_gateway_state(options.state_directory, settings));
  RETURN_IF_ERROR(configure_nbd(settings, config, options));
  if (!options.nvme_listen_address.empty()) RETURN_IF_ERROR(check_cluster_key(config, "--nvme-listen"));
  RETURN_IF_ERROR(configure_nvme(settings.nvme, options));
  if (!options.vhost_directory.empty()) {
    RETURN_IF_ERROR(vhost::SocketDirectory::create_directory(options.vhost_directory));
    if (!options.state_directory.empty())
      RETURN_IF_ERROR(restore_vhost_registrations(options.state_directory, options.vhost_directory));
  }
  ASSIGN_OR_RETURN(std::vector<GatewaySettings> threads, split_gateway_settings(settings, config.gateway_thread_count));
  if (options.checked_cluster_version) {
    ASSIGN_OR_RETURN(const auto runtime, create_runtime(config, settings.name, options));
    return runtime->run_until_complete(check_reload(*runtime, settings, *options.checked_cluster_version));
  }
  ASSIGN_OR_RETURN(wire::ReloadState kept, load_reload_state(options.reload_state_descriptor));
  settings.cluster_identity->adopt_id(kept.cluster_id());
  delay_page_release();
  is_block_cache_enabled = true;
  reserve_huge_page_heap(config.gateway_thread_count * kGatewayThreadHeapBytes);
  GatewayProcess process(config, options, std::move(threads), kept);
  kept = {};
  return process.run();
}

Result<> run_controller(const Config& config, const RoleOptions& options) {
  if (config.etcd_endpoints.empty())
    return make_error(ErrorCode::kInvalidArgument, "cluster.etcd_endpoints is not set");
  ASSIGN_OR_RETURN(ControllerSettings settings, complete_settings(config.controller, config, options));
  settings.write_timeout = config.gateway.write_timeout;
  // Without this file, cluster.key would be the only way to the data key.
  if (settings.data_key_store == nullptr) {
    const Path path = config.directory / ("data-keys-" + absl::StrReplaceAll(settings.name, {{"/", "-"}}));
    ASSIGN_OR_RETURN(settings.data_key_store, open_data_key_file(path, config.cluster_key.get_keys()));
  }
  ASSIGN_OR_RETURN(const auto api_credentials, load_api_credentials(config, options.api_listen_address));
  ASSIGN_OR_RETURN(const auto etcd_credentials, load_etcd_client_credentials(config));
  ASSIGN_OR_RETURN(const auto runtime, create_runtime(config, settings.name, options));
  warn_about_plaintext_etcd(*runtime, config);
  delay_page_release();
  EtcdStore metadata(*runtime, {.endpoints = prefer_host(config.etcd_endpoints, settings.advertised_address),
                                .tls_credentials = etcd_credentials});
  settings.cluster_identity = std::make_shared<ClusterIdentity>();
  ApiServer api(*runtime, config.cluster_key, config.controller_addresses, settings.cluster_identity);
  const auto reload_certificates = [&]() -> Result<> {
    ASSIGN_OR_RETURN(const auto client_credentials, load_etcd_client_credentials(config));
    metadata.set_credentials(client_credentials);
    ASSIGN_OR_RETURN(const auto server_credentials, load_api_credentials(config, options.api_listen_address));
    return server_credentials ? api.set_credentials(*server_credentials) : Result<>();
  };
  TaskScope key_watch(*runtime);
  key_watch.spawn(watch_key_file(*runtime, config, settings.data_key_store, reload_certificates));
  Controller controller(*runtime, metadata, std::move(settings));  // Its threads also connect for the API server.
  RETURN_IF_ERROR(api.listen(options.api_listen_address, api_credentials));
  return runtime->run_until_complete(supervise_role(*runtime, controller.run(), wait_for_termination(*runtime)));
}

}  // namespace strew
