#include "cli/thread_balancer.h"

#include <gmock/gmock.h>

namespace strew {
namespace {

using testing::ElementsAre;

std::vector<size_t> assign_volumes(ThreadBalancer& balancer, Duration time, const std::vector<Duration>& cpu_times) {
  std::vector<size_t> indexes(4);
  for (size_t& index : indexes) index = balancer.assign_volume(TimePoint(time), cpu_times);
  return indexes;
}

TEST(ThreadBalancer, SimilarlyLoadedThreadsAreChosenRoundRobin) {
  ThreadBalancer balancer(3);
  EXPECT_THAT(assign_volumes(balancer, 100s, {55s, 50s, 52s}), ElementsAre(0, 1, 2, 0));
}

TEST(ThreadBalancer, BusyThreadGetsNoVolumeUntilItsLoadEnds) {
  ThreadBalancer balancer(3);
  EXPECT_THAT(assign_volumes(balancer, 100s, {80s, 1s, 5s}), ElementsAre(1, 2, 1, 2));
  EXPECT_THAT(assign_volumes(balancer, 110s, {80s, 1s, 5s}), ElementsAre(0, 0, 0, 1));
}

}  // namespace
}  // namespace strew
