#include "storage/outage_detector.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "base/random_id.h"

namespace rangesort::storage {
namespace {

using testing::ElementsAre;

class OutageDetectorTest : public testing::Test {
 protected:
  OutageDetectorTest() { std::filesystem::create_directory(root_); }
  ~OutageDetectorTest() override { std::filesystem::remove_all(root_); }

  std::string write_file(const std::string& name, const std::string& content = "x") const {
    std::ofstream(root_ / name) << content;
    return root_ / name;
  }

  static OutageDetector create_detector(const std::vector<std::string>& urls) {
    return OutageDetector::create(urls).value();
  }

  const Status denial_ = absl::PermissionDeniedError("forbidden");
  const std::filesystem::path root_ =
      std::filesystem::temp_directory_path() / ("rangesort-outage-" + generate_random_id());
};

TEST_F(OutageDetectorTest, CandidatesReachBothEndsOfTheInputWithoutTheFileItself) {
  const auto get_url = [](uint32_t index) { return std::to_string(index); };
  EXPECT_THAT(select_reference_urls(0, 1, get_url), ElementsAre());
  EXPECT_THAT(select_reference_urls(1, 2, get_url), ElementsAre("0"));
  EXPECT_THAT(select_reference_urls(3, 14, get_url),
              ElementsAre("2", "4", "1", "5", "0", "7", "11", "13"));
}

TEST_F(OutageDetectorTest, ReferenceMustBeReadableBeforeAndAfterTheFailure) {
  const std::string url = write_file("failed");
  const std::vector<std::string> candidate_urls = {write_file("empty", ""), root_ / "reference"};
  const OutageDetector early_detector = create_detector(candidate_urls);
  write_file("reference");
  const OutageDetector detector = create_detector(candidate_urls);
  EXPECT_TRUE(early_detector.may_be_outage(url, denial_));
  EXPECT_FALSE(detector.may_be_outage(url, denial_));
  EXPECT_TRUE(detector.may_be_outage(url, make_errno_error(EIO, "read", url)));
  std::filesystem::remove(root_ / "reference");
  EXPECT_TRUE(detector.may_be_outage(url, denial_));
}

TEST_F(OutageDetectorTest, ReferenceSaysNothingAboutOtherStorageOrAnAbsentFile) {
  const OutageDetector detector = create_detector({write_file("reference")});
  EXPECT_TRUE(detector.may_be_outage("s3://bucket/key", denial_));
  EXPECT_TRUE(detector.may_be_outage("/proc/version", denial_));
  EXPECT_TRUE(detector.may_be_outage(root_ / "absent", denial_));
}

}  // namespace
}  // namespace rangesort::storage
