#include "partition/input_checksums.h"

#include <algorithm>
#include <string>
#include <vector>

#include "proto/job_error.h"
#include "proto/pinned_inputs.h"

namespace rangesort::partition {
namespace {

// Records [begin_index, end_index) of the concatenated input.
struct SortedOutput {
  std::string url;
  uint64_t begin_index = 0;
  uint64_t end_index = 0;
  uint64_t checksum = 0;
};

std::vector<SortedOutput> find_sorted_outputs(const proto::JobRecord& job) {
  std::vector<SortedOutput> outputs;
  uint64_t end_index = 0;
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& file : inputs.get_files()) {
    const uint64_t begin_index = end_index;
    end_index += file.size_bytes() / job.request().record_size();
    if (file.sorted_output_url().empty() && file.checksum() == 0) continue;
    // A range file that is read without the rest of its output is checked by itself.
    const std::string& url =
        file.sorted_output_url().empty() ? file.url() : file.sorted_output_url();
    if (outputs.empty() || outputs.back().url != url) {
      outputs.push_back({.url = url, .begin_index = begin_index});
    }
    outputs.back().end_index = end_index;
    outputs.back().checksum += file.checksum();
  }
  return outputs;
}

}  // namespace

std::set<uint64_t> find_required_split_ends(const proto::JobRecord& job) {
  std::set<uint64_t> split_ends;
  for (const SortedOutput& output : find_sorted_outputs(job)) {
    split_ends.insert({output.begin_index, output.end_index});
  }
  split_ends.erase(0);
  return split_ends;
}

std::optional<proto::JobError> find_corrupt_input(const proto::JobRecord& job) {
  const auto& split_ends = job.plan().split_ends();
  const auto find_run_id = [&](uint64_t record_index) -> uint32_t {
    return std::ranges::upper_bound(split_ends, record_index) - split_ends.begin();
  };
  for (const SortedOutput& output : find_sorted_outputs(job)) {
    const uint32_t end_run_id = find_run_id(output.end_index);
    uint64_t checksum = 0;
    for (uint32_t run_id = find_run_id(output.begin_index); run_id < end_run_id; ++run_id) {
      checksum += job.runs().at(run_id).checksum();
    }
    if (checksum == output.checksum) continue;
    proto::JobError error = proto::create_job_error(
        proto::ErrorCode::kInputCorrupt,
        fmt::format("input={}: checksum={:016x} differs from the manifest's checksum={:016x}; "
                    "`rangesort verify` on its output names the damaged file",
                    output.url, checksum, output.checksum),
        output.url);
    error.set_retryable(false);  // The runs hold the damaged records.
    return error;
  }
  return std::nullopt;
}

}  // namespace rangesort::partition
