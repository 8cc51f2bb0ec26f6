#include "tools/generator.h"

#include <algorithm>
#include <memory>

#include "base/sizes.h"
#include "output/range_writer.h"
#include "proto/output_file.h"
#include "sort/record_layout.h"
#include "storage/storage.h"
#include "storage/url.h"

namespace rangesort::tools {
namespace {

constexpr uint64_t kMaxFileBytes = 128'000'000;
// A small dataset still has this many files, of at least kMinFileBytes, to write in parallel.
constexpr uint64_t kMinFileCount = 32;
constexpr uint64_t kMinFileBytes = 1'000'000;
constexpr uint64_t kMaxDatasetBytes = 100'000 * kMaxFileBytes;
constexpr uint64_t kMaxSmallFileCount = 100'000;
constexpr uint64_t kDatasetBytesPerSmallFile = 100'000;

// Returns the record size to use.
Result<uint32_t> resolve_record_size(const Distribution& distribution, uint32_t record_size) {
  if (record_size == 0) return distribution.record_size;
  if (record_size < distribution.min_record_size || record_size > sort::kMaxRecordSize) {
    return make_error(StatusCode::kInvalidArgument,
                      "record_size={} must be from {} to {} for distribution={}", record_size,
                      distribution.min_record_size, sort::kMaxRecordSize, distribution.name);
  }
  return record_size;
}

void append_equal_parts(uint64_t total, uint64_t part_count, std::vector<uint64_t>& parts) {
  for (uint64_t index = 0; index < part_count; ++index) {
    parts.push_back(total / part_count + (index < total % part_count ? 1 : 0));
  }
}

// Returns the record count of each file.
std::vector<uint64_t> plan_files(uint64_t record_count, uint32_t record_size,
                                 bool has_small_files) {
  const uint64_t size_bytes = record_count * record_size;
  std::vector<uint64_t> record_counts;
  if (has_small_files) {
    const uint64_t small_record_count = record_count / 2;
    const uint64_t small_file_count =
        std::clamp<uint64_t>(size_bytes / kDatasetBytesPerSmallFile, 1, kMaxSmallFileCount);
    record_counts.push_back(record_count - small_record_count);
    append_equal_parts(small_record_count, small_file_count, record_counts);
  } else {
    const uint64_t file_count =
        std::max(divide_rounding_up(size_bytes, kMaxFileBytes),
                 std::clamp<uint64_t>(size_bytes / kMinFileBytes, 1, kMinFileCount));
    append_equal_parts(record_count, file_count, record_counts);
  }
  return record_counts;
}

Status prepare_empty_directory(const std::string& url) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  if (storage->get_file_info(url).ok()) {
    return make_error(StatusCode::kInvalidArgument, "output={} is a file, not a directory", url);
  }
  RS_ASSIGN_OR_RETURN(const std::vector<storage::FileInfo> files, storage->list_files(url));
  if (!files.empty()) {
    return make_error(StatusCode::kInvalidArgument, "output={} is not empty: it holds {}", url,
                      files.front().url);
  }
  return storage->prepare_directory(url);
}

// Runs `tasks` until a listing shows all of their files. A distributed store can lose a finished
// object when a concurrent PUT of the same name is abandoned: journal/cluster-data-path.md.
Status write_files(const std::string& output_url, std::vector<proto::Task> tasks,
                   const TaskRunner& run_tasks) {
  // A file that vanishes this often is being deleted.
  constexpr int kMaxRoundCount = 3;
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(output_url));
  for (int round = 0; round < kMaxRoundCount; ++round) {
    RS_RETURN_IF_ERROR(run_tasks(tasks).status());
    RS_ASSIGN_OR_RETURN(const std::vector<storage::FileInfo> files,
                        storage->list_files(output_url));
    std::erase_if(tasks, [&](const proto::Task& task) {
      return std::ranges::binary_search(files, task.generate().url(), {}, &storage::FileInfo::url);
    });
    if (tasks.empty()) return {};
  }
  return make_error(StatusCode::kDataLoss, "path={} is absent after it was written {} times",
                    tasks.front().generate().url(), kMaxRoundCount);
}

}  // namespace

