#include "node/disk/disk_io.h"

#include <algorithm>
#include <vector>

#include "base/scope_exit.h"
#include "node/disk/superblock.h"
#include "runtime/thread.h"

namespace strew {
namespace {

// A transient error must not count as the loss of a sector.
constexpr int kSectorReadAttemptCount = 4;
constexpr Duration kPollInterval = 200ms;
// A step takes a working file system far less than the scheduler's operation_timeout.
constexpr uint64_t kPreallocationStepSectors = 64 * kMiB / kSectorBytes;

bool is_all_zeros(Bytes content) {
  return content.front() == 0 && std::ranges::equal(content.subspan(1), content.first(content.size() - 1));
}

}  // namespace

auto DiskIo::track_operation() {
  ++operation_count_;
  return ScopeExit([this] { --operation_count_; });
}

Task<Result<Buffer>> DiskIo::read(DiskExtents extents, IoOwner owner) {
  Buffer sectors = Buffer::allocate_aligned(count_sectors(extents) * kSectorBytes);
  CO_RETURN_IF_ERROR(co_await transfer(false, extents, {sectors}, owner));
  co_return sectors;
}

Task<Result<Buffer>> DiskIo::read_with_zero_fill(DiskExtents extents, IoOwner owner) {
  const Buffer sectors = Buffer::allocate_aligned(count_sectors(extents) * kSectorBytes);
  // Parts of the buffer. A part that fails is bisected.
  for (std::vector<DiskExtent> parts = {{0, count_sectors(extents)}}; !parts.empty();) {
    const DiskExtent part = parts.back();
    parts.pop_back();
    const DiskExtents source = slice_extents(extents, part.first_sector, part.sector_count);
    const Buffer destination = sectors.slice(part.first_sector * kSectorBytes, part.sector_count * kSectorBytes);
    Result<> result;
    for (int attempt = 0; attempt < (part.sector_count == 1 ? kSectorReadAttemptCount : 1); ++attempt) {
      result = co_await transfer(false, source, {destination}, owner);
      if (result) break;
    }
    if (has_failed_) co_return std::unexpected(status_.error());
    if (result) continue;
    if (const uint64_t half_count = part.sector_count / 2; half_count > 0) {
      parts.push_back({part.first_sector, half_count});
      parts.push_back({part.first_sector + half_count, part.sector_count - half_count});
    } else {
      std::ranges::fill(destination, uint8_t{0});
    }
  }
  co_return sectors;
}

Task<Result<>> DiskIo::write(DiskExtents extents, BufferChain sectors, IoOwner owner, WriteMode mode) {
  STREW_CHECK(get_total_size(sectors) == count_sectors(extents) * kSectorBytes);
  co_return co_await transfer(true, extents, std::move(sectors), owner, mode);
}

// Reading first keeps a sparse device sparse, and what an earlier start has erased is not written again.
Task<Result<>> DiskIo::erase_extent(DiskExtent extent, IoOwner owner) {
  if (const Result<Buffer> content = co_await read({extent}, owner); content && is_all_zeros(content->span()))
    co_return {};
  const Buffer zeros = Buffer::allocate_aligned(extent.sector_count * kSectorBytes);
  std::ranges::fill(zeros.span(), 0);
  CO_RETURN_IF_ERROR(co_await write({extent}, zeros, owner));
  runtime_.count_event("disk.plaintext_erased_bytes", zeros.size());
  co_return {};
}

Task<Result<>> DiskIo::sync() {
  CO_RETURN_IF_ERROR(status_);
  const auto operation = track_operation();
  if (const Result<> result = co_await scheduler_.sync(); !result) fail(result.error());
  co_return status_;
}

Task<Result<>> DiskIo::transfer(bool is_write, const DiskExtents& extents, BufferChain sectors, IoOwner owner,
                                WriteMode mode) {
  const auto operation = track_operation();  // First, so that close() cannot miss the operation.
  if (has_failed_) co_return status_;
  const auto report_error = [&](DiskExtent extent, const Error& error) {
    return runtime_.get_main_thread().run([=, this] { return handle_error(is_write, extent, error); });
  };
  size_t offset = 0;
  const auto start_write = [&](const DiskExtent& extent) {
    BufferChain part = slice_chain(sectors, offset, extent.sector_count * kSectorBytes);
    offset += extent.sector_count * kSectorBytes;
    return scheduler_.write(extent.first_sector * kSectorBytes, std::move(part), owner, mode);
  };
  Result<> outcome;
  if (!is_write) {
    DeviceSpans spans;
    spans.reserve(extents.size());
    for (const DiskExtent& extent : extents)
      spans.push_back({extent.first_sector * kSectorBytes, extent.sector_count * kSectorBytes});
    outcome = co_await scheduler_.read(std::move(spans), std::move(sectors.front()), owner);
    if (!outcome && outcome.error().code != ErrorCode::kClosed) {
      outcome = std::unexpected(co_await report_error(extents.front(), outcome.error()));
    }
  } else if (extents.size() == 1) {
    outcome = co_await start_write(extents.front());
    if (!outcome) outcome = std::unexpected(co_await report_error(extents.front(), outcome.error()));
  } else {
    std::vector<Task<Result<>>> transfers;
    for (const DiskExtent& extent : extents) transfers.push_back(start_write(extent));
    const std::vector<Result<>> results = co_await await_all(std::move(transfers));
    for (size_t index = 0; index < results.size(); ++index) {
      if (results[index]) continue;
      outcome = std::unexpected(co_await report_error(extents[index], results[index].error()));
    }
  }
  if (has_failed_) co_return status_;
  if (outcome) last_success_time_ = runtime_.now();
  co_return outcome;
}

// Fails the disk, or else returns the error for the caller.
Task<Error> DiskIo::handle_error(bool is_write, DiskExtent extent, Error error) {
  const auto operation = track_operation();
  if (is_write && error.code == ErrorCode::kNoSpace) {
    set_out_of_space(true);
    co_return error;
  }
  if (is_write || !status_ || !co_await is_superblock_readable()) {
    fail(error);
  } else if (record_read_error(extent) >= kMaxReadErrorCount) {
    fail({ErrorCode::kCorrupt, fmt::format("{} locations were unreadable within {:.0f} s: {}", kMaxReadErrorCount,
                                           to_seconds(kReadErrorWindow), error.message)});
  }
  co_return Error{ErrorCode::kCorrupt, fmt::format("{} sectors from sector {} are unreadable: {}", extent.sector_count,
                                                   extent.first_sector, error.message)};
}

Task<bool> DiskIo::is_superblock_readable() {
  for (const uint64_t sector : kSuperblockSectors) {
    const Buffer destination = Buffer::allocate_aligned(kSectorBytes);
    if (co_await scheduler_.read(sector * kSectorBytes, destination, wire::TRAFFIC_CLIENT)) co_return true;
  }
  co_return false;
}

// Returns the number of recent errors. Reads that overlap may have met the same sector, so they count once.
size_t DiskIo::record_read_error(DiskExtent extent) {
  std::erase_if(read_errors_,
                [this](const ReadError& error) { return runtime_.now() - error.time > kReadErrorWindow; });
  const auto overlaps = [&](const ReadError& error) {
    return error.extent.first_sector < extent.get_end_sector() && extent.first_sector < error.extent.get_end_sector();
  };
  if (std::ranges::none_of(read_errors_, overlaps)) {
    runtime_.count_event("disk.sector_unreadable");
    read_errors_.push_back({extent, runtime_.now()});
  }
  return read_errors_.size();
}

void DiskIo::set_out_of_space(bool is_out_of_space) {
  if (!is_out_of_space_.exchange(is_out_of_space) && is_out_of_space) runtime_.count_event("disk.out_of_space");
}

Task<Result<>> DiskIo::retry_while_out_of_space(std::function<Task<Result<>>()> start_write) {
  while (true) {
    Result<> result = co_await start_write();
    if (!has_error(result, ErrorCode::kNoSpace)) co_return result;
    co_await sleep_for(kPollInterval);
  }
}

Task<> DiskIo::preallocate(DiskExtent extent) {
  const auto operation = track_operation();
  for (uint64_t sector = extent.first_sector; status_ && sector < extent.get_end_sector();
       sector += kPreallocationStepSectors) {
    const uint64_t sector_count = std::min(kPreallocationStepSectors, extent.get_end_sector() - sector);
    const OperationList::Entry command = scheduler_.track_command();
    co_await device_->preallocate(sector * kSectorBytes, sector_count * kSectorBytes);
  }
}

Task<uint64_t> DiskIo::discard(DiskExtents extents) {
  const auto operation = track_operation();
  uint64_t discarded_count = 0;
  for (const DiskExtent& extent : extents) {
    if (!status_) break;
    if (co_await device_->discard(extent.first_sector * kSectorBytes, extent.sector_count * kSectorBytes)) {
      discarded_count += extent.sector_count;
    }
  }
  co_return discarded_count;
}

Task<Result<>> DiskIo::check_presence() {
  CO_RETURN_IF_ERROR(status_);
  const auto operation = track_operation();
  const OperationList::Entry command = scheduler_.track_command();
  if (const Result<> result = co_await device_->check_presence(); !result) fail(result.error());
  sector_count_ = device_->get_size_bytes() / kSectorBytes;
  set_out_of_space(device_->is_out_of_space());
  co_return status_;
}

Task<> DiskIo::close() {
  STREW_CHECK(!status_);
  while (operation_count_ != 0) co_await sleep_for(kPollInterval);
  device_.reset();
}

void DiskIo::fail(const Error& error) {
  if (!status_) return;
  status_ = make_error(ErrorCode::kIo, "the disk has failed: {}", error.message);
  has_failed_ = true;
  on_failure_(error);
}

Task<> DiskIo::fail_on_error(Task<Result<>> task, Condition& waiters) {
  if (const Result<> result = co_await task; !result) fail(result.error());
  waiters.notify_all();
}

uint64_t DiskIo::generate_nonce() {
  uint64_t nonce = 0;
  runtime_.fill_secure_random({reinterpret_cast<uint8_t*>(&nonce), sizeof(nonce)});
  return nonce;
}

}  // namespace strew
