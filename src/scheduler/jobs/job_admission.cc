#include "scheduler/jobs/job_admission.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/refusal_reason.h"
#include "input/duplicate_files.h"
#include "input/file_names.h"
#include "partition/identity_hash.h"
#include "partition/mapped_input.h"
#include "proto/input_file.h"
#include "proto/job_error.h"
#include "proto/late_files.h"
#include "proto/persistent_state.h"
#include "proto/pinned_inputs.h"
#include "proto/record_sizes.h"
#include "scheduler/jobs/input_reconciliation.h"
#include "scheduler/jobs/job_identity.h"
#include "scheduler/jobs/published_job.h"

namespace rangesort::scheduler {
namespace {

// Returns null if the input could not be listed.
const std::vector<proto::InputFile>* get_listed_files(const Submission& submission) {
  if (submission.inputs.ok()) return &*submission.inputs;
  return submission.refused_inputs ? &*submission.refused_inputs : nullptr;
}

// An empty file is no difference by its absence: a filter may leave it out of a listing. One that
// the listing leaves out as a bad file has changed. Requires: get_listed_files is not null.
InputDifference compare_files(const proto::JobRecord& job, const Submission& submission) {
  InputDifference difference(job, *get_listed_files(submission));
  std::set<std::string_view> bad_urls;
  for (const proto::BadFile& file : submission.provenance.bad_files()) bad_urls.insert(file.url());
  const proto::PinnedInputs inputs(job);
  std::erase_if(difference.missing_indexes, [&](uint32_t index) {
    const proto::InputFile& file = inputs.get_file(index);
    return proto::is_empty_file(file) && !bad_urls.contains(file.url());
  });
  return difference;
}

// Returns the files of the submission's listing that `job` lacks. The listing leaves out the bad
// files that the request allows, but no output holds them either.
std::vector<std::string> list_late_urls(const proto::JobRecord& job, const Submission& submission) {
  std::vector<std::string> urls = proto::find_late_urls(job, *get_listed_files(submission));
  std::vector<proto::InputFile> bad_files;
  for (const proto::BadFile& file : submission.provenance.bad_files()) {
    bad_files.emplace_back().set_url(file.url());
  }
  if (!bad_files.empty()) {
    std::ranges::move(proto::find_late_urls(job, bad_files), std::back_inserter(urls));
  }
  return urls;
}

// Whether the submission sees nothing that an exclusion of `job` may hide: no other file, no cause
// for a refusal, and no checksum that the job does not confirm.
bool finds_nothing_more(const proto::JobRecord& job, const Submission& submission) {
  if (!submission.inputs.ok() || !list_late_urls(job, submission).empty()) return false;
  std::map<std::string_view, const proto::InputFile*> hashed_files;
  for (const proto::InputFile& file : *submission.inputs) {
    if (!file.expected_hashes().empty()) hashed_files[file.url()] = &file;
  }
  const proto::PinnedInputs inputs(job);
  return std::ranges::all_of(inputs.get_files(), [&](const proto::InputFile& pinned) {
    const auto file = hashed_files.find(pinned.url());
    return file == hashed_files.end() ||
           includes_values(pinned.expected_hashes(), file->second->expected_hashes());
  });
}

// Exclusions count by their effect: one that is added for an unrelated file changes nothing.
bool has_same_selection(const proto::JobRecord& job, const Submission& submission) {
  const auto includes_exclusions = [&](const proto::JobRequest& outer,
                                       const proto::JobRequest& inner) {
    return includes_values(outer.input_options().exclude_patterns(),
                           inner.input_options().exclude_patterns()) &&
           includes_values(outer.input_options().excluded_output_urls(),
                           inner.input_options().excluded_output_urls());
  };
  const bool keeps_exclusions = includes_exclusions(submission.request, job.request());
  if (keeps_exclusions && includes_exclusions(job.request(), submission.request)) return true;
  return get_listed_files(submission) != nullptr &&
         (keeps_exclusions || finds_nothing_more(job, submission)) &&
         compare_files(job, submission).missing_indexes.empty();
}

// Whether `job` has failed because each of its files is malformed.
bool has_only_malformed_files(const proto::JobRecord& job) {
  if (job.state() != proto::FAILED ||
      !proto::has_code(job.error(), proto::ErrorCode::kInputMalformed))
    return false;
  std::set<std::string_view> urls = {job.error().path()};
  for (const proto::BadFile& file : job.error().bad_files()) {
    if (file.code() == job.error().code()) urls.insert(file.url());
  }
  const proto::PinnedInputs inputs(job);
  return std::ranges::all_of(
      inputs.get_files(), [&](const proto::InputFile& file) { return urls.contains(file.url()); });
}

// Whether the submission shows that nothing is left for the stopped `job`. A job with a good file
// is kept: its mount may be absent, or the file lost, which the job must report.
bool has_no_work(const proto::JobRecord& job, const Submission& submission) {
  const std::string reason = get_attached_reason(submission.inputs.status());
  return proto::is_stopped(job.state()) && !job.commit_decided() && !submission.request.prepare() &&
         std::ranges::equal(job.request().input_urls(), submission.request.input_urls()) &&
         (job.input_bytes() == 0 || has_only_malformed_files(job)) &&
         job.provenance().removed_sources().empty() &&
         (reason == kReasonAllSorted || reason == kReasonNoFiles || reason == kReasonNoRecords);
}

// The options are equal, so the files have changed.
bool has_only_other_columns(const proto::JobRecord& job, const Submission& submission) {
  if (!submission.request.has_text_format()) return false;
  proto::JobRequest request = submission.request;
  request.mutable_text_format()->set_header(job.request().text_format().header());
  request.mutable_text_format()->set_column_count(job.request().text_format().column_count());
  return has_same_runs(job, std::move(request));
}

bool has_same_format(const proto::JobRecord& job, const Submission& submission) {
  return has_same_runs(job, submission.request);
}

// Another --duplicate-files counts by its effect, which only a finished job shows. A job that
// refuses duplicates succeeds only where no policy has an effect.
bool has_same_duplicates(const proto::JobRecord& job, const Submission& submission) {
  const proto::JobRequest& request = submission.request;
  const proto::DuplicatePolicy policy = job.request().input_options().duplicate_files();
  if (policy == proto::DUPLICATES_REFUSE || policy == request.input_options().duplicate_files()) {
    return true;
  }
  if (job.state() != proto::SUCCEEDED) return false;
  if (policy == proto::DUPLICATES_SKIP) return !has_skipped_duplicates(job);
  if (!submission.inputs.ok()) return false;  // The listing refuses duplicates among outputs.
  const proto::PinnedInputs inputs(job);
  std::vector<proto::SourceFile> sources;
  for (const proto::InputFile& file : inputs.get_files()) {
    if (file.sorted_output_url().empty()) sources.push_back(proto::make_source_file(file));
  }
  const auto skipped_indexes =
      input::find_duplicate_files(sources, submission.provenance, request.input_options());
  return skipped_indexes.ok() && skipped_indexes->empty();
}

bool has_same_input(const proto::JobRecord& job, const Submission& submission) {
  return std::ranges::equal(job.request().input_urls(), submission.request.input_urls()) &&
         has_same_selection(job, submission) && has_same_duplicates(job, submission);
}

bool is_same_job(const proto::JobRecord& job, const Submission& submission) {
  return has_same_format(job, submission) &&
         has_same_fields(job.request(), submission.request, FieldEffect::kRanges) &&
         has_same_input(job, submission);
}

// Returns why `job` cannot meet the --expect-records of `request`, or an empty string.
std::string compare_record_count(const proto::JobRecord& job, const proto::JobRequest& request) {
  if (!request.has_expected_record_count()) return {};
  const uint64_t expected_count = request.expected_record_count();
  // Its seal checks the count, which may fall until then as the job skips and omits files.
  if (!proto::is_sealed(job) && job.state() != proto::SUCCEEDED &&
      job.request().has_expected_record_count() &&
      job.request().expected_record_count() == expected_count) {
    return {};
  }
  if (request.has_text_format() ? !job.has_record_counts() : job.is_size_estimated()) {
    return fmt::format("it has yet to count its records, and lacks expect_records={}",
                       expected_count);
  }
  const proto::RecordCounts& counts = job.record_counts();
  const uint64_t record_count =
      job.has_record_counts() ? counts.record_count() + counts.rejected_count()
                              : job.input_bytes() / request.record_size() -
                                    partition::count_retracted_records(proto::PinnedInputs(job));
  if (record_count == expected_count) return {};
  return fmt::format("it pinned record_count={}, not expect_records={}", record_count,
                     expected_count);
}

// Returns how the input of `job` differs from the submission's, or an empty string.
std::string compare_input(const proto::JobRecord& job, const Submission& submission) {
  if (std::string change = compare_record_count(job, submission.request); !change.empty()) {
    return change;
  }
  if (get_listed_files(submission) == nullptr) return {};
  const InputDifference difference = compare_files(job, submission);
  return difference.is_empty() ? ""
                               : get_message(difference.describe_first(job, submission.provenance));
}

// A retraction changes no file. An output's retractions only grow, so their total shows a new one.
std::string compare_published_input(const Submission& submission) {
  const proto::JobRecord& job = *submission.published_job;
  std::string change = compare_input(job, submission);
  const std::vector<proto::InputFile>* const files = get_listed_files(submission);
  if (!change.empty() || files == nullptr) return change;
  std::map<std::string_view, uint64_t> counts_by_url;
  for (const proto::InputFile& file : *files) {
    if (const uint64_t count = file.sources().retracted_count()) counts_by_url[file.url()] = count;
  }
  if (counts_by_url.empty()) return {};
  uint64_t retracted_count = 0;
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& file : inputs.get_files()) {
    const auto entry = counts_by_url.find(file.url());
    if (entry != counts_by_url.end()) retracted_count += entry->second;
  }
  if (retracted_count == submission.published_retracted_count) return {};
  return fmt::format("record_count={} of it are retracted, but the job omitted record_count={}",
                     retracted_count, submission.published_retracted_count);
}

// Returns the files that `job` omits, except those that are known to be still bad.
std::set<std::string> find_retried_urls(const proto::JobRecord& job,
                                        std::span<const proto::InputFile> files,
                                        const proto::Provenance& listed_provenance) {
  std::map<std::string_view, std::string_view> versions;  // Of those that may have been repaired.
  for (const proto::BadFile& file : job.provenance().bad_files()) {
    // Access to a file may be restored without a new version.
    const bool is_malformed =
        file.code() == proto::get_code_name(proto::ErrorCode::kInputMalformed);
    versions[file.url()] = is_malformed ? std::string_view(file.version()) : "";
  }
  for (const proto::BadFile& file : listed_provenance.bad_files()) versions.erase(file.url());
  for (const proto::InputFile& file : files) {
    const auto entry = versions.find(file.url());
    // A checksum file may vouch for content that looks malformed.
    if (entry != versions.end() && entry->second == file.version() &&
        file.expected_hashes().empty()) {
      versions.erase(entry);
    }
  }
  std::set<std::string> urls;
  for (const auto& [url, version] : versions) urls.emplace(url);
  return urls;
}

// Gives `job` its own files and those of `retried_urls`. New files stay late, so that it keeps its
// ranges if those turn out to be still bad; otherwise the seal adds them.
void retry_bad_files(Context& context, const proto::JobRecord& job,
                     const std::set<std::string>& retried_urls, const Submission& submission) {
  absl::flat_hash_set<std::string> urls(retried_urls.begin(), retried_urls.end());
  const proto::PinnedInputs inputs(job);
  for (const proto::InputFile& file : inputs.get_files()) urls.insert(file.url());
  std::vector<proto::InputFile> files;
  std::ranges::copy_if(*submission.inputs, std::back_inserter(files),
                       [&](const proto::InputFile& file) { return urls.contains(file.url()); });
  proto::Provenance provenance = job.provenance();
  provenance.clear_bad_files();
  for (const proto::BadFile& file : job.provenance().bad_files()) {
    if (!retried_urls.contains(file.url())) *provenance.add_bad_files() = file;
  }
  replace_input(context, job, std::move(files), std::move(provenance), submission.sorted_urls,
                /*change_count=*/0);
}

bool has_same_ranges(const proto::JobRequest& left, const proto::JobRequest& right) {
  return has_same_fields(left, right, FieldEffect::kPlan);
}

void add_ranges_notice(const proto::JobRecord& job, Submission& submission) {
  if (has_same_ranges(submission.request, job.request())) return;
  submission.notices.push_back(fmt::format(
      "job_id={} keeps the --ranges or --range-size of its first submission", job.job_id()));
}

void add_columns_notice(const proto::JobRecord& job, Submission& submission) {
  if (submission.request.columns() == job.request().columns()) return;
  submission.notices.push_back(fmt::format(
      "job_id={} keeps the --columns of its first submission; choose others with read --columns",
      job.job_id()));
}

// Whether an input URL of a preparation matches nothing, although the job has files from it.
bool has_emptied_input_url(const proto::JobRecord& job, const InputDifference& difference,
                           const Submission& submission) {
  proto::JobRequest request;
  *request.mutable_input_urls() = submission.provenance.empty_input_urls();
  const input::InputMatcher input_matcher(request);
  const proto::PinnedInputs inputs(job);
  return std::ranges::any_of(difference.missing_indexes, [&](uint32_t index) {
    return input_matcher.is_selected(inputs.get_file(index).url());
  });
}

bool exceeds_pinned_bytes(const proto::JobRecord& job, std::span<const proto::InputFile> files) {
  const proto::PinnedInputs inputs(job);
  uint64_t pinned_bytes = 0;
  for (uint32_t index = 0; index < inputs.get_count(); ++index) {
    pinned_bytes += inputs.get_file(index).size_bytes();
  }
  uint64_t listed_bytes = 0;
  for (const proto::InputFile& file : files) listed_bytes += file.size_bytes();
  return listed_bytes > pinned_bytes;
}

// A manifest's lists mix the job's own entries, which `update` replaces, with those of the earlier
// outputs in its input, which remain.
void keep_inherited_entries(const proto::JobRecord& published, const proto::FileLists& inherited,
                            proto::LateFiles& update) {
  using Urls = google::protobuf::RepeatedPtrField<std::string>;
  const auto keep_urls = [](const Urls& published_urls, const Urls& inherited_urls, Urls& urls) {
    absl::flat_hash_set<std::string_view> missing(inherited_urls.begin(), inherited_urls.end());
    for (const std::string& url : urls) missing.erase(url);
    for (const std::string& url : published_urls) {
      if (missing.contains(url)) *urls.Add() = url;
    }
  };
  keep_urls(published.late_files(), inherited.late_files(), *update.mutable_late_files());
  keep_urls(published.changed_files(), inherited.changed_files(), *update.mutable_changed_files());
  const std::string& warning = inherited.input_warning();
  if (absl::StrContains(published.input_warning(), warning) &&
      !absl::StrContains(update.input_warning(), warning)) {
    update.mutable_input_warning()
        ->append(update.input_warning().empty() ? "" : "; ")
        .append(warning);
  }
}

enum class Resubmission {
  kIgnore,          // The job is past the preparation that the submission asks for.
  kAttach,          // The job keeps its request.
  kContinue,        // The job takes the request and its input.
  kReplace,         // A new job takes the output.
  kSettleDecision,  // The job must first learn that its transaction has ended.
  kRefuse,
};

// `job` has the output of `submission`, and is neither released nor published.
Resubmission plan_resubmission(const proto::JobRecord& job, const Submission& submission) {
  const proto::JobRequest& request = submission.request;
  const bool keeps_runs = has_same_format(job, submission);
  const bool is_finishing =
      !job.request().prepare() && (proto::is_unfinished(job.state()) || !job.ranges().empty());
  if (request.prepare() && is_finishing && keeps_runs) return Resubmission::kIgnore;
  const bool keeps_claim = has_same_fields(job.request(), request, FieldEffect::kClaim);
  // A partition has one open transaction, so the job's own has ended.
  const bool has_new_transaction =
      !keeps_claim && job.request().has_dataset() && !request.dataset().transaction_id().empty();
  if (has_new_transaction && job.commit_decided()) return Resubmission::kSettleDecision;
  // A command that runs its own coordinator finds a job unfinished only after an interruption.
  const bool accepts_changes = (proto::is_stopped(job.state()) || job.request().prepare() ||
                                request.stops_with_client() || has_new_transaction) &&
                               !(job.commit_decided() && proto::is_sealed(job));
  // Without its dataset, the job would publish beside the log.
  const bool leaves_dataset = job.request().has_dataset() && !request.has_dataset();
  if (accepts_changes && keeps_runs && !leaves_dataset) return Resubmission::kContinue;
  // Another record size or framing is the usual fix for malformed input.
  const bool is_malformed = job.state() == proto::FAILED &&
                            proto::has_code(job.error(), proto::ErrorCode::kInputMalformed);
  const bool has_other_columns =
      proto::is_stopped(job.state()) && !leaves_dataset && has_only_other_columns(job, submission);
  if (accepts_changes && !job.commit_decided() && (is_malformed || has_other_columns)) {
    return Resubmission::kReplace;
  }
  return keeps_claim && is_same_job(job, submission) ? Resubmission::kAttach
                                                     : Resubmission::kRefuse;
}

Status check_state_size(const Context& context) {
  uint64_t size_bytes = context.get_state().ByteSizeLong();
  // The new job's creation drops these URLs; see trim_job_history.
  for (const proto::JobRecord& job : context.get_state().jobs()) {
    if (!job.released()) continue;
    for (const std::string& url : job.request().input_urls()) size_bytes -= url.size();
  }
  if (size_bytes <= context.get_options().max_state_bytes) return {};
  return make_error(StatusCode::kFailedPrecondition,
                    "the coordinator's state has size_bytes={}, and takes no new job above {}: "
                    "finish or cancel some queued, prepared or failed jobs",
                    size_bytes, context.get_options().max_state_bytes);
}

}  // namespace

