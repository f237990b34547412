// Keeps the memory allocator from repeatedly unmapping and faulting pages under load.
#pragma once

#include <cstddef>

#include "runtime/runtime.h"

namespace strew {

// Keeps freed pages for 2 s, since each page that is returned costs a fault when it is used again.
void delay_page_release();

// Serves the next allocations from pages that only release_free_pages returns. Once the process has been busy, they are
// transparent huge pages, and a thread makes them resident up to 96 MiB ahead of their use. If the address space cannot
// be mapped, nothing changes.
void reserve_huge_page_heap(size_t size_bytes);
// Keeps the first 32 MiB of each later thread out of that heap, where they would all become resident. Call it once the
// event loops have started: the threads that resolve names, read keys or answer HTTP allocate a few KiB each.
void use_small_pages_for_new_threads();

// Asks the thread of reserve_huge_page_heap to return the free memory of the process to the kernel, except 60 MiB.
Task<> release_free_pages(Runtime& runtime);

// Memory that one thread frees stays in the heap of the thread that allocated it until that one collects it. This has
// the bulk threads do so periodically, since they load the catalogs that the main thread then changes.
Task<> collect_worker_heaps(Runtime& runtime);

// The bytes that the calling thread has allocated and not freed, or 0 in a build with sanitizers.
size_t count_allocated_bytes();

// Calls enable_buffer_pool, unless a sanitizer must see each allocation.
void reserve_buffer_pool(size_t size_bytes, size_t resident_bytes);

// Calls release_idle_pool_slabs periodically on a bulk thread.
Task<> shrink_buffer_pool(Runtime& runtime);

}  // namespace strew
