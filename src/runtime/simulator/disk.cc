#include "runtime/simulator/disk.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <iterator>
#include <ranges>

namespace strew {
namespace {

constexpr uint64_t kAtomicSectorBytes = 512;
constexpr Duration kDiscardLatency = 20ms;  // Writes that start later can overtake it.
constexpr Duration kHangPollInterval = 100ms;
constexpr std::array<uint8_t, kBlockBytes> kZeroBlock{};
constexpr std::array kSurvivalProbabilities{0.0, 0.1, 0.5, 0.9, 0.99, 1.0};

}  // namespace

class SimulatedDisk::OpenDevice : public Device {
 public:
  explicit OpenDevice(SimulatedDisk& disk) : disk_(disk), size_bytes_(disk.size_bytes_) { disk_.is_open_ = true; }
  OpenDevice(const OpenDevice&) = delete;
  OpenDevice& operator=(const OpenDevice&) = delete;
  ~OpenDevice() override {
    disk_.tear_pending_writes();
    disk_.is_open_ = false;
  }

  uint64_t get_size_bytes() const override { return size_bytes_; }
  Task<Result<>> read(uint64_t offset, Buffer destination) override {
    return disk_.submit(false, offset, {std::move(destination)});
  }
  Task<Result<>> write(uint64_t offset, BufferChain data) override {
    return disk_.submit(true, offset, std::move(data));
  }
  Task<Result<>> write_unsynced(uint64_t offset, BufferChain data) override {
    return disk_.submit(true, offset, std::move(data), true);
  }
  Task<Result<>> sync() override { return disk_.submit(true, 0, {}); }
  Task<Result<>> check_presence() override {
    if (disk_.faults_.is_missing) co_return make_error(ErrorCode::kIo, "the device is missing");
    if (disk_.size_bytes_ < size_bytes_) co_return make_error(ErrorCode::kIo, "the device has shrunk");
    size_bytes_ = disk_.size_bytes_;
    is_out_of_space_ = disk_.faults_.is_out_of_space;
    co_return {};
  }
  bool is_out_of_space() const override { return is_out_of_space_; }
  Task<> preallocate(uint64_t offset, uint64_t size_bytes) override {
    while (disk_.faults_.are_preallocations_hung) co_await sleep_for(kHangPollInterval);
    if (disk_.faults_.is_out_of_space) co_return;
    for (uint64_t block = offset / kBlockBytes; block < (offset + size_bytes) / kBlockBytes; ++block) {
      disk_.preallocated_blocks_.insert(block);
    }
  }
  Task<bool> discard(uint64_t offset, uint64_t size_bytes) override {
    co_await sleep_for(kDiscardLatency);
    Snapshot& blocks = disk_.blocks_;
    blocks.erase(blocks.lower_bound(offset / kBlockBytes), blocks.lower_bound((offset + size_bytes) / kBlockBytes));
    co_return true;
  }
  bool benefits_from_discard() const override { return true; }

