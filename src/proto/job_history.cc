#include "proto/job_history.h"

#include <xxhash.h>

#include <algorithm>
#include <vector>

namespace rangesort::proto {
namespace {

void drop_input_urls(JobRecord& job) {
  job.set_input_urls_hash(hash_input_urls(job));
  JobRequest& request = *job.mutable_request();
  request.clear_input_urls();
  request.clear_prefix_urls();
  request.clear_link_urls();
  request = JobRequest(request);  // Cleared fields keep their memory; a copy does not.
}

}  // namespace

void trim_job_history(PersistentState& state, HistoryLimits limits) {
  auto& jobs = *state.mutable_jobs();
  size_t size_bytes = 0;
  std::vector<const JobRecord*> ended_jobs;
  for (JobRecord& job : jobs) {
    if (job.released() && !job.request().input_urls().empty()) drop_input_urls(job);
    if (!job.cleaned_up()) continue;
    size_bytes += job.ByteSizeLong();
    ended_jobs.push_back(&job);
  }
  while (!ended_jobs.empty() && (jobs.size() > limits.max_job_count ||
                                 (size_bytes > limits.max_size_bytes && ended_jobs.size() > 1))) {
    const auto oldest = std::ranges::min_element(ended_jobs, {}, &JobRecord::end_unix_ms);
    const JobRecord* const job = *oldest;
    ended_jobs.erase(oldest);
    size_bytes -= job->ByteSizeLong();
    if (job->state() != SUCCEEDED) {
      state.set_forgotten_submit_unix_ms(
          std::max(state.forgotten_submit_unix_ms(), job->submit_unix_ms()));
    }
    jobs.erase(std::ranges::find_if(jobs, [&](const JobRecord& other) { return &other == job; }));
  }
}

uint64_t hash_input_urls(const JobRequest& request) {
  uint64_t hash = 0;
  for (const std::string& url : request.input_urls()) {
    hash = XXH3_64bits_withSeed(url.data(), url.size(), hash);
  }
  return hash;
}

uint64_t hash_input_urls(const JobRecord& job) {
  return job.request().input_urls().empty() ? job.input_urls_hash()
                                            : hash_input_urls(job.request());
}

}  // namespace rangesort::proto
