#include "controller/control_log/log_replicator.h"

#include "controller/control_log/record_stream.h"
#include "protocol/control_epoch.h"
#include "protocol/control_lineage.h"
#include "protocol/control_log.h"
#include "protocol/control_log_methods.h"

namespace strew {
namespace {

constexpr Duration kHolderTimeout = 5s;
constexpr Duration kReopenDelay = 100ms;
constexpr uint64_t kMinCompactedBytes = 256 * kKiB;

uint64_t get_compaction_threshold_bytes(const StateImage& image) {
  return 2 * image.get_size_bytes() + kMinCompactedBytes;
}

// The log at its threshold, the next checkpoint, and the changes that arrive meanwhile.
uint64_t get_log_reserve_bytes(const StateImage& image) {
  return round_up(get_compaction_threshold_bytes(image) + image.get_size_bytes() * 5 / 4 + kMinCompactedBytes,
                  kMinCompactedBytes);
}

// The first leader after a recovery replaces its writer, and tells the nodes of the new epoch.
bool is_unfinished_recovery(const wire::ControlWriter& writer, uint64_t leader_term) {
  const uint64_t epoch = get_control_epoch(leader_term);
  return get_control_epoch(writer.term()) > epoch && writer.max_fenced_term() != 0 &&
         get_control_epoch(writer.max_fenced_term()) <= epoch;
}

}  // namespace

LogReplicator::LogReplicator(Runtime& runtime, RpcClient& rpc, LeaderStore& store, const DiskRegistry& registry)
    : runtime_(runtime), rpc_(rpc), store_(store), registry_(registry) {
  writer_.set_term(store.get_term());
  writer_.set_id(runtime.generate_random());
}

void LogReplicator::set_targets(const std::set<std::string>& disks) {
  writer_.set_history_id(get_term_history(writer_.term(), read_lineage(store_.get_state().image)).id);
  std::erase_if(targets_, [&](const auto& entry) { return !disks.contains(entry.first); });
  for (const std::string& disk : disks) {
    const auto [entry, is_new] = targets_.try_emplace(disk, runtime_);
    if (is_new) entry->second.scope.spawn(run_target(disk, entry->second));
  }
}

void LogReplicator::record_disk_addresses(const wire::NodeHeartbeatRequest& request) {
  for (const DiskRegistry::DiskReport& report : request.disks()) {
    const auto entry = targets_.find(report.uuid());
    if (entry == targets_.end() || !report.failure().empty()) continue;
    Target& target = entry->second;
    target.reported_address = request.address();
    if (target.address == request.address()) continue;
    target.scope.cancel_all();
    target.scope.spawn(run_target(entry->first, target));
  }
}

const LogReplicator::Progress* LogReplicator::find_progress(const std::string& disk) const {
  const auto found = targets_.find(disk);
  return found == targets_.end() ? nullptr : &found->second.progress;
}

bool LogReplicator::has_copy(const std::string& disk) const {
  const Progress* progress = find_progress(disk);
  return progress != nullptr && progress->copied_version != 0;
}

bool LogReplicator::is_quorum_appending() const {
  const auto count_holder = [&](const std::string& disk) {
    const Progress* progress = find_progress(disk);
    return progress != nullptr && progress->is_appending ? 1 : 0;
  };
  return get_write_quorum_value(store_.get_holders(), count_holder) != 0;
}

Task<Result<>> LogReplicator::drop_copy(std::string address, std::string disk) {
  wire::DropControlLogRequest request;
  request.set_disk(std::move(disk));
  *request.mutable_writer() = writer_;
  *request.mutable_max_position() = store_.get_position();
  CO_RETURN_IF_ERROR(co_await rpc_.call(kDropControlLog, address, request, {.timeout = kHolderTimeout}));
  co_return {};
}

Task<> LogReplicator::run_target(std::string disk, Target& target) {
  Progress& progress = target.progress;
  const auto forget_session = [&] {
    progress.copied_version = 0;
    progress.is_appending = false;
  };
  for (forget_session(); store_.check_current();) {
    target.address = target.reported_address.empty() ? find_recorded_address(disk) : target.reported_address;
    const std::string address = target.address;
    const Error error = (co_await run_session(address, disk, progress)).error();
    forget_session();
    progress.failure = error.message;
    if (!progress.failing_since) progress.failing_since = runtime_.now();
    progress_changed_.notify_all();
    // A log that cannot hold a second checkpoint starts again, provided that a write quorum remains.
    const auto count_copy = [&](const std::string& holder) { return has_copy(holder) ? 1 : 0; };
    if (error.code == ErrorCode::kNoSpace && get_write_quorum_value(store_.get_holders(), count_copy) != 0) {
      runtime_.count_event("control_log.no_space");
      (void)co_await drop_copy(address, disk);
    }
    co_await sleep_for(kReopenDelay);
  }
}

std::string LogReplicator::find_recorded_address(const std::string& disk) const {
  const DiskRegistry::Disk* record = registry_.find_disk(disk);
  return record == nullptr ? "" : registry_.get_machines().at(record->get_machine()).record.address();
}

Task<Result<wire::ControlLogStatus>> LogReplicator::open_session(const std::string& address, const std::string& disk,
                                                                 Progress& progress) {
  wire::OpenControlLogRequest request;
  request.set_disk(disk);
  *request.mutable_writer() = writer_;
  *request.mutable_max_position() = store_.get_position();
  if (const DiskRegistry::Disk* registered = registry_.find_disk(disk)) {
    const std::string& path = registered->record.path();
    const stored::Machine& machine = registry_.get_machines().at(registered->get_machine()).record;
    if (std::ranges::count(machine.added_devices(), path, &wire::AddedDevice::path) != 0)
      request.set_added_device_path(path);
  }
  // This term began after the recovery's first pass, and a read quorum has accepted it. The fence, which is conditional
  // on the writers of that pass, can therefore reach no quorum.
  if (progress.recovery_fence && store_.get_position().term() == writer_.term() &&
      store_.record_recovery_fence(*progress.recovery_fence)) {
    *request.mutable_abandoned_writer() = *progress.recovery_fence;
  }
  const auto reply = co_await rpc_.call(kOpenControlLog, address, request, {.timeout = kHolderTimeout});
  if (has_error(reply, ErrorCode::kNotFound)) progress.answer = std::max(progress.answer, Answer::kNoCopy);
  if (!reply) co_return std::unexpected(reply.error());
  const wire::ControlLogStatus& status = reply->body;
  const bool has_recovery_fence = is_unfinished_recovery(status.writer(), writer_.term());
  progress.recovery_fence = has_recovery_fence ? std::optional(status.writer()) : std::nullopt;
  if (is_before(store_.get_position(), status.position()) || status.node_version() > store_.get_control_version() ||
      (!has_recovery_fence && get_control_epoch(status.writer().term()) > get_control_epoch(writer_.term()))) {
    store_.declare_outdated(
        fmt::format("the node at {} has seen term {} and control version {}, but etcd has {} and {}", address,
                    status.writer().term(), std::max(status.position().version(), status.node_version()),
                    writer_.term(), store_.get_control_version()));
  }
  CO_RETURN_IF_ERROR(store_.check_current());
  if (has_recovery_fence) {
    check_recovery_fences(status.writer());
    co_return make_error(ErrorCode::kFenced, "an unfinished recovery has fenced the disk");
  }
  if (status.session() == 0) {
    // Either a later leader exists, or etcd has lost only elections.
    store_.skip_terms(status.writer().term());
    co_return make_error(ErrorCode::kFenced, "the disk has a writer of term {}", status.writer().term());
  }
  progress.answer = std::max(progress.answer, status.has_position() ? Answer::kNotAhead : Answer::kNoCopy);
  progress_changed_.notify_all();
  co_return status;
}

void LogReplicator::check_recovery_fences(const wire::ControlWriter& fence) {
  const auto is_unfenced = [&](const std::string& disk) {
    const Progress* progress = find_progress(disk);
    return progress == nullptr || !progress->recovery_fence;
  };
  if (is_read_quorum(store_.get_holders(), is_unfenced)) {
    store_.record_recovery_fence(fence);
  } else {
    store_.declare_outdated(
        fmt::format("a recovery has fenced the holders for epoch {}", get_control_epoch(fence.term())));
  }
}

Task<Result<>> LogReplicator::run_session(const std::string& address, const std::string& disk, Progress& progress) {
  CO_ASSIGN_OR_RETURN(const wire::ControlLogStatus status, co_await open_session(address, disk, progress));
  while (store_.get_position().term() != writer_.term()) co_await store_.get_copy_condition().wait();
  RecordStream stream(status);
  Semaphore::Permit compaction_slot;
  uint64_t log_retirement_id = status.key_retirement_id();
  for (uint64_t size_bytes = status.size_bytes();;) {
    CO_RETURN_IF_ERROR(store_.check_current());
    const StoredState& state = store_.get_state();
    const bool has_removed_wrapping = log_retirement_id != read_key_retirement_id(state.image);
    if (stream.is_idle() && (size_bytes > get_compaction_threshold_bytes(state.image) || has_removed_wrapping) &&
        compaction_slots_.get_available() > 0) {
      compaction_slot = co_await compaction_slots_.acquire();
      runtime_.count_event("control_log.compacted");
      stream.start_checkpoint();
    }
    const uint64_t round = store_.get_requested_round();
    const wire::ControlPosition position = store_.get_position();
    wire::AppendControlLogRequest request;
    request.set_disk(disk);
    request.set_session(status.session());
    if (std::optional<wire::ControlRecord> record = stream.make_record(state, position)) {
      *record->mutable_writer() = writer_;
      record->set_reserved_bytes(get_log_reserve_bytes(state.image));
      if (record->starts_checkpoint()) {
        log_retirement_id = read_key_retirement_id(state.image);
        record->set_key_retirement_id(log_retirement_id);
      }
      *request.mutable_record() = std::move(*record);
    }
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await rpc_.call(kAppendControlLog, address, request, {.timeout = kHolderTimeout}));
    size_bytes = reply.body.size_bytes();
    progress.is_appending = true;
    if (!request.has_record() || request.record().has_position()) {
      if (std::exchange(progress.copied_version, position.version()) == 0) progress_changed_.notify_all();
      progress.confirmed_round = round;
      progress.failing_since.reset();
      publish_quorum();
    }
    if (!stream.is_idle()) continue;
    compaction_slot = {};
    if (position.version() == store_.get_control_version() && round == store_.get_requested_round()) {
      co_await store_.get_copy_condition().wait(runtime_.now() + kSessionCheckInterval);
    }
  }
}

void LogReplicator::publish_quorum() {
  const auto get_quorum_value = [&](uint64_t Progress::* field) {
    return get_write_quorum_value(store_.get_holders(), [&](const std::string& disk) -> uint64_t {
      const Progress* progress = find_progress(disk);
      return progress == nullptr ? 0 : progress->*field;
    });
  };
  store_.record_copies(get_quorum_value(&Progress::copied_version), get_quorum_value(&Progress::confirmed_round));
}

}  // namespace strew
