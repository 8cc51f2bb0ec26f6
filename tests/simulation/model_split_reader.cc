#include "model_split_reader.h"

#include "proto/input_file.h"
#include "proto/job_error.h"

namespace rangesort::simulation {
namespace {

using Failure = proto::TaskFailure;

// About five starts, so that those of long streams are thinned.
constexpr uint64_t kMaxRunStartBytes = 512;

// The framing of a range file is not checked, which would read the payloads.
const proto::InputFile& describe_as_range_file(const std::string& url) {
  static proto::InputFile file;
  file.set_url(url);
  file.set_sorted_output_url(kInputUrl);
  return file;
}

}  // namespace

ModelSplitReader::ModelSplitReader(const ModelInput& input, const proto::MapTask& task)
    : input_(input),
      task_(task),
      scanner_(task.split_id(), task.extents_size(), {sizeof(Record), proto::TERMINATOR_NONE},
               task.first_run_index()),
      run_starts_(kMaxRunStartBytes) {
  get_split().set_version_hash(task.ignores_versions() ? 0 : task.version_hash());
  for (const proto::Extent& extent : task.extents()) {
    const proto::InputFile& file = extent.file();
    Source& source = sources_.emplace_back();
    source.version = task.ignores_versions() ? input.find_version(file.url()) : file.version();
    if (source.version.empty()) continue;
    source.records = input.get_records(extent, source.version);
    // As in the worker, a raw file that has become too short stays pinned.
    if (!proto::is_compressed(file) && source.records.size() * kRecordSize < extent.size_bytes()) {
      source.version = file.version();
    }
    record_count_ += source.records.size();
    // A checkpoint is its version. In other stored bytes, it leads to other records.
    modifies_last_record_ |= !extent.checkpoint().empty() && extent.checkpoint() != source.version;
  }
}

uint64_t ModelSplitReader::count_next_records() const {
  // The first request for another version fails.
  const std::string& url = task_.extents(extent_index_).file().url();
  if (input_.find_version(url) != sources_[extent_index_].version) return 0;
  return std::min(task_.run_record_count(), record_count_ - read_count_);
}

int ModelSplitReader::count_next_extents() const {
  int index = extent_index_;
  for (uint64_t count = 0;
       index < task_.extents_size() && count < extent_read_count_ + task_.run_record_count();) {
    count += sources_[index++].records.size();
  }
  return index - extent_index_;
}

bool ModelSplitReader::has_other_content() const {
  return task_.ignores_versions() &&
         !std::ranges::equal(
             sources_, task_.extents(), [&](const Source& source, const proto::Extent& extent) {
               return std::ranges::equal(source.records,
                                         input_.get_records(extent, extent.file().version()));
             });
}

std::vector<Record> ModelSplitReader::read_run() {
  std::vector<Record> run;
  while (!has_ended()) {
    const std::span<const Record> rest =
        sources_[extent_index_].records.subspan(extent_read_count_);
    const size_t count = std::min<size_t>(rest.size(), task_.run_record_count() - run.size());
    if (count == 0 && !rest.empty()) break;
    run.insert(run.end(), rest.begin(), rest.begin() + static_cast<ptrdiff_t>(count));
    read_count_ += count;
    if (modifies_last_record_ && count > 0 && read_count_ == record_count_)
      run.back() |= UINT32_MAX;
    record_run_start(std::span(run).last(count));
    scan_records(std::span(run).last(count));
    check_file(/*is_at_end=*/count == rest.size());
  }
  if (!run.empty()) {
    scanner_.finish_run();
    get_split().mutable_runs()->rbegin()->set_size_bytes(run.size() * kRecordSize);
  }
  if (proto::is_segment(task_) && !failure_) check_run_names();
  if (!has_ended()) return run;
  for (proto::MappedSplit::Content& content : *get_split().mutable_contents()) {
    content.set_size_bytes(content.size_bytes() / sizeof(Record) * kRecordSize);
  }
  return run;
}

// A quarter of the streams have no checkpoint, like one zstd frame. The others lack some.
void ModelSplitReader::record_run_start(std::span<const Record> records) {
  if (records.empty()) return;
  const proto::Extent& extent = task_.extents(extent_index_);
  const std::string& version = sources_[extent_index_].version;
  const uint64_t offset_bytes = extent.offset_bytes() + extent_read_count_ * kRecordSize;
  if (proto::is_compressed(extent.file()) && input_.get_content(version).records.size() % 4 != 0 &&
      records.front() % 5 != 0) {
    run_starts_.add_checkpoint(extent_index_, {offset_bytes, version});
  }
  run_starts_.add_records({extent_index_, extent.file(), offset_bytes, std::as_bytes(records)},
                          get_split().runs_size());
}

void ModelSplitReader::check_run_names() {
  if (proto::has_expected_runs(task_, get_split(), has_ended())) return;
  failure_.emplace().set_cause(Failure::INPUT_CHANGED);
  failure_->set_message("a segment does not reproduce its runs");
  extent_index_ = task_.extents_size();
}

void ModelSplitReader::scan_records(std::span<const Record> records) {
  if (records.empty()) return;
  const proto::Extent& extent = task_.extents(extent_index_);
  const uint64_t first_index = extent.offset_bytes() / kRecordSize + extent_read_count_;
  RS_CHECK(scanner_
               .add_records({extent_index_, describe_as_range_file(extent.file().url()),
                             first_index * sizeof(Record), std::as_bytes(records)})
               .ok());
  extent_read_count_ += records.size();
}

void ModelSplitReader::check_file(bool is_at_end) {
  const proto::Extent& extent = task_.extents(extent_index_);
  const Source& source = sources_[extent_index_];
  const std::string version = input_.find_version(extent.file().url());
  if (version.empty() || source.version.empty()) {
    add_bad_file(Failure::INPUT_UNREADABLE, "is absent");
  } else if (version != source.version) {
    failure_.emplace().set_cause(Failure::INPUT_CHANGED);
    failure_->set_path(extent.file().url());
    failure_->set_message(fmt::format("path={} has another version", failure_->path()));
    extent_index_ = task_.extents_size();
    return;
  } else if (!is_at_end) {
    return;
  } else if (proto::is_compressed(extent.file()) && input_.get_content(version).is_truncated &&
             (extent.size_bytes() == 0 ||
              source.records.size() * kRecordSize < extent.size_bytes())) {
    add_bad_file(Failure::INPUT_MALFORMED, "is truncated");
  }
  read_count_ += source.records.size() - extent_read_count_;
  scanner_.end_extent(extent_index_++, extent.file());
  extent_read_count_ = 0;
}

void ModelSplitReader::add_bad_file(Failure::Cause cause, std::string_view message) {
  Failure failure;
  failure.set_cause(cause);
  failure.set_path(task_.extents(extent_index_).file().url());
  failure.set_message(fmt::format("path={} {}", failure.path(), message));
  if (!failure_) failure_ = failure;
  if (cause == Failure::INPUT_UNREADABLE) failure_->set_cause(cause);
  proto::BadFile& file = *failure_->add_bad_files();
  file.set_url(failure.path());
  file.set_code(proto::convert_to_job_error(failure, "").code());
  file.set_message(failure.message());
}

}  // namespace rangesort::simulation
