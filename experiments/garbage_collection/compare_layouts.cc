// Replays the cloud load on a model of one gateway that flushes and collects as the product does: by volume, in address
// order, and with large writes in chunks of their own. It prints the write amplification of each variant, and the
// fragment requests that a sequential MiB then takes. See journal/design/garbage-collection.md.
//
// Usage: compare_layouts VOLUME_MIB [NAME=VALUE ...], with the names of Variant.
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <deque>
#include <map>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "load/workload.h"

namespace strew::load {
namespace {

constexpr size_t kChunkBlocks = 1024;
constexpr size_t kDirectWriteBlocks = 128;
constexpr size_t kVolumeCount = 8;

struct Variant {
  double get_option(const std::string& name, double default_value) const {
    return options.contains(name) ? options.at(name) : default_value;
  }

  std::map<std::string, double> options;
  double live_fraction = get_option("live_fraction", 0.806);  // Of the space in chunks.
  size_t journal_blocks = get_option("journal_mib", 128) * 256;
  // Blocks are sorted into chunks by: 0, their address; 1, the age of the chunk that held their address; 2, the
  // interval between their last two writes, or since the last; 3, their true write rate, which no gateway knows.
  int flush_order = get_option("flush_order", 0);
  int gc_order = get_option("gc_order", 0);
  size_t flush_chunk_blocks = get_option("flush_chunk_blocks", kChunkBlocks);
  size_t gc_chunk_blocks = get_option("gc_chunk_blocks", kChunkBlocks);
  size_t step_blocks = get_option("step_chunks", 2) * kChunkBlocks;
  size_t pass_divisor = get_option("pass_divisor", 64);
  double age_exponent = get_option("age_exponent", 0.5);
  double min_age = get_option("min_age", 0.04);
  double relocated_weight = get_option("relocated_weight", 1);
  // A victim's weight follows: 0, its age; 1, the rate at which its blocks have lately died; 2, their true write rate.
  int weight_source = get_option("weight_source", 0);
  double rate_memory = get_option("rate_memory", 0.25);  // In multiples of the stored blocks.
  bool orders_by_data_age = get_option("orders_by_data_age", 0) != 0;
  // GC also moves the blocks in an address gap of up to this size between two that it moves.
  size_t filled_gap_blocks = get_option("filled_gap_blocks", 0);
};

class Model {
 public:
  Model(const Variant& variant, size_t volume_blocks)
      : variant_(variant), volume_blocks_(volume_blocks), blocks_(kVolumeCount * volume_blocks) {
    std::vector<uint32_t> addresses;
    for (uint32_t address = 0; address < blocks_.size(); ++address) {
      addresses.push_back(address);
      if ((address + 1) % volume_blocks == 0) write_chunks(std::exchange(addresses, {}), 0, kChunkBlocks, false);
    }
  }

  void count_write(uint32_t first, uint32_t count) {
    for (Block& block : std::span(blocks_).subspan(first, count)) ++block.true_write_count;
  }

  void write_blocks(uint32_t first, uint32_t count) {
    client_blocks += count;
    std::vector<uint32_t> direct;
    for (uint32_t address = first; address < first + count; ++address) {
      Block& block = blocks_[address];
      block.write_interval = client_blocks - std::exchange(block.write_time, client_blocks);
      block.journal_position = count < kDirectWriteBlocks ? ++journal_end_ : 0;
      if (count >= kDirectWriteBlocks) direct.push_back(address);
      if (count < kDirectWriteBlocks) memtables_[first / volume_blocks_].emplace_back(address, journal_end_);
    }
    write_chunks(std::move(direct), 0, kChunkBlocks, false);
    for (Memtable& memtable : memtables_) flush_due_blocks(memtable);
    while (stored_blocks_ > blocks_.size() / variant_.live_fraction) run_step();
  }

  double count_read_requests(size_t volume_count, uint32_t max_gap_blocks) const {
    size_t request_count = 0;
    for (size_t first = 0; first + 256 <= volume_count * volume_blocks_; first += 256) {
      std::map<std::pair<uint32_t, uint32_t>, uint32_t> last_offsets;  // By chunk and fragment.
      for (const Block& block : std::span(blocks_).subspan(first, 256)) {
        const uint32_t fragment = block.offset / ((chunks_[block.chunk].addresses.size() + 7) / 8);
        const auto [entry, is_new] = last_offsets.try_emplace({block.chunk, fragment});
        request_count += is_new || block.offset > entry->second + 1 + max_gap_blocks;
        entry->second = block.offset;
      }
    }
    return 256.0 * request_count / (volume_count * volume_blocks_);
  }

  uint64_t client_blocks = 0;
  uint64_t flushed_blocks = 0;
  uint64_t relocated_blocks = 0;

