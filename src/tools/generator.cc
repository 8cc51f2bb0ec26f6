#include "tools/generator.h"

#include <algorithm>
#include <map>
#include <memory>
#include <numeric>
#include <regex>
#include <set>

#include "base/parallel.h"
#include "base/resource_limits.h"
#include "base/sizes.h"
#include "input/content_stream.h"
#include "input/file_names.h"
#include "output/range_writer.h"
#include "proto/output_file.h"
#include "sort/record_layout.h"
#include "storage/extents.h"
#include "storage/storage.h"
#include "storage/url.h"
#include "tools/scan_event.h"

namespace rangesort::tools {
namespace {

constexpr uint64_t kMaxFileBytes = 128'000'000;
// 500 GB are 2,000 uneven files, and 40 TB are 16,000 large ones.
constexpr uint64_t kUnevenFileBytes = 250'000'000;
constexpr uint64_t kLargeFileBytes = 2'500'000'000;
// A small dataset still has this many files, of at least kMinFileBytes, to write in parallel.
constexpr uint64_t kMinFileCount = 32;
constexpr uint64_t kMinFileBytes = 1'000'000;
constexpr uint64_t kMaxFileCount = 100'000;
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

// Sizes follow the fourth power of a low-discrepancy sequence, so that most files are small and any
// interval of files, such as an hour's, has about its share of the records.
void append_uneven_parts(uint64_t total, uint64_t part_count, std::vector<uint64_t>& parts) {
  constexpr uint64_t kGoldenRatioFraction = 0x9e3779b97f4a7c15;
  // Relative file sizes, whose mean is 244.
  constexpr uint64_t kMinWeight = 5;
  constexpr uint64_t kMaxWeight = 1200;
  // The resolution of a weight: high enough that equal file sizes are rare.
  constexpr uint64_t kWeightScale = 1'000'000;
  std::vector<uint64_t> weights(part_count);
  for (uint64_t index = 0; index < part_count; ++index) {
    const uint64_t fraction = index * kGoldenRatioFraction;
    const uint64_t square = scale_bits(fraction, fraction);
    weights[index] =
        kMinWeight * kWeightScale +
        scale_bits(scale_bits(square, square), (kMaxWeight - kMinWeight) * kWeightScale);
  }
  uint64_t remaining_weight = std::reduce(weights.begin(), weights.end());
  total -= part_count;  // Each part has at least one record.
  for (const uint64_t weight : weights) {
    const uint64_t share = static_cast<__uint128_t>(total) * weight / remaining_weight;
    parts.push_back(1 + share);
    total -= share;
    remaining_weight -= weight;
  }
}

uint64_t get_mean_file_bytes(FileLayout layout) {
  if (layout == FileLayout::kUneven || layout == FileLayout::kUnevenHourly) return kUnevenFileBytes;
  return layout == FileLayout::kLargeEqual ? kLargeFileBytes : kMaxFileBytes;
}

// Returns the record count of each file.
std::vector<uint64_t> plan_files(uint64_t record_count, uint32_t record_size, FileLayout layout) {
  const uint64_t size_bytes = record_count * record_size;
  const uint64_t file_count =
      std::max(divide_rounding_up(size_bytes, get_mean_file_bytes(layout)),
               std::clamp<uint64_t>(size_bytes / kMinFileBytes, 1, kMinFileCount));
  std::vector<uint64_t> record_counts;
  if (layout == FileLayout::kSmallBesideOneLarge) {
    const uint64_t small_record_count = record_count / 2;
    const uint64_t small_file_count =
        std::clamp<uint64_t>(size_bytes / kDatasetBytesPerSmallFile, 1, kMaxFileCount);
    record_counts.push_back(record_count - small_record_count);
    append_equal_parts(small_record_count, small_file_count, record_counts);
  } else if (layout == FileLayout::kEqual || layout == FileLayout::kLargeEqual) {
    append_equal_parts(record_count, file_count, record_counts);
  } else {
    append_uneven_parts(record_count, file_count, record_counts);
  }
  return record_counts;
}

// Returns the tasks of one shard, largest first, so that the last ones to finish are short.
std::vector<proto::Task> select_shard(std::vector<proto::Task> tasks,
                                      const GenerateOptions& options) {
  std::ranges::stable_sort(tasks, std::greater(),
                           [](const proto::Task& task) { return task.generate().record_count(); });
  std::vector<proto::Task> selected_tasks;
  // Each pass over the shards reverses the direction of the last, which balances their bytes.
  const uint64_t period = 2 * uint64_t{options.shard.count};
  for (uint64_t rank = 0; rank < tasks.size(); ++rank) {
    if (std::min(rank % period, period - 1 - rank % period) == options.shard.index) {
      selected_tasks.push_back(std::move(tasks[rank]));
    }
  }
  return selected_tasks;
}

DatasetParameters get_parameters(const proto::GenerateTask& task) {
  return {task.seed(),        task.record_size(), task.total_record_count(),
          task.file_index(),  task.file_count(),  task.first_record_index(),
          task.record_count()};
}

// Other options give the same names and sizes, so only the content identifies a file.
Result<bool> has_generated_content(const storage::FileInfo& info, const proto::GenerateTask& task) {
  RS_ASSIGN_OR_RETURN(const Distribution* distribution, find_distribution(task.distribution()));
  proto::InputFile file = storage::make_input_file(info);
  input::mark_compression(file);
  const uint64_t size_bytes = task.record_count() * task.record_size();
  std::vector<std::byte> buffer(storage::get_read_size(4 * kMiB, task.record_size()));
  std::vector<std::byte> expected;
  uint64_t offset_bytes = 0;
  const auto compare_content = [&](std::span<std::byte> content) {
    expected.resize(std::min<uint64_t>(buffer.size(), size_bytes - offset_bytes));
    distribution->fill_records(get_parameters(task),
                               task.first_record_index() + offset_bytes / task.record_size(),
                               expected);
    offset_bytes += content.size();
    return std::ranges::equal(content, expected) ? Status() : absl::DataLossError("other content");
  };
  const Status status = input::visit_content(file, 0, size_bytes + 1, buffer, compare_content);
  RS_RETURN_IF_ERROR(keep_outage(status));
  return status.ok() && offset_bytes == size_bytes;
}

// Accepts only what an interrupted command with the same options has left: some of the files of
// `tasks`, and temporary files, which it deletes.
Status check_existing_files(storage::Storage& storage, const std::string& url,
                            const std::vector<proto::Task>& tasks) {
  static const std::regex temporary_name(R"(\.[0-9a-f]{16}\.tmp)");
  const auto make_refusal = [&](const storage::FileInfo& file) {
    return make_error(StatusCode::kInvalidArgument, "output={} is not empty: it holds {}", url,
                      file.url);
  };
  std::map<std::string, const proto::GenerateTask*> tasks_by_url;
  for (const proto::Task& task : tasks) tasks_by_url[task.generate().url()] = &task.generate();
  RS_ASSIGN_OR_RETURN(std::vector<storage::FileInfo> files, storage.list_files(url));
  const auto first_temporary =
      std::stable_partition(files.begin(), files.end(), [&](const auto& file) {
        return !std::regex_match(storage::get_base_name(file.url), temporary_name);
      });
  const size_t file_count = first_temporary - files.begin();
  if (file_count >= tasks.size()) return make_refusal(files[0]);
  RS_RETURN_IF_ERROR(run_in_parallel(file_count, get_usable_cpu_count(), [&](size_t index, size_t) {
    const auto task = tasks_by_url.find(files[index].url);
    const Result<bool> is_generated =
        task == tasks_by_url.end() ? false : has_generated_content(files[index], *task->second);
    return is_generated.value_or(true) ? is_generated.status() : make_refusal(files[index]);
  }));
  for (const storage::FileInfo& file : std::span(files).subspan(file_count)) {
    RS_RETURN_IF_ERROR(storage.delete_file(file.url));
  }
  return {};
}

// Creates `url` and the directories of `tasks` below it.
Status prepare_directories(const std::string& url, const std::vector<proto::Task>& tasks) {
  RS_ASSIGN_OR_RETURN(storage::Storage* const storage, storage::get_storage(url));
  if (storage->get_file_info(url).ok()) {
    return make_error(StatusCode::kInvalidArgument, "output={} is a file, not a directory", url);
  }
  RS_RETURN_IF_ERROR(check_existing_files(*storage, url, tasks));
  std::set<std::string> directory_urls = {url};
  for (const proto::Task& task : tasks) {
    directory_urls.emplace(storage::get_parent_url(task.generate().url()));
  }
  for (const std::string& directory_url : directory_urls) {
    RS_RETURN_IF_ERROR(storage->prepare_directory(directory_url));
  }
  return {};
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
  const FileLayout layout = distribution->file_layout;
  const uint64_t max_size_bytes = kMaxFileCount * get_mean_file_bytes(layout);
  if (options.size_bytes < record_size || options.size_bytes > max_size_bytes) {
    return make_error(StatusCode::kInvalidArgument,
                      "size_bytes={} must be from record_size={} to {}", options.size_bytes,
                      record_size, max_size_bytes);
  }
  const uint64_t total_record_count = options.size_bytes / record_size;
  const std::vector<uint64_t> record_counts = plan_files(total_record_count, record_size, layout);

  std::vector<proto::Task> tasks(record_counts.size());
  uint64_t first_record_index = 0;
  for (size_t index = 0; index < tasks.size(); ++index) {
    proto::GenerateTask& task = *tasks[index].mutable_generate();
    const std::string directory =
        layout == FileLayout::kUnevenHourly
            ? fmt::format("hour-{:02}/", get_file_hour(index, tasks.size()))
            : "";
    task.set_url(storage::join_url(options.output_url,
                                   fmt::format("{}events-{:06}{}", directory, index,
                                               proto::get_output_extension(options.compression))));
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
  if (options.shard.count > tasks.size()) {
    return make_error(StatusCode::kInvalidArgument, "shard_count={} exceeds file_count={}",
                      options.shard.count, tasks.size());
  }
  return select_shard(std::move(tasks), options);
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

  DatasetParameters dataset = get_parameters(task);
  dataset.record_size = record_size;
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
  RS_RETURN_IF_ERROR(prepare_directories(options.output_url, tasks));
  RS_RETURN_IF_ERROR(write_files(options.output_url, tasks, run_tasks));
  uint64_t record_count = 0;
  for (const proto::Task& task : tasks) record_count += task.generate().record_count();
  const uint32_t record_size = tasks.front().generate().record_size();
  return GenerateSummary{.file_count = tasks.size(),
                         .record_count = record_count,
                         .size_bytes = record_count * record_size,
                         .record_size = record_size,
                         .key = std::string(distribution->key),
                         .has_overlapping_files = distribution->has_overlapping_files};
}

}  // namespace rangesort::tools
