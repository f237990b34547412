#include "node/repair/helper_reads.h"

#include "chunk/fragment_requests.h"
#include "protocol/conversions.h"

namespace strew {

Task<Result<Buffer>> HelperReads::read_fragment(const wire::DiskInfo& disk, Chunk chunk, size_t fragment_index,
                                                BlockRuns runs, wire::TrafficClass traffic_class) {
  const auto make_request = [&] {
    return make_read_request(DiskId{disk.id()}, chunk.id, fragment_index, runs, traffic_class);
  };
  auto read = std::ranges::find_if(reads_, [&](const MergedRead& other) {
    return !other.is_sent && other.request.disk() == disk.id() && other.request.fragment_index() == fragment_index &&
           other.runs == runs && other.format == chunk.format &&
           other.request.further_chunks_size() < kMaxChunksPerRead - 1;
  });
  if (read == reads_.end()) {
    read = reads_.emplace(reads_.end(), runs, chunk.format, make_request());
    scope_.spawn(send_request(disk, *read));
  } else {
    *read->request.add_further_chunks() = to_wire(chunk.id);
  }
  const size_t rank = read->request.further_chunks_size();
  co_await read->finished.wait();

  const size_t chunk_count = 1 + read->request.further_chunks_size();
  Result<Buffer> stored = read->stored;
  if (stored) {
    stored = stored->slice(rank * (stored->size() / chunk_count), stored->size() / chunk_count);
  } else if (chunk_count > 1 && (has_error(stored, ErrorCode::kNotFound) || has_error(stored, ErrorCode::kCorrupt))) {
    stored = co_await context_.read_fragments(disk, make_request());  // The error may concern another chunk.
  }
  co_return stored;
}

Task<> HelperReads::send_request(const wire::DiskInfo& disk, MergedRead& read) {
  co_await defer_until_idle();
  read.is_sent = true;
  read.stored = co_await context_.read_fragments(disk, read.request);
  read.finished.set();
}

}  // namespace strew
