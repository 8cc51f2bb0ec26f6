// Where a job keeps the objects of its runs.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "proto/state.pb.h"

namespace rangesort::proto {

inline bool has_run_storage(const JobRecord& job) {
  return !job.request().run_storage_url().empty();
}

// A listing of input skips a name that starts with an underscore.
inline std::string make_run_directory_url(std::string_view storage_url, const JobRecord& job) {
  return std::string(storage_url) + (storage_url.ends_with('/') ? "" : "/") + "_runs-" +
         job.job_id();
}

// Returns the directory for new objects, or an empty string if the job has no run storage.
inline std::string get_run_directory_url(const JobRecord& job) {
  return has_run_storage(job) ? make_run_directory_url(job.request().run_storage_url(), job) : "";
}

// Returns every directory that may have objects of the job.
inline std::vector<std::string> list_run_directory_urls(const JobRecord& job) {
  std::vector<std::string> urls;
  if (has_run_storage(job)) urls.push_back(get_run_directory_url(job));
  for (const std::string& url : job.former_run_storage_urls()) {
    if (url != job.request().run_storage_url()) urls.push_back(make_run_directory_url(url, job));
  }
  return urls;
}

}  // namespace rangesort::proto
