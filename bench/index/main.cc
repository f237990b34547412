// Measures a volume's index at sizes whose data would not fit on a test machine. The index code is the product's. Its
// chunks are in memory, and data chunks have IDs but no payload.
//
// Each volume is fully fragmented, and goes through one cycle: random 4 KiB writes with checkpoints until a merge is
// due, an attach at that moment, random reads, a GC scan and the merge.
#include <random>

#include "bench/index/cpu_meter.h"
#include "bench/index/memory_chunk_store.h"
#include "runtime/linux/linux_runtime.h"
#include "volume/gc/victim_scan.h"
#include "volume/gc/victim_selection.h"
#include "volume/index/index_runs.h"
#include "volume/index/volume_root.h"

namespace strew {
namespace {

constexpr uint64_t kLookupCount = 200'000;
// Half of a journal, and 100 ms at 30,000 writes per second.
constexpr uint32_t kChunksPerCheckpoint = 32;
constexpr uint32_t kChunksPerResolution = 3;

double divide(uint64_t dividend, uint64_t divisor) {
  return static_cast<double>(dividend) / static_cast<double>(divisor);
}

Chunk make_data_chunk(uint32_t sequence) {
  return {{sequence * 2654435761U, VolumeId{1}, 1, sequence}, kMaxChunkBlocks};
}

class IndexBenchmark {
 public:
  // Longer extents than one block give as many chunks and segments in less memory, but not the cost of the pages.
  IndexBenchmark(Runtime& runtime, uint64_t volume_bytes, uint32_t extent_blocks)
      : runtime_(runtime), block_count_(volume_bytes / kBlockBytes), extent_blocks_(extent_blocks) {
    settings_.index_segment_extents /= extent_blocks;
  }

  // Returns the report.
  Task<Result<std::string>> run() {
    CO_RETURN_IF_ERROR(co_await build_base());
    CO_RETURN_IF_ERROR(co_await write_until_merge_is_due());
    CO_RETURN_IF_ERROR(co_await measure_attach());
    if (extent_blocks_ > 1) co_return report_;
    CO_RETURN_IF_ERROR(co_await measure_lookups());
    CO_RETURN_IF_ERROR(co_await measure_collection());
    CO_RETURN_IF_ERROR(co_await measure_merge());
    add_line("whole cycle: {:.1f} us of CPU per write; index bytes per data byte: {:.1f}% written, {:.1f}% read",
             cycle_ms_ * divide(1000, write_count_),
             100 * divide(store_.get_written_blocks() - built_blocks_, write_count_),
             100 * divide(store_.get_read_blocks() - client_read_blocks_, write_count_));
    co_return report_;
  }

 private:
  template <typename... Values>
  void add_line(fmt::format_string<Values...> format, Values&&... values) {
    report_ += "  " + fmt::format(format, std::forward<Values>(values)...) + "\n";
  }

  // Neighboring extents are in unrelated chunks, at unrelated offsets.
  Task<Result<>> build_base() {
    const auto visit_extents = [this](BlockRange range, ExtentVisitor visit) {
      for (; range.first < block_count_; range.first += extent_blocks_) {
        const uint64_t index = range.first / extent_blocks_;
        const Extent extent{{range.first, range.first + extent_blocks_},
                            Extent::Kind::kStored,
                            make_data_chunk(index * 2654435761U % base_chunk_count_),
                            static_cast<uint32_t>((index / base_chunk_count_ + 601 * (index % base_chunk_count_)) *
                                                  extent_blocks_ % kMaxChunkBlocks)};
        if (!visit(extent)) return false;
      }
      return visit({range, Extent::Kind::kUnknown});
    };
    CO_ASSIGN_OR_RETURN(const MergedBase built,
                        co_await merge_index(nullptr, visit_extents, settings_, store_.make_writer()));
    *root_.mutable_base() = built.description;
    index_.replace_base(std::make_shared<IndexBase>(store_, cache_, built.description));
    built_blocks_ = store_.get_written_blocks();
    add_line("base: {:.1f} MiB, {:.1f} bytes per extent", divide(built_blocks_ * kBlockBytes, kMiB),
             divide(built_blocks_ * kBlockBytes, built.description.extent_count()));
    co_return {};
  }

