#include "console/job_report.h"

#include <gmock/gmock.h>

namespace rangesort::console {
namespace {

using testing::ElementsAre;
using testing::EndsWith;

TEST(JobReportTest, DeadlineIsAtRiskOnlyUntilItPasses) {
  proto::JobStatus job;
  job.set_state(proto::RUNNING);
  job.set_deadline_unix_ms(5000);
  job.set_deadline_at_risk(true);
  EXPECT_THAT(format_warnings(job, 4999), ElementsAre(EndsWith("is at risk")));
  EXPECT_THAT(format_warnings(job, 5001), ElementsAre(EndsWith("was missed")));
}

}  // namespace
}  // namespace rangesort::console
