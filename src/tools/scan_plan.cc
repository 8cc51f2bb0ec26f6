#include "tools/scan_plan.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/sizes.h"
#include "output/duplicate_rule.h"
#include "proto/input_file.h"
#include "sort/record_format.h"
#include "storage/extents.h"
#include "tools/scan_task.h"
#include "tools/source_scan.h"

namespace rangesort::tools {
namespace {

// Tasks are small enough to spread over all threads, and few enough for one request.
constexpr uint64_t kMinTaskBytes = 16 * kMiB;
constexpr uint64_t kTargetTaskCount = 8192;
constexpr int kMaxExtentsPerTask = 256;

// Sets the corruption of `total` unless the records of `next` follow its own.
void check_continuation(const proto::Extent& extent, const proto::ScanSummary& next, bool is_range,
                        proto::ScanSummary& total) {
  if (extent.offset_bytes() == 0) total.set_start_offset(next.start_offset());
  const bool is_continued = extent.offset_bytes() == 0 || next.start_offset() == total.end_offset();
  if (total.corruption().empty() &&
      (!is_continued || (is_range && next.first_record_index() != total.record_count()))) {
    total.set_corruption(fmt::format("file={}: its block index is wrong at offset_bytes={}",
                                     extent.file().url(), extent.offset_bytes()));
  }
  total.set_end_offset(next.end_offset());
}

// Adds the summary of the next extent of a file to that of its earlier extents.
void append_summary(const proto::ScanTask& task, const proto::Extent& extent,
                    const proto::ScanSummary& next, proto::ScanSummary& total) {
  if (total.corruption().empty()) total.set_corruption(next.corruption());
  if (task.has_text_format()) {
    check_continuation(extent, next, /*is_range=*/task.block_indexes_size() > 0, total);
    total.set_rejected_count(total.rejected_count() + next.rejected_count());
    total.set_rejected_checksum(total.rejected_checksum() + next.rejected_checksum());
    total.set_identity_checksum(total.identity_checksum() + next.identity_checksum());
    if (next.record_count() == 0) return;
  }
  if (total.record_count() == 0) total.set_first_key(next.first_key());
  if (!total.has_first_inversion_offset_bytes()) {
    if (total.last_key() > next.first_key()) {
      total.set_first_inversion_offset_bytes(std::max(extent.offset_bytes(), next.start_offset()));
    } else if (next.has_first_inversion_offset_bytes()) {
      total.set_first_inversion_offset_bytes(next.first_inversion_offset_bytes());
    }
  }
  total.set_duplicate_count(total.duplicate_count() + next.duplicate_count());
  total.set_last_key(next.last_key());
  total.set_record_count(total.record_count() + next.record_count());
  total.set_checksum(total.checksum() + next.checksum());
  if (next.has_sources()) add_source_summary(next.sources(), *total.mutable_sources());
  total.set_block_digest(total.block_digest() + next.block_digest());
  set_crc_sum(get_crc_sum(total) + get_crc_sum(next), total);
}

// Returns whether the first record of `next` is a duplicate of the last one of `total`. Keys cannot
// show that for identical records, or if they are truncated.
bool starts_with_duplicate(const output::DuplicateRule& rule, const proto::ScanSummary& total,
                           const proto::ScanSummary& next) {
  return rule.keep != output::DuplicateRule::Keep::kDistinct && total.record_count() > 0 &&
         next.record_count() > 0 && rule.is_same_group(total.last_key(), next.first_key()) &&
         rule.groups.get_group(next.first_key()).size() < sort::kMaxCutKeySize;
}

// The decompressed size of an input file may be unknown or outdated.
uint64_t get_work_bytes(const proto::InputFile& file) {
  return proto::is_compressed(file) && file.size_bytes() == 0 ? file.compressed_bytes()
                                                              : file.size_bytes();
}

// Packs files into scan tasks, and combines the results into one summary for each file.
class ScanPlan {
 public:
  ScanPlan(proto::RecordFormat format, uint64_t task_bytes)
      : format_(std::move(format)),
        task_bytes_(storage::get_read_size(task_bytes, format_.record_size())) {}

  void add_ranges(const std::vector<OptionalFile>& files, uint64_t block_bytes,
                  std::span<const proto::BlockIndex> block_indexes) {
    add_files(files, format_.key(), block_bytes, block_indexes);
  }
  // Requires: only ranges have been added. `columns` is empty, or has an element for each.
  void add_source_columns(std::span<const proto::SourceColumnFile> columns,
                          std::span<const output::RetractedSource> retracted_sources) {
    if (columns.empty()) return;
    auto file_index = file_indexes_.begin();
    for (proto::Task& task : tasks_) {
      proto::ScanTask& scan = *task.mutable_scan();
      while (scan.source_columns_size() < scan.extents_size())
        *scan.add_source_columns() = columns[*file_index++];
      for (const output::RetractedSource& source : retracted_sources)
        scan.add_retracted_source_indexes(source.index);
    }
  }
  // Requires: only ranges have been added.
  Status add_deduplication(const proto::Deduplication& options) {
    RS_ASSIGN_OR_RETURN(duplicate_rule_, output::DuplicateRule::parse(options, format_));
    for (proto::Task& task : tasks_) *task.mutable_scan()->mutable_deduplication() = options;
    return {};
  }
  void add_inputs(const std::vector<OptionalFile>& files) {
    add_files(files, format_.has_text_format() ? format_.key() : "", 0, {});
  }

