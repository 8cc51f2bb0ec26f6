// A FUSE daemon may answer listings and stat from a cache in its own process, which no system call
// bypasses or invalidates without writing. Such a listing can lack input files.
#pragma once

#include <chrono>
#include <functional>
#include <stop_token>
#include <string>
#include <utility>

#include "base/status.h"
#include "proto/job.pb.h"
#include "storage/mount_table.h"

namespace rangesort::storage {

// Makes one listing show every change that preceded this object. It waits for the cache of sshfs,
// whose timeout it measures, and refuses a mount whose cache has an unknown timeout: the errors are
// kInvalidArgument, or kCancelled after a stop request. Thread-safe.
class ListingCacheGuard {
 public:
  // `is_accepted` tells whether the user vouches for a mount point.
  ListingCacheGuard(std::function<bool(const std::string&)> is_accepted, std::stop_token stop_token)
      : is_accepted_(std::move(is_accepted)), stop_token_(std::move(stop_token)) {}

  // Call it first. Covers the attributes of the named files and of the excluded outputs.
  Status wait_for_urls(const proto::JobRequest& request) const;

  // Call it before reading each POSIX directory.
  Status wait_for_directory(const std::string& path) const;

 private:
  Status wait_for_sshfs(const std::string& mount_point,
                        const std::shared_ptr<const MountTable>& table) const;

  const std::function<bool(const std::string&)> is_accepted_;
  const std::stop_token stop_token_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

}  // namespace rangesort::storage
