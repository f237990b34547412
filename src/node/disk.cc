#include "node/disk.h"

#include <algorithm>

#include "node/disk/registration_cache.h"

namespace strew {
namespace {

// A process that was just killed may still hold the device.
constexpr Duration kOpenGracePeriod = 1s;
constexpr Duration kFirstOpenRetryDelay = 100ms;
constexpr Duration kOpenRetryDelay = 2s;
constexpr Duration kClosePollInterval = 100ms;
// A registered disk that is open in another process updates its superblock within this many generation intervals.
constexpr int kObservedGenerationCount = 2;

}  // namespace

Disk::Stores::Stores(Disk& disk, std::unique_ptr<Device> device)
    : io(disk.runtime_, std::move(device), disk.settings_.scheduler, std::bind_front(&Disk::report_failure, &disk),
         disk.maintenance_lock_),
      superblock(io),
      catalog(io, superblock, disk.settings_),
      fragments(io, catalog, disk.settings_),
      lanes(io, catalog, disk.settings_) {}

Disk::Disk(Runtime& runtime, std::string path, const DiskSettings& settings, ForeignDataPolicy foreign_data_policy,
           std::function<void(Disk&)> on_change, std::shared_ptr<Semaphore> maintenance_lock,
           AdmissionCheck check_admission)
    : runtime_(runtime),
      path_(std::move(path)),
      settings_(settings),
      foreign_data_policy_(foreign_data_policy),
      on_change_(std::move(on_change)),
      maintenance_lock_(std::move(maintenance_lock)),
      check_admission_(std::move(check_admission)),
      scope_(runtime) {}

// Nothing refers to the stores of a disk without an identity, so they can be replaced.
Task<> Disk::run(size_t disk_index) {
  while (true) {
    std::unique_ptr<Device> device = co_await open_device();
    if (!stores_) clear_failure();
    is_admitted_ = false;
    stores_.emplace(*this, std::move(device));
    Result<> result = co_await identify_device();
    if (result) result = co_await open_stores(disk_index);
    if (result) result = co_await monitor_device();
    stores_->io.fail(result.error());
    co_await stores_->io.close();
    if (has_identity_ || !has_device_error_) co_return;
    co_await sleep_for(kReopenInterval);
  }
}

Task<std::unique_ptr<Device>> Disk::open_device() {
  const TimePoint report_time = runtime_.now() + kOpenGracePeriod;
  while (true) {
    Result<std::unique_ptr<Device>> device = co_await runtime_.open_device(path_);
    if (device) co_return std::move(*device);
    if (failure_.empty() && runtime_.now() >= report_time) report_failure(device.error());
    co_await sleep_for(failure_.empty() ? kFirstOpenRetryDelay : kOpenRetryDelay);
  }
}

Task<Result<>> Disk::identify_device() {
  CO_ASSIGN_OR_RETURN(const bool has_superblock, co_await stores_->superblock.load());
  if (!has_superblock) CO_RETURN_IF_ERROR(co_await format_device());
  CO_ASSIGN_OR_RETURN(Admission admission, check_admission_(*this, stores_->superblock.get()));
  is_admitted_ = true;
  node_hash_ = admission.node_hash;
  clear_failure();
  for (const Disk* predecessor : admission.predecessors) {
    reopen_count_ = std::max(reopen_count_, predecessor->reopen_count_ + 1);
  }
  CO_RETURN_IF_ERROR(co_await wait_for_exclusive_use(std::move(admission)));
  has_identity_ = true;
  start_generation_ = stores_->superblock.get().generation;
  if (stores_->superblock.get().is_erased == 0) co_return {};
  co_return make_error(ErrorCode::kConflict,
                       "the disk was removed and erased: delete its --disk argument, or write zeros to its first 128 "
                       "KiB to use it again");
}

Task<Result<>> Disk::format_device() {
  // An operator may be erasing a failed device.
  if (!failure_.empty()) {
    co_return make_error(ErrorCode::kConflict,
                         "the device works again, but has no superblock; to use it, run `strew disk add`");
  }
  Result<> formatted = co_await stores_->superblock.format(foreign_data_policy_ == ForeignDataPolicy::kFormat);
  if (has_error(formatted, ErrorCode::kConflict) && foreign_data_policy_ == ForeignDataPolicy::kSuggestForce) {
    formatted.error().message += ", or start the node with --force";
  }
  co_return formatted;
}

// A device's lock covers neither a second path to the same storage nor another machine.
Task<Result<>> Disk::wait_for_exclusive_use(Admission admission) {
  const Superblock& superblock = stores_->superblock.get();
  while (!has_io_failed() && std::ranges::any_of(admission.predecessors, &Disk::has_open_device)) {
    co_await sleep_for(kClosePollInterval);
  }
  if (!admission.predecessors.empty()) CO_RETURN_IF_ERROR(co_await stores_->superblock.reload());
  // An update that failed may have been written.
  const auto is_last_writer = [&](const Disk* predecessor) {
    const Superblock* known = predecessor->find_admitted_superblock();
    return predecessor->is_registered_ && superblock.update_count <= known->update_count + 1;
  };
  const bool was_registered = std::ranges::any_of(admission.predecessors, &Disk::is_registered_);
  const bool may_be_in_use = has_other_node_hash() || ((admission.is_new_device || was_registered) &&
                                                       std::ranges::none_of(admission.predecessors, is_last_writer));
  CO_RETURN_IF_ERROR(stores_->io.get_status());
  if (superblock.disk_id == DiskId{} || !may_be_in_use) co_return {};
  co_return co_await observe_superblock();
}

bool Disk::has_other_node_hash() const {
  const uint64_t node_hash = stores_->superblock.get().node_hash;
  return node_hash != 0 && node_hash != node_hash_;
}

// Heartbeats name the disk meanwhile, so that the leader recognizes a renamed machine and a concurrent opening.
Task<Result<>> Disk::observe_superblock() {
  const Superblock& superblock = stores_->superblock.get();
  const uint64_t update_count = superblock.update_count;
  has_identity_ = true;
  start_generation_ = superblock.generation;
  co_await sleep_for(kObservedGenerationCount * settings_.generation_interval);
  CO_RETURN_IF_ERROR(co_await stores_->superblock.reload());
  CO_RETURN_IF_ERROR(stores_->io.get_status());
  if (superblock.update_count <= update_count && !is_contested_) co_return {};
  has_identity_ = false;
  co_return make_error(ErrorCode::kConflict, "disk {} is in use: {}", superblock.disk_id,
                       is_contested_ ? "another machine is opening it" : "another process updates its superblock");
}

Task<Result<>> Disk::open_stores(size_t disk_index) {
  const TimePoint start_time = runtime_.now();
  CO_RETURN_IF_ERROR(co_await stores_->superblock.repair_copies());
  // From now on the former node observes the disk before it writes.
  if (has_other_node_hash()) {
    CO_RETURN_IF_ERROR(
        co_await stores_->superblock.update([this](Superblock& superblock) { superblock.node_hash = node_hash_; }));
  }
  CO_RETURN_IF_ERROR(co_await stores_->catalog.open(disk_index));
  CO_RETURN_IF_ERROR(co_await stores_->control_log.open());
  CO_RETURN_IF_ERROR(co_await stores_->lanes.open(path_, stores_->superblock.get().uuid));
  stores_->plaintext_eraser.start();
  is_open_ = true;
  runtime_.get_logger().info(
      "disk_opened path={} id={} fragments={} seconds={:.3f}", path_, stores_->superblock.get().disk_id,
      stores_->catalog.get_state().fragments.get_fragment_count(), to_seconds(runtime_.now() - start_time));
  on_change_(*this);
  co_return {};
}

// Returns only when the disk has failed.
Task<Result<>> Disk::monitor_device() {
  TimePoint next_generation_time = kNoDeadline;
  TimePoint update_start_time{};
  while (true) {
    if (!has_unstored_assignment()) co_await assignment_changed_.wait(runtime_.now() + settings_.probe_interval);
    CO_RETURN_IF_ERROR(co_await stores_->io.check_presence());
    CO_RETURN_IF_ERROR(co_await stores_->catalog.grow_data_area());
    // The controller takes a new generation as progress, so an operation that has outlasted the previous one stops it.
    const bool is_generation_due =
        runtime_.now() >= next_generation_time && !get_scheduler().has_overdue_operation(update_start_time);
    const bool must_update = has_unstored_assignment() || is_generation_due;
    const bool is_idle = runtime_.now() - stores_->io.get_last_success_time() > settings_.probe_interval / 2;
    // An update would hide that the disk was erased or replaced under this process, so it reads first.
    if (must_update || is_idle) CO_RETURN_IF_ERROR(co_await stores_->superblock.verify());
    if (!must_update) continue;
    update_start_time = runtime_.now();
    CO_RETURN_IF_ERROR(co_await advance_generation());
    next_generation_time = runtime_.now() + settings_.generation_interval;
  }
}

bool Disk::has_unstored_assignment() const {
  const Superblock& superblock = stores_->superblock.get();
  return assignment_.disk_id != DiskId{} &&
         (!is_registered_ || assignment_.disk_id != superblock.disk_id ||
          assignment_.incarnation > superblock.incarnation || assignment_.min_generation > superblock.generation ||
          assignment_.cluster_version > superblock.cluster_version);
}

Task<Result<>> Disk::advance_generation() {
  const uint32_t previous_incarnation = stores_->superblock.get().incarnation;
  CO_RETURN_IF_ERROR(co_await stores_->superblock.update([this](Superblock& superblock) {
    superblock.cluster_id_size = assignment_.cluster_id.size();
    std::ranges::copy(to_bytes(assignment_.cluster_id), superblock.cluster_id.begin());
    superblock.disk_id = assignment_.disk_id;
    superblock.node_hash = node_hash_;
    superblock.incarnation = std::max(superblock.incarnation, assignment_.incarnation);
    superblock.generation = std::max(superblock.generation, assignment_.min_generation) + 1;
    superblock.control_version = std::max(superblock.control_version, assignment_.control_version);
    superblock.cluster_version = std::max<uint64_t>(superblock.cluster_version, assignment_.cluster_version);
    stores_->catalog.record_log_length(superblock);
  }));
  if (const uint32_t incarnation = stores_->superblock.get().incarnation; incarnation != previous_incarnation) {
    runtime_.count_event("disk.rolled_back");
    runtime_.get_logger().warn("disk_rolled_back path={} incarnation={}", path_, incarnation);
  }
  if (!is_registered_) CO_RETURN_IF_ERROR(cache_registration());
  publish_writable_identity();
  if (!std::exchange(is_registered_, true)) on_change_(*this);
  co_return {};
}

void Disk::publish_writable_identity() {
  const Superblock& superblock = stores_->superblock.get();
  writable_identity_ = Identity{superblock.disk_id, superblock.incarnation};
}

Result<> Disk::cache_registration() {
  if (settings_.registration_cache == nullptr) return {};
  const Superblock& superblock = stores_->superblock.get();
  wire::NodeHeartbeatResponse registration;
  registration.set_machine(std::to_underlying(get_machine()));
  registration.add_disks()->set_min_generation(assignment_.min_generation);
  registration.mutable_disks(0)->set_incarnation(superblock.incarnation);
  stores_->lanes.save_fences(registration);
  std::string entry = registration.SerializeAsString();
  if (entry == cached_registration_) return {};
  RETURN_IF_ERROR(settings_.registration_cache->store_entry(superblock.uuid, entry));
  cached_registration_ = std::move(entry);
  return {};
}

// The generation does not advance, so a controller still detects a rollback when the disk registers.
void Disk::resume_cached_registration() {
  if (settings_.registration_cache == nullptr || !check_open() || is_resumed_ || assignment_.disk_id != DiskId{})
    return;
  const Superblock& superblock = stores_->superblock.get();
  wire::NodeHeartbeatResponse registration;
  if (!registration.ParseFromString(settings_.registration_cache->load_entry(superblock.uuid)) ||
      registration.disks_size() != 1 || registration.disks(0).incarnation() != superblock.incarnation ||
      registration.disks(0).min_generation() > superblock.generation) {
    return;
  }
  stores_->lanes.restore_fences(registration);
  machine_ = MachineId{registration.machine()};
  publish_writable_identity();
  is_resumed_ = true;
  runtime_.count_event("disk.registration_resumed");
  runtime_.get_logger().info("disk_registration_resumed path={} id={}", path_, superblock.disk_id);
}

void Disk::report_failure(const Error& error) {
  has_device_error_ = error.code == ErrorCode::kIo;
  if (std::exchange(failure_, error.message) == error.message) return;
  runtime_.count_event("disk.failed");
  runtime_.get_logger().error("disk_failed path={} cause={:?}", path_, failure_);
  on_change_(*this);
}

void Disk::clear_failure() {
  failure_.clear();
  has_device_error_ = false;
}

void Disk::refuse(const std::string& reason) {
  has_identity_ = has_device_error_ = false;
  stores_->io.fail({ErrorCode::kConflict, reason});
}

void Disk::retire() {
  if (stores_) refuse("the disk was removed or replaced");
  if (!has_open_device()) scope_.cancel_all();
}

Result<> Disk::check_open() const {
  if (!failure_.empty()) return make_error(ErrorCode::kIo, "disk {} has failed: {}", path_, failure_);
  if (!is_open_) return make_error(ErrorCode::kUnavailable, "disk {} is being opened", path_);
  return {};
}

Result<> Disk::check_registered() const {
  RETURN_IF_ERROR(check_open());
  if (!is_registered_) {
    return make_error(ErrorCode::kUnavailable, "disk {} has not registered since it was opened", path_);
  }
  return {};
}

void Disk::fill_heartbeat(wire::NodeHeartbeatRequest::Disk& report) {
  report.set_path(path_);
  report.set_failure(failure_);
  report.set_reopen_count(reopen_count_);
  report.set_is_absent(!stores_ && !failure_.empty());
  const Superblock* superblock = find_superblock();
  if (superblock == nullptr) return;
  if (is_opening()) {
    report.set_loading_uuid(std::string(to_string_view(superblock->uuid)));
    report.set_is_slow(get_scheduler().is_hung());
    return;
  }
  report.set_uuid(std::string(to_string_view(superblock->uuid)));
  report.set_id(std::to_underlying(superblock->disk_id));
  report.set_capacity_bytes(superblock->get_areas().data.sector_count * kSectorBytes);
  if (!is_registered_) report.set_start_generation(start_generation_);
  report.set_generation(superblock->generation);
  report.set_incarnation(superblock->incarnation);
  report.set_key_retirement_id(superblock->key_retirement_id);
  if (!is_open_) return;
  report.set_used_bytes(stores_->fragments.get_used_bytes());
  report.set_plaintext_bytes(stores_->catalog.get_plaintext_bytes());
  report.set_has_plaintext_fragments(stores_->catalog.get_state().fragments.get_plaintext_sector_count() > 0);
  report.set_control_log_bytes(stores_->control_log.get_used_bytes());
  report.set_is_slow(get_scheduler().is_slow());
  *report.mutable_read_timing() = get_scheduler().get_timer(Operation::kRead).take_timing();
  *report.mutable_write_timing() = get_scheduler().get_timer(Operation::kWrite).take_timing();
  report.set_is_out_of_space(stores_->io.is_out_of_space());
  report.set_checksum_error_count(stores_->fragments.get_checksum_error_count());
  report.set_corrupt_slice_count(stores_->lanes.get_corrupt_slice_count());
  report.set_repair_read_bytes(stores_->fragments.get_repair_read_bytes());
  report.set_repair_written_bytes(stores_->fragments.get_repair_written_bytes());
}

void Disk::apply_heartbeat_reply(const wire::NodeHeartbeatResponse& reply,
                                 const wire::NodeHeartbeatResponse::Disk& entry) {
  if (!check_open()) return;
  machine_ = MachineId{reply.machine()};
  assignment_ = {.cluster_id = reply.cluster_id(),
                 .disk_id = DiskId{entry.id()},
                 .incarnation = std::max(assignment_.incarnation, entry.incarnation()),
                 .min_generation = std::max(assignment_.min_generation, entry.min_generation()),
                 .control_version = std::max(assignment_.control_version, reply.control_version()),
                 .cluster_version = std::max(assignment_.cluster_version, reply.active_cluster_version())};
  stores_->lanes.apply_heartbeat_reply(reply, entry);
  if (reply.are_journals_encrypted()) stores_->plaintext_eraser.record_encrypted_journals();
  if (is_registered_) stores_->plaintext_eraser.request_key_erasure(reply.key_retirement_id());
  if (has_unstored_assignment()) assignment_changed_.notify_all();
}

}  // namespace strew
