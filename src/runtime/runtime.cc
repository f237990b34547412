#include "runtime/runtime.h"

#include "runtime/thread.h"

namespace strew {

Task<Result<Buffer>> Socket::receive_buffer(size_t max_bytes) {
  const Buffer buffer = Buffer::allocate(max_bytes);
  CO_ASSIGN_OR_RETURN(const size_t size, co_await receive(buffer));
  co_return buffer.slice(0, size);
}

Task<Result<>> Device::read_spans(DeviceSpans spans, Buffer destination) {
  std::vector<Task<Result<>>> reads;
  reads.reserve(spans.size());
  for (size_t offset = 0; const DeviceSpan& span : spans) {
    reads.push_back(read(span.offset, destination.slice(offset, span.size_bytes)));
    offset += span.size_bytes;
  }
  for (const Result<>& result : co_await await_all(std::move(reads))) CO_RETURN_IF_ERROR(result);
  co_return {};
}

Runtime::Runtime(size_t thread_index) : Executor(thread_index) {
  threads_[0] = std::make_unique<Thread>(*this, thread_index, thread_epoch_);
}

Runtime::~Runtime() = default;

Thread& Runtime::choose_bulk_thread() {
  return get_thread(bulk_thread_count_ == 0 ? 0 : 1 + choice_count_++ % bulk_thread_count_);
}

std::vector<size_t> Runtime::list_worker_thread_indexes() const {
  std::vector<size_t> indexes;
  indexes.reserve(bulk_thread_count_ + latency_thread_count_);
  for (size_t rank = 0; rank < bulk_thread_count_; ++rank) indexes.push_back(1 + rank);
  for (size_t rank = 0; rank < latency_thread_count_; ++rank) indexes.push_back(kFirstLatencyThreadIndex + rank);
  return indexes;
}

}  // namespace strew
