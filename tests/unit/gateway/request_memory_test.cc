#include "gateway/frontend/request_memory.h"

#include <gmock/gmock.h>

#include <deque>

#include "runtime/simulator/simulator.h"

namespace strew::frontend {
namespace {

class RequestMemoryTest : public testing::Test {
 protected:
  RequestMemory::Account& open_account(const std::string& volume_name) {
    RequestMemory::Account& account = accounts.emplace_back(memory, [] {});
    account.set_volume(volume_name);
    return account;
  }

  // Opens accounts until one is refused, and returns the bytes that the others hold.
  uint64_t fill_memory(const std::function<std::string()>& get_volume_name, bool is_write) {
    uint64_t held_bytes = 0;
    while (open_account(get_volume_name()).try_reserve(kMiB, is_write)) held_bytes += kMiB;
    return held_bytes;
  }
  uint64_t fill_from_many_volumes(bool is_write) {
    return fill_memory([this] { return std::to_string(accounts.size()); }, is_write);
  }

  Simulator simulator;
  RequestMemory memory{simulator.add_process("gateway"), kGiB, nullptr};
  std::deque<RequestMemory::Account> accounts;
};

TEST_F(RequestMemoryTest, OneVolumeLeavesAQuarterToTheOthers) {
  EXPECT_EQ(fill_memory([] { return "greedy"; }, /*is_write=*/false), 769 * kMiB);
  EXPECT_TRUE(open_account("other").try_reserve(32 * kMiB, /*is_write=*/true));
  accounts.front().finish_request(kMiB, 0);
  EXPECT_EQ(accounts.front().get_sibling_bytes(), 768 * kMiB);
}

TEST_F(RequestMemoryTest, WritesLeaveASixteenthToReads) {
  EXPECT_EQ(fill_from_many_volumes(/*is_write=*/true), 961 * kMiB);
  EXPECT_TRUE(open_account("reader").try_reserve(8 * kMiB, /*is_write=*/false));
  accounts.pop_front();
  EXPECT_TRUE(open_account("writer").try_reserve(kMiB, /*is_write=*/true));
}

TEST_F(RequestMemoryTest, ReadsThatFillTheMemoryDelayNoSmallerWrite) {
  fill_from_many_volumes(/*is_write=*/false);
  EXPECT_TRUE(open_account("writer").try_reserve(256 * kKiB, /*is_write=*/true));
}

}  // namespace
}  // namespace strew::frontend