 private:
  struct Block {
    uint32_t chunk = 0, offset = 0, journal_position = 0, write_time = 0, write_interval = 0, true_write_count = 0;
  };
  struct Chunk {
    std::vector<uint32_t> addresses;
    uint32_t live_blocks = 0;
    uint64_t creation_time = 0;
    double mean_write_time = 0;
    bool is_relocated = false;
    double recent_deaths = 0;  // Decays from last_death_time on.
    uint64_t last_death_time = 0;
  };
  using Memtable = std::deque<std::pair<uint32_t, uint32_t>>;  // Addresses and their journal positions.

  uint64_t get_time() const { return flushed_blocks + relocated_blocks; }

  uint64_t get_sort_key(uint32_t address, int order) const {
    const Block& block = blocks_[address];
    if (order == 1) return chunks_[block.chunk].mean_write_time;
    if (order == 2) return block.write_interval + client_blocks - block.write_time;
    return order == 3 ? block.true_write_count : 0;
  }

  void write_chunks(std::vector<uint32_t> addresses, int order, size_t chunk_blocks, bool is_relocated) {
    std::ranges::sort(addresses, {},
                      [&](uint32_t address) { return std::pair(get_sort_key(address, order), address); });
    (is_relocated ? relocated_blocks : flushed_blocks) += addresses.size();
    for (size_t first = 0; first < addresses.size(); first += chunk_blocks) {
      if (free_chunks_.empty()) {
        free_chunks_.push_back(chunks_.size());
        chunks_.emplace_back();
      }
      const uint32_t index = free_chunks_.back();
      free_chunks_.pop_back();
      const uint32_t count = std::min(chunk_blocks, addresses.size() - first);
      Chunk& chunk =
          chunks_[index] = {{&addresses[first], &addresses[first] + count}, count, get_time(), 0, is_relocated};
      std::ranges::sort(chunk.addresses);
      stored_blocks_ += count + 8;
      for (uint32_t offset = 0; offset < count; ++offset) {
        Block& block = blocks_[chunk.addresses[offset]];
        block.offset = offset;
        chunk.mean_write_time += 1.0 * block.write_time / count;
        release_block(std::exchange(block.chunk, index));
      }
    }
  }

  double get_decay(uint64_t time) const {
    return std::exp(-1.0 * (get_time() - time) / (variant_.rate_memory * stored_blocks_));
  }

  // The expected lifetime of the chunk's live blocks, in multiples of the stored blocks.
  double estimate_lifetime(uint32_t index) const {
    const Chunk& chunk = chunks_[index];
    if (variant_.weight_source == 0) {
      return std::clamp(1.0 * (get_time() - chunk.creation_time) / stored_blocks_, variant_.min_age, 4.0);
    }
    if (variant_.weight_source == 1) {
      const double observed_time = variant_.rate_memory * (1 - get_decay(chunk.creation_time));
      return observed_time * chunk.live_blocks / (1 + chunk.recent_deaths * get_decay(chunk.last_death_time));
    }
    double write_count = 1;
    for (const uint32_t address : chunk.addresses) {
      if (blocks_[address].chunk == index) write_count += blocks_[address].true_write_count;
    }
    return chunk.live_blocks / write_count;
  }

  void release_block(uint32_t index) {
    Chunk& chunk = chunks_[index];
    chunk.recent_deaths = 1 + chunk.recent_deaths * get_decay(std::exchange(chunk.last_death_time, get_time()));
    if (index == 0 || --chunks_[index].live_blocks > 0) return;
    stored_blocks_ -= std::exchange(chunks_[index], {}).addresses.size() + 8;
    free_chunks_.push_back(index);
    std::erase(victims_, index);
  }

  void flush_due_blocks(Memtable& memtable) {
    const auto is_due = [&] { return memtable.front().second + variant_.journal_blocks < journal_end_; };
    std::vector<uint32_t> addresses;
    for (; !memtable.empty() && (is_due() || addresses.size() % kChunkBlocks != 0); memtable.pop_front()) {
      const auto [address, position] = memtable.front();
      if (blocks_[address].journal_position == position) addresses.push_back(address);
    }
    write_chunks(std::move(addresses), variant_.flush_order, variant_.flush_chunk_blocks, false);
  }

