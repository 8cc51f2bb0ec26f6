// Lets the steps of one transaction read its dataset's log from the start only once.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <utility>

#include "base/mutex.h"
#include "dataset/log.h"

namespace rangesort::dataset {

// A cached log may be of any age: Log::refresh and Log::append confirm it. Thread-safe.
class LogCache {
 public:
  std::optional<Log> find_log(const std::string& transaction_id) {
    const MutexLock lock(&mutex_);
    for (const auto& [id, log] : logs_) {
      if (id == transaction_id) return log;
    }
    return std::nullopt;
  }

  // Only removes the transaction's log if `log` is empty.
  void replace_log(const std::string& transaction_id, std::optional<Log> log) {
    const MutexLock lock(&mutex_);
    std::erase_if(logs_, [&](const auto& entry) { return entry.first == transaction_id; });
    if (log) logs_.emplace_back(transaction_id, *std::move(log));
    if (logs_.size() > kMaxLogCount) logs_.pop_front();
  }

 private:
  static constexpr size_t kMaxLogCount = 4;

  Mutex mutex_;
  std::deque<std::pair<std::string, Log>> logs_ ABSL_GUARDED_BY(mutex_);
};

// That of the process. The simulator replaces log_cache.cc at link time.
LogCache& get_log_cache();

}  // namespace rangesort::dataset
