#include "gateway/vhost/virtqueue.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <numeric>
#include <vector>

#include "placement/ring.h"

namespace strew::vhost {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr uint64_t kMaxChainBytes = INT32_MAX;
constexpr uint16_t kNoInterruptFlag = 1;
// VIRTQ_USED_F_NO_NOTIFY. It is set while the entry at the used index is being completed, and so has no tag.
constexpr uint32_t kCompletingFlag = 1;
// The next bits are in the used ring's avail_event field, which a driver ignores without VIRTIO_F_EVENT_IDX. Releases
// up to 0.2.0 had them in the flags, where virtio allows only 0 and 1.
constexpr int kLogStateShift = 1;
constexpr uint32_t kLogStateMask = 3;
constexpr uint32_t kRenumberedFlag = 8;
// The field has the low bits of the stored tag generation. Its high bits are added to the ring index in each tag.
constexpr int kGenerationShift = 4;
constexpr uint32_t kLowGenerationLimit = 1U << (16 - kGenerationShift);
static_assert(kLowGenerationLimit << 16 == WriteTag::kGenerationLimit);
// Set in the length of every pending entry. No completed request has it, since it exceeds kMaxChainBytes.
constexpr uint32_t kPendingFlag = 1U << 31;
// An ID leaves kPendingFlag free. All invalid heads are stored as kMaxQueueSize.
constexpr int kHeadBitCount = std::bit_width(kMaxQueueSize);
constexpr uint32_t kSequenceLimit = kPendingFlag >> kHeadBitCount;
// The pending requests stay within half of the sequence numbers, so that their order is unambiguous.
constexpr uint32_t kRenumberInterval = kSequenceLimit / 64;
constexpr uint32_t kMaxAge = kSequenceLimit / 2 - 4 * kRenumberInterval;
constexpr uint32_t kTagMagic = 0x5000'0000;
constexpr uint32_t kNonceMask = 0x0fff'0000;

uint16_t get_head(uint32_t request_id) { return request_id % (1U << kHeadBitCount); }
bool is_pending_tag(uint32_t length) { return (length & ~(kNonceMask | UINT16_MAX)) == (kPendingFlag | kTagMagic); }

}  // namespace

void GuestBuffers::append(uint64_t guest_address, uint32_t size_bytes) {
  if (size_bytes > 0) pieces_.push_back({guest_address, size_bytes});
  size_bytes_ += size_bytes;
}

uint64_t GuestBuffers::remove_last_byte() {
  --size_bytes_;
  return pieces_.back().guest_address + --pieces_.back().size_bytes;
}

bool GuestBuffers::consume_prefix(auto bytes, auto copy) {
  if (bytes.size() > size_bytes_) return false;
  while (!bytes.empty()) {
    Piece& piece = pieces_[first_index_];
    const size_t copied_bytes = std::min(piece.size_bytes, bytes.size());
    if (!copy(piece.guest_address, bytes.first(copied_bytes))) return false;
    bytes = bytes.subspan(copied_bytes);
    piece.guest_address += copied_bytes;
    piece.size_bytes -= copied_bytes;
    size_bytes_ -= copied_bytes;
    if (piece.size_bytes == 0) ++first_index_;
  }
  return true;
}

bool GuestBuffers::read(const GuestMemory& memory, MutableBytes destination) {
  return consume_prefix(destination, std::bind_front(&GuestMemory::read, &memory));
}

bool GuestBuffers::write(const GuestMemory& memory, Bytes source) {
  return consume_prefix(source, std::bind_front(&GuestMemory::write, &memory));
}

bool GuestBuffers::write(const GuestMemory& memory, const BufferChain& source) {
  return std::ranges::all_of(source, [&](const Buffer& buffer) { return write(memory, buffer.span()); });
}

Result<Virtqueue> Virtqueue::open(const GuestMemory& memory, const RingAddresses& addresses, uint32_t size,
                                  uint64_t random_seed) {
  if (!std::has_single_bit(size) || size > kMaxQueueSize) {
    return make_error(ErrorCode::kInvalidArgument, "queue size {} is not a power of 2 up to {}", size, kMaxQueueSize);
  }
  Virtqueue queue(memory, size, random_seed);
  ASSIGN_OR_RETURN(queue.descriptors_, memory.find_area(addresses.descriptors, sizeof(RingDescriptor) * size, 16));
  ASSIGN_OR_RETURN(queue.available_, memory.find_area(addresses.available, sizeof(uint16_t) * (2 + size), 2));
  ASSIGN_OR_RETURN(queue.used_,
                   memory.find_area(addresses.used, sizeof(uint32_t) * (1 + 2 * size) + sizeof(uint16_t), 4));
  queue.client_key_ = hash_pair(queue.used_.inode, addresses.used);
  queue.recover_pending();
  return queue;
}

