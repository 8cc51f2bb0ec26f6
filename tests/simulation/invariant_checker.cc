#include "invariant_checker.h"

#include <cstring>

#include "output/manifest.h"
#include "proto/job_error.h"
#include "proto/persistent_state.h"
#include "state_log/state_log_format.h"
#include "storage/url.h"

namespace rangesort::simulation {
namespace {

// Returns the largest record count of a range that "Balance" in docs/formats.md allows.
uint64_t get_balance_limit(uint64_t record_count, uint64_t range_count) {
  if (record_count >= 10'000 * range_count) return record_count * 11 / (10 * range_count);
  return std::min(record_count / range_count + 1000, 2 * record_count / range_count);
}

}  // namespace

InvariantChecker::InvariantChecker(storage::MemoryStorage& storage, const ModelInput& input,
                                   InputChecker& input_checker, DatasetChecker* dataset_checker)
    : storage_(storage),
      input_(input),
      input_checker_(input_checker),
      dataset_checker_(dataset_checker),
      observer_(&storage, kStateUrl) {
  storage.after_operation = [this](storage::MemoryStorage::Operation operation,
                                   const std::string& url) {
    if (operation >= storage::MemoryStorage::Operation::kWrite) handle_write(url);
    return Status();
  };
}

void InvariantChecker::check_condition(bool condition, std::string_view violation,
                                       std::string_view subject) {
  if (!condition && violation_.empty()) violation_ = fmt::format("{} {}", violation, subject);
}

void InvariantChecker::check_limit(bool condition, std::string_view violation,
                                   std::string_view subject) {
  if (!condition && limit_violation_.empty())
    limit_violation_ = fmt::format("{} {}", violation, subject);
}

std::string InvariantChecker::get_violation() const {
  const bool has_both = !violation_.empty() && !limit_violation_.empty();
  return violation_ + (has_both ? "; before that: " : "") + limit_violation_;
}

void InvariantChecker::handle_write(const std::string& url) {
  const Result<storage::FileInfo> file = storage_.get_file_info(url);
  if (const auto published = published_versions_.find(url);
      published != published_versions_.end()) {
    return check_condition(file.ok() && file->version == published->second,
                           "I2: a published file changed:", url);
  }
  if (!file.ok()) return;
  if (storage::get_base_name(url) == output::kManifestName) {
    check_manifest(std::string(storage::get_parent_url(url)), *storage_.read_file(url, UINT32_MAX));
  } else if (dataset_checker_ != nullptr && url.find("/_dataset/") != std::string::npos) {
    published_versions_[url] = file->version;
    dataset_checker_->handle_metadata_file(url, *storage_.read_file(url, UINT32_MAX));
  } else if (url.ends_with(".segment")) {
    const proto::LogSegment segment =
        *state_log::decode_log_segment(*storage_.read_file(url, UINT32_MAX), url);
    if (segment_numbers_.insert(segment.number()).second) {
      record_counts_[segment.epoch_id()] += segment.records_size();
      for (const proto::LogRecord& record : segment.records()) {
        for (const proto::Split& split : record.plan_change().added_splits())
          logged_split_ids_.insert(split.id());
        for (const proto::Split& split : record.input_change().splits())
          logged_split_ids_.insert(split.id());
        if (record.has_seal()) logged_seals_.emplace(record.job_id(), record.seal().seal_hash());
      }
    }
  }
}

void InvariantChecker::check_manifest(const std::string& output_url, const std::string& content) {
  const output::Manifest manifest = output::parse_manifest(content).value();
  published_job_ids_.insert(manifest.job_id);
  const auto read_listed_file = [&](std::string_view path) {
    const std::string url = storage::join_url(output_url, path);
    const Result<storage::FileInfo> file = storage_.get_file_info(url);
    check_condition(file.ok(), "I1: the manifest lists an absent file:", url);
    if (file.ok()) published_versions_[url] = file->version;
    return storage_.read_file(url, UINT32_MAX).value_or("");
  };
  read_listed_file(output::kManifestName);
  const output::InputList inputs =
      output::parse_input_list(read_listed_file(manifest.input_list_path))
          .value_or(output::InputList());
  for (const output::ChecksumFile& file : manifest.checksum_files) read_listed_file(file.path);
  if (dataset_checker_ == nullptr) input_checker_.check_manifest(manifest, inputs);
  std::vector<Record> expected_output;
  for (const proto::InputFile& file : inputs.files) {
    const FileContent& content = input_.get_content(file.version());
    check_condition(
        !content.is_truncated && file.size_bytes() == content.records.size() * kRecordSize &&
            file.digest().checksum() == compute_checksum(content.records),
        "I1: a recorded file is truncated, or has another size or checksum:", file.url());
    expected_output.insert(expected_output.end(), content.records.begin(), content.records.end());
  }
  sort_stably(expected_output);
  std::vector<Record> output;
  for (const output::ManifestRange& range : manifest.ranges) {
    const std::string records = read_listed_file(range.path);
    check_condition(!manifest.is_compressed() || range.size_bytes == records.size(),
                    "I1: the manifest lacks the stored size:", range.path);
    const size_t count = records.size() / sizeof(Record);
    std::ranges::copy(decode_records(records), std::back_inserter(output));
    check_condition(
        count > 0 && count <= get_balance_limit(expected_output.size(), manifest.ranges.size()),
        "a range is empty or above the balance limit:", range.path);
  }
  check_condition(output == expected_output,
                  "I1: the output is not the stable sort of the input:", output_url);
  if (dataset_checker_ != nullptr) dataset_checker_->handle_manifest(manifest, std::move(output));
  check_condition(!cancelled_job_ids_.contains(manifest.job_id),
                  "I4: published after cancellation:", manifest.job_id);
  const proto::JobRecord* job = find_logged_job(manifest.job_id);
  if (job == nullptr) lost_publisher_ids_.insert(manifest.job_id);
  if (has_state_rollback_) return;
  check_condition(job != nullptr && job->commit_decided(),
                  "I4: published without a commit record:", manifest.job_id);
}

void InvariantChecker::check_record(const proto::LogRecord& record,
                                    const proto::PersistentState& state) {
  const proto::JobRecord* job = proto::find_job(state, record.job_id());
  if (record.has_accepted_range()) {
    check_condition(!job->accepted_files().contains(record.accepted_range().range_index()),
                    "I3: a second attempt was accepted:", record.accepted_range().file().url());
  }
  for (const uint32_t index : record.revocation().range_indexes()) {
    const proto::RangeFile& file = job->accepted_files().at(index);
    const Result<storage::FileInfo> current = storage_.get_file_info(file.url());
    check_condition(!current.ok() || current->version != file.version(),
                    "I6: an intact file was revoked:", file.url());
  }
}

void InvariantChecker::check_assignment(const proto::Task& task,
                                        const proto::PersistentState& state) {
  check_condition(!task.has_map() || logged_split_ids_.contains(task.map().split_id()),
                  "a map was assigned before its split was durable:", task.attempt().attempt_id());
  const proto::Attempt& attempt = task.attempt();
  const proto::JobRecord& job = *proto::find_job(state, attempt.job_id());
  const auto outranks_job = [&](const proto::JobRecord& other) {
    return other.state() == proto::QUEUED && other.request().priority() > job.request().priority();
  };
  check_condition(job.phase() == proto::COMMIT || std::ranges::none_of(state.jobs(), outranks_job),
                  "a job with a higher priority waited for task", attempt.attempt_id());
  if (!task.has_reduce()) return;
  check_condition(!job.accepted_files().contains(attempt.index()),
                  "I6: an accepted range was assigned again:", attempt.attempt_id());
  check_condition(proto::is_sealed(job) && logged_seals_.contains({job.job_id(), job.seal_hash()}),
                  "a reduce was assigned before its seal was durable:", attempt.attempt_id());
}

void InvariantChecker::check_deletion(const proto::RunDeletion& deletion) {
  if (has_state_rollback_ || deletion.run_names().empty()) return;
  find_logged_job("");
  for (const proto::JobRecord& job : observer_.get_state().jobs()) {
    for (const auto& [split_id, split] : job.mapped_splits()) {
      for (const proto::RunSummary& run : split.runs()) {
        check_condition(std::ranges::count(deletion.run_names(), run.name()) == 0,
                        "I6: a run was deleted although the log names it:", job.job_id());
      }
    }
  }
}

void InvariantChecker::check_durable_sequence(const std::string& epoch_id, uint64_t sequence) {
  check_condition(sequence <= record_counts_[epoch_id],
                  "I4: a fenced coordinator's append was confirmed:", epoch_id);
}

void InvariantChecker::check_reported_status(const proto::JobStatus& status) {
  const std::string& job_id = status.job_id();
  check_condition(status.state() != proto::SUCCEEDED || published_job_ids_.contains(job_id),
                  "I4: success was reported without a manifest:", job_id);
  if (dataset_checker_ != nullptr && status.state() == proto::SUCCEEDED) {
    dataset_checker_->check_success(job_id);
  }
  if (status.state() == proto::CANCELLED) cancelled_job_ids_.insert(job_id);
  if (has_state_rollback_) return;
  check_condition(status.state() != proto::CANCELLED || !published_job_ids_.contains(job_id),
                  "I4: a published job was cancelled:", job_id);
  const proto::JobRecord* job = find_logged_job(job_id);
  const bool is_final = status.state() == proto::SUCCEEDED || status.state() == proto::CANCELLED;
  check_condition(job != nullptr && (!is_final || job->state() == status.state()),
                  "I4: a client was told a state that is not in the log:", job_id);
}

std::string InvariantChecker::find_unlisted_file() const {
  for (const auto& [url, file] : storage_.get_files()) {
    if (!url.starts_with(kStateUrl) && !url.starts_with(kInputUrl) &&
        !published_versions_.contains(url) && !exempt_urls_.contains(url)) {
      return url;
    }
  }
  return {};
}

const proto::JobRecord* InvariantChecker::find_logged_job(const std::string& job_id) {
  const Status status = observer_.read_new_segments().status();
  check_condition(status.ok(), "the state log is unreadable:", get_message(status));
  return proto::find_job(observer_.get_state(), job_id);
}

bool InvariantChecker::has_failed_on_unlogged_manifest(const proto::JobStatus& status) {
  if (!has_state_rollback_ || !proto::has_code(status.error(), proto::ErrorCode::kOutputExists)) {
    return false;
  }
  const std::string& output_url = status.error().path();
  const Result<output::Manifest> manifest = output::read_manifest(storage_, output_url);
  if (!manifest.ok()) return false;
  if (manifest->job_id != status.job_id()) return lost_publisher_ids_.contains(manifest->job_id);
  const proto::JobRecord* const publisher = find_logged_job(manifest->job_id);
  if (publisher == nullptr || !publisher->has_commit_decided()) return false;
  uint64_t accepted_checksum = 0;
  for (const auto& [index, file] : publisher->accepted_files())
    accepted_checksum += file.checksum();
  return accepted_checksum != manifest->checksum;
}

void InvariantChecker::handle_state_rollback() {
  has_state_rollback_ = true;
  cancelled_job_ids_.clear();
  segment_numbers_.clear();
  observer_ = state_log::StateLog(&storage_, kStateUrl);  // It restarts with the coordinators.
}

}  // namespace rangesort::simulation
