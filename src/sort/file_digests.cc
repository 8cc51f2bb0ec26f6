#include "sort/file_digests.h"

#include <algorithm>

#include "proto/input_file.h"
#include "proto/job_error.h"
#include "proto/pinned_inputs.h"
#include "sort/duplicate_files.h"
#include "sort/extent_digester.h"

namespace rangesort::sort {

using OptionalDigest = std::optional<proto::ContentDigest>;

// A run has one digest for each nonempty file that its split overlaps.
std::vector<OptionalDigest> sum_extent_digests(const proto::JobRecord& job) {
  const auto& split_ends = job.plan().split_ends();
  std::vector<OptionalDigest> digests;
  int run_id = 0;
  int extent_index = 0;
  uint64_t record_index = 0;
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& file : inputs.get_files()) {
    const uint64_t begin_index = record_index;
    const uint64_t end_index = begin_index + file.size_bytes() / job.request().record_size();
    OptionalDigest& digest = digests.emplace_back(proto::ContentDigest());
    while (record_index < end_index && run_id < split_ends.size()) {
      const auto run = job.runs().find(run_id);
      if (run == job.runs().end() || extent_index >= run->second.extent_digests_size()) {
        digest.reset();
      } else if (digest && record_index == begin_index) {
        digest = run->second.extent_digests(extent_index);
      } else if (digest) {
        append_digest(*digest, run->second.extent_digests(extent_index));
      }
      record_index = std::min<uint64_t>(end_index, split_ends[run_id]);
      ++extent_index;
      if (record_index == split_ends[run_id]) {
        ++run_id;
        extent_index = 0;
      }
    }
    if (record_index < end_index) digest.reset();
  }
  return digests;
}

std::optional<proto::JobError> find_duplicate_input(const proto::JobRecord& job) {
  std::vector<OptionalDigest> digests = sum_extent_digests(job);
  std::vector<proto::SourceFile> files;
  const proto::PinnedInputs inputs(job);
  auto digest = digests.begin();
  for (const proto::InputFile& file : inputs.get_files()) {
    if (file.sorted_output_url().empty()) {
      files.push_back(proto::make_source_file(file, std::move(*digest)));
    }
    ++digest;
  }
  proto::JobRequest request = job.request();
  if (request.input_options().duplicate_files() == proto::DUPLICATES_SKIP) {
    request.mutable_input_options()->set_duplicate_files(proto::DUPLICATES_REFUSE);
  }
  const Status status = find_duplicate_files(files, job.provenance(), request).status();
  if (status.ok()) return std::nullopt;
  proto::JobError error = proto::convert_to_job_error(proto::ErrorCode::kInputDuplicate, status);
  error.set_retryable(false);  // The runs hold both files.
  return error;
}

}  // namespace rangesort::sort