uint16_t Virtqueue::load_available_word(size_t word_index) const {
  return std::atomic_ref(reinterpret_cast<uint16_t*>(available_.data.get())[word_index]).load();
}

uint16_t Virtqueue::load_used_event() const {
  uint16_t value = 0;
  return memory_->read(available_.guest_address + sizeof(value) * (2 + size_), get_object_bytes(value)) ? value : 0;
}

uint32_t Virtqueue::load_used_word(size_t word_index) const {
  return std::atomic_ref(reinterpret_cast<uint32_t*>(used_.data.get())[word_index]).load();
}

std::atomic_ref<uint16_t> Virtqueue::get_state_field() const {
  return std::atomic_ref(reinterpret_cast<uint16_t*>(used_.data.get())[2 * (1 + size_t{2} * size_)]);
}

template <typename T>
void Virtqueue::store_used_field(std::atomic_ref<T> field, size_t word_index, T value) {
  const uint64_t guest_address = used_.guest_address + word_index * sizeof(uint32_t);
  // The first mark covers a crash before the second.
  memory_->mark_dirty(guest_address, sizeof(value));
  field.store(value, std::memory_order_release);
  memory_->mark_dirty(guest_address, sizeof(value));
  if (store_observer_) store_observer_();
}

void Virtqueue::store_used_word(size_t word_index, uint32_t value) {
  store_used_field(std::atomic_ref(reinterpret_cast<uint32_t*>(used_.data.get())[word_index]), word_index, value);
}

// The state may precede the index: it changes with that only when the last request completes, which needs none of it.
void Virtqueue::store_used_header(uint32_t flags) {
  uint16_t state = std::to_underlying(log_state_) << kLogStateShift;
  if (has_renumbered_request_) state |= kRenumberedFlag;
  if (!pending_.empty()) state |= stored_generation_ % kLowGenerationLimit << kGenerationShift;
  if (get_state_field().load(std::memory_order_relaxed) != state)
    store_used_field(get_state_field(), 1 + size_t{2} * size_, state);
  store_used_word(0, flags | uint32_t{used_index_} << 16);
}

void Virtqueue::set_log_state(LogState state) {
  if (std::exchange(log_state_, state) != state) store_used_header(0);
}

// The length in a pending request's entry.
uint32_t Virtqueue::make_pending_tag(uint16_t ring_index) const {
  return kPendingFlag | kTagMagic | nonce_ |
         static_cast<uint16_t>(ring_index + stored_generation_ / kLowGenerationLimit);
}

// Requires that the last pending entry has no tag yet. The low bits are 0 while the high bits change, so a successor
// never combines them into a generation that is too late.
void Virtqueue::store_tag_generation(uint32_t generation) {
  if (generation / kLowGenerationLimit != stored_generation_ / kLowGenerationLimit) {
    stored_generation_ = generation - generation % kLowGenerationLimit;
    store_used_header(0);
    for (size_t offset = 0; offset + 1 < pending_.size(); ++offset) {
      store_used_word(get_entry_word(used_index_ + offset) + 1, make_pending_tag(used_index_ + offset));
    }
  }
  stored_generation_ = generation;
  store_used_header(0);
}

