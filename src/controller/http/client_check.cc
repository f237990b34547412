#include "controller/http/client_check.h"

#include <fmt/ranges.h>

#include "base/scope_exit.h"
#include "controller/http/client_reports.h"
#include "controller/http/gateway_calls.h"

namespace strew::api {
namespace {

using Volume = VolumeCatalog::Volume;

constexpr Duration kDisconnectTimeout = 1500ms;
constexpr Duration kDisconnectPollInterval = 20ms;
constexpr Duration kOwnerFlagTimeout = 500ms;

Result<> check_no_attached_hosts(const wire::VolumeRecord& record) {
  if (record.host_attachments().empty()) return {};
  return make_error(ErrorCode::kConflict, "volume {} is attached to host {}: use `strew volume detach`, or --force",
                    record.name(), record.host_attachments(0).host_nqn());
}

// During a takeover it asks the recoverer, which can raise the flag only after its adoption has advanced the epoch.
Task<Result<>> fetch_owner_flag(ControlState& state, const Volume& volume) {
  const VolumeId id = volume.get_id();
  const JournalId journal_id{volume.get_record().journal()};
  const uint32_t epoch = volume.get_record().epoch();
  if (journal_id == JournalId{}) co_return {};
  const JournalTable::Journal* journal = state.journals.find_serving_journal(journal_id);
  if (journal == nullptr) co_return make_error(ErrorCode::kBusy, "it is being taken over");
  wire::ForwardRequest request;
  request.set_volume(std::to_underlying(id));
  request.set_operation(wire::ForwardRequest::READ_CLIENT_FLAG);
  request.set_epoch(journal->get_id() == journal_id ? epoch : epoch + 1);
  request.set_term(state.store.get_term());
  CO_ASSIGN_OR_RETURN(const wire::ForwardResponse reply, co_await call_journal_gateway(state, *journal, request));
  CO_ASSIGN_OR_RETURN(const Volume* current, find_volume_by_id(state, id));
  if (reply.has_client_flag()) state.catalog.apply_client_flag(id, reply.client_flag());
  if (current->get_record().epoch() != epoch) co_return make_error(ErrorCode::kBusy, "it has changed its owner");
  co_return {};
}

}  // namespace

Result<> check_recorded_clients(const ControlState& state, const Volume& volume, IgnoredClients ignored) {
  RETURN_IF_ERROR(check_no_attached_hosts(volume.get_record()));
  const std::vector<std::string> clients = ClientCatalog::list_clients(volume, ignored.unreachable);
  if (clients.empty()) return state.unreported_gateways.check_clients_reported(volume);
  return make_error(ErrorCode::kConflict,
                    "volume {} has clients that have not closed their connections and may reconnect ({}): use --force "
                    "or `strew volume fence` to exclude them",
                    volume.get_record().name(), fmt::join(clients, ", "));
}

Task<Result<>> check_no_clients(const ControlState& state, VolumeId id, IgnoredClients ignored) {
  for (const TimePoint deadline = state.runtime.now() + kDisconnectTimeout;;
       co_await sleep_for(kDisconnectPollInterval)) {
    CO_ASSIGN_OR_RETURN(const Volume* volume, find_volume_by_id(state, id));
    CO_RETURN_IF_ERROR(check_no_attached_hosts(volume->get_record()));
    const ClientReports reports(state, id);
    const std::vector<std::string> gateways = ignored.fenced ? std::vector<std::string>() : reports.list_gateways(id);
    Result<> unused = check_recorded_clients(state, *volume, ignored);
    if (!gateways.empty()) {
      unused =
          make_error(ErrorCode::kConflict, "volume {} has client connections on gateway {}: close them, or use --force",
                     volume->get_record().name(), fmt::join(gateways, ", "));
    }
    if ((unused && have_all_gateways_reported(state)) || state.runtime.now() >= deadline) co_return unused;
  }
}

Task<Result<>> prepare_deletion(ControlState& state, Command& command, bool is_forced) {
  constexpr IgnoredClients kIgnored{.unreachable = true};
  const VolumeId id = command.get_volume_id();
  if (!is_forced) CO_RETURN_IF_ERROR(co_await check_no_clients(state, id, kIgnored));
  CO_ASSIGN_OR_RETURN(const Volume* volume, command.find_volume());
  // The owner refuses some clients from its answer on, so it is not asked for a deletion that is known to fail.
  CO_RETURN_IF_ERROR(command.check_binding());
  state.catalog.begin_pending_deletion(id);
  const ScopeExit end_pending_deletion([&] { state.catalog.end_pending_deletion(id); });
  const TimePoint deadline = state.runtime.now() + kOwnerFlagTimeout;
  while (true) {
    const Result<> fetched = co_await fetch_owner_flag(state, *volume);
    if (!fetched) co_await sleep_for(kOwnerRetryDelay);
    CO_ASSIGN_OR_RETURN(volume, command.find_volume());
    if (fetched) co_return is_forced ? Result<>() : check_recorded_clients(state, *volume, kIgnored);
    if (state.runtime.now() < deadline) continue;
    state.runtime.count_event("client_flag.owner_not_reached");
    if (!is_forced) {
      const bool is_deletion = command.get_request().method() == "DELETE";
      co_return make_error(ErrorCode::kBusy,
                           "volume {} may have a client that only its gateway knows of ({}): repeat the command{}",
                           volume->get_record().name(), fetched.error().message, is_deletion ? ", or use --force" : "");
    }
    state.catalog.retire_name(volume->get_record().name());
    co_return {};
  }
}

}  // namespace strew::api
