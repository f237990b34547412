// Prints, for each code, the thread CPU time of encoding and decoding and what its plans read. Checks every result.
#include <fmt/format.h>

#include <algorithm>
#include <ctime>
#include <random>

#include "experiments/codes/piggyback_codec.h"

namespace strew {
namespace {

// Enough input to exceed the level 3 cache.
constexpr size_t kInputBytes = 256 * kMiB;

double get_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

struct DecodeCost {
  double plan_count = 0;
  double target_blocks = 0;
  double read_blocks = 0;
  double max_read_blocks = 0;
  double read_sectors = 0;
  double disk_reads = 0;
  double requests = 0;
  double cpu_seconds = 0;  // Includes the plan and the verification of the sources' checksums.

  void print(std::string_view name) const {
    fmt::print(
        "  {:24} blocks {:6.1f} (max {:4})  per block {:5.2f}  sectors per block {:5.2f}  disk reads {:5.1f}  "
        "requests {:4.1f}  {:7.1f} us  {:5.2f} GB/s\n",
        name, read_blocks / plan_count, max_read_blocks, read_blocks / target_blocks, read_sectors / target_blocks,
        disk_reads / plan_count, requests / plan_count, cpu_seconds / plan_count * 1e6,
        target_blocks * kBlockBytes / cpu_seconds / 1e9);
  }
};

class Comparison {
 public:
  Comparison(const ChunkCodec& codec, const Buffer& input, uint16_t block_count)
      : codec_(codec), input_(input), chunk_{.block_count = block_count} {}

  void measure_encoding() {
    const size_t chunk_bytes = chunk_.block_count * kBlockBytes;
    const size_t chunk_count = input_.size() / chunk_bytes;
    const double start_seconds = get_cpu_seconds();
    for (size_t index = 0; index < chunk_count; ++index) {
      fragments_ = {};
      fragments_ = codec_.encode_chunk(chunk_, {input_.slice(index * chunk_bytes, chunk_bytes)}, DataKey(Secret{}));
    }
    const double seconds = get_cpu_seconds() - start_seconds;
    fmt::print("  encode {:.2f} GB/s\n", static_cast<double>(chunk_count * chunk_bytes) / seconds / 1e9);
  }

  void measure_rebuilds(size_t lost_count) const {
    DecodeCost cost;
    while (cost.plan_count < 200) {
      for (unsigned lost = 1; lost < 1U << kFragmentCount; ++lost) {
        if (FragmentSet(lost).count() == lost_count) decode(lost, lost, get_whole_fragment_run(chunk_), cost);
      }
    }
    cost.print(fmt::format("rebuild of {}", lost_count));
  }

  void measure_degraded_reads(size_t lost_count, uint32_t block_count) const {
    DecodeCost cost;
    std::mt19937 random(1);
    for (int count = 0; count < 2000; ++count) {
      const FragmentSet target = FragmentSet().set(random() % kDataFragmentCount);
      FragmentSet lost = target;
      while (lost.count() < lost_count) lost.set(random() % kFragmentCount);
      const uint32_t first_block = random() % (chunk_.get_fragment_blocks() / block_count) * block_count;
      if (!decode(lost, target, {first_block, block_count}, cost)) return;
    }
    cost.print(fmt::format("read of {} with {} lost", block_count, lost_count));
  }

 private:
  Buffer read_run(size_t index, BlockRun run) const {
    return fragments_[index].slice(run.first_block * kStoredBlockBytes, run.block_count * kStoredBlockBytes);
  }

  StoredFragments read_sources(const DecodePlan& plan, DecodeCost& cost) const {
    StoredFragments inputs;
    double read_blocks = 0;
    for (size_t index = 0; index < kFragmentCount; ++index) {
      BufferChain pieces;
      for (const BlockRun& run : plan.source_runs[index]) {
        pieces.push_back(read_run(index, run));
        read_blocks += run.block_count;
        cost.read_sectors += run.block_count + 1;  // The stored blocks are 4,100 bytes.
        ++cost.disk_reads;
      }
      inputs[index] = flatten(pieces);
    }
    cost.read_blocks += read_blocks;
    cost.max_read_blocks = std::max(cost.max_read_blocks, read_blocks);
    cost.requests += static_cast<double>(plan.sources.count());
    return inputs;
  }

  // Returns false if the codec does not implement the read.
  bool decode(FragmentSet lost, FragmentSet targets, BlockRun run, DecodeCost& cost) const {
    std::vector<uint8_t> candidates;
    for (uint8_t index = 0; index < kFragmentCount; ++index) {
      if (!lost[index]) candidates.push_back(index);
    }
    cost.cpu_seconds -= get_cpu_seconds();
    const Result<DecodePlan> plan = codec_.plan_decode(chunk_, candidates, targets, run);
    cost.cpu_seconds += get_cpu_seconds();
    if (!plan || plan->sources.none()) return false;
    const StoredFragments inputs = read_sources(*plan, cost);

    cost.cpu_seconds -= get_cpu_seconds();
    for (size_t index = 0; index < kFragmentCount; ++index) {
      STREW_CHECK(verify_stored_blocks(chunk_, index, plan->source_runs[index], inputs[index].span()).has_value());
    }
    const StoredFragments outputs = codec_.decode_blocks(*plan, inputs).value();
    cost.cpu_seconds += get_cpu_seconds();
    for (size_t index = 0; index < kFragmentCount; ++index) {
      STREW_CHECK(!targets[index] || std::ranges::equal(outputs[index], read_run(index, run)));
    }
    cost.target_blocks += static_cast<double>(targets.count() * run.block_count);
    ++cost.plan_count;
    return true;
  }

  const ChunkCodec& codec_;
  const Buffer& input_;
  Chunk chunk_;
  StoredFragments fragments_;
};

void compare_codes() {
  const Buffer input = Buffer::allocate(kInputBytes);
  std::ranges::generate(input, std::mt19937(1));
  const std::array<std::pair<std::string_view, const ChunkCodec*>, 3> codecs = {
      {{"reed-solomon", &get_codec(Code::kReedSolomon)},
       {"piggyback", &get_piggyback_codec()},
       {"clay", &get_codec(Code::kClay)}}};
  for (const uint16_t block_count : {1024, 1008, 700, 512, 256, 128}) {
    for (const auto& [name, codec] : codecs) {
      fmt::print("{}, {} blocks\n", name, block_count);
      Comparison comparison(*codec, input, block_count);
      comparison.measure_encoding();
      comparison.measure_rebuilds(1);
      comparison.measure_degraded_reads(1, 1);
      if (block_count != kMaxChunkBlocks) continue;
      for (const size_t lost_count : {2, 4}) {
        comparison.measure_rebuilds(lost_count);
        comparison.measure_degraded_reads(lost_count, 1);
      }
      for (const uint32_t read_blocks : {4, 16}) comparison.measure_degraded_reads(1, read_blocks);
    }
  }
}

}  // namespace
}  // namespace strew

int main() { strew::compare_codes(); }