void Virtqueue::recover_pending() {
  uint32_t header = load_used_word(0);
  used_index_ = header >> 16;
  // A driver need not initialize the field.
  if (has_served_requests()) header |= get_state_field().load() & ~kCompletingFlag;
  log_state_ = static_cast<LogState>(header >> kLogStateShift & kLogStateMask);
  const uint16_t outstanding_count = load_available_word(1) - used_index_;
  // During a swap the first entry has no tag, but the second has one.
  const bool has_second_tag = size_ > 1 && is_pending_tag(load_used_word(get_entry_word(used_index_ + 1) + 1));
  const uint16_t tagged_index = used_index_ + (has_second_tag ? 1 : 0);
  const uint32_t tag = load_used_word(get_entry_word(tagged_index) + 1);
  nonce_ = tag & kNonceMask;
  stored_generation_ = static_cast<uint16_t>(tag - tagged_index) * kLowGenerationLimit +
                       (header >> kGenerationShift) % kLowGenerationLimit;
  std::ranges::fill(tag_generations_, stored_generation_);
  for (uint16_t index = used_index_; pending_.size() < std::min(outstanding_count, size_); ++index) {
    const bool is_completing = index == used_index_ && (header & kCompletingFlag) != 0;
    const uint32_t length = load_used_word(get_entry_word(index) + 1);
    if (!is_completing && (!is_pending_tag(length) || (length & kNonceMask) != nonce_)) break;
    pending_.push_back(load_used_word(get_entry_word(index)) & ~kPendingFlag);
  }
  has_renumbered_request_ = !pending_.empty() && (header & kRenumberedFlag) != 0;
  const size_t first_word = get_entry_word(used_index_);
  const uint32_t first_length = load_used_word(first_word + 1);
  if (!pending_.empty() && (first_length & kPendingFlag) == 0) {
    publish_completion(get_head(pending_.front()));
  } else if (!pending_.empty()) {
    // A duplicate shows that a swap was interrupted after its second store.
    if (std::ranges::count(pending_, pending_.front()) > 1) pending_.front() = first_length & ~kPendingFlag;
    store_used_word(first_word, pending_.front());
    store_used_word(first_word + 1, make_pending_tag(used_index_));
  }
  store_used_header(0);
  std::atomic_thread_fence(std::memory_order_seq_cst);
  recover_sequence();
  interrupt_pending();
}

// A random gap follows the newest pending request, because later ones may have been completed.
void Virtqueue::recover_sequence() {
  next_sequence_ = random_() % kSequenceLimit;
  if (pending_.empty()) return;
  next_sequence_ = (pending_.front() >> kHeadBitCount) + kSequenceLimit / 2;
  const uint32_t newest_id = std::ranges::min(pending_, {}, std::bind_front(&Virtqueue::get_age, this));
  next_sequence_ = ((newest_id >> kHeadBitCount) + 1 + random_() % kRenumberInterval) % kSequenceLimit;
  renumber_pending();
}

uint32_t Virtqueue::get_age(uint32_t request_id) const {
  return (next_sequence_ - (request_id >> kHeadBitCount)) % kSequenceLimit;
}

// Reduces the ages to at most kMaxAge. No age rises, and the newest is changed first, so each store keeps the order.
void Virtqueue::renumber_pending() {
  std::vector<size_t> offsets(pending_.size());
  std::iota(offsets.begin(), offsets.end(), 0);
  std::ranges::sort(offsets, {}, [&](size_t offset) { return get_age(pending_[offset]); });
  uint32_t max_age = kMaxAge - pending_.size();
  for (const size_t offset : offsets) {
    if (get_age(pending_[offset]) <= ++max_age) continue;
    if (!std::exchange(has_renumbered_request_, true)) store_used_header(0);
    pending_[offset] = (next_sequence_ - max_age) % kSequenceLimit << kHeadBitCount | get_head(pending_[offset]);
    store_used_word(get_entry_word(used_index_ + offset), pending_[offset]);
  }
}

void Virtqueue::interrupt_pending() {
  interrupted_ = pending_;
  std::ranges::sort(interrupted_, std::greater(), std::bind_front(&Virtqueue::get_age, this));
}

WriteTag Virtqueue::get_request_tag(uint16_t head) const {
  const auto entry = std::ranges::find(pending_.rbegin(), pending_.rend(), head, get_head);
  STREW_CHECK(entry != pending_.rend());
  const uint64_t stable_id = hash_pair(used_.guest_address, uint64_t{nonce_} << 32 | head);
  return {.slot = hash_pair(client_key_, head) * WriteTag::kSlotsPerRequest,
          .id = stable_id + (*entry >> kHeadBitCount) * (WriteTag::kStableIdMask + 1)};
}

