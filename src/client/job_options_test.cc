#include "client/job_options.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "base/random_id.h"

namespace rangesort::client {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

class JobOptionsTest : public testing::Test {
 protected:
  JobOptionsTest() { fs::create_directory(root_); }
  ~JobOptionsTest() override { fs::remove_all(root_); }

  std::string get_error() const { return get_message(make_job_request(options_).status()); }

  const fs::path root_ = fs::canonical(testing::TempDir()) / generate_random_id();
  JobOptions options_{.input_urls = {"in"}, .output_url = root_ / "out", .key = "id=0:20"};
};

TEST_F(JobOptionsTest, NormalizesUrlsAndKeepsTheFinalSlashOfAPrefix) {
  options_.input_urls = {"a/../in/", "S3://bucket/scans/", "s3a://bucket/file"};
  const proto::JobRequest request = make_job_request(options_).value();
  EXPECT_THAT(request.input_urls(), ElementsAre((fs::current_path() / "in").string(),
                                                "s3://bucket/scans", "s3://bucket/file"));
  EXPECT_THAT(request.prefix_urls(), ElementsAre("s3://bucket/scans"));
}

TEST_F(JobOptionsTest, ReadsInputListWithByteOrderMarkAndBlankLines) {
  options_.input_urls = {"/first"};
  options_.input_list_file = root_ / "list";
  std::ofstream(options_.input_list_file) << "\xEF\xBB\xBF/a b\r\n\r\ns3://bucket/c\r\n";
  EXPECT_THAT(make_job_request(options_).value().input_urls(),
              ElementsAre("/first", "/a b", "s3://bucket/c"));
  std::ofstream(options_.input_list_file) << "\n";
  EXPECT_THAT(get_error(), HasSubstr("holds no URL"));
}

TEST_F(JobOptionsTest, NamesMissingAndInvalidOptions) {
  const std::pair<void (*)(JobOptions&), const char*> test_cases[] = {
      {[](JobOptions& job) { job.input_urls.clear(); }, "--input or --input-list is required"},
      {[](JobOptions& job) { job.output_url.clear(); }, "--output is required"},
      {[](JobOptions& job) { job.key.clear(), job.input_format = "fixed"; }, "--key is required"},
      {[](JobOptions& job) { job.output_url = "gs://bucket/out"; }, "--output: "},
      {[](JobOptions& job) { job.range_size_bytes = job.range_count = 1; }, "--ranges excludes"},
      {[](JobOptions& job) { job.record_size = 19; }, "record_size=19"},
      {[](JobOptions& job) { job.columns = "id=0:8:text"; }, "is that of a key field"}};
  const JobOptions valid_options = options_;
  for (const auto& [change_options, expected_cause] : test_cases) {
    change_options(options_ = valid_options);
    EXPECT_THAT(get_error(), HasSubstr(expected_cause));
  }
}

}  // namespace
}  // namespace rangesort::client
