#include "base/parallel.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <filesystem>
#include <iterator>
#include <latch>

namespace rangesort {
namespace {

ptrdiff_t count_threads() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
}

// Returns the number of threads that a call with `thread_count` starts at `open_file_limit`.
ptrdiff_t count_started_threads(rlim_t open_file_limit, size_t thread_count) {
  rlimit old_limit{};
  EXPECT_EQ(::getrlimit(RLIMIT_NOFILE, &old_limit), 0);
  const rlimit limit{open_file_limit, old_limit.rlim_max};
  EXPECT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  std::latch counted(1);
  ptrdiff_t started_count = -1;
  // The caller takes its first item once it has started all threads.
  const Status status = run_in_parallel(1000, thread_count, [&](size_t, size_t thread_index) {
    if (thread_index == 0 && started_count < 0) {
      started_count = count_threads() - 1;
      counted.count_down();
    }
    counted.wait();
    return absl::OkStatus();
  });
  EXPECT_TRUE(status.ok());
  EXPECT_EQ(::setrlimit(RLIMIT_NOFILE, &old_limit), 0);
  return started_count;
}

// A sanitizer may run a thread of its own.
TEST(RunInParallelTest, StartsFewThreadsAtALowOpenFileLimit) {
  EXPECT_LE(count_started_threads(256, 100), 16 + 1);
}

TEST(RunInParallelTest, StartsAllThreadsAtTheUsualOpenFileLimit) {
  EXPECT_GE(count_started_threads(1024, 100), 99);
}

}  // namespace
}  // namespace rangesort
