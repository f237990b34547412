#include "tests/simulation/harness/disk_filler.h"

#include "chunk/codec/chunk_codec.h"
#include "protocol/conversions.h"
#include "protocol/node_methods.h"

namespace strew {
namespace {

// Half of the smallest full chunk, so that its fragment does not fit the space that one of these frees.
constexpr uint16_t kChunkBlockCount = 64;
constexpr uint64_t kFinalTruncation = UINT32_MAX;

}  // namespace

Result<nlohmann::json> DiskFiller::find_disk(const ClusterMember& node) {
  ASSIGN_OR_RETURN(const nlohmann::json disks, cluster_.call_api("GET", "/v1/disks"));
  const auto disk = std::ranges::find_if(disks, [&](const nlohmann::json& entry) {
    return get_process_name(entry) == node.process.name && entry.at("state") == "up";
  });
  if (disk == disks.end()) return make_error(ErrorCode::kNotFound, "{} has no disk that is up", node.process.name);
  return *disk;
}

Result<> DiskFiller::fill_to_reserve(const ClusterMember& node, ChunkId first_id) {
  ASSIGN_OR_RETURN(const nlohmann::json disk, find_disk(node));
  cluster_.get_admin().run(write_fragments(disk.at("id"), disk.at("address"), first_id));
  return {};
}

Result<> DiskFiller::start_filling(const ClusterMember& node, Duration duration, std::optional<ChunkId> first_id) {
  ASSIGN_OR_RETURN(const nlohmann::json disk, find_disk(node));
  if (!first_id) {
    ASSIGN_OR_RETURN(const VolumeId volume, create_deleted_volume());
    first_id = {.volume = volume, .epoch = 1};
  }
  wire::LaneTarget target;
  target.set_disk(disk.at("id"));
  target.set_incarnation(disk.at("incarnation"));
  target.set_lane(next_lane_++);
  tasks_.spawn(fill_disk(target, disk.at("address"), *first_id, duration));
  return {};
}

Result<VolumeId> DiskFiller::create_deleted_volume() {
  const std::string name = fmt::format("deleted{}", next_lane_++);
  ASSIGN_OR_RETURN(const nlohmann::json volume,
                   cluster_.call_api("POST", "/v1/volumes", {{"name", name}, {"size_bytes", kMiB}}));
  RETURN_IF_ERROR(cluster_.call_api("DELETE", "/v1/volumes/" + name, {{"permanent", true}}));
  return VolumeId{volume.at("id").get<uint32_t>()};
}

Task<> DiskFiller::fill_disk(wire::LaneTarget target, std::string address, ChunkId first_id, Duration duration) {
  const std::vector<ChunkId> chunks = co_await write_fragments(target.disk(), address, first_id);
  co_await append_slices(target, address);
  co_await sleep_for(duration);
  wire::DeleteChunksRequest request;
  request.set_disk(target.disk());
  for (size_t index = 0; index < chunks.size(); index += 2) *request.add_chunks() = to_wire(chunks[index]);
  (void)co_await cluster_.get_admin_rpc().call(kDeleteChunks, address, request);
  co_await sleep_for(duration);
  co_await truncate_lane(target);
}

Task<std::vector<ChunkId>> DiskFiller::write_fragments(uint32_t disk, std::string address, ChunkId first_id) {
  const Buffer data = Buffer::allocate_zeroed(kChunkBlockCount * kBlockBytes);
  Chunk chunk{.id = first_id, .block_count = kChunkBlockCount};
  chunk.code = Code::kReedSolomon;
  wire::WriteFragmentRequest request;
  request.set_disk(disk);
  request.set_range_version(UINT32_MAX - 1);
  request.set_traffic_class(wire::TRAFFIC_GC);
  std::vector<ChunkId> chunks;
  // On a slow disk, sweep can remove the fragments as fast as they are written.
  const uint64_t max_count = cluster_.get_settings().disk_bytes / (data.size() / kDataFragmentCount);
  for (; chunks.size() < max_count; ++chunk.id.sequence) {
    *request.mutable_chunk() = to_wire(chunk);
    CallOptions options{.payload = {get_codec(chunk.code).encode_chunk(chunk, {data}, DataKey(Secret{})).front()}};
    if (!co_await cluster_.get_admin_rpc().call(kWriteFragment, address, request, std::move(options))) break;
    chunks.push_back(chunk.id);
  }
  co_return chunks;
}

Task<> DiskFiller::append_slices(wire::LaneTarget target, std::string address) {
  wire::AppendSliceRequest request;
  *request.mutable_target() = target;
  for (const uint64_t size_bytes : {256 * kKiB, 16 * kKiB, kKiB}) {
    const Buffer slice = Buffer::allocate_zeroed(size_bytes);
    do {
      request.set_sequence(request.sequence() + 1);
    } while (co_await cluster_.get_admin_rpc().call(kAppendSlice, address, request, {.payload = {slice}}));
  }
}

// The reply to an append below the truncation follows its durability. The disk may have moved to any node.
Task<> DiskFiller::truncate_lane(wire::LaneTarget target) {
  wire::AppendSliceRequest request;
  *request.mutable_target() = target;
  request.set_truncation(kFinalTruncation);
  for (size_t index = 0;; index = (index + 1) % cluster_.get_settings().machine_count) {
    const std::string address = cluster_.get_node(index).process.name + ":1";
    CallOptions options{.timeout = 500ms, .payload = {Buffer::allocate_zeroed(1)}};
    if (co_await cluster_.get_admin_rpc().call(kAppendSlice, address, request, std::move(options))) co_return;
    co_await sleep_for(100ms);
  }
}

}  // namespace strew
