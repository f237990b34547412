#include "gateway/vhost/bulk_copy.h"

#include <mutex>

#include "base/scope_exit.h"
#include "runtime/thread.h"

namespace strew::vhost {
namespace {

struct CopyGuard {
  std::mutex mutex;  // Held during the copy.
  bool is_cancelled = false;
};

}  // namespace

Task<bool> write_on_bulk_thread(Runtime& runtime, const GuestMemory& memory, GuestBuffers& destination,
                                const BufferChain& source) {
  if (memory.has_log()) co_return destination.write(memory, source);
  const GuestMemory regions = memory;  // NOLINT(performance-unnecessary-copy-initialization): QEMU may replace them.
  GuestBuffers remaining = destination;
  const auto guard = std::make_shared<CopyGuard>();
  const ScopeExit cancel([&] {
    const std::scoped_lock lock(guard->mutex);
    guard->is_cancelled = true;
  });
  const bool is_written = co_await runtime.choose_bulk_thread().run([&, guard]() -> Task<bool> {
    const std::scoped_lock lock(guard->mutex);
    co_return !guard->is_cancelled && remaining.write(regions, source);
  });
  // A migration has started meanwhile, and the pages must be marked.
  if (memory.has_log()) co_return destination.write(memory, source);
  destination = std::move(remaining);
  co_return is_written;
}

}  // namespace strew::vhost
