// Replays the load generator's writes on a model of one gateway, and prints each GC policy's write amplification.
//
// The model has per-volume chunks, a memtable that absorbs overwrites, and GC in rounds. It leaves out time, short
// chunks and the index. See journal/design/garbage-collection.md.
#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>
#include <deque>
#include <future>
#include <vector>

#include "load/workload.h"

namespace strew::load {
namespace {

constexpr uint32_t kChunkBlocks = 1024;
constexpr uint32_t kVolumeCount = 16;
// With a power of two, the load generator would put the hottest blocks next to each other.
constexpr uint32_t kVolumeBlocks = 259 * kChunkBlocks;
constexpr uint32_t kBlockCount = kVolumeCount * kVolumeBlocks;
constexpr size_t kMemtableBlocks = 32 * kChunkBlocks;
constexpr double kUsedFraction = 0.98;  // Of the usable capacity. The rest is free space and checksums.
constexpr uint32_t kNoChunk = UINT32_MAX;
constexpr size_t kStreamCount = 6;

enum class Selection { kGreedy, kCostBenefit, kSquareRootAge };
enum class Separation {
  kNone,
  kRelocations,  // Relocated blocks are apart from flushed ones.
  kLifetime,     // SepBIT: 2 streams of flushed blocks by the lifetime of what they replace, and 4 of relocated ones.
};

struct Policy {
  const char* name;
  Selection selection;
  Separation separation;
  uint32_t round_divisor = 16;  // A round selects this fraction of all chunks.
};

struct Load {
  const char* name;
  WorkloadSettings workload;
};

class Model {
 public:
  Model(Policy policy, double live_fraction)
      : policy_(policy), max_chunk_count_(kBlockCount / live_fraction * kUsedFraction / kChunkBlocks) {
    for (uint32_t block = 0; block < kBlockCount; ++block) append_block(block, 1);
  }

  void write_block(uint32_t block) {
    memtable_times_[block] = ++client_blocks;
    memtable_.push_back(block);
    if (memtable_.size() <= kMemtableBlocks) return;
    const uint32_t oldest = memtable_.front();
    memtable_.pop_front();
    if (memtable_times_[oldest] + kMemtableBlocks == client_blocks) flush_block(oldest);
  }

  uint64_t client_blocks = 0;
  uint64_t flushed_blocks = 0;
  uint64_t relocated_blocks = 0;

 private:
  struct Chunk {
    std::vector<uint32_t> blocks;
    uint32_t live_blocks = 0;
    uint64_t creation_time = 0;
    size_t stream = 0;
  };

  void flush_block(uint32_t block) {
    const bool is_short_lived = flushed_blocks - flush_times_[block] < hot_chunk_lifetime_;
    flush_times_[block] = ++flushed_blocks;
    append_block(block, policy_.separation == Separation::kLifetime && is_short_lived ? 0 : 1);
    while (chunks_.size() - free_chunks_.size() > max_chunk_count_) collect_chunk();
  }

  void append_block(uint32_t block, size_t stream) {
    if (locations_[block] != kNoChunk) --chunks_[locations_[block]].live_blocks;
    uint32_t& index = open_chunks_[block / kVolumeBlocks * kStreamCount + stream];
    if (index == kNoChunk) {
      if (free_chunks_.empty()) {
        free_chunks_.push_back(chunks_.size());
        chunks_.emplace_back();
      }
      index = free_chunks_.back();
      free_chunks_.pop_back();
    }
    Chunk& chunk = chunks_[locations_[block] = index];
    chunk.blocks.push_back(block);
    ++chunk.live_blocks;
    chunk.creation_time = flushed_blocks;
    chunk.stream = stream;
    if (chunk.blocks.size() == kChunkBlocks) index = kNoChunk;
  }

  double compute_score(const Chunk& chunk) const {
    const double utilization = (chunk.live_blocks + 0.01) / kChunkBlocks;
    const double age = flushed_blocks - chunk.creation_time + 1;
    if (policy_.selection == Selection::kGreedy) return 1 - utilization;
    return (1 - utilization) / utilization * (policy_.selection == Selection::kCostBenefit ? age : std::sqrt(age));
  }

  void plan_round() {
    for (uint32_t index = 0; index < chunks_.size(); ++index) {
      if (chunks_[index].blocks.size() == kChunkBlocks) victims_.push_back(index);
    }
    std::ranges::sort(victims_, {}, [&](uint32_t index) { return compute_score(chunks_[index]); });
    victims_.erase(victims_.begin(), victims_.end() - max_chunk_count_ / policy_.round_divisor);
  }

  size_t choose_relocation_stream(uint32_t block, size_t source_stream) const {
    if (policy_.separation != Separation::kLifetime) return policy_.separation == Separation::kNone ? 1 : 2;
    if (source_stream == 0) return 2;
    const double age = (flushed_blocks - flush_times_[block]) / hot_chunk_lifetime_;
    return age < 4 ? 3 : (age < 16 ? 4 : 5);
  }

