#include "scheduler/jobs/job_admission.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/file_version.h"
#include "proto/input_file.h"
#include "proto/job_error.h"
#include "proto/persistent_state.h"
#include "proto/pinned_inputs.h"
#include "scheduler/jobs/job_statistics.h"

namespace rangesort::scheduler {
namespace {

// Returns null if the input could not be listed.
const std::vector<proto::InputFile>* get_listed_files(const Submission& submission) {
  if (submission.inputs.ok()) return &*submission.inputs;
  return submission.refused_inputs ? &*submission.refused_inputs : nullptr;
}

using FilesByUrl = absl::flat_hash_map<std::string_view, const proto::InputFile*>;

FilesByUrl index_files(const std::vector<proto::InputFile>& files) {
  FilesByUrl files_by_url(files.size());
  for (const proto::InputFile& file : files) files_by_url[file.url()] = &file;
  return files_by_url;
}

// Returns the URLs of those of `files` that `job` has not pinned, in their order.
std::vector<std::string_view> find_unpinned_urls(const proto::JobRecord& job,
                                                 const std::vector<proto::InputFile>& files) {
  FilesByUrl unpinned_files = index_files(files);
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& file : inputs.get_files()) unpinned_files.erase(file.url());
  std::vector<std::string_view> urls;
  for (const proto::InputFile& file : files) {
    if (unpinned_files.contains(file.url())) urls.push_back(file.url());
  }
  return urls;
}

// Exclusions count by their effect: one that is added for an unrelated file changes nothing.
bool has_same_selection(const proto::JobRecord& job, const Submission& submission) {
  const auto includes_exclusions = [](const proto::JobRequest& outer,
                                      const proto::JobRequest& inner) {
    const auto includes = [](const auto& values, const auto& subset) {
      return std::ranges::includes(std::set<std::string_view>(values.begin(), values.end()),
                                   std::set<std::string_view>(subset.begin(), subset.end()));
    };
    return includes(outer.input_options().exclude_patterns(),
                    inner.input_options().exclude_patterns()) &&
           includes(outer.input_options().excluded_output_urls(),
                    inner.input_options().excluded_output_urls());
  };
  const bool keeps_exclusions = includes_exclusions(submission.request, job.request());
  if (keeps_exclusions && includes_exclusions(job.request(), submission.request)) return true;
  const std::vector<proto::InputFile>* const files = get_listed_files(submission);
  if (files == nullptr) return false;
  const FilesByUrl listed_files = index_files(*files);
  const proto::PinnedInputs inputs(job);
  return (keeps_exclusions || listed_files.size() == inputs.get_count()) &&
         std::ranges::all_of(inputs.get_files(), [&](const proto::InputFile& file) {
           return listed_files.contains(file.url());
         });
}

bool is_same_job(const proto::JobRecord& job, const Submission& submission) {
  const proto::JobRequest& left = job.request();
  const proto::JobRequest& right = submission.request;
  return std::ranges::equal(left.input_urls(), right.input_urls()) && left.key() == right.key() &&
         left.record_size() == right.record_size() && left.compression() == right.compression() &&
         left.input_options().record_terminator() == right.input_options().record_terminator() &&
         left.input_options().header_bytes() == right.input_options().header_bytes() &&
         left.input_options().header_prefix() == right.input_options().header_prefix() &&
         has_same_selection(job, submission);
}

// How the pinned input of a job differs from a submission's.
struct InputDifference {
  bool is_empty() const { return change.empty() && other_versions.empty(); }

  // Requires: !is_empty().
  std::string format_difference(const proto::JobRecord& job) const {
    if (!change.empty()) return change;
    return fmt::format("path={} has a different version",
                       proto::PinnedInputs(job).get_file(other_versions.begin()->first).url());
  }