 private:
  SimulatedDisk& disk_;
  uint64_t size_bytes_;
  bool is_out_of_space_ = false;
};

Result<std::unique_ptr<Device>> SimulatedDisk::open() {
  if (faults_.is_missing) return make_error(ErrorCode::kIo, "the device is missing");
  if (is_open_) return make_error(ErrorCode::kIo, "the device is already open");
  return std::make_unique<OpenDevice>(*this);
}

void SimulatedDisk::set_faults(const DiskFaults& faults) {
  faults_ = faults;
  if (faults_.is_hung) return;
  for (const uint64_t operation_id : std::exchange(hung_operation_ids_, {})) schedule_completion(operation_id);
}

void SimulatedDisk::flip_bit(uint64_t offset, unsigned bit_index) {
  const Buffer byte = read_bytes(offset, 1);
  *byte.data() ^= 1U << bit_index;
  write_bytes(offset, byte.span());
}

void SimulatedDisk::flip_random_bit() {
  if (blocks_.empty()) return;
  SeededRandom& random = events_.get_random();
  const auto block = std::next(blocks_.begin(), static_cast<ptrdiff_t>(random.generate_below(blocks_.size())));
  const uint64_t bit_offset = random.generate_below(kBlockBytes * 8);
  flip_bit((block->first * kBlockBytes) + (bit_offset / 8), bit_offset % 8);
}

void SimulatedDisk::make_random_block_unreadable() {
  if (blocks_.empty()) return;
  SeededRandom& random = events_.get_random();
  const auto block = std::next(blocks_.begin(), static_cast<ptrdiff_t>(random.generate_below(blocks_.size())));
  unreadable_blocks_.insert(block->first + random.generate_below(2));
}

void SimulatedDisk::truncate(uint64_t size_bytes) {
  size_bytes_ = size_bytes;
  blocks_.erase(blocks_.lower_bound(size_bytes / kBlockBytes), blocks_.end());
}

void SimulatedDisk::restore_snapshot(Snapshot snapshot) {
  blocks_ = std::move(snapshot);
  for (auto& [index, write] : unsynced_writes_) write.previous_blocks.clear();
}

void SimulatedDisk::tear_pending_writes() {
  tear_unsynced_writes();
  for (const auto& [operation_id, operation] : std::exchange(pending_, {})) {
    if (operation->is_write && !operation->data.empty() && !faults_.is_missing) {
      tear_write(*operation);
      report_if_stored(operation->offset, flatten(operation->data));
    }
    operation->result = make_error(ErrorCode::kIo, "the operation was interrupted");
    operation->completed.set();
  }
}

Buffer SimulatedDisk::read_bytes(uint64_t offset, size_t size) const {
  Buffer result = Buffer::allocate(size);
  copy_bytes(offset, result.span());
  return result;
}

void SimulatedDisk::copy_bytes(uint64_t offset, MutableBytes destination) const {
  while (!destination.empty()) {
    const size_t size = std::min(destination.size(), kBlockBytes - (offset % kBlockBytes));
    const auto block = blocks_.find(offset / kBlockBytes);
    const uint8_t* source = block == blocks_.end() ? kZeroBlock.data() : block->second.data();
    std::memcpy(destination.data(), source + (offset % kBlockBytes), size);
    offset += size;
    destination = destination.subspan(size);
  }
}

void SimulatedDisk::write_bytes(uint64_t offset, Bytes data) {
  for (auto& [index, write] : unsynced_writes_) {
    auto& blocks = write.previous_blocks;
    blocks.erase(blocks.lower_bound(offset / kBlockBytes),
                 blocks.lower_bound(divide_rounding_up(offset + data.size(), kBlockBytes)));
  }
  store_bytes(offset, data);
}

void SimulatedDisk::store_unsynced(uint64_t offset, const Buffer& data) {
  UnsyncedWrite& write = unsynced_writes_[unsynced_write_count_++] = {offset, data};
  for (uint64_t index = offset / kBlockBytes; index < (offset + data.size()) / kBlockBytes; ++index) {
    const auto block = blocks_.find(index);
    write.previous_blocks.emplace(index, block == blocks_.end() ? Buffer() : block->second);
  }
  store_bytes(offset, data.span());
}

void SimulatedDisk::sync_writes(uint64_t write_count) {
  while (!unsynced_writes_.empty() && unsynced_writes_.begin()->first < write_count) {
    const auto write = unsynced_writes_.extract(unsynced_writes_.begin());
    if (write_observer_) write_observer_(write.mapped().offset, write.mapped().data);
  }
}

void SimulatedDisk::tear_unsynced_writes() {
  SeededRandom& random = events_.get_random();
  for (const auto& [write_index, write] : std::views::reverse(unsynced_writes_)) {
    const double survival_probability = random.choose_element(kSurvivalProbabilities);
    for (const auto& [index, block] : write.previous_blocks) {
      const Bytes previous = block.empty() ? Bytes(kZeroBlock) : Bytes(block.span());
      for (uint64_t offset = 0; offset < kBlockBytes; offset += kAtomicSectorBytes) {
        if (random.generate_bool(survival_probability)) continue;
        store_bytes((index * kBlockBytes) + offset, previous.subspan(offset, kAtomicSectorBytes));
      }
    }
    if (write_observer_) failed_writes_.emplace_back(write.offset, write.data);
  }
  unsynced_writes_.clear();
}

void SimulatedDisk::store_bytes(uint64_t offset, Bytes data) {
  while (!data.empty()) {
    const uint64_t block_index = offset / kBlockBytes;
    const size_t size = std::min(data.size(), kBlockBytes - (offset % kBlockBytes));
    Buffer block = size == kBlockBytes ? Buffer::allocate(size) : read_bytes(block_index * kBlockBytes, kBlockBytes);
    std::memcpy(block.data() + (offset % kBlockBytes), data.data(), size);
    if (std::memcmp(block.data(), kZeroBlock.data(), kBlockBytes) == 0) {
      blocks_.erase(block_index);
    } else {
      blocks_.insert_or_assign(block_index, std::move(block));
    }
    offset += size;
    data = data.subspan(size);
  }
}

Task<Result<>> SimulatedDisk::submit(bool is_write, uint64_t offset, BufferChain data, bool is_unsynced) {
  STREW_CHECK(offset % kBlockBytes == 0);
  for (const Buffer& piece : data) {
    STREW_CHECK(piece.size() % kBlockBytes == 0 && reinterpret_cast<uintptr_t>(piece.data()) % kBlockBytes == 0);
  }
  const auto operation = std::make_shared<Operation>();
  operation->is_write = is_write;
  operation->is_unsynced = is_unsynced;
  operation->covered_write_count = unsynced_write_count_;
  operation->offset = offset;
  operation->data = std::move(data);
  pending_.emplace(next_operation_id_, operation);
  schedule_completion(next_operation_id_++);
  co_await operation->completed.wait();
  co_return operation->result;
}

void SimulatedDisk::schedule_completion(uint64_t operation_id) {
  Duration latency = events_.get_random().generate_duration(latency_) + faults_.extra_latency;
  if (faults_.bytes_per_second > 0 && pending_.contains(operation_id)) {
    const uint64_t size_bytes = get_total_size(pending_.at(operation_id)->data);
    busy_end_time_ = std::max(busy_end_time_, events_.get_time()) +
                     std::chrono::microseconds(size_bytes * 1'000'000 / faults_.bytes_per_second);
    latency += busy_end_time_ - events_.get_time();
  }
  events_.schedule(latency, [this, operation_id] { complete(operation_id); });
}

void SimulatedDisk::complete(uint64_t operation_id) {
  const auto is_kind_hung = [this](const Operation& operation) {
    return (operation.is_write ? faults_.are_writes_hung : faults_.are_reads_hung) &&
           operation.offset >= faults_.min_hung_offset;
  };
  if (faults_.is_hung || (pending_.contains(operation_id) && is_kind_hung(*pending_.at(operation_id)))) {
    hung_operation_ids_.push_back(operation_id);
    return;
  }
  const auto entry = pending_.extract(operation_id);
  if (entry.empty()) return;
  Operation& operation = *entry.mapped();
  events_.record_trace(operation.offset);
  operation.result = execute(operation);
  operation.completed.set();
}

Result<> SimulatedDisk::execute(const Operation& operation) {
  const Buffer data = flatten(operation.data);
  if (faults_.is_missing) return make_error(ErrorCode::kIo, "the device is missing");
  if (operation.offset + data.size() > size_bytes_) {
    return make_error(ErrorCode::kIo, "offset={} size={} exceeds the device", operation.offset, data.size());
  }
  const double probability = operation.is_write ? faults_.write_error_probability : faults_.read_error_probability;
  if (events_.get_random().generate_bool(probability)) {
    if (operation.is_write && !data.empty() && probability < 1) {
      tear_write(operation);
      if (write_observer_) failed_writes_.emplace_back(operation.offset, Buffer::copy_from(data.span()));
    }
    return make_error(ErrorCode::kIo, "input/output error at offset={}", operation.offset);
  }
  const uint64_t first_block = operation.offset / kBlockBytes;
  const uint64_t end_block = first_block + (data.size() / kBlockBytes);
  const auto first_unreadable = unreadable_blocks_.lower_bound(first_block);
  const auto end_unreadable = unreadable_blocks_.lower_bound(end_block);
  if (!operation.is_write) {
    if (first_unreadable != end_unreadable)
      return make_error(ErrorCode::kIo, "block {} is unreadable", *first_unreadable);
    copy_bytes(operation.offset, data.span());
    report_failed_writes(operation.offset, data.size());
    return {};
  }
  if (faults_.is_out_of_space && needs_allocation(first_block, end_block)) {
    return make_error(ErrorCode::kNoSpace, "no space is left for offset={}", operation.offset);
  }
  unreadable_blocks_.erase(first_unreadable, end_unreadable);
  if (data.empty()) {
    sync_writes(operation.covered_write_count);
  } else if (operation.is_unsynced) {
    store_unsynced(operation.offset, data);
  } else {
    write_bytes(operation.offset, data.span());
    if (write_observer_) write_observer_(operation.offset, data);
  }
  return {};
}

bool SimulatedDisk::needs_allocation(uint64_t first_block, uint64_t end_block) const {
  for (uint64_t block = first_block; block < end_block; ++block) {
    if (!blocks_.contains(block) && !preallocated_blocks_.contains(block)) return true;
  }
  return false;
}

void SimulatedDisk::tear_write(const Operation& operation) {
  SeededRandom& random = events_.get_random();
  const double survival_probability = random.choose_element(kSurvivalProbabilities);
  const Buffer data = flatten(operation.data);
  for (uint64_t offset = 0; offset < data.size() && operation.offset + offset < size_bytes_;
       offset += kAtomicSectorBytes) {
    if (!random.generate_bool(survival_probability)) continue;
    write_bytes(operation.offset + offset, data.span().subspan(offset, kAtomicSectorBytes));
  }
}

void SimulatedDisk::report_if_stored(uint64_t offset, const Buffer& data) {
  if (!write_observer_ || offset + data.size() > size_bytes_) return;
  if (std::ranges::equal(read_bytes(offset, data.size()), data)) write_observer_(offset, data);
}

void SimulatedDisk::report_failed_writes(uint64_t read_offset, size_t read_size) {
  std::erase_if(failed_writes_, [&](const auto& write) {
    const auto& [offset, data] = write;
    if (offset >= read_offset + read_size || read_offset >= offset + data.size()) return false;
    report_if_stored(offset, data);
    return true;
  });
}

}  // namespace strew
