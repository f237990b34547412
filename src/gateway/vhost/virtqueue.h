// The device's side of a split virtqueue, whose content is untrusted.
//
// A request is pending from when it is taken until it is completed, in any order. The pending ones are recorded in the
// entries of the used ring that follow its index, which the driver does not read yet (journal/design/vhost-user.md).
//
// Invariant: after each single store, the used ring alone identifies the pending requests, their order of submission,
// and the next available one. So a successor continues after a crash at any instruction, also if the guest has migrated
// meanwhile.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <random>

#include "gateway/vhost/guest_memory.h"
#include "journal/write_tag.h"

namespace strew::vhost {

inline constexpr uint32_t kMaxQueueSize = 1024;

struct RingDescriptor {
  static constexpr uint16_t kHasNext = 1;
  static constexpr uint16_t kIsWritable = 2;
  static constexpr uint16_t kIsIndirect = 4;

  uint64_t guest_address = 0;
  uint32_t size_bytes = 0;
  uint16_t flags = 0;
  uint16_t next_index = 0;
};

// In QEMU's address space.
struct RingAddresses {
  uint64_t descriptors = 0;
  uint64_t used = 0;
  uint64_t available = 0;
};

// The buffers of one direction of a request. Reading and writing consume a prefix.
class GuestBuffers {
 public:
  void append(uint64_t guest_address, uint32_t size_bytes);
  uint64_t get_size_bytes() const { return size_bytes_; }
  // Returns its guest address. Requires that a byte remains.
  uint64_t remove_last_byte();

  // They return false if too few bytes remain, or if one is outside the memory.
  [[nodiscard]] bool read(const GuestMemory& memory, MutableBytes destination);
  [[nodiscard]] bool write(const GuestMemory& memory, Bytes source);
  [[nodiscard]] bool write(const GuestMemory& memory, const BufferChain& source);

 private:
  struct Piece {
    uint64_t guest_address;
    uint64_t size_bytes;
  };

  bool consume_prefix(auto bytes, auto copy);

  absl::InlinedVector<Piece, 2> pieces_;
  size_t first_index_ = 0;
  uint64_t size_bytes_ = 0;
};

struct DescriptorChain {
  GuestBuffers readable;
  GuestBuffers writable;
};

// Whether QEMU is certain to learn of all pages that the device has written. It is kept in the used ring's
// avail_event field, so it migrates with the guest.
enum class LogState : uint8_t {
  kComplete = 0,
  kUnread = 1,  // A migration is running, and the log may have marks that QEMU has not read.
  kLost = 2,    // The guest has migrated in the state kUnread.
};

class Virtqueue {
 public:
  // Recovers the pending requests of a predecessor. memory outlives the queue.
  static Result<Virtqueue> open(const GuestMemory& memory, const RingAddresses& addresses, uint32_t size,
                                uint64_t random_seed = 0);

  // Returns the head of the next available request, which becomes pending. An invalid ring yields none.
  // The volume has reached tag_generation.
  std::optional<uint16_t> take_available(uint32_t tag_generation = 0);
  // Returns the head of a pending request that has to be started again, in the order of submission.
  std::optional<uint16_t> take_interrupted();
  void interrupt_pending();
  // For a pending request. A successor gets the same ID, and with the same QEMU also the same slot.
  WriteTag get_request_tag(uint16_t head) const;
  // If true, the ID of a pending request may have changed outside WriteTag::kStableIdMask.
  bool has_renumbered_request() const { return has_renumbered_request_; }
  // For a pending request: the argument of its take_available. A successor may get that of an earlier request.
  uint32_t get_tag_generation(uint16_t head) const { return tag_generations_[std::min(head, size_)]; }
  // The chain has less than 2 GiB.
  Result<DescriptorChain> read_chain(uint16_t head) const;
  // The driver may omit a kick during this call, so take_available must be called afterwards.
  void complete_request(uint16_t head, uint32_t written_bytes);
  // Returns whether the driver expects an interrupt for the completions since the last call.
  bool take_notification();

  bool has_pending() const { return !pending_.empty(); }
  bool has_interrupted() const { return !interrupted_.empty(); }
  size_t count_running() const { return pending_.size() - interrupted_.size(); }
  bool has_running() const { return count_running() > 0; }
  uint16_t get_used_index() const { return used_index_; }
  uint16_t load_available_index() const { return load_available_word(1); }
  // The available ring's used_event field. Linux updates it after each completion, even without VIRTIO_F_EVENT_IDX.
  uint16_t load_used_event() const;
  bool has_served_requests() const { return used_index_ != 0 || load_used_word(get_entry_word(0) + 1) != 0; }
  LogState get_log_state() const { return log_state_; }
  void set_log_state(LogState state);
  // For crash tests. The observer is called after each store to the used ring.
  void set_store_observer(std::function<void()> observer) { store_observer_ = std::move(observer); }

 private:
  Virtqueue(const GuestMemory& memory, uint16_t size, uint64_t random_seed)
      : memory_(&memory), size_(size), random_(random_seed), tag_generations_(size + 1) {}

  void recover_pending();
  void recover_sequence();
  void renumber_pending();
  void store_tag_generation(uint32_t generation);
  // The number of sequence numbers that have been used since that of the request.
  uint32_t get_age(uint32_t request_id) const;
  uint32_t make_pending_tag(uint16_t ring_index) const;
  void publish_completion(uint16_t head);
  void store_used_header(uint32_t flags);
  std::atomic_ref<uint16_t> get_state_field() const;
  template <typename T>
  void store_used_field(std::atomic_ref<T> field, size_t word_index, T value);
  uint16_t load_available_word(size_t word_index) const;
  uint32_t load_used_word(size_t word_index) const;
  void store_used_word(size_t word_index, uint32_t value);
  // An entry of the used ring is this word, with the head or ID, and the next, with the length.
  size_t get_entry_word(uint16_t ring_index) const { return 1 + size_t{2} * (ring_index % size_); }

  const GuestMemory* memory_;
  uint16_t size_;
  std::minstd_rand random_;
  uint64_t client_key_ = 0;  // Differs between queues, and between QEMU processes.
  MappedArea descriptors_;
  MappedArea available_;
  MappedArea used_;
  uint16_t used_index_ = 0;
  LogState log_state_ = LogState::kComplete;
  // A request's ID is its head, below a sequence number that starts at random and wraps around.
  std::deque<uint32_t> pending_;  // A copy of the IDs in the entries from used_index_ on.
  std::deque<uint32_t> interrupted_;
  uint32_t next_sequence_ = 0;
  uint32_t nonce_ = 0;                     // Shared by the pending requests, and stored in their tags.
  std::vector<uint32_t> tag_generations_;  // By head. All invalid heads share the last.
  uint32_t stored_generation_ = 0;         // In the used ring. No pending request has an earlier one.
  uint32_t latest_generation_ = 0;
  bool has_renumbered_request_ = false;
  bool has_new_completion_ = false;
  std::function<void()> store_observer_;
};

}  // namespace strew::vhost
