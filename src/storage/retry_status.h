// Tells which storage calls of this process are being retried. Thread-safe; never waits for I/O.
#pragma once

#include <string>

#include "base/status.h"

namespace rangesort::storage {

// Returns the latest error of a storage call that is still being retried, or an empty string.
std::string get_storage_retry_error();

// Reports the errors of one storage call to get_storage_retry_error() until it is destroyed.
class RetryReporter {
 public:
  RetryReporter() = default;
  RetryReporter(const RetryReporter&) = delete;
  RetryReporter& operator=(const RetryReporter&) = delete;
  ~RetryReporter();

  void report_error(const Status& error);

 private:
  bool has_reported_ = false;
};

}  // namespace rangesort::storage
