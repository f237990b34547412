// Chooses the ring position, and so the 12 disks, of a new chunk.
//
// It takes the best of a few random ranges: most usable disks first, then most that this client has no reason to avoid,
// then the emptiest. A range needs 10 usable disks. A client write also needs free space on every disk that is up,
// because repair would otherwise store its missing fragments in the reserves.
#pragma once

#include "chunk/chunk_context.h"

namespace strew {

struct WriteTarget {
  RingPosition position = 0;
  Range range;
  FragmentSet usable;  // The fragments whose disk is up and has free space.
};

class PositionChooser {
 public:
  explicit PositionChooser(ChunkContext& context) : context_(context) {}

  // Returns kTooFewHomes or kNoSpace.
  Result<WriteTarget> choose_target(wire::TrafficClass traffic_class, uint64_t fragment_bytes);

  // These two cache their results for 100 ms, and the second for longer above 400 disks. ChunkStore describes them.
  Result<> check_writable(wire::TrafficClass traffic_class);
  double get_free_fraction();
  // Makes the next check_writable of each class use the latest replies of the disks.
  void expire_predictions();

 private:
  class Search;
  struct ClassState {
    RingPosition last_position = 0;  // Tried when random ranges fail, so that a rare usable range stays in use.
    Result<> prediction;
    TimePoint prediction_expiry = TimePoint::min();
  };

  RingPosition draw_position();
  void find_benchmark_positions();
  double compute_free_fraction();

  ChunkContext& context_;
  std::array<ClassState, wire::TrafficClass_ARRAYSIZE> class_states_;
  std::vector<RingPosition> benchmark_positions_;  // One in each range of a disk in benchmark_disks.
  double free_fraction_ = 1;
  TimePoint free_fraction_expiry_ = TimePoint::min();
};

}  // namespace strew
