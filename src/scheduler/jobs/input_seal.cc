#include "scheduler/jobs/input_seal.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/refusal_list.h"
#include "base/refusal_reason.h"
#include "partition/mapped_input.h"
#include "proto/input_file.h"
#include "proto/job_error.h"
#include "proto/late_files.h"
#include "provenance/source_matching.h"
#include "scheduler/jobs/text_checks.h"
#include "storage/outage_detector.h"

namespace rangesort::scheduler {
namespace {

using proto::ErrorCode;

bool is_range_file(const proto::InputFile& file) {
  return !file.sorted_output_url().empty() || file.checksum() != 0;
}

bool are_all_listed(const proto::JobRecord& job, std::span<const std::string> urls) {
  const std::set<std::string_view> listed_urls(urls.begin(), urls.end());
  const proto::PinnedInputs inputs(job);
  return std::ranges::all_of(inputs.get_files(), [&](const proto::InputFile& file) {
    return listed_urls.contains(file.url());
  });
}

// A continued job leaves new files out only to keep its ranges. Whether a file of equal size has
// changed, and costs it those, is known only after the maps.
bool should_add_late_files(const proto::JobRecord& job, const input::InputListing& listing) {
  return job.input_change_count() == 0 && !job.ranges().empty() && listing.refusal.ok() &&
         partition::rank_runs(job).seal_hash != job.seal_hash() &&
         !proto::find_late_urls(job, listing.files).empty();
}

// No header was readable at the submission, so the maps have refused each file that has one.
bool should_take_columns(const proto::JobRecord& job, const input::InputListing& listing) {
  return job.request().text_format().column_count() == 0 &&
         listing.format.text_format().column_count() > 0 && listing.refusal.ok();
}

proto::JobError create_change_error(const Status& change, std::string_view remark = {}) {
  return proto::create_job_error(ErrorCode::kInputChanged,
                                 fmt::format("input changed: {}{}", get_message(change), remark),
                                 get_attached_path(change));
}

// JobRegistry cancels a job with this error, so that it raises no alert.
proto::JobError create_all_sorted_error(const Status& cause) {
  proto::JobError error = proto::convert_to_job_error(ErrorCode::kInputDuplicate, cause);
  error.set_reason(kReasonAllSorted);
  return error;
}

proto::JobError create_listing_error(const Status& cause) {
  if (get_attached_reason(cause) == kReasonTransactionAborted)
    return proto::convert_output_error(cause);
  return proto::create_job_error(
      ErrorCode::kInputUnreadable,
      "the input cannot be listed to confirm what was read: " + get_message(cause),
      get_attached_path(cause));
}

proto::JobError create_bad_file_error(const std::vector<proto::BadFile>& bad_files) {
  proto::JobError error = proto::create_job_error(ErrorCode::kInputMalformed,
                                                  bad_files[0].message(), bad_files[0].url());
  error.set_code(bad_files[0].code());
  error.mutable_bad_files()->Add(bad_files.begin(), bad_files.end());
  if (bad_files.size() == 1) return error;
  const size_t shown_count = std::min(bad_files.size(), RefusalList::kMaxShownCount);
  std::vector<std::string_view> other_urls;
  for (size_t index = 1; index < shown_count; ++index) other_urls.push_back(bad_files[index].url());
  error.set_message(fmt::format("bad_file_count={}, first: {}; also {}{}", bad_files.size(),
                                bad_files[0].message(), fmt::join(other_urls, ", "),
                                shown_count < bad_files.size() ? " and others" : ""));
  return error;
}

// Returns the checksums of those of `files` that the job has not had with this name and content.
std::multiset<uint64_t> list_new_checksums(std::span<const proto::SourceFile> files,
                                           const proto::Provenance& provenance) {
  std::set<std::pair<std::string_view, uint64_t>> known_files;
  for (const proto::SourceFile& file : provenance.dropped_sources()) {
    known_files.emplace(file.url(), file.digest().checksum());
  }
  std::multiset<uint64_t> checksums;
  for (const proto::SourceFile& file : files) {
    const uint64_t checksum = file.digest().checksum();
    if (!known_files.contains({file.url(), checksum})) checksums.insert(checksum);
  }
  return checksums;
}

// Drops the removed sources that were only renamed, or renamed and appended to. If copies count,
// each of them needs a new name of its own.
void drop_renamed_sources(std::vector<proto::SourceFile> candidates, bool counts_copies,
                          proto::Provenance& provenance) {
  if (provenance.removed_sources().empty()) return;
  std::multiset<uint64_t> new_checksums;
  if (counts_copies) new_checksums = list_new_checksums(candidates, provenance);
  const size_t present_count = candidates.size();
  std::ranges::move(*provenance.mutable_removed_sources(), std::back_inserter(candidates));
  provenance.clear_removed_sources();
  std::vector<provenance::Source> sources;
  sources.reserve(candidates.size());
  for (const proto::SourceFile& file : candidates) {
    sources.push_back({.file = &file, .group_index = sources.size() < present_count ? 0U : 1U});
  }
  const std::vector<provenance::SourceMatch> matches = provenance::match_sources(sources);
  for (size_t index = present_count; index < candidates.size(); ++index) {
    const proto::SourceFile& removed = candidates[index];
    const proto::SourceFile& match = candidates[matches[index].earlier_index];
    const bool has_grown =
        matches[index].relation == provenance::Relation::kOverlapping &&
        match.size_bytes() > removed.size_bytes() &&
        match.digest().first_record_checksum() == removed.digest().first_record_checksum();
    const bool is_renamed =
        matches[index].relation == provenance::Relation::kEqual &&
        (!counts_copies || !new_checksums.extract(removed.digest().checksum()).empty());
    if (!is_renamed && !has_grown) *provenance.add_removed_sources() = removed;
  }
}

}  // namespace

void InputSeal::advance() {
  if (!maps_.has_read_all_splits() || is_confirmed()) return;
  if (job_.job.request().prepare()) {
    // A file that has changed is left to the next submission.
    if (maps_.is_awaiting_runs() || maps_.get_tasks().get_required_count() > 0) return;
    const std::vector<proto::BadFile> bad_files = list_bad_files();
    is_prepared_ = bad_files.empty();
    if (!is_prepared_) handle_bad_files(bad_files);
    return;
  }
  input_.reset();
  is_accepted_ = false;
  if (const auto duplicate_urls = std::exchange(deferred_duplicate_urls_, std::nullopt)) {
    job_.context.record_long_step(job_.job);
    if (std::exchange(listed_map_state_, std::nullopt) == get_map_state()) {
      return confirm_input(*duplicate_urls);
    }
  }
  if (!listed_map_state_) listed_map_state_ = get_map_state();
  std::optional<OutputResult> result =
      job_.context.poll_output_operation(job_.job, OutputOperation::Kind::kListInput);
  if (!result) return;
  job_.context.record_long_step(job_.job);
  // Only a later listing can explain a later failure, or find the duplicates of later content.
  if (std::exchange(listed_map_state_, std::nullopt) != get_map_state()) return advance();
  if (result->status.ok()) return handle_listing(*std::move(result));
  job_.error = create_listing_error(result->status);
}

std::pair<size_t, uint64_t> InputSeal::get_map_state() const {
  const size_t failure_count = maps_.get_input_failures().size();
  return {failure_count, failure_count == 0 ? partition::rank_runs(job_.job).seal_hash : 0};
}

std::vector<proto::BadFile> InputSeal::list_bad_files() const {
  // Every split after a short line fails too, and only the first has the offset of that line.
  std::multimap<uint64_t, const proto::TaskFailure*> failures_by_offset;
  for (const auto& [index, failure] : maps_.get_input_failures()) {
    failures_by_offset.emplace(maps_.get_split(index).offset_bytes(), &failure);
  }
  std::map<std::string_view, const proto::BadFile*> files_by_url;
  for (const auto& [offset_bytes, failure] : failures_by_offset) {
    for (const proto::BadFile& file : failure->bad_files()) files_by_url.emplace(file.url(), &file);
  }
  std::vector<proto::BadFile> files;
  files.reserve(files_by_url.size());
  for (const auto& [url, file] : files_by_url) files.push_back(*file);
  return files;
}

void InputSeal::handle_listing(OutputResult result) {
  input::InputListing& listing = result.listing;
  const proto::JobRecord& job = job_.job;
  // Some file systems give other inode numbers in each listing, so those cost one comparison.
  const InputDifference difference(job, listing.files,
                                   job.input_change_count() > 0
                                       ? InputDifference::Inodes::kIgnored
                                       : InputDifference::Inodes::kCompared);
  if (!difference.is_empty()) return follow_listing(std::move(listing), difference);
  if (maps_.get_input_failures().empty() ? should_add_late_files(job, listing)
                                         : should_take_columns(job, listing)) {
    job_.needs_restart = true;
    return take_listing(std::move(listing));
  }
  listing = {};  // Lowers the peak memory of confirm_input.
  if (maps_.get_input_failures().empty()) {
    if (!job_.context.is_deferring_steps()) return confirm_input(result.duplicate_urls);
    listed_map_state_ = get_map_state();
    deferred_duplicate_urls_ = std::move(result.duplicate_urls);
    return;
  }
  if (const std::vector<proto::BadFile> bad_files = list_bad_files(); !bad_files.empty()) {
    return handle_bad_files(bad_files);
  }
  // A worker has seen another version than the listing, as through a stale cache.
  if (job_.try_change_input(
          proto::convert_to_job_error(maps_.get_input_failures().begin()->second, ""))) {
    update_versions(job_.context, job, difference, job.input_change_count() + 1);
  }
}

void InputSeal::follow_listing(input::InputListing listing, const InputDifference& difference) {
  const proto::JobRecord& job = job_.job;
  const Status change = difference.describe_first(job, listing.provenance);
  const bool keeps_files = can_keep_files(job, difference, listing.provenance);
  if (!listing.is_complete && !difference.missing_indexes.empty()) {
    job_.error = create_listing_error(listing.refusal);
  } else if (get_attached_reason(listing.refusal) == kReasonAllSorted &&
             are_all_listed(job, listing.sorted_urls)) {
    job_.error = create_all_sorted_error(listing.refusal);
  } else if (!keeps_files && !listing.refusal.ok()) {
    job_.error = create_change_error(change, ", and now: " + get_message(listing.refusal));
  } else if (const auto url = find_lost_file(job, difference, listing.files, listing.provenance)) {
    job_.error = create_change_error(make_path_error(
        StatusCode::kNotFound, *url, "path={} was removed before it was read", *url));
  } else if (!job_.try_change_input(create_change_error(change, ", and it keeps changing"))) {
    return;
  } else if (keeps_files) {
    listing = {};  // Lowers the peak memory.
    update_versions(job_.context, job, difference, job.input_change_count() + 1);
  } else {
    take_listing(std::move(listing));
  }
}

void InputSeal::take_listing(input::InputListing listing) {
  const proto::JobRecord& job = job_.job;
  const proto::TextFormat& format = listing.format.text_format();
  if (listing.format.has_text_format() &&
      format.SerializeAsString() != job.request().text_format().SerializeAsString()) {
    proto::JobRequest request = job.request();
    *request.mutable_text_format() = format;
    replace_request(job_.context, job, std::move(request), job.deadline_unix_ms(),
                    /*discards_plan=*/true);
  }
  replace_input(job_.context, job, std::move(listing.files), std::move(listing.provenance),
                listing.sorted_urls, job.input_change_count() + 1);
}

void InputSeal::handle_bad_files(const std::vector<proto::BadFile>& bad_files) {
  const proto::JobRecord& job = job_.job;
  std::map<std::string_view, const proto::BadFile*> files_by_url;
  for (const proto::BadFile& file : bad_files) files_by_url[file.url()] = &file;
  const proto::PinnedInputs inputs(job);
  // An output claims all sources of an earlier output, so it cannot lack one of its ranges.
  const bool has_bad_range = std::ranges::any_of(inputs.get_files(), [&](const auto& file) {
    return is_range_file(file) && files_by_url.contains(file.url());
  });
  std::vector<proto::BadFile> all_files = bad_files;
  std::ranges::copy(job.provenance().bad_files(), std::back_inserter(all_files));
  const bool may_be_outage = std::ranges::any_of(bad_files, &proto::BadFile::may_be_outage);
  const uint64_t max_count = job.request().input_options().max_bad_file_count();
  // The command after a preparation reads its omitted files again.
  const bool is_allowed =
      job.request().prepare() || (!may_be_outage && all_files.size() <= max_count);
  if (has_bad_range || !is_allowed) {
    job_.error = create_bad_file_error(all_files);
    if (may_be_outage && max_count > 0) {
      *job_.error->mutable_message() += fmt::format("; {}", storage::kOutageAdvice);
    }
    return;
  }
  omit_files(job_.context, job, [&](const proto::InputFile& file, proto::Provenance& provenance) {
    const auto bad_file = files_by_url.find(file.url());
    if (bad_file == files_by_url.end()) return false;
    // Without a version it is read again, since its checksum file may be the one that is corrected.
    (*provenance.add_bad_files() = *bad_file->second)
        .set_version(file.expected_hashes().empty() ? file.version() : "");
    return true;
  });
  job_.needs_restart = true;
}

void InputSeal::confirm_input(const Result<std::vector<std::string>>& duplicate_urls) {
  const proto::JobRecord& job = job_.job;
  const bool has_removed_sources = !job.provenance().removed_sources().empty();
  proto::InputPacker packer;
  std::vector<proto::SourceFile> sources;
  if (has_removed_sources) {
    sources.reserve(job.packed_inputs().file_count() + job.provenance().removed_sources_size());
  }
  std::optional<std::pair<uint32_t, proto::InputFile>> corrupt_file;
  std::optional<std::string> unread_url;
  std::set<uint32_t> unverified_indexes;
  proto::RecordCounts counts;
  uint64_t retracted_count = 0;
  partition::visit_mapped_files(job, [&](uint32_t index, proto::InputFile file) {
    if (!unread_url && !file.has_digest()) unread_url = file.url();
    if (!file.expected_hashes().empty() &&
        file.digest().verified_checksum() != file.digest().ordered_checksum()) {
      unverified_indexes.insert(index);
    }
    if (!corrupt_file && is_range_file(file) && file.digest().checksum() != file.checksum()) {
      corrupt_file.emplace(index, file);
    }
    counts.set_record_count(counts.record_count() + file.digest().record_count());
    retracted_count += file.sources().retracted_count();
    if (has_removed_sources) sources.push_back(proto::make_source_file(file));
    file.clear_digest();
    packer.add_file(std::move(file));
  });
  // The commit compares the output only with the maps' results.
  if (unread_url) {
    job_.error = proto::create_job_error(
        ErrorCode::kVerificationFailed,
        fmt::format("input={}: its maps have not read each of its records once", *unread_url),
        *unread_url);
    return;
  }
  // The maps of a divided file have other records than the read that confirmed its hashes.
  if (!unverified_indexes.empty()) return job_.reread_changed_files(unverified_indexes);
  if (corrupt_file) return handle_corrupt_range(corrupt_file->first, corrupt_file->second);
  if (const std::vector<proto::BadFile> files = find_files_above_limits(job); !files.empty()) {
    return handle_bad_files(files);
  }
  if (const std::vector<proto::BadFile> files = find_files_without_key(job); !files.empty()) {
    return handle_bad_files(files);
  }
  if (!check_duplicates(duplicate_urls)) return;
  proto::InputSet input = std::move(packer).finish_set();
  if (job_.format.has_rows()) {
    counts.set_record_count(counts.record_count() - retracted_count);
    for (const auto& [split_id, split] : job.mapped_splits()) {
      counts.set_rejected_count(counts.rejected_count() + split.rejected_count());
    }
    job_.error = check_text_input(job, counts);
    if (job_.error) return;
    *input.mutable_record_counts() = counts;
  } else if (retracted_count > 0) {
    input.mutable_record_counts()->set_record_count(
        input.size().input_bytes() / job_.format.get_unit_size() - retracted_count);
  }
  *input.mutable_provenance() = job.provenance();
  drop_renamed_sources(std::move(sources),
                       job.request().input_options().duplicate_files() == proto::DUPLICATES_KEEP,
                       *input.mutable_provenance());
  // The order in which they were found depends on the plan.
  auto& bad_files = *input.mutable_provenance()->mutable_bad_files();
  std::sort(bad_files.pointer_begin(), bad_files.pointer_end(),
            [](const auto* left, const auto* right) { return left->url() < right->url(); });
  input_ = std::move(input);
}

bool InputSeal::try_accept_input() {
  if (!is_confirmed() || !input_) return false;
  const proto::RecordCounts& counts = input_->record_counts();
  const uint64_t record_count = input_->has_record_counts()
                                    ? counts.record_count() + counts.rejected_count()
                                    : input_->size().input_bytes() / job_.format.get_unit_size();
  is_accepted_ = is_accepted_ || (try_claim_sources() && check_record_count(record_count));
  return is_accepted_;
}

bool InputSeal::try_claim_sources() {
  const proto::JobRecord& job = job_.job;
  if (!job.request().has_dataset()) return true;
  const auto result = job_.context.poll_output_operation(job, OutputOperation::Kind::kClaim);
  if (!result) return false;
  if (!result->status.ok()) {
    job_.error = proto::convert_output_error(result->status);
  } else if (result->has_nothing_to_publish) {
    job_.error = create_all_sorted_error(
        make_error(StatusCode::kAlreadyExists, "the input has no records that dataset={} lacks",
                   job.request().dataset().root_url()));
  } else if (!result->dropped_urls.empty()) {
    skip_files(result->dropped_urls, proto::SkippedFile::RECORDED);
  }
  return !job_.error && !job_.needs_restart;
}

bool InputSeal::check_record_count(uint64_t record_count) {
  const proto::JobRecord& job = job_.job;
  const auto message = proto::check_measured_count(job.request(), record_count);
  if (!message) return true;
  const auto& bad_files = job.provenance().bad_files();
  job_.error = record_count == 0 && !bad_files.empty()
                   ? create_bad_file_error({bad_files.begin(), bad_files.end()})
                   : proto::create_job_error(ErrorCode::kRecordCountMismatch, *message,
                                             job.request().input_urls(0));
  return false;
}

void InputSeal::handle_corrupt_range(uint32_t file_index, const proto::InputFile& file) {
  job_.error = proto::create_job_error(
      ErrorCode::kInputCorrupt,
      fmt::format("input={}: checksum={:016x} differs from the manifest's checksum={:016x}",
                  file.url(), file.digest().checksum(), file.checksum()),
      file.sorted_output_url().empty() ? file.url() : file.sorted_output_url());
  // The damage may have occurred in transit.
  reread_files(job_.context, job_.job, {file_index});
}

bool InputSeal::check_duplicates(const Result<std::vector<std::string>>& duplicate_urls) {
  if (!duplicate_urls.ok()) {
    job_.error = proto::convert_to_job_error(ErrorCode::kInputDuplicate, duplicate_urls.status());
    return false;
  }
  if (duplicate_urls->empty()) return true;
  skip_files(*duplicate_urls, proto::SkippedFile::DUPLICATE);
  return false;
}

void InputSeal::skip_files(const std::vector<std::string>& urls,
                           proto::SkippedFile::Reason reason) {
  const std::set<std::string_view> skipped_urls(urls.begin(), urls.end());
  job_.context.record_event(
      job_.job, reason == proto::SkippedFile::DUPLICATE ? "duplicates_skipped" : "sources_dropped",
      fmt::format("file_count={}, first path={}", skipped_urls.size(), *skipped_urls.begin()));
  omit_files(job_.context, job_.job,
             [&](const proto::InputFile& file, proto::Provenance& provenance) {
               if (!skipped_urls.contains(file.url())) return false;
               proto::SkippedFile& skipped = *provenance.add_skipped_files();
               skipped.set_url(file.url());
               skipped.set_reason(reason);
               skipped.set_version(file.version());
               return true;
             });
  job_.needs_restart = true;
}

void InputSeal::append_seal(proto::Seal seal) {
  *seal.mutable_input() = std::exchange(input_, std::nullopt).value();
  proto::LogRecord record;
  *record.mutable_seal() = std::move(seal);
  job_.context.update_job(job_.job, std::move(record));
}

}  // namespace rangesort::scheduler
