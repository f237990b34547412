#include "volume/loss/loss_reports.h"

#include <set>

#include "protocol/loss_limits.h"
#include "protocol/volume_methods.h"

namespace strew {
namespace {

constexpr Duration kRetryDelay = 500ms;

Task<Result<>> deliver_report(Volume& volume, wire::ReportLossRequest request) {
  while (true) {
    Result<> reported = co_await send_loss_report(volume, request);
    if (reported || has_error(reported, ErrorCode::kNotFound) || volume.get_phase() == Volume::Phase::kClosed)
      co_return reported;
    co_await sleep_for(kRetryDelay);
  }
}

// Returns whether the blocks have further ranges. All ranges end at volume_bytes.
bool append_byte_ranges(const BlockSet& blocks, uint64_t first_offset, uint64_t volume_bytes, int max_range_count,
                        ByteRanges& ranges) {
  auto interval = blocks.get_intervals().upper_bound(first_offset / kBlockBytes);
  if (interval != blocks.get_intervals().begin()) --interval;
  for (; interval != blocks.get_intervals().end(); ++interval) {
    const uint64_t offset = std::max(interval->first * kBlockBytes, first_offset);
    const uint64_t end_offset = std::min(interval->second * kBlockBytes, volume_bytes);
    if (offset >= end_offset) continue;
    if (ranges.size() == max_range_count) return true;
    wire::LossReport::ByteRange& range = *ranges.Add();
    range.set_offset(offset);
    range.set_size_bytes(end_offset - offset);
  }
  return false;
}

BlockSet collect_undecided_blocks(const VolumeState& state, const UndecidedBlocks::Entry& tentative) {
  BlockSet blocks = tentative.blocks;
  for (const UndecidedBlocks::Entry& entry : state.get_undecided().get_entries()) {
    for (const auto& [first, end] : entry.blocks.get_intervals()) blocks.add({first, end});
  }
  return blocks;
}

}  // namespace

uint64_t list_byte_ranges(const BlockSet& blocks, uint64_t volume_bytes, ByteRanges& ranges) {
  append_byte_ranges(blocks, 0, volume_bytes, kMaxListedLostRanges, ranges);
  uint64_t total_bytes = 0;
  for (const auto& [first, end] : blocks.get_intervals()) {
    total_bytes += std::min(end * kBlockBytes, volume_bytes) - std::min(first * kBlockBytes, volume_bytes);
  }
  return total_bytes;
}

Result<wire::ListLossRangesResponse> list_loss_ranges(const LossState& loss,
                                                      const wire::ListLossRangesRequest& request) {
  using Request = wire::ListLossRangesRequest;
  static_assert(Request::LOST == std::to_underlying(LossRangeKind::kLost) &&
                Request::UNAVAILABLE == std::to_underlying(LossRangeKind::kUnavailable) &&
                Request::UNDECIDED == std::to_underlying(LossRangeKind::kUndecided));
  if (!Request::Kind_IsValid(request.kind())) {
    return make_error(ErrorCode::kInvalidArgument, "range kind {} is unknown", std::to_underlying(request.kind()));
  }
  const BlockSet* blocks = loss.get_reported_blocks(static_cast<LossRangeKind>(request.kind()));
  if (blocks == nullptr) return make_error(ErrorCode::kBusy, "the gateway has not finished the volume's audit");
  // After a partial audit, a new owner knows only the ranges that the record lists.
  if (ByteRanges first_ranges;
      request.kind() == Request::LOST &&
      list_byte_ranges(*blocks, loss.get_volume_bytes(), first_ranges) < loss.get_recorded().report().lost_bytes()) {
    return make_error(
        ErrorCode::kConflict,
        "the gateway cannot list all lost ranges while disks are silent: start their machines, or remove them");
  }
  wire::ListLossRangesResponse page;
  page.set_has_more(append_byte_ranges(*blocks, request.first_offset(), loss.get_volume_bytes(), kLossRangesPerPage,
                                       *page.mutable_ranges()));
  return page;
}

Task<Result<>> send_loss_report(Volume& volume, wire::ReportLossRequest request) {
  request.set_volume(std::to_underlying(volume.get_id()));
  request.set_journal(std::to_underlying(volume.get_context().journal.get_id()));
  request.set_epoch(volume.get_epoch());
  request.set_next_serial(volume.get_next_serial());
  CO_ASSIGN_OR_RETURN(const wire::VolumeRecord record,
                      co_await volume.get_context().services.controller.call(kReportLoss, std::move(request)));
  volume.apply_loss_record(record);
  co_return {};
}

Task<Result<>> report_lost_writes(Volume& volume) {
  if (!volume.get_loss().has_unreported_lost_writes()) co_return {};
  wire::ReportLossRequest request;
  request.set_has_lost_writes(true);
  CO_RETURN_IF_ERROR(co_await deliver_report(volume, request));
  volume.get_loss().set_unreported_lost_writes(false);
  co_return {};
}

wire::UndecidedReport make_undecided_report(const VolumeState& state, const LossState& loss, Adoption adoption,
                                            const UndecidedBlocks::Entry& tentative) {
  std::set<uint64_t> journals;
  if (adoption == Adoption::kPending) {
    const auto& recorded = loss.get_recorded().undecided().journals();
    journals.insert(recorded.begin(), recorded.end());
  } else {
    for (const wire::VolumeRoot::UndecidedBlocks& stored : state.get_root().undecided()) {
      journals.insert(stored.journal());
    }
  }
  for (const UndecidedBlocks::Entry& entry : state.get_undecided().get_entries()) {
    journals.insert(std::to_underlying(entry.source.journal));
  }
  if (!tentative.blocks.get_intervals().empty()) journals.insert(std::to_underlying(tentative.source.journal));
  const BlockSet blocks = collect_undecided_blocks(state, tentative);
  wire::UndecidedReport report;
  report.mutable_journals()->Add(journals.begin(), journals.end());
  report.set_size_bytes(list_byte_ranges(blocks, loss.get_volume_bytes(), *report.mutable_ranges()));
  return report;
}

Task<Result<>> report_undecided_blocks(Volume& volume, Adoption adoption, UndecidedBlocks::Entry tentative) {
  const wire::VolumeLoss& recorded = volume.get_loss().get_recorded();
  while (true) {
    wire::ReportLossRequest request;
    *request.mutable_undecided() = make_undecided_report(volume.get_state(), volume.get_loss(), adoption, tentative);
    // Every adoption passes here, so a volume that never had undecided blocks stores no set.
    if (request.undecided().size_bytes() > 0 || recorded.has_undecided()) {
      volume.get_loss().set_reported_blocks(LossRangeKind::kUndecided,
                                            collect_undecided_blocks(volume.get_state(), tentative));
    }
    if (request.undecided().SerializeAsString() == recorded.undecided().SerializeAsString()) co_return {};
    request.set_revision(recorded.revision());
    CO_RETURN_IF_ERROR(co_await deliver_report(volume, request));
  }
}

}  // namespace strew