Result<const proto::JobRecord*> JobAdmission::admit_submission(Submission& submission) {
  const proto::JobRequest& request = submission.request;
  const proto::JobRecord* latest = context_.find_latest_job(request.output_url());
  const bool is_in_use = latest != nullptr && !latest->released();
  if (submission.published_job) {
    if (is_in_use && latest->job_id() == submission.published_job->job_id()) {
      settle_published_job(*latest, *submission.published_job);
    }
    submission.notices.emplace_back("the job had already finished; its output is unchanged");
    add_columns_notice(*submission.published_job, submission);
    return attach_to_published_job(submission);
  }
  if (!is_in_use) {
    RS_RETURN_IF_ERROR(submission.inputs.status());
    RS_RETURN_IF_ERROR(submission.output_status);
    RS_RETURN_IF_ERROR(check_state_size(context_));
    return create_job(submission, latest);
  }
  const proto::JobRecord& job = *latest;
  switch (plan_resubmission(job, submission)) {
    case Resubmission::kIgnore:
      return &job;
    case Resubmission::kAttach:
      return attach_to_job(job, submission);
    case Resubmission::kContinue:
      return continue_job(job, submission);
    case Resubmission::kReplace:
      return replace_job(job, submission);
    case Resubmission::kSettleDecision:
      if (proto::is_stopped(job.state())) dispatcher_.queue_job(job);
      return make_error(StatusCode::kUnavailable,
                        "job_id={} has yet to withdraw its commit of transaction_id={}",
                        job.job_id(), job.request().dataset().transaction_id());
    case Resubmission::kRefuse:
      break;
  }
  return make_error(
      StatusCode::kInvalidArgument,
      "output={} is in use by job_id={}, which has other inputs, key or record size, "
      "or other exclusions, header, trailer, terminator, compression or --duplicate-files, "
      "or other --unique, --keep or --duplicate-records: "
      "{} or choose another output",
      request.output_url(), job.job_id(),
      job.commit_decided() ? "publish that job with `rangesort wait --resume-commit`"
                           : "cancel that job");
}

