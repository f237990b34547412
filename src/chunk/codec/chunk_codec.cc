#include "chunk/codec/chunk_codec.h"

#include "chunk/codec/clay_codec.h"
#include "chunk/codec/reed_solomon_codec.h"

namespace strew {

uint32_t DecodePlan::count_source_blocks() const {
  uint32_t block_count = 0;
  for (const BlockRuns& runs : source_runs) block_count += count_blocks(runs);
  return block_count;
}

std::unexpected<Error> ChunkCodec::make_too_few_sources_error(FragmentSet readable) {
  return make_error(ErrorCode::kUnavailable, "{} fragments are readable, and decoding needs {}", readable.count(),
                    kDataFragmentCount);
}

Code choose_code(Code configured_code, const Chunk& chunk) {
  return chunk.get_fragment_blocks() < kMinClayFragmentBlocks ? Code::kReedSolomon : configured_code;
}

const ChunkCodec& get_codec(Code code) {
  switch (code) {
    case Code::kReedSolomon:
      return get_reed_solomon_codec();
    case Code::kClay:
      return get_clay_codec();
  }
  abort_on_violation("code is a known Code");
}

}  // namespace strew
