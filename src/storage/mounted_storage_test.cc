#include "storage/mounted_storage.h"

#include <gtest/gtest.h>

#include <cerrno>

namespace rangesort::storage {
namespace {

using namespace std::chrono_literals;

TEST(IoErrorClassifierTest, TreatsOnlyTheStartOfEachOutageAsTransient) {
  IoErrorClassifier classifier;
  const auto is_transient = [&](int error_number, std::chrono::seconds time) {
    const Status status = classifier.classify_error(make_errno_error(error_number, "read", "/file"),
                                                    IoErrorClassifier::Clock::time_point(time));
    EXPECT_EQ(get_attached_path(status), "/file");
    return absl::IsUnavailable(status);
  };
  EXPECT_FALSE(is_transient(EACCES, 0s));
  for (const auto time : {1s, 20s, 31s}) EXPECT_TRUE(is_transient(EIO, time));
  for (const auto time : {32s, 60s}) EXPECT_FALSE(is_transient(EIO, time));
  EXPECT_TRUE(is_transient(EIO, 91s));
  for (const int error_number : {ENOTCONN, ECONNABORTED, EHOSTDOWN}) {
    EXPECT_TRUE(is_transient(error_number, 92s)) << error_number;
  }
}

}  // namespace
}  // namespace rangesort::storage
