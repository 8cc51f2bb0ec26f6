#include "storage/upload_timeout.h"

#include <gtest/gtest.h>

namespace rangesort::storage {
namespace {

using namespace std::chrono_literals;

TEST(UploadTimeoutTest, TimeoutIsShortOnlyAfterAFastUpload) {
  UploadTimeout timeout;
  EXPECT_EQ(timeout.get_timeout(), 60s);
  timeout.record_longest_wait(20ms);
  EXPECT_EQ(timeout.get_timeout(), 15s);
  timeout.record_longest_wait(9s);
  EXPECT_EQ(timeout.get_timeout(), 36s);
}

TEST(UploadTimeoutTest, LongWaitOutlastsOneFastUploadButNotFive) {
  UploadTimeout timeout;
  timeout.record_longest_wait(1h);
  EXPECT_EQ(timeout.get_timeout(), 60s);
  timeout.record_longest_wait(20ms);
  EXPECT_EQ(timeout.get_timeout(), 45s);
  for (int count = 0; count < 4; ++count) timeout.record_longest_wait(20ms);
  EXPECT_EQ(timeout.get_timeout(), 15s);
}

}  // namespace
}  // namespace rangesort::storage
