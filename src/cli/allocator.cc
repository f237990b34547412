#include "cli/allocator.h"

#include <mimalloc.h>
#include <sys/mman.h>

#include <atomic>
#include <span>
#include <thread>
#include <vector>

#include "base/buffer_pool.h"
#include "base/units.h"
#include "cli/allocation/block_cache.h"
#include "runtime/linux/process_setup.h"
#include "runtime/thread.h"

namespace strew {

// A build with sanitizers uses their allocator.
#ifdef STREW_USES_MIMALLOC

namespace {

constexpr size_t kHugePageBytes = 2 * kMiB;
// mimalloc takes an arena's segments in ascending order, and begins each by writing its first page.
constexpr size_t kSegmentBytes = 32 * kMiB;
constexpr size_t kSegmentsAhead = 2;
constexpr Duration kPrefaultPollInterval = 20ms;
// A process is busy if it uses kMinBusyCpuTime within kBusyPeriod, which exceeds the handshakes with 200 nodes.
constexpr Duration kBusyPeriod = 5s;
constexpr Duration kMinBusyCpuTime = 3s;
constexpr Duration kBusyPollInterval = 250ms;

std::atomic<bool> is_release_requested = false;

bool is_resident(char* page) {
  unsigned char flags = 0;
  return ::mincore(page, 1, &flags) == 0 && (flags & 1) != 0;
}

// mimalloc never returns pages of the heap. Allocating its free space, up to untouched_part, gives the right to discard
// them.
void discard_free_pages(std::span<char> heap, std::span<char> untouched_part) {
  // Five fit in a segment, and each starts a page. mi_malloc_aligned would pad them, so that only four fit.
  constexpr size_t kAllocationBytes = 6 * kMiB;
  constexpr size_t kRetainedCount = 10;
  std::vector<void*> allocations;
  // Cached segments outside the heap may come first, hence the factor.
  while (allocations.size() < 4 * heap.size() / kAllocationBytes) {
    char* const start = static_cast<char*>(mi_malloc(kAllocationBytes));
    allocations.push_back(start);
    if (start == nullptr || (start >= untouched_part.data() && start < std::to_address(untouched_part.end()))) break;
    if (allocations.size() > kRetainedCount) ::madvise(start, kAllocationBytes, MADV_DONTNEED);
  }
  for (void* allocation : allocations) mi_free(allocation);
  mi_collect(/*force=*/true);
}

Duration read_process_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Returns the segments that the allocator has not reached.
std::span<char> find_untouched_part(std::span<char> heap) {
  while (!heap.empty() && is_resident(heap.data())) heap = heap.subspan(kSegmentBytes);
  return heap;
}

// Huge pages and prefaulting make 32 MiB resident for each event loop, and 64 MiB more. That pays only in a busy
// process, and most gateways of a large cluster never are (journal/design/gateway-memory.md).
// Returns the number of segments whose free pages have been discarded, and so must not be prefaulted.
size_t wait_until_busy(std::span<char> heap) {
  std::span<char> untouched_part = heap;
  size_t released_segment_count = 0;
  while (true) {
    const Duration start_cpu_time = read_process_cpu_time();
    for (Duration elapsed{}; elapsed < kBusyPeriod; elapsed += kBusyPollInterval) {
      std::this_thread::sleep_for(kBusyPollInterval);
      if (read_process_cpu_time() - start_cpu_time >= kMinBusyCpuTime) return released_segment_count;
      untouched_part = find_untouched_part(untouched_part);
      if (!is_release_requested.exchange(false)) continue;
      discard_free_pages(heap, untouched_part);
      released_segment_count = (heap.size() - untouched_part.size()) / kSegmentBytes;
    }
  }
}

// Each call holds the lock of the address space, so it covers one page.
void prefault_segment(char* segment) {
  for (size_t offset = kHugePageBytes; offset < kSegmentBytes; offset += kHugePageBytes) {
    if (::madvise(segment + offset, kHugePageBytes, MADV_POPULATE_WRITE) != 0) return;
  }
}

// In a virtual machine the first write to a huge page can take 7 ms, and one chunk needs several
// (journal/measurements/stalls.md). The first page of each segment is left to the allocator, and shows that it has
// reached the segment.
[[noreturn]] void maintain_heap(std::span<char> heap) {
  size_t index = wait_until_busy(heap);  // Of the next segment to prefault.
  ::madvise(heap.data(), heap.size(), MADV_HUGEPAGE);
  while (true) {
    char* const awaited_segment = &heap[(std::max(index, kSegmentsAhead) - kSegmentsAhead) * kSegmentBytes];
    if (index < heap.size() / kSegmentBytes && is_resident(awaited_segment)) {
      prefault_segment(&heap[index++ * kSegmentBytes]);
    } else if (is_release_requested.exchange(false)) {
      discard_free_pages(heap,
                         is_resident(awaited_segment) ? heap.last(0) : heap.subspan(awaited_segment - heap.data()));
    } else {
      std::this_thread::sleep_for(kPrefaultPollInterval);
    }
  }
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
  ::madvise(start, size_bytes, MADV_NOHUGEPAGE);
  mi_manage_os_memory(start, size_bytes, /*is_committed=*/true, /*is_large=*/true, /*is_zero=*/true, /*numa_node=*/-1);
  mi_option_set(mi_option_eager_commit_delay, 0);
  start_background_thread([=] { maintain_heap({start, size_bytes}); });
}

// mimalloc takes the first eager_commit_delay segments of a thread from no arena that is marked as large.
void use_small_pages_for_new_threads() { mi_option_set(mi_option_eager_commit_delay, 1); }

// One cached block or one empty page keeps a whole segment in its thread's heap. So does a buffer that another thread
// has freed, until the owner collects it.
Task<> release_free_pages(Runtime& runtime) {
  for (const size_t index : runtime.list_worker_thread_indexes()) {
    co_await runtime.get_thread(index).run([]() -> Task<> {
      free_cached_blocks();
      co_return mi_collect(/*force=*/true);
    });
  }
  free_cached_blocks();
  mi_collect(/*force=*/false);
  is_release_requested = true;
}

void reserve_buffer_pool(size_t size_bytes, size_t resident_bytes) { enable_buffer_pool(size_bytes, resident_bytes); }

Task<> collect_worker_heaps(Runtime& runtime) {
  constexpr Duration kCollectionInterval = 20s;
  while (true) {
    co_await sleep_for(kCollectionInterval);
    // Each cache would otherwise fill, for over an hour, with blocks of sizes that only other threads allocate.
    free_cached_blocks();
    for (const size_t index : runtime.list_worker_thread_indexes()) {
      runtime.get_thread(index).get_executor().post([] {
        free_cached_blocks();
        mi_collect(/*force=*/true);
      });
    }
  }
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

Task<> collect_worker_heaps(Runtime& /*runtime*/) { co_return; }
size_t count_allocated_bytes() { return 0; }

void delay_page_release() {}
void reserve_buffer_pool(size_t /*size_bytes*/, size_t /*resident_bytes*/) {}
Task<> release_free_pages(Runtime& /*runtime*/) { co_return; }
void reserve_huge_page_heap(size_t /*size_bytes*/) {}
void use_small_pages_for_new_threads() {}

#endif

Task<> shrink_buffer_pool(Runtime& runtime) {
  // An idle slab is returned after 1 to 2 s, about like the pages of delay_page_release.
  constexpr Duration kReleaseInterval = 1s;
  while (true) {
    co_await sleep_for(kReleaseInterval);
    runtime.choose_bulk_thread().get_executor().post(release_idle_pool_slabs);
  }
}

}  // namespace strew