  void flush_random_blocks(uint32_t sequence, BlockSet& changes) {
    std::vector<uint64_t> blocks(kMaxChunkBlocks);
    for (uint64_t& block : blocks) block = random_() % block_count_;
    std::ranges::sort(blocks);
    blocks.erase(std::ranges::unique(blocks).begin(), blocks.end());
    std::vector<Extent> extents;
    for (const uint64_t block : blocks) {
      extents.push_back({{block, block + 1},
                         Extent::Kind::kStored,
                         make_data_chunk(sequence),
                         static_cast<uint32_t>(extents.size())});
      changes.add(extents.back().blocks);
    }
    index_.assign(extents);
    write_count_ += blocks.size();
  }

  Task<Result<>> write_until_merge_is_due() {
    StepStatistics flush_steps;
    CpuMeter meter(runtime_, flush_steps);
    const ExtentMap& overlay = index_.get_overlay();
    BlockSet changes;
    double checkpoint_ms = 0;
    StepStatistics steps;
    for (uint32_t count = 1; overlay.get_extent_count() < get_merge_threshold(block_count_) &&
                             overlay.get_memory_bytes() < settings_.index_memory_bytes / 2;
         ++count) {
      flush_random_blocks(base_chunk_count_ + count, changes);
      cache_.set_unevictable_bytes(index_.get_unevictable_bytes());
      if (count % kChunksPerResolution == 0) {
        CpuMeter resolution(runtime_, steps);
        CO_RETURN_IF_ERROR(co_await index_.load_chunk_table());
        if (extent_blocks_ == 1 && !index_.can_defer_resolution()) {
          CO_RETURN_IF_ERROR(co_await index_.resolve_changes([](const ChunkId&) {}));
        }
        resolution.end_step();
      }
      if (count % kChunksPerCheckpoint != 0) continue;
      CpuMeter checkpoint(runtime_, steps);
      CO_RETURN_IF_ERROR(co_await write_runs(overlay, changes, settings_.chunk_blocks, store_.make_writer(), root_));
      changes = {};
      checkpoint_ms = std::max(checkpoint_ms, checkpoint.end_step());
    }
    cycle_ms_ += meter.end_step();
    add_line("{} writes: {}, {:.0f} MiB of unevictable memory", write_count_, steps.format_summary(),
             divide(index_.get_unevictable_bytes(), kMiB));
    add_line("checkpoint, as for a snapshot or a handoff: {:.1f} ms, with a root of {:.1f} KiB", checkpoint_ms,
             divide(encode_root(root_).size(), kKiB));
    co_return {};
  }

  static Task<Result<>> load_extent(const VolumeIndex& index, uint64_t block) {
    const auto is_known = [](const Extent& extent) { return extent.kind != Extent::Kind::kUnknown; };
    while (!index.visit_extents({block, block + 1}, is_known)) CO_RETURN_IF_ERROR(co_await index.load_pages(block, 1));
    co_return {};
  }

  Task<Result<>> measure_attach() {
    const uint64_t read_blocks = store_.get_read_blocks();
    StepStatistics steps;
    CpuMeter meter(runtime_, steps);
    VolumeIndex index;
    index.replace_base(std::make_shared<IndexBase>(store_, cache_, root_.base()));
    const IndexReader reader{store_, cache_, [](const ChunkId&, Error error) { return error; }};
    CO_RETURN_IF_ERROR(co_await load_runs(reader, root_, index, IndexAccess::kClient));
    CO_RETURN_IF_ERROR(co_await load_extent(index, 1));
    client_read_blocks_ += store_.get_read_blocks() - read_blocks;
    const double total_ms = meter.end_step();
    add_line("attach with {} runs, and first lookup: {:.0f} ms, {}", root_.runs_size(), total_ms,
             steps.format_summary());
    co_return {};
  }

  Task<Result<>> measure_lookups() {
    const uint64_t read_blocks = store_.get_read_blocks();
    const uint64_t read_count = store_.get_read_count();
    StepStatistics steps;
    CpuMeter meter(runtime_, steps);
    for (uint64_t count = 0; count < kLookupCount; ++count) {
      CO_RETURN_IF_ERROR(co_await load_extent(index_, random_() % block_count_));
    }
    client_read_blocks_ += store_.get_read_blocks() - read_blocks;
    const double total_ms = meter.end_step();
    add_line("random lookup: {:.1f} us, {:.3f} reads, {:.0f} bytes", total_ms * divide(1000, kLookupCount),
             divide(store_.get_read_count() - read_count, kLookupCount),
             divide((store_.get_read_blocks() - read_blocks) * kBlockBytes, kLookupCount));
    co_return {};
  }