  std::string change;  // The first difference that implies other content.
  std::map<uint32_t, std::string> other_versions;  // By file index; the sizes are equal.
};

// Returns why `job` cannot meet the --expect-records of `request`, or an empty string.
std::string compare_record_count(const proto::JobRecord& job, const proto::JobRequest& request) {
  if (!request.has_expected_record_count()) return {};
  const uint64_t expected_count = request.expected_record_count();
  if (!proto::is_size_known(job.size_state())) {
    if (job.request().has_expected_record_count() &&
        job.request().expected_record_count() == expected_count) {
      return {};
    }
    return fmt::format("it has yet to count its records, and lacks expect_records={}",
                       expected_count);
  }
  const uint64_t record_count = job.input_bytes() / request.record_size();
  if (record_count == expected_count) return {};
  return fmt::format("it pinned record_count={}, not expect_records={}", record_count,
                     expected_count);
}

InputDifference compare_input(const proto::JobRecord& job, const Submission& submission) {
  if (std::string change = compare_record_count(job, submission.request); !change.empty()) {
    return {std::move(change)};
  }
  const std::vector<proto::InputFile>* const files = get_listed_files(submission);
  if (files == nullptr) return {};
  const FilesByUrl current_files = index_files(*files);
  const proto::PinnedInputs inputs(job);
  InputDifference difference;
  for (uint32_t index = 0; index < inputs.get_count(); ++index) {
    const proto::InputFile& file = inputs.get_file(index);
    const auto current = current_files.find(file.url());
    if (current == current_files.end())
      return {fmt::format("path={} no longer exists", file.url())};
    if (proto::get_stored_bytes(*current->second) != proto::get_stored_bytes(file)) {
      return {fmt::format("path={} has a different size", file.url())};
    }
    if (!is_same_version(file.version(), current->second->version())) {
      if (proto::is_empty_stream(file)) {
        return {fmt::format("path={} has a different version", file.url())};
      }
      difference.other_versions[index] = current->second->version();
    }
  }
  return difference;
}

// With other content the job would be planned again, which must neither read a refused file nor
// reuse the metadata files that a rejected publication left in its staging directory.
bool can_compare_content(const proto::JobRecord& job, const Submission& submission) {
  return submission.inputs.ok() && !(job.has_commit_decided() && proto::is_published_in_place(job));
}

void add_columns_notice(const proto::JobRecord& job, Submission& submission) {
  if (submission.request.columns() == job.request().columns()) return;
  submission.notices.push_back(fmt::format(
      "job_id={} keeps the --columns of its first submission; choose others with read --columns",
      job.job_id()));
}

}  // namespace

const proto::JobRecord* JobAdmission::find_latest_job(const std::string& output_url) const {
  const auto& jobs = context_.get_state().jobs();
  const auto match = std::find_if(jobs.rbegin(), jobs.rend(), [&](const proto::JobRecord& job) {
    return job.request().output_url() == output_url;
  });
  return match == jobs.rend() ? nullptr : &*match;
}

