#include "input/size_estimate.h"

#include <algorithm>

#include "base/parallel.h"
#include "base/sizes.h"
#include "input/file_measurement.h"
#include "proto/input_file.h"

namespace rangesort::input {
namespace {

// Together 4 GiB, which a few cores decompress in seconds.
constexpr size_t kMaxMeasuredFileCount = 64;
constexpr uint64_t kMaxBytesPerFile = 64 * kMiB;
// Enough for as many splits as a plan has.
constexpr uint64_t kMaxEntryPointsPerFile = 4096;

}  // namespace

Result<SizeEstimate> estimate_sizes(const proto::JobRequest& request,
                                    std::vector<proto::InputFile>& files) {
  std::vector<uint32_t> file_indexes;
  for (uint32_t index = 0; index < files.size(); ++index) {
    if (proto::is_compressed(files[index])) file_indexes.push_back(index);
  }
  struct Sample {
    uint32_t file_index = 0;
    StreamPosition position;  // As far as it was read.
    proto::EntryPoints entry_points;
  };
  std::vector<Sample> samples(std::min(file_indexes.size(), kMaxMeasuredFileCount));
  const auto measure_sample = [&](size_t index, size_t) -> Status {
    Sample& sample = samples[index];
    sample.file_index = file_indexes[index * file_indexes.size() / samples.size()];
    proto::InputFile& file = files[sample.file_index];
    proto::MeasureTask task;
    *task.add_extents()->mutable_file() = file;
    task.set_record_size(request.record_size());
    task.set_record_terminator(request.input_options().record_terminator());
    task.set_uses_stated_sizes(true);
    task.set_entry_spacing_bytes(file.compressed_bytes() / kMaxEntryPointsPerFile);
    const auto measurements = measure_files(task, {}, [&](StreamPosition position) {
      sample.position = position;
      const bool has_ended = position.compressed_offset == file.compressed_bytes();
      return has_ended || position.content_offset <= kMaxBytesPerFile ? Status()
                                                                      : absl::OutOfRangeError("");
    });
    if (absl::IsOutOfRange(measurements.status())) return {};
    RS_RETURN_IF_ERROR(measurements.status());
    proto::apply_measurement(measurements->files(0), file);
    sample.entry_points = measurements->files(0).entry_points();
    return {};
  };
  RS_RETURN_IF_ERROR(run_in_parallel(samples.size(), kStorageConcurrency, measure_sample));

  SizeEstimate estimate;
  double compressed_bytes = 0;
  double content_bytes = 0;
  for (Sample& sample : samples) {
    compressed_bytes += sample.position.compressed_offset;
    content_bytes += sample.position.content_offset;
    estimate.entry_points[sample.file_index] = std::move(sample.entry_points);
  }
  for (proto::InputFile& file : files) {
    if (proto::is_size_known(file.size_state())) continue;
    const auto size_bytes =
        static_cast<uint64_t>(file.compressed_bytes() * content_bytes / compressed_bytes);
    file.set_size_bytes(size_bytes - size_bytes % request.record_size());
    estimate.is_extrapolated = true;
  }
  return estimate;
}

}  // namespace rangesort::input
