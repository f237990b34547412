#include "gateway/nvme/host_controller.h"

#include <algorithm>

namespace strew::nvme {
namespace {

constexpr Duration kTimerInterval = 500ms;
constexpr Duration kPathProbeInterval = 2s;
constexpr uint32_t kShutdownMask = 3 << 14;
constexpr uint32_t kMaxLogReadBytes = 64 * kKiB;

enum class Feature : uint8_t {
  kWriteCache = 0x06,
  kQueueCount = 0x07,
  kEventConfiguration = 0x0b,
  kKeepAliveTimer = 0x0f
};

// The result of a notice that the page has changed.
uint32_t make_notice(LogPage page, uint32_t notice_id) { return 2 | notice_id << 8 | std::to_underlying(page) << 16; }

}  // namespace

HostController::HostController(Runtime& runtime, std::unique_ptr<Subsystem> subsystem, uint16_t id, bool is_optimized,
                               Duration keep_alive_timeout)
    : runtime_(runtime),
      subsystem_(std::move(subsystem)),
      id_(id),
      is_optimized_(is_optimized),
      keep_alive_timeout_(keep_alive_timeout),
      announced_size_bytes_(subsystem_->get_size_bytes()),
      path_probe_(runtime),
      size_probe_(runtime) {}

// Time counts in intervals that this thread has run, so that its own pause expires no host.
Task<> HostController::run_timers() {
  Duration idle_time{};
  // With traffic-based keep-alive, a host may be silent for almost twice the timeout.
  while (keep_alive_timeout_ == Duration::zero() || idle_time <= 2 * keep_alive_timeout_) {
    co_await sleep_for(kTimerInterval);
    idle_time = std::exchange(has_recent_command_, false) ? Duration::zero() : idle_time + kTimerInterval;
    event_check_due_.notify_all();
  }
}

bool HostController::add_io_queue(uint16_t queue_id, Event& must_close) {
  Event*& entry = io_queues_.at(queue_id - 1);
  if (!is_enabled() || entry != nullptr) return false;
  entry = &must_close;
  return true;
}

void HostController::disable_controller() {
  configuration_ &= ~kEnableBit;
  for (Event* must_close : io_queues_) {
    if (must_close != nullptr) must_close->set();
  }
}

void HostController::suspend_path() {
  if (is_path_suspended() || subsystem_->get_identity().attachment.portals_size() < 2) return;
  runtime_.count_event("nvme.path_suspended");
  runtime_.get_logger().warn("nvme_path_suspended export={:?}", subsystem_->get_identity().export_name);
  path_probe_.spawn(probe_path());
}

Task<> HostController::probe_path() {
  ++path_change_count_;
  while (true) {
    co_await sleep_for(kPathProbeInterval);
    const Result<std::unique_ptr<Session>> session = co_await subsystem_->open_session();
    if (!session) continue;
    // The allocation needs the owner, the nodes' confirmation of it, and no client data, which may be lost.
    const auto allocation = co_await (*session)->get_allocation(0, kSectorBytes, 1);
    if (allocation || has_error(allocation, ErrorCode::kDataLoss)) break;
  }
  ++path_change_count_;
  runtime_.get_logger().info("nvme_path_resumed export={:?}", subsystem_->get_identity().export_name);
}

ControllerDescription HostController::describe_state() {
  const PathState usual_state = is_optimized_ ? PathState::kOptimized : PathState::kNonOptimized;
  return {subsystem_->get_identity(), id_, subsystem_->get_size_bytes(),
          is_path_suspended() ? PathState::kInaccessible : usual_state, path_change_count_};
}

Task<Reply> HostController::execute_command(Command command) {
  if (command.is_fabrics(FabricsType::kGetProperty)) co_return get_property(command);
  if (command.is_fabrics(FabricsType::kSetProperty)) co_return set_property(command);
  if (!is_enabled()) co_return {Status::kSequenceError};
  switch (AdminOpcode{command.opcode}) {
    case AdminOpcode::kGetLogPage:
      co_return read_log_page(command);
    case AdminOpcode::kIdentify:
      co_return co_await identify(command);
    case AdminOpcode::kAbort:
      co_return {.result = 1};  // The command was not aborted.
    case AdminOpcode::kSetFeatures:
      co_return access_feature(command, /*is_change=*/true);
    case AdminOpcode::kGetFeatures:
      co_return access_feature(command, /*is_change=*/false);
    case AdminOpcode::kRequestEvent:
      co_return co_await wait_for_event();
    case AdminOpcode::kKeepAlive:
      co_return {};
  }
  co_return {Status::kInvalidOpcode};
}

Reply HostController::get_property(const Command& command) const {
  if (command.dword11 > UINT8_MAX) return {Status::kInvalidField};
  switch (Property{static_cast<uint8_t>(command.dword11)}) {
    case Property::kCapabilities:
      // MQES, contiguous queues, a timeout of 15 s, and the NVM command set.
      return {.result = (kMaxQueueEntryCount - 1) | 1 << 16 | 30 << 24 | uint64_t{1} << 37};
    case Property::kVersion:
      return {.result = kVersion};
    case Property::kConfiguration:
      return {.result = configuration_};
    case Property::kStatus:
      // Ready, and the shutdown is complete. No write is cached.
      return {.result = (configuration_ & kEnableBit) | ((configuration_ & kShutdownMask) != 0 ? 2 << 2 : 0)};
  }
  return {Status::kInvalidField};
}

Reply HostController::set_property(const Command& command) {
  if (command.dword11 != std::to_underlying(Property::kConfiguration)) return {Status::kInvalidField};
  configuration_ = command.dword12;
  if (!is_enabled()) disable_controller();
  return {};
}

Reply HostController::access_feature(const Command& command, bool is_change) {
  switch (Feature{static_cast<uint8_t>(command.dword10)}) {
    case Feature::kWriteCache:
      return {};  // It stays off.
    case Feature::kQueueCount:
      return {.result = (kMaxIoQueueCount - 1) | (kMaxIoQueueCount - 1) << 16};
    case Feature::kEventConfiguration:
      if (is_change) event_configuration_ = command.dword11;
      return {.result = event_configuration_};
    case Feature::kKeepAliveTimer:
      if (is_change) keep_alive_timeout_ = std::chrono::milliseconds(command.dword11);
      return {.result = static_cast<uint64_t>(keep_alive_timeout_ / 1ms)};
  }
  return {Status::kInvalidField};
}

Reply HostController::read_log_page(const Command& command) {
  const uint64_t size_bytes = 4 * (uint64_t{command.dword10 >> 16 | command.dword11 << 16} + 1);
  if (size_bytes != command.data_bytes) return {Status::kInvalidDataLength};
  if (size_bytes > kMaxLogReadBytes || command.dword12 >= kPageBytes || command.dword13 != 0)
    return {Status::kInvalidField};
  Reply reply = make_log_page_reply(LogPage{static_cast<uint8_t>(command.dword10)}, describe_state());
  if (reply.data.empty()) return reply;
  const Buffer data = Buffer::allocate_zeroed(size_bytes);
  std::copy_n(reply.data.front().begin() + command.dword12,
              std::min<uint64_t>(size_bytes, kPageBytes - command.dword12), data.begin());
  return {.data = {data}};
}

Task<Reply> HostController::identify(Command command) {
  if (command.data_bytes != kPageBytes) co_return {Status::kInvalidDataLength};
  // The host applies this size to all paths, and another one may have reported a larger one. After a path error, Linux
  // keeps the size that it has.
  if (IdentifyStructure{static_cast<uint8_t>(command.dword10)} == IdentifyStructure::kNamespace) {
    if (!co_await subsystem_->refresh_size()) {
      runtime_.count_event("nvme.size_withheld");
      if (size_probe_.get_task_count() == 0) size_probe_.spawn(probe_size());
      co_return {Status::kPathError};
    }
  }
  co_return make_identify_reply(command, describe_state());
}

// Linux does not repeat a failed scan, and uses no path whose size is outdated. So it needs another notice.
Task<> HostController::probe_size() {
  co_await sleep_for(kPathProbeInterval);
  while (!co_await subsystem_->refresh_size()) co_await sleep_for(kPathProbeInterval);
  announced_size_bytes_ = 0;
}

Task<Reply> HostController::wait_for_event() {
  if (std::exchange(has_event_request_, true)) co_return {Status::kEventRequestLimitExceeded};
  std::optional<uint32_t> notice;
  while (!notice) {
    co_await event_check_due_.wait();
    const uint64_t size_bytes = subsystem_->get_size_bytes();
    if ((event_configuration_ & kResizeEventBit) != 0 &&
        std::exchange(announced_size_bytes_, size_bytes) != size_bytes) {
      runtime_.count_event("nvme.resize_announced");
      notice = make_notice(LogPage::kChangedNamespaces, 0);
    } else if ((event_configuration_ & kPathEventBit) != 0 &&
               std::exchange(announced_path_change_count_, path_change_count_) != path_change_count_) {
      notice = make_notice(LogPage::kPathState, 3);
    }
  }
  has_event_request_ = false;
  co_return {.result = *notice};
}

}  // namespace strew::nvme