Result<const proto::JobRecord*> JobAdmission::admit_submission(Submission& submission) {
  const proto::JobRequest& request = submission.request;
  const proto::JobRecord* latest = find_latest_job(request.output_url());
  const bool is_in_use = latest != nullptr && !latest->released();
  if (submission.published_job &&
      !(is_in_use && latest->job_id() == submission.published_job->job_id())) {
    submission.notices.emplace_back("the job had already finished; its output is unchanged");
    add_columns_notice(*submission.published_job, submission);
    return attach_to_published_job(submission);
  }
  if (!is_in_use) {
    RS_RETURN_IF_ERROR(submission.inputs.status());
    RS_RETURN_IF_ERROR(submission.output_status);
    return create_job(submission, latest);
  }
  const bool is_restartable =
      latest->state() == proto::FAILED && !latest->commit_decided() && !submission.published_job;
  const bool is_same = is_same_job(*latest, submission);
  // Other options are the usual fix for malformed input.
  if (!is_same &&
      !(is_restartable && (proto::has_code(latest->error(), proto::ErrorCode::kInputMalformed) ||
                           proto::has_code(latest->error(), proto::ErrorCode::kInputDuplicate)))) {
    return make_error(StatusCode::kInvalidArgument,
                      "output={} is in use by job_id={}, which has other inputs, key or record "
                      "size, or other exclusions, header, terminator or compression: cancel that "
                      "job or choose another output",
                      request.output_url(), latest->job_id());
  }
  InputDifference difference;
  if (is_restartable) {
    if (get_listed_files(submission) == nullptr) return submission.inputs.status();
    RS_RETURN_IF_ERROR(submission.output_status);
    difference = compare_input(*latest, submission);
    std::string reason;
    if (!is_same || !latest->error().retryable()) {
      reason = "it failed with: " + latest->error().message();
    } else if (!difference.change.empty() ||
               (!difference.is_empty() && !can_compare_content(*latest, submission))) {
      reason = "its input changed: " + difference.format_difference(*latest);
    }
    // Without a plan there is no work to keep, and the new options may be the fix.
    if (!reason.empty() || !latest->has_plan()) {
      RS_RETURN_IF_ERROR(submission.inputs.status());
      if (!reason.empty()) {
        submission.notices.push_back(fmt::format(
            "starting a new job in place of job_id={}, because {}", latest->job_id(), reason));
      }
      registry_.release_job(*latest);
      return create_job(submission, latest);
    }
  }
  if (request.range_count() != latest->request().range_count() ||
      request.range_size_bytes() != latest->request().range_size_bytes()) {
    submission.notices.push_back(fmt::format(
        "job_id={} keeps the --ranges or --range-size of its first submission", latest->job_id()));
  }
  add_columns_notice(*latest, submission);
  return attach_to_job(*latest, submission, difference.other_versions);
}

Result<const proto::JobRecord*> JobAdmission::attach_to_job(
    const proto::JobRecord& job, const Submission& submission,
    const std::map<uint32_t, std::string>& resubmitted_versions) {
  const proto::JobRequest& request = submission.request;
  if (const std::string change = compare_record_count(job, request); !change.empty()) {
    return make_error(StatusCode::kInvalidArgument, "job_id={} already writes output={}, and {}",
                      job.job_id(), request.output_url(), change);
  }
  update_late_files(job, job, submission);
  if (job.state() == proto::FAILED) {
    proto::JobRecord update;
    update.set_state(proto::QUEUED);
    update.set_end_unix_ms(0);
    update.mutable_resubmitted_versions()->insert(resubmitted_versions.begin(),
                                                  resubmitted_versions.end());
    update.set_stopped_ms(
        job.stopped_ms() +
        std::max<int64_t>(convert_to_unix_ms(context_.get_now()) - job.end_unix_ms(), 0));
    update.set_deadline_unix_ms(request.deadline_unix_ms());
    registry_.set_job_state(job.job_id(), std::move(update));
    context_.record_event(job, LifecycleEvent::kResumed, "submitted again");
  } else if (job.deadline_unix_ms() == 0 && request.deadline_unix_ms() != 0) {
    // An existing deadline stays: repeating `--deadline 4h` would postpone it each time.
    proto::JobRecord update;
    update.set_deadline_unix_ms(request.deadline_unix_ms());
    context_.update_job(job, std::move(update));
  }
  return &job;
}