void JobAdmission::settle_published_job(const proto::JobRecord& job,
                                        const proto::JobRecord& published) {
  if (!job.commit_decided()) {
    dispatcher_.end_job(job, proto::SUCCEEDED);
    log_published_job(context_, job, published);
  } else if (proto::is_stopped(job.state())) {
    dispatcher_.queue_job(job);  // Its commit compares the manifest, and makes it durable.
  }
}

Result<const proto::JobRecord*> JobAdmission::replace_job(const proto::JobRecord& job,
                                                          Submission& submission) {
  RS_RETURN_IF_ERROR(submission.inputs.status());
  RS_RETURN_IF_ERROR(submission.output_status);
  submission.notices.push_back(
      fmt::format("starting a new job in place of job_id={}, because {}", job.job_id(),
                  job.state() == proto::FAILED ? "it failed with: " + job.error().message()
                                               : "its input had other columns"));
  registry_.release_job(job);
  return create_job(submission, &job);
}

Result<const proto::JobRecord*> JobAdmission::continue_job(const proto::JobRecord& job,
                                                           Submission& submission) {
  if (has_no_work(job, submission)) {
    dispatcher_.end_job(job, proto::CANCELLED);
    return submission.inputs.status();
  }
  const bool has_failed = job.state() == proto::FAILED;
  if (has_failed && !job.error().retryable()) return replace_job(job, submission);
  const std::vector<proto::InputFile>* const files = get_listed_files(submission);
  if (files == nullptr) return submission.inputs.status();
  RS_RETURN_IF_ERROR(submission.output_status);
  proto::JobRequest request = submission.request;
  const InputDifference difference(job, *files);
  // The files may have been withdrawn instead, so the choice that prepares more bytes is taken.
  if (has_emptied_input_url(job, difference, submission) && !exceeds_pinned_bytes(job, *files)) {
    submission.notices.push_back(fmt::format(
        "job_id={} keeps its files, since an input that matches nothing may be an absent mount",
        job.job_id()));
    return &job;
  }
  // New files would cost a job its ranges, so they are late unless it loses those anyway.
  const bool takes_new_files = job.accepted_files().empty() && submission.inputs.ok() &&
                               !proto::find_late_urls(job, *files).empty();
  const bool lacks_plan =
      has_failed && proto::has_code(job.error(), proto::ErrorCode::kPlanImpossible);
  // That error may advise other ranges.
  const bool takes_new_ranges = lacks_plan && !has_same_ranges(request, job.request()) &&
                                !has_same_ranges(request, proto::JobRequest());
  const std::set<std::string> retried_urls = find_retried_urls(job, *files, submission.provenance);
  // The header of a late file does not count, but that of a changed or repaired one does.
  const bool keeps_header = (difference.is_empty() && retried_urls.empty()) ||
                            request.text_format().header() == job.request().text_format().header();
  const bool keeps_files = !job.ranges().empty() && !takes_new_files && !takes_new_ranges &&
                           keeps_header && can_keep_files(job, difference, submission.provenance) &&
                           has_same_fields(request, job.request(), FieldEffect::kListing) &&
                           is_same_job(job, submission) &&
                           compare_record_count(job, request).empty() &&
                           job.provenance().bad_files().size() <=
                               static_cast<int64_t>(request.input_options().max_bad_file_count());
  // The job takes no file from a listing that a new job would refuse.
  if (!keeps_files || !retried_urls.empty()) RS_RETURN_IF_ERROR(submission.inputs.status());
  if (keeps_files) {
    add_ranges_notice(job, submission);
    request.set_range_count(job.request().range_count());
    request.set_range_size_bytes(job.request().range_size_bytes());
    proto::set_record_format(proto::make_record_format(job.request()), request);
  }
  // A sealed job has a valid plan, and has failed only for lack of larger workers.
  const bool discards_plan = !has_same_ranges(request, job.request()) ||
                             !has_same_fields(request, job.request(), FieldEffect::kRanges) ||
                             (lacks_plan && !proto::is_sealed(job));
  const int64_t deadline_unix_ms = request.deadline_unix_ms();
  const bool is_running = job.state() == proto::RUNNING;
  // Only an unsealed job claims. A stale leader may have replaced the claim of a stopped one.
  const bool needs_claim = request.has_dataset() || job.request().has_dataset();
  if (!is_running) dispatcher_.queue_job(job);
  replace_request(context_, job, std::move(request), deadline_unix_ms, discards_plan);
  const bool is_unchanged = keeps_files && retried_urls.empty() && difference.is_empty() &&
                            proto::is_sealed(job) && !needs_claim;
  if (!keeps_files) {
    replace_input(context_, job, *std::move(submission.inputs), std::move(submission.provenance),
                  submission.sorted_urls, /*change_count=*/0);
  } else if (!retried_urls.empty()) {
    retry_bad_files(context_, job, retried_urls, submission);
  } else if (!is_unchanged) {
    update_versions(context_, job, difference, /*change_count=*/0);
  }
  if (keeps_files) update_late_files(job, job, submission);
  if (is_running && !is_unchanged) dispatcher_.restart_execution();
  return &job;
}

