#include "runtime/runtime.h"

#include "runtime/thread.h"

namespace strew {

Task<Result<Buffer>> Socket::receive_buffer(size_t max_bytes) {
  const Buffer buffer = Buffer::allocate(max_bytes);
  CO_ASSIGN_OR_RETURN(const size_t size, co_await receive(buffer));
  co_return buffer.slice(0, size);
}

Runtime::Runtime(size_t thread_index) : Executor(thread_index) {
  threads_[0] = std::make_unique<Thread>(*this, thread_epoch_);
}

Runtime::~Runtime() = default;

Thread& Runtime::choose_bulk_thread() {
  return get_thread(bulk_thread_count_ == 0 ? 0 : 1 + choice_count_++ % bulk_thread_count_);
}

}  // namespace strew
