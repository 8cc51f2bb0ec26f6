#include "base/status.h"

#include <gtest/gtest.h>

#include <cerrno>

namespace rangesort {
namespace {

TEST(StatusTest, InterruptedSystemCallIsTransient) {
  EXPECT_EQ(make_errno_error(EINTR, "stat", "/input").code(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace rangesort
