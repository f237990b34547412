#include "controller/http/volume_capture.h"

#include "base/scope_exit.h"
#include "controller/http/fence_api.h"
#include "controller/http/gateway_calls.h"
#include "protocol/gateway_methods.h"

namespace strew::api {
namespace {

constexpr Duration kPreparationTimeout = 3s;
constexpr Duration kCaptureTimeout = 10s;

struct CapturedVolume {
  VolumeId id{};
  uint32_t epoch = 0;
  std::string owner_address;  // Empty for a detached volume.
  std::string error_prefix;   // Names the volume, if it is one of several.
  uint64_t hold_id = 0;
  stored::Snapshot snapshot;
};

template <typename T>
Result<T> prefix_error(Result<T> result, const CapturedVolume& volume) {
  if (!result) result.error().message.insert(0, volume.error_prefix);
  return result;
}

Result<> locate_for_capture(ControlState& state, const VolumeCatalog::Volume& volume, CapturedVolume& captured) {
  const wire::VolumeRecord& record = volume.get_record();
  captured.epoch = record.epoch();
  captured.snapshot.set_size_bytes(record.size_bytes());
  if (record.journal() != 0) {
    ASSIGN_OR_RETURN(captured.owner_address, find_owner_address(state, volume));
    RETURN_IF_ERROR(check_gateway_address(captured.owner_address));
    if (state.snapshots.is_capturing(captured.id))
      return make_error(ErrorCode::kBusy, "another snapshot is being taken");
  } else if (record.loss().has_undecided()) {
    // Only an owner can tell whether the root still has undecided blocks, and resolve them.
    state.catalog.get_detached_volumes().skip_delay(captured.id, state.runtime.now());
    return make_error(ErrorCode::kBusy, "it has undecided blocks: see `strew status`");
  }
  return {};
}

Task<Result<>> send_hold_step(ControlState& state, CapturedVolume& volume, wire::HoldWritesRequest::Step step) {
  wire::HoldWritesRequest request;
  request.set_volume(std::to_underlying(volume.id));
  request.set_epoch(volume.epoch);
  request.set_step(step);
  request.set_hold_id(volume.hold_id);
  const Duration timeout = step == wire::HoldWritesRequest::PREPARE ? kPreparationTimeout : kMaxWriteHoldDuration;
  const auto reply = co_await state.rpc.call(kHoldWrites, volume.owner_address, request, {.timeout = timeout});
  CO_RETURN_IF_ERROR(prefix_error(reply, volume));
  volume.hold_id = reply->body.hold_id();
  co_return {};
}

Task<Result<>> send_hold_steps(ControlState& state, const std::vector<CapturedVolume*>& volumes,
                               wire::HoldWritesRequest::Step step) {
  std::vector<Task<Result<>>> calls;
  calls.reserve(volumes.size());
  for (CapturedVolume* volume : volumes) calls.push_back(send_hold_step(state, *volume, step));
  co_return get_first_error(co_await await_all(std::move(calls)));
}

Task<Result<>> request_capture(ControlState& state, CapturedVolume& volume,
                               std::optional<uint64_t> known_content_version) {
  wire::CaptureSnapshotRequest request;
  request.set_volume(std::to_underlying(volume.id));
  request.set_epoch(volume.epoch);
  request.set_hold_id(volume.hold_id);
  if (known_content_version) request.set_known_content_version(*known_content_version);
  const auto reply =
      co_await state.rpc.call(kCaptureSnapshot, volume.owner_address, request, {.timeout = kCaptureTimeout});
  CO_RETURN_IF_ERROR(prefix_error(reply, volume));
  volume.snapshot.set_root(reply->body.root());
  volume.snapshot.set_live_bytes(reply->body.live_bytes());
  volume.snapshot.set_content_version(reply->body.content_version());
  co_return {};
}

Task<Result<>> request_captures(ControlState& state, const std::vector<CapturedVolume*>& volumes,
                                std::optional<uint64_t> known_content_version = std::nullopt) {
  std::vector<Task<Result<>>> calls;
  calls.reserve(volumes.size());
  for (CapturedVolume* volume : volumes) calls.push_back(request_capture(state, *volume, known_content_version));
  co_return get_first_error(co_await await_all(std::move(calls)));
}

// The preparation finds an owner that is down or slow before any write waits for it.
Task<Result<>> capture_under_holds(ControlState& state, const std::vector<CapturedVolume*>& volumes) {
  CO_RETURN_IF_ERROR(co_await send_hold_steps(state, volumes, wire::HoldWritesRequest::PREPARE));
  Result<> result = co_await send_hold_steps(state, volumes, wire::HoldWritesRequest::HOLD);
  if (result) result = co_await request_captures(state, volumes);
  if (result) co_return result;
  state.runtime.count_event("snapshot.group_attempt_failed");
  (void)co_await send_hold_steps(state, volumes, wire::HoldWritesRequest::RELEASE);
  // The clients get at least half of the time, however often the attempts fail.
  co_await sleep_for(kMaxWriteHoldDuration);
  co_return result;
}

Result<> complete_capture(ControlState& state, CapturedVolume& captured) {
  const VolumeCatalog::Volume* volume = state.catalog.find_volume(captured.id);
  const bool is_attached = !captured.owner_address.empty();
  if (volume == nullptr || volume->get_record().epoch() != captured.epoch ||
      (is_attached && !find_owner_address(state, *volume))) {
    state.runtime.count_event("snapshot.capture_superseded");
    return make_error(ErrorCode::kBusy, "it has changed its owner");
  }
  // The root may be from before or after the resize, so neither size is known to match it.
  if (volume->get_record().size_bytes() != captured.snapshot.size_bytes())
    return make_error(ErrorCode::kBusy, "it was resized");
  if (is_attached) return {};
  STREW_CHECK(volume->get_record().journal() == 0);  // Otherwise the root lacks the journal's writes.
  // An empty string would hide the other snapshots' chunks from GC, sweep and verification after a rollback.
  const std::string& root = volume->get_record().root();
  captured.snapshot.set_root(root.empty() ? std::string(kEmptyRoot) : root);
  captured.snapshot.set_live_bytes(volume->durable.usage().live_bytes());
  state.runtime.count_event("snapshot.taken_while_detached");
  return {};
}

}  // namespace

Task<Result<std::vector<stored::Snapshot>>> capture_volumes(ControlState& state,
                                                            std::vector<const VolumeCatalog::Volume*> volumes,
                                                            std::optional<uint64_t> known_content_version) {
  std::vector<CapturedVolume> group(volumes.size());
  std::vector<CapturedVolume*> attached;
  for (size_t index = 0; index < volumes.size(); ++index) {
    CapturedVolume& captured = group[index];
    captured.id = volumes[index]->get_id();
    if (volumes.size() > 1) captured.error_prefix = fmt::format("volume {}: ", volumes[index]->get_record().name());
    CO_RETURN_IF_ERROR(prefix_error(locate_for_capture(state, *volumes[index], captured), captured));
    if (!captured.owner_address.empty()) attached.push_back(&captured);
  }
  for (const CapturedVolume* volume : attached) STREW_CHECK(state.snapshots.begin_capture(volume->id));
  const ScopeExit end_captures([&] {
    for (const CapturedVolume* volume : attached) state.snapshots.end_capture(volume->id);
  });
  if (attached.size() > 1) CO_RETURN_IF_ERROR(co_await capture_under_holds(state, attached));
  // The other volumes do not change, so the instant of this one serves for all.
  if (attached.size() == 1) CO_RETURN_IF_ERROR(co_await request_captures(state, attached, known_content_version));
  std::vector<stored::Snapshot> snapshots;
  for (CapturedVolume& captured : group) {
    CO_RETURN_IF_ERROR(prefix_error(complete_capture(state, captured), captured));
    snapshots.push_back(std::move(captured.snapshot));
  }
  co_return snapshots;
}

}  // namespace strew::api
