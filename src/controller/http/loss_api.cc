#include "controller/http/loss_api.h"

namespace strew::api {
namespace {

constexpr std::string_view kLossPathPrefix = "/v1/losses/";

Json describe_ranges(const google::protobuf::RepeatedPtrField<wire::LossReport::ByteRange>& ranges) {
  Json array = Json::array();
  for (const wire::LossReport::ByteRange& range : ranges) {
    array.push_back({{"offset", range.offset()}, {"size_bytes", range.size_bytes()}});
  }
  return array;
}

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

Json accept_losses(ControlState& state, const std::vector<const VolumeCatalog::Volume*>& volumes) {
  std::vector<std::string> names;
  for (const VolumeCatalog::Volume* volume : volumes) {
    if (state.losses.accept_loss(*volume)) names.push_back(volume->get_record().name());
  }
  return {{"accepted", names}};
}

}  // namespace

std::optional<Result<Json>> route_loss_request(ControlState& state, const wire::ApiRequest& request) {
  const std::string& path = request.path();
  if (request.method() == "GET" && path == "/v1/losses") return describe_losses(state);
  if (request.method() != "DELETE") return std::nullopt;
  if (path == "/v1/possible-losses") state.journals.allow_old_data();
  if (path == "/v1/losses" || path == "/v1/possible-losses") {
    state.journals.clear_possible_losses();
    // Only the first path may delete the chunks that are kept for a loss.
    return path == "/v1/losses" ? accept_losses(state, state.losses.list_affected_volumes()) : Json::object();
  }
  if (!path.starts_with(kLossPathPrefix)) return std::nullopt;
  ASSIGN_OR_RETURN(const auto* volume, state.catalog.find_volume(path.substr(kLossPathPrefix.size())));
  return accept_losses(state, {volume});
}

}  // namespace strew::api
