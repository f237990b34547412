#include "chunk/chunk_client.h"

#include "chunk/read/run_read.h"

namespace strew {

struct ChunkClient::Components {
  Components(Runtime& runtime, RpcClient& rpc, ControllerClient& controller, ClusterView& view,
             ChunkClientSettings settings)
      : context(runtime, rpc, controller, view, settings) {}

  ChunkContext context;
  PositionChooser chooser{context};
  ChunkWriter writer{context, chooser};
  ChunkReader reader{context, writer};
};

ChunkClient::ChunkClient(Runtime& runtime, RpcClient& rpc, ControllerClient& controller, ClusterView& view,
                         ChunkClientSettings settings)
    : components_(std::make_unique<Components>(runtime, rpc, controller, view, settings)) {}

ChunkClient::~ChunkClient() = default;

Task<Result<Chunk>> ChunkClient::write_chunk(BufferChain data, wire::TrafficClass traffic_class,
                                             IdAllocator allocate_id, TimePoint deadline) {
  return components_->writer.write_chunk(std::move(data), traffic_class, std::move(allocate_id), deadline);
}

Task<Result<BufferChain>> ChunkClient::read_chunk(Chunk chunk, uint32_t first_block, uint32_t block_count,
                                                  wire::TrafficClass traffic_class) {
  const ChunkRun run{chunk, first_block, block_count};
  RunRead read(components_->context, components_->reader, traffic_class);
  co_return std::move((co_await read.read_runs({&run, 1})).front());
}

Task<RunResults> ChunkClient::read_client_runs(std::span<const ChunkRun> runs) {
  RunRead read(components_->context, components_->reader, wire::TRAFFIC_CLIENT);
  co_return co_await read.read_runs(runs);
}

Task<Result<BufferChain>> ChunkClient::read_runs_for_gc(Chunk chunk, std::span<const BlockRun> runs) {
  return components_->reader.read_runs_for_gc(chunk, runs);
}

void ChunkClient::delete_chunk(const ChunkId& id) {
  components_->context.reporter.cancel_reports(id);
  components_->context.deleter.delete_chunk(id);
}

void ChunkClient::request_check(const ChunkId& id) { components_->context.reporter.request_check(id); }

uint64_t ChunkClient::get_first_unchecked_serial(VolumeId volume) const {
  return std::min(components_->context.reporter.get_first_unreported_serial(volume),
                  components_->writer.get_first_writing_serial(volume));
}

Result<> ChunkClient::check_writable(wire::TrafficClass traffic_class) {
  return components_->chooser.check_writable(traffic_class);
}

Code ChunkClient::get_code() const { return components_->context.settings.code; }

double ChunkClient::get_free_fraction() { return components_->chooser.get_free_fraction(); }

bool ChunkClient::has_unreported_damage() const {
  return components_->context.reporter.has_unreported_damage() || components_->writer.has_stalled_writes();
}

bool ChunkClient::has_overdue_damage() const {
  return components_->context.reporter.has_overdue_damage() || components_->writer.has_stalled_writes();
}

uint64_t ChunkClient::get_missed_delete_count() const { return components_->context.deleter.get_missed_count(); }

}  // namespace strew
