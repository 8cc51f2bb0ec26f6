#include "scheduler/jobs/job_context.h"

#include <algorithm>

namespace rangesort::scheduler {

JobContext::JobContext(Context& context, Cluster& cluster, const proto::JobRecord& job,
                       proto::JobDetails& details)
    : context(context),
      cluster(cluster),
      job(job),
      details(details),
      layout(sort::RecordLayout::parse(job.request().key(), job.request().record_size()).value()),
      input(job),
      statistics(context, cluster, job, details),
      budget(context, job) {}

void JobContext::report_shortage(proto::JobError cause) {
  const WorkerTable& workers = cluster.workers;
  const size_t expected_count = job.request().expected_worker_count();
  const Duration constant_time =
      context.get_now() - std::max(workers.get_last_join_time(), workers.get_last_departure_time());
  if ((expected_count > 0 && workers.get_connected_count() >= expected_count) ||
      constant_time >= context.get_policy().shortage_timeout) {
    error = std::move(cause);
  } else {
    shortage = "waiting for more workers, memory or scratch: " + cause.message();
  }
}

}  // namespace rangesort::scheduler
