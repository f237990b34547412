// Tells the controller about a volume's lost and undecided blocks.
#pragma once

#include "protocol/gateway.pb.h"
#include "protocol/volume_service.pb.h"
#include "volume/volume.h"

namespace strew {

using ByteRanges = google::protobuf::RepeatedPtrField<wire::LossReport::ByteRange>;

// Adds the first ranges of the blocks, and returns the size of all of them. Both end at volume_bytes.
uint64_t list_byte_ranges(const BlockSet& blocks, uint64_t volume_bytes, ByteRanges& ranges);

Result<wire::ListLossRangesResponse> list_loss_ranges(const LossState& loss,
                                                      const wire::ListLossRangesRequest& request);

// One attempt. It fills in the volume and its owner, and applies the reply.
Task<Result<>> send_loss_report(Volume& volume, wire::ReportLossRequest request);

// Until its adoption is recorded, another recoverer may load the volume differently.
enum class Adoption : uint8_t { kPending, kRecorded };

// Lists every journal that a later load of the volume may refer to. The blocks of tentative are listed too.
wire::UndecidedReport make_undecided_report(const VolumeState& state, const LossState& loss, Adoption adoption,
                                            const UndecidedBlocks::Entry& tentative = {});

// These two return once the controller has the volume's current state, or kNotFound for a deleted volume. They precede
// an adoption, after which the former journal could be deleted.
Task<Result<>> report_lost_writes(Volume& volume);
Task<Result<>> report_undecided_blocks(Volume& volume, Adoption adoption, UndecidedBlocks::Entry tentative = {});

}  // namespace strew