  Task<Result<>> measure_collection() {
    const uint64_t moved_blocks = get_pass_blocks(1, kMaxChunkBlocks, index_.get_extent_count());
    std::vector<ChunkUsage> victims(moved_blocks / kMaxChunkBlocks);
    for (size_t index = 0; index < victims.size(); ++index) {
      victims[index].chunk = make_data_chunk(index * base_chunk_count_ / victims.size());
    }
    const uint64_t read_blocks = store_.get_read_blocks();
    StepStatistics steps;
    CpuMeter meter(runtime_, steps);
    const Result<std::vector<ScannedVictim>> scanned = co_await scan_victims(index_, victims);
    CO_RETURN_IF_ERROR(scanned);
    const double total_ms = meter.end_step();
    cycle_ms_ += total_ms;
    add_line("GC scan: {:.1f} us and {:.0f} bytes read per moved block, {}", total_ms * divide(1000, moved_blocks),
             divide((store_.get_read_blocks() - read_blocks) * kBlockBytes, moved_blocks), steps.format_summary());
    co_return {};
  }

  Task<Result<>> measure_merge() {
    StepStatistics steps;
    CpuMeter meter(runtime_, steps);
    index_.begin_merge();
    CO_ASSIGN_OR_RETURN(
        const MergedBase merged,
        co_await merge_index(index_.get_base().get(), std::bind_front(&VolumeIndex::visit_merged_changes, &index_),
                             settings_, store_.make_writer()));
    co_await index_.replace_base(std::make_shared<IndexBase>(store_, cache_, merged.description)).free_memory();
    const double total_ms = meter.end_step();
    cycle_ms_ += total_ms;
    add_line("merge: {:.1f} us per write, {}", total_ms * divide(1000, write_count_), steps.format_summary());
    co_return {};
  }

  Runtime& runtime_;
  uint64_t block_count_;
  uint32_t extent_blocks_;
  uint64_t base_chunk_count_ = block_count_ / kMaxChunkBlocks;
  VolumeSettings settings_;
  MemoryChunkStore store_;
  IndexCache cache_{settings_.index_memory_bytes};
  VolumeIndex index_;
  wire::VolumeRoot root_;
  std::mt19937_64 random_{1};
  uint64_t built_blocks_ = 0;
  uint64_t client_read_blocks_ = 0;
  uint64_t write_count_ = 0;
  double cycle_ms_ = 0;
  std::string report_;
};

// On a shared machine, interrupts and the hypervisor count as CPU time. This shows how many long steps that causes.
Task<std::string> measure_noise(Runtime& runtime) {
  StepStatistics steps;
  CpuMeter meter(runtime, steps);
  std::vector<Buffer> buffers;
  std::mt19937_64 random(1);
  for (size_t count = 0; count < 50'000; ++count) {
    buffers.push_back(Buffer::allocate(32 * kKiB));
    std::ranges::generate(buffers.back(), [&] { return static_cast<uint8_t>(random()); });
    co_await yield_to_io();
  }
  const double total_ms = meter.end_step();
  co_return fmt::format("Control, with equal steps of {:.2f} ms: {}\n", total_ms / static_cast<double>(steps.count),
                        steps.format_summary());
}

}  // namespace
}  // namespace strew

int main() {
  const auto runtime = strew::LinuxRuntime::create("index_bench").value();
  std::string report = "Times are CPU time of the index alone. Data chunks have no payload.\n";
  report += runtime->run_until_complete(strew::measure_noise(*runtime));
  for (const auto& [size_gib, extent_blocks] : {std::pair(2U, 1U), {32, 1}, {1024, 1}, {16384, 256}}) {
    const std::string name = fmt::format("{} GiB in extents of {} KiB", size_gib, 4 * extent_blocks);
    fmt::print(stderr, "measuring {}\n", name);
    strew::IndexBenchmark benchmark(*runtime, size_gib * strew::kGiB, extent_blocks);
    report += name + "\n" + runtime->run_until_complete(benchmark.run()).value();
  }
  fmt::print("{}", report);
}
