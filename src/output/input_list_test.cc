#include "output/input_list.h"

#include <gtest/gtest.h>

namespace rangesort::output {
namespace {

TEST(InputListTest, MarksTransientPatternsUnlessRelease12AcceptedOrListedTheJob) {
  struct TestCase {
    std::string_view name;
    bool excludes_output;
    bool has_pin;
    bool has_exclusion;
    bool expected_mark;
  };
  const TestCase test_cases[] = {{"no excluded output", false, false, false, true},
                                 {"this release", true, true, true, true},
                                 {"release 1.2", true, false, false, false},
                                 {"listed again after the upgrade", true, false, true, false},
                                 {"continued with the listing of 1.2", true, true, false, false}};
  for (const TestCase& test_case : test_cases) {
    SCOPED_TRACE(test_case.name);
    proto::JobRecord job;
    proto::JobRequest& request = *job.mutable_request();
    proto::Provenance& provenance = *job.mutable_provenance();
    if (test_case.excludes_output)
      request.mutable_input_options()->add_excluded_output_urls("/sorted");
    if (test_case.has_pin) request.add_excluded_outputs()->set_url("/sorted");
    if (test_case.has_exclusion) provenance.add_exclusions()->set_output_url("/sorted");
    EXPECT_EQ(parse_input_list(serialize_job_inputs(job)).value().marks_transient_patterns,
              test_case.expected_mark);
  }
}

}  // namespace
}  // namespace rangesort::output
