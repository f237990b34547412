// Lets clang check which mutex or thread guards a member. The checks apply to every file that includes this header.
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

#include "base/result.h"
#include "runtime/executor.h"

#pragma clang diagnostic error "-Wthread-safety"

namespace strew {

// libstdc++ does not annotate std::mutex or its locks.
class ABSL_LOCKABLE Mutex {
 private:
  friend class MutexLock;

  std::mutex mutex_;
};

class ABSL_SCOPED_LOCKABLE MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : lock_(mutex.mutex_) {}
  ~MutexLock() ABSL_UNLOCK_FUNCTION() {}  // NOLINT(modernize-use-equals-default): the attribute needs a body.

 private:
  std::scoped_lock<std::mutex> lock_;
};

// A member that is ABSL_GUARDED_BY(kMainThread) can be used only after assert_main_thread() in the same function.
class ABSL_LOCKABLE ThreadRole{};
inline constexpr ThreadRole kMainThread;

inline void assert_main_thread() ABSL_ASSERT_EXCLUSIVE_LOCK(kMainThread) {
  STREW_CHECK(Executor::get_current_thread_index() == 0);
}

}  // namespace strew
