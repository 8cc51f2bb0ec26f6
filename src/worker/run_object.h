// Writes and reads the parts of a proto::RunObject.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "base/background_writer.h"
#include "base/mutex.h"
#include "base/status.h"
#include "proto/job.pb.h"
#include "run/cached_file.h"

namespace rangesort::worker {

// Writes one object, by one of its two methods. Destruction deletes its parts, unless finish_object
// was called.
class RunObjectWriter {
 public:
  RunObjectWriter(const std::string& directory_url, uint64_t run_name);
  RunObjectWriter(const RunObjectWriter&) = delete;
  RunObjectWriter& operator=(const RunObjectWriter&) = delete;
  ~RunObjectWriter();

  // See run::RunWriteOptions. The stream must not outlive this object.
  std::unique_ptr<BackgroundWriter> create_stream(std::span<std::byte> buffer);

  // Returns the errors of `read_range` too, and kCancelled after a stop request.
  Status copy_file(uint64_t size_bytes, const run::RangeReader& read_range,
                   const std::stop_token& stop_token);

  // Requires: all `size_bytes` are written.
  proto::RunObject finish_object(uint64_t size_bytes);

 private:
  Status write_part(uint64_t offset, const std::function<Status(const std::string& url)>& write);

  const std::string directory_url_;
  proto::RunObject object_;
  Mutex mutex_;
  bool has_directory_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::string> part_urls_ ABSL_GUARDED_BY(mutex_);  // Those that were written.
};

// After an error, every read of the result returns that error. The storage has retried a transient
// one already, so it is kAborted.
run::RemoteFile open_run_object(const proto::RunObject& object);

// Whether an error of a read shows that no worker can use the object.
bool is_damage(const Status& error);

}  // namespace rangesort::worker
