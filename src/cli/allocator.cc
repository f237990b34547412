#include "cli/allocator.h"

#include <mimalloc.h>
#include <sys/mman.h>

#include <csignal>
#include <span>
#include <thread>

#include "base/units.h"

namespace strew {

// A build with sanitizers uses their allocator.
#ifdef STREW_USES_MIMALLOC

namespace {

constexpr size_t kHugePageBytes = 2 * kMiB;
// mimalloc takes an arena's segments in ascending order, and begins each by writing its first page.
constexpr size_t kSegmentBytes = 32 * kMiB;
constexpr size_t kSegmentsAhead = 2;
constexpr Duration kPrefaultPollInterval = 20ms;

bool is_resident(char* page) {
  unsigned char flags = 0;
  return ::mincore(page, 1, &flags) == 0 && (flags & 1) != 0;
}

// In a virtual machine the first write to a huge page can take 7 ms, and one chunk needs several
// (journal/stalls.md). The first page of each segment is left to the allocator, and shows that it has reached the
// segment.
void prefault_ahead_of_allocator(std::span<char> heap) {
  for (size_t index = 0; index < heap.size() / kSegmentBytes; ++index) {
    char* const awaited_segment = &heap[(std::max(index, kSegmentsAhead) - kSegmentsAhead) * kSegmentBytes];
    while (!is_resident(awaited_segment)) std::this_thread::sleep_for(kPrefaultPollInterval);
    // Each call holds the lock of the address space, so it covers one page.
    for (size_t offset = kHugePageBytes; offset < kSegmentBytes; offset += kHugePageBytes) {
      if (::madvise(&heap[index * kSegmentBytes + offset], kHugePageBytes, MADV_POPULATE_WRITE) != 0) return;
    }
  }
}

void start_prefault_thread(std::span<char> heap) {
  sigset_t all_signals{};
  sigset_t previous_signals{};
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  std::thread(prefault_ahead_of_allocator, heap).detach();
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

}  // namespace

void delay_page_release() { mi_option_set(mi_option_decommit_delay, 2000); }

// mi_option_large_os_pages is avoided, because it would take the hugetlb pages that a hypervisor reserves for guests.
void reserve_huge_page_heap(size_t size_bytes) {
  constexpr size_t kAlignmentBytes = 64 * kMiB;  // Of an arena of mimalloc.
  void* mapping = ::mmap(nullptr, size_bytes + kAlignmentBytes, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return;
  const auto address = reinterpret_cast<uintptr_t>(mapping);
  char* start = static_cast<char*>(mapping) + (round_up(address, kAlignmentBytes) - address);
  ::madvise(start, size_bytes, MADV_HUGEPAGE);
  mi_manage_os_memory(start, size_bytes, /*is_committed=*/true, /*is_large=*/false, /*is_zero=*/true, /*numa_node=*/-1);
  start_prefault_thread({start, size_bytes});
}

size_t count_allocated_bytes() {
  size_t size_bytes = 0;
  const auto add_area = [](const mi_heap_t*, const mi_heap_area_t* area, void*, size_t block_bytes, void* total) {
    *static_cast<size_t*>(total) += area->used * block_bytes;
    return true;
  };
  mi_heap_visit_blocks(mi_heap_get_default(), /*visit_all_blocks=*/false, add_area, &size_bytes);
  return size_bytes;
}

#else

size_t count_allocated_bytes() { return 0; }

void delay_page_release() {}
void reserve_huge_page_heap(size_t /*size_bytes*/) {}

#endif

}  // namespace strew
