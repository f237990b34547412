// Couples GC to the writes of one journal's volumes. No I/O.
//
// Each block that is written to a chunk adds reclaim_ratio blocks to a backlog, which GC reduces by the space that it
// frees. So GC runs at an even rate, in proportion to the writes. Client writes are delayed only when the backlog or
// the journal nears its limit, by an amount that rises continuously (journal/design/garbage-collection.md).
#pragma once

#include <cstdint>

#include "base/units.h"

namespace strew {

class WritePacer {
 public:
  struct Pace {
    double reclaim_ratio = 0;
    double idle_blocks_per_second = 0;    // Added to the backlog with or without writes.
    double tolerated_backlog_blocks = 0;  // Delays begin here, and are longest at twice this.
  };

  // A default Pace clears the backlog.
  void set_pace(Pace pace, TimePoint now);
  void record_chunk(uint64_t block_count, bool is_relocation);
  // The blocks of all chunks so far. It is the clock for the age of a chunk.
  uint64_t get_written_blocks() const { return written_blocks_; }

  // It includes what the collections in progress will free.
  double get_backlog_blocks() const { return backlog_blocks_; }
  // Whether the backlog exceeds what the collections in progress will free.
  bool is_collection_due() const { return backlog_blocks_ > collecting_blocks_; }
  void begin_collection(double saved_blocks) { collecting_blocks_ += saved_blocks; }
  // Also after a failure, so that a GC that cannot work does not delay writes.
  void end_collection(double saved_blocks);

  // Writes are delayed while this is above 0. journal_fill is the journal's length over its limit.
  double get_pressure(double journal_fill) const;
  bool has_excess_backlog() const { return get_pressure(0) > 0; }
  // Returns how long a client write must wait, unless the pressure ends before.
  Duration reserve_write(uint64_t block_count, double journal_fill, TimePoint now);

 private:
  void add_backlog(double block_count);

  Pace pace_;
  TimePoint pace_time_{};
  double backlog_blocks_ = 0;
  double collecting_blocks_ = 0;
  uint64_t written_blocks_ = 0;
  TimePoint next_write_time_{};
};

}  // namespace strew
