// Ages the volumes of one gateway with random writes, overwrites them sequentially, and prints the blocks that GC moves
// per block written in each phase. It paces GC as the product does. See journal/design/sequential-overwrites.md.
//
// Usage: compare_overwrites VOLUME_MIB [NAME=VALUE ...], with the names of Variant.
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <deque>
#include <map>
#include <random>
#include <span>
#include <string>
#include <utility>
#include <vector>

namespace {

constexpr size_t kChunkBlocks = 1024;

struct Variant {
  double get_option(const std::string& name, double default_value) const {
    return options.contains(name) ? options.at(name) : default_value;
  }

  std::map<std::string, double> options;
  size_t volume_count = get_option("volume_count", 2);
  double live_fraction = get_option("live_fraction", 0.7);  // Of the space that is in chunks or free.
  size_t step_chunks = get_option("step_chunks", 2);
  size_t flush_chunks = get_option("flush_chunks", 1);               // This many are sorted by address together.
  bool orders_by_address = get_option("orders_by_address", 0) != 0;  // The victims of a pass, instead of by age.
  bool credits_dead_chunks = get_option("credits_dead_chunks", 0) != 0;
  double max_score = get_option("max_score", INFINITY);   // In the reclaim ratio, during sequential writes.
  double skipped_share = get_option("skipped_share", 0);  // Of the volume, ahead of a sequential writer.
};

class Model {
 public:
  Model(const Variant& variant, size_t volume_blocks)
      : variant_(variant), volume_blocks_(volume_blocks), owners_(variant.volume_count * volume_blocks) {
    for (uint32_t first = 0; first < owners_.size(); first += kChunkBlocks) write_chunks(make_range(first));
  }

  static std::vector<uint32_t> make_range(uint32_t first) {
    std::vector<uint32_t> addresses(kChunkBlocks);
    for (uint32_t& address : addresses) address = first++;
    return addresses;
  }

  void write_randomly(double pass_count) {
    for (size_t count = 0; count < pass_count * owners_.size();) {
      const uint32_t first = random_() % variant_.volume_count * volume_blocks_;
      std::vector<uint32_t> addresses(variant_.flush_chunks * kChunkBlocks);
      for (uint32_t& address : addresses) address = first + random_() % volume_blocks_;
      count += addresses.size();
      write_and_collect(std::move(addresses));
    }
  }

  void write_sequentially(double pass_count) {
    is_sequential_ = true;
    for (size_t count = 0; count < pass_count * volume_blocks_; count += kChunkBlocks) {
      for (size_t volume = 0; volume < variant_.volume_count; ++volume) {
        write_and_collect(make_range(volume * volume_blocks_ + cursor_));
      }
      cursor_ = (cursor_ + kChunkBlocks) % volume_blocks_;
    }
  }

  double take_moved_ratio() { return 1.0 * std::exchange(moved_blocks_, 0) / std::exchange(client_blocks_, 0); }
  double get_free_fraction() const { return 1 - stored_blocks_ * variant_.live_fraction / owners_.size(); }

 private:
  struct Chunk {
    std::vector<uint32_t> addresses;
    uint32_t live_blocks = 0;
    uint64_t creation_time = 0;
  };

  void write_chunks(std::vector<uint32_t> addresses) {
    std::ranges::sort(addresses);
    addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
    for (size_t first = 0; first < addresses.size(); first += kChunkBlocks) {
      const uint32_t count = std::min(kChunkBlocks, addresses.size() - first);
      chunks_[++last_serial_] = {{&addresses[first], &addresses[first] + count}, count, time_ += count};
      stored_blocks_ += count + 8;
      for (const uint32_t address : std::span(addresses).subspan(first, count)) {
        const auto old = chunks_.find(std::exchange(owners_[address], last_serial_));
        if (old == chunks_.end() || --old->second.live_blocks > 0) continue;
        stored_blocks_ -= old->second.addresses.size() + 8;
        std::erase(victims_, old->first);
        chunks_.erase(old);
      }
    }
  }

  double get_reclaim_ratio() const {
    const double score = is_sequential_ ? std::min(score_, variant_.max_score) : score_;
    return std::max(0.0, 2 - std::max(get_free_fraction(), 0.0) / (0.025 * std::pow(score, 1.5)));
  }

  void add_backlog(double block_count) {
    const double limit = std::max(get_free_fraction(), 0.01) * stored_blocks_ / 2;
    backlog_blocks_ = std::max(backlog_blocks_ + block_count, -limit);
  }

