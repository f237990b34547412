#include "chunk/read/read_batch.h"

#include <numeric>

#include "protocol/node_methods.h"
#include "runtime/thread.h"

namespace strew {
namespace {

Result<ReadBatch::Replies> decode_response(const ReadBatch::Runs& runs,
                                           const Message<wire::ReadBlocksResponse>& response, const DataKeyRing& keys) {
  const Buffer payload = flatten(response.payload);
  const auto& sizes = response.body.stored_bytes();
  if (std::cmp_not_equal(sizes.size(), runs.size()) ||
      std::accumulate(sizes.begin(), sizes.end(), uint64_t{0}) != payload.size()) {
    return make_error(ErrorCode::kIo, "the response to {} runs has {} sizes and {} bytes", runs.size(), sizes.size(),
                      payload.size());
  }
  ReadBatch::Replies replies(runs.size());
  for (const wire::ReadBlocksResponse::Failure& failure : response.body.failures()) {
    if (failure.run_index() >= replies.size()) continue;
    replies[failure.run_index()] = std::unexpected(Error{static_cast<ErrorCode>(failure.code()), failure.message()});
  }
  InPlaceDecryptor decryptor(payload, keys);
  for (size_t index = 0, offset = 0; const uint32_t size_bytes : sizes) {
    const FragmentRun& run = runs[index];
    ReadBatch::Reply& reply = replies[index++];
    const Buffer stored = payload.slice(std::exchange(offset, offset + size_bytes), size_bytes);
    if (!reply) continue;
    if (Result<> verified = verify_stored_blocks(run.chunk, run.fragment_index, {&run.blocks, 1}, stored.span());
        !verified) {
      reply = std::unexpected(std::move(verified.error()));
    } else if (!decryptor.append_plaintext(run.chunk, run.fragment_index, run.blocks.first_block, stored, *reply)) {
      reply->clear();
    }
  }
  return replies;
}

// Runs on any thread, so that a large run is verified and decrypted by the thread whose cache holds it.
Task<Result<ReadBatch::Replies>> call_read_blocks(RpcClient& rpc, const DataKeyRing& keys, const std::string& address,
                                                  DiskId disk, const ReadBatch::Runs& runs,
                                                  const CallOptions& options) {
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await rpc.call(kReadBlocks, address, make_read_blocks_request(disk, runs), options));
  co_return decode_response(runs, response, keys);
}

}  // namespace

Task<> ReadBatch::send(const HedgePolicy& policy) {
  CallOptions options = make_client_read_options(context_, policy, runs_.front().chunk.id.volume, block_count_);
  if (is_offloaded_) options.channel = Channel::kBulk;
  RpcClient& rpc = context_.rpc;
  const DataKeyRing& keys = context_.view.get_data_keys();
  const auto send_request = [&](const std::string& address) {
    if (!is_offloaded_) return call_read_blocks(rpc, keys, address, disk_, runs_, options);
    return rpc.get_bulk_thread(address).run([&rpc, &keys, address, disk = disk_, runs = runs_, options] {
      return call_read_blocks(rpc, keys, address, disk, runs, options);
    });
  };
  Result<Replies> replies =
      co_await run_read_call(context_, disk_, options, block_count_ * kBlockBytes, progress_, send_request);
  replies_ = replies ? std::move(*replies) : Replies(runs_.size(), std::unexpected(replies.error()));
  finished_.set();
}

}  // namespace strew