std::optional<uint16_t> Virtqueue::take_available(uint32_t tag_generation) {
  const uint16_t outstanding_count = load_available_word(1) - used_index_;
  if (outstanding_count <= pending_.size() || outstanding_count > size_) return std::nullopt;
  if (next_sequence_ % kRenumberInterval == 0) renumber_pending();
  if (pending_.empty()) nonce_ = random_() & kNonceMask;
  const uint16_t index = used_index_ + pending_.size();
  const uint16_t head = std::min<uint16_t>(load_available_word(2 + index % size_), kMaxQueueSize);
  pending_.push_back(next_sequence_ << kHeadBitCount | head);
  next_sequence_ = (next_sequence_ + 1) % kSequenceLimit;
  tag_generations_[std::min(head, size_)] = tag_generation;
  if (std::exchange(latest_generation_, tag_generation) != tag_generation || pending_.size() == 1) {
    const uint32_t oldest_id = std::ranges::max(pending_, {}, std::bind_front(&Virtqueue::get_age, this));
    store_tag_generation(get_tag_generation(get_head(oldest_id)));
  }
  store_used_word(get_entry_word(index), pending_.back());
  store_used_word(get_entry_word(index) + 1, make_pending_tag(index));
  return head;
}

std::optional<uint16_t> Virtqueue::take_interrupted() {
  if (interrupted_.empty()) return std::nullopt;
  const uint16_t head = get_head(interrupted_.front());
  interrupted_.pop_front();
  return head;
}

Result<DescriptorChain> Virtqueue::read_chain(uint16_t head) const {
  DescriptorChain chain;
  RingDescriptor table{descriptors_.guest_address, static_cast<uint32_t>(descriptors_.size_bytes)};
  uint16_t index = head;
  // One more than the longest chain, for the descriptor of an indirect table.
  for (uint32_t count = 0; count <= kMaxQueueSize; ++count) {
    RingDescriptor descriptor;
    if (index >= table.size_bytes / sizeof(descriptor) ||
        !memory_->read(table.guest_address + index * sizeof(descriptor), get_object_bytes(descriptor))) {
      return make_error(ErrorCode::kInvalidArgument, "descriptor {} is outside its table or the memory", index);
    }
    if ((descriptor.flags & RingDescriptor::kIsIndirect) != 0) {
      if (table.flags != 0) return make_error(ErrorCode::kInvalidArgument, "chain {} nests indirect tables", head);
      table = descriptor;
      index = 0;
      continue;
    }
    GuestBuffers& buffers = (descriptor.flags & RingDescriptor::kIsWritable) != 0 ? chain.writable : chain.readable;
    buffers.append(descriptor.guest_address, descriptor.size_bytes);
    if (chain.readable.get_size_bytes() + chain.writable.get_size_bytes() > kMaxChainBytes) break;
    if ((descriptor.flags & RingDescriptor::kHasNext) == 0) return chain;
    index = descriptor.next_index;
  }
  return make_error(ErrorCode::kInvalidArgument, "chain {} exceeds {} descriptors or {} bytes", head, kMaxQueueSize,
                    kMaxChainBytes);
}

// The order of the stores is the argument for the invariant.
void Virtqueue::complete_request(uint16_t head, uint32_t written_bytes) {
  const auto entry = std::ranges::find(pending_, head, get_head);
  STREW_CHECK(entry != pending_.end());
  const size_t first_word = get_entry_word(used_index_);
  store_used_header(kCompletingFlag);
  if (entry != pending_.begin()) {
    // Swaps the two entries. The first one holds both IDs meanwhile.
    std::swap(*entry, pending_.front());
    store_used_word(first_word + 1, kPendingFlag | pending_.front());
    store_used_word(get_entry_word(used_index_ + (entry - pending_.begin())), *entry);
    store_used_word(first_word, pending_.front());
  }
  store_used_word(first_word + 1, written_bytes);  // From here on, a successor only publishes the completion.
  publish_completion(head);
}

// For the first pending entry, which has its length.
void Virtqueue::publish_completion(uint16_t head) {
  pending_.pop_front();
  if (pending_.empty()) has_renumbered_request_ = false;
  store_used_word(get_entry_word(used_index_), head);
  ++used_index_;
  store_used_header(0);
  // The driver stores its index or flags and then loads this word, so each side must order the two.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  has_new_completion_ = true;
}

bool Virtqueue::take_notification() {
  return std::exchange(has_new_completion_, false) && (load_available_word(0) & kNoInterruptFlag) == 0;
}

}  // namespace strew::vhost