Result<const proto::JobRecord*> JobAdmission::attach_to_job(const proto::JobRecord& job,
                                                            Submission& submission) {
  const proto::JobRequest& request = submission.request;
  if (const std::string change = compare_record_count(job, request); !change.empty()) {
    return make_error(StatusCode::kInvalidArgument, "job_id={} already writes output={}, and {}",
                      job.job_id(), request.output_url(), change);
  }
  // Without --allow-empty, the command is refused as it would be without that job.
  if (const std::string reason = get_attached_reason(submission.inputs.status());
      job.request().allow_empty() &&
      (reason == kReasonNoFiles || reason == kReasonNoRecords || reason == kReasonAllSorted)) {
    return submission.inputs.status();
  }
  if (const std::string_view option = find_weaker_check(job, request); !option.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "output={} is in use by job_id={}, which accepts more input because it "
                      "differs in {}: pass the same, or cancel that job",
                      request.output_url(), job.job_id(), option);
  }
  if (job.request().trusts_upload_checksums() && !request.trusts_upload_checksums()) {
    return make_error(StatusCode::kInvalidArgument,
                      "output={} is in use by job_id={}, which will not read it back: pass "
                      "--trust-upload-checksums too, or cancel that job",
                      request.output_url(), job.job_id());
  }
  add_ranges_notice(job, submission);
  add_columns_notice(job, submission);
  update_late_files(job, job, submission);
  // A running job's deadline stays: repeating `--deadline 4h` would postpone it each time.
  const bool is_stopped = proto::is_stopped(job.state());
  submission.needs_confirmation =
      (is_stopped || request.stops_with_client()) && !compare_input(job, submission).empty();
  submission.has_other_selection = !has_same_fields(job.request(), request, FieldEffect::kListing);
  const int64_t deadline_unix_ms = is_stopped || job.deadline_unix_ms() == 0
                                       ? request.deadline_unix_ms()
                                       : job.deadline_unix_ms();
  // The job may still follow a change of its input, so its seal must check the count too.
  const bool adds_count =
      request.has_expected_record_count() && !job.request().has_expected_record_count();
  const bool sets_run_storage = !request.run_storage_url().empty() &&
                                request.run_storage_url() != job.request().run_storage_url();
  // The command that has made the job urgent may still be waiting for it.
  const int32_t priority = std::max(request.priority(), job.request().priority());
  if (priority != request.priority()) {
    submission.notices.push_back(
        fmt::format("job_id={} keeps its higher priority={}", job.job_id(), priority));
  }
  if (deadline_unix_ms != job.deadline_unix_ms() || priority != job.request().priority() ||
      adds_count || sets_run_storage) {
    proto::JobRequest updated = job.request();
    if (sets_run_storage) updated.set_run_storage_url(request.run_storage_url());
    if (adds_count) updated.set_expected_record_count(request.expected_record_count());
    updated.set_priority(priority);
    replace_request(context_, job, std::move(updated), deadline_unix_ms, /*discards_plan=*/false);
  }
  if (is_stopped) dispatcher_.queue_job(job);
  return &job;
}

