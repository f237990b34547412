// Sends the rounds that the reads of a ReadBarrier wait for, each to as few members of the active lane as it needs.
//
// A round goes to the other members too if one of the first fails or is late. See journal/design/read-confirmation.md.
#pragma once

#include "journal/lane_prober.h"
#include "runtime/task_scope.h"

namespace strew {

class ConfirmationSender {
 public:
  // Returns when the appends of a batch are expected to start a round, or kNoDeadline.
  using AppendPredictor = std::function<TimePoint()>;

  ConfirmationSender(ClusterServices services, LaneSet& lanes, ReadBarrier& barrier, LaneProber& prober,
                     AppendPredictor predict_append)
      : services_(services),
        lanes_(lanes),
        barrier_(barrier),
        prober_(prober),
        predict_append_(std::move(predict_append)) {}

  Task<> run();

 private:
  struct Round {
    uint64_t number = 0;
    std::shared_ptr<Lane> lane;
    std::array<size_t, kFragmentCount> member_order{};  // Indexes, from the preferred member on.
    size_t sent_count = 0;                              // A prefix of member_order.
    FragmentSet accepted;
    FragmentSet leased;  // Accepted within the lease.
  };

  // Returns when the round or a later one is confirmed. The renewals may outlast it.
  Task<> obtain_confirmation(uint64_t number, TaskScope& renewals);
  std::shared_ptr<Round> start_round();
  bool can_share_packet(const Lane::Member& member) const;
  // Sends to the next member, and on to further ones until one accepts within the lease.
  Task<> send_renewal(std::shared_ptr<Round> round);

  ClusterServices services_;
  LaneSet& lanes_;
  ReadBarrier& barrier_;
  LaneProber& prober_;
  AppendPredictor predict_append_;
  Duration mean_latency_ = 1ms;  // From the start of a round to its confirmation.
};

}  // namespace strew