Result<std::vector<proto::Task>> plan_generate_tasks(const GenerateOptions& options) {
  RS_ASSIGN_OR_RETURN(const Distribution* distribution, find_distribution(options.distribution));
  RS_ASSIGN_OR_RETURN(const uint32_t record_size,
                      resolve_record_size(*distribution, options.record_size));
  if (options.size_bytes < record_size || options.size_bytes > kMaxDatasetBytes) {
    return make_error(StatusCode::kInvalidArgument,
                      "size_bytes={} must be from record_size={} to {}", options.size_bytes,
                      record_size, kMaxDatasetBytes);
  }
  const uint64_t total_record_count = options.size_bytes / record_size;
  const std::vector<uint64_t> record_counts =
      plan_files(total_record_count, record_size, distribution->has_small_files);

  std::vector<proto::Task> tasks(record_counts.size());
  uint64_t first_record_index = 0;
  for (size_t index = 0; index < tasks.size(); ++index) {
    proto::GenerateTask& task = *tasks[index].mutable_generate();
    task.set_url(storage::join_url(
        options.output_url,
        fmt::format("events-{:06}{}", index, proto::get_output_extension(options.compression))));
    task.set_compression(options.compression);
    task.set_distribution(options.distribution);
    task.set_seed(options.seed);
    task.set_record_size(record_size);
    task.set_first_record_index(first_record_index);
    task.set_record_count(record_counts[index]);
    task.set_total_record_count(total_record_count);
    task.set_file_index(index);
    task.set_file_count(tasks.size());
    first_record_index += record_counts[index];
  }
  return tasks;
}

Status execute_generate_task(const proto::GenerateTask& task, std::span<std::byte> buffer,
                             const ProgressCallback& on_progress) {
  RS_ASSIGN_OR_RETURN(const Distribution* distribution, find_distribution(task.distribution()));
  RS_ASSIGN_OR_RETURN(const uint32_t record_size,
                      resolve_record_size(*distribution, task.record_size()));
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(task.url()));
  const uint64_t size_bytes = task.record_count() * record_size;
  const auto is_written = [&] {
    const Result<storage::FileInfo> file = storage->get_file_info(task.url());
    return file.ok() &&
           (task.compression() != proto::COMPRESSION_NONE || file->size_bytes == size_bytes);
  };
  if (is_written()) return absl::OkStatus();

  const DatasetParameters dataset = {task.seed(), record_size, task.total_record_count(),
                                     task.file_index()};
  RS_ASSIGN_OR_RETURN(
      const std::unique_ptr<output::RangeWriter> writer,
      output::RangeWriter::create(
          *storage, {task.url(), task.compression(), record_size, task.record_count()}, buffer));
  const uint64_t max_segment_bytes = kMaxFileBytes / record_size * record_size + record_size;
  for (uint64_t start_bytes = 0; start_bytes < size_bytes; start_bytes += max_segment_bytes) {
    const uint64_t segment_bytes = std::min(max_segment_bytes, size_bytes - start_bytes);
    const auto produce_records = [&](uint64_t offset_bytes,
                                     std::span<std::byte> space) -> Result<size_t> {
      const uint64_t record_index = (start_bytes + offset_bytes) / record_size;
      if (on_progress) {
        RS_RETURN_IF_ERROR(on_progress(static_cast<double>(record_index) / task.record_count()));
      }
      space = space.first(
          std::min(space.size() / record_size * record_size, segment_bytes - offset_bytes));
      distribution->fill_records(dataset, task.first_record_index() + record_index, space);
      return space.size();
    };
    RS_RETURN_IF_ERROR(writer->append_records({segment_bytes, produce_records}, {}));
  }
  Status status = writer->finish();
  // Another attempt of this task may have finished first.
  return absl::IsAlreadyExists(status) && is_written() ? absl::OkStatus() : status;
}

Result<GenerateSummary> generate_dataset(const GenerateOptions& options,
                                         const TaskRunner& run_tasks) {
  RS_ASSIGN_OR_RETURN(const std::vector<proto::Task> tasks, plan_generate_tasks(options));
  RS_ASSIGN_OR_RETURN(const Distribution* distribution, find_distribution(options.distribution));
  RS_RETURN_IF_ERROR(prepare_empty_directory(options.output_url));
  RS_RETURN_IF_ERROR(write_files(options.output_url, tasks, run_tasks));
  const proto::GenerateTask& task = tasks.front().generate();
  return GenerateSummary{.file_count = tasks.size(),
                         .record_count = task.total_record_count(),
                         .size_bytes = task.total_record_count() * task.record_size(),
                         .record_size = task.record_size(),
                         .key = std::string(distribution->key)};
}

}  // namespace rangesort::tools
