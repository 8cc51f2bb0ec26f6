#include "scheduler/jobs/job_identity.h"

#include <gmock/gmock.h>

#include <vector>

#include "proto/job_history.h"
#include "proto/persistent_state.h"
#include "proto/pinned_inputs.h"

namespace rangesort::scheduler {
namespace {

proto::JobRecord make_job(const proto::JobRequest& request) {
  proto::JobRecord job;
  *job.mutable_request() = request;
  return job;
}

TEST(JobIdentityTest, RequestTagIgnoresThatTheHistoryHasDroppedTheInputUrls) {
  proto::JobRequest request;
  request.add_input_urls("/input");
  proto::PersistentState state;
  proto::JobRecord& job = *state.add_jobs() = make_job(request);
  job.set_released(true);
  proto::trim_job_history(state);
  ASSERT_TRUE(job.request().input_urls().empty());
  EXPECT_EQ(compute_request_tag(job, request), 0);
  request.add_input_urls("/other");
  EXPECT_NE(compute_request_tag(job, request), 0);
}

TEST(JobIdentityTest, EachRequestFieldHasOneEffect) {
  std::vector<std::string> expected_paths;
  for (const auto& [prefix, message] :
       {std::pair("", proto::JobRequest::descriptor()),
        std::pair("input_options.", proto::InputOptions::descriptor())}) {
    for (int index = 0; index < message->field_count(); ++index) {
      expected_paths.push_back(prefix + message->field(index)->name());
    }
  }
  std::erase(expected_paths, "input_options");
  std::vector<std::string> paths;
  for (const RequestField& field : get_request_fields()) paths.emplace_back(field.path);
  EXPECT_THAT(paths, testing::UnorderedElementsAreArray(expected_paths));
}

TEST(JobIdentityTest, RunsKeepTheIdentityOfEarlierReleases) {
  proto::JobRequest request;
  request.set_key("0:1");
  request.set_record_size(100);
  request.set_range_count(3);
  request.add_input_urls("/input");
  EXPECT_EQ(serialize_fields(request, FieldEffect::kRuns), std::string("\x1a\x03"
                                                                       "0:1\x20\x64\xf2\x01\x00",
                                                                       10));
}

TEST(JobIdentityTest, RunsDependOnTheFramingThatMapsGet) {
  proto::JobRequest request;
  proto::InputOptions& options = *request.mutable_input_options();
  options.set_record_terminator(proto::TERMINATOR_LF);
  options.set_header_bytes(2);
  options.set_header_prefix("H");
  options.add_exclude_patterns("*.tmp");
  proto::JobRequest framing;
  *framing.mutable_input_options() = proto::get_framing(request);
  EXPECT_EQ(serialize_fields(request, FieldEffect::kRuns), framing.SerializeAsString());
}

TEST(JobIdentityTest, OnlyALessStrictJobHasAWeakerCheck) {
  using Change = void (*)(proto::InputOptions&);
  const std::pair<Change, const char*> test_cases[] = {
      {[](proto::InputOptions& options) { options.add_include_patterns("*"); }, "--include"},
      {[](proto::InputOptions& options) { options.add_overlap_patterns("*"); }, "--allow-overlap"},
      {[](proto::InputOptions& options) { options.set_max_bad_file_count(1); }, "--max-bad-files"},
      {[](proto::InputOptions& options) { options.set_requires_checksums(false); },
       "--require-checksums"}};
  proto::JobRequest strict;
  strict.mutable_input_options()->set_requires_checksums(true);
  for (const auto& [relax_options, expected_option] : test_cases) {
    proto::JobRequest relaxed = strict;
    relax_options(*relaxed.mutable_input_options());
    EXPECT_EQ(find_weaker_check(make_job(relaxed), strict), expected_option);
    EXPECT_EQ(find_weaker_check(make_job(strict), relaxed), "");
    proto::JobRecord finished = make_job(relaxed);
    finished.set_state(proto::SUCCEEDED);
    EXPECT_EQ(find_weaker_check(finished, strict), "--allow-empty");
    proto::InputFile file;
    file.set_url("/input/a.dat");
    file.set_size_bytes(100);
    if (relaxed.input_options().requires_checksums()) file.add_expected_hashes("hash");
    proto::set_pinned_inputs(finished, {file});
    if (relaxed.input_options().max_bad_file_count() > 0)
      finished.mutable_provenance()->add_bad_files();
    EXPECT_EQ(find_weaker_check(finished, strict), expected_option);
  }
}

}  // namespace
}  // namespace rangesort::scheduler