Result<const proto::JobRecord*> JobAdmission::attach_to_published_job(
    const Submission& submission) {
  RS_CHECK(submission.published_job.has_value());
  const proto::JobRecord& published = *submission.published_job;
  const std::string& output_url = submission.request.output_url();
  // A preparation that comes too late has nothing to report. A dataset's log has the job's input.
  const bool is_compared =
      !submission.request.has_dataset() &&
      (!submission.request.prepare() || !has_same_format(published, submission));
  if (is_compared && !is_same_job(published, submission)) {
    return make_error(
        StatusCode::kInvalidArgument,
        "output={} is not empty: it holds the result of job_id={}, which had other "
        "inputs, key or record size, or other exclusions, header, trailer, terminator, "
        "compression or --duplicate-files, or other --unique, --keep or --duplicate-records; "
        "nothing is overwritten",
        output_url, published.job_id());
  }
  if (const std::string_view option = find_weaker_check(published, submission.request);
      is_compared && !option.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "output={} holds the result of job_id={}, which has accepted more input "
                      "because it differs in {}: pass the same, or choose another output",
                      output_url, published.job_id(), option);
  }
  if (is_compared && (get_listed_files(submission) == nullptr || !submission.is_listing_complete)) {
    return submission.inputs.status();
  }
  if (const std::string change = compare_published_input(submission);
      is_compared && !change.empty()) {
    if (submission.comparison_error.ok()) RS_RETURN_IF_ERROR(submission.inputs.status());
    const Status error =
        make_error(StatusCode::kInvalidArgument,
                   "output={} holds the result of job_id={}, whose input changed: {}; nothing "
                   "is overwritten, so choose another output",
                   output_url, published.job_id(), change);
    if (submission.comparison_error.ok()) return attach_reason(error, kReasonInputChanged);
    return attach_reason(
        make_error(StatusCode::kInvalidArgument,
                   "output={} holds the result of job_id={}, whose input may have changed: {}; the "
                   "comparison cannot read a file, so repair that and repeat the command: {}",
                   output_url, published.job_id(), change,
                   get_message(submission.comparison_error)),
        kReasonInputUnreadable);
  }
  const proto::JobRecord* job = proto::find_job(context_.get_state(), published.job_id());
  if (job != nullptr && !job->released()) {
    if (job->request().output_url() == output_url) return job;
    return make_error(StatusCode::kInvalidArgument,
                      "output={} holds the result of job_id={}, which is still open for output={}: "
                      "move it back there and submit that job again",
                      output_url, job->job_id(), job->request().output_url());
  }
  if (job == nullptr || job->state() != proto::SUCCEEDED) {
    proto::JobRecord record = job == nullptr ? published : *job;
    if (job == nullptr) {
      *record.mutable_request() = submission.request;
      record.set_staging_url(submission.published_staging_url);
    }
    job = &registry_.create_job(merge_published_job(std::move(record), published));
    registry_.release_job(*job);
  }
  if (is_compared) update_late_files(*job, published, submission);
  return job;
}

