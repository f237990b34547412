#include "controller/http/loss_api.h"

namespace strew::api {
namespace {

Json describe_ranges(const google::protobuf::RepeatedPtrField<wire::LossReport::ByteRange>& ranges) {
  Json array = Json::array();
  for (const wire::LossReport::ByteRange& range : ranges) {
    array.push_back({{"offset", range.offset()}, {"size_bytes", range.size_bytes()}});
  }
  return array;
}

Json describe_snapshots(const google::protobuf::RepeatedPtrField<std::string>& names) {
  return std::vector<std::string>(names.begin(), names.end());
}

Result<> check_no_new_loss(const Command& command, const VolumeCatalog::Volume& volume) {
  if (volume.durable.loss_cursor() <= command.get_binding().catalog_cursor()) return {};
  return make_error(
      ErrorCode::kConflict,
      "volume {} has lost more data since this request was sent, so nothing was accepted: see `strew loss list`",
      volume.get_record().name());
}

Result<> check_journals_were_bound(const std::vector<uint64_t>& journals,
                                   const google::protobuf::RepeatedField<uint64_t>& bound_journals) {
  for (const uint64_t journal : journals) {
    if (std::ranges::binary_search(bound_journals, journal)) continue;
    return make_error(
        ErrorCode::kConflict,
        "journal {} may have lost data since this request was sent, so nothing was given up: see `strew status`",
        journal);
  }
  return {};
}

}  // namespace

Json describe_losses(const ControlState& state) {
  Json losses = Json::array();
  for (const VolumeCatalog::Volume* volume : state.losses.list_affected_volumes()) {
    const wire::VolumeLoss& loss = volume->get_record().loss();
    const wire::LossReport& report = loss.report();
    losses.push_back({{"volume", volume->get_record().name()},
                      {"lost_bytes", report.lost_bytes()},
                      {"has_lost_writes", loss.has_lost_writes()},
                      {"lost_chunk_count", report.lost_serials_size()},
                      {"snapshots", describe_snapshots(report.snapshots())},
                      {"ranges", describe_ranges(report.ranges())},
                      {"unavailable_bytes", report.unavailable_bytes()},
                      {"unavailable_ranges", describe_ranges(report.unavailable_ranges())},
                      {"unavailable_snapshots", describe_snapshots(report.unavailable_snapshots())},
                      {"undecided_bytes", loss.undecided().size_bytes()},
                      {"undecided_ranges", describe_ranges(loss.undecided().ranges())}});
  }
  return losses;
}

Task<Result<Json>> handle_loss_acceptance(ControlState& state, Command& command) {
  const auto accept_losses = [&]() -> Result<Json> {
    std::vector<std::string> names;
    std::vector<const VolumeCatalog::Volume*> volumes;
    if (command.get_parameters().volume) {
      ASSIGN_OR_RETURN(volumes.emplace_back(), command.find_volume());
    } else {
      RETURN_IF_ERROR(check_journals_were_bound(list_possible_loss_journals(state),
                                                command.get_binding().possible_loss_journals()));
      volumes = state.losses.list_affected_volumes();
    }
    for (const VolumeCatalog::Volume* volume : volumes) RETURN_IF_ERROR(check_no_new_loss(command, *volume));
    if (!command.get_parameters().volume) state.journals.clear_possible_losses();
    for (const VolumeCatalog::Volume* volume : volumes) {
      if (state.losses.accept_loss(*volume)) names.push_back(volume->get_record().name());
    }
    return Json{{"accepted", names}};
  };
  co_return command.apply_deletion(accept_losses);
}

// Unlike an acceptance, it deletes none of the chunks that are kept for a loss.
Task<Result<Json>> handle_loss_revert(ControlState& state, Command& command) {
  const auto revert_losses = [&]() -> Result<> {
    const stored::CommandBinding& binding = command.get_binding();
    RETURN_IF_ERROR(check_journals_were_bound(list_blocked_journals(state), binding.blocked_journals()));
    RETURN_IF_ERROR(check_journals_were_bound(list_possible_loss_journals(state), binding.possible_loss_journals()));
    state.journals.allow_old_data();
    state.journals.clear_possible_losses();
    return {};
  };
  CO_RETURN_IF_ERROR(command.apply(revert_losses));
  co_return Json::object();
}

}  // namespace strew::api
