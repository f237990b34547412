// The root of a volume's checkpoint. See docs/formats/volume.md.
#pragma once

#include <optional>
#include <vector>

#include "base/buffer.h"
#include "journal/block_set.h"
#include "journal/format.pb.h"
#include "protocol/chunk.h"

namespace strew {

Buffer encode_root(wire::VolumeRoot root);
// Validates every chunk and offset.
Result<wire::VolumeRoot> decode_root(Bytes bytes);
std::optional<uint32_t> get_client_flag(const wire::VolumeRoot& root);
// The addresses that the run may change.
BlockRange get_run_blocks(const wire::VolumeRoot::Run& run);
// The chunks that the root itself lists, which leaves out those of its segments. Requires a valid root.
std::vector<Chunk> list_root_chunks(const wire::VolumeRoot& root);

}  // namespace strew
