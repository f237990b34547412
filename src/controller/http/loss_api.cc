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
                      {"snapshots", std::vector<std::string>(report.snapshots().begin(), report.snapshots().end())},
                      {"ranges", describe_ranges(report.ranges())},
                      {"undecided_bytes", loss.undecided().size_bytes()},
                      {"undecided_ranges", describe_ranges(loss.undecided().ranges())}});
  }
  return losses;
}

Task<Result<Json>> handle_loss_acceptance(ControlState& state, Command& command) {
  std::vector<std::string> names;
  const auto accept_losses = [&]() -> Result<> {
    std::vector<const VolumeCatalog::Volume*> volumes;
    if (command.get_parameters().volume) {
      ASSIGN_OR_RETURN(volumes.emplace_back(), command.find_volume());
    } else {
      state.journals.clear_possible_losses();
      volumes = state.losses.list_affected_volumes();
    }
    for (const VolumeCatalog::Volume* volume : volumes) {
      if (state.losses.accept_loss(*volume)) names.push_back(volume->get_record().name());
    }
    return {};
  };
  CO_RETURN_IF_ERROR(command.apply(accept_losses));
  co_return Json{{"accepted", names}};
}

// Unlike an acceptance, it deletes none of the chunks that are kept for a loss.
Task<Result<Json>> handle_loss_revert(ControlState& state, Command& command) {
  const auto revert_losses = [&]() -> Result<> {
    state.journals.allow_old_data();
    state.journals.clear_possible_losses();
    return {};
  };
  CO_RETURN_IF_ERROR(command.apply(revert_losses));
  co_return Json::object();
}

}  // namespace strew::api
