#include "input_checker.h"

#include <absl/strings/match.h>

#include "model_worker.h"
#include "proto/input_file.h"
#include "proto/job_error.h"
#include "proto/persistent_state.h"
#include "proto/pinned_inputs.h"
#include "storage/url.h"

namespace rangesort::simulation {
namespace {

using Versions = ModelInput::Versions;

// The documented limit. It is not taken from the scheduler, so that a change there is noticed.
constexpr uint64_t kMaxInputChangeCount = 8;
// Exceeds a write to the log and a message.
constexpr int64_t kDeletionDelayMs = 500;

std::set<std::string> list_omitted_urls(const proto::Provenance& provenance) {
  std::set<std::string> urls;
  for (const proto::SkippedFile& file : provenance.skipped_files()) urls.insert(file.url());
  for (const proto::BadFile& file : provenance.bad_files()) urls.insert(file.url());
  return urls;
}

// Returns the names and sizes of the files from `first_url` to `last_url`.
std::map<std::string, uint64_t> list_sizes(const std::vector<proto::InputFile>& files,
                                           const std::string& first_url,
                                           const std::string& last_url) {
  std::map<std::string, uint64_t> sizes;
  for (const proto::InputFile& file : files) {
    if (file.url() >= first_url && file.url() <= last_url)
      sizes[file.url()] = proto::get_stored_bytes(file);
  }
  return sizes;
}

}  // namespace

bool InputChecker::has_had_state(absl::FunctionRef<bool(const Versions&)> predicate,
                                 size_t first_index) const {
  return std::ranges::any_of(std::span(world_.input.get_history()).subspan(first_index), predicate);
}

bool InputChecker::has_been_absent(const std::string& url) const {
  return has_had_state([&](const Versions& files) { return !files.contains(url); });
}

bool InputChecker::has_been_bad(const std::string& url, const std::string& message) const {
  return absl::StrContains(message, kInjectedFailure) || has_had_state([&](const Versions& files) {
           return files.contains(url) && world_.input.get_content(files.at(url)).is_truncated;
         });
}

// Whether the name was ever absent while no other file had one of its earlier versions. A job does
// not see the files that `options` exclude.
bool InputChecker::has_lost_content(const std::string& url,
                                    const proto::InputOptions& options) const {
  std::set<std::string> versions;
  return has_had_state([&](const Versions& files) {
    if (files.contains(url)) versions.insert(files.at(url));
    const auto is_present = [&](const std::string& version) {
      return !world_.input.get_content(version).is_truncated &&
             std::ranges::any_of(files, [&](const Versions::value_type& file) {
               return file.second == version &&
                      std::ranges::count(options.exclude_patterns(),
                                         storage::get_base_name(file.first)) == 0;
             });
    };
    return !files.contains(url) && !std::ranges::all_of(versions, is_present);
  });
}

void InputChecker::handle_commit_started(const std::string& job_id) {
  commit_indexes_.emplace(job_id, world_.input.get_history().size() - 1);
}

void InputChecker::check_manifest(const output::Manifest& manifest,
                                  const output::InputList& inputs) {
  InvariantChecker& checker = world_.checker;
  checker.check_condition(std::ranges::adjacent_find(inputs.files, std::greater_equal(),
                                                     &proto::InputFile::url) == inputs.files.end(),
                          "I1: the recorded files are not in input order:", manifest.job_id);
  Versions recorded_versions;
  for (const proto::InputFile& file : inputs.files) recorded_versions[file.url()] = file.version();
  const auto is_recorded = [&](const Versions::value_type& file) {
    const auto recorded = recorded_versions.find(file.first);
    if (recorded == recorded_versions.end()) return false;
    const FileContent& content = world_.input.get_content(file.second);
    return !content.is_truncated &&
           content.records == world_.input.get_content(recorded->second).records;
  };
  checker.check_condition(has_had_state([&](const Versions& files) {
                            return std::ranges::count_if(files, is_recorded) ==
                                   std::ssize(recorded_versions);
                          }),
                          "I5: the recorded files never existed together:", manifest.job_id);

  std::set<std::string> omitted_urls =
      list_omitted_urls(inputs.provenance.value_or(proto::Provenance()));
  omitted_urls.insert(manifest.late_files.begin(), manifest.late_files.end());
  for (const output::OmittedFile& file : manifest.omitted_files) {
    omitted_urls.insert(file.url);
    checker.check_condition(has_been_bad(file.url, file.message),
                            "I1: a good file was omitted:", file.url);
  }
  checker.check_condition(manifest.omitted_files.size() <= inputs.options.max_bad_file_count(),
                          "I1: more files were omitted than --max-bad-files:", manifest.job_id);
  for (const std::string& url : manifest.removed_sources) {
    checker.check_condition(has_been_absent(url), "a removed source never was absent:", url);
  }
  check_duplicates(inputs);
  // Without a listing at the commit, only the files of an earlier listing are known.
  const bool knows_late_files =
      !absl::StrContains(manifest.input_warning, "late files are unknown");
  const auto is_reported = [&](const Versions::value_type& file) {
    // The output holds a renamed file under its earlier name.
    if (!recorded_versions.contains(file.first)) {
      return omitted_urls.contains(file.first) ||
             std::ranges::count(recorded_versions, file.second, &Versions::value_type::second) > 0;
    }
    return !knows_late_files || is_recorded(file) ||
           std::ranges::count(manifest.changed_files, file.first) > 0;
  };
  checker.check_condition(
      has_had_state([&](const Versions& files) { return std::ranges::all_of(files, is_reported); },
                    knows_late_files ? commit_indexes_[manifest.job_id] : 0),
      "I1: a file is neither in the output nor reported:", manifest.job_id);
}

void InputChecker::check_duplicates(const output::InputList& inputs) {
  const auto compute_file_checksum = [&](const std::string& version) {
    return compute_checksum(world_.input.get_content(version).records);
  };
  std::set<uint64_t> checksums;
  for (const proto::InputFile& file : inputs.files) {
    world_.checker.check_condition(
        file.size_bytes() == 0 || checksums.insert(compute_file_checksum(file.version())).second,
        "I1: the output holds a file twice:", file.url());
  }
  const proto::Provenance provenance = inputs.provenance.value_or(proto::Provenance());
  for (const proto::SkippedFile& file : provenance.skipped_files()) {
    const auto is_held = [&](const Versions& files) {
      return files.contains(file.url()) &&
             checksums.contains(compute_file_checksum(files.at(file.url())));
    };
    world_.checker.check_condition(
        file.reason() != proto::SkippedFile::DUPLICATE || has_had_state(is_held),
        "I1: the output lacks the records of a skipped duplicate:", file.url());
  }
}

void InputChecker::check_record(const proto::LogRecord& record,
                                const proto::PersistentState& state) {
  const proto::JobRecord* job = proto::find_job(state, record.job_id());
  if (job == nullptr) return;
  if (record.has_input_change()) check_input_change(record.input_change(), *job);
  world_.checker.check_condition(
      !record.has_release() || job->events().rbegin()->type() == "job_expired",
      "I6: a job was replaced, and its runs deleted:", job->job_id());
  world_.checker.check_condition(!record.has_seal() || !job->request().prepare(),
                                 "a job with --prepare was sealed:", job->job_id());
  // A worker that is away when a run is dropped keeps it until it lists its runs again.
  if (!world_.has_only_input_changes) return;
  if (record.state_change().state() == proto::SUCCEEDED) check_dropped_runs(*job);
  if (record.state_change().state() != proto::PREPARED) return;
  world_.loop.schedule_action(kDeletionDelayMs, [this, job_id = job->job_id(),
                                                 end_ms = record.state_change().end_unix_ms()] {
    const proto::JobRecord* logged = world_.checker.find_logged_job(job_id);
    if (logged->end_unix_ms() == end_ms && !logged->released()) check_dropped_runs(*logged);
  });
}

void InputChecker::check_input_change(const proto::InputChange& change,
                                      const proto::JobRecord& job) {
  proto::JobRecord changed_job;
  *changed_job.mutable_packed_inputs() = change.input().packed_inputs();
  const std::vector<proto::InputFile> files = proto::PinnedInputs(changed_job).copy_files();
  const std::vector<proto::InputFile> old_files = proto::PinnedInputs(job).copy_files();
  const std::set<std::string> omitted_urls = list_omitted_urls(change.input().provenance());
  for (const proto::InputFile& file : old_files) {
    world_.checker.check_condition(
        world_.shape.has_dataset ||
            std::ranges::count(files, file.url(), &proto::InputFile::url) > 0 ||
            omitted_urls.contains(file.url()) || has_been_absent(file.url()),
        "I1: a file was dropped without a report:", file.url());
  }
  for (const proto::Split& split : job.splits()) {
    if (std::ranges::count(change.splits(), split.id(), &proto::Split::id) > 0) continue;
    const std::string& first_url = old_files[split.first_file_index()].url();
    const std::string& last_url =
        old_files[split.first_file_index() + split.file_count() - 1].url();
    const bool is_halved =
        world_.event_counts.contains("small_scratch") && !job.mapped_splits().contains(split.id());
    // A rebuild reads its files in another order than that of their URLs.
    world_.checker.check_condition(
        world_.shape.has_dataset || is_halved ||
            list_sizes(files, first_url, last_url) != list_sizes(old_files, first_url, last_url),
        "I6: the runs of unchanged files were dropped:", first_url);
    world_.waste.record_dropped_split(job.job_id(), split.id());
  }
}

void InputChecker::check_dropped_runs(const proto::JobRecord& job) {
  for (const auto& worker : world_.workers) {
    const auto runs = worker->get_disk().runs.find(job.run_set_id());
    if (runs == worker->get_disk().runs.end()) continue;
    for (const auto& [name, run] : runs->second) {
      const uint64_t split_id = run->description.split_id();
      // A prepared job may have provisional runs.
      const bool is_used =
          std::ranges::count(job.splits(), split_id, &proto::Split::id) > 0 &&
          (!proto::is_sealed(job) || std::ranges::count(job.mapped_splits().at(split_id).runs(),
                                                        name, &proto::RunSummary::name) > 0);
      world_.checker.check_condition(
          is_used || world_.loop.get_time() - run->time_ms < kDeletionDelayMs,
          "a dropped run stayed in the scratch of worker", worker->get_disk().worker_id);
    }
  }
}

bool InputChecker::explains_error(const proto::JobError& error,
                                  const proto::InputOptions& options) const {
  const std::string& message = error.message();
  if (!error.bad_files().empty()) {
    return std::ranges::all_of(error.bad_files(), [&](const proto::BadFile& file) {
      return has_been_bad(file.url(), file.message());
    });
  }
  if (proto::has_code(error, proto::ErrorCode::kInputUnreadable)) return explains_refusal(message);
  if (proto::has_code(error, proto::ErrorCode::kInputDuplicate))
    return world_.event_counts.contains("copy_file");
  if (!proto::has_code(error, proto::ErrorCode::kInputChanged)) return false;
  if (absl::StrContains(message, "was removed before it was read"))
    return has_lost_content(error.path(), options);
  if (absl::StrContains(message, ", and now: ")) return explains_refusal(message);
  // An injected failure may claim a change too.
  return world_.input.get_history().size() - 1 + world_.event_counts["input_modified_in_place"] +
             world_.event_counts["change_claimed"] >
         kMaxInputChangeCount;
}

bool InputChecker::explains_refusal(const std::string& message) const {
  return absl::StrContains(message, kInjectedDenial) || has_had_state([&](const Versions& files) {
           return std::ranges::any_of(files, [&](const Versions::value_type& file) {
             return world_.input.get_content(file.second).is_truncated &&
                    absl::StrContains(message, file.first);
           });
         });
}

}  // namespace rangesort::simulation
