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

}  // namespace

uint64_t list_byte_ranges(const BlockSet& blocks, uint64_t volume_bytes, ByteRanges& ranges) {
  uint64_t total_bytes = 0;
  for (const auto& [first, end] : blocks.get_intervals()) {
    const uint64_t offset = first * kBlockBytes;
    if (offset >= volume_bytes) break;
    const uint64_t size_bytes = std::min(end * kBlockBytes, volume_bytes) - offset;
    total_bytes += size_bytes;
    if (ranges.size() == kMaxListedLostRanges) continue;
    wire::LossReport::ByteRange& range = *ranges.Add();
    range.set_offset(offset);
    range.set_size_bytes(size_bytes);
  }
  return total_bytes;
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
  UndecidedBlocks undecided = state.get_undecided();
  undecided.add_entry(tentative.source, tentative.blocks);
  BlockSet blocks;
  for (const UndecidedBlocks::Entry& entry : undecided.get_entries()) {
    journals.insert(std::to_underlying(entry.source.journal));
    for (const auto& [first, end] : entry.blocks.get_intervals()) blocks.add({first, end});
  }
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
    if (request.undecided().SerializeAsString() == recorded.undecided().SerializeAsString()) co_return {};
    request.set_revision(recorded.revision());
    CO_RETURN_IF_ERROR(co_await deliver_report(volume, request));
  }
}

}  // namespace strew