Result<const proto::JobRecord*> JobAdmission::attach_to_published_job(
    const Submission& submission) {
  RS_CHECK(submission.published_job.has_value());
  const proto::JobRecord& published = *submission.published_job;
  const std::string& output_url = submission.request.output_url();
  if (!is_same_job(published, submission)) {
    return make_error(
        StatusCode::kInvalidArgument,
        "output={} is not empty: it holds the result of job_id={}, which had other "
        "inputs, key or record size, or other exclusions, header, terminator or compression; "
        "nothing is overwritten",
        output_url, published.job_id());
  }
  if (get_listed_files(submission) == nullptr || !submission.is_listing_complete) {
    return submission.inputs.status();
  }
  if (const InputDifference difference = compare_input(published, submission);
      !difference.is_empty()) {
    RS_RETURN_IF_ERROR(submission.inputs.status());
    return make_error(StatusCode::kInvalidArgument,
                      "output={} holds the result of job_id={}, whose input changed: {}; nothing "
                      "is overwritten, so choose another output",
                      output_url, published.job_id(), difference.format_difference(published));
  }
  const proto::JobRecord* job = proto::find_job(context_.get_state(), published.job_id());
  if (job != nullptr && !job->released()) {
    return make_error(StatusCode::kInvalidArgument,
                      "output={} holds the result of job_id={}, which is still open for output={}: "
                      "move it back there and submit that job again",
                      output_url, job->job_id(), job->request().output_url());
  }
  if (job == nullptr || job->state() != proto::SUCCEEDED) {
    proto::JobRecord update;
    if (job == nullptr) {
      *update.mutable_request() = submission.request;
      update.set_staging_url(submission.published_staging_url);
      *update.mutable_provenance() = published.provenance();
    }
    update.set_input_bytes(published.input_bytes());
    update.set_stored_input_bytes(published.stored_input_bytes());
    update.set_stored_output_bytes(sum_stored_output_bytes(published));
    update.set_submit_unix_ms(published.submit_unix_ms());
    update.set_end_unix_ms(published.end_unix_ms());
    update.set_state(proto::SUCCEEDED);
    registry_.set_job_state(published.job_id(), std::move(update));
    job = proto::find_job(context_.get_state(), published.job_id());
    registry_.release_job(*job);
  }
  update_late_files(*job, published, submission);
  return job;
}

const proto::JobRecord* JobAdmission::create_job(Submission& submission,
                                                 const proto::JobRecord* previous) {
  proto::JobRecord record;
  *record.mutable_request() = submission.request;
  record.set_staging_url(submission.staging_url);
  record.set_state(proto::QUEUED);
  record.set_submit_unix_ms(convert_to_unix_ms(context_.get_now()));
  record.set_deadline_unix_ms(submission.request.deadline_unix_ms());
  if (previous != nullptr) record.set_previous_job_id(previous->job_id());
  uint64_t input_bytes = 0;
  for (const proto::InputFile& file : *submission.inputs) input_bytes += file.size_bytes();
  if (std::ranges::any_of(*submission.inputs, proto::is_compressed)) {
    record.set_size_state(proto::SIZE_UNKNOWN);
  }
  proto::set_pinned_inputs(record, *std::move(submission.inputs));
  record.set_input_bytes(input_bytes);
  *record.mutable_provenance() = std::move(submission.provenance);
  registry_.set_job_state(submission.job_id, std::move(record));
  const proto::JobRecord* job = proto::find_job(context_.get_state(), submission.job_id);
  context_.record_event(
      *job, LifecycleEvent::kSubmitted,
      fmt::format("input_files={} input_bytes={} output={}", proto::PinnedInputs(*job).get_count(),
                  input_bytes, submission.request.output_url()));
  return job;
}

void JobAdmission::update_late_files(const proto::JobRecord& job, const proto::JobRecord& pinned,
                                     const Submission& submission) {
  const std::vector<proto::InputFile>* const files = get_listed_files(submission);
  // The commit's own listing, which goes into the manifest, may be the more recent one.
  const bool is_committing = proto::is_unfinished(job.state()) && job.commit_decided();
  if (files == nullptr || !submission.is_listing_complete || is_committing) return;
  proto::LogRecord record;
  for (const std::string_view url : find_unpinned_urls(pinned, *files)) {
    record.mutable_job()->add_late_files(url.data(), url.size());
  }
  if (compare_input(pinned, submission).is_empty()) {
    record.mutable_job()->set_input_warning(submission.input_warning);
  } else {
    record.mutable_job()->set_input_warning(job.input_warning());
    *record.mutable_job()->mutable_changed_files() = job.changed_files();
  }
  if (record.job().input_warning() == job.input_warning() &&
      record.job().changed_files_size() == job.changed_files_size() &&
      std::ranges::equal(record.job().late_files(), job.late_files())) {
    return;
  }
  record.set_replaces_late_files(true);
  record.mutable_job()->set_job_id(job.job_id());
  context_.append_record(std::move(record));
}

}  // namespace rangesort::scheduler
