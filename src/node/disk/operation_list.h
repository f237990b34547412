// The operations that a device has in progress, in the order of their start.
#pragma once

#include <atomic>
#include <boost/intrusive/list.hpp>

#include "base/units.h"
#include "runtime/thread_safety.h"

namespace strew {

// Thread-safe. The getters take no lock, and return kNoDeadline if the list is empty.
class OperationList {
 public:
  // It is in the list during its lifetime.
  class Entry : public boost::intrusive::list_base_hook<> {
   public:
    Entry(OperationList& list, TimePoint start_time, Duration timeout)
        : list_(list), start_time_(start_time), deadline_(start_time + timeout) {
      const MutexLock lock(list_.mutex_);
      list_.entries_.push_back(*this);
      list_.publish_oldest_entry();
    }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() {
      const MutexLock lock(list_.mutex_);
      list_.entries_.erase(decltype(list_.entries_)::s_iterator_to(*this));
      list_.publish_oldest_entry();
    }

   private:
    friend class OperationList;

    OperationList& list_;
    TimePoint start_time_;
    TimePoint deadline_;
  };

  TimePoint get_oldest_start_time() const { return oldest_start_time_.load(std::memory_order_relaxed); }
  TimePoint get_oldest_deadline() const { return oldest_deadline_.load(std::memory_order_relaxed); }

 private:
  void publish_oldest_entry() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    oldest_start_time_.store(entries_.empty() ? kNoDeadline : entries_.front().start_time_, std::memory_order_relaxed);
    oldest_deadline_.store(entries_.empty() ? kNoDeadline : entries_.front().deadline_, std::memory_order_relaxed);
  }

  Mutex mutex_;
  boost::intrusive::list<Entry> entries_ ABSL_GUARDED_BY(mutex_);
  std::atomic<TimePoint> oldest_start_time_ = kNoDeadline;
  std::atomic<TimePoint> oldest_deadline_ = kNoDeadline;
};

}  // namespace strew
