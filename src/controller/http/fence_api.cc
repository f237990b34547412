#include "controller/http/fence_api.h"

namespace strew::api {
namespace {

using Volume = VolumeCatalog::Volume;

wire::ForwardRequest make_fence_request(const wire::VolumeRecord& record) {
  wire::ForwardRequest request;
  request.set_volume(record.id());
  request.set_operation(wire::ForwardRequest::FENCE);
  request.set_fence_count(record.fence_count());
  request.set_deletion_fence_count(record.deletion_fence_count());
  request.set_epoch(record.epoch());
  return request;
}

Task<Result<>> fence_or_take_over(ControlState& state, JournalId id, std::string address,
                                  wire::ForwardRequest request) {
  const auto sent = co_await call_gateway(state, std::move(address), std::move(request));
  // An owner that reaches the nodes but no controller keeps its lease, and would serve the fenced clients indefinitely.
  // One that cannot write would never decide their last writes.
  const auto journal = state.journals.get_open_journal(std::to_underlying(id));
  if (!sent && journal && (!state.journals.is_gateway_up(**journal) || state.owner_monitor.is_replaceable(id))) {
    CO_RETURN_IF_ERROR(state.journals.start_takeover(id));
  }
  CO_RETURN_IF_ERROR(sent);
  co_return {};
}

// Every later owner reads the fence from the record, so only the present one has to confirm it.
Task<Result<>> fence_at_owner(ControlState& state, const Volume& volume) {
  const JournalId id{volume.get_record().journal()};
  if (id == JournalId{}) co_return {};
  state.owner_monitor.replace_stuck_recoverer(id);
  CO_ASSIGN_OR_RETURN(const std::string address, find_owner_address(state, volume));
  co_return co_await fence_or_take_over(state, id, address, make_fence_request(volume.get_record()));
}

// A later owner reads the deletion from the record, and a decided journal takes no write and confirms no read. A
// recoverer has the volume at the next epoch, so it applies the fence and returns kNotOwner without a write quorum.
Task<Result<>> fence_at_former_owner(ControlState& state, JournalId id, const wire::ForwardRequest& request) {
  const auto journal = state.journals.get_journals().find(id);
  if (journal == state.journals.get_journals().end() || journal->second.record.state() == wire::JOURNAL_DECIDED)
    co_return {};
  if (!journal->second.is_open()) co_return make_error(ErrorCode::kBusy, "it is being taken over");
  // A takeover of a gateway that is only cut off from the controllers would disconnect the clients of its other
  // volumes.
  const auto sent = co_await call_journal_gateway(state, journal->second, request);
  if (sent || has_error(sent, ErrorCode::kNotOwner)) co_return {};
  if (state.journals.get_open_journal(std::to_underlying(id)) && state.owner_monitor.is_replaceable(id)) {
    CO_RETURN_IF_ERROR(state.journals.start_takeover(id));
  }
  co_return std::unexpected(sent.error());
}

}  // namespace

Task<Result<>> confirm_fence(ControlState& state, VolumeId id) {
  CO_ASSIGN_OR_RETURN(const Volume* volume, find_volume_by_id(state, id));
  const TimePoint deadline = state.runtime.now() + kOwnerConfirmationTimeout;
  while (true) {
    const Result<> confirmed = co_await fence_at_owner(state, *volume);
    if (!confirmed) co_await sleep_for(kOwnerRetryDelay);
    CO_ASSIGN_OR_RETURN(volume, find_volume_by_id(state, id));
    if (confirmed) break;
    if (state.runtime.now() >= deadline) {
      co_return make_error(ErrorCode::kBusy, "volume {} has a new export name, but its old clients may still write: {}",
                           volume->get_record().name(), confirmed.error().message);
    }
  }
  // Closes idle connections on forwarding gateways. One that misses this closes them at their next request.
  co_await notify_forwarders(state, make_fence_request(volume->get_record()));
  co_return {};
}

Result<std::string> find_owner_address(const ControlState& state, const Volume& volume) {
  const JournalId id{volume.get_record().journal()};
  const JournalTable::Journal* journal = state.journals.find_serving_journal(id);
  if (journal != nullptr && journal->get_id() == id) return journal->record.address();
  return make_error(ErrorCode::kBusy, "it is being taken over");
}

Task<Result<>> fence_volume(ControlState& state, Command& command, Command::Step step) {
  for (const stored::CommandTarget& target : command.get_targets())
    CO_RETURN_IF_ERROR(find_volume_by_id(state, VolumeId{target.volume()}));
  const auto record_fences = [&]() -> Result<> {
    // A rollback changes no snapshot, so a backup may go on.
    for (const Volume* volume : command.list_volumes())
      state.catalog.fence_volume(*volume, /*ends_snapshot_exports=*/step == Command::Step::kMain);
    return {};
  };
  CO_RETURN_IF_ERROR(command.apply(record_fences, step));
  std::vector<Task<Result<>>> confirmations;
  for (const Volume* volume : command.list_volumes()) confirmations.push_back(confirm_fence(state, volume->get_id()));
  co_return get_first_error(co_await await_all(std::move(confirmations)));
}

Task<Result<>> fence_deleted_volume(ControlState& state, wire::VolumeRecord record) {
  wire::ForwardRequest request = make_fence_request(record);
  request.set_fence_count(record.fence_count() + 1);
  request.set_deletion_fence_count(request.fence_count());
  const JournalId recoverer = state.deletions.get_recoverer(VolumeId{record.id()});
  for (const TimePoint deadline = state.runtime.now() + kOwnerConfirmationTimeout;;
       co_await sleep_for(kOwnerRetryDelay)) {
    Result<> confirmed = co_await fence_at_former_owner(state, JournalId{record.journal()}, request);
    if (confirmed) confirmed = co_await fence_at_former_owner(state, recoverer, request);
    if (confirmed) break;
    if (state.runtime.now() < deadline) continue;
    co_return make_error(ErrorCode::kBusy, "volume {} is deleted, but its gateway may still acknowledge writes: {}",
                         record.name(), confirmed.error().message);
  }
  state.deletions.confirm_deletion(record);
  co_await notify_forwarders(state, request);
  co_return {};
}

Task<> complete_deletions(ControlState& state) {
  for (;; co_await sleep_for(kOwnerConfirmationTimeout)) {
    std::vector<Task<Result<>>> fences;
    for (wire::VolumeRecord& record : state.deletions.list_unconfirmed_volumes())
      fences.push_back(fence_deleted_volume(state, std::move(record)));
    co_await await_all(std::move(fences));
  }
}

}  // namespace strew::api
