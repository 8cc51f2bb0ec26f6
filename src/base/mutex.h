// A mutex whose ABSL_GUARDED_BY annotations clang checks. Debian's absl::Mutex is unsuitable:
// ThreadSanitizer does not see it, and its deadlock detector serializes all threads
// (journal/worker-slots.md).
#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

namespace rangesort {

// To wait for a condition, pass the locked Mutex to a std::condition_variable_any.
class ABSL_LOCKABLE Mutex {
 public:
  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { mutex_.lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }

 private:
  std::mutex mutex_;
};

class ABSL_SCOPED_LOCKABLE MutexLock {
 public:
  explicit MutexLock(Mutex* mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : mutex_(mutex) {
    mutex_->lock();
  }
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;
  ~MutexLock() ABSL_UNLOCK_FUNCTION() { mutex_->unlock(); }

 private:
  Mutex* const mutex_;
};

}  // namespace rangesort
