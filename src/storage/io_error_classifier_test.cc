#include "storage/io_error_classifier.h"

#include <gtest/gtest.h>

#include <cerrno>

namespace rangesort::storage {
namespace {

using namespace std::chrono_literals;

TEST(IoErrorClassifierTest, TreatsOnlyTheStartOfEachOutageAsTransient) {
  IoErrorClassifier classifier;
  const auto is_transient = [&](int error_number, std::chrono::seconds time) {
    const Status status = classifier.classify_status(
        {"read", "/file"}, make_errno_error(error_number, "read", "/file"),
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

TEST(IoErrorClassifierTest, OnlyTheSameOperationAdvancesOrResetsATimer) {
  IoErrorClassifier classifier;
  const auto is_transient = [&](uint64_t offset, const Status& status, std::chrono::seconds time) {
    return absl::IsUnavailable(classifier.classify_status(
        {"read", "/file", offset}, status, IoErrorClassifier::Clock::time_point(time)));
  };
  const Status error = make_errno_error(EIO, "read", "/file");
  for (const uint64_t offset : {0, 1}) EXPECT_TRUE(is_transient(offset, error, 1s));
  EXPECT_FALSE(is_transient(0, Status(), 5s));
  for (const uint64_t offset : {0, 1}) EXPECT_TRUE(is_transient(offset, error, 28s));
  EXPECT_TRUE(is_transient(0, error, 35s));
  EXPECT_FALSE(is_transient(1, error, 35s));
  EXPECT_TRUE(is_transient(2, error, 35s));
}

}  // namespace
}  // namespace rangesort::storage
