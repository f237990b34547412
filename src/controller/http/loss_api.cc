#include "controller/http/loss_api.h"

#include <absl/strings/numbers.h>

#include "controller/http/gateway_calls.h"
#include "protocol/gateway_methods.h"
#include "protocol/loss_limits.h"

namespace strew::api {
namespace {

using ByteRanges = google::protobuf::RepeatedPtrField<wire::LossReport::ByteRange>;

constexpr Duration kRangePageTimeout = 2s;

bool is_truncated(const ByteRanges& ranges, uint64_t total_bytes) {
  uint64_t listed_bytes = 0;
  for (const wire::LossReport::ByteRange& range : ranges) listed_bytes += range.size_bytes();
  return ranges.size() == kMaxListedLostRanges && listed_bytes < total_bytes;
}

Json list_truncated_fields(const wire::VolumeLoss& loss) {
  const wire::LossReport& report = loss.report();
  Json names = Json::array();
  if (is_truncated(report.ranges(), report.lost_bytes())) names.push_back("ranges");
  if (is_truncated(report.unavailable_ranges(), report.unavailable_bytes())) names.push_back("unavailable_ranges");
  if (is_truncated(loss.undecided().ranges(), loss.undecided().size_bytes())) names.push_back("undecided_ranges");
  return names;
}

Result<wire::ListLossRangesRequest> parse_range_query(const wire::ApiRequest& request) {
  ASSIGN_OR_RETURN(const Json query, parse_body(request.json(), {"field", "first_offset"}));
  wire::ListLossRangesRequest parsed;
  if (const Json field = query.value("field", Json("ranges")); field == "unavailable_ranges") {
    parsed.set_kind(wire::ListLossRangesRequest::UNAVAILABLE);
  } else if (field == "undecided_ranges") {
    parsed.set_kind(wire::ListLossRangesRequest::UNDECIDED);
  } else if (field != "ranges") {
    return make_error(ErrorCode::kInvalidArgument, "field must be ranges, unavailable_ranges or undecided_ranges");
  }
  const Json offset_text = query.value("first_offset", Json("0"));
  uint64_t first_offset = 0;
  if (!offset_text.is_string() || !absl::SimpleAtoi(offset_text.get<std::string>(), &first_offset)) {
    return make_error(ErrorCode::kInvalidArgument, "first_offset is not a non-negative integer");
  }
  parsed.set_first_offset(first_offset);
  return parsed;
}

Json describe_ranges(const ByteRanges& ranges) {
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
                      {"undecided_ranges", describe_ranges(loss.undecided().ranges())},
                      {"truncated_fields", list_truncated_fields(loss)}});
  }
  return losses;
}

Task<Result<Json>> handle_loss_range_query(ControlState& state, const wire::ApiRequest& request) {
  CO_ASSIGN_OR_RETURN(wire::ListLossRangesRequest query, parse_range_query(request));
  const std::string name = request.path().substr(kLossPathPrefix.size());
  CO_ASSIGN_OR_RETURN(const VolumeCatalog::Volume* volume, find_visible_volume(state, request, name));
  if (std::ranges::count(state.losses.list_affected_volumes(), volume) == 0) {
    co_return make_error(ErrorCode::kNotFound, "volume {} has no listed loss", name);
  }
  const auto make_busy_error = [&](std::string_view cause) {
    return make_error(ErrorCode::kBusy, "the ranges of volume {} cannot be listed at present: {}", name, cause);
  };
  const JournalId journal_id{volume->get_record().journal()};
  if (journal_id == JournalId{}) state.catalog.get_detached_volumes().skip_delay(volume->get_id(), state.runtime.now());
  const JournalTable::Journal* journal = state.journals.find_serving_journal(journal_id);
  if (journal == nullptr) co_return make_busy_error("no gateway serves it");
  query.set_volume(std::to_underlying(volume->get_id()));
  const std::string address = journal->record.address();
  if (const Result<> checked = check_gateway_address(address); !checked)
    co_return make_busy_error(checked.error().message);
  const auto page = co_await state.rpc.call(kListLossRanges, address, query, {.timeout = kRangePageTimeout});
  if (!page) co_return make_busy_error(page.error().message);
  co_return Json{{"ranges", describe_ranges(page->body.ranges())}, {"has_more", page->body.has_more()}};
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
