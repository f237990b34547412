// Publishes which of each volume's chunks are live, so that nodes can delete what crashes and missed deletes left.
//
// A record is true even from an owner that has been taken over: its watermark is below every chunk that is uncommitted,
// and a successor writes only chunks of a higher epoch.
//
// An owner's first record and one that follows a missed delete are urgent. A new leader gets the latest records again,
// without a scan, and so does each leader once in sweep_interval. Urgent and routine records each have their own rate
// limit.
#pragma once

#include <map>

#include "volume/volume.h"

namespace strew {

class SweepPublisher {
 public:
  SweepPublisher(VolumeContext& context, const VolumeMap& volumes) : context_(context), volumes_(volumes) {}

  Task<> run();
  // Called when a new leader has none of the records.
  void republish_all();

 private:
  struct Publication {
    uint32_t epoch = 0;
    TimePoint time;
    uint64_t chunk_change_count = 0;
    uint64_t missed_delete_count = 0;
    bool had_uncommitted_chunks = false;
    uint64_t loss_revision = 0;
    bool is_sent = false;
    TimePoint send_time;
    wire::SweepRecord record;
  };

  bool is_scan_due(Volume& volume) const;
  Task<> update_record(Volume& volume);
  bool is_send_due(Publication& publication);

  VolumeContext& context_;
  const VolumeMap& volumes_;
  std::map<VolumeId, Publication> publications_;
  TimePoint next_urgent_time_{};
  TimePoint next_routine_time_{};
};

}  // namespace strew