  // Returns the summaries in the order in which the files were added.
  Result<std::vector<proto::ScanSummary>> run_scans(const TaskRunner& run_tasks) const {
    std::vector<proto::ScanSummary> summaries(file_count_);
    if (tasks_.empty()) return summaries;
    RS_ASSIGN_OR_RETURN(const std::vector<proto::TaskResult> results, run_tasks(tasks_));
    auto file_index = file_indexes_.begin();
    for (size_t task_index = 0; task_index < tasks_.size(); ++task_index) {
      const storage::ExtentList& extents = tasks_[task_index].scan().extents();
      if (task_index >= results.size() || results[task_index].scans_size() != extents.size()) {
        return make_error(StatusCode::kInternal, "task_index={} has an incomplete result",
                          task_index);
      }
      for (int index = 0; index < extents.size(); ++index) {
        const proto::ScanTask& task = tasks_[task_index].scan();
        const proto::ScanSummary& next = results[task_index].scans(index);
        proto::ScanSummary& total = summaries[*file_index++];
        if (task.has_deduplication() && starts_with_duplicate(*duplicate_rule_, total, next)) {
          total.set_duplicate_count(total.duplicate_count() + 1);
        }
        append_summary(task, extents[index], next, total);
      }
    }
    return summaries;
  }

 private:
  // `block_bytes` is 0 for files without block checksums.
  void add_files(const std::vector<OptionalFile>& files, const std::string& key,
                 uint64_t block_bytes, std::span<const proto::BlockIndex> block_indexes) {
    const uint64_t unit_bytes = std::max<uint64_t>(block_bytes, format_.record_size());
    uint64_t free_bytes = 0;
    for (const OptionalFile& file : files) {
      const uint64_t file_bytes = file ? get_work_bytes(*file) : 0;
      for (uint64_t offset = 0; offset < file_bytes;) {
        if (free_bytes == 0 || tasks_.back().scan().extents_size() == kMaxExtentsPerTask) {
          proto::ScanTask& task = *tasks_.emplace_back().mutable_scan();
          task.set_key(key);
          task.set_record_size(format_.record_size());
          if (format_.has_text_format()) *task.mutable_text_format() = format_.text_format();
          task.set_block_bytes(block_bytes);
          free_bytes = task_bytes_;
        }
        // A compressed or hashed file has one reader, unless it has a block index. Only a range has
        // a size that it must rely on.
        const bool is_compressed = proto::is_compressed(*file) && block_indexes.empty();
        const uint64_t size_bytes =
            is_compressed || !file->expected_hashes().empty()
                ? file_bytes
                : std::min(round_up(free_bytes, unit_bytes), file_bytes - offset);
        *tasks_.back().mutable_scan()->add_extents() =
            storage::make_extent(*file, offset, is_compressed && block_bytes == 0 ? 0 : size_bytes);
        if (!block_indexes.empty()) {
          *tasks_.back().mutable_scan()->add_block_indexes() = block_indexes[&file - files.data()];
        }
        file_indexes_.push_back(file_count_);
        offset += size_bytes;
        free_bytes -= std::min(free_bytes, size_bytes);
      }
      ++file_count_;
    }
  }

  proto::RecordFormat format_;
  uint64_t task_bytes_;
  std::optional<output::DuplicateRule> duplicate_rule_;
  std::vector<proto::Task> tasks_;
  std::vector<size_t> file_indexes_;  // For each extent.
  size_t file_count_ = 0;
};

// The start of each part of a text input is a guess. Only a read from the file's start tells a
// wrong guess from a malformed file, and knows the line numbers.
Status scan_failed_files_whole(const proto::RecordFormat& format,
                               const std::vector<OptionalFile>& files,
                               std::span<proto::ScanSummary> summaries,
                               const TaskRunner& run_tasks) {
  ScanPlan plan(format, INT64_MAX);
  std::vector<size_t> indexes;
  for (size_t index = 0; index < files.size(); ++index) {
    const OptionalFile& file = files[index];
    if (!file || proto::is_compressed(*file) || summaries[index].corruption().empty()) continue;
    plan.add_inputs({file});
    indexes.push_back(index);
  }
  RS_ASSIGN_OR_RETURN(std::vector<proto::ScanSummary> repeated, plan.run_scans(run_tasks));
  for (size_t index = 0; index < indexes.size(); ++index) {
    summaries[indexes[index]] = std::move(repeated[index]);
  }
  return {};
}

}  // namespace

Result<std::vector<proto::ScanSummary>> scan_files(
    const output::Manifest& manifest, const std::vector<OptionalFile>& range_files,
    const std::vector<proto::BlockIndex>& block_indexes,
    std::span<const proto::SourceColumnFile> source_columns,
    const std::vector<OptionalFile>& input_files, const TaskRunner& run_tasks) {
  uint64_t total_bytes = 0;
  for (const auto* files : {&range_files, &input_files}) {
    for (const OptionalFile& file : *files) total_bytes += file ? get_work_bytes(*file) : 0;
  }
  const proto::RecordFormat format = output::make_record_format(manifest);
  const uint64_t task_bytes = std::max(kMinTaskBytes, total_bytes / kTargetTaskCount);
  ScanPlan plan(format, task_bytes);
  plan.add_ranges(range_files, uint64_t{manifest.block_record_count} * manifest.record_size,
                  block_indexes);
  plan.add_source_columns(source_columns, manifest.retracted_sources);
  if (manifest.dropped) RS_RETURN_IF_ERROR(plan.add_deduplication(manifest.dropped->get_options()));
  plan.add_inputs(input_files);
  RS_ASSIGN_OR_RETURN(std::vector<proto::ScanSummary> summaries, plan.run_scans(run_tasks));
  if (manifest.text) {
    RS_RETURN_IF_ERROR(scan_failed_files_whole(
        format, input_files, std::span(summaries).subspan(range_files.size()), run_tasks));
  }
  return summaries;
}

}  // namespace rangesort::tools