const proto::JobRecord* JobAdmission::create_job(Submission& submission,
                                                 const proto::JobRecord* previous) {
  proto::JobRecord record;
  record.set_job_id(submission.job_id);
  *record.mutable_request() = submission.request;
  record.set_staging_url(submission.staging_url);
  record.set_output_parent_version(submission.output_parent_version);
  record.set_state(proto::QUEUED);
  record.set_phase(proto::PLAN);
  record.set_submit_unix_ms(convert_to_unix_ms(context_.get_now()));
  record.set_deadline_unix_ms(submission.request.deadline_unix_ms());
  // A job whose log was lost finds its runs again, but none finds those of a released job.
  record.set_run_set_id(partition::IdentityHash()
                            .add_bytes(submission.request.output_url())
                            .add_bytes(serialize_fields(submission.request, FieldEffect::kRuns))
                            .add_bytes(previous == nullptr ? "" : previous->job_id())
                            .get_hash());
  proto::set_pinned_inputs(record, *std::move(submission.inputs));
  *record.mutable_provenance() = std::move(submission.provenance);
  const proto::JobRecord& job = registry_.create_job(std::move(record));
  context_.record_event(
      job, LifecycleEvent::kSubmitted,
      fmt::format("input_files={} input_bytes={} output={}", proto::PinnedInputs(job).get_count(),
                  job.input_bytes(), submission.request.output_url()));
  return &job;
}

void JobAdmission::update_late_files(const proto::JobRecord& job, const proto::JobRecord& pinned,
                                     const Submission& submission) {
  const std::vector<proto::InputFile>* const files = get_listed_files(submission);
  // The commit's own listing, which goes into the manifest, may be the more recent one.
  const bool is_committing = proto::is_unfinished(job.state()) && job.commit_decided();
  if (files == nullptr || !submission.is_listing_complete || is_committing) return;
  proto::LogRecord record;
  proto::LateFiles& update = *record.mutable_late_files();
  for (std::string& url : list_late_urls(pinned, submission)) update.add_late_files(std::move(url));
  if (compare_input(pinned, submission).empty()) {
    update.set_input_warning(submission.input_warning);
  } else {
    update.set_input_warning(job.input_warning());
    *update.mutable_changed_files() = job.changed_files();
  }
  if (pinned.state() == proto::SUCCEEDED) {
    keep_inherited_entries(pinned, submission.provenance.inherited_lists(), update);
  }
  if (update.input_warning() != job.input_warning() ||
      update.changed_files_size() != job.changed_files_size() ||
      !std::ranges::equal(update.late_files(), job.late_files())) {
    context_.update_job(job, std::move(record));
  }
}

}  // namespace rangesort::scheduler