  void collect_chunk() {
    if (victims_.empty()) plan_round();
    const uint32_t index = victims_.back();
    victims_.pop_back();
    const Chunk victim = chunks_[index];
    if (victim.stream == 0) hot_chunk_lifetime_ += (flushed_blocks - victim.creation_time - hot_chunk_lifetime_) / 16;
    for (const uint32_t block : victim.blocks) {
      if (locations_[block] != index) continue;
      append_block(block, choose_relocation_stream(block, victim.stream));
      ++relocated_blocks;
    }
    chunks_[index] = {};
    free_chunks_.push_back(index);
  }

  Policy policy_;
  size_t max_chunk_count_;
  std::vector<Chunk> chunks_;
  std::vector<uint32_t> free_chunks_;
  std::vector<uint32_t> victims_;  // The best is last.
  std::vector<uint32_t> open_chunks_ = std::vector<uint32_t>(kVolumeCount * kStreamCount, kNoChunk);
  std::vector<uint32_t> locations_ = std::vector<uint32_t>(kBlockCount, kNoChunk);
  std::vector<uint64_t> flush_times_ = std::vector<uint64_t>(kBlockCount);
  std::vector<uint64_t> memtable_times_ = std::vector<uint64_t>(kBlockCount);
  std::deque<uint32_t> memtable_;
  double hot_chunk_lifetime_ = kBlockCount / 4;
};

// Returns the blocks written to chunks per flushed block and per client block, after flushing twice the live data.
std::pair<double, double> measure_policy(Policy policy, const WorkloadSettings& workload, double live_fraction) {
  Model model(policy, live_fraction);
  RequestGenerator generator(workload, 1);
  std::mt19937_64 random(2);
  std::discrete_distribution<uint32_t> volumes(kVolumeCount, 0.5, kVolumeCount + 0.5,
                                               [&](double rank) { return std::pow(rank, -workload.volume_skew); });
  const auto flush_live_data = [&](uint64_t pass_count) {
    while (model.flushed_blocks < pass_count * kBlockCount) {
      const Request request = generator.generate_request(kVolumeBlocks, 0);
      const uint32_t first = volumes(random) * kVolumeBlocks + request.first_block;
      for (uint32_t offset = 0; offset < request.block_count; ++offset) model.write_block(first + offset);
    }
    return std::array<double, 3>{1.0 * model.client_blocks, 1.0 * model.flushed_blocks, 1.0 * model.relocated_blocks};
  };
  const std::array start = flush_live_data(2);
  const std::array end = flush_live_data(3);
  const double written_blocks = end[1] - start[1] + end[2] - start[2];
  return {written_blocks / (end[1] - start[1]), written_blocks / (end[0] - start[0])};
}

void compare_policies() {
  WorkloadSettings cloud = make_cloud_workload();
  cloud.write_percent = 100;
  const std::array loads{
      Load{"cloud", cloud},
      Load{"Zipf 0.9", {.write_percent = 100, .pattern = AddressPattern::kZipf, .zipf_exponent = 0.9}},
      Load{"uniform", {.write_percent = 100}}};
  const std::array policies{
      Policy{"greedy, no separation", Selection::kGreedy, Separation::kNone},
      Policy{"greedy", Selection::kGreedy, Separation::kRelocations},
      Policy{"greedy, SepBIT", Selection::kGreedy, Separation::kLifetime},
      Policy{"cost-benefit, no separation", Selection::kCostBenefit, Separation::kNone},
      Policy{"cost-benefit", Selection::kCostBenefit, Separation::kRelocations},
      Policy{"cost-benefit, SepBIT", Selection::kCostBenefit, Separation::kLifetime},
      Policy{"square root of age", Selection::kSquareRootAge, Separation::kRelocations},
      Policy{"square root of age, SepBIT", Selection::kSquareRootAge, Separation::kLifetime},
      Policy{"cost-benefit, rounds of 1/256", Selection::kCostBenefit, Separation::kRelocations, 256}};
  std::printf("Blocks written per flushed block (per client block), at 80%% live data\n%-32s", "");
  for (const Load& load : loads) std::printf("%-14s", load.name);
  for (const Policy& policy : policies) {
    std::vector<std::future<std::pair<double, double>>> results;
    for (const Load& load : loads) results.push_back(std::async(measure_policy, policy, load.workload, 0.8));
    std::printf("\n%-32s", policy.name);
    for (auto& result : results) {
      const auto [per_flushed_block, per_client_block] = result.get();
      std::printf("%.2f (%.2f)   ", per_flushed_block, per_client_block);
    }
  }
  std::printf("\n");
}

}  // namespace
}  // namespace strew::load

int main() { strew::load::compare_policies(); }