  void write_and_collect(std::vector<uint32_t> addresses) {
    const double block_count = addresses.size();
    const double expected_blocks = stored_blocks_ + block_count;
    client_blocks_ += block_count;
    write_chunks(std::move(addresses));
    if (victims_.empty() || get_reclaim_ratio() == 0) plan_pass();
    add_backlog(get_reclaim_ratio() * block_count);
    if (variant_.credits_dead_chunks) add_backlog(std::min(stored_blocks_ - expected_blocks, 0.0));
    while (backlog_blocks_ > 0 || get_free_fraction() < 0) {
      if (victims_.empty()) plan_pass();
      if (victims_.empty()) break;
      const double previous_blocks = stored_blocks_;
      run_step();
      if (stored_blocks_ >= previous_blocks) break;
    }
    backlog_blocks_ = std::min(backlog_blocks_, 0.0);
  }

  std::vector<uint32_t> list_live_blocks(uint32_t serial) const {
    std::vector<uint32_t> live = chunks_.at(serial).addresses;
    std::erase_if(live, [&](uint32_t address) { return owners_[address] != serial; });
    return live;
  }

  uint32_t get_median_address(uint32_t serial) const {
    const std::vector<uint32_t> live = list_live_blocks(serial);
    return live[live.size() / 2] % volume_blocks_;
  }

  void plan_pass() {
    std::vector<std::vector<std::pair<double, uint32_t>>> candidates(variant_.volume_count);
    for (const auto& [serial, chunk] : chunks_) {
      const double weight = std::clamp(std::sqrt((time_ - chunk.creation_time) / stored_blocks_), 0.2, 2.0);
      const double utilization = chunk.live_blocks / (chunk.addresses.size() + 8.0);
      const double score = (1 / utilization - 1) * weight;
      if (utilization > 0.95 || (utilization > 0.25 && 0.05 * std::pow(score, 1.5) < get_free_fraction())) continue;
      if (is_sequential_ && variant_.skipped_share > 0 &&
          get_median_address(serial) - cursor_ < variant_.skipped_share * volume_blocks_) {
        continue;
      }
      candidates[chunk.addresses.front() / volume_blocks_].emplace_back(score, serial);
    }
    score_ = 0;
    victims_.clear();
    for (auto& ranking : candidates) {
      std::ranges::sort(ranking, std::greater());
      std::deque<uint32_t> victims;
      double live_blocks = 0, score_sum = 0;
      for (const auto& [score, serial] : ranking) {
        if (live_blocks >= (volume_blocks_ - cursor_) / 16.0) break;
        victims.push_back(serial);
        live_blocks += chunks_[serial].live_blocks;
        score_sum += score * chunks_[serial].live_blocks;
      }
      if (score_sum / live_blocks > score_) std::tie(score_, victims_) = std::pair(score_sum / live_blocks, victims);
    }
    std::map<uint32_t, uint32_t> keys;
    for (const uint32_t serial : victims_)
      keys[serial] = variant_.orders_by_address ? get_median_address(serial) : serial;
    std::ranges::sort(victims_, {}, [&](uint32_t serial) { return keys[serial]; });
  }

  void run_step() {
    const size_t step_blocks = variant_.step_chunks * kChunkBlocks;
    std::vector<uint32_t> moved;
    for (size_t rank = 0; rank < victims_.size() && moved.size() < step_blocks; ++rank) {
      std::ranges::copy(list_live_blocks(victims_[rank]), std::back_inserter(moved));
    }
    if (moved.size() < step_blocks) victims_.clear();
    moved.resize(std::min(moved.size(), step_blocks));
    moved_blocks_ += moved.size();
    const double previous_blocks = stored_blocks_;
    write_chunks(std::move(moved));
    add_backlog(stored_blocks_ - previous_blocks);
  }

  Variant variant_;
  size_t volume_blocks_;
  std::vector<uint32_t> owners_;  // The serial of each block's chunk.
  std::map<uint32_t, Chunk> chunks_;
  std::deque<uint32_t> victims_;
  std::mt19937_64 random_{1};
  uint32_t last_serial_ = 0, cursor_ = 0;
  uint64_t time_ = 0, client_blocks_ = 0, moved_blocks_ = 0;
  double stored_blocks_ = 0, backlog_blocks_ = 0, score_ = 0;
  bool is_sequential_ = false;
};

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 2) return std::fputs("usage: compare_overwrites VOLUME_MIB [NAME=VALUE ...]\n", stderr), 1;
  std::map<std::string, double> options;
  for (const std::string argument : std::span(arguments, argument_count).subspan(2)) {
    options[argument.substr(0, argument.find('='))] = std::stod(argument.substr(argument.find('=') + 1));
  }
  Model model({options}, std::stoul(arguments[1]) / 4 * kChunkBlocks);
  model.write_randomly(1.5);
  model.take_moved_ratio();
  model.write_randomly(1);
  std::printf("random %.2f, free %.3f; sequential by fifths", model.take_moved_ratio(), model.get_free_fraction());
  double sum = 0;
  for (int fifth = 0; fifth < 5; ++fifth) {
    model.write_sequentially(0.2);
    const double ratio = model.take_moved_ratio();
    sum += ratio;
    std::printf(" %.2f", ratio);
  }
  std::printf(", whole %.2f\n", sum / 5);
}
