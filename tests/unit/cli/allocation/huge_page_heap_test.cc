#include <gtest/gtest.h>

#include <fstream>
#include <latch>
#include <sstream>
#include <thread>

#include "cli/allocator.h"

namespace strew {
namespace {

// Only the reserved heap has advice on huge pages: "nh" until the process is busy, and then "hg".
bool is_in_huge_page_mapping(const void* pointer) {
  std::ifstream mappings("/proc/self/smaps");
  bool contains_pointer = false;
  for (std::string line; std::getline(mappings, line);) {
    if (contains_pointer && line.starts_with("VmFlags:")) return line.contains(" nh") || line.contains(" hg");
    uintptr_t start = 0;
    uintptr_t end = 0;
    char separator = 0;
    if (std::istringstream(line) >> std::hex >> start >> separator >> end && separator == '-') {
      contains_pointer = start <= reinterpret_cast<uintptr_t>(pointer) && reinterpret_cast<uintptr_t>(pointer) < end;
    }
  }
  return false;
}

// The threads end only when all have allocated, so that none takes over the segment of another.
TEST(HugePageHeapTest, OnlyThreadsThatStartEarlyTakeASegment) {
  constexpr size_t kEarlyThreadCount = 2;
  constexpr size_t kThreadCount = 10;
  reserve_huge_page_heap(768 * kMiB);
  std::latch may_exit(1);
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < kThreadCount; ++index) {
    if (index == kEarlyThreadCount) use_small_pages_for_new_threads();
    std::atomic<const void*> block = nullptr;
    threads.emplace_back([&] {
      const std::vector<char> bytes(kKiB);
      block = bytes.data();
      may_exit.wait();
    });
    while (block == nullptr) std::this_thread::yield();
    EXPECT_EQ(is_in_huge_page_mapping(block), index < kEarlyThreadCount) << "thread " << index;
  }
  may_exit.count_down();
}

}  // namespace
}  // namespace strew