  void plan_pass() {
    std::vector<std::pair<double, uint32_t>> candidates[kVolumeCount];
    for (uint32_t index = 1; index < chunks_.size(); ++index) {
      const Chunk& chunk = chunks_[index];
      if (chunk.live_blocks == 0) continue;
      const double age = estimate_lifetime(index);
      const double score = ((chunk.addresses.size() + 8.0) / chunk.live_blocks - 1) *
                           std::pow(age, variant_.age_exponent) * (chunk.is_relocated ? variant_.relocated_weight : 1);
      candidates[chunk.addresses.front() / volume_blocks_].emplace_back(score, index);
    }
    double best_score = 0;
    for (auto& ranking : candidates) {
      std::ranges::sort(ranking, std::greater());
      std::deque<uint32_t> victims;
      double live_blocks = 0, score_sum = 0;
      for (const auto& [score, index] : ranking) {
        if (live_blocks >= kChunkBlocks && victims.size() * variant_.pass_divisor >= ranking.size()) break;
        victims.push_back(index);
        live_blocks += chunks_[index].live_blocks;
        score_sum += score * chunks_[index].live_blocks;
      }
      if (score_sum / live_blocks > best_score)
        std::tie(best_score, victims_) = std::pair(score_sum / live_blocks, victims);
    }
    std::ranges::sort(victims_, {}, [&](uint32_t index) -> double {
      return variant_.orders_by_data_age ? chunks_[index].mean_write_time : chunks_[index].creation_time;
    });
  }

  void run_step() {
    if (victims_.empty()) plan_pass();
    std::vector<uint32_t> moved;
    for (size_t rank = 0; rank < victims_.size() && moved.size() < variant_.step_blocks; ++rank) {
      for (const uint32_t address : chunks_[victims_[rank]].addresses) {
        if (blocks_[address].chunk == victims_[rank] && moved.size() < variant_.step_blocks) moved.push_back(address);
      }
    }
    if (moved.size() < variant_.step_blocks) victims_.clear();
    moved.resize(moved.size() - moved.size() % (kChunkBlocks / 2));
    std::ranges::sort(moved);
    for (size_t index = 1, count = moved.size(); index < count; ++index) {
      if (moved[index] - moved[index - 1] > variant_.filled_gap_blocks + 1) continue;
      for (uint32_t address = moved[index - 1] + 1; address < moved[index]; ++address) moved.push_back(address);
    }
    const size_t chunk_count =
        std::max<size_t>(1, (moved.size() + variant_.gc_chunk_blocks * 3 / 4) / variant_.gc_chunk_blocks);
    write_chunks(moved, variant_.gc_order, (moved.size() + chunk_count - 1) / chunk_count, true);
  }

  Variant variant_;
  size_t volume_blocks_;
  std::vector<Block> blocks_;
  std::vector<Chunk> chunks_ = std::vector<Chunk>(1);  // Index 0 stands for no chunk.
  std::vector<uint32_t> free_chunks_;
  std::deque<uint32_t> victims_;
  Memtable memtables_[kVolumeCount];
  uint32_t journal_end_ = 0;
  uint64_t stored_blocks_ = 0;
};

// As bench/aging.py: clients write twice the live data before the measurement, and once during it.
void measure_variant(const Variant& variant, size_t volume_blocks) {
  Model model(variant, volume_blocks);
  const WorkloadSettings workload = make_cloud_workload();
  RequestGenerator generator(workload, 1);
  std::mt19937_64 random(2);
  std::discrete_distribution<uint32_t> volumes(kVolumeCount, 0.5, kVolumeCount + 0.5,
                                               [&](double rank) { return std::pow(rank, -workload.volume_skew); });
  const auto replay_passes = [&](double pass_count, void (Model::*write)(uint32_t, uint32_t)) {
    for (size_t block_count = 0; block_count < pass_count * kVolumeCount * volume_blocks;) {
      const Request request = generator.generate_request(volume_blocks, 0);
      (model.*write)(volumes(random) * volume_blocks + request.first_block, request.block_count);
      block_count += request.block_count;
    }
  };
  if (variant.flush_order == 3 || variant.gc_order == 3 || variant.weight_source == 2) replay_passes(100, &Model::count_write);
  replay_passes(variant.get_option("aging_passes", 2), &Model::write_blocks);
  const double client_blocks = model.client_blocks, flushed = model.flushed_blocks, relocated = model.relocated_blocks;
  replay_passes(1, &Model::write_blocks);
  const double flush_ratio = (model.flushed_blocks - flushed) / (model.client_blocks - client_blocks);
  const double gc_ratio = (model.relocated_blocks - relocated) / (model.client_blocks - client_blocks);
  std::printf("flushed %.2f + moved %.2f = %.2f; requests per MiB %.1f, busiest two %.1f; with any gap %.1f\n",
              flush_ratio, gc_ratio, flush_ratio + gc_ratio, model.count_read_requests(kVolumeCount, 4),
              model.count_read_requests(2, 4), model.count_read_requests(2, kChunkBlocks));
}

}  // namespace
}  // namespace strew::load

int main(int argument_count, char** arguments) {
  if (argument_count < 2) return std::fputs("usage: compare_layouts VOLUME_MIB [NAME=VALUE ...]\n", stderr), 1;
  std::map<std::string, double> options;
  for (const std::string argument : std::span(arguments, argument_count).subspan(2)) {
    options[argument.substr(0, argument.find('='))] = std::stod(argument.substr(argument.find('=') + 1));
  }
  strew::load::measure_variant({options}, std::stoul(arguments[1]) * 256);
}
