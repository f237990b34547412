#include "bench/repair_loop/repair_loop.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <numeric>
#include <random>

namespace strew {
namespace {

constexpr size_t kHelperCount = kFragmentCount - 1;
constexpr size_t kStepBytes = 256 * kKiB;
// A node decodes a batch at once, so the blocks of a chunk wait for those of this many others.
constexpr size_t kBatchChunkCount = 4;
constexpr size_t kFragmentSlotBytes = 516 * kKiB;
constexpr int kPollTimeoutMs = 5;

Result<> check_transfer(ssize_t result, size_t expected_bytes, std::string_view action) {
  if (std::cmp_equal(result, expected_bytes)) return {};
  return make_system_error(ErrorCode::kIo, action, "the data file", result < 0 ? errno : ENOSPC);
}

}  // namespace

RepairStream RepairStream::create() {
  const Chunk chunk{.block_count = kMaxChunkBlocks, .code = Code::kClay};
  const Buffer data = Buffer::allocate(kMaxChunkBlocks * kBlockBytes);
  std::ranges::generate(data, std::minstd_rand());
  const StoredFragments fragments = get_codec(chunk.code).encode_chunk(chunk, {data}, DataKey(Secret{}));
  std::array<uint8_t, kHelperCount> helpers{};
  std::iota(helpers.begin(), helpers.end(), 1);
  const DecodePlan plan = get_codec(chunk.code).plan_decode(chunk, helpers, 1, get_whole_fragment_run(chunk)).value();
  BufferChain parts;
  for (const uint8_t index : helpers) {
    for (const BlockRun& run : plan.source_runs[index]) {
      parts.push_back(fragments[index].slice(run.first_block * kStoredBlockBytes, run.block_count * kStoredBlockBytes));
    }
  }
  return {plan, flatten(parts)};
}

RepairLoop::RepairLoop(const RepairStream& stream, Protection protection, FileDescriptor input, FileDescriptor output)
    : stream_(stream), protection_(protection), input_(std::move(input)), output_(std::move(output)) {
  receiver_.allow_integrity_only_records();
  for (size_t count = 0; count <= kBatchChunkCount; ++count) chunks_.push_back(Buffer::copy_from(stream.period.span()));
}

Result<> RepairLoop::create_file(const std::filesystem::path& directory, size_t size_bytes, bool is_direct) {
  file_ = FileDescriptor(::open(directory.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (!file_.is_open()) return make_system_error(ErrorCode::kIo, "create a file in", directory.native());
  const Buffer& period = stream_.period;
  fragment_slot_count_ = size_bytes / (period.size() + kFragmentSlotBytes);
  source_bytes_ = fragment_slot_count_ * period.size();
  // The slots are written too, because a real device has no page faults.
  for (size_t offset = 0; offset < size_bytes + kBlockBytes; offset += period.size()) {
    RETURN_IF_ERROR(check_transfer(::write(file_.get(), period.data(), period.size()), period.size(), "write"));
  }
  if (is_direct && (::fsync(file_.get()) != 0 || ::fcntl(file_.get(), F_SETFL, O_DIRECT) != 0)) {
    return make_system_error(ErrorCode::kIo, "use O_DIRECT in", directory.native());
  }
  return {};
}

Result<uint64_t> RepairLoop::run_until(std::chrono::steady_clock::time_point end_time) {
  const uint64_t initial_count = rebuilt_count_;
  while (std::chrono::steady_clock::now() < end_time) {
    ASSIGN_OR_RETURN(const bool has_sent, send_step());
    ASSIGN_OR_RETURN(const bool has_received, receive_step());
    std::array<pollfd, 2> events{{{input_.get(), POLLIN, 0}, {output_.get(), POLLOUT, 0}}};
    if (!has_sent && !has_received) ::poll(events.data(), events.size(), kPollTimeoutMs);
  }
  return (rebuilt_count_ - initial_count) * stream_.period.size();
}

Result<bool> RepairLoop::send_step() {
  if (unsent_.empty()) {
    const size_t size_bytes = std::min(kStepBytes, stream_.period.size() - read_offset_ % stream_.period.size());
    const size_t skipped_bytes = read_offset_ % kBlockBytes;
    const Buffer sectors = Buffer::allocate_aligned(round_up(skipped_bytes + size_bytes, kBlockBytes));
    const ssize_t result =
        ::pread(file_.get(), sectors.data(), sectors.size(), static_cast<off_t>(read_offset_ - skipped_bytes));
    RETURN_IF_ERROR(check_transfer(result, sectors.size(), "read"));
    read_offset_ = (read_offset_ + size_bytes) % source_bytes_;
    unsent_ = {sectors.slice(skipped_bytes, size_bytes)};
    if (protection_ == Protection::kGmac) unsent_.insert(unsent_.begin(), sender_.authenticate(unsent_));
    if (protection_ == Protection::kEncryption) {
      ByteQueue plaintext(unsent_);
      unsent_ = {sender_.encrypt(plaintext, size_bytes)};
    }
  }
  absl::InlinedVector<iovec, 2> parts;
  for (const Buffer& part : unsent_) parts.push_back({part.data(), part.size()});
  const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const ssize_t size = ::sendmsg(output_.get(), &message, MSG_NOSIGNAL);
  if (size < 0 && errno == EAGAIN) return false;
  if (size < 0) return make_system_error(ErrorCode::kUnavailable, "send to", "the next thread");
  unsent_ = slice_chain(unsent_, size, get_total_size(unsent_) - size);
  return true;
}

Result<bool> RepairLoop::receive_unencrypted_step() {
  const bool has_records = protection_ == Protection::kGmac;
  const bool needs_prefix = has_records && received_bytes_ == record_end_;
  const size_t end = has_records ? record_end_ : stream_.period.size();
  const Buffer destination = needs_prefix
                                 ? Buffer::allocate(sizeof(RecordLayer::IntegrityPrefix) - received_records_.size())
                                 : chunks_.back().slice(received_bytes_, end - received_bytes_);
  const ssize_t size = ::recv(input_.get(), destination.data(), destination.size(), 0);
  if (size < 0 && errno == EAGAIN) return false;
  if (size <= 0) return make_system_error(ErrorCode::kUnavailable, "receive from", "the previous thread");
  if (needs_prefix) {
    received_records_.append(destination.slice(0, size));
    record_begin_ = received_bytes_;
    record_end_ += receiver_.take_integrity_prefix(received_records_).value_or(0);
    return true;
  }
  received_bytes_ += size;
  if (has_records) receiver_.add_content(destination.span().first(size));
  if (has_records && received_bytes_ == end &&
      !receiver_.verify_content(chunks_.back().span().subspan(record_begin_, end - record_begin_))) {
    return std::unexpected(*receiver_.get_failure());
  }
  if (received_bytes_ == stream_.period.size()) RETURN_IF_ERROR(finish_chunk());
  return true;
}

Result<bool> RepairLoop::receive_step() {
  if (protection_ != Protection::kEncryption) return receive_unencrypted_step();
  const Buffer records = Buffer::allocate(kStepBytes + kKiB);
  const ssize_t size = ::recv(input_.get(), records.data(), records.size(), 0);
  if (size < 0 && errno == EAGAIN) return false;
  if (size <= 0) return make_system_error(ErrorCode::kUnavailable, "receive from", "the previous thread");
  received_records_.append(records.slice(0, size));
  while (true) {
    received_bytes_ += receiver_.decrypt(received_records_, chunks_.back().span().subspan(received_bytes_));
    if (const std::optional<Error>& failure = receiver_.get_failure()) return std::unexpected(*failure);
    if (received_bytes_ < stream_.period.size()) return true;
    RETURN_IF_ERROR(finish_chunk());
  }
}

Result<> RepairLoop::finish_chunk() {
  RETURN_IF_ERROR(rebuild_fragment(chunks_.front()));
  chunks_.push_back(std::move(chunks_.front()));
  chunks_.pop_front();
  received_bytes_ = record_end_ = 0;
  return {};
}

Result<> RepairLoop::rebuild_fragment(const Buffer& helper_blocks) {
  const size_t part_bytes = helper_blocks.size() / kHelperCount;
  StoredFragments inputs;
  for (size_t index = 0; index < kHelperCount; ++index) {
    inputs[1 + index] = helper_blocks.slice(index * part_bytes, part_bytes);
  }
  ASSIGN_OR_RETURN(const StoredFragments outputs, get_codec(Code::kClay).decode_blocks(stream_.plan, inputs));
  const size_t offset =
      round_up(source_bytes_, kBlockBytes) + rebuilt_count_++ % fragment_slot_count_ * kFragmentSlotBytes;
  if (protection_ == Protection::kTargetMac) sender_.authenticate({outputs[0]});
  const size_t size_bytes = outputs[0].size() / kBlockBytes * kBlockBytes;
  return check_transfer(::pwrite(file_.get(), outputs[0].data(), size_bytes, static_cast<off_t>(offset)), size_bytes,
                        "write");
}

}  // namespace strew
