// A FUSE daemon may answer listings and stat from a cache in its own process, which no system call
// bypasses or invalidates without writing. Such a listing can lack input files.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <map>
#include <set>
#include <stop_token>
#include <string>
#include <utility>

#include "base/mutex.h"
#include "base/status.h"
#include "proto/job.pb.h"

namespace rangesort::storage {

// Makes one listing show every change that preceded this object. On sshfs with a cache, it waits
// for the default timeout, and then until each directory is listed by the server. It refuses a
// mount whose cache may last longer: the errors are kInvalidArgument, or kCancelled after a stop
// request. Thread-safe.
class ListingCacheGuard {
 public:
  // `is_accepted` tells whether the user vouches for a mount point.
  ListingCacheGuard(std::function<bool(const std::string&)> is_accepted, std::stop_token stop_token)
      : is_accepted_(std::move(is_accepted)), stop_token_(std::move(stop_token)) {}

  // Call it first. Covers the attributes of the named files and of the excluded outputs.
  Status wait_for_urls(const proto::JobRequest& request) const;

  // Call it before reading the attributes of a POSIX path that no listing has returned. Their
  // timeout may exceed the default.
  void refresh_attributes(const std::string& path) const;

  // Call it before reading each POSIX directory. In the first listing, that read may be stale.
  Status check_directory(const std::string& path) const;

  // Call it after the first listing. If that may have been stale, waits for all such directories
  // together and returns true: the caller must then list once more.
  Result<bool> wait_for_stale_directories() const;

 private:
  // Returns whether the sshfs at `mount_point` has a cache.
  Result<bool> wait_for_default_timeout(const std::string& mount_point) const;
  // `pending` has the mount point of each directory.
  Status wait_for_server_listings(std::map<std::string, std::string> pending) const;
  Result<bool> probe_directory(const std::string& path) const;
  Status sleep_until(std::chrono::steady_clock::time_point time) const;

  const std::function<bool(const std::string&)> is_accepted_;
  const std::stop_token stop_token_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  mutable std::atomic<bool> is_first_listing_ = true;
  mutable Mutex mutex_;
  mutable std::map<std::string, bool> has_cache_ ABSL_GUARDED_BY(mutex_);  // By mount point.
  mutable std::set<std::string> current_directories_ ABSL_GUARDED_BY(mutex_);
  // The mount point of each.
  mutable std::map<std::string, std::string> stale_directories_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace rangesort::storage
