#include "runtime/linux/log_sink.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "base/units.h"
#include "runtime/linux/process_setup.h"
#include "runtime/logger.h"

namespace strew {
namespace {

constexpr size_t kMaxQueuedBytes = 4 * kMiB;
constexpr Duration kFlushTimeout = 1s;
constexpr Duration kExplicitFlushTimeout = 50ms;  // Clients wait meanwhile.

std::unique_ptr<spdlog::formatter> create_formatter() {
  return std::make_unique<spdlog::pattern_formatter>("%Y-%m-%dT%H:%M:%S.%fZ %l %n %v", spdlog::pattern_time_type::utc);
}

// Shared with the thread, which outlives the sink if its write blocks.
struct LogQueue {
  std::mutex mutex;
  std::condition_variable changed;
  std::string text;
  uint64_t dropped_line_count = 0;
  bool is_writing = false;
  bool is_closed = false;
};

// Text that cannot be written is discarded.
void write_to_standard_error(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written_bytes = ::write(STDERR_FILENO, text.data(), text.size());
    if (written_bytes <= 0) return;
    text.remove_prefix(written_bytes);
  }
}

void report_dropped_lines(uint64_t line_count) {
  const std::string event = "log_lines_dropped count=" + std::to_string(line_count);
  spdlog::memory_buf_t line;
  create_formatter()->format({"log", spdlog::level::warn, event}, line);
  write_to_standard_error({line.data(), line.size()});
}

void write_queued_lines(LogQueue& queue) {
  std::unique_lock lock(queue.mutex);
  while (true) {
    queue.changed.wait(lock, [&] { return !queue.text.empty() || queue.is_closed; });
    if (queue.text.empty()) return;
    const std::string text = std::exchange(queue.text, {});
    const uint64_t dropped_line_count = std::exchange(queue.dropped_line_count, 0);
    queue.is_writing = true;
    lock.unlock();
    write_to_standard_error(text);
    if (dropped_line_count > 0) report_dropped_lines(dropped_line_count);
    lock.lock();
    queue.is_writing = false;
    queue.changed.notify_all();
  }
}

// spdlog's asynchronous logger is not used, because it waits without a timeout at exit and reports no dropped lines.
class QueuedSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  QueuedSink() : base_sink(create_formatter()) {
    start_background_thread([queue = queue_] { write_queued_lines(*queue); });
  }

  ~QueuedSink() override {
    std::unique_lock lock(queue_->mutex);
    queue_->is_closed = true;
    queue_->changed.notify_all();
    queue_->changed.wait_for(lock, kFlushTimeout, [&] { return queue_->text.empty() && !queue_->is_writing; });
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    const std::scoped_lock lock(queue_->mutex);
    if (queue_->text.size() >= kMaxQueuedBytes) {
      ++queue_->dropped_line_count;
      return;
    }
    queue_->text.append(line.data(), line.size());
    queue_->changed.notify_all();
  }

  void flush_() override {
    std::unique_lock lock(queue_->mutex);
    queue_->changed.wait_for(lock, kExplicitFlushTimeout, [&] { return queue_->text.empty() && !queue_->is_writing; });
  }

  std::shared_ptr<LogQueue> queue_ = std::make_shared<LogQueue>();
};

}  // namespace

spdlog::sink_ptr get_log_sink() {
  static std::mutex mutex;
  static std::weak_ptr<QueuedSink> shared_sink;
  const std::scoped_lock lock(mutex);
  std::shared_ptr<QueuedSink> sink = shared_sink.lock();
  if (sink == nullptr) shared_sink = sink = std::make_shared<QueuedSink>();
  return sink;
}

}  // namespace strew
