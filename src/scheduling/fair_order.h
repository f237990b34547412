// Orders the work of several flows so that each gets an equal share of bytes: self-clocked fair queueing.
//
// A tag is the virtual time at which the work would end if the flows were served byte by byte in turn. Work is served
// in ascending order of tags. A flow without tickets has neither credit nor debt.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <mutex>

namespace strew {

// A volume ID, or 0 for work that belongs to no volume.
using FlowId = uint32_t;

// Thread-safe. It must outlive its tickets.
class FairOrder {
 public:
  // Exists until its work has been served or cancelled.
  class Ticket {
   public:
    Ticket(FairOrder& order, FlowId flow, uint64_t size_bytes)
        : order_(order), flow_(flow), remaining_bytes_(size_bytes) {
      const std::scoped_lock lock(order.mutex_);
      Backlog& backlog = order.backlogs_[flow];
      ++backlog.ticket_count;
      backlog.remaining_bytes += size_bytes;
      tag_ = backlog.last_tag = std::max(backlog.last_tag, order.virtual_time_) + size_bytes;
    }
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() {
      const std::scoped_lock lock(order_.mutex_);
      Backlog& backlog = order_.backlogs_[flow_];
      backlog.remaining_bytes -= remaining_bytes_;
      if (--backlog.ticket_count == 0) order_.backlogs_.erase(flow_);
    }

    uint64_t get_tag() const { return tag_; }
    // remaining_bytes is the part of the work that still waits.
    void record_service(uint64_t remaining_bytes) {
      const std::scoped_lock lock(order_.mutex_);
      Backlog& backlog = order_.backlogs_[flow_];
      backlog.remaining_bytes -= std::exchange(remaining_bytes_, remaining_bytes) - remaining_bytes;
      // Work that overtakes earlier work of its flow must not move the time ahead to its own tag.
      order_.virtual_time_ = std::max(order_.virtual_time_, backlog.last_tag - backlog.remaining_bytes);
    }

   private:
    FairOrder& order_;
    FlowId flow_;
    uint64_t remaining_bytes_;
    uint64_t tag_ = 0;
  };

 private:
  struct Backlog {
    uint64_t last_tag = 0;
    uint64_t remaining_bytes = 0;
    size_t ticket_count = 0;
  };

  std::mutex mutex_;
  uint64_t virtual_time_ = 0;
  absl::flat_hash_map<FlowId, Backlog> backlogs_;
};

}  // namespace strew
