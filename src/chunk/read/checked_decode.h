// Decodes for a reader that tries other sources after a failed check.
#pragma once

#include "chunk/codec/chunk_codec.h"
#include "runtime/runtime.h"

namespace strew {

// After a failure, which sets has_failed_check, a plan whose check is not independent is refused.
inline Result<StoredFragments> decode_checked_blocks(Runtime& runtime, const DecodePlan& plan,
                                                     const StoredFragments& inputs, bool& has_failed_check) {
  if (has_failed_check && !plan.is_check_independent()) {
    return make_error(ErrorCode::kCorrupt, "the fragments disagree, and no further one can decide between them");
  }
  Result<StoredFragments> outputs = get_codec(plan.chunk.code).decode_blocks(plan, inputs);
  if (outputs) return outputs;
  has_failed_check = true;
  runtime.count_event("chunk.decode_check_failed");
  runtime.get_logger().error("decode_check_failed volume={} serial={} sources={:#05x} error={:?}", plan.chunk.id.volume,
                             plan.chunk.id.get_serial(), plan.sources.to_ulong(), outputs.error().message);
  return outputs;
}

}  // namespace strew
