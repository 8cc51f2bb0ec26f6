#include "invariant_checker.h"

#include <cstring>

#include "output/input_list.h"
#include "output/manifest.h"
#include "proto/persistent_state.h"
#include "state_log/state_log_format.h"
#include "storage/url.h"

namespace rangesort::simulation {
namespace {

// Returns the largest record count of a range that docs/skew.md allows.
uint64_t get_balance_limit(uint64_t record_count, uint64_t range_count) {
  if (record_count >= 10'000 * range_count) return record_count * 11 / (10 * range_count);
  return std::min(record_count / range_count + 1000, 2 * record_count / range_count);
}

}  // namespace

InvariantChecker::InvariantChecker(storage::MemoryStorage& storage, const ModelInput& input)
    : storage_(storage), input_(input), observer_(&storage, kStateUrl) {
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
  } else if (url.ends_with(".segment")) {
    const proto::LogSegment segment =
        *state_log::decode_log_segment(*storage_.read_file(url, UINT32_MAX), url);
    if (segment_numbers_.insert(segment.number()).second) {
      record_counts_[segment.epoch_id()] += segment.records_size();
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
  std::vector<Record> output;
  for (const output::ManifestRange& range : manifest.ranges) {
    const std::string records = read_listed_file(range.path);
    check_condition(!manifest.is_compressed() || range.size_bytes == records.size(),
                    "I1: the manifest lacks the stored size:", range.path);
    const size_t start = output.size();
    const size_t count = records.size() / sizeof(Record);
    output.resize(start + count);
    records.copy(reinterpret_cast<char*>(output.data() + start), records.size());
    check_condition(
        count > 0 && count <= get_balance_limit(input_.get_record_count(), manifest.ranges.size()),
        "a range is empty or above the balance limit:", range.path);
  }
  check_condition(output.size() == input_.get_record_count() &&
                      output == input_.compute_expected_output(inputs.files),
                  "I1: the output is not the stable sort of the input:", output_url);
  if (has_state_rollback_) return;
  const proto::JobRecord* job = find_logged_job(manifest.job_id);
  check_condition(
      job != nullptr && job->commit_decided() && !cancelled_job_ids_.contains(manifest.job_id),
      "I4: published without a commit record, or after cancellation:", manifest.job_id);
}

void InvariantChecker::check_record(const proto::LogRecord& record,
                                    const proto::PersistentState& state) {
  for (const auto& [index, file] : record.job().accepted_files()) {
    check_condition(
        !proto::find_job(state, record.job().job_id())->accepted_files().contains(index),
        "I3: a second attempt was accepted:", file.url());
  }
  for (const uint32_t index : record.revoked_range_indexes()) {
    const std::string& job_id = record.job().job_id();
    const proto::RangeFile& file = proto::find_job(state, job_id)->accepted_files().at(index);
    const Result<storage::FileInfo> current = storage_.get_file_info(file.url());
    check_condition(!current.ok() || current->version != file.version(),
                    "I6: an intact file was revoked:", file.url());
  }
}

void InvariantChecker::check_assignment(const proto::Task& task,
                                        const proto::PersistentState& state) {
  const proto::Attempt& attempt = task.attempt();
  check_condition(
      !task.has_reduce() ||
          !proto::find_job(state, attempt.job_id())->accepted_files().contains(attempt.index()),
      "I6: an accepted range was assigned again:", attempt.attempt_id());
  if (has_state_rollback_ || !(task.has_map() || task.has_reduce())) return;
  const proto::JobRecord* job = find_logged_job(attempt.job_id());
  check_condition(
      job != nullptr && proto::get_phase(*job) >= (task.has_map() ? proto::MAP : proto::REDUCE),
      "a task was assigned before its cuts were durable:", attempt.attempt_id());
}

void InvariantChecker::check_durable_sequence(const std::string& epoch_id, uint64_t sequence) {
  check_condition(sequence <= record_counts_[epoch_id],
                  "I4: a fenced coordinator's append was confirmed:", epoch_id);
}

void InvariantChecker::check_reported_status(const proto::JobStatus& status) {
  const std::string& job_id = status.job_id();
  check_condition(status.state() != proto::SUCCEEDED || published_job_ids_.contains(job_id),
                  "I4: success was reported without a manifest:", job_id);
  if (has_state_rollback_) return;
  if (status.state() == proto::CANCELLED) {
    cancelled_job_ids_.insert(job_id);
    check_condition(!published_job_ids_.contains(job_id),
                    "I4: a published job was cancelled:", job_id);
  }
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

void InvariantChecker::handle_state_rollback() {
  has_state_rollback_ = true;
  segment_numbers_.clear();
}

}  // namespace rangesort::simulation
